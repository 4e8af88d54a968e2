package io.docfed.source.mapping;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The mapping with which a managed database was written, for a store that opens it with another.
 * The node has compared the rows under both.
 */
public record Remapping(List<FragmentMapping> earlierMappings) {
  public static final Remapping NONE = new Remapping(List.of());

  public @Nullable FragmentMapping findEarlierMapping(FragmentMapping current) {
    return earlierMappings.stream()
        .filter(earlier -> earlier.getFragment().name().equals(current.getFragment().name()))
        .findFirst()
        .orElse(null);
  }
}

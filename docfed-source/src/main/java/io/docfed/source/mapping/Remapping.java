package io.docfed.source.mapping;

import io.docfed.model.schema.Field;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The mapping with which a managed database was written, for a store that opens it with another.
 *
 * @param isForced whether the operator has forced the other mapping. The node then writes the
 *     earlier amendments to its tables and columns. Otherwise it has compared both mappings
 */
public record Remapping(List<FragmentMapping> earlierMappings, boolean isForced) {
  public static final Remapping NONE = new Remapping(List.of(), false);

  public @Nullable FragmentMapping findEarlierMapping(FragmentMapping current) {
    return earlierMappings.stream()
        .filter(earlier -> earlier.getFragment().name().equals(current.getFragment().name()))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether current is forced and names another table, whose rows may be any. */
  public boolean forcesTable(FragmentMapping current) {
    FragmentMapping earlier = findReplacedMapping(current);
    return earlier != null && !earlier.name().equals(current.name());
  }

  /** Returns the fields for which current forces another column of the same table. */
  public List<Field> listForcedFields(FragmentMapping current) {
    FragmentMapping before = findReplacedMapping(current);
    if (before == null || forcesTable(current)) {
      return List.of();
    }
    List<Field> fields = new ArrayList<>();
    for (FieldMapping earlier : before.fields()) {
      // Like the identity, an item's key selects the row to write.
      boolean isKey = !earlier.getField().isHeaderField() && earlier.getField().index() == 0;
      if (!isKey && !earlier.isConstant() && current.view().fields().contains(earlier.getField())) {
        FieldMapping forced = current.getField(earlier.getField());
        if (!forced.isConstant() && !forced.getName().equals(earlier.getName())) {
          fields.add(forced.getField());
        }
      }
    }
    return fields;
  }

  private @Nullable FragmentMapping findReplacedMapping(FragmentMapping current) {
    FragmentMapping earlier = isForced ? findEarlierMapping(current) : null;
    // After another id translation, the log's ids belong to other rows.
    return earlier != null && earlier.ids().equals(current.ids()) ? earlier : null;
  }
}

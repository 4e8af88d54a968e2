package io.docfed.capture.mirror;

import io.docfed.commitlog.capture.InvalidRow;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.StoreConfig;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.Row;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The other live partitions that map the same table of headers. One update moves a document between
 * two of them, but each commits its half by itself.
 */
public record TableSiblings(List<List<FieldFilter>> selections) {
  /** Ends the problem of a moved header, and so belongs to the stored format. */
  static final String MOVE_PROBLEM =
      "has a document that its owner has moved to another source of the same table, which does not have it yet";

  public static TableSiblings find(Federation federation, Source source) {
    List<Source> partitions = federation.getRootGroup().sources();
    List<@Nullable Object> table = describeHeaderTable(federation, source);
    if (!partitions.contains(source) || table.getFirst() == null) {
      return new TableSiblings(List.of());
    }
    return new TableSiblings(
        partitions.stream()
            .filter(other -> !other.equals(source) && other.isLive())
            .filter(other -> describeHeaderTable(federation, other).equals(table))
            .map(other -> other.views().getFirst().selection())
            .toList());
  }

  /** Begins with the URL, or with null if the store has none. */
  private static List<@Nullable Object> describeHeaderTable(Federation federation, Source source) {
    StoreConfig store = source.getDatabase();
    return Arrays.<@Nullable Object>asList(
        store.options().get("url") instanceof String url
            ? url.replace("{source}", source.name())
            : null,
        store.options().get("mapping") instanceof Map<?, ?> mapping
            ? mapping.get(federation.getSchema().getHeader().name())
            : null);
  }

  /** Returns whether the row is a header that is withheld until a sibling's mirror has it. */
  public static boolean isMovedHeader(InvalidRow row) {
    return row.problem().endsWith(MOVE_PROBLEM);
  }

  /** Returns whether one of them selects the header. */
  boolean selectHeader(Row header) {
    return selections.stream()
        .anyMatch(
            selection ->
                selection.stream().allMatch(filter -> filter.matches(header.get(filter.field()))));
  }
}

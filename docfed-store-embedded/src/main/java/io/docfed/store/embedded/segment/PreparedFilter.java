package io.docfed.store.embedded.segment;

import io.docfed.model.subquery.FieldFilter;
import java.util.ArrayList;
import java.util.List;

/**
 * A filter with the work done that is the same for every segment.
 *
 * @param keys the strings of an IN list, or the prefix; empty for a non-text field
 * @param mayUseTextIndex false if its time must depend only on the rows that it tests
 */
public record PreparedFilter(FieldFilter filter, List<Utf8Key> keys, boolean mayUseTextIndex) {
  public static PreparedFilter of(FieldFilter filter) {
    return of(filter, true);
  }

  public static PreparedFilter of(FieldFilter filter, boolean mayUseTextIndex) {
    List<Utf8Key> keys = new ArrayList<>(1);
    if (filter instanceof FieldFilter.Prefix prefix) {
      keys.add(Utf8Key.of(prefix.prefix()));
    } else if (filter instanceof FieldFilter.In in && filter.field().type().isText()) {
      in.values().forEach(value -> keys.add(Utf8Key.of((String) value)));
    }
    return new PreparedFilter(filter, keys, mayUseTextIndex);
  }
}

package io.docfed.source.node.rebaseline;

import io.docfed.model.change.RowChange;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a row within its document.
 *
 * @param itemKey null for the header
 */
record RowKey(int fragmentIndex, @Nullable Object itemKey) implements Comparable<RowKey> {
  static final RowKey HEADER = new RowKey(Schema.HEADER_INDEX, null);

  @Override
  public int compareTo(RowKey other) {
    return fragmentIndex != other.fragmentIndex || itemKey == null || other.itemKey == null
        ? Integer.compare(fragmentIndex, other.fragmentIndex)
        : Values.compare(itemKey, other.itemKey);
  }

  static RowKey of(int fragmentIndex, Row row) {
    return fragmentIndex == Schema.HEADER_INDEX ? HEADER : new RowKey(fragmentIndex, row.getKey());
  }

  static RowKey of(RowChange change) {
    return change.fragmentIndex() == Schema.HEADER_INDEX
        ? HEADER
        : new RowKey(change.fragmentIndex(), change.getKey());
  }
}

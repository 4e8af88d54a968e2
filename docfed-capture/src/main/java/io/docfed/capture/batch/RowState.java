package io.docfed.capture.batch;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.source.capture.CapturedRow;
import org.jspecify.annotations.Nullable;

/**
 * The newest state of one row key.
 *
 * @param row null if the key is deleted
 * @param isReplacement whether no earlier state of the key has the omitted fields
 * @param includesItems whether the key is a header's, and the batch has all items of its document
 */
public record RowState(@Nullable CapturedRow row, boolean isReplacement, boolean includesItems) {
  public static final RowState DELETED = new RowState(null, true, false);

  /** Returns the state after {@code earlier} and then this. The operation is associative. */
  RowState mergeOver(RowState earlier) {
    boolean hasItems = includesItems || earlier.includesItems;
    return row == null || isReplacement || earlier.row == null
        ? new RowState(row, true, hasItems)
        : new RowState(row.fillFrom(earlier.row), earlier.isReplacement, hasItems);
  }

  void write(ByteWriter output) {
    output.writeBoolean(row != null);
    if (row != null) {
      row.write(output);
    }
    output.writeBoolean(isReplacement);
    output.writeBoolean(includesItems);
  }

  static RowState read(ByteReader input) {
    return new RowState(
        input.readBoolean() ? CapturedRow.read(input) : null,
        input.readBoolean(),
        input.readBoolean());
  }
}

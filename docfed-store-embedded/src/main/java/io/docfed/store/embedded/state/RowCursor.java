package io.docfed.store.embedded.state;

import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.Field;
import io.docfed.model.value.Row;
import io.docfed.model.value.RowCodec;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads a {@link RowSet} in key order without putting its stored rows on the heap. */
public final class RowCursor {
  private final RowSet rows;
  private int nextStoredRow;
  private int nextAddedIndex;

  /** The stored row before which the next added row belongs. */
  private int insertionRow;

  private int storedRow;
  private @Nullable Row addedRow;

  RowCursor(RowSet rows) {
    this.rows = rows;
    nextStoredRow = rows.from();
    insertionRow = findInsertionRow();
  }

  /** Moves to the next row. Returns false at the end. */
  public boolean advance() {
    addedRow = null;
    while (nextStoredRow < insertionRow) {
      storedRow = nextStoredRow++;
      if (!rows.isRemoved(storedRow)) {
        return true;
      }
    }
    if (nextAddedIndex == rows.addedRows().length) {
      return false;
    }
    addedRow = rows.addedRows()[nextAddedIndex++];
    insertionRow = findInsertionRow();
    return true;
  }

  /** Returns the current row if it is on the heap. */
  public @Nullable Row getAddedRow() {
    return addedRow;
  }

  /** Returns the current row's number in the table, if {@link #addedRow} is null. */
  public int getStoredRow() {
    return storedRow;
  }

  public Row readRow() {
    return addedRow != null ? addedRow : Objects.requireNonNull(rows.table()).readRow(storedRow);
  }

  /** Appends the fields in the encoding of {@link RowCodec}. */
  public void encode(List<Field> fields, ByteWriter output) {
    if (addedRow != null) {
      RowCodec.write(output, fields, addedRow);
    } else {
      Objects.requireNonNull(rows.table()).encodeRow(storedRow, fields, output);
    }
  }

  private int findInsertionRow() {
    if (rows.table() == null || nextAddedIndex == rows.addedRows().length) {
      return rows.to();
    }
    int row =
        rows.table().findRow(nextStoredRow, rows.to(), rows.addedRows()[nextAddedIndex].getKey());
    return row >= 0 ? row : -row - 1;
  }
}

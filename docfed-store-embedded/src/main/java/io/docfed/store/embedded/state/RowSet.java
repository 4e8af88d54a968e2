package io.docfed.store.embedded.state;

import io.docfed.model.change.RowChange;
import io.docfed.model.schema.Field;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import io.docfed.store.embedded.segment.Table;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One document's rows of one fragment: the table's rows from..to without removedRows, merged by key
 * with addedRows. Changing one row therefore never copies the stored ones.
 *
 * @param ordinal the document's, in the table's segment
 * @param removedRows ascending; includes the rows that an added row replaces
 * @param addedRows in key order
 */
public record RowSet(
    @Nullable Table table, int ordinal, int from, int to, int[] removedRows, Row[] addedRows) {
  private static final Row[] NO_ROWS = {};
  static final RowSet EMPTY = new RowSet(null, 0, 0, 0, IntArrays.EMPTY_ARRAY, NO_ROWS);

  static RowSet of(@Nullable Table table, int ordinal) {
    if (table == null) {
      return EMPTY;
    }
    int from = table.getFirstRow(ordinal);
    return new RowSet(
        table, ordinal, from, table.getEndRow(ordinal, from), IntArrays.EMPTY_ARRAY, NO_ROWS);
  }

  public int size() {
    return to - from - removedRows.length + addedRows.length;
  }

  public RowCursor openCursor() {
    return new RowCursor(this);
  }

  /** Returns the items whose key is above the given one. */
  public RowSet skipThrough(Object key) {
    int start = table == null ? from : getNextIndex(table.findRow(from, to, key));
    return new RowSet(
        table,
        ordinal,
        start,
        to,
        Arrays.copyOfRange(
            removedRows,
            getNextIndex(Arrays.binarySearch(removedRows, start - 1)),
            removedRows.length),
        Arrays.copyOfRange(addedRows, getNextIndex(findAddedRow(0, key)), addedRows.length));
  }

  /** Turns the result of a binary search into the index of the first larger element. */
  private static int getNextIndex(int found) {
    return found >= 0 ? found + 1 : -found - 1;
  }

  /** Returns the same rows on the heap, or this set if they would take more than maxBytes. */
  RowSet materialize(long maxBytes) {
    Row[] rows = new Row[size()];
    RowCursor cursor = openCursor();
    long byteCount = 0;
    for (int i = 0; cursor.advance(); i++) {
      rows[i] = cursor.readRow();
      byteCount += rows[i].estimateBytes();
      if (byteCount > maxBytes) {
        return this;
      }
    }
    return rows.length == 0 ? EMPTY : new RowSet(null, 0, 0, 0, IntArrays.EMPTY_ARRAY, rows);
  }

  static RowSet ofHeader(@Nullable Row header) {
    return header == null
        ? EMPTY
        : new RowSet(null, 0, 0, 0, IntArrays.EMPTY_ARRAY, new Row[] {header});
  }

  /** Applies changes to distinct items, which must be in key order. */
  RowSet withItems(List<RowChange> changes) {
    ObjectArrayList<Row> added = new ObjectArrayList<>(addedRows.length + changes.size());
    IntArrayList removed = new IntArrayList(removedRows.length + changes.size());
    int addedIndex = 0;
    int removedIndex = 0;
    for (RowChange change : changes) {
      int found = findAddedRow(addedIndex, change.getKey());
      int end = found >= 0 ? found : -found - 1;
      added.addElements(added.size(), addedRows, addedIndex, end - addedIndex);
      addedIndex = found >= 0 ? end + 1 : end;
      if (change.after() != null) {
        added.add(change.after());
      }
      // Stored rows are in key order too, so the removed ones merge without a sort.
      int row = table == null ? -1 : table.findRow(from, to, change.getKey());
      if (row >= 0 && !isRemoved(row)) {
        int removedEnd = getNextIndex(Arrays.binarySearch(removedRows, row));
        removed.addElements(removed.size(), removedRows, removedIndex, removedEnd - removedIndex);
        removedIndex = removedEnd;
        removed.add(row);
      }
    }
    added.addElements(added.size(), addedRows, addedIndex, addedRows.length - addedIndex);
    removed.addElements(
        removed.size(), removedRows, removedIndex, removedRows.length - removedIndex);
    return new RowSet(table, ordinal, from, to, removed.toIntArray(), added.toArray(NO_ROWS));
  }

  /** Returns a field of the header, or null if there is no header row. */
  public @Nullable Object getHeaderValue(Field field) {
    return addedRows.length > 0
        ? addedRows[0].get(field)
        : table == null || from == to ? null : table.getColumn(field).get(from);
  }

  public boolean isRemoved(int row) {
    return removedRows.length > 0 && Arrays.binarySearch(removedRows, row) >= 0;
  }

  /** Returns the index of the added row with the key, or -(insertion point) - 1. */
  int findAddedRow(int fromIndex, Object key) {
    return Arrays.binarySearch(
        addedRows,
        fromIndex,
        addedRows.length,
        Row.of(key),
        (left, right) -> Values.compare(left.getKey(), right.getKey()));
  }
}

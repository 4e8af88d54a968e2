package io.docfed.store.embedded.state;

import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * A changed document. A small one is wholly on the heap; a large one is a patch over its rows in a
 * segment.
 *
 * @param rows by fragment index
 */
public record DeltaDocument(DocumentId id, long importPosition, RowSet[] rows) {
  private static final int MAX_COPIED_BYTES_PER_FRAGMENT = 1 << 20;

  static DeltaDocument createEmpty(DocumentId id, int fragmentCount) {
    RowSet[] rows = new RowSet[fragmentCount];
    Arrays.fill(rows, RowSet.EMPTY);
    return new DeltaDocument(id, 0, rows);
  }

  /**
   * @param maxCopiedRowCount a collection with more rows stays in the segment
   * @param maxCopiedBytes so does a fragment of more bytes
   */
  static DeltaDocument read(
      SegmentView segment,
      int ordinal,
      int fragmentCount,
      int maxCopiedRowCount,
      long maxCopiedBytes) {
    RowSet[] rows = new RowSet[fragmentCount];
    for (int i = 0; i < fragmentCount; i++) {
      RowSet stored = segment.getRows(ordinal, i);
      rows[i] =
          i == Schema.HEADER_INDEX || stored.size() <= maxCopiedRowCount
              ? stored.materialize(Math.min(maxCopiedBytes, MAX_COPIED_BYTES_PER_FRAGMENT))
              : stored;
    }
    return new DeltaDocument(segment.getId(ordinal), segment.getImportPosition(ordinal), rows);
  }

  boolean isEmpty() {
    for (RowSet set : rows) {
      if (set.size() > 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns the number of rows that stayed in a segment, removed or not. */
  public int getStoredRowCount() {
    int count = 0;
    for (RowSet set : rows) {
      count += set.to() - set.from();
    }
    return count;
  }

  /** Returns the number of added and removed rows. */
  public int getHeapRowCount() {
    int count = 0;
    for (RowSet set : rows) {
      count += set.addedRows().length + set.removedRows().length;
    }
    return count;
  }

  public long estimateHeapBytes() {
    long byteCount = 0;
    for (RowSet set : rows) {
      for (Row row : set.addedRows()) {
        byteCount += row.estimateBytes();
      }
    }
    return byteCount;
  }

  /** Returns the change without the values that the store never reads: it needs only the keys. */
  public static RowChange removeBeforeImage(RowChange change) {
    return change.before() == null
        ? change
        : new RowChange(
            change.fragmentIndex(),
            change.after() == null ? Row.of(change.before().get(0)) : null,
            change.after());
  }

  DeltaDocument apply(DocumentChange change) {
    RowSet[] newRows = rows.clone();
    for (int fragmentIndex = 0; fragmentIndex < rows.length; fragmentIndex++) {
      List<RowChange> changes = new ArrayList<>();
      for (RowChange row : change.rows()) {
        if (row.fragmentIndex() == fragmentIndex) {
          changes.add(row);
        }
      }
      if (changes.isEmpty()) {
        continue;
      }
      if (fragmentIndex == Schema.HEADER_INDEX) {
        newRows[fragmentIndex] = RowSet.ofHeader(changes.getLast().after());
      } else if (changes.getFirst().isDeleteAll()) {
        newRows[fragmentIndex] = RowSet.EMPTY;
      } else {
        changes.sort(Comparator.comparing(RowChange::getKey, Values::compare));
        newRows[fragmentIndex] = rows[fragmentIndex].withItems(changes);
      }
    }
    return new DeltaDocument(id, importPosition, newRows);
  }

  /** Returns one change that turns the stored version of this document into this one. */
  DocumentChange computeChange(SegmentView segment, int ordinal) {
    List<RowChange> changes = new ArrayList<>();
    for (int fragmentIndex = 0; fragmentIndex < rows.length; fragmentIndex++) {
      RowSet current = rows[fragmentIndex];
      RowSet stored = segment.getRows(ordinal, fragmentIndex);
      int[] removedRows =
          current.table() != null
              ? current.removedRows()
              : IntStream.range(stored.from(), stored.to()).toArray();
      for (int row : removedRows) {
        Row before = Objects.requireNonNull(stored.table()).readRow(row);
        if (fragmentIndex == Schema.HEADER_INDEX
            ? current.size() == 0
            : current.findAddedRow(0, before.getKey()) < 0) {
          changes.add(removeBeforeImage(new RowChange(fragmentIndex, before, null)));
        }
      }
      for (Row row : current.addedRows()) {
        changes.add(new RowChange(fragmentIndex, null, row));
      }
    }
    return new DocumentChange(id, changes);
  }
}

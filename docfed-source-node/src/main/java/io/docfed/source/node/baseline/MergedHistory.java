package io.docfed.source.node.baseline;

import com.google.common.collect.Lists;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import io.docfed.source.node.prepare.RowSpool;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The combined effect of one document's changes at a source, which are kept in a temporary file.
 * For one thread.
 */
final class MergedHistory implements Closeable {
  /** A part ends with the row whose latest change reaches this {@link RowChange#estimateBytes}. */
  private static final long PART_BYTES = 4 << 20;

  private final Schema schema;
  private final Source source;
  private final DocumentId id;
  private final Path directory;
  private final RowSpool<RowChange> spool;
  private final Set<RowKey> omittedKeys = new HashSet<>();
  private @Nullable List<List<RowChange>> sortedRows;
  private @Nullable MergedHistory predecessors;

  private record RowKey(int fragmentIndex, Object key) {
    RowKey(RowChange row) {
      this(row.fragmentIndex(), getKey(row));
    }
  }

  MergedHistory(Schema schema, Source source, DocumentId id, Path directory) throws IOException {
    this.schema = schema;
    this.source = source;
    this.id = id;
    this.directory = directory;
    spool =
        new RowSpool<>(
            directory,
            schema.fragmentIndexCount(),
            RowChange::write,
            RowChange::read,
            MergedHistory::getKey);
  }

  /** Adds a change that is older than all added changes of the same rows. */
  void addEarlierChange(DocumentChange change) throws IOException {
    for (RowChange row : change.rows()) {
      spool.addRow(row.fragmentIndex(), row);
    }
  }

  /** Adds a change of an earlier document with the same id, which enters no part. */
  void addPredecessorChange(DocumentChange change) throws IOException {
    if (predecessors == null) {
      predecessors = new MergedHistory(schema, source, id, directory);
    }
    predecessors.addEarlierChange(change);
  }

  /** Ends the input, and returns the earlier documents' changes with row's fragment and key. */
  List<RowChange> listPredecessorChanges(RowChange row) {
    if (predecessors == null) {
      return List.of();
    }
    List<RowChange> rows;
    try {
      rows = predecessors.readSortedRows().get(row.fragmentIndex());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    int start =
        Collections.binarySearch(
            Lists.transform(rows, MergedHistory::getKey), getKey(row), Values::compare);
    if (start < 0) {
      return List.of();
    }
    int end = start + 1;
    while (start > 0 && isSameRow(rows.get(start - 1), row)) {
      start--;
    }
    while (end < rows.size() && isSameRow(rows.get(end), row)) {
      end++;
    }
    return rows.subList(start, end);
  }

  /** Ends the input, and returns the changes of the header, the latest first. */
  List<RowChange> listHeaderChanges() throws IOException {
    return readSortedRows().get(Schema.HEADER_INDEX);
  }

  /**
   * Ends the input, and removes rows from the parts, whose bounds stay the same. Returns their
   * count.
   *
   * @param isOmitted gets each row's changes, the latest first, in the order of fragment and key
   */
  int omitRows(Predicate<List<RowChange>> isOmitted) throws IOException {
    int previousCount = omittedKeys.size();
    for (List<RowChange> rows : readSortedRows()) {
      for (int start = 0, end = 0; start < rows.size(); start = end) {
        RowChange latest = rows.get(start);
        do {
          end++;
        } while (end < rows.size() && isSameRow(latest, rows.get(end)));
        if (isOmitted.test(rows.subList(start, end))) {
          omittedKeys.add(new RowKey(latest));
        }
      }
    }
    return omittedKeys.size() - previousCount;
  }

  private List<List<RowChange>> readSortedRows() throws IOException {
    if (sortedRows == null) {
      sortedRows = spool.readSortedRows();
    }
    return sortedRows;
  }

  /**
   * Ends the input, and returns one change for each row, by fragment and key. Equal inputs give
   * equal parts. The result decodes a part on access, until this is closed.
   */
  List<DocumentChange> listParts() throws IOException {
    List<List<List<RowChange>>> parts = new ArrayList<>();
    long byteCount = PART_BYTES;
    for (List<RowChange> rows : readSortedRows()) {
      int start = 0;
      RowChange previous = null;
      for (int index = 0; index < rows.size(); index++) {
        RowChange row = rows.get(index);
        if (previous == null || !isSameRow(previous, row)) {
          if (byteCount >= PART_BYTES) {
            if (index > start) {
              parts.getLast().add(rows.subList(start, index));
            }
            parts.add(new ArrayList<>());
            start = index;
            byteCount = 0;
          }
          byteCount += row.estimateBytes();
        }
        previous = row;
      }
      if (start < rows.size()) {
        parts.getLast().add(rows.subList(start, rows.size()));
      }
    }
    return Lists.transform(parts, this::mergePart);
  }

  /** Each element of rowsByFragment is sorted by key, with the latest change of a row first. */
  private DocumentChange mergePart(List<List<RowChange>> rowsByFragment) {
    List<RowChange> merged = new ArrayList<>();
    for (List<RowChange> rows : rowsByFragment) {
      for (RowChange row : rows) {
        boolean isEarlier = !merged.isEmpty() && isSameRow(merged.getLast(), row);
        merged.add(isEarlier ? mergeRow(merged.removeLast(), row) : row);
      }
    }
    merged.removeIf(row -> omittedKeys.contains(new RowKey(row)));
    return new DocumentChange(id, merged);
  }

  private static boolean isSameRow(RowChange first, RowChange second) {
    return first.fragmentIndex() == second.fragmentIndex()
        && Values.compare(getKey(first), getKey(second)) == 0;
  }

  private static Object getKey(RowChange row) {
    return row.fragmentIndex() == Schema.HEADER_INDEX ? (Object) 0L : row.getKey();
  }

  /** Returns a change with the result of later, which sets every field that either one sets. */
  private RowChange mergeRow(RowChange later, RowChange earlier) {
    Row before = later.before();
    if (before == null || later.after() == null) {
      return later;
    }
    Row earlierBefore = earlier.before();
    if (earlierBefore == null) {
      return new RowChange(later.fragmentIndex(), null, later.after());
    }
    for (FragmentView view : source.views()) {
      for (Field field : view.fields()) {
        if (field.fragmentIndex() == later.fragmentIndex()
            && before.hasField(field)
            && earlier.setsField(field)
            && !later.setsField(field)) {
          before = before.with(field, earlierBefore.get(field));
        }
      }
    }
    return new RowChange(later.fragmentIndex(), before, later.after());
  }

  @Override
  public void close() throws IOException {
    try (spool) {
      if (predecessors != null) {
        predecessors.close();
      }
    }
  }
}

package io.docfed.source.scan;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Streams;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.Values;
import io.docfed.source.mapping.StoredValueException;
import io.docfed.source.scan.RecordScanner.ScannedRecord;
import io.docfed.source.store.ReadOptions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies the view's selection, the shard and the read options to a scanner, and checks what it
 * returns.
 */
final class CheckedScanner {
  private static final int DEFAULT_ROW_COUNT = 10_000;

  private final Shard shard;
  private final RowScanner scanner;
  private final ReadOptions options;

  CheckedScanner(Shard shard, RowScanner scanner, ReadOptions options) {
    this.shard = shard;
    this.scanner = scanner;
    this.options = options;
  }

  Source getSource() {
    return shard.source();
  }

  RowScanner getUncheckedScanner() {
    return scanner;
  }

  /** Returns the most ids in one scan. */
  int getBatchSize() {
    return Math.min(ScanningStore.MAX_SCAN_IDS, getSource().capabilities().maxBoundIds());
  }

  RowScan createScan(
      Atom atom,
      IdRange range,
      @Nullable IdList ids,
      List<Field> fields,
      boolean descending,
      @Nullable Object afterKey,
      int expectedRowCount) {
    FragmentView view = getSource().getView(atom.fragment());
    List<FieldFilter> filters =
        Stream.concat(atom.filters().stream(), view.selection().stream()).toList();
    Set<Field> needed = new HashSet<>(fields);
    filters.forEach(filter -> needed.add(filter.field()));
    if (!atom.fragment().isHeader()) {
      needed.add(atom.fragment().getKeyField());
    }
    return new RowScan(
        new Atom(atom.fragment(), filters),
        range,
        ids,
        view.fields().stream().filter(needed::contains).toList(),
        descending,
        afterKey,
        expectedRowCount);
  }

  /** Passes on the matching rows of any number of ids, in ascending order. */
  void forEachRow(Atom atom, IdList ids, List<Field> fields, Consumer<ScannedRow> action) {
    for (IdList batch : ids.partition(getBatchSize())) {
      try (Stream<ScannedRow> rows =
          scan(createScan(atom, IdRange.ALL, batch, fields, false, null, DEFAULT_ROW_COUNT))) {
        rows.forEachOrdered(action);
      }
    }
  }

  /** Returns those of the ids that have a matching row. */
  IdList filterIds(Atom atom, IdList ids) {
    IdList.Builder matching = new IdList.Builder(ids.size());
    for (int start = 0; start < ids.size(); ) {
      IdList batch = ids.slice(start, Math.min(ids.size(), start + getBatchSize()));
      start += addMatchingIds(atom, batch, matching);
    }
    return matching.build();
  }

  /**
   * Returns how many of the ids it has decided. It stops within a document with many rows, because
   * a new scan that starts behind it costs less than reading them.
   */
  private int addMatchingIds(Atom atom, IdList ids, IdList.Builder matching) {
    try (Stream<ScannedRow> rows =
        scan(createScan(atom, IdRange.ALL, ids, List.of(), false, null, DEFAULT_ROW_COUNT))) {
      DocumentId current = null;
      int rowCount = 0;
      for (Iterator<ScannedRow> iterator = rows.iterator(); iterator.hasNext(); ) {
        DocumentId id = iterator.next().id();
        if (!id.equals(current)) {
          matching.add(id);
          current = id;
          rowCount = 0;
        }
        if (++rowCount == DEFAULT_ROW_COUNT) {
          return ids.indexOf(id) + 1;
        }
      }
      return ids.size();
    }
  }

  /** Returns exactly the rows that the scan needs. The caller closes the stream. */
  Stream<ScannedRow> scan(RowScan scan) {
    Stream<ScannedRow> rows = scanner.scanRows(scan);
    Iterator<ScannedRow> input = rows.iterator();
    return Streams.stream(
            new AbstractIterator<ScannedRow>() {
              private @Nullable ScannedRow previous;

              @Override
              protected @Nullable ScannedRow computeNext() {
                for (options.deadline().check(); input.hasNext(); options.deadline().check()) {
                  ScannedRow row = input.next();
                  if (isNeeded(scan, previous, row)) {
                    previous = row;
                    return row;
                  }
                }
                return endOfData();
              }
            })
        .onClose(rows::close);
  }

  /**
   * Like {@link RecordScanner#scanRecords}, with exactly the rows that each scan needs, and only
   * the records that have one. A document may have several records.
   */
  Stream<ScannedRecord> scanRecords(List<RowScan> scans) {
    Stream<ScannedRecord> records =
        Objects.requireNonNull(scanner.findRecordScanner()).scanRecords(scans);
    @Nullable ScannedRow[] previousRows = new ScannedRow[scans.size()];
    return records
        .map(stored -> selectNeededRows(scans, previousRows, stored))
        .filter(stored -> !stored.rowsByScan().stream().allMatch(List::isEmpty));
  }

  private ScannedRecord selectNeededRows(
      List<RowScan> scans, @Nullable ScannedRow[] previousRows, ScannedRecord stored) {
    options.deadline().check();
    List<List<ScannedRow>> rowsByScan = new ArrayList<>();
    for (int i = 0; i < scans.size(); i++) {
      rowsByScan.add(new ArrayList<>());
      for (ScannedRow row : stored.rowsByScan().get(i)) {
        if (isNeeded(scans.get(i), previousRows[i], row)) {
          previousRows[i] = row;
          rowsByScan.get(i).add(row);
        }
      }
    }
    return new ScannedRecord(stored.id(), rowsByScan);
  }

  private boolean isNeeded(RowScan scan, @Nullable ScannedRow previous, ScannedRow row) {
    return isVisible(row.id()) && scan.matches(row.id(), row.row()) && follows(scan, previous, row);
  }

  private boolean isVisible(DocumentId id) {
    return shard.covers(id) && !options.excludedIds().contains(id);
  }

  /** Returns false for a row that a concurrent write of the engine made appear twice. */
  private boolean follows(RowScan scan, @Nullable ScannedRow previous, ScannedRow row) {
    if (previous == null) {
      return true;
    }
    Fragment fragment = scan.atom().fragment();
    int comparison =
        scan.descending() ? previous.id().compareTo(row.id()) : row.id().compareTo(previous.id());
    if (comparison == 0 && !fragment.isHeader()) {
      comparison =
          scan.descending() ? 1 : Values.compare(row.row().getKey(), previous.row().getKey());
    }
    if (comparison < 0 || (comparison == 0 && getSource().readOnly())) {
      throw StoredValueException.createForDocument(
          "source %s returned a row of %s %s"
              .formatted(getSource(), fragment, comparison == 0 ? "twice" : "out of order"),
          row.id());
    }
    return comparison > 0;
  }
}

package io.docfed.store.embedded.search;

import io.docfed.store.embedded.segment.BatchAggregator;
import io.docfed.store.embedded.segment.RowMatcher;
import io.docfed.store.embedded.segment.SegmentRead;
import io.docfed.store.embedded.segment.Table;
import org.jspecify.annotations.Nullable;

/**
 * Turns ascending documents of one segment into batches of their matching rows. Consecutive
 * documents are one range of rows, which an index can serve. For one thread.
 */
final class RowBatcher {
  /** Bounds the work between two tests for an overflow. */
  private static final int MAX_RUN_LENGTH = 1 << 14;

  /** The rows of a shorter run are filtered together with those of the next runs. */
  private static final int MIN_SCANNED_ROW_COUNT = 2048;

  private final Table table;
  private final @Nullable RowMatcher matcher;
  private final BatchAggregator aggregator;
  private final ReadContext context;
  private final int[] rows = new int[BatchAggregator.BATCH_SIZE];
  private final int[] ordinals = new int[BatchAggregator.BATCH_SIZE];
  private int count;

  /** Whether the batch has a row that the matcher has not tested. */
  private boolean needsTest;

  private int runStart;
  private int runEnd;

  /** The document of the last aggregated row, and the end of its rows. */
  private int currentOrdinal = -1;

  private int currentEndRow;

  /** The matcher is null if every row matches. */
  RowBatcher(
      Table table, @Nullable RowMatcher matcher, BatchAggregator aggregator, ReadContext context) {
    this.table = table;
    this.matcher = matcher;
    this.aggregator = aggregator;
    this.context = context;
  }

  void addDocuments(int[] documentOrdinals, int documentCount) {
    for (int i = 0; i < documentCount; i++) {
      if (documentOrdinals[i] != runEnd || runEnd - runStart == MAX_RUN_LENGTH) {
        addRun();
        runStart = documentOrdinals[i];
      }
      runEnd = documentOrdinals[i] + 1;
    }
  }

  void finish() {
    addRun();
    flush();
    aggregator.finish();
  }

  private void addRun() {
    int from = table.getFirstRow(runStart);
    int to = runEnd == runStart + 1 ? table.getEndRow(runStart, from) : table.getFirstRow(runEnd);
    if (matcher != null && to - from >= MIN_SCANNED_ROW_COUNT && matcher.canSkipRows(to - from)) {
      matcher.scan(from, to, false, 1, this::addMatches);
      return;
    }
    while (from < to) {
      int size = Math.min(to - from, rows.length - count);
      for (int i = 0; i < size; i++) {
        rows[count + i] = from + i;
      }
      from += size;
      count += size;
      needsTest = true;
      if (count == rows.length) {
        flush();
      }
    }
  }

  private boolean addMatches(int[] matches, int matchCount) {
    if (count + matchCount > rows.length) {
      flush();
    }
    System.arraycopy(matches, 0, rows, count, matchCount);
    count += matchCount;
    context.recordWork(matches.length);
    return true;
  }

  private void flush() {
    int matchCount = matcher != null && needsTest ? matcher.filterRows(rows, count) : count;
    if (aggregator.needsOrdinals()) {
      findOrdinals(matchCount);
    }
    aggregator.add(rows, ordinals, matchCount);
    context.recordScannedRows(count);
    SegmentRead.getCurrent().validateIfLarge();
    count = 0;
    needsTest = false;
  }

  private void findOrdinals(int rowCount) {
    for (int i = 0; i < rowCount; ) {
      int row = rows[i];
      if (row >= currentEndRow) {
        int nextEndRow = table.getEndRow(currentOrdinal + 1, currentEndRow);
        boolean isNext = row < nextEndRow;
        currentOrdinal = isNext ? currentOrdinal + 1 : table.getOrdinal(row);
        currentEndRow = isNext ? nextEndRow : table.getFirstRow(currentOrdinal + 1);
      }
      int ordinal = currentOrdinal;
      int endRow = currentEndRow;
      do {
        ordinals[i++] = ordinal;
      } while (i < rowCount && rows[i] < endRow);
    }
  }
}

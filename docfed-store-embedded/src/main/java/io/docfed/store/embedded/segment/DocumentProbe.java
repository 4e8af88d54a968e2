package io.docfed.store.embedded.segment;

import it.unimi.dsi.fastutil.ints.IntArrays;

/**
 * Tests a batch of documents for a matching item. The rows of all of them are filtered together, so
 * that their cache misses overlap.
 */
final class DocumentProbe {
  private final RowMatcher matcher;
  private final RowPredicate[] predicates;
  private final Table table;
  private final int[] starts = new int[BatchSink.BATCH_SIZE];
  private final int[] ends = new int[BatchSink.BATCH_SIZE];
  private int[] rows = new int[0];

  DocumentProbe(RowMatcher matcher, RowPredicate[] predicates) {
    this.matcher = matcher;
    this.predicates = predicates;
    table = matcher.getTable();
  }

  /** Moves the ordinals with a matching row to the front, and returns their count. */
  int filter(int[] ordinals, int count) {
    table.getRowRanges(ordinals, count, starts, ends);
    int rowCount = 0;
    for (int i = 0; i < count; i++) {
      if (!isLarge(i)) {
        rows =
            IntArrays.grow(
                rows, rowCount + Math.max(BatchSink.BATCH_SIZE, ends[i] - starts[i]), rowCount);
        for (int row = starts[i]; row < ends[i]; row++) {
          rows[rowCount++] = row;
        }
      }
    }
    rowCount = matcher.filterScattered(predicates, rows, rowCount);

    int matchCount = 0;
    int next = 0;
    for (int i = 0; i < count; i++) {
      int first = next;
      while (next < rowCount && starts[i] <= rows[next] && rows[next] < ends[i]) {
        next++;
      }
      if (isLarge(i) ? matcher.anyMatch(starts[i], ends[i], IntArrays.EMPTY_ARRAY) : next > first) {
        ordinals[matchCount++] = ordinals[i];
      }
    }
    return matchCount;
  }

  private boolean isLarge(int index) {
    return ends[index] - starts[index] >= RowMatcher.MIN_SCAN_ROWS;
  }
}

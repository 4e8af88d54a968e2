package io.docfed.store.embedded.segment;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/** The disjoint posting lists that one lookup selected. Costs are in postings read. */
final class PostingLists {
  static final int INTS_PER_LIST = 3;

  /** The cost of positioning one short list. */
  static final int MIN_LIST_COST = 16;

  /** The cost of each further step of that search, whose cache misses do not overlap. */
  private static final int SEARCH_STEP_COST = 3;

  /** The cost of sorting one posting among those of other lists. */
  private static final int MERGE_COST = 2;

  private static final int ALTERNATION_COST = 4;
  private static final int POSTINGS_PER_BLOCK = BlockChecksums.BLOCK_BYTES / 3;
  private static final int MAX_WINDOW_POSTING_COUNT = 2048;

  /** Reserves space for the test bit below an offset within a window. */
  private static final int MAX_WINDOW_ROW_COUNT = 1 << 29;

  /** Receives a batch of rows. Returns false to stop the scan. */
  interface Sink {
    /**
     * Takes the first count rows.
     *
     * @param testMask has the bit of each row that must still satisfy the residuals
     */
    boolean accept(int[] rows, int count, long testMask);
  }

  private final PackedArray postings;
  private final int tableRowCount;
  private final int[] lists;
  private final int listCount;
  private final RowPredicate[] residuals;
  private final int postingCount;
  private final int testedPostingCount;

  /**
   * @param lists each list's start and end in postings, and 1 if its rows need the residuals
   */
  PostingLists(
      PackedArray postings, int tableRowCount, IntArrayList lists, RowPredicate[] residuals) {
    this.postings = postings;
    this.tableRowCount = tableRowCount;
    this.lists = lists.elements();
    this.residuals = residuals;
    listCount = lists.size() / INTS_PER_LIST;
    int count = 0;
    int testedCount = 0;
    for (int list = 0; list < listCount; list++) {
      count += getEnd(list) - getStart(list);
      testedCount += (getEnd(list) - getStart(list)) * getTestBit(list);
    }
    postingCount = count;
    testedPostingCount = testedCount;
  }

  RowPredicate[] getResiduals() {
    return residuals;
  }

  int getPostingCount() {
    return postingCount;
  }

  /** Returns the cost of reading the given fraction of the postings. */
  double estimateCost(double fraction) {
    return listCount == 0
        ? 0
        : (double) listCount * (MIN_LIST_COST + SEARCH_STEP_COST * log2(postingCount / listCount))
            + fraction
                * (postingCount * (listCount > 1 ? 1.0 + MERGE_COST : 1)
                    + testedPostingCount
                        * RowMatcher.estimateTestCost(tableRowCount / (testedPostingCount + 1.0)));
  }

  /** Returns the cost of {@link #markRanges} for ranges within that fraction of the rows. */
  double estimateMarkCost(double rangeCount, double fraction) {
    double cost = estimateCost(0);
    for (int list = 0; list < listCount; list++) {
      double length = fraction * (getEnd(list) - getStart(list));
      cost +=
          Math.min(length, rangeCount) * ALTERNATION_COST
              + Math.min(length / POSTINGS_PER_BLOCK, rangeCount) * RowMatcher.SCATTERED_TEST_COST;
    }
    return cost + rangeCount * testedPostingCount / tableRowCount * RowMatcher.SCATTERED_TEST_COST;
  }

  /**
   * Marks each range of rows that has a matching row, by alternating between the ranges and each
   * list. It reads no row, except for the residuals of a listed row within a range.
   *
   * @param starts ascending, as are ends
   */
  void markRanges(int[] starts, int[] ends, int rangeCount, boolean[] marks) {
    for (int list = 0; list < listCount; list++) {
      int position = getStart(list);
      int end = getEnd(list);
      double density = (double) (end - position) / tableRowCount;
      int row = -1;
      position--;
      for (int range = 0; range < rangeCount; ) {
        if (row < starts[range]) {
          int estimate = (int) Math.min(end, position + 1 + (starts[range] - row) * density);
          position = postings.findLowerBoundNear(position + 1, end, estimate, starts[range]);
        } else if (row >= ends[range]) {
          range = findRangeAfter(ends, range + 1, rangeCount, row);
          continue;
        } else if (marks[range] || getTestBit(list) == 0 || satisfiesResiduals(row)) {
          marks[range++] = true;
          continue;
        } else {
          position++;
        }
        if (position == end) {
          break;
        }
        row = postings.getInt(position);
      }
    }
  }

  /** Returns the first range from that index whose end is above the row. */
  private static int findRangeAfter(int[] ends, int from, int rangeCount, int row) {
    int range = from;
    int step = 1;
    for (; range + step <= rangeCount && ends[range + step - 1] <= row; step *= 2) {
      range += step;
    }
    for (step /= 2; step > 0; step /= 2) {
      range += range + step <= rangeCount && ends[range + step - 1] <= row ? step : 0;
    }
    return range;
  }

  private boolean satisfiesResiduals(int row) {
    for (RowPredicate residual : residuals) {
      if (!residual.test(row)) {
        return false;
      }
    }
    return true;
  }

  /** Passes on the listed rows in from..to. Returns false if the sink stopped the scan. */
  boolean scan(int from, int to, boolean descending, Sink sink) {
    int step = descending ? -1 : 1;
    // A descending scan negates its rows, so that every scan ascends to stopRow.
    int stopRow = descending ? 1 - from : to;
    int[] positions = new int[listCount];
    int[] stops = new int[listCount];
    int firstRow = descending ? to : from;
    for (int list = 0; list < listCount; list++) {
      int start = getStart(list);
      int end = getEnd(list);
      int estimate = start + (int) ((long) (end - start) * firstRow / tableRowCount);
      int position = postings.findLowerBoundNear(start, end, estimate, firstRow);
      positions[list] = descending ? position - 1 : position;
      stops[list] = descending ? start - 1 : end;
    }
    if (listCount != 1) {
      return listCount == 0 || new Merge(positions, stops, step).scan(stopRow, sink);
    }
    int[] batch = new int[BatchSink.BATCH_SIZE];
    return scanList(positions[0], stops[0], step, stopRow, -getTestBit(0), batch, sink);
  }

  /**
   * Merges the lists in growing windows of rows. Copying each list's part of a window and sorting
   * them is several times cheaper than a heap, whose branches cannot be predicted.
   */
  private final class Merge {
    private final int[] positions;
    private final int[] stops;
    private final int step;

    /** Each list's next row, multiplied by step. */
    private final int[] nextRows = new int[listCount];

    /** Each is a row's offset in the window, above its test bit. */
    private int[] entries = new int[2 * BatchSink.BATCH_SIZE];

    private int entryCount;

    Merge(int[] positions, int[] stops, int step) {
      this.positions = positions;
      this.stops = stops;
      this.step = step;
      for (int list = 0; list < listCount; list++) {
        nextRows[list] =
            positions[list] == stops[list]
                ? Integer.MAX_VALUE
                : postings.getInt(positions[list]) * step;
      }
    }

    boolean scan(int stopRow, Sink sink) {
      int[] batch = new int[BatchSink.BATCH_SIZE];
      long targetCount = Math.max(BatchSink.BATCH_SIZE, listCount / 4);
      while (true) {
        int windowStart = Ints.min(nextRows);
        if (windowStart >= stopRow) {
          return true;
        }
        long rowCount = Math.min(targetCount * tableRowCount / postingCount, MAX_WINDOW_ROW_COUNT);
        int windowEnd = (int) Math.min(stopRow, windowStart + rowCount);
        entryCount = 0;
        for (int list = 0; list < listCount; list++) {
          while (nextRows[list] < windowEnd) {
            copyPostings(list, windowStart, windowEnd);
          }
        }
        Arrays.sort(entries, 0, entryCount);
        for (int start = 0; start < entryCount; start += batch.length) {
          int count = Math.min(batch.length, entryCount - start);
          long testMask = 0;
          for (int i = 0; i < count; i++) {
            batch[i] = (windowStart + (entries[start + i] >> 1)) * step;
            testMask |= (entries[start + i] & 1L) << i;
          }
          if (!sink.accept(batch, count, testMask)) {
            return false;
          }
        }
        targetCount = Math.min(2 * targetCount, Math.max(MAX_WINDOW_POSTING_COUNT, 4L * listCount));
      }
    }

    /** Appends up to one batch of the list's rows before windowEnd. */
    private void copyPostings(int list, int windowStart, int windowEnd) {
      int position = positions[list];
      int remainingCount = Math.abs(stops[list] - position) - 1;
      int count = Math.min(BatchSink.BATCH_SIZE, remainingCount);
      int last = position + count * step;
      postings.verify(Math.min(position, last), Math.max(position, last));
      entries = IntArrays.grow(entries, entryCount + count + 1, entryCount);
      int testBit = getTestBit(list);
      int row = nextRows[list];
      if (count == 0) {
        entries[entryCount++] = (row - windowStart) << 1 | testBit;
        row = Integer.MAX_VALUE;
      }
      while (row < windowEnd && position != last) {
        entries[entryCount++] = (row - windowStart) << 1 | testBit;
        position += step;
        row = (int) postings.getUnverified(position) * step;
      }
      positions[list] = position;
      nextRows[list] = row;
    }
  }

  private boolean scanList(
      int start, int stop, int step, int stopRow, long testMask, int[] batch, Sink sink) {
    int position = start;
    int count = batch.length;
    while (count == batch.length) {
      int available = Math.min(batch.length, Math.abs(stop - position));
      if (available > 0) {
        int last = position + (available - 1) * step;
        postings.verify(Math.min(position, last), Math.max(position, last));
      }
      for (count = 0; count < available; count++) {
        batch[count] = (int) postings.getUnverified(position + count * step);
        if (batch[count] * step >= stopRow) {
          break;
        }
      }
      position += count * step;
      if (count > 0 && !sink.accept(batch, count, testMask)) {
        return false;
      }
    }
    return true;
  }

  private int getStart(int list) {
    return lists[INTS_PER_LIST * list];
  }

  private int getEnd(int list) {
    return lists[INTS_PER_LIST * list + 1];
  }

  private int getTestBit(int list) {
    return lists[INTS_PER_LIST * list + 2];
  }

  private static int log2(int value) {
    return Integer.SIZE - 1 - Integer.numberOfLeadingZeros(value);
  }
}

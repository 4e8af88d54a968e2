package io.docfed.store.embedded.segment;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongHeaps;

/** The disjoint posting lists that one lookup selected. Costs are in postings read. */
final class PostingLists {
  static final int INTS_PER_LIST = 3;

  /** The cost of positioning one short list. */
  static final int MIN_LIST_COST = 16;

  /** The cost of each further step of that search, whose cache misses do not overlap. */
  private static final int SEARCH_STEP_COST = 3;

  /** The test of a listed row, which is seldom in a CPU cache. */
  private static final int RESIDUAL_COST = 4;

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

  RowPredicate[] residuals() {
    return residuals;
  }

  int postingCount() {
    return postingCount;
  }

  /** Returns the cost of reading the given fraction of the postings. */
  double estimateCost(double fraction) {
    return listCount == 0
        ? 0
        : (double) listCount * (MIN_LIST_COST + SEARCH_STEP_COST * log2(postingCount / listCount))
            + fraction
                * (postingCount * (1 + log2(listCount) / 2.0)
                    + (double) testedPostingCount * RESIDUAL_COST);
  }

  /** Passes on the listed rows in from..to. Returns false if the sink stopped the scan. */
  boolean scan(int from, int to, boolean descending, Sink sink) {
    int step = descending ? -1 : 1;
    // A descending scan negates its rows, so that every scan ascends to stopRow.
    int stopRow = descending ? 1 - from : to;
    int[] positions = new int[listCount];
    int[] stops = new int[listCount];
    // An entry is a list's next row above the list's number.
    long[] heap = new long[listCount];
    int heapSize = 0;
    int firstRow = descending ? to : from;
    for (int list = 0; list < listCount; list++) {
      int start = getStart(list);
      int end = getEnd(list);
      int guess = start + (int) ((long) (end - start) * firstRow / tableRowCount);
      int position = postings.findLowerBoundNear(start, end, guess, firstRow);
      positions[list] = descending ? position - 1 : position;
      stops[list] = descending ? start - 1 : end;
      if (positions[list] != stops[list]) {
        heap[heapSize++] = (postings.get(positions[list]) * step) << Integer.SIZE | list;
      }
    }
    LongHeaps.makeHeap(heap, heapSize, null);
    int[] batch = new int[BatchSink.BATCH_SIZE];
    while (heapSize > 1) {
      int count = 0;
      long testMask = 0;
      while (heapSize > 1 && count < batch.length && heap[0] >> Integer.SIZE < stopRow) {
        int list = (int) heap[0];
        testMask |= (long) getTestBit(list) << count;
        batch[count++] = (int) (heap[0] >> Integer.SIZE) * step;
        positions[list] += step;
        heap[0] =
            positions[list] == stops[list]
                ? heap[--heapSize]
                : (postings.get(positions[list]) * step) << Integer.SIZE | list;
        LongHeaps.downHeap(heap, heapSize, 0, null);
      }
      if (count == 0 || !sink.accept(batch, count, testMask)) {
        return count == 0;
      }
    }
    if (heapSize == 0) {
      return true;
    }
    int list = (int) heap[0];
    return scanList(positions[list], stops[list], step, stopRow, -getTestBit(list), batch, sink);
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

package io.docfed.store.embedded.segment;

import java.lang.foreign.MemorySegment;

/** The bytes of a table's fixed-width rows, which a read loads and verifies before it uses them. */
public final class RowSection {
  private static final int CACHE_LINE_BYTES = 64;
  private static final int TOUCHED_LINE_COUNT = 4;

  private final Memory memory;
  private final long offset;
  private final int stride;

  RowSection(Memory memory, long offset, int stride) {
    this.memory = memory;
    this.offset = offset;
    this.stride = stride;
  }

  /**
   * Asks the kernel to read the rows' pages, without waiting. Read-ahead does that in a small
   * segment.
   */
  public void requestRows(int firstRow, int count) {
    MemorySegment mapping = memory.segment();
    if (count > 0
        && mapping.byteSize() >= Segment.MIN_RANDOM_ACCESS_BYTES
        && !memory.isResident(getAddress(firstRow), (long) count * stride)) {
      memory.requestPages(getAddress(firstRow), (long) count * stride);
    }
  }

  /** Requests the pages of the rows, with one call for each run of rows that are close together. */
  void requestRows(int[] rows, int count) {
    int maxGap = MemoryAdvice.PAGE_BYTES / Math.max(1, stride);
    for (int i = 0; i < count; ) {
      int first = rows[i];
      int last = first;
      for (i++; i < count && rows[i] > first - maxGap && rows[i] < last + maxGap; i++) {
        first = Math.min(first, rows[i]);
        last = Math.max(last, rows[i]);
      }
      requestRows(first, last - first + 1);
    }
  }

  /** Verifies the checksums of the rows, so that loops over them can read without that. */
  void verifyRows(int[] rows, int count) {
    memory.verifyElements(offset, stride, stride, rows, count);
  }

  /** Like {@link #verifyRows}, with one range if the rows are close together. */
  void verifyAscendingRows(int[] rows, int count) {
    long byteCount = (rows[count - 1] - rows[0] + 1L) * stride;
    if (byteCount <= (long) count * CACHE_LINE_BYTES
        || memory.isResident(getAddress(rows[0]), byteCount)) {
      memory.verifyRange(getAddress(rows[0]), byteCount);
    } else {
      verifyRows(rows, count);
    }
  }

  /** Loads the first cache lines of the rows, and returns an arbitrary sum of them. */
  public long touchRows(int firstRow, int count) {
    long start = getAddress(firstRow);
    long lastOffset = (long) count * stride;
    long sum = 0;
    for (int line = 0; line < TOUCHED_LINE_COUNT; line++) {
      sum += memory.getUnverifiedLong(start + Math.min(lastOffset, (long) line * CACHE_LINE_BYTES));
    }
    return sum;
  }

  private long getAddress(int row) {
    return offset + (long) row * stride;
  }
}

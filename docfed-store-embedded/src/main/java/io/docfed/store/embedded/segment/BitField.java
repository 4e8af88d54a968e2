package io.docfed.store.embedded.segment;

import java.nio.ByteBuffer;

/** An unsigned code at the same position in each fixed-width row. Each code is set at most once. */
record BitField(Memory memory, long offset, int stride, int shift, long mask) {
  /** The widest code that one 8-byte read covers at any bit shift. */
  private static final int MAX_UNALIGNED_WIDTH = Long.SIZE - Byte.SIZE;

  static int getWidth(long maxCode) {
    int width = Long.SIZE - Long.numberOfLeadingZeros(maxCode);
    return width > MAX_UNALIGNED_WIDTH ? Long.SIZE : width;
  }

  static long getMask(int width) {
    return width == 0 ? 0 : -1L >>> (Long.SIZE - width);
  }

  long getAddress(int row) {
    return offset + (long) row * stride;
  }

  long get(int row) {
    return mask == 0 ? 0 : (memory.getLong(getAddress(row)) >>> shift) & mask;
  }

  void verify(int[] rows, int count) {
    memory.verifyElements(offset, stride, Long.BYTES, rows, count);
  }

  /** Requires {@link #verify} or {@link RowSection#verifyRows}. */
  long getUnverified(int row) {
    return (memory.getUnverifiedLong(getAddress(row)) >>> shift) & mask;
  }

  /** Sets target to the codes of the rows. Requires what {@link #getUnverified} does. */
  void gatherUnverified(int[] rows, int count, boolean areConsecutive, long[] target) {
    ByteBuffer buffer = memory.buffer();
    if (buffer == null) {
      for (int i = 0; i < count; i++) {
        target[i] = getUnverified(rows[i]);
      }
      return;
    }
    int start = (int) offset;
    if (areConsecutive) {
      for (int i = 0, address = start + rows[0] * stride; i < count; i++, address += stride) {
        target[i] = (buffer.getLong(address) >>> shift) & mask;
      }
      return;
    }
    for (int i = 0; i < count; i++) {
      target[i] = (buffer.getLong(start + rows[i] * stride) >>> shift) & mask;
    }
  }

  /** Sets target to base plus the codes of count rows. */
  void readCodes(int firstRow, int count, long base, long[] target) {
    memory.verifyRange(getAddress(firstRow), (count - 1L) * stride + Long.BYTES);
    for (int i = 0; i < count; i++) {
      target[i] = base + getUnverified(firstRow + i);
    }
  }

  void set(int row, long code) {
    memory.orLong(getAddress(row), code << shift);
  }
}

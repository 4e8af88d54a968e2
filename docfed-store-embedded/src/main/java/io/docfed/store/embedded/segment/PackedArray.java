package io.docfed.store.embedded.segment;

/** Integers stored as fixed-width offsets from a base value. Each element is set at most once. */
record PackedArray(Memory memory, long offset, int width, long mask, long base) {
  long get(int index) {
    if (width == 0) {
      return base;
    }
    memory.verifyRange(getAddress(index), Long.BYTES);
    return getUnverified(index);
  }

  /** Verifies the elements from first to last, inclusive. */
  void verify(int first, int last) {
    long start = getAddress(first);
    memory.verifyRange(start, getAddress(last) + Long.BYTES - start);
  }

  /** Asks the kernel for the pages of the elements from first to last, without waiting. */
  void requestPages(int first, int last) {
    long start = getAddress(first);
    MemoryAdvice.requestPages(memory.segment(), start, getAddress(last) + 1 - start);
  }

  /** Requires {@link #verify}. */
  long getUnverified(int index) {
    return base + ((memory.getUnverifiedLong(getAddress(index)) >>> getShift(index)) & mask);
  }

  int getInt(int index) {
    return (int) get(index);
  }

  /**
   * Like {@link #findLowerBound}, in time logarithmic in the distance of the result from {@code
   * estimate}.
   */
  int findLowerBoundNear(int from, int to, int estimate, long value) {
    int low = estimate;
    int high = estimate;
    for (long step = 8; low > from && get(low - 1) >= value; step *= 4) {
      high = low - 1;
      low = (int) Math.max(from, low - step);
    }
    for (long step = 8; high < to && get(high) < value; step *= 4) {
      low = high + 1;
      high = (int) Math.min(to, high + step);
    }
    return findLowerBound(low, high, value);
  }

  void set(int index, long value) {
    memory.orLong(getAddress(index), (value - base) << getShift(index));
  }

  /**
   * Returns the first index in the ascending range from..to whose element is at least value, or to.
   */
  int findLowerBound(int from, int to, long value) {
    int low = from;
    int high = to;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (get(middle) < value) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private long getAddress(int index) {
    return offset + (((long) index * width) >>> 3);
  }

  private int getShift(int index) {
    return (index * width) & 7;
  }
}

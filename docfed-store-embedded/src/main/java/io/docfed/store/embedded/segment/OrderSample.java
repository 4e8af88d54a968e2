package io.docfed.store.embedded.segment;

/** Evenly spaced values of a column, which show whether it grows or falls with the identity. */
final class OrderSample {
  static final int CAPACITY = 2048;

  /** Values are compared with those that lie this fraction of the column further on. */
  private static final int DISTANCE_DIVISOR = 8;

  private final long[] values = new long[CAPACITY];
  private int size;
  private long stride = 1;
  private long addedCount;

  void add(long value) {
    if ((addedCount++ & (stride - 1)) != 0) {
      return;
    }
    if (size == CAPACITY) {
      size /= 2;
      stride *= 2;
      for (int i = 0; i < size; i++) {
        values[i] = values[2 * i];
      }
    }
    values[size++] = value;
  }

  /**
   * One outlier makes this false, because one in a few hundred rows makes a zone map ineffective.
   */
  boolean isClustered() {
    boolean hasIncrease = false;
    boolean hasDecrease = false;
    int distance = size / DISTANCE_DIVISOR + 1;
    for (int i = distance; i < size; i++) {
      hasIncrease |= values[i] > values[i - distance];
      hasDecrease |= values[i] < values[i - distance];
    }
    return !hasIncrease || !hasDecrease;
  }
}

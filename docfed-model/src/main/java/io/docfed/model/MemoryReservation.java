package io.docfed.model;

import java.util.function.LongConsumer;

/** The size of one object that grows and shrinks, as its memory budget sees it. Not thread-safe. */
public final class MemoryReservation implements AutoCloseable {
  private final LongConsumer budget;
  private final long stepBytes;
  private long reservedBytes;

  /** The budget receives each change in bytes, and may throw for an increase. */
  public MemoryReservation(LongConsumer budget) {
    this(budget, 1);
  }

  /** Sizes are rounded down to a multiple of stepBytes, so that small changes cost nothing. */
  public MemoryReservation(LongConsumer budget, long stepBytes) {
    this.budget = budget;
    this.stepBytes = stepBytes;
  }

  /** Changes nothing if the budget throws. */
  public void setByteCount(long byteCount) {
    long roundedBytes = byteCount - byteCount % stepBytes;
    if (roundedBytes != reservedBytes) {
      budget.accept(roundedBytes - reservedBytes);
      reservedBytes = roundedBytes;
    }
  }

  @Override
  public void close() {
    setByteCount(0);
  }
}

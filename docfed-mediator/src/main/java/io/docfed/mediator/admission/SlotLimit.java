package io.docfed.mediator.admission;

/** The number of slots of a {@link FairLane}. Not thread-safe. */
interface SlotLimit {
  int getLimit();

  /** Returns whether a higher limit is known not to help. */
  boolean isExhausted();

  void recordCompletion(int runningCount, boolean hasWaiters, long nowNanos);

  default void recordTurn(long turnNanos, long nowNanos) {}

  /** Returns false while the slots of slow requests must not pass to further ones. */
  default boolean allowsLeaseExpiry(long nowNanos) {
    return true;
  }
}

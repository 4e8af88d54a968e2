package io.docfed.source.client;

import java.util.concurrent.atomic.AtomicInteger;

/** Lets one call in twenty be hedged, so that hedging cannot deepen an overload. Thread-safe. */
final class HedgeBudget {
  private static final int CALLS_PER_HEDGE = 20;
  private static final int MAX_CREDIT = 200 * CALLS_PER_HEDGE;

  private final AtomicInteger credit = new AtomicInteger(MAX_CREDIT);

  void recordCall() {
    if (credit.get() < MAX_CREDIT) {
      credit.incrementAndGet();
    }
  }

  boolean tryAcquire() {
    return credit.getAndUpdate(left -> left < CALLS_PER_HEDGE ? left : left - CALLS_PER_HEDGE)
        >= CALLS_PER_HEDGE;
  }
}

package io.docfed.mediator.admission;

import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The slots of the amendments' lane, which shrink while a flood of amendments slows the queries.
 * Both use the processors of all nodes, so only the queries' latency shows that. The excess then
 * queues, and is refused. See journal/admission.md. Not thread-safe.
 */
final class AmendmentLimit implements SlotLimit {
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A window lasts until it has this many queries, or for {@link #MAX_WINDOW_NANOS}. */
  private static final int MIN_QUERY_COUNT = 8;

  private static final long MAX_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MIN_LIMIT = 8;

  /** A large amendment may take minutes, which says nothing about the next. */
  private static final long MAX_SLOW_TURN_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** An amendment takes about the processor time of this many searches. */
  private static final int QUERIES_PER_AMENDMENT = 3;

  private static final int TOLERATED_SLOWDOWN_FACTOR = 2;
  private static final long TOLERATED_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** The inverse weight of a window in the baseline. */
  private static final int BASELINE_SMOOTHING = 16;

  private final int minLimit;
  private final int maxLimit;
  private final Supplier<LaneTotals> amendmentTotals;
  private final Supplier<LaneTotals> queryTotals;
  private int limit;
  private long windowStartNanos;
  private LaneTotals startAmendments = new LaneTotals(0, 0, 0);
  private LaneTotals startQueries = startAmendments;
  private int peakRunningCount;
  private boolean wasAlwaysFull = true;

  /** The queries' mean turn beside few amendments. */
  private long baselineNanos;

  private long lastQuickNanos;

  /** The end of the last slow turn, plus its length. */
  private long slowUntilNanos;

  AmendmentLimit(
      int maxLimit,
      Supplier<LaneTotals> amendmentTotals,
      Supplier<LaneTotals> queryTotals,
      long nowNanos) {
    minLimit = Math.min(MIN_LIMIT, maxLimit);
    this.maxLimit = maxLimit;
    this.amendmentTotals = amendmentTotals;
    this.queryTotals = queryTotals;
    limit = maxLimit;
    windowStartNanos = nowNanos;
    lastQuickNanos = nowNanos;
    slowUntilNanos = nowNanos;
  }

  @Override
  public int getLimit() {
    return limit;
  }

  @Override
  public boolean isExhausted() {
    return true;
  }

  /** If all that complete are slow, the others wait for processors and not for one node. */
  @Override
  public boolean allowsLeaseExpiry(long nowNanos) {
    return nowNanos - slowUntilNanos >= 0 || nowNanos - lastQuickNanos < 2 * FairLane.LEASE_NANOS;
  }

  @Override
  public void recordTurn(long turnNanos, long nowNanos) {
    if (turnNanos < FairLane.LEASE_NANOS / 2) {
      lastQuickNanos = nowNanos;
    } else {
      slowUntilNanos = nowNanos + Math.min(turnNanos, MAX_SLOW_TURN_NANOS);
    }
  }

  @Override
  public void recordCompletion(int runningCount, boolean hasWaiters, long nowNanos) {
    peakRunningCount = Math.max(peakRunningCount, runningCount);
    wasAlwaysFull &= hasWaiters;
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos < WINDOW_NANOS) {
      return;
    }
    LaneTotals endQueries = queryTotals.get();
    LaneTotals queries = endQueries.subtract(startQueries);
    if (queries.turnCount() < MIN_QUERY_COUNT && elapsedNanos < MAX_WINDOW_NANOS) {
      return;
    }
    LaneTotals endAmendments = amendmentTotals.get();
    endWindow(endAmendments.subtract(startAmendments), queries);
    startAmendments = endAmendments;
    startQueries = endQueries;
    windowStartNanos = nowNanos;
    peakRunningCount = 0;
    wasAlwaysFull = true;
  }

  private void endWindow(LaneTotals amendments, LaneTotals queries) {
    // Amendments at their usual share keep their slots, however slow an overload of queries is.
    boolean isFlood = amendments.arrivalCount() * QUERIES_PER_AMENDMENT > queries.arrivalCount();
    boolean hasQueries = queries.turnCount() >= MIN_QUERY_COUNT;
    boolean areQueriesSlow =
        hasQueries
            && queries.getMeanTurnNanos()
                > TOLERATED_SLOWDOWN_FACTOR * baselineNanos + TOLERATED_DELAY_NANOS;
    if (hasQueries && (!isFlood || (peakRunningCount <= minLimit && !wasAlwaysFull))) {
      baselineNanos += (queries.getMeanTurnNanos() - baselineNanos) / BASELINE_SMOOTHING;
    }
    if (!isFlood || !areQueriesSlow) {
      limit = Math.min(maxLimit, limit + Math.max(1, limit / 8));
    } else if (wasAlwaysFull) {
      limit = Math.max(minLimit, limit * 3 / 4);
    }
  }
}

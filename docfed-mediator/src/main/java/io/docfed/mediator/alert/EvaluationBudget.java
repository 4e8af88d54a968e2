package io.docfed.mediator.alert;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.expression.WorkMeter;
import io.docfed.model.memory.HeapShare;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Limits the time for which slow searches delay the alerts of all others. The first slice of work
 * of each evaluation is free, so a quick search never times out. For one thread.
 */
final class EvaluationBudget {
  /** What the searches of one owner may use at once. */
  private static final long MAX_CREDIT_NANOS = Duration.ofSeconds(5).toNanos();

  /** An owner regains the elapsed time divided by this. */
  private static final int REFILL_DIVISOR = 20;

  /** What the searches of all owners may use on one change of a document. */
  private static final long MAX_CHANGE_NANOS = 2 * MAX_CREDIT_NANOS;

  private static final long FIRST_SLICE_NANOS = Duration.ofMillis(1).toNanos();

  private static final long MAX_MEMORY_BYTES = HeapShare.SEARCH_EVALUATION.getMaxBytes();

  /** Ends an evaluation that is beyond a time limit. */
  static final class ExhaustedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private record Debt(long nanos, long timeNanos) {
    long getNanosAt(long nowNanos) {
      return Math.max(0, nanos - (nowNanos - timeNanos) / REFILL_DIVISOR);
    }
  }

  private final LongSupplier nanoClock;
  private final Map<Owner, Debt> debtsByOwner = new HashMap<>();
  private long changeNanos;

  EvaluationBudget(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Returns a listener that throws LIMIT_EXCEEDED beyond the memory of one search. */
  static LongConsumer createMemoryLimit() {
    long[] usedBytes = {0};
    return deltaBytes -> {
      usedBytes[0] += deltaBytes;
      if (deltaBytes > 0 && usedBytes[0] > MAX_MEMORY_BYTES) {
        throw new DocfedException(
            ErrorCode.LIMIT_EXCEEDED,
            "the search needs more than %d bytes of memory".formatted(MAX_MEMORY_BYTES));
      }
    };
  }

  void startChange() {
    changeNanos = 0;
  }

  /** Returns the meter of one evaluation, which throws an {@link ExhaustedException}. */
  WorkMeter createMeter(Owner owner, Runnable progressListener) {
    return new WorkMeter(null, new SliceListener(owner, progressListener), createMemoryLimit());
  }

  private final class SliceListener implements Runnable {
    private final Owner owner;
    private final Runnable progressListener;
    private boolean hasRun;
    private long sliceStartNanos;

    SliceListener(Owner owner, Runnable progressListener) {
      this.owner = owner;
      this.progressListener = progressListener;
    }

    @Override
    public void run() {
      long nowNanos = nanoClock.getAsLong();
      long sliceNanos = hasRun ? nowNanos - sliceStartNanos : FIRST_SLICE_NANOS;
      Debt earlier = debtsByOwner.get(owner);
      long debtNanos = sliceNanos + (earlier == null ? 0 : earlier.getNanosAt(nowNanos));
      debtsByOwner.put(owner, new Debt(Math.min(debtNanos, MAX_CREDIT_NANOS), nowNanos));
      changeNanos += sliceNanos;
      if (debtNanos >= MAX_CREDIT_NANOS || changeNanos >= MAX_CHANGE_NANOS) {
        throw new ExhaustedException();
      }
      progressListener.run();
      hasRun = true;
      sliceStartNanos = nanoClock.getAsLong();
    }
  }
}

package io.docfed.mediator.admission;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The number of slots of a lane, raised while more concurrency yields more throughput. Not
 * thread-safe.
 *
 * <p>With distant or slow sources a request mostly waits, and far more of them must run
 * concurrently than there are processors. With saturated processors more concurrency only adds
 * latency. The mediator cannot distinguish the two cases, so it doubles the limit and measures
 * whether throughput increases. Once it does not, it halves the limit until throughput decreases,
 * which also reverts a doubling caused by measurement noise.
 */
final class AdaptiveLimit implements SlotLimit {
  private static final long MIN_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Doubling gains 1.6 or more if requests wait for sources, and a little from batching if not. */
  private static final double MIN_THROUGHPUT_GAIN_FACTOR = 1.4;

  /** A smaller loss of throughput is treated as measurement noise. */
  private static final double MAX_THROUGHPUT_LOSS_FACTOR = 1.25;

  private static final int WINDOWS_BETWEEN_PROBES = 20;

  /**
   * With a longer run queue throughout a window, this process is the bottleneck. The scheduler is
   * not fair, so a backlog there starves some requests for seconds, and the lane cannot refuse it.
   */
  private static final int SLOTS_PER_RUNNABLE_THREAD = 8;

  private static final int RUN_QUEUE_SAMPLE_INTERVAL = 4;

  private enum Phase {
    STEADY,
    PROBING_UPWARDS,
    PROBING_DOWNWARDS
  }

  private final int minLimit;
  private final int maxLimit;
  private final LongSupplier runQueueLength;
  private int limit;
  private long windowStartNanos;
  private int completionCount;
  private int saturatedCompletionCount;
  private int peakRunningCount;
  private long minRunQueueLength = Long.MAX_VALUE;

  private Phase phase = Phase.STEADY;
  private int steadyWindowCount;
  private int limitBeforeProbe;
  private double referenceThroughput;
  private boolean isExhausted;

  /** Takes the number of threads that are runnable but wait for a processor. */
  AdaptiveLimit(int minLimit, int maxLimit, LongSupplier runQueueLength, long nowNanos) {
    this.runQueueLength = runQueueLength;
    this.minLimit = minLimit;
    this.maxLimit = maxLimit;
    limit = minLimit;
    windowStartNanos = nowNanos;
  }

  @Override
  public int getLimit() {
    return limit;
  }

  @Override
  public boolean isExhausted() {
    return isExhausted || limit == maxLimit;
  }

  /** A window spans two turnovers of the slots, so that it shows the effect of the limit. */
  @Override
  public void recordCompletion(int runningCount, boolean hasWaiters, long nowNanos) {
    if (minLimit == maxLimit) {
      return;
    }
    peakRunningCount = Math.max(peakRunningCount, runningCount);
    saturatedCompletionCount += hasWaiters ? 1 : 0;
    if (completionCount % RUN_QUEUE_SAMPLE_INTERVAL == 0) {
      minRunQueueLength = Math.min(minRunQueueLength, runQueueLength.getAsLong());
    }
    if (++completionCount < 2 * limit || nowNanos - windowStartNanos < MIN_WINDOW_NANOS) {
      return;
    }
    if (minRunQueueLength > limit / SLOTS_PER_RUNNABLE_THREAD) {
      enterSteadyPhase(0);
      limit = Math.max(minLimit, limit / 2);
      isExhausted = limit == minLimit;
    } else if (saturatedCompletionCount > completionCount / 2) {
      endSaturatedWindow((double) completionCount / (nowNanos - windowStartNanos));
    } else {
      enterSteadyPhase(0);
      isExhausted = false;
      limit = Math.clamp(2L * peakRunningCount, minLimit, limit);
    }
    windowStartNanos = nowNanos;
    completionCount = 0;
    saturatedCompletionCount = 0;
    peakRunningCount = 0;
    minRunQueueLength = Long.MAX_VALUE;
  }

  private void endSaturatedWindow(double throughput) {
    switch (phase) {
      case STEADY -> {
        if (--steadyWindowCount <= 0) {
          probeUpwards(throughput);
        }
      }
      case PROBING_UPWARDS -> {
        isExhausted = throughput < referenceThroughput * MIN_THROUGHPUT_GAIN_FACTOR;
        if (isExhausted) {
          limit = limitBeforeProbe;
          referenceThroughput = Math.max(referenceThroughput, throughput);
          probeDownwards();
        } else {
          probeUpwards(throughput);
        }
      }
      case PROBING_DOWNWARDS -> {
        if (throughput * MAX_THROUGHPUT_LOSS_FACTOR < referenceThroughput) {
          limit = limitBeforeProbe;
          enterSteadyPhase(WINDOWS_BETWEEN_PROBES);
        } else {
          probeDownwards();
        }
      }
    }
  }

  private void probeUpwards(double throughput) {
    referenceThroughput = throughput;
    startProbe(Phase.PROBING_UPWARDS, Math.min(maxLimit, 2 * limit));
  }

  private void probeDownwards() {
    startProbe(Phase.PROBING_DOWNWARDS, Math.max(minLimit, limit / 2));
  }

  private void startProbe(Phase probe, int newLimit) {
    limitBeforeProbe = limit;
    if (newLimit != limit) {
      phase = probe;
      limit = newLimit;
    } else if (probe == Phase.PROBING_UPWARDS) {
      probeDownwards();
    } else {
      enterSteadyPhase(WINDOWS_BETWEEN_PROBES);
    }
  }

  private void enterSteadyPhase(int windowCount) {
    phase = Phase.STEADY;
    steadyWindowCount = windowCount;
  }
}

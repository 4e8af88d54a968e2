package io.docfed.server.runtime;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * Keeps a busy process's virtual threads on as few carriers as its load needs. The scheduler wakes
 * an idle carrier for each task, whose core has cold caches, although a running one would take the
 * task within a fraction of a millisecond. See journal/search-cpu.md. Not thread-safe.
 */
public final class CarrierLimit {
  static final int MIN_LIMIT = 3;

  /** The limit rises after this many successive samples in which tasks wait. */
  static final int MAX_SATURATED_COUNT = 3;

  static final int SAMPLES_PER_WINDOW = 50;

  /** Below this mean number of busy carriers there is no limit, and sampling is slow. */
  private static final double MIN_LIMITED_LOAD = 0.5;

  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(2);
  private static final Duration IDLE_SAMPLE_INTERVAL = Duration.ofMillis(20);

  private final int maxLimit;
  private int limit;
  private int saturatedCount;
  private int sampleCount;
  private long busySum;
  private boolean isIdle = true;

  CarrierLimit(int maxLimit) {
    this.maxLimit = maxLimit;
    limit = maxLimit;
  }

  /** Starts the thread that adjusts the scheduler. For at most one call in a process. */
  public static void startAdjusting() {
    VirtualThreadSchedulerMXBean scheduler =
        ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    if (scheduler.getParallelism() > MIN_LIMIT) {
      Thread.ofPlatform()
          .daemon()
          .name("carrier-limit")
          .start(() -> new CarrierLimit(scheduler.getParallelism()).adjustForever(scheduler));
    }
  }

  private void adjustForever(VirtualThreadSchedulerMXBean scheduler) {
    while (true) {
      Uninterruptibles.sleepUninterruptibly(isIdle ? IDLE_SAMPLE_INTERVAL : SAMPLE_INTERVAL);
      int previousLimit = limit;
      addSample(scheduler.getMountedVirtualThreadCount(), scheduler.getQueuedVirtualThreadCount());
      if (limit != previousLimit) {
        scheduler.setParallelism(limit);
      }
      if (limit > previousLimit) {
        // Only a new task makes the scheduler wake a further carrier.
        Thread.startVirtualThread(() -> {});
      }
    }
  }

  int getLimit() {
    return limit;
  }

  /** A carrier also counts as busy while it waits for a disk or for a core. */
  void addSample(int busyCount, long queuedCount) {
    saturatedCount = queuedCount > 0 && busyCount >= limit ? saturatedCount + 1 : 0;
    if (saturatedCount >= MAX_SATURATED_COUNT) {
      limit = Math.min(maxLimit, limit + Math.max(1, limit / 4));
    }
    busySum += busyCount;
    if (++sampleCount == SAMPLES_PER_WINDOW) {
      double load = (double) busySum / sampleCount;
      isIdle = load < MIN_LIMITED_LOAD;
      // The spare carriers that keep a queue short grow with the square root of the load.
      int neededCount = Math.max(MIN_LIMIT, (int) Math.ceil(load + Math.sqrt(load) / 2));
      limit = isIdle ? maxLimit : Math.min(limit, Math.max(neededCount, limit * 2 / 3));
      sampleCount = 0;
      busySum = 0;
    }
  }
}

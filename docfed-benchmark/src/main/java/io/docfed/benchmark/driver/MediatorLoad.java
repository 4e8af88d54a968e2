package io.docfed.benchmark.driver;

/** What one event loop has observed of a mediator, as a load balancer would. Not thread-safe. */
final class MediatorLoad {
  private static final int LATENCY_SMOOTHING = 16;

  /** Lets a mediator that was slow get requests again. */
  private static final double DECAY_PER_SKIP = 0.998;

  private int outstandingCount;
  private double meanLatencyNanos;

  void recordStart() {
    outstandingCount++;
  }

  void recordEnd(long latencyNanos) {
    outstandingCount--;
    meanLatencyNanos += (latencyNanos - meanLatencyNanos) / LATENCY_SMOOTHING;
  }

  void recordSkip() {
    meanLatencyNanos *= DECAY_PER_SKIP;
  }

  /** Lower is better. */
  double getCost() {
    return (outstandingCount + 1) * (meanLatencyNanos + 1);
  }
}

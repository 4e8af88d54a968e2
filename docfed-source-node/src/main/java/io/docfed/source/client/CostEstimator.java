package io.docfed.source.client;

import io.docfed.model.subquery.SourceCosts;

/**
 * Learns one source's {@link SourceCosts} from the service times of its responses. Each sample
 * scales every coefficient toward the observed time, in proportion to its share of the prediction,
 * so no coefficient turns negative. Thread-safe; a lost update only costs a sample.
 */
final class CostEstimator {
  /** The CPU time of an empty call at both ends, which the service time does not include. */
  private static final double TRANSPORT_CALL_NANOS = 40_000;

  private static final double TRANSPORT_ID_NANOS = 10;
  private static final double MIN_LEARNING_RATE = 1.0 / 32;

  /** Bounds the effect of one pause or page fault. */
  private static final double MAX_ERROR_RATIO = 8;

  private volatile SourceCosts costs = SourceCosts.DEFAULT;
  private int sampleCount;

  SourceCosts getCosts() {
    return costs;
  }

  void addSample(int boundIdCount, int resultIdCount, long serviceNanos, long latencyNanos) {
    // The first samples have more weight, so that a slow source is priced after a few calls.
    double rate = Math.max(MIN_LEARNING_RATE, 2.0 / (sampleCount + 2));
    if (rate > MIN_LEARNING_RATE) {
      sampleCount++;
    }
    SourceCosts old = costs;
    double predictedNanos = old.estimateNanos(1, boundIdCount, resultIdCount);
    double observedNanos =
        serviceNanos + TRANSPORT_CALL_NANOS + TRANSPORT_ID_NANOS * (boundIdCount + resultIdCount);
    double step =
        rate * (Math.min(observedNanos / predictedNanos, MAX_ERROR_RATIO) - 1) / predictedNanos;
    double roundTripNanos =
        Math.clamp(
            (double) (latencyNanos - serviceNanos), 1, MAX_ERROR_RATIO * old.roundTripNanos());
    costs =
        new SourceCosts(
            Math.max(TRANSPORT_CALL_NANOS, scaleCost(old.callNanos(), 1, step)),
            Math.max(TRANSPORT_ID_NANOS, scaleCost(old.boundIdNanos(), boundIdCount, step)),
            Math.max(TRANSPORT_ID_NANOS, scaleCost(old.resultIdNanos(), resultIdCount, step)),
            old.roundTripNanos() + rate * (roundTripNanos - old.roundTripNanos()));
  }

  private static double scaleCost(double unitNanos, int unitCount, double step) {
    return unitNanos * (1 + step * unitNanos * unitCount);
  }
}

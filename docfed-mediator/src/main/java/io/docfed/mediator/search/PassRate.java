package io.docfed.mediator.search;

/**
 * The fraction of ids that pass a test: an estimate, which observed counts replace. Recent counts
 * weigh most, because the rate changes along the identity.
 */
final class PassRate {
  /** The estimate weighs as much as observing this many passing ids. */
  private static final double PRIOR_PASS_COUNT = 2;

  /** Earlier observations weigh at most as much as this many passing ids. */
  private static final double MAX_RETAINED_PASS_COUNT = 32;

  private static final double MIN_RATE = 1e-12;

  private double passedCount;
  private double testedCount;

  PassRate(double estimate) {
    reset(estimate);
  }

  /** Discards all observations. */
  void reset(double estimate) {
    passedCount = PRIOR_PASS_COUNT;
    testedCount = PRIOR_PASS_COUNT / Math.clamp(estimate, MIN_RATE, 1);
  }

  void record(double tested, double passed) {
    double weight = Math.min(1, MAX_RETAINED_PASS_COUNT / passedCount);
    testedCount = weight * testedCount + tested;
    passedCount = weight * passedCount + passed;
  }

  double get() {
    return Math.min(1, passedCount / testedCount);
  }
}

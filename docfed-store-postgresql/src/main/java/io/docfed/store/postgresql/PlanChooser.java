package io.docfed.store.postgresql;

import org.jspecify.annotations.Nullable;

/**
 * Chooses between the generic plan of one statement and a plan for each execution's values, by the
 * server's measured time. Planning often takes ten times as long as executing, but only a plan for
 * known values can use a partial index, or distinguish a rare value from a common one. The server's
 * own choice compares estimated costs, which ignore most of the planning time. Thread-safe.
 */
final class PlanChooser {
  /** A first execution includes parsing and cold caches, so the least of these counts. */
  private static final int INITIAL_SAMPLE_COUNT = 3;

  private static final int SAMPLE_INTERVAL = 8;

  /** The slower mode gets about one part in this many of the time. */
  private static final int TRIAL_INTERVAL = 64;

  /** Above this, planning is negligible, and a generic plan is only a risk. */
  private static final long MAX_TRIAL_MICROS = 25_000;

  /**
   * How to run one execution.
   *
   * @param expectedMicros {@link Long#MAX_VALUE} if the mode has never been measured
   */
  record PlanChoice(boolean isGeneric, boolean isTimed, long expectedMicros) {}

  private static final class RunningMean {
    long totalMicros = Long.MAX_VALUE;
    int sampleCount;

    void addSample(long sampleMicros) {
      totalMicros =
          sampleCount < INITIAL_SAMPLE_COUNT
              ? Math.min(totalMicros, sampleMicros)
              : totalMicros + (sampleMicros - totalMicros) / 8;
      sampleCount = Math.min(sampleCount + 1, INITIAL_SAMPLE_COUNT);
    }

    boolean isKnown() {
      return sampleCount == INITIAL_SAMPLE_COUNT;
    }
  }

  private final boolean hasOnePlan;
  private final RunningMean generic = new RunningMean();
  private final RunningMean custom = new RunningMean();
  private long executionCount;
  private long lastTrial;

  PlanChooser(boolean hasOnePlan) {
    this.hasOnePlan = hasOnePlan;
  }

  /** Returns null, and counts nothing, if the execution is expected to take more than maxMicros. */
  synchronized @Nullable PlanChoice tryChoosePlan(long maxMicros) {
    boolean comparesPlans =
        !hasOnePlan && custom.isKnown() && custom.totalMicros <= MAX_TRIAL_MICROS;
    boolean prefersGeneric =
        hasOnePlan || (comparesPlans && generic.totalMicros <= custom.totalMicros);
    boolean isTrial = comparesPlans && shouldRunTrial(prefersGeneric);
    RunningMean mean = prefersGeneric == isTrial ? custom : generic;
    if (mean.totalMicros > maxMicros) {
      return null;
    }
    executionCount++;
    lastTrial = isTrial ? executionCount : lastTrial;
    return new PlanChoice(
        prefersGeneric != isTrial,
        isTrial || !mean.isKnown() || executionCount % SAMPLE_INTERVAL == 0,
        mean.totalMicros);
  }

  private boolean shouldRunTrial(boolean prefersGeneric) {
    if (!prefersGeneric
        && !generic.isKnown()
        && (generic.sampleCount == 0 || generic.totalMicros <= MAX_TRIAL_MICROS)) {
      return true;
    }
    long slowdown =
        Math.max(generic.totalMicros, custom.totalMicros)
            / Math.max(1, Math.min(generic.totalMicros, custom.totalMicros));
    return executionCount - lastTrial >= TRIAL_INTERVAL * slowdown;
  }

  synchronized void recordTime(PlanChoice choice, long micros) {
    (choice.isGeneric() ? generic : custom).addSample(Math.max(0, micros));
  }
}

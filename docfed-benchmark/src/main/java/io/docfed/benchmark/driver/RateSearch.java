package io.docfed.benchmark.driver;

import io.docfed.benchmark.report.RunReport;
import java.io.IOException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the highest rate that meets a bound, by geometric steps and then bisection. */
public final class RateSearch {
  /** Runs the traffic once. */
  public interface Trial {
    RunReport runAtRate(double rate) throws IOException, InterruptedException;
  }

  private static final double RELATIVE_PRECISION = 1.05;

  private RateSearch() {}

  /**
   * Returns the accepted run with the highest rate, or null. Stops when the rate is known within
   * 5%, after {@code maxTrialCount} trials, or at a wrong answer.
   *
   * @param stepFactor multiplies the rate until a trial fails, or divides it until one passes
   */
  public static @Nullable RunReport findHighestRate(
      double firstRate,
      double stepFactor,
      int maxTrialCount,
      Trial trial,
      Predicate<RunReport> isAccepted)
      throws IOException, InterruptedException {
    RunReport best = null;
    double passedRate = 0;
    double failedRate = Double.POSITIVE_INFINITY;
    double rate = firstRate;
    for (int count = 0;
        count < maxTrialCount && failedRate > passedRate * RELATIVE_PRECISION;
        count++) {
      RunReport run = trial.runAtRate(rate);
      if (run.wrongCount() > 0) {
        break;
      }
      if (isAccepted.test(run)) {
        best = run;
        passedRate = rate;
      } else {
        failedRate = rate;
      }
      rate =
          Double.isInfinite(failedRate)
              ? rate * stepFactor
              : passedRate == 0 ? rate / stepFactor : Math.sqrt(passedRate * failedRate);
    }
    return best;
  }
}

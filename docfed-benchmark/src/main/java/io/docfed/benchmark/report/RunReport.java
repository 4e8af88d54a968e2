package io.docfed.benchmark.report;

import io.docfed.benchmark.check.CheckResult;
import io.docfed.benchmark.check.SampleVerifier;
import io.docfed.benchmark.workload.Mix;
import io.docfed.benchmark.workload.SearchKind;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * The figures of one run at one offered rate. Latencies are milliseconds from the scheduled send
 * time to the last byte.
 *
 * @param offeredRate searches a second, or 0 for a closed loop
 * @param cold the warm-up period, if there was one
 * @param warm the measured period
 * @param wrongCount wrong responses of either period, and the faults that the checks found
 * @param missExamples the first few misses of each outcome
 */
public record RunReport(
    double offeredRate,
    @Nullable Period cold,
    Period warm,
    List<SecondStatistics> seconds,
    SampleVerifier.Result verification,
    List<CheckResult> checks,
    long wrongCount,
    List<String> missExamples) {
  public static final String AMENDMENT_SERIES = "amendment";

  /** The amendments to the busiest dossier, which {@link #AMENDMENT_SERIES} includes. */
  public static final String HOTTEST_AMENDMENT_SERIES = "amendment_hottest";

  public static final String HUGE_FETCH_SERIES = "huge_fetch";

  /** The owners' transactions in their own databases. */
  public static final String OWNER_COMMIT_SERIES = "owner_commit";

  /** From the end of an owner's commit to the end of the first answer that shows it. */
  public static final String OWNER_VISIBILITY_SERIES = "owner_visibility";

  public RunReport {
    // The field is absent from the files of earlier versions.
    checks = Objects.requireNonNullElse(checks, List.of());
  }

  /**
   * One period of the run.
   *
   * @param answersPerSecond correct searches that ended in the period
   * @param series each search class, then amendments and fetches
   * @param nodeCpuMillis CPU of all local nodes for each answered search, amendments and fetches
   *     included
   * @param sendDelayP99 how long searches waited in the driver, for its thread or for a free
   *     connection
   */
  public record Period(
      double durationSeconds,
      double answersPerSecond,
      Series searches,
      Map<String, Series> series,
      double nodeCpuMillis,
      Map<String, Double> nodeCpuMillisByRole,
      double driverCpuMillis,
      double sendDelayP99) {}

  /**
   * The requests of one kind that were scheduled in a period.
   *
   * @param p99 like the other percentiles, counts every miss as taking the timeout
   * @param successP99 of the correct answers alone
   * @param overloadedP99 of the 429 responses alone
   * @param histogram of the latencies in microseconds, for {@link ReportMerger}
   */
  public record Series(
      long count,
      long missCount,
      Map<Outcome, Long> outcomes,
      double p50,
      double p99,
      double p999,
      double max,
      double successP99,
      double overloadedP99,
      double meanRows,
      double meanResponseBytes,
      double meanSubqueries,
      double meanBytesFromSources,
      @Nullable String histogram,
      @Nullable String successHistogram,
      @Nullable String overloadedHistogram) {}

  /** The searches scheduled in one second, counted from the start of the warm-up. */
  public record SecondStatistics(
      int second,
      long epochSecond,
      long count,
      long missCount,
      double p99,
      @Nullable String histogram) {
    static SecondStatistics create(
        int second, long epochSecond, long missCount, Histogram latencies) {
      return new SecondStatistics(
          second,
          epochSecond,
          latencies.getTotalCount(),
          missCount,
          SeriesRecorder.getPercentileMillis(latencies, 99),
          Histograms.encodeHistogram(latencies));
    }
  }

  static Stream<String> streamSearchLabels() {
    return Arrays.stream(Mix.values())
        .flatMap(mix -> mix.listKinds().stream())
        .map(SearchKind::getLabel);
  }

  /** Returns the missed requests of every kind in the measured period. */
  public long countMisses() {
    return warm.series().entrySet().stream()
        .filter(series -> !series.getKey().equals(HOTTEST_AMENDMENT_SERIES))
        .mapToLong(series -> series.getValue().missCount())
        .sum();
  }

  /**
   * Returns whether the run is correct, with p99 within {@code bound} overall and {@code
   * classBound} in each class, and with at most 1% of its amendments, of its scheduled fetches and
   * of its owners' transactions missed.
   */
  public boolean meetsBounds(double bound, double classBound) {
    return wrongCount == 0
        && warm.searches().count() > 0
        && warm.searches().p99() <= bound
        && streamSearchLabels()
            .map(label -> warm.series().get(label))
            .allMatch(series -> series == null || series.p99() <= classBound)
        && Stream.of(
                AMENDMENT_SERIES, HUGE_FETCH_SERIES, OWNER_COMMIT_SERIES, OWNER_VISIBILITY_SERIES)
            .map(name -> warm.series().get(name))
            .allMatch(series -> series == null || series.missCount() * 100 <= series.count());
  }
}

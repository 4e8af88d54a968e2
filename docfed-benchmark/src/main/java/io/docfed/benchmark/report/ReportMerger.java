package io.docfed.benchmark.report;

import static com.google.common.base.Preconditions.checkArgument;

import io.docfed.benchmark.check.CheckResult;
import io.docfed.benchmark.check.SampleVerifier;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * Merges the reports of drivers that ran at the same time. Percentiles come from the sum of the
 * histograms. Node CPU is omitted, since two drivers on one machine measure the same processes.
 */
public final class ReportMerger {
  private ReportMerger() {}

  /**
   * Merges the runs at each position; the last is the headline.
   *
   * @throws IllegalArgumentException if the reports differ in their data set or number of runs
   */
  public static BenchmarkReport mergeReports(List<BenchmarkReport> reports) {
    BenchmarkReport first = reports.getFirst();
    for (BenchmarkReport report : reports) {
      checkArgument(
          describeSetup(report).equals(describeSetup(first)),
          "one report has %s, but another has %s",
          describeSetup(first),
          describeSetup(report));
    }
    List<RunReport> runs =
        IntStream.range(0, first.runs().size())
            .mapToObj(
                index ->
                    mergeRuns(reports.stream().map(report -> report.runs().get(index)).toList()))
            .toList();
    return new BenchmarkReport(
        first.system(),
        first.dossierCount(),
        first.seed(),
        reports.stream().mapToInt(BenchmarkReport::coreCount).sum(),
        runs,
        runs.isEmpty() ? null : runs.getLast());
  }

  private static String describeSetup(BenchmarkReport report) {
    return report.runs().size()
        + " runs on "
        + report.dossierCount()
        + " dossiers of seed "
        + report.seed();
  }

  private static RunReport mergeRuns(List<RunReport> runs) {
    List<RunReport.Period> coldPeriods =
        runs.stream().map(RunReport::cold).filter(Objects::nonNull).toList();
    List<SampleVerifier.Result> verifications = runs.stream().map(RunReport::verification).toList();
    Map<String, CheckResult.Builder> checks = new LinkedHashMap<>();
    runs.stream()
        .flatMap(run -> run.checks().stream())
        .forEach(
            check ->
                checks.computeIfAbsent(check.name(), CheckResult.Builder::new).addResult(check));
    return new RunReport(
        runs.stream().mapToDouble(RunReport::offeredRate).sum(),
        coldPeriods.isEmpty() ? null : mergePeriods(coldPeriods),
        mergePeriods(runs.stream().map(RunReport::warm).toList()),
        mergeSeconds(runs.stream().flatMap(run -> run.seconds().stream()).toList()),
        new SampleVerifier.Result(
            verifications.stream().mapToInt(SampleVerifier.Result::comparedCount).sum(),
            verifications.stream().mapToInt(SampleVerifier.Result::skippedCount).sum(),
            verifications.stream().flatMap(result -> result.differences().stream()).toList()),
        checks.values().stream().map(CheckResult.Builder::build).toList(),
        runs.stream().mapToLong(RunReport::wrongCount).sum(),
        runs.stream().flatMap(run -> run.missExamples().stream()).toList());
  }

  private static RunReport.Period mergePeriods(List<RunReport.Period> periods) {
    SeriesRecorder searches = new SeriesRecorder(0);
    Map<String, SeriesRecorder> recorders = new LinkedHashMap<>();
    double answerCount = 0;
    double driverCpuMillis = 0;
    for (RunReport.Period period : periods) {
      searches.addSeries(period.searches());
      period
          .series()
          .forEach(
              (name, series) ->
                  recorders.computeIfAbsent(name, _ -> new SeriesRecorder(0)).addSeries(series));
      double count = period.answersPerSecond() * period.durationSeconds();
      answerCount += count;
      driverCpuMillis += period.driverCpuMillis() * count;
    }
    Map<String, RunReport.Series> series = new LinkedHashMap<>();
    recorders.forEach((name, recorder) -> series.put(name, recorder.buildSeries()));
    double seconds =
        periods.stream().mapToDouble(RunReport.Period::durationSeconds).max().orElseThrow();
    return new RunReport.Period(
        seconds,
        answerCount / seconds,
        searches.buildSeries(),
        series,
        0,
        Map.of(),
        driverCpuMillis / Math.max(1, answerCount),
        periods.stream().mapToDouble(RunReport.Period::sendDelayP99).max().orElseThrow());
  }

  /** Aligns the drivers by their clocks, because they start at different times. */
  private static List<RunReport.SecondStatistics> mergeSeconds(
      List<RunReport.SecondStatistics> seconds) {
    TreeMap<Long, List<RunReport.SecondStatistics>> groups =
        seconds.stream()
            .collect(
                Collectors.groupingBy(
                    RunReport.SecondStatistics::epochSecond, TreeMap::new, Collectors.toList()));
    return groups.entrySet().stream()
        .map(
            group -> {
              Histogram latencies = new Histogram(2);
              group
                  .getValue()
                  .forEach(second -> latencies.add(Histograms.decodeHistogram(second.histogram())));
              return RunReport.SecondStatistics.create(
                  (int) (group.getKey() - groups.firstKey()),
                  group.getKey(),
                  group.getValue().stream().mapToLong(RunReport.SecondStatistics::missCount).sum(),
                  latencies);
            })
        .toList();
  }
}

package io.docfed.benchmark.report;

import com.google.errorprone.annotations.FormatMethod;
import io.docfed.benchmark.check.CheckResult;
import io.docfed.benchmark.check.SampleVerifier;
import java.util.Locale;
import java.util.stream.Collectors;

/** Formats reports for a terminal. */
public final class TextReport {
  private static final int MAX_DIFFERENCES = 5;

  private final StringBuilder text = new StringBuilder();

  private TextReport() {}

  public static String formatRun(RunReport run) {
    TextReport report = new TextReport();
    if (run.cold() != null) {
      report.appendPeriod("cold", run.offeredRate(), run.cold());
    }
    report.appendPeriod("warm", run.offeredRate(), run.warm());
    report.appendLine(
        "p99 ms by second: %s",
        run.seconds().stream()
            .map(second -> Long.toString(Math.round(second.p99())))
            .collect(Collectors.joining(" ")));
    run.missExamples().forEach(example -> report.appendLine("miss: %s", example));
    SampleVerifier.Result verification = run.verification();
    report.appendLine(
        "compared in full with the reference: %d answers, %d different, %d skipped",
        verification.comparedCount(),
        verification.differences().size(),
        verification.skippedCount());
    verification.differences().stream()
        .limit(MAX_DIFFERENCES)
        .forEach(difference -> report.appendLine("different: %s", difference));
    for (CheckResult check : run.checks()) {
      report.appendLine(
          "%s: %d answers, %d wrong, %d skipped; by class %s",
          check.name(),
          check.countChecked(),
          check.faults().size(),
          check.skippedCount(),
          check.checkedCounts());
      check.faults().stream()
          .limit(MAX_DIFFERENCES)
          .forEach(fault -> report.appendLine("wrong: %s", fault));
    }
    return report.text.toString();
  }

  /** Returns one line. */
  public static String formatSummary(RunReport run) {
    RunReport.Period warm = run.warm();
    return String.format(
        Locale.ROOT,
        "%s, answered %.1f/s, p50 %.2f ms, p99 %.2f ms, p99.9 %.2f ms, node CPU %.3f ms/query, driver CPU %.3f ms/query, misses %d, wrong %d, compared %d",
        formatRate(run.offeredRate()),
        warm.answersPerSecond(),
        warm.searches().p50(),
        warm.searches().p99(),
        warm.searches().p999(),
        warm.nodeCpuMillis(),
        warm.driverCpuMillis(),
        run.countMisses(),
        run.wrongCount(),
        run.verification().comparedCount());
  }

  /** Returns one line. */
  public static String formatHeadline(BenchmarkReport report) {
    String result =
        report.headline() == null ? "no rate met the p99 bound" : formatSummary(report.headline());
    if (report.countWrongAnswers() > 0) {
      result = "INVALID, " + report.countWrongAnswers() + " wrong answers; " + result;
    }
    return report.system()
        + ", "
        + report.dossierCount()
        + " dossiers, "
        + report.coreCount()
        + " cores: "
        + result;
  }

  private static String formatRate(double offeredRate) {
    return offeredRate == 0 ? "closed loop" : "offered " + Math.round(offeredRate) + "/s";
  }

  private void appendPeriod(String name, double offeredRate, RunReport.Period period) {
    appendLine(
        "%s: %.0f s, %s, answered %.1f/s",
        name, period.durationSeconds(), formatRate(offeredRate), period.answersPerSecond());
    appendLine(
        "%-22s %8s %7s %9s %9s %9s %9s %6s %9s %6s %10s",
        "",
        "count",
        "misses",
        "p50 ms",
        "p99 ms",
        "p99.9 ms",
        "max ms",
        "rows",
        "KB",
        "calls",
        "source KB");
    period.series().forEach(this::appendSeries);
    RunReport.Series searches = period.searches();
    appendSeries("all searches", searches);
    if (searches.missCount() > 0) {
      appendLine(
          "search outcomes %s; p99 of successes %.1f ms, of 429 responses %.1f ms",
          searches.outcomes(), searches.successP99(), searches.overloadedP99());
    }
    String roles =
        period.nodeCpuMillisByRole().entrySet().stream()
            .map(role -> String.format(Locale.ROOT, "%s %.3f", role.getKey(), role.getValue()))
            .collect(Collectors.joining(", "));
    appendLine(
        "CPU ms/query: nodes %.3f (%s), driver %.3f; busy cores %.1f; p99 send delay %.2f ms%n",
        period.nodeCpuMillis(),
        roles.isEmpty() ? "no local nodes" : roles,
        period.driverCpuMillis(),
        (period.nodeCpuMillis() + period.driverCpuMillis()) * period.answersPerSecond() / 1000,
        period.sendDelayP99());
  }

  private void appendSeries(String name, RunReport.Series series) {
    appendLine(
        "%-22s %8d %7d %9.2f %9.2f %9.2f %9.2f %6.1f %9.1f %6.1f %10.1f",
        name,
        series.count(),
        series.missCount(),
        series.p50(),
        series.p99(),
        series.p999(),
        series.max(),
        series.meanRows(),
        series.meanResponseBytes() / 1000,
        series.meanSubqueries(),
        series.meanBytesFromSources() / 1000);
  }

  @FormatMethod
  private void appendLine(String format, Object... arguments) {
    text.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}

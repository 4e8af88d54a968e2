package io.docfed.benchmark.report;

import com.google.common.xml.XmlEscapers;
import com.google.errorprone.annotations.FormatMethod;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Draws p99 latency against throughput as SVG, on logarithmic axes, with one line for each report.
 */
public final class LatencyPlot {
  private static final int LEFT = 70;
  private static final int RIGHT = 620;
  private static final int TOP = 20;
  private static final int BOTTOM = 400;
  private static final List<String> COLORS =
      List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000");

  /** Spans whole powers of ten. */
  private record Axis(int minExponent, int maxExponent, int startPixel, int endPixel) {
    static Axis createForValues(double[] values, int startPixel, int endPixel) {
      var range = Arrays.stream(values).map(Math::log10).summaryStatistics();
      return new Axis(
          (int) Math.floor(range.getMin()),
          (int) Math.floor(range.getMax()) + 1,
          startPixel,
          endPixel);
    }

    double toPixel(double value) {
      return startPixel
          + (endPixel - startPixel)
              * (Math.log10(value) - minExponent)
              / (maxExponent - minExponent);
    }

    List<BigDecimal> listTicks() {
      return IntStream.rangeClosed(minExponent, maxExponent)
          .boxed()
          .flatMap(
              exponent ->
                  (exponent == maxExponent ? Stream.of(1L) : Stream.of(1L, 3L))
                      .map(digit -> BigDecimal.valueOf(digit, -exponent)))
          .toList();
    }
  }

  private final StringBuilder svg = new StringBuilder();
  private final Axis throughput;
  private final Axis latency;

  private LatencyPlot(List<RunReport.Period> points) {
    throughput =
        Axis.createForValues(
            points.stream().mapToDouble(RunReport.Period::answersPerSecond).toArray(), LEFT, RIGHT);
    latency =
        Axis.createForValues(
            points.stream().mapToDouble(point -> point.searches().p99()).toArray(), BOTTOM, TOP);
  }

  /** Omits runs that answered nothing or gave a wrong answer. */
  public static String drawSvg(List<BenchmarkReport> reports) {
    List<RunReport.Period> points =
        reports.stream().flatMap(report -> listPoints(report).stream()).toList();
    if (points.isEmpty()) {
      throw new IllegalArgumentException("the reports hold no correct run to plot");
    }
    LatencyPlot plot = new LatencyPlot(points);
    plot.appendLine(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 900 450' font-family='sans-serif' font-size='13'>");
    plot.appendLine("<rect width='900' height='450' fill='white'/>");
    plot.drawAxes();
    for (int index = 0; index < reports.size(); index++) {
      plot.drawReport(reports.get(index), index);
    }
    return plot.svg + "</svg>\n";
  }

  private static boolean isClosedLoop(BenchmarkReport report) {
    return report.runs().stream().allMatch(run -> run.offeredRate() == 0);
  }

  /** Closed-loop latency omits queueing, so it never shares a line with open-loop latency. */
  private static List<RunReport.Period> listPoints(BenchmarkReport report) {
    return report.runs().stream()
        .filter(run -> run.offeredRate() > 0 || isClosedLoop(report))
        .filter(
            run ->
                run.wrongCount() == 0
                    && run.warm().answersPerSecond() > 0
                    && run.warm().searches().p99() > 0)
        .sorted(Comparator.comparingDouble(RunReport::offeredRate))
        .map(RunReport::warm)
        .toList();
  }

  private void drawAxes() {
    for (BigDecimal tick : throughput.listTicks()) {
      double x = throughput.toPixel(tick.doubleValue());
      appendLine(
          "<path d='M%.1f %dV%d' stroke='#ddd'/><text x='%.1f' y='%d' text-anchor='middle'>%s</text>",
          x, TOP, BOTTOM, x, BOTTOM + 18, tick.toPlainString());
    }
    for (BigDecimal tick : latency.listTicks()) {
      double y = latency.toPixel(tick.doubleValue());
      appendLine(
          "<path d='M%d %.1fH%d' stroke='#ddd'/><text x='%d' y='%.1f' text-anchor='end'>%s</text>",
          LEFT, y, RIGHT, LEFT - 6, y + 4, tick.toPlainString());
    }
    appendLine(
        "<text x='%d' y='%d' text-anchor='middle'>correct answers per second</text>",
        (LEFT + RIGHT) / 2, BOTTOM + 40);
    appendLine(
        "<text transform='translate(16 %d) rotate(-90)' text-anchor='middle'>p99 latency, ms</text>",
        (TOP + BOTTOM) / 2);
  }

  private void drawReport(BenchmarkReport report, int index) {
    String color = COLORS.get(index % COLORS.size());
    StringJoiner path = new StringJoiner(" ");
    for (RunReport.Period point : listPoints(report)) {
      double x = throughput.toPixel(point.answersPerSecond());
      double y = latency.toPixel(point.searches().p99());
      path.add(String.format(Locale.ROOT, "%.1f,%.1f", x, y));
      appendLine("<circle cx='%.1f' cy='%.1f' r='3.5' fill='%s'/>", x, y, color);
    }
    appendLine("<polyline points='%s' fill='none' stroke='%s' stroke-width='2'/>", path, color);
    int legendY = TOP + 10 + 22 * index;
    appendLine(
        "<circle cx='%d' cy='%d' r='5' fill='%s'/><text x='%d' y='%d'>%s</text>",
        RIGHT + 20,
        legendY,
        color,
        RIGHT + 32,
        legendY + 4,
        XmlEscapers.xmlContentEscaper().escape(report.system())
            + (isClosedLoop(report) ? " (closed loop)" : ""));
  }

  @FormatMethod
  private void appendLine(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}

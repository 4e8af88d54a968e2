package io.docfed.benchmark.report;

import java.util.EnumMap;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** Accumulates the requests of one kind. Not thread-safe. */
final class SeriesRecorder {
  private final long timeoutMicros;
  private final Histogram latencies = new Histogram(3);
  private final Histogram successLatencies = new Histogram(2);
  private final Histogram overloadedLatencies = new Histogram(2);
  private final Map<Outcome, Long> outcomes = new EnumMap<>(Outcome.class);
  private long rowCount;
  private long responseBytes;
  private long subqueryCount;
  private long bytesFromSources;

  SeriesRecorder(long timeoutMicros) {
    this.timeoutMicros = timeoutMicros;
  }

  static double getPercentileMillis(Histogram micros, double percentile) {
    return micros.getValueAtPercentile(percentile) / 1000.0;
  }

  void recordRequest(long latencyMicros, Completion completion) {
    outcomes.merge(completion.outcome(), 1L, Long::sum);
    latencies.recordValue(completion.outcome() == Outcome.OK ? latencyMicros : timeoutMicros);
    if (completion.outcome() == Outcome.OVERLOADED) {
      overloadedLatencies.recordValue(latencyMicros);
    } else if (completion.outcome() == Outcome.OK) {
      successLatencies.recordValue(latencyMicros);
      rowCount += completion.rowCount();
      responseBytes += completion.responseBytes();
      subqueryCount += completion.subqueryCount();
      bytesFromSources += completion.bytesFromSources();
    }
  }

  void addSeries(RunReport.Series series) {
    series.outcomes().forEach((outcome, count) -> outcomes.merge(outcome, count, Long::sum));
    latencies.add(Histograms.decodeHistogram(series.histogram()));
    successLatencies.add(Histograms.decodeHistogram(series.successHistogram()));
    overloadedLatencies.add(Histograms.decodeHistogram(series.overloadedHistogram()));
    long successCount = series.count() - series.missCount();
    rowCount += Math.round(series.meanRows() * successCount);
    responseBytes += Math.round(series.meanResponseBytes() * successCount);
    subqueryCount += Math.round(series.meanSubqueries() * successCount);
    bytesFromSources += Math.round(series.meanBytesFromSources() * successCount);
  }

  RunReport.Series buildSeries() {
    long count = latencies.getTotalCount();
    double successCount = Math.max(1, successLatencies.getTotalCount());
    return new RunReport.Series(
        count,
        count - successLatencies.getTotalCount(),
        new EnumMap<>(outcomes),
        getPercentileMillis(latencies, 50),
        getPercentileMillis(latencies, 99),
        getPercentileMillis(latencies, 99.9),
        getPercentileMillis(latencies, 100),
        getPercentileMillis(successLatencies, 99),
        getPercentileMillis(overloadedLatencies, 99),
        rowCount / successCount,
        responseBytes / successCount,
        subqueryCount / successCount,
        bytesFromSources / successCount,
        Histograms.encodeHistogram(latencies),
        Histograms.encodeHistogram(successLatencies),
        Histograms.encodeHistogram(overloadedLatencies));
  }
}

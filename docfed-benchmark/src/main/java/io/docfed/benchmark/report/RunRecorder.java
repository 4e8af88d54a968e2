package io.docfed.benchmark.report;

import io.docfed.benchmark.check.CheckResult;
import io.docfed.benchmark.check.SampleVerifier;
import io.docfed.benchmark.workload.SearchKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * The clock and the measurements of one run: a warm-up, then the measured period. A request belongs
 * to the period in which it was scheduled. Times are {@link System#nanoTime}. Thread-safe.
 */
public final class RunRecorder {
  private static final int EXAMPLES_PER_OUTCOME = 3;

  private final class PeriodRecorder {
    final SeriesRecorder searches = createSeries();
    final Map<String, SeriesRecorder> series = new HashMap<>();
    final Histogram sendDelays = new Histogram(2);
    long endedSearchCount;

    RunReport.Period buildPeriod(long nanos, CpuMeter.CpuSample before, CpuMeter.CpuSample after) {
      Map<String, RunReport.Series> reports = new LinkedHashMap<>();
      Stream.concat(RunReport.streamSearchLabels(), series.keySet().stream().sorted())
          .forEach(
              name ->
                  Optional.ofNullable(series.get(name))
                      .ifPresent(recorder -> reports.putIfAbsent(name, recorder.buildSeries())));
      double divisor = 1e6 * Math.max(1, endedSearchCount);
      Map<String, Double> cpuByRole = new TreeMap<>();
      after
          .subtractByRole(before)
          .forEach((role, cpuNanos) -> cpuByRole.put(role, cpuNanos / divisor));
      return new RunReport.Period(
          nanos / 1e9,
          endedSearchCount * 1e9 / nanos,
          searches.buildSeries(),
          reports,
          cpuByRole.values().stream().mapToDouble(Double::doubleValue).sum(),
          cpuByRole,
          (after.driverNanos() - before.driverNanos()) / divisor,
          SeriesRecorder.getPercentileMillis(sendDelays, 99));
    }
  }

  private final long timeoutNanos;
  private final CpuMeter cpuMeter;
  private final List<CpuMeter.CpuSample> cpuReadings = new CopyOnWriteArrayList<>();
  private final long startTime;
  private final long startEpochSecond;
  private final long warmTime;
  private final long endTime;
  private final PeriodRecorder cold;
  private final PeriodRecorder warm;
  private final Histogram[] secondLatencies;
  private final long[] secondMissCounts;
  private final Map<Outcome, List<String>> missExamples = new EnumMap<>(Outcome.class);
  private long wrongCount;

  /** Starts the run's clock. */
  public RunRecorder(Duration warmUp, Duration duration, Duration timeout, CpuMeter cpuMeter) {
    this.cpuMeter = cpuMeter;
    timeoutNanos = timeout.toNanos();
    cold = new PeriodRecorder();
    warm = new PeriodRecorder();
    secondLatencies = new Histogram[(int) warmUp.plus(duration).toSeconds() + 1];
    Arrays.setAll(secondLatencies, _ -> new Histogram(2));
    secondMissCounts = new long[secondLatencies.length];
    cpuReadings.add(cpuMeter.readCpu());
    startTime = System.nanoTime();
    startEpochSecond = Math.round(System.currentTimeMillis() / 1000.0);
    warmTime = startTime + warmUp.toNanos();
    endTime = warmTime + duration.toNanos();
  }

  public long getStartTime() {
    return startTime;
  }

  /** Returns the time from which no request may be scheduled. */
  public long getEndTime() {
    return endTime;
  }

  /** Blocks until the end time, reading the CPU meter at the end of each period. */
  public void awaitEnd() throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(warmTime - System.nanoTime());
    cpuReadings.add(warmTime == startTime ? cpuReadings.getFirst() : cpuMeter.readCpu());
    TimeUnit.NANOSECONDS.sleep(endTime - System.nanoTime());
    cpuReadings.add(cpuMeter.readCpu());
  }

  public synchronized void recordSearch(
      SearchKind kind,
      long scheduledTime,
      long sentTime,
      long completionTime,
      Completion completion) {
    Completion result = applyTimeout(completionTime - scheduledTime, completion);
    recordRequest(kind.getLabel(), scheduledTime, completionTime, result);
    long latencyMicros = (completionTime - scheduledTime) / 1000;
    PeriodRecorder period = findPeriod(scheduledTime);
    period.searches.recordRequest(latencyMicros, result);
    period.sendDelays.recordValue(Math.max(0, sentTime - scheduledTime) / 1000);
    int second = (int) ((scheduledTime - startTime) / 1_000_000_000);
    boolean isOk = result.outcome() == Outcome.OK;
    secondLatencies[second].recordValue(isOk ? latencyMicros : timeoutNanos / 1000);
    if (!isOk) {
      secondMissCounts[second]++;
    } else if (completionTime - endTime < 0) {
      findPeriod(completionTime).endedSearchCount++;
    }
  }

  /** Records a request that is not a search, without applying the timeout. */
  public synchronized void recordRequest(
      String seriesName, long scheduledTime, long completionTime, Completion completion) {
    findPeriod(scheduledTime)
        .series
        .computeIfAbsent(seriesName, _ -> createSeries())
        .recordRequest((completionTime - scheduledTime) / 1000, completion);
    if (completion.outcome() != Outcome.OK) {
      wrongCount += completion.outcome() == Outcome.WRONG ? 1 : 0;
      List<String> examples =
          missExamples.computeIfAbsent(completion.outcome(), _ -> new ArrayList<>());
      if (examples.size() < EXAMPLES_PER_OUTCOME) {
        examples.add(
            String.format(
                Locale.ROOT,
                "%s %s at %.1f s: %s",
                completion.outcome(),
                seriesName,
                (scheduledTime - startTime) / 1e9,
                completion.detail()));
      }
    }
  }

  /** Turns a success that took longer than the timeout into a miss. */
  public Completion applyTimeout(long latencyNanos, Completion completion) {
    return completion.outcome() == Outcome.OK && latencyNanos > timeoutNanos
        ? Completion.ofMiss(Outcome.LATE, "answered after the timeout")
        : completion;
  }

  /** Needs {@link #awaitEnd} to have returned. */
  public RunReport buildReport(double offeredRate, SampleVerifier.Result verification) {
    return buildReport(offeredRate, verification, List.of());
  }

  /** Needs {@link #awaitEnd} to have returned. */
  public synchronized RunReport buildReport(
      double offeredRate, SampleVerifier.Result verification, List<CheckResult> checks) {
    List<RunReport.SecondStatistics> seconds =
        IntStream.range(0, secondLatencies.length)
            .filter(second -> secondLatencies[second].getTotalCount() > 0)
            .mapToObj(
                second ->
                    RunReport.SecondStatistics.create(
                        second,
                        startEpochSecond + second,
                        secondMissCounts[second],
                        secondLatencies[second]))
            .toList();
    return new RunReport(
        offeredRate,
        warmTime == startTime
            ? null
            : cold.buildPeriod(warmTime - startTime, cpuReadings.get(0), cpuReadings.get(1)),
        warm.buildPeriod(endTime - warmTime, cpuReadings.get(1), cpuReadings.get(2)),
        seconds,
        verification,
        checks,
        wrongCount
            + verification.differences().size()
            + checks.stream().mapToInt(check -> check.faults().size()).sum(),
        missExamples.values().stream().flatMap(List::stream).toList());
  }

  /** Returns whether {@code time} is after the warm-up. */
  public boolean isMeasured(long time) {
    return time - warmTime >= 0;
  }

  private PeriodRecorder findPeriod(long time) {
    return isMeasured(time) ? warm : cold;
  }

  private SeriesRecorder createSeries() {
    return new SeriesRecorder(timeoutNanos / 1000);
  }
}

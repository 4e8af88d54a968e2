package io.docfed.benchmark.driver;

import io.docfed.benchmark.check.CheckResult;
import io.docfed.benchmark.check.CrossChecker;
import io.docfed.benchmark.check.ProbeChecker;
import io.docfed.benchmark.check.QuerySender;
import io.docfed.benchmark.check.ReferenceEvaluator;
import io.docfed.benchmark.check.SampleVerifier;
import io.docfed.benchmark.owner.OwnerValues;
import io.docfed.benchmark.workload.ProbeGenerator;
import io.docfed.benchmark.workload.Query;
import io.docfed.benchmark.workload.SearchKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** One run's checks for missing rows: two samples of the answers, and the probes. */
final class RunChecks {
  /** Snapshots last 10 minutes, and the comparison has to begin and end within that time. */
  private static final Duration MAX_CROSS_CHECK_AGE = Duration.ofMinutes(5);

  /** Without views, a search of billions of dossiers may take far longer than the run allows. */
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(60);

  private static final int PROBE_THREAD_COUNT = 4;

  private final Workload workload;
  private final LoadSettings.Sampling sampling;
  private final QuerySender sender;
  private final SampleVerifier samples;
  private final CrossChecker crossChecker;
  private final ProbeChecker probeChecker;

  RunChecks(Workload workload) {
    this.workload = workload;
    sampling = workload.settings().sampling();
    BlockingClient client = new BlockingClient(workload.target(), QUERY_TIMEOUT.plusSeconds(5));
    sender =
        (query, useViews, snapshot) ->
            client.fetchAnswer(query.encodeRequest(QUERY_TIMEOUT, useViews, snapshot));
    samples = new SampleVerifier(sampling.samplesPerClass());
    crossChecker = new CrossChecker(sampling.crossChecksPerClass());
    probeChecker =
        new ProbeChecker(
            workload.data(),
            new ProbeGenerator(workload.data(), workload.searches()),
            sender,
            workload.settings().useViews());
  }

  /**
   * Calls {@code sampleSupplier} only if the answer enters a sample.
   *
   * @param remainingNanos from the search's scheduled time to the end of the run
   */
  void offerAnswer(
      Query query, long remainingNanos, Supplier<SampleVerifier.Sample> sampleSupplier) {
    if (hasKnownMatches(query.getKind())) {
      samples.offerAnswer(query.getKind(), sampleSupplier);
    }
    if (remainingNanos <= MAX_CROSS_CHECK_AGE.toNanos()) {
      crossChecker.offerAnswer(query.getKind(), sampleSupplier);
    }
  }

  /**
   * Spreads the probes evenly over the measured period, which ends at {@code endTime}. Returns the
   * action that waits for them. A probe that has not begun within the time budget is dropped.
   */
  Runnable startProbes(long endTime, SplittableRandom random) {
    List<SearchKind> kinds =
        workload.settings().mix().listKinds().stream().filter(this::hasKnownMatches).toList();
    int probeCount = sampling.probesPerClass() * kinds.size();
    long durationNanos = workload.settings().duration().toNanos();
    ScheduledExecutorService executor =
        Executors.newScheduledThreadPool(
            PROBE_THREAD_COUNT, Thread.ofPlatform().daemon().factory());
    List<Future<?>> probes = new ArrayList<>();
    for (int index = 0; index < probeCount; index++) {
      SearchKind kind = kinds.get(index % kinds.size());
      SplittableRandom source = random.split();
      long startTime = endTime - durationNanos + durationNanos / probeCount * index;
      Runnable probe =
          () -> {
            if (System.nanoTime() - endTime < sampling.timeBudget().toNanos()) {
              probeChecker.runProbe(kind, source);
            }
          };
      probes.add(executor.schedule(probe, startTime - System.nanoTime(), TimeUnit.NANOSECONDS));
    }
    return () -> {
      executor.close();
      probes.forEach(Future::resultNow);
    };
  }

  /** Returns the results of the checks that are enabled and need no record of the amendments. */
  List<CheckResult> finishChecks() {
    List<CheckResult> results = new ArrayList<>();
    if (sampling.probesPerClass() > 0) {
      results.add(probeChecker.buildResult());
    }
    if (sampling.crossChecksPerClass() > 0) {
      results.add(crossChecker.compareSamples(sender, sampling.timeBudget()));
    }
    return results;
  }

  private boolean hasKnownMatches(SearchKind kind) {
    return !workload.target().hasLiveSources() || !OwnerValues.affectsFilter(kind);
  }

  /** Compares nothing while an amendment's outcome is unknown. */
  SampleVerifier.Result verifySamples() {
    boolean isHistoryKnown = workload.journal().listUnknownAmendments().isEmpty();
    return samples.verifySamples(
        new ReferenceEvaluator(workload.data(), workload.journal().listCommits()),
        isHistoryKnown ? sampling.timeBudget() : Duration.ZERO,
        rows ->
            workload.target().hasLiveSources()
                ? OwnerValues.removeFromRows(workload.data(), rows)
                : rows);
  }
}

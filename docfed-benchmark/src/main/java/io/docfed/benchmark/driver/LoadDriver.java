package io.docfed.benchmark.driver;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import io.docfed.benchmark.check.AmendmentJournal;
import io.docfed.benchmark.check.CheckResult;
import io.docfed.benchmark.check.Json;
import io.docfed.benchmark.check.ReferenceEvaluator;
import io.docfed.benchmark.customs.CustomsGenerator;
import io.docfed.benchmark.report.CpuMeter;
import io.docfed.benchmark.report.RunRecorder;
import io.docfed.benchmark.report.RunReport;
import io.docfed.benchmark.report.SearchTrace;
import io.docfed.benchmark.workload.Amendment;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Runs the customs traffic against one cluster, any number of times, and checks the answers. */
public final class LoadDriver {
  private static final Duration RESOLUTION_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RESOLUTION_BACKOFF = Duration.ofMillis(200);
  private static final int RESOLUTION_THREAD_COUNT = 32;
  private static final Duration MOCK_RUN_DURATION = Duration.ofSeconds(3);
  private static final double MOCK_RUN_RATE = 2000;
  private static final int MOCK_RUN_CONNECTION_COUNT = 16;

  private final Workload workload;
  private final BlockingClient client;
  private final SplittableRandom random;
  private @Nullable SearchTrace trace;
  private ImportTraffic.Settings imports = ImportTraffic.Settings.NONE;

  /**
   * Throws IOException if the cluster does not hold the data that the generator and journal
   * describe.
   */
  public LoadDriver(
      Target target, LoadSettings settings, CustomsGenerator data, AmendmentJournal journal)
      throws IOException {
    workload = Workload.create(target, settings, data, journal);
    client = new BlockingClient(target, RESOLUTION_TIMEOUT);
    random = new SplittableRandom(settings.trafficSeed());
    resolveAmendments();
    // A driver that neither amends nor compares needs no history, so it can run beside another.
    if (settings.sampling().samplesPerClass() > 0
        || settings.ownerRate() > 0
        || !Objects.equals(settings.amendmentRate(), 0.0)) {
      checkDataSet();
    }
  }

  /**
   * Runs the traffic against a {@link MockMediator} for a few seconds, and discards the results.
   * Otherwise the latencies of a run's first seconds are those of the driver's uncompiled code.
   */
  public void warmUpDriver() throws IOException, InterruptedException {
    LoadSettings real = workload.settings();
    LoadSettings settings =
        new LoadSettings(
            MOCK_RUN_DURATION,
            Objects.equals(real.amendmentRate(), 0.0) ? real.amendmentRate() : null,
            0,
            MOCK_RUN_CONNECTION_COUNT,
            1,
            real.mix(),
            real.searchParameters(),
            real.useViews(),
            real.compression(),
            real.balancesLoad(),
            Duration.ofSeconds(1),
            real.trafficSeed(),
            new LoadSettings.HugeFetches(0, 0, 0, 1),
            new LoadSettings.Burst(1, Duration.ZERO, Duration.ZERO),
            new LoadSettings.Sampling(0, 0, 0, Duration.ZERO));
    try (MockMediator mediator = new MockMediator(workload.data(), real.compression());
        AmendmentJournal journal = new AmendmentJournal(workload.data(), null)) {
      Target target =
          new Target(List.of(mediator.getUri()), List.of("mock"), new CpuMeter(Map.of(), Set.of()));
      Workload mock = Workload.create(target, settings, workload.data(), journal);
      var _ =
          sendTraffic(
              mock,
              MOCK_RUN_RATE,
              Duration.ZERO,
              new RunChecks(mock),
              null,
              ImportTraffic.Settings.NONE,
              new SplittableRandom(0));
    }
  }

  /**
   * Sends {@code rate} searches a second during the warm-up and the measured period, then verifies
   * the sample.
   */
  public RunReport runTraffic(double rate, Duration warmUp)
      throws IOException, InterruptedException {
    checkArgument(
        rate > 0 && !warmUp.isNegative(),
        "the rate must be positive and the warm-up not negative, but they are %s and %s",
        rate,
        warmUp);
    RunChecks checks = new RunChecks(workload);
    RunRecorder recorder = sendTraffic(workload, rate, warmUp, checks, trace, imports, random);
    List<CheckResult> results = checks.finishChecks();
    resolveAmendments();
    return recorder.buildReport(rate, checks.verifySamples(), results);
  }

  /** Has later runs write their searches to {@code trace}. */
  public void setTrace(@Nullable SearchTrace trace) {
    this.trace = trace;
  }

  /** Has later runs import new dossiers. */
  public void setImports(ImportTraffic.Settings settings) {
    imports = settings;
  }

  private static RunRecorder sendTraffic(
      Workload workload,
      double rate,
      Duration warmUp,
      RunChecks checks,
      @Nullable SearchTrace trace,
      ImportTraffic.Settings imports,
      SplittableRandom random)
      throws IOException, InterruptedException {
    LoadSettings settings = workload.settings();
    boolean hasEpoll = Epoll.isAvailable();
    EventLoopGroup loops =
        new MultiThreadIoEventLoopGroup(
            settings.threadCount(),
            hasEpoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    try {
      Bootstrap bootstrap =
          new Bootstrap().channel(hasEpoll ? EpollSocketChannel.class : NioSocketChannel.class);
      List<LoadWorker> workers = new ArrayList<>();
      for (int index = 0; index < settings.threadCount(); index++) {
        workers.add(
            new LoadWorker(workload, checks, trace, loops.next(), bootstrap, random.split()));
        workers.getLast().openConnections(index);
      }
      RunRecorder recorder =
          new RunRecorder(
              warmUp, settings.duration(), settings.timeout(), workload.target().cpuMeter());
      long burstStart = recorder.getStartTime() + warmUp.plus(settings.burst().start()).toNanos();
      long burstNanos = settings.burst().duration().toNanos();
      LongToDoubleFunction workerRate =
          time ->
              rate
                  / workers.size()
                  * (time - burstStart >= 0 && time - burstStart < burstNanos
                      ? settings.burst().factor()
                      : 1);
      double amendmentRate =
          Objects.requireNonNullElse(settings.amendmentRate(), rate / 10) / workers.size();
      var finishes =
          workers.stream()
              .map(worker -> worker.startTraffic(recorder, workerRate, amendmentRate))
              .toList();
      Runnable awaitProbes = checks.startProbes(recorder.getEndTime(), random.split());
      try (var _ = new ImportTraffic(workload, imports, recorder);
          var _ = new HugeFetcher(workload, recorder);
          var _ = new OwnerTraffic(workload, recorder, random.split())) {
        recorder.awaitEnd();
        finishes.forEach(CompletableFuture::join);
      }
      awaitProbes.run();
      return recorder;
    } finally {
      var _ = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }

  /**
   * Sends each amendment of unknown outcome again: polling could miss a request still in transit.
   */
  private void resolveAmendments() {
    long deadline = System.nanoTime() + RESOLUTION_TIMEOUT.toNanos();
    try (ExecutorService executor = Executors.newFixedThreadPool(RESOLUTION_THREAD_COUNT)) {
      for (Amendment amendment : workload.journal().listUnknownAmendments()) {
        executor.execute(
            () -> {
              while (System.nanoTime() - deadline < 0 && !tryResend(amendment)) {
                LockSupport.parkNanos(RESOLUTION_BACKOFF.toNanos());
              }
            });
      }
    }
  }

  private boolean tryResend(Amendment amendment) {
    try {
      if (amendment.kind() == Amendment.Kind.IMPORT) {
        return ImportTraffic.tryResolveImport(client, workload, amendment);
      }
      BlockingClient.Response response =
          client.postJson("/v1/amendments", amendment.encodeRequest(workload.data()));
      if (response.status() == 200) {
        workload.journal().recordCommit(amendment, Json.parseTree(response.body()));
      }
      return response.status() == 200;
    } catch (IOException e) {
      return false;
    }
  }

  private void checkDataSet() throws IOException {
    CustomsGenerator data = workload.data();
    long maxId = new ReferenceEvaluator(data, workload.journal().listCommits()).getMaxId();
    JsonNode newest =
        client
            .runQuery(
                Map.of(
                    "sql", "SELECT dossier_id, mrn FROM dossiers ORDER BY dossier_id DESC LIMIT 1"))
            .path("rows")
            .path(0);
    if (newest.path("dossier_id").asLong() != maxId
        || !newest.path("mrn").asText().equals(data.generateMrn(maxId))) {
      throw new IOException(
          "the cluster's newest dossier is "
              + newest
              + ", but seed "
              + data.getSeed()
              + ", "
              + data.getDossierCount()
              + " dossiers and the amendment journal give id "
              + maxId
              + " with mrn "
              + data.generateMrn(maxId)
              + "; pass the seed and count that were loaded, and the journal of all earlier runs on this cluster");
    }
  }
}

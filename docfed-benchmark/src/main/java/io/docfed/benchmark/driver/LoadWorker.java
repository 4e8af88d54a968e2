package io.docfed.benchmark.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.docfed.benchmark.check.AnswerChecker;
import io.docfed.benchmark.check.Json;
import io.docfed.benchmark.check.SampleVerifier;
import io.docfed.benchmark.check.WrongAnswerException;
import io.docfed.benchmark.report.Completion;
import io.docfed.benchmark.report.Outcome;
import io.docfed.benchmark.report.RunRecorder;
import io.docfed.benchmark.report.RunReport;
import io.docfed.benchmark.report.SearchTrace;
import io.docfed.benchmark.workload.Amendment;
import io.docfed.benchmark.workload.Query;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongToDoubleFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's share of the searches and amendments. It draws its own Poisson arrivals, sends
 * and checks on that one thread; the sum of the workers' arrivals is Poisson too.
 */
final class LoadWorker {
  private static final long EXPIRY_INTERVAL_MILLIS = 100;

  /** Lets responses be read between batches when the loop is behind its schedule. */
  private static final int MAX_ARRIVALS_PER_TASK = 256;

  private static final int MIN_AMENDMENT_CONNECTIONS = 16;

  private final Workload workload;
  private final RunChecks checks;
  private final @Nullable SearchTrace trace;
  private final EventLoop loop;
  private final SplittableRandom random;
  private final AnswerChecker checker;
  private final ConnectionPool searchPool;

  /**
   * Officers have their own connections, so that a backlog of searches cannot hold them up here.
   */
  private final ConnectionPool amendmentPool;

  private final CompletableFuture<@Nullable Void> finished = new CompletableFuture<>();
  private int activeStreamCount;

  LoadWorker(
      Workload workload,
      RunChecks checks,
      @Nullable SearchTrace trace,
      EventLoop loop,
      Bootstrap bootstrap,
      SplittableRandom random) {
    this.workload = workload;
    this.checks = checks;
    this.trace = trace;
    this.loop = loop;
    this.random = random;
    checker = new AnswerChecker(workload.data());
    searchPool = new ConnectionPool(loop, bootstrap, workload.settings());
    amendmentPool = new ConnectionPool(loop, bootstrap, workload.settings());
  }

  /** Opens one connection at a time, so that the mediator's listen backlog cannot overflow. */
  void openConnections(int workerIndex) throws IOException {
    LoadSettings settings = workload.settings();
    int searchCount =
        Math.ceilDiv(settings.connectionCount() - workerIndex, settings.threadCount());
    int totalCount = searchCount + Math.max(MIN_AMENDMENT_CONNECTIONS, searchCount / 10);
    for (int index = 0; index < totalCount; index++) {
      int clientIndex = workerIndex * totalCount + index;
      (index < searchCount ? searchPool : amendmentPool)
          .addConnection(
              workload.target().getMediator(clientIndex),
              workload.target().getAuthorization(clientIndex));
    }
  }

  /**
   * Starts sending. The future completes when the last request has ended.
   *
   * @param searchRate this worker's searches for each second, by scheduled time
   */
  CompletableFuture<@Nullable Void> startTraffic(
      RunRecorder recorder, LongToDoubleFunction searchRate, double amendmentRate) {
    loop.execute(
        () -> {
          new ArrivalStream(
                  recorder,
                  searchRate,
                  (time, source) ->
                      searchPool.submitExchange(
                          new SearchExchange(
                              recorder,
                              time,
                              workload.searches().drawQuery(workload.settings().mix(), source))))
              .run();
          if (amendmentRate > 0) {
            new ArrivalStream(
                    recorder,
                    _ -> amendmentRate,
                    (time, source) ->
                        amendmentPool.submitExchange(
                            new AmendmentExchange(
                                recorder, time, workload.amendments().drawAmendment(source))))
                .run();
          }
          var _ =
              loop.scheduleWithFixedDelay(
                  this::expireExchanges,
                  EXPIRY_INTERVAL_MILLIS,
                  EXPIRY_INTERVAL_MILLIS,
                  TimeUnit.MILLISECONDS);
        });
    return finished;
  }

  private void expireExchanges() {
    searchPool.expireExchanges();
    amendmentPool.expireExchanges();
    if (activeStreamCount == 0
        && !searchPool.hasUnfinishedExchanges()
        && !amendmentPool.hasUnfinishedExchanges()) {
      searchPool.close();
      amendmentPool.close();
      finished.complete(null);
    }
  }

  private interface ArrivalHandler {
    void handleArrival(long scheduledTime, RandomGenerator source);
  }

  /** Has its own random source, so that a seed gives the same requests whatever the timing. */
  private final class ArrivalStream implements Runnable {
    private final RandomGenerator source = random.split();
    private final long endTime;
    private final LongToDoubleFunction rate;
    private final ArrivalHandler handler;
    private long nextTime;

    ArrivalStream(RunRecorder recorder, LongToDoubleFunction rate, ArrivalHandler handler) {
      this.rate = rate;
      this.handler = handler;
      endTime = recorder.getEndTime();
      nextTime = recorder.getStartTime();
      advanceTime();
      activeStreamCount++;
    }

    @Override
    public void run() {
      try {
        for (int count = 0;
            count < MAX_ARRIVALS_PER_TASK
                && nextTime - endTime < 0
                && nextTime - System.nanoTime() <= 0;
            count++) {
          handler.handleArrival(nextTime, source);
          advanceTime();
        }
      } catch (RuntimeException e) {
        finished.completeExceptionally(e);
        return;
      }
      if (nextTime - endTime < 0) {
        var _ =
            loop.schedule(this, Math.max(1, nextTime - System.nanoTime()), TimeUnit.NANOSECONDS);
      } else {
        activeStreamCount--;
      }
    }

    private void advanceTime() {
      nextTime += (long) (source.nextExponential() * 1e9 / rate.applyAsDouble(nextTime));
    }
  }

  private final class SearchExchange extends Exchange {
    private final RunRecorder recorder;
    private final Query search;
    private long requiredSnapshot;
    private SearchTrace.@Nullable Stats stats;

    SearchExchange(RunRecorder recorder, long scheduledTime, Query search) {
      super(scheduledTime);
      this.recorder = recorder;
      this.search = search;
    }

    @Override
    String getPath() {
      return "/v1/query";
    }

    @Override
    byte[] beginRequest() {
      requiredSnapshot = workload.journal().getLastSnapshot();
      return search.encodeRequest(workload.settings().timeout(), workload.settings().useViews());
    }

    @Override
    Completion checkResponse(int status, byte[] bytes, int length) {
      if (status != 200) {
        return Completion.ofErrorStatus(status, new String(bytes, 0, length, UTF_8));
      }
      AnswerChecker.Summary answer;
      try {
        answer = checker.checkAnswer(search, bytes, length);
      } catch (WrongAnswerException e) {
        // An answer that failed after its first byte has another shape, and claims nothing.
        JsonNode body = Json.parseTree(Arrays.copyOf(bytes, length));
        if (body.has("error") && !body.path("complete").asBoolean(true)) {
          return Completion.ofMiss(Outcome.PARTIAL, body.path("error").toString());
        }
        throw e;
      }
      if (!answer.complete()) {
        return Completion.ofMiss(Outcome.PARTIAL, "the answer is marked incomplete");
      }
      if (answer.snapshot() < requiredSnapshot) {
        throw new WrongAnswerException(
            "stale read: snapshot %d after the acknowledgement of %d",
            answer.snapshot(), requiredSnapshot);
      }
      if (trace != null && recorder.isMeasured(scheduledTime)) {
        stats = SearchTrace.readStats(bytes, length);
      }
      checks.offerAnswer(
          search,
          recorder.getEndTime() - scheduledTime,
          () -> new SampleVerifier.Sample(search, answer.snapshot(), Arrays.copyOf(bytes, length)));
      return new Completion(
          Outcome.OK,
          answer.rowCount(),
          length,
          answer.subqueryCount(),
          answer.bytesFromSources(),
          "");
    }

    @Override
    void recordCompletion(long sentTime, long completionTime, Completion completion) {
      recorder.recordSearch(search.getKind(), scheduledTime, sentTime, completionTime, completion);
      if (trace != null && stats != null) {
        trace.writeEntry(
            new SearchTrace.Entry(
                System.currentTimeMillis() - (System.nanoTime() - scheduledTime) / 1_000_000,
                search.getKind().getLabel(),
                mediatorAddress,
                (completionTime - scheduledTime) / 1e6,
                (sentTime - scheduledTime) / 1e6,
                completion.responseBytes(),
                stats));
      }
    }

    @Override
    public String toString() {
      return search.toString();
    }
  }

  private final class AmendmentExchange extends Exchange {
    private final RunRecorder recorder;
    private final Amendment amendment;

    AmendmentExchange(RunRecorder recorder, long scheduledTime, Amendment amendment) {
      super(scheduledTime);
      this.recorder = recorder;
      this.amendment = amendment;
    }

    @Override
    String getPath() {
      return "/v1/amendments";
    }

    @Override
    byte[] beginRequest() {
      workload.journal().recordSending(amendment);
      return amendment.encodeRequest(workload.data());
    }

    @Override
    Completion checkResponse(int status, byte[] bytes, int length) {
      if (status == 200) {
        workload.journal().recordCommit(amendment, Json.parseTree(Arrays.copyOf(bytes, length)));
        return Completion.ofSuccess(0, length);
      }
      if (status / 100 == 4 || status == 503) {
        workload.journal().recordAbort(amendment);
      }
      return Completion.ofErrorStatus(status, new String(bytes, 0, length, UTF_8));
    }

    @Override
    void recordCompletion(long sentTime, long completionTime, Completion completion) {
      Completion result = recorder.applyTimeout(completionTime - scheduledTime, completion);
      recorder.recordRequest(RunReport.AMENDMENT_SERIES, scheduledTime, completionTime, result);
      if (amendment.dossierId() == workload.data().getDossierCount()) {
        recorder.recordRequest(
            RunReport.HOTTEST_AMENDMENT_SERIES, scheduledTime, completionTime, result);
      }
    }

    @Override
    public String toString() {
      return amendment.toString();
    }
  }
}

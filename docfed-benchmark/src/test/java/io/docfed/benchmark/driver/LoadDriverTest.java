package io.docfed.benchmark.driver;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.docfed.benchmark.check.AmendmentJournal;
import io.docfed.benchmark.check.Json;
import io.docfed.benchmark.customs.CustomsGenerator;
import io.docfed.benchmark.report.CpuMeter;
import io.docfed.benchmark.report.Outcome;
import io.docfed.benchmark.report.RunReport;
import io.docfed.benchmark.workload.Amendment;
import io.docfed.benchmark.workload.Mix;
import io.docfed.benchmark.workload.SearchParameters;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs the driver against a mediator with injected faults. */
class LoadDriverTest {
  private static final CustomsGenerator DATA = new CustomsGenerator(1, 5000);
  private static final String EMPTY_ANSWER =
      """
      {"rows":[],"snapshot":%d,"complete":%s,"unreachable_sources":[],"next_cursor":null,"stats":{"subquery_count":1,"bytes_from_sources":1}}""";

  private interface Behavior {
    void handleRequest(HttpExchange exchange) throws IOException;
  }

  private final Set<String> seenAmendmentIds = ConcurrentHashMap.newKeySet();
  private final AtomicLong commitCount = new AtomicLong();
  private HttpServer server;
  private volatile Behavior searchBehavior;
  private volatile boolean losesFirstAmendmentResponse;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/v1/query",
        exchange -> {
          if (new String(exchange.getRequestBody().readAllBytes(), UTF_8)
              .contains("SELECT dossier_id, mrn")) {
            sendResponse(
                exchange,
                200,
                "{\"complete\":true,\"rows\":[{\"dossier_id\":5000,\"mrn\":\""
                    + DATA.generateMrn(5000)
                    + "\"}]}");
          } else {
            searchBehavior.handleRequest(exchange);
          }
        });
    server.createContext(
        "/v1/amendments",
        exchange -> {
          String id =
              Json.parseTree(exchange.getRequestBody().readAllBytes()).get("amendment_id").asText();
          if (seenAmendmentIds.add(id) && losesFirstAmendmentResponse) {
            exchange.close();
          } else {
            long number = commitCount.incrementAndGet();
            sendResponse(
                exchange,
                200,
                "{\"status\":\"committed\",\"version\":"
                    + number
                    + ",\"snapshot\":"
                    + number
                    + "}");
          }
        });
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void driverWarmUpReachesNeitherTheClusterNorTheJournal() throws Exception {
    AtomicInteger searchCount = new AtomicInteger();
    searchBehavior = _ -> searchCount.incrementAndGet();
    AmendmentJournal journal = new AmendmentJournal(DATA, null);

    createDriver(DATA, journal, 10).warmUpDriver();

    assertThat(searchCount).hasValue(0);
    assertThat(seenAmendmentIds).isEmpty();
    assertThat(journal.listCommits()).isEmpty();
  }

  @Test
  void everyKindOfFailureIsAMissAtTheTimeout() throws Exception {
    List<Behavior> failures =
        List.of(
            exchange -> sendResponse(exchange, 429, "{}"),
            exchange -> sendResponse(exchange, 503, "{}"),
            exchange -> sendResponse(exchange, 200, EMPTY_ANSWER.formatted(1, false)),
            HttpExchange::close,
            _ -> {});
    AtomicInteger requestCount = new AtomicInteger();
    searchBehavior =
        exchange ->
            failures.get(requestCount.getAndIncrement() % failures.size()).handleRequest(exchange);
    RunReport run = runTraffic(DATA, new AmendmentJournal(DATA, null), 0);
    RunReport.Series searches = run.warm().searches();
    assertThat(searches.outcomes())
        .containsOnlyKeys(
            Outcome.OVERLOADED,
            Outcome.UNAVAILABLE,
            Outcome.PARTIAL,
            Outcome.DISCONNECTED,
            Outcome.LATE);
    assertThat(searches.missCount())
        .isEqualTo(searches.count())
        .isGreaterThanOrEqualTo(requestCount.get());
    assertThat(searches.p50()).isGreaterThanOrEqualTo(3000);
    assertThat(run.wrongCount()).isZero();
    assertThat(run.meetsBounds(50, 200)).isFalse();
  }

  @Test
  void staleReadsAndOmissionsAreWrong() throws Exception {
    searchBehavior =
        exchange -> sendResponse(exchange, 200, EMPTY_ANSWER.formatted(Long.MAX_VALUE, true));
    assertThat(runTraffic(DATA, new AmendmentJournal(DATA, null), 0).verification().differences())
        .anyMatch(text -> text.contains("but got nothing"));

    AmendmentJournal journal = new AmendmentJournal(DATA, null);
    journal.recordSending(new Amendment("sent-by-an-earlier-run", Amendment.Kind.SETTLE, 1, 1));
    searchBehavior = exchange -> sendResponse(exchange, 200, EMPTY_ANSWER.formatted(0, true));
    RunReport run = runTraffic(DATA, journal, 0);
    assertThat(run.warm().searches().outcomes()).containsOnlyKeys(Outcome.WRONG);
    assertThat(run.missExamples()).anyMatch(text -> text.contains("stale read"));
  }

  @Test
  void amendmentsWithoutAResponseAreSentAgain() throws Exception {
    searchBehavior = exchange -> sendResponse(exchange, 429, "{}");
    losesFirstAmendmentResponse = true;
    AmendmentJournal journal = new AmendmentJournal(DATA, null);
    RunReport run = runTraffic(DATA, journal, 10);
    assertThat(run.warm().series().get("amendment").outcomes())
        .containsOnlyKeys(Outcome.DISCONNECTED);
    assertThat(journal.listUnknownAmendments()).isEmpty();
    assertThat(journal.listCommits()).isNotEmpty().hasSameSizeAs(seenAmendmentIds);
  }

  @Test
  void refusesAClusterWithOtherData() {
    CustomsGenerator otherData = new CustomsGenerator(2, 5000);
    assertThatThrownBy(() -> runTraffic(otherData, new AmendmentJournal(otherData, null), 0))
        .hasMessageContaining("pass the seed and count");
  }

  @Test
  void rateSearchStopsWithinFivePercentOfTheLimit() throws Exception {
    for (double limit : new double[] {130, 9000}) {
      RunReport best =
          RateSearch.findHighestRate(
              1500,
              2,
              20,
              rate -> new RunReport(rate, null, null, List.of(), null, List.of(), 0, List.of()),
              run -> run.offeredRate() <= limit);
      assertThat(best.offeredRate()).isBetween(limit / 1.05, limit);
    }
  }

  @Test
  void rateSearchExceedsTheLimitByAtMostOneStep() throws Exception {
    RateSearch.findHighestRate(
        7000,
        1.1,
        20,
        rate -> {
          assertThat(rate).isLessThanOrEqualTo(9000 * 1.1);
          return new RunReport(rate, null, null, List.of(), null, List.of(), 0, List.of());
        },
        run -> run.offeredRate() <= 9000);
  }

  private RunReport runTraffic(
      CustomsGenerator data, AmendmentJournal journal, double amendmentRate)
      throws IOException, InterruptedException {
    return createDriver(data, journal, amendmentRate).runTraffic(50, Duration.ZERO);
  }

  private LoadDriver createDriver(
      CustomsGenerator data, AmendmentJournal journal, double amendmentRate) throws IOException {
    Target target =
        new Target(
            List.of(URI.create("http://127.0.0.1:" + server.getAddress().getPort())),
            List.of("token"),
            new CpuMeter(Map.of(), Set.of()));
    LoadSettings settings =
        new LoadSettings(
            Duration.ofSeconds(1),
            amendmentRate,
            0,
            60,
            2,
            Mix.STANDARD,
            SearchParameters.STANDARD,
            true,
            Compression.ZSTD,
            true,
            Duration.ofSeconds(3),
            1,
            new LoadSettings.HugeFetches(0, 0, 0, 1),
            new LoadSettings.Burst(1, Duration.ZERO, Duration.ZERO),
            new LoadSettings.Sampling(10, 0, 0, Duration.ofMinutes(1)));
    return new LoadDriver(target, settings, data, journal);
  }

  private static void sendResponse(HttpExchange exchange, int status, String body)
      throws IOException {
    exchange.sendResponseHeaders(status, 0);
    try (OutputStream output = exchange.getResponseBody()) {
      output.write(body.getBytes(UTF_8));
    }
  }
}

package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.DossierBuilder;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.ProcessCluster;
import io.docfed.systemtests.fixture.Tasks;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Skewed fragments, selective filters, torn documents and slow sources, on real processes whose
 * mediator has a heap of 256 MiB.
 */
@ParameterizedClass(name = "hasViews = {0}")
@ValueSource(booleans = {false, true})
class ScaleFailuresTest {
  private static final int DOSSIER_COUNT = 100_000;
  private static final int MATCH_COUNT = DOSSIER_COUNT / 10_000;
  private static final int HUGE_ITEM_COUNT = 500_000;
  private static final long HUGE_ID = 1;

  /**
   * Sparse ids take three bytes each even when delta-encoded, so no plan moves them all unnoticed.
   */
  private static final long ID_STEP = 1_000_003;

  private static final String RARE = "i.result = 'FAILED' AND i.test_type = 'RADIOLOGICAL'";

  private static final String ALL_MRNS = "SELECT mrn FROM dossiers";

  private static ProcessCluster cluster;
  private static ApiClient client;

  /** What a streamed dossier held. */
  private record Totals(
      BigDecimal declaredValue, int itemCount, BigDecimal itemValue, BigDecimal payment) {}

  @Parameter boolean hasViews;

  @BeforeParameterizedClassInvocation
  static void startCluster(boolean hasViews) throws Exception {
    cluster = new ProcessCluster(new CustomsConfig(3).retainViewsIf(hasViews).toTree());
    Path file = cluster.resolvePath("import.jsonl");
    try (BufferedWriter lines = Files.newBufferedWriter(file)) {
      DossierBuilder huge =
          new DossierBuilder(HUGE_ID)
              .set("declared_value", HUGE_ITEM_COUNT)
              .addPayment("PAID", "500000");
      IntStream.range(0, HUGE_ITEM_COUNT).forEach(_ -> huge.addLineItem("0101210000", "1.00"));
      lines.append(huge.build().toString()).append('\n');
      for (int number = 1; number <= DOSSIER_COUNT; number++) {
        boolean isRare = number % (DOSSIER_COUNT / MATCH_COUNT) == 77;
        DossierBuilder dossier =
            new DossierBuilder(number * ID_STEP)
                .addLineItem("0202300000", "100.00")
                .addPayment("UNPAID", "100.00");
        lines
            .append(
                dossier
                    .addInspection(isRare ? "RADIOLOGICAL" : "VISUAL", isRare ? "FAILED" : "PASSED")
                    .build()
                    .toString())
            .append('\n');
      }
    }
    cluster.setEnvironment("DOCFED_MEDIATOR_JAVA_OPTIONS", "-Xmx256m");
    cluster.runUp("--import", file.toString()).requireSuccess();
    client = cluster.createClient(0);
    client.waitUntilViewsAreBuilt();
  }

  @AfterParameterizedClassInvocation
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void eightStalledReadersOfAHugeDossierFitTheHeapAndBlockNoLookup() throws Exception {
    List<InputStream> streams = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      streams.add(openHugeDossier(index % 2 == 0));
    }
    for (int number = 1; number <= 200; number++) {
      assertThat(
              client
                  .sendQuery("SELECT * FROM dossiers WHERE mrn = $1", "MRN" + number * ID_STEP)
                  .getColumn("dossier_id"))
          .hasSize(1);
    }
    Tasks.runForEach(streams, stream -> assertConsistent(readTotals(stream)));
  }

  @Test
  void amendmentBetweenTheChunksOfOneDossierCausesNoTornRead() throws Exception {
    InputStream stream = openHugeDossier(true);
    BigDecimal before = readTotals(openHugeDossier(false)).declaredValue;
    BigDecimal after = before.add(BigDecimal.TEN);
    amendTotal(
        HUGE_ID, HUGE_ITEM_COUNT, after.subtract(BigDecimal.valueOf(HUGE_ITEM_COUNT - 1)), after);
    Totals totals = readTotals(stream);
    assertConsistent(totals);
    assertThat(totals.declaredValue).isEqualByComparingTo(before);
    assertThat(readTotals(openHugeDossier(true)).itemValue).isEqualByComparingTo(after);
  }

  @Test
  void amendmentBetweenFilterAndFetchCausesNoTornRead() throws Exception {
    assumeFalse(hasViews, "a view evaluates the filter, so the query does not wait for the lab");
    long id = 5 * ID_STEP;
    long labPid = cluster.getPid("lab");
    String sql =
        "SELECT * FROM dossiers d WHERE mrn = $1 AND declared_value = 100 AND EXISTS (SELECT 1 FROM d.inspections i WHERE i.lab_code = 'L01')";
    CompletableFuture<ApiResponse> answer;
    long commit;
    Commands.sendSignal(labPid, "STOP");
    try {
      answer =
          CompletableFuture.supplyAsync(
              () -> client.sendQuery(sql, "MRN" + id), Thread::startVirtualThread);
      Polling.waitUntil(
          "the query waits for the lab", () -> countRunningSubqueries("d.inspections") > 0);
      commit = amendTotal(id, 1, BigDecimal.TEN, BigDecimal.TEN);
    } finally {
      Commands.sendSignal(labPid, "CONT");
    }
    JsonNode body = answer.get().requireSuccess();
    assertThat(body.get("snapshot").longValue()).isLessThan(commit);
    assertThat(
            Stream.of("/declared_value", "/line_items/0/item_value", "/payments/0/amount")
                .map(pointer -> body.at("/rows/0" + pointer).intValue()))
        .containsExactly(100, 100, 100);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM dossiers d WHERE EXISTS (SELECT 1 FROM d.inspections i WHERE %s)",
        "SELECT * FROM dossiers d WHERE carrier = 'C0001' AND status = 'RELEASED' AND EXISTS (SELECT 1 FROM d.payments p WHERE p.status = 'UNPAID')"
            + " AND EXISTS (SELECT 1 FROM inspections i WHERE i.dossier_id = d.dossier_id AND %s) LIMIT 50",
        "SELECT * FROM dossiers WHERE dossier_id IN (SELECT i.dossier_id FROM inspections i WHERE %s) ORDER BY lodged_at DESC LIMIT 50",
        "SELECT d.mrn FROM dossiers d JOIN inspections i ON i.dossier_id = d.dossier_id WHERE %s",
        "SELECT d.mrn FROM inspections i JOIN dossiers d ON i.dossier_id = d.dossier_id AND %s ORDER BY d.mrn",
        "SELECT d.mrn FROM dossiers d LEFT JOIN inspections i ON i.dossier_id = d.dossier_id WHERE %s",
        "SELECT d.mrn FROM dossiers d WHERE NOT (carrier = 'C0002' OR NOT EXISTS (SELECT 1 FROM d.inspections i WHERE %s))",
        "SELECT d.mrn FROM dossiers d WHERE (SELECT count(*) FROM d.inspections i WHERE %s) > 0",
        "SELECT d.mrn, count(*) FROM dossiers d JOIN line_items l ON l.dossier_id = d.dossier_id"
            + " JOIN inspections i ON i.dossier_id = d.dossier_id WHERE l.hs_code LIKE '02%%' AND %s GROUP BY d.mrn"
      })
  void selectiveFilterMovesBytesInProportionToItsMatches(String sql) {
    JsonNode body = client.sendQuery(sql.formatted(RARE)).requireSuccess();
    assertThat(body.get("rows")).hasSize(MATCH_COUNT);
    assertThat(body.at("/stats/bytes_from_sources").longValue()).isLessThan(MATCH_COUNT * 3000L);
  }

  @Test
  void scatteredKeysAreNotWidenedToAScan() {
    String ids =
        LongStream.rangeClosed(1, 300)
            .mapToObj(index -> Long.toString(index * 333 * ID_STEP))
            .collect(Collectors.joining(","));
    JsonNode body =
        client
            .sendQuery("SELECT * FROM dossiers WHERE dossier_id IN (" + ids + ")")
            .requireSuccess();
    assertThat(body.get("rows")).hasSize(300);
    assertThat(body.at("/stats/bytes_from_sources").longValue()).isLessThan(300 * 400L);
  }

  @Test
  void sourceCrashDuringStreamingNeverYieldsAWellFormedBody() throws Exception {
    List<InputStream> streams = List.of(openHugeDossier(true), openHugeDossier(false));
    cluster.killNodes(List.of("tariff"));
    try {
      for (InputStream stream : streams) {
        JsonNode body;
        try (stream) {
          body = Json.MAPPER.readTree(stream);
        } catch (IOException abortedConnection) {
          continue;
        }
        assertThat(body.path("complete").asText()).isEqualTo("false");
        assertThat(body.path("error").toString()).contains("tariff");
      }
    } finally {
      cluster.startNode("tariff");
    }
  }

  @Test
  void portCrashBetweenFetchesFailsAPostgresqlQueryAndNamesThePort() throws Exception {
    Throwable failure = readMrnsWhilePortCrashes();
    // A view may supply all rows instead.
    if (!hasViews || failure != null) {
      assertThat(failure).hasMessageContaining("port-02");
    }
  }

  /**
   * Kills port-02 after the first fetch. Checks that each row is an imported MRN, and is distinct.
   */
  private static @Nullable SQLException readMrnsWhilePortCrashes() throws Exception {
    Set<String> unreadMrns =
        LongStream.concat(
                LongStream.of(HUGE_ID),
                LongStream.rangeClosed(1, DOSSIER_COUNT).map(number -> number * ID_STEP))
            .mapToObj(id -> "MRN" + id)
            .collect(Collectors.toCollection(HashSet::new));
    try (Connection connection = cluster.openConnection();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.setFetchSize(100);
      ResultSet rows = statement.executeQuery(ALL_MRNS);
      cluster.killNodes(List.of("port-02"));
      try {
        while (rows.next()) {
          String mrn = rows.getString(1);
          assertThat(unreadMrns.remove(mrn)).as(mrn).isTrue();
        }
        assertThat(unreadMrns).isEmpty();
        return null;
      } catch (SQLException failure) {
        return failure;
      } finally {
        cluster.startNode("port-02");
      }
    }
  }

  @Test
  void everyQueryOfABurstFinishesOrIsRefusedWhileAmendmentsCommit() throws Exception {
    String heavy =
        "SELECT count(*) AS n FROM dossiers d WHERE dossier_id > %d AND lower(mrn) LIKE 'mrn%%'"
            .formatted(90_000 * ID_STEP);
    Tasks.runForEach(
        IntStream.range(0, 120).boxed().toList(),
        index -> {
          if (index % 6 == 0) {
            amendTotal((1000 + index) * ID_STEP, 1, BigDecimal.TEN, BigDecimal.TEN);
            return;
          }
          ApiResponse response = client.sendQuery(heavy);
          if (response.status() == 200) {
            assertThat(response.getColumn("n")).containsExactly("10000");
          } else {
            response.requireError(429, "OVERLOADED");
            assertThat(response.headers().firstValue("Retry-After")).isPresent();
          }
        });
    Polling.waitUntil("no query runs", () -> countRunningSubqueries("lower(mrn)") == 0);
  }

  @Test
  void pausedSourceHoldsNoThreadsAndStopsNoQueryThatDoesNotNeedIt() throws Exception {
    long sourcePid = cluster.getPid(hasViews ? "tariff" : "lab");
    long mediatorPid = cluster.getPid("mediator-1");
    long threadCountBefore = countThreads(mediatorPid);
    Commands.sendSignal(sourcePid, "STOP");
    try {
      Tasks.runForEach(
          IntStream.rangeClosed(1, 400).boxed().toList(),
          number -> {
            if (number % 8 == 0) {
              assertThat(
                      client
                          .sendQuery(
                              "SELECT mrn, payments FROM dossiers WHERE dossier_id = $1",
                              number * ID_STEP)
                          .getColumn("mrn"))
                  .hasSize(1);
            } else {
              assertThat(
                      client
                          .sendQuery(
                              "SELECT * FROM dossiers WHERE dossier_id = $1", number * ID_STEP)
                          .status())
                  .isIn(429, 503);
            }
          });
      assertThat(countThreads(mediatorPid)).isLessThan(threadCountBefore + 100);
    } finally {
      Commands.sendSignal(sourcePid, "CONT");
      client.waitUntilSourcesAreReachable();
    }
  }

  private static long countThreads(long pid) throws IOException {
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + pid + "/task"))) {
      return threads.count();
    }
  }

  private static long countRunningSubqueries(String sqlPart) {
    return client
        .sendGet("/v1/queries")
        .requireSuccess()
        .get("queries")
        .valueStream()
        .filter(query -> query.path("text").asText().contains(sqlPart))
        .mapToLong(query -> query.path("subquery_count").asLong())
        .sum();
  }

  /** Amends three sources together, and returns the commit's snapshot. */
  @CanIgnoreReturnValue
  private static long amendTotal(long id, int lineNumber, BigDecimal itemValue, BigDecimal total) {
    String changes =
        """
        {"set": {"declared_value": %s},
         "upsert": {"line_items": [{"line_number": %d, "item_value": %s}],
                    "payments": [{"payment_number": 1, "amount": %1$s}]}}""";
    return client
        .sendAmendment("dossiers", id, Json.parse(changes.formatted(total, lineNumber, itemValue)))
        .requireSuccess()
        .get("snapshot")
        .longValue();
  }

  /** Returns a body of 75 MB, of which no socket buffer holds more than a small part. */
  private static InputStream openHugeDossier(boolean asQuery)
      throws IOException, InterruptedException {
    String query =
        ApiClient.createQuery("SELECT * FROM dossiers WHERE dossier_id = $1", HUGE_ID)
            .put("timeout_ms", 300_000)
            .toString();
    HttpRequest.Builder request =
        asQuery
            ? client.createRequest("/v1/query").POST(HttpRequest.BodyPublishers.ofString(query))
            : client.createRequest("/v1/documents/dossiers/" + HUGE_ID);
    HttpResponse<InputStream> response = client.openStream(request.build());
    assertThat(response.statusCode() == 200 ? "" : Json.MAPPER.readTree(response.body()).toString())
        .as("the error of status %d", response.statusCode())
        .isEmpty();
    return response.body();
  }

  private static Totals readTotals(InputStream stream) throws IOException {
    Map<String, BigDecimal> sums = new HashMap<>();
    int itemCount = 0;
    try (JsonParser parser = Json.MAPPER.createParser(stream)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token.isNumeric()
            && parser.currentName().equals("line_number")
            && parser.getIntValue() != ++itemCount) {
          throw new AssertionError(
              "item " + itemCount + " has line_number " + parser.getIntValue());
        }
        if (token.isNumeric()) {
          sums.merge(parser.currentName(), parser.getDecimalValue(), BigDecimal::add);
        }
      }
    }
    return new Totals(
        sums.get("declared_value"), itemCount, sums.get("item_value"), sums.get("amount"));
  }

  private static void assertConsistent(Totals totals) {
    assertThat(totals.itemCount).isEqualTo(HUGE_ITEM_COUNT);
    assertThat(totals.itemValue)
        .isEqualByComparingTo(totals.declaredValue)
        .isEqualByComparingTo(totals.payment);
  }
}

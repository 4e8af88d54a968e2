package io.docfed.systemtests.live;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.Polling;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** An owner's ordinary changes, on one cluster. Each test uses ids of its own. */
class LiveCaptureTest {
  private static final String ORDERS = "legacy.\"Orders\"";
  private static LiveCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = LiveCluster.start();
    cluster.assertMirrorsEqualDatabases();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    if (cluster != null) {
      cluster.close();
    }
  }

  @AfterEach
  void assertMirrorsEqualDatabases() throws Exception {
    cluster.assertMirrorsEqualDatabases();
  }

  @Test
  void cachedDocumentsShowEachTransactionAndOutlastThoseOfOthers() throws Exception {
    cluster.execute(
        "south",
        "INSERT INTO orders (order_id, total) VALUES (700001, 0), (700002, 0), (790000, 0)");
    cluster.queryCurrent("SELECT count(*) FROM orders").requireSuccess();
    AtomicLong lastTotal = new AtomicLong();
    String sql =
        "SELECT * FROM orders WHERE order_id IN (700001, 700002, 790000) ORDER BY order_id";
    String lookupSql = "SELECT * FROM orders WHERE order_id = ";
    for (int index = 0; index < 250; index++) {
      cluster.getClient().sendQuery(lookupSql + 700002).requireSuccess();
    }
    Polling.waitUntil(
        "a document outlasts a transaction of two others",
        () -> {
          cluster.getClient().sendQuery(sql).requireSuccess();
          long total = lastTotal.incrementAndGet();
          cluster.execute(
              "south",
              "UPDATE orders SET total = %d WHERE order_id IN (700001, 790000)".formatted(total));
          long hitCount = readCacheHitCount();
          cluster.queryCurrent("SELECT count(*) FROM orders").requireSuccess();
          // An entry answers only shortly after a fetch, which this lookup makes.
          cluster.getClient().sendQuery(lookupSql + 700003).requireSuccess();

          JsonNode rows = cluster.getClient().sendQuery(sql).requireSuccess().get("rows");

          assertThat(rows.valueStream().map(row -> row.get("total").asLong()))
              .containsExactly(total, 0L, total);
          return readCacheHitCount() > hitCount;
        });
    cluster.execute("south", "DELETE FROM orders WHERE order_id IN (700001, 700002, 790000)");
  }

  private static long readCacheHitCount() throws IOException, InterruptedException {
    ApiClient client = cluster.getClient();
    try (InputStream body = client.openStream(client.createRequest("/v1/metrics").build()).body()) {
      return new String(body.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("docfed_document_cache_hits_total"))
          .mapToLong(line -> (long) Double.parseDouble(line.substring(line.indexOf(' '))))
          .sum();
    }
  }

  @Test
  void followsTriggersDefaultsCascadesAndSurrogateKeys() throws Exception {
    cluster.execute(
        "north",
        "INSERT INTO %s (ref, placed_at) VALUES (101, '2026-10-25 02:30'), (102, DEFAULT)"
            .formatted(ORDERS));
    assertThat(
            cluster
                .queryCurrent("SELECT o.tags, placed_at FROM orders o WHERE order_id = 101")
                .requireSuccess()
                .at("/rows/0"))
        .hasToString(
            "{\"tags\":[{\"tag\":\"new\",\"weight\":1}],\"placed_at\":\"2026-10-25T01:30:00Z\"}");
    cluster.execute("north", "UPDATE legacy.tags SET tag = 'renamed' WHERE ref = 101");
    cluster.execute(
        "north", "UPDATE %s SET ref = 103, state = 'X' WHERE ref = 101".formatted(ORDERS));
    cluster.execute("north", "DELETE FROM %s WHERE ref = 102".formatted(ORDERS));
  }

  @Test
  void keepsToastValuesThatAnUpdateOmits() throws Exception {
    cluster.execute(
        "south",
        "INSERT INTO orders (order_id, remark) VALUES (1101, %1$s), (1102, %1$s || 'b')"
            .formatted(OrderDatabases.TOAST_TEXT));
    cluster.execute(
        "stock",
        "INSERT INTO lines (order_id, number, label) VALUES (1101, 1, %s)"
            .formatted(OrderDatabases.TOAST_TEXT));
    cluster.assertMirrorsEqualDatabases();
    cluster.execute("south", "UPDATE orders SET total = 3 WHERE order_id = 1101");
    cluster.execute("stock", "UPDATE lines SET number = 2 WHERE order_id = 1101");
    cluster.assertMirrorsEqualDatabases();
    cluster.execute(
        "south",
        "DELETE FROM orders WHERE order_id = 1101; UPDATE orders SET order_id = 1101 WHERE order_id = 1102");
    cluster.execute("stock", "UPDATE lines SET order_id = 7, number = 9 WHERE order_id = 1101");
  }

  @Test
  void rowsLeaveAndEnterTheViewWithTheirItems() throws Exception {
    cluster.execute("south", "INSERT INTO tags VALUES (1201, 'early')");
    cluster.execute(
        "south",
        "INSERT INTO orders (order_id, remark) VALUES (1202, %s); INSERT INTO tags VALUES (1202, 'a')"
            .formatted(OrderDatabases.TOAST_TEXT));
    cluster.assertMirrorsEqualDatabases();
    cluster.execute("south", "UPDATE orders SET region = 'elsewhere' WHERE order_id = 1202");
    cluster.assertMirrorsEqualDatabases();
    cluster.execute(
        "south",
        "UPDATE orders SET region = 'S' WHERE order_id = 1202; INSERT INTO orders (order_id) VALUES (1201)");
  }

  @Test
  void unmappedChangesAndMaintenanceNeedNoResynchronization() throws Exception {
    String slotQuery = "SELECT slot_name FROM pg_replication_slots WHERE database = 'north'";
    List<String> slots = cluster.databases().queryStrings("north", slotQuery);
    long version = readVersion(5, true);
    cluster.execute(
        "north",
        "ALTER TABLE %1$s ADD extra int DEFAULT 4; UPDATE %1$s SET clerk = 'x'; CREATE INDEX ON %1$s (clerk)"
            .formatted(ORDERS));
    cluster.execute("north", "VACUUM FULL");
    assertThat(readVersion(5, true)).isEqualTo(version);
    assertThat(cluster.databases().queryStrings("north", slotQuery)).isEqualTo(slots).hasSize(1);
  }

  private static long readVersion(long id, boolean usesViews) {
    ObjectNode query =
        LiveCluster.createCurrentQuery("SELECT * FROM orders WHERE order_id = " + id)
            .put("use_views", usesViews);
    return cluster.getClient().sendQuery(query).requireSuccess().at("/rows/0/_version").asLong();
  }

  @Test
  void itemChangeGivesAVersionAHistoryEntryAndASnapshot() throws Exception {
    String sum = "SELECT sum(quantity) AS total FROM lines WHERE order_id = 11";
    JsonNode before = cluster.queryCurrent(sum).requireSuccess();
    long version = readVersion(11, true);
    cluster.execute("stock", "UPDATE lines SET quantity = 15 WHERE order_id = 11 AND number = 2");

    assertThat(readVersion(11, true)).isGreaterThan(version).isEqualTo(readVersion(11, false));
    assertThat(cluster.queryCurrent(sum).getColumn("total")).containsExactly("35");
    JsonNode earlier =
        cluster
            .getClient()
            .sendQuery(ApiClient.createQuery(sum).put("snapshot", before.path("snapshot").asLong()))
            .requireSuccess();
    assertThat(earlier.path("rows")).isEqualTo(before.path("rows"));
    assertThat(earlier.path("fresh_as_of").has("stock")).isTrue();
    assertThat(
            cluster
                .getClient()
                .sendGet("/v1/documents/orders/11/history")
                .requireSuccess()
                .toString())
        .contains("\"owner\"", "quantity", "15");
  }

  @Test
  void answerStatesTheFreshnessOfItsRelevantSources() {
    Instant start = Instant.now().minusMillis(1);
    JsonNode times =
        cluster
            .queryCurrent("SELECT count(*) FROM orders WHERE region = 'N'")
            .requireSuccess()
            .path("fresh_as_of");
    assertThat(times.fieldNames()).toIterable().containsExactly("north");
    assertThat(Instant.parse(times.path("north").asText())).isAfter(start);
    assertThat(
            cluster
                .queryCurrent("SELECT _version FROM orders WHERE region = 'N'")
                .requireSuccess()
                .path("fresh_as_of")
                .fieldNames())
        .toIterable()
        .containsExactly("north", "stock");
    assertThat(
            cluster
                .getClient()
                .sendQuery("SELECT * FROM orders LIMIT 1")
                .requireSuccess()
                .path("fresh_as_of"))
        .hasSize(3);
    assertThat(
            cluster.getClient().getDocument("orders", 1).headers().firstValue("docfed-fresh-as-of"))
        .isPresent();
  }

  @Test
  void pagesReadOneSnapshotAndPoliciesApply() throws Exception {
    ApiClient analyst = cluster.getClient().createAnalyst("southerner", "region = 'S'");
    ApiResponse first =
        analyst.sendQuery(
            LiveCluster.createCurrentQuery(
                    "SELECT total FROM orders WHERE order_id <= 1002 ORDER BY order_id")
                .put("page_size", 1));
    cluster.execute("south", "UPDATE orders SET total = 9 WHERE order_id = 1002");
    cluster.assertMirrorsEqualDatabases();
    ApiResponse second = analyst.fetchNextPage(first);
    assertThat(second.getColumn("total")).isEqualTo(first.getColumn("total")).hasSize(1);
    assertThat(second.body().path("fresh_as_of").fieldNames())
        .toIterable()
        .containsExactly("south");
    cluster.execute("stock", "UPDATE lines SET label = 'secret' WHERE order_id IN (2, 1002)");
    cluster.assertMirrorsEqualDatabases();
    assertThat(analyst.sendGet("/v1/documents/orders/1002/history").requireSuccess().toString())
        .contains("secret");
    assertThat(analyst.sendGet("/v1/documents/orders/2/history").body().toString())
        .doesNotContain("secret");

    ApiClient auditor = cluster.getClient().createAnalyst("auditor", "status = 'CLOSED'");
    for (Map.Entry<String, String> change :
        List.of(
            Map.entry("south", "UPDATE orders SET status = 'CLOSED' WHERE order_id = 1002"),
            Map.entry(
                "stock",
                "UPDATE lines SET label = 'public' WHERE order_id = 1002 AND number = 1"))) {
      cluster.execute(change.getKey(), change.getValue());
      cluster.assertMirrorsEqualDatabases();
    }
    JsonNode history = auditor.sendGet("/v1/documents/orders/1002/history").requireSuccess();
    assertThat(history.findValues("version")).hasSize(1);
    assertThat(history.toString()).contains("public");
  }

  @Test
  void amendsOnlyTheManagedPartsOfALiveDocument() throws Exception {
    ApiClient client = cluster.getClient();
    ObjectNode note =
        Json.parseObject("{\"upsert\": {\"notes\": [{\"number\": 1, \"text\": \"call\"}]}}");
    long version =
        client
            .sendAmendment(
                "orders", 12, note.deepCopy().put("expected_version", readVersion(12, false)))
            .requireSuccess()
            .path("version")
            .asLong();
    assertThat(readVersion(12, true)).isEqualTo(version).isEqualTo(readVersion(12, false));
    assertThat(client.getDocument("orders", 12).requireSuccess().at("/notes/0/text").asText())
        .isEqualTo("call");

    cluster.execute("stock", "UPDATE lines SET quantity = 1 WHERE order_id = 12");
    cluster.assertMirrorsEqualDatabases();
    client
        .sendAmendment("orders", 12, note.deepCopy().put("expected_version", version))
        .requireError(409, "VERSION_CONFLICT");
    for (String changes :
        List.of(
            "{\"set\": {\"status\": \"CLOSED\"}}",
            "{\"delete\": {\"lines\": [1]}}",
            "{\"upsert\": {\"tags\": [{\"tag\": \"x\", \"weight\": 1}]}}",
            "{\"drop\": true}")) {
      assertThat(
              client
                  .sendAmendment("orders", 12, Json.parse(changes))
                  .requireError(400, "INVALID_REQUEST"))
          .contains("is live");
    }
    JsonNode create =
        Json.parse(
            "{\"create\": {\"order_id\": 999, \"region\": \"N\", \"status\": \"OPEN\", \"total\": 1, \"placed_at\": \"2026-01-01T00:00:00Z\"}}");
    assertThat(client.sendAmendment("orders", 999, create).requireError(400, "INVALID_REQUEST"))
        .contains("source north is live");
  }

  @Test
  void invalidRowFailsOnlyTheQueriesThatCouldDependOnIt() throws Exception {
    cluster.execute(
        "north", "UPDATE %s SET state = '?', cents = 777 WHERE ref = 13".formatted(ORDERS));
    cluster.execute(
        "stock", "UPDATE lines SET quantity = 5000000000 WHERE order_id = 1013 AND number = 1");

    assertThat(
            cluster.queryCurrent("SELECT count(*) FROM orders").requireError(502, "SOURCE_ERROR"))
        .contains("field status")
        .doesNotContain("?");
    for (String sql :
        List.of(
            "SELECT * FROM orders WHERE order_id = 13",
            "SELECT order_id FROM orders WHERE total = 7.77",
            "SELECT * FROM orders WHERE order_id = 1013",
            "SELECT sum(quantity) FROM lines WHERE order_id > 1000",
            "SELECT order_id FROM orders o WHERE region = 'S' AND NOT EXISTS (SELECT 1 FROM o.lines l WHERE l.number = 1)")) {
      cluster.queryCurrent(sql).requireError(502, "SOURCE_ERROR");
    }
    cluster.getClient().getDocument("orders", 13).requireError(502, "SOURCE_ERROR");
    assertThat(
            cluster
                .getClient()
                .sendGet("/v1/documents/orders/13/history")
                .requireSuccess()
                .at("/amendments/0/reason")
                .asText())
        .contains("has become invalid");
    for (String sql :
        List.of(
            "SELECT * FROM orders WHERE order_id = 14",
            "SELECT * FROM orders ORDER BY order_id LIMIT 3",
            "SELECT count(*) FROM orders WHERE total = 1",
            "SELECT status FROM orders WHERE order_id = 1013")) {
      assertThat(cluster.queryCurrent(sql).requireSuccess().path("rows")).isNotEmpty();
    }
    Polling.waitUntil(
        "the status counts the row",
        () -> cluster.fetchStatus("north").path("invalid_row_count").asInt() == 1);

    cluster.execute("north", "UPDATE %s SET state = 'O' WHERE ref = 13".formatted(ORDERS));
    cluster.execute("stock", "DELETE FROM lines WHERE order_id = 1013 AND number = 1");
  }

  @Test
  void oneInvalidRowDoesNotDismissAnotherOfItsDocument() throws Exception {
    cluster.execute(
        "stock", "INSERT INTO lines (order_id, number, quantity) VALUES (1016, 77, 5000000000)");
    cluster.execute("south", "ALTER TABLE tags ALTER weight DROP NOT NULL");
    cluster.execute("south", "INSERT INTO tags VALUES (1016, 'unweighed', NULL)");

    cluster
        .awaitAnswer(
            LiveCluster.createCurrentQuery(
                "SELECT order_id FROM orders o WHERE EXISTS (SELECT 1 FROM o.lines l WHERE l.number = 77)"
                    + " AND EXISTS (SELECT 1 FROM o.tags t WHERE t.tag = 'unweighed')"))
        .requireError(502, "SOURCE_ERROR");

    cluster.execute("stock", "DELETE FROM lines WHERE number = 77");
    cluster.execute("south", "DELETE FROM tags WHERE tag = 'unweighed'");
  }

  @Test
  void invalidHeaderOfUnknownVisibilityFailsQueriesWhateverItsValues() throws Exception {
    ApiClient analyst = cluster.getClient().createAnalyst("clerk", "status = 'OPEN'");
    cluster.execute(
        "north", "UPDATE %s SET state = '?', cents = 777 WHERE ref = 18".formatted(ORDERS));
    try {
      for (String clause :
          List.of(
              "WHERE total > 7",
              "WHERE total > 8",
              "WHERE order_id = 19",
              "ORDER BY order_id LIMIT 1",
              "ORDER BY total LIMIT 1")) {
        analyst
            .sendQuery(LiveCluster.createCurrentQuery("SELECT order_id FROM orders " + clause))
            .requireError(502, "SOURCE_ERROR");
      }
    } finally {
      cluster.execute("north", "UPDATE %s SET state = 'O' WHERE ref = 18".formatted(ORDERS));
    }
  }

  @Test
  void unlistedInvalidRowsFailOnlyTheirIdRangeUntilTheyAreCorrected() throws Exception {
    cluster.execute(
        "stock",
        "INSERT INTO lines (order_id, number, quantity) SELECT 17, generate_series(100, 10099), 5000000000");
    cluster
        .awaitAnswer(LiveCluster.createCurrentQuery("SELECT * FROM orders WHERE order_id = 1"))
        .requireSuccess();
    cluster.execute(
        "stock",
        "INSERT INTO lines (order_id, number, quantity) VALUES (1017, 100, 5000000000), (1019, 100, 5000000000)");
    for (String sql :
        List.of(
            "SELECT * FROM orders WHERE order_id = 1019",
            "SELECT * FROM orders WHERE order_id > 1000",
            "SELECT sum(quantity) FROM lines WHERE order_id > 1000")) {
      assertThat(cluster.queryCurrent(sql).requireError(502, "SOURCE_ERROR"))
          .contains("over 10000 invalid rows");
    }
    for (String sql :
        List.of(
            "SELECT * FROM orders WHERE order_id = 1",
            "SELECT sum(quantity) FROM lines WHERE order_id BETWEEN 1001 AND 1010",
            "SELECT count(*) FROM orders")) {
      cluster.queryCurrent(sql).requireSuccess();
    }

    cluster.execute("stock", "DELETE FROM lines WHERE quantity = 5000000000");
    Polling.waitUntil(
        "the source has resynchronized",
        () -> cluster.getClient().getDocument("orders", 1019).status() == 200);
  }

  @Test
  void thousandsOfInvalidHeadersFailOnlyTheQueriesThatCouldMatchThem() throws Exception {
    cluster.execute(
        "north",
        "INSERT INTO %s (ref, state, cents) SELECT generate_series(50001, 53000), '?', 999"
            .formatted(ORDERS));
    cluster
        .awaitAnswer(
            LiveCluster.createCurrentQuery("SELECT count(*) FROM orders WHERE total = 9.99"))
        .requireError(502, "SOURCE_ERROR");
    cluster.getClient().getDocument("orders", 53000).requireError(502, "SOURCE_ERROR");
    cluster.queryCurrent("SELECT count(*) FROM orders WHERE total < 9").requireSuccess();
    cluster.getClient().getDocument("orders", 1001).requireSuccess();
    cluster
        .getClient()
        .sendAmendment(
            "orders",
            1001,
            Json.parse("{\"upsert\": {\"notes\": [{\"number\": 9, \"text\": \"valid\"}]}}"))
        .requireSuccess();

    cluster.execute("north", "DELETE FROM %s WHERE state = '?'".formatted(ORDERS));
  }

  @Test
  void idInTwoPartitionsIsUnknownUntilOneOwnerDeletesIt() throws Exception {
    cluster.execute(
        "south",
        "INSERT INTO orders (order_id) VALUES (15); INSERT INTO tags VALUES (15, 'moved')");
    assertThat(
            cluster
                .queryCurrent("SELECT * FROM orders WHERE order_id = 15")
                .requireError(502, "SOURCE_ERROR"))
        .contains("another partition");
    cluster
        .queryCurrent("SELECT o.lines FROM orders o WHERE order_id = 15 AND region = 'N'")
        .requireError(502, "SOURCE_ERROR");

    cluster.execute("north", "DELETE FROM %s WHERE ref = 15".formatted(ORDERS));
    Polling.waitUntil(
        "south holds the id", () -> cluster.getClient().getDocument("orders", 15).status() == 200);
  }

  @Test
  void concurrentTransactionsAppearWholeAndOnce() throws Exception {
    cluster.execute(
        "stock",
        "INSERT INTO lines (order_id, number, product) SELECT i, n, 'bolt' FROM unnest('{16, 300, 1016}'::int[]) i, generate_series(10, 19) n");
    cluster.execute("north", "INSERT INTO %s (ref) VALUES (300)".formatted(ORDERS));
    cluster.assertMirrorsEqualDatabases();
    CompletableFuture<Void> owner =
        CompletableFuture.runAsync(() -> cluster.databases().transferQuantities(1500));
    for (int i = 0; !owner.isDone() || i < 20; i++) {
      ObjectNode query =
          ApiClient.createQuery("SELECT sum(quantity) AS total FROM lines WHERE product = 'bolt'")
              .put("use_views", i % 2 == 0);
      assertThat(cluster.getClient().sendQuery(query).getColumn("total")).containsExactly("300");
    }
    owner.join();
  }
}

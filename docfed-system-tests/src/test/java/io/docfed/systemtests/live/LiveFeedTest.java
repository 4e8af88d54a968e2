package io.docfed.systemtests.live;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.systemtests.feed.RecordedHistory;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.Polling;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The owners' writes in the feed, in alerts and in past documents. */
class LiveFeedTest {
  private static final String CLOCK_SPEED_PROPERTY = "docfed.log.clockSpeed";
  private static final List<String> CONDITIONS =
      List.of(
          "status = 'OPEN'", "total > 3", "EXISTS (SELECT 1 FROM o.lines l WHERE l.quantity > 12)");

  @Test
  void feedAlertsAndPastDocumentsAgreeWithQueries() throws Exception {
    System.setProperty(CLOCK_SPEED_PROPERTY, "60");
    try (LiveCluster cluster = LiveCluster.start()) {
      ApiClient client = cluster.getClient();
      ApiClient analyst = client.createAnalyst("ann", "total < 6");
      List<RecordedHistory> histories =
          List.of(
              new RecordedHistory(() -> client, CONDITIONS),
              new RecordedHistory(() -> analyst, CONDITIONS));
      Random random = new Random(5);
      for (int step = 0; step < 30; step++) {
        int id = 1001 + random.nextInt(2);
        switch (step % 3) {
          case 0 ->
              cluster.execute(
                  "south",
                  "UPDATE orders SET total = %d WHERE order_id = %d"
                      .formatted(random.nextInt(9), id));
          case 1 ->
              cluster.execute(
                  "stock",
                  "UPDATE lines SET quantity = %d WHERE order_id = %d"
                      .formatted(9 + random.nextInt(8), id));
          default ->
              cluster.execute(
                  "stock",
                  "DELETE FROM lines WHERE order_id = %d AND number = 1; INSERT INTO lines VALUES (%d, %d)"
                      .formatted(id, id, step + 10));
        }
        histories.forEach(RecordedHistory::recordState);
      }
      for (String sql :
          List.of(
              "INSERT INTO orders (order_id) VALUES (1500)",
              "DELETE FROM orders WHERE order_id = 1004",
              "INSERT INTO orders (order_id) VALUES (1004)",
              "DELETE FROM orders WHERE order_id = 1003")) {
        cluster.execute("south", sql);
        histories.forEach(RecordedHistory::recordState);
      }
      for (RecordedHistory history : histories) {
        assertThat(history.getExpectedAlertCount()).isGreaterThan(8);
        history.assertAlertsAreExact();
      }
      long lastSnapshot = histories.getFirst().getLastSnapshot();
      RecordedHistory.expireSnapshot(
          client,
          lastSnapshot,
          () ->
              client
                  .sendAmendment(
                      "orders",
                      1,
                      Json.parse("{\"upsert\": {\"notes\": [{\"number\": 1, \"text\": \"a\"}]}}"))
                  .requireSuccess());
      for (RecordedHistory history : histories) {
        history.assertFeedReproducesEveryState(Map.of("lines", "number"), histories.getFirst());
        history.assertPastDocumentsAreExact(
            List.of(1001L, 1002L, 1500L), history.equals(histories.getLast()));
      }
      assertThat(
              client
                  .sendGet("/v1/documents/orders/1003/as-of?snapshot=" + (lastSnapshot - 1))
                  .requireError(410, "SNAPSHOT_EXPIRED"))
          .contains("owner has deleted its header");
    } finally {
      System.clearProperty(CLOCK_SPEED_PROPERTY);
    }
  }

  @Test
  void filterOnAnAddedFieldShowsNothingFromBeforeItsLoad() throws Exception {
    OrderDatabases databases = OrderDatabases.start();
    ObjectNode definition = databases.createFederation();
    try (LiveCluster cluster = LiveCluster.start(databases, definition)) {
      ApiClient client = cluster.getClient();
      cluster.execute("north", "ALTER TABLE legacy.\"Orders\" ADD secrecy text");
      cluster.execute(
          "south",
          "ALTER TABLE orders ADD secrecy text; UPDATE orders SET secrecy = 'high' WHERE order_id = 1001");
      long first =
          cluster
              .awaitAnswer(LiveCluster.createCurrentQuery("SELECT * FROM orders"))
              .requireSuccess()
              .path("snapshot")
              .asLong();
      cluster.execute("south", "UPDATE orders SET remark = 'informant' WHERE order_id = 1001");
      long earlier =
          cluster
              .awaitAnswer(LiveCluster.createCurrentQuery("SELECT * FROM orders"))
              .requireSuccess()
              .path("snapshot")
              .asLong();
      ObjectNode edited =
          (ObjectNode)
              Json.parse(definition.toString().replace("remark, tags", "remark, secrecy, tags"));
      edited.withObject("/fields").put("secrecy", "VARCHAR?");
      cluster.federation().applyDefinition(edited);
      cluster.awaitAnswer(LiveCluster.createCurrentQuery("SELECT * FROM orders")).requireSuccess();
      ApiClient clerk = client.createAnalyst("clerk", "secrecy IS NULL");
      cluster.execute("south", "UPDATE orders SET remark = 'later' WHERE order_id = 1002");
      long later =
          cluster
              .awaitAnswer(LiveCluster.createCurrentQuery("SELECT * FROM orders"))
              .requireSuccess()
              .path("snapshot")
              .asLong();

      clerk
          .sendQuery(ApiClient.createQuery("SELECT * FROM orders").put("snapshot", earlier))
          .requireError(410, "SNAPSHOT_EXPIRED");
      clerk
          .sendGet("/v1/documents/orders/1001?snapshot=" + earlier)
          .requireError(410, "SNAPSHOT_EXPIRED");
      clerk
          .sendGet("/v1/documents/orders/1002/as-of?snapshot=" + earlier)
          .requireError(403, "FORBIDDEN");
      clerk.sendGet("/v1/documents/orders/1002/as-of?snapshot=" + later).requireSuccess();
      List<String> ids = new ArrayList<>();
      for (long position = first; position < later; ) {
        JsonNode page = clerk.sendGet("/v1/changes?after=" + position).requireSuccess();
        ids.addAll(page.findValuesAsText("id"));
        position = page.path("next_after").asLong();
      }
      assertThat(ids).containsExactly("1002");
    }
  }

  @Test
  void invalidRowOfADroppedCollectionFailsNoEarlierVersion() throws Exception {
    OrderDatabases databases = OrderDatabases.start();
    ObjectNode definition = databases.createFederation();
    try (LiveCluster cluster = LiveCluster.start(databases, definition)) {
      cluster.execute(
          "south",
          "ALTER TABLE tags ALTER weight DROP NOT NULL; INSERT INTO tags VALUES (1001, 'a', NULL)");
      long snapshot =
          cluster
              .awaitAnswer(LiveCluster.createCurrentQuery("SELECT total FROM orders"))
              .requireSuccess()
              .path("snapshot")
              .asLong();
      ObjectNode edited =
          (ObjectNode)
              Json.parse(
                  definition
                      .toString()
                      .replace("remark, tags", "remark")
                      .replace("\"*\",\"tags\"", "\"*\""));
      edited.withObject("/collections").remove("tags");
      edited.withObject("/sources/north/store/options/mapping").remove("tags");
      cluster.federation().applyDefinition(edited);

      cluster
          .getClient()
          .sendGet("/v1/documents/orders/1001/as-of?snapshot=" + snapshot)
          .requireSuccess();
    }
  }

  @Test
  void pageThatSpansAnInvalidHeaderPartShowsNoHiddenVersion() throws Exception {
    OrderDatabases databases = OrderDatabases.start();
    databases.execute(
        "stock",
        "CREATE TABLE orders (order_id bigint PRIMARY KEY, embargo text, score bigint); INSERT INTO orders VALUES (1001, 'yes', 1)");
    ObjectNode definition = databases.createFederation();
    definition.withObject("/fields").put("embargo", "VARCHAR?").put("score", "INTEGER?");
    definition
        .withObject("/sources/stock")
        .put("view", "SELECT order_id, embargo, score, lines FROM orders");
    try (LiveCluster cluster = LiveCluster.start(databases, definition)) {
      ObjectNode barrier =
          LiveCluster.createCurrentQuery(
              "SELECT total FROM orders WHERE order_id = 1002 AND score IS NULL");
      long first = cluster.awaitAnswer(barrier).requireSuccess().path("snapshot").asLong();
      for (String sql :
          List.of(
              "UPDATE orders SET score = 9e10",
              "UPDATE lines SET label = 'informant' WHERE order_id = 1001",
              "UPDATE orders SET score = 2",
              "UPDATE orders SET embargo = NULL")) {
        cluster.execute("stock", sql);
        cluster.awaitAnswer(barrier).requireSuccess();
      }

      JsonNode page =
          cluster
              .getClient()
              .createAnalyst("clerk", "embargo IS NULL")
              .sendGet("/v1/changes?after=" + first)
              .requireSuccess();

      assertThat(page.findValuesAsText("operation")).containsExactly("reload");
      assertThat(page.findValuesAsText("resynchronize")).contains("true");
    }
  }

  @Test
  void invalidRowMakesItsDocumentUnknownInsteadOfChangingItsMatch() throws Exception {
    try (LiveCluster cluster = LiveCluster.start()) {
      ApiClient client = cluster.getClient();
      var _ = new RecordedHistory(() -> client, List.of("(SELECT count(*) FROM o.lines) = 3"));
      cluster.execute(
          "stock", "UPDATE lines SET quantity = 9e10 WHERE order_id = 1001 AND number = 1");
      Polling.waitUntil(
          "an alert",
          () ->
              !client.sendGet("/v1/alerts?wait_ms=500").requireSuccess().path("alerts").isEmpty());
      JsonNode alerts = client.sendGet("/v1/alerts").requireSuccess().path("alerts");
      assertThat(alerts.findValuesAsText("event")).containsExactly("resynchronize");
      client
          .sendGet("/v1/documents/orders/1001/as-of?snapshot=" + alerts.at("/0/snapshot"))
          .requireError(502, "SOURCE_ERROR");
      assertThat(
              client
                  .sendGet("/v1/documents/orders/1002/as-of?snapshot=0")
                  .requireError(410, "SNAPSHOT_EXPIRED"))
          .contains("had not finished its first load");
    }
  }
}

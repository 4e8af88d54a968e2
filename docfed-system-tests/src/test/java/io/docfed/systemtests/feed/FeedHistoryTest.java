package io.docfed.systemtests.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Random amendments and imports, beside restarts and beyond the retention of snapshots. */
class FeedHistoryTest {
  static final String FEDERATION =
      """
      document: orders
      identity: {order_id: BIGINT}
      fields: {region: VARCHAR, total: INTEGER, risk: "INTEGER?"}
      collections:
        lines: {number: INTEGER, product: VARCHAR, quantity: INTEGER}
        notes: {number: INTEGER}
      sources:
        north: {view: "SELECT order_id, region, total FROM orders WHERE region = 'N'"}
        south: {view: "SELECT order_id, region, total FROM orders WHERE region = 'S'"}
        audit: {view: "SELECT order_id, risk FROM orders"}
        stock: {view: "SELECT order_id, lines FROM orders", shards: 2}
        office: {view: "SELECT order_id, notes FROM orders"}
      materialized_views:
        headers: {fields: ["*"]}
      """;
  private static final List<String> CONDITIONS =
      List.of(
          "true",
          "region = 'N' AND total > 4",
          "risk IS NULL OR order_id = 2",
          "total IN (1, 2) OR risk = 3",
          "order_id IN (1, 3) AND total < 7",
          "EXISTS (SELECT 1 FROM o.lines l WHERE l.product = 'p1' AND l.quantity > 3)",
          "NOT EXISTS (SELECT 1 FROM o.lines l WHERE l.product = 'p2')",
          "(SELECT sum(l.quantity) FROM o.lines l) > total");
  private static final List<Long> IDS = List.of(1L, 2L, 3L, 1000L);
  private static final String CLOCK_SPEED_PROPERTY = "docfed.log.clockSpeed";

  private final Random random = new Random(3);
  private final Set<Long> existingIds = new HashSet<>();
  private int mediatorIndex;

  @Test
  void feedAlertsAndPastDocumentsAgreeWithQueries() throws Exception {
    System.setProperty(CLOCK_SPEED_PROPERTY, "40");
    try (LocalFederation federation =
        LocalFederation.start((ObjectNode) new YAMLMapper().readTree(FEDERATION), List.of(), 2)) {
      ApiClient administrator = federation.getClient(0);
      Map<String, String> tokensByPolicy = new LinkedHashMap<>();
      for (String policy :
          List.of(
              "\"row_filter\": null",
              "\"row_filter\": \"region = 'N'\"",
              "\"row_filter\": \"risk IS NULL OR risk < 5\", \"hidden_fields\": [\"notes\"]")) {
        tokensByPolicy.put(
            policy,
            administrator
                .defineUser(
                    "user" + tokensByPolicy.size(),
                    Json.parseObject("{\"role\": \"analyst\", " + policy + "}"))
                .token());
      }
      List<RecordedHistory> histories =
          tokensByPolicy.values().stream()
              .map(
                  token ->
                      new RecordedHistory(
                          () -> new ApiClient(federation.getClient(mediatorIndex).address(), token),
                          CONDITIONS))
              .toList();
      List<ClusterFile.Node> mediators = federation.getClusterFile().getNodes("mediator");
      for (int step = 0; step < 130; step++) {
        if (step == 40 || step == 80) {
          // Whichever mediator evaluates is stopped at least once.
          federation.restartNode(mediators.get(1 - mediatorIndex).name());
          Polling.waitUntil(
              "the other mediator is ready", federation.getClient(1 - mediatorIndex)::isHealthy);
          federation.stopNode(mediators.get(mediatorIndex).name());
          mediatorIndex = 1 - mediatorIndex;
        }
        changeOrder(federation);
        histories.forEach(RecordedHistory::recordState);
      }
      for (RecordedHistory history : histories) {
        assertThat(history.getExpectedAlertCount()).isGreaterThan(50);
        history.assertAlertsAreExact();
      }
      ApiClient client = federation.getClient(mediatorIndex);
      client
          .sendAmendment("orders", 9, Json.createObject().set("create", createOrder(9)))
          .requireSuccess();
      RecordedHistory.expireSnapshot(
          client,
          histories.getFirst().getLastSnapshot(),
          () ->
              client
                  .sendAmendment(
                      "orders", 9, Json.parse("{\"upsert\": {\"notes\": [{\"number\": 1}]}}"))
                  .requireSuccess());
      for (RecordedHistory history : histories) {
        history.assertFeedReproducesEveryState(
            Map.of("lines", "number", "notes", "number"), histories.getFirst());
        history.assertPastDocumentsAreExact(IDS, !history.equals(histories.getFirst()));
      }
    } finally {
      System.clearProperty(CLOCK_SPEED_PROPERTY);
    }
  }

  private ObjectNode createOrder(long id) {
    ObjectNode order =
        Json.createObject()
            .put("order_id", id)
            .put("region", random.nextBoolean() ? "N" : "S")
            .put("total", random.nextInt(10))
            .put("risk", random.nextBoolean() ? null : random.nextInt(10));
    order.putArray("lines").add(createLine());
    return order;
  }

  private ObjectNode createLine() {
    return Json.createObject()
        .put("number", random.nextInt(3))
        .put("product", "p" + random.nextInt(3))
        .put("quantity", random.nextInt(10));
  }

  private void changeOrder(LocalFederation federation) {
    ApiClient client = federation.getClient(mediatorIndex);
    long id = IDS.get(random.nextInt(IDS.size()));
    ObjectNode change = Json.createObject();
    if (existingIds.add(id)) {
      if (random.nextBoolean() && mediatorIndex == 0) {
        federation.getClusterFile().importDocuments(List.of(createOrder(id)));
        return;
      }
      change.set("create", createOrder(id));
    } else if (random.nextInt(7) == 0) {
      existingIds.remove(id);
      change.put("drop", true);
    } else {
      JsonNode lines = client.getDocument("orders", id).requireSuccess().path("lines");
      switch (random.nextInt(5)) {
        case 0 -> change.set("set", createOrder(id).retain("region", "total"));
        case 1 -> change.set("set", createOrder(id).retain("risk"));
        case 2 ->
            change
                .putObject("upsert")
                .putArray("notes")
                .addObject()
                .put("number", random.nextInt(3));
        default -> {
          if (lines.size() > 1) {
            change.putObject("delete").putArray("lines").add(lines.at("/0/number"));
          } else {
            change.putObject("upsert").putArray("lines").add(createLine());
          }
        }
      }
    }
    client.sendAmendment("orders", id, change).requireSuccess();
  }
}

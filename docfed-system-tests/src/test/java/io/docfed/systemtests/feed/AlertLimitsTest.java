package io.docfed.systemtests.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.collect.Lists;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** No saved search and no commit ends the mediator that evaluates them, or stops other alerts. */
class AlertLimitsTest {
  private static final String FEDERATION =
      """
      {"document": "orders", "identity": {"order_id": "BIGINT"}, "fields": {"note": "VARCHAR"},
       "sources": {"shop": {"view": "SELECT order_id, note FROM orders"}},
       "materialized_views": {}}
      """;

  private static void saveSearch(ApiClient user, String sql, Object... parameters) {
    assertThat(RecordedHistory.saveSearch(user, sql, parameters).status()).isEqualTo(201);
  }

  private static JsonNode waitForAlerts(ApiClient user, int count) {
    Polling.waitUntil(
        count + " alerts",
        () ->
            user.sendGet("/v1/alerts?wait_ms=500").requireSuccess().path("alerts").size() >= count);
    return user.sendGet("/v1/alerts").requireSuccess().path("alerts");
  }

  private static void createOrder(ApiClient client, long id, String fields) {
    client
        .sendAmendment("orders", id, Json.parse("{\"create\": {" + fields + "}}"))
        .requireSuccess();
  }

  @Test
  void longValueListsFitTheHeapAndAlert() throws Exception {
    try (ProcessCluster cluster = new ProcessCluster((ObjectNode) Json.parse(FEDERATION))) {
      cluster.runUp("--mediator-heap", "256m", "--no-warm-up").requireSuccess();
      ApiClient client = cluster.createClient(0);
      for (long firstId = 0; firstId < 1_000_000; firstId += 10_000) {
        saveSearch(
            client,
            "SELECT * FROM orders WHERE order_id = ANY ($1)",
            LongStream.range(firstId, firstId + 10_000).boxed().toList());
      }

      for (long id : List.of(5L, 1_000_000L, 999_999L)) {
        createOrder(client, id, "\"note\": \"a\"");
      }

      assertThat(waitForAlerts(client, 2).findValuesAsText("id")).containsExactly("5", "999999");
      assertThat(client.sendGet("/v1/saved-searches").requireSuccess().findValuesAsText("error"))
          .hasSize(100)
          .containsOnly("null");
    }
  }

  @Test
  void importOfWideDocumentsFitsTheHeap() throws Exception {
    try (ProcessCluster cluster = new ProcessCluster((ObjectNode) Json.parse(FEDERATION))) {
      cluster.runUp("--mediator-heap", "256m", "--no-warm-up").requireSuccess();
      ApiClient client = cluster.createClient(0);
      saveSearch(client, "SELECT * FROM orders WHERE note LIKE '%fraud'");
      // One character outside Latin-1 doubles the heap size of a text.
      String text = "\u20ac" + "a".repeat(900_000);
      Path documents = cluster.resolvePath("orders.jsonl");
      Files.write(
          documents,
          Lists.transform(
              IntStream.range(0, 160).boxed().toList(),
              id ->
                  "{\"order_id\": %d, \"note\": \"%s\"}"
                      .formatted(id, id == 100 ? text + "fraud" : text)));

      cluster.runCommand("import", documents.toString()).requireSuccess();

      assertThat(waitForAlerts(client, 1).findValuesAsText("id")).containsExactly("100");
    }
  }

  @Test
  void sourceOfAnUnaffectedSearchNeedNotBeReachable() throws Exception {
    try (LocalFederation federation =
        LocalFederation.start(
            (ObjectNode) new YAMLMapper().readTree(FeedHistoryTest.FEDERATION), List.of(), 1)) {
      ApiClient client = federation.getClient(0);
      saveSearch(
          client,
          "SELECT * FROM orders o WHERE EXISTS (SELECT 1 FROM o.notes n WHERE n.number = 1)");
      saveSearch(client, "SELECT * FROM orders WHERE total = 1");
      createOrder(client, 1, "\"region\": \"N\", \"total\": 1");
      assertThat(waitForAlerts(client, 1)).hasSize(1);
      federation.stopSource("office");

      client.sendAmendment("orders", 1, Json.parse("{\"set\": {\"total\": 2}}")).requireSuccess();

      assertThat(waitForAlerts(client, 2).findValuesAsText("event"))
          .containsExactly("started_matching", "stopped_matching");
    }
  }

  @Test
  void slowSearchStopsNoOtherAlertAndDisclosesNoHiddenDocument() throws Exception {
    try (LocalFederation federation =
        LocalFederation.start(
            (ObjectNode) new YAMLMapper().readTree(FeedHistoryTest.FEDERATION), List.of(), 3)) {
      ApiClient client = federation.getClient(0);
      ApiClient slow = client.createAnalyst("slow", "true");
      ApiClient restricted = client.createAnalyst("restricted", "region = 'S' OR total = 2");
      for (ApiClient user : List.of(slow, restricted)) {
        saveSearch(
            user,
            "SELECT * FROM orders o WHERE total = 2 OR EXISTS (SELECT 1 FROM o.notes a, o.notes b WHERE a.number + b.number < 0)");
      }
      saveSearch(client, "SELECT * FROM orders");
      String notes =
          IntStream.range(0, 50_000)
              .mapToObj("{\"number\": %d}"::formatted)
              .collect(Collectors.joining(","));

      createOrder(client, 1, "\"region\": \"N\", \"total\": 1, \"notes\": [" + notes + "]");
      createOrder(client, 2, "\"region\": \"N\", \"total\": 2");

      assertThat(waitForAlerts(client, 2).findValuesAsText("id")).containsExactly("1", "2");
      assertThat(waitForAlerts(slow, 2).findValuesAsText("event"))
          .containsExactlyInAnyOrder("resynchronize", "started_matching");
      assertThat(waitForAlerts(restricted, 1).findValuesAsText("id")).containsExactly("2");
    }
  }
}

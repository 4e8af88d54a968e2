package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Processes whose files differ from the definition that the commit log has recorded. */
class DefinitionTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {region: VARCHAR, quantity: INTEGER, total: "DECIMAL(9,2)"}
      collections:
        items: {number: INTEGER}
      sources:
        north:
          view: SELECT id, * FROM orders WHERE region = 'N'
          capabilities: {range: [total, quantity], top_k: [quantity], count: true}
        warehouse: {view: "SELECT id, items FROM orders", shards: 3}
      """;
  private static final String ORDER =
      """
      {"id": 600, "region": "N", "quantity": 128, "total": 1200.50, "items": [{"number": 1}]}""";
  private static final String SEARCH = "SELECT * FROM orders WHERE id = 600";
  private static final String NORTH_NODE = "north-s0-r0";
  private static final JsonNode LARGE_TOTAL = Json.parse("{\"set\": {\"total\": 12345678901.25}}");

  @AutoClose private LocalFederation federation;

  @Test
  void refusesEveryProcessWithAForbiddenEdit() throws Exception {
    federation = LocalFederation.start(parseEdited(), List.of(Json.parse(ORDER)), 1);
    ApiClient client = federation.getClient(0);
    JsonNode expectedRows = client.sendQuery(SEARCH).requireSuccess().get("rows");
    ObjectNode nullable =
        parseEdited("quantity: INTEGER", "quantity: 'INTEGER?'", "top_k: [quantity], ", "");

    for (ObjectNode edited :
        List.of(
            nullable,
            parseEdited("(9,2)", "(9,4)"),
            parseEdited("(9,2)", "(8,2)"),
            parseEdited("region: VARCHAR, quantity: INTEGER", "quantity: INTEGER, region: VARCHAR"),
            parseEdited("number: INTEGER", "number: INTEGER, price: INTEGER"),
            parseEdited("shards: 3", "shards: [{shards: 2}, {from: 5000, shards: 1}]"))) {
      federation.startNode("mediator-1", edited);
      Polling.waitUntil(
          "the mediator refuses " + edited,
          () -> client.sendGet("/health").body().toString().contains("federation file outdated"));
      client.sendQuery(SEARCH).requireError(503, "SOURCE_UNREACHABLE");
      client
          .sendAmendment("orders", 600, Json.parse("{\"set\": {\"total\": 10}}"))
          .requireError(503, "SOURCE_UNREACHABLE");
    }
    federation.restartNodes(parseEdited(), "mediator-1");

    assertThatThrownBy(() -> federation.startNode(NORTH_NODE, nullable))
        .hasMessageContaining("quantity of orders became nullable");
    federation.restartNodes(parseEdited(), NORTH_NODE);
    // Without a copy of the definition, the node learns it from the commit log.
    federation.eraseNode("warehouse-s0-r0");
    federation.startNode("warehouse-s0-r0", parseEdited("number: INTEGER", "number: BIGINT"));
    Polling.waitUntil(
        "the node names the field",
        () -> client.listUnreadySourceNodes().toString().contains("field number of items"));
    federation.startNode(
        "warehouse-s0-r0",
        parseEdited("shards: 3", "shards: [{shards: 2}, {from: 5000, shards: 1}]"));
    Polling.waitUntil(
        "the node names the shard count",
        () -> client.listUnreadySourceNodes().toString().contains("changed from 3 to 2"));
    federation.restartNodes(parseEdited(), "warehouse-s0-r0");
    client.waitUntilSourcesAreReachable();
    assertThat(client.sendQuery(SEARCH).requireSuccess().get("rows")).isEqualTo(expectedRows);
  }

  @Test
  void raisesAPrecisionOnlyOnceNoMediatorIsOutdated() throws Exception {
    ObjectNode edited = parseEdited("(9,2)", "(15,2)");
    federation = LocalFederation.start(parseEdited(), List.of(Json.parse(ORDER)), 2);
    ApiClient client = federation.getClient(0);

    federation.restartNodes(edited, "mediator-1");
    client.sendAmendment("orders", 600, LARGE_TOTAL).requireError(503, "SOURCE_UNREACHABLE");
    client
        .sendPost("/v1/imports", ORDER.replace("600", "601").replace("1200.50", "12345678901.25"))
        .requireError(503, "SOURCE_UNREACHABLE");
    federation.restartNodes(edited, NORTH_NODE);
    client.waitUntilSourcesAreReachable();
    client.sendAmendment("orders", 600, LARGE_TOTAL).requireError(503, "SOURCE_UNREACHABLE");

    // The edit has not taken effect, so the earlier file still works.
    federation.restartNodes(parseEdited(), NORTH_NODE);
    federation.restartNodes(edited, NORTH_NODE, "mediator-2");
    Polling.waitUntil(
        "the edit is in effect",
        () -> client.sendAmendment("orders", 600, LARGE_TOTAL).status() == 200);
    assertThat(client.sendQuery(SEARCH).getColumn("total")).containsExactly("12345678901.25");
  }

  @Test
  void refusesToReadAnAppendedFieldThatTheSourceDeclaresDifferently() throws Exception {
    federation = LocalFederation.start(parseEdited(), List.of(Json.parse(ORDER)), 2);
    ApiClient client = federation.getClient(0);
    federation.restartNodes(appendField("fee", "DECIMAL(9,2)?"), NORTH_NODE);
    for (ObjectNode wrong :
        List.of(
            appendField("fee", "DECIMAL(9,3)?"),
            appendField("fee", "DATE?"),
            appendField("tax", "DECIMAL(9,2)?"))) {
      federation.restartNodes(wrong, "mediator-1");
      client.waitUntilSourcesAreReachable();
      assertThat(client.sendQuery(SEARCH).body().toString())
          .contains("SOURCE_ERROR", "current federation file");
      assertThat(client.sendQuery("SELECT total FROM orders").getColumn("total")).hasSize(1);
    }
    federation.restartNodes(appendField("fee", "DECIMAL(9,2)?"), "mediator-1");
    client.waitUntilSourcesAreReachable();
    assertThat(client.sendQuery(SEARCH).requireSuccess().at("/rows/0/fee").isNull()).isTrue();
  }

  @Test
  void withdrawsAppendedFieldsThatHaveNotTakenEffect() throws Exception {
    federation = LocalFederation.start(parseEdited(), List.of(Json.parse(ORDER)), 2);
    ApiClient client = federation.getClient(0);
    ObjectNode appended = appendField("fee", "DATE?");
    appended.withObject("/collections/payments").put("number", "INTEGER");
    appended.withObject("/sources/warehouse").put("view", "SELECT id, items, payments FROM orders");
    String[] nodes = {
      NORTH_NODE, "warehouse-s0-r0", "warehouse-s1-r0", "warehouse-s2-r0", "mediator-1"
    };
    int quantity = 0;
    for (ObjectNode file : List.of(appended, parseEdited(), appendField("fee", "VARCHAR?"))) {
      federation.restartNodes(file, nodes);
      client.waitUntilSourcesAreReachable();
      quantity++;
      client
          .sendAmendment("orders", 600, Json.parse("{\"set\": {\"quantity\": " + quantity + "}}"))
          .requireSuccess();
      assertThat(client.sendQuery(SEARCH).getColumn("quantity")).containsExactly("" + quantity);
    }
    federation.restartNodes(appendField("fee", "VARCHAR?"), "mediator-2");
    JsonNode change = Json.parse("{\"set\": {\"fee\": \"none\"}}");
    Polling.waitUntil(
        "the edit is in effect", () -> client.sendAmendment("orders", 600, change).status() == 200);
    assertThat(client.sendQuery(SEARCH).getColumn("fee")).containsExactly("none");
  }

  private static ObjectNode appendField(String name, String type) throws IOException {
    ObjectNode edited = parseEdited();
    edited.withObject("/fields").put(name, type);
    return edited;
  }

  @Test
  void keepsAnswersRightWhileEditsRollThroughTheCluster() throws Exception {
    ObjectNode original = parseEdited("shards: 3", "shards: 1");
    original.withObject("/sources/north").put("replicas", 2);
    ObjectNode narrowed = original.deepCopy();
    narrowed.withObject("/sources/north").putObject("capabilities").put("max_bound_ids", 2);
    ObjectNode widened = narrowed.deepCopy();
    widened.withObject("/fields").put("total", "DECIMAL(15,2)").put("note", "VARCHAR?");
    widened.withObject("/collections/payments").put("number", "INTEGER");
    widened.withObject("/materialized_views/headers").putArray("fields").add("quantity");
    widened
        .withObject("/sources/north")
        .put("view", "SELECT id, * FROM orders WHERE region IN ('N', 'W')");
    widened.withObject("/sources/cashier").put("view", "SELECT id, payments FROM orders");
    widened
        .withObject("/sources/warehouse")
        .set("shards", Json.parse("[{\"shards\": 1}, {\"from\": 5000, \"shards\": 1}]"));
    federation = LocalFederation.startBeforeEdit(original, widened, 2);
    ApiClient client = federation.getClient(0);
    client.waitUntilSourcesAreReachable();
    federation.getClusterFile().importDocuments(List.of(Json.parse(ORDER)));
    AtomicBoolean isDone = new AtomicBoolean();
    FutureTask<Boolean> load = new FutureTask<>(() -> runLoad(isDone), true);
    Thread.startVirtualThread(load);

    try {
      federation.restartNodes(narrowed, NORTH_NODE, "north-s0-r1");
      client.waitUntilSourcesAreReachable();
      assertThat(
              client
                  .sendQuery("SELECT id FROM orders WHERE total > 5 ORDER BY quantity LIMIT 1")
                  .getColumn("id"))
          .containsExactly("600");
      federation.restartNodes(narrowed, "mediator-1", "mediator-2");
      federation.restartNodes(
          widened,
          "cashier-s0-r0",
          "warehouse-s1-r0",
          NORTH_NODE,
          "north-s0-r1",
          "warehouse-s0-r0",
          "mediator-1",
          "mediator-2");
    } finally {
      isDone.set(true);
    }

    load.get();
    JsonNode create =
        Json.parse(
            """
            {"create": {"region": "W", "quantity": 1, "total": 12345678901.25, "note": "new",
              "items": [{"number": 1}], "payments": [{"number": 2}]}}""");
    Polling.waitUntil(
        "the edits are in effect",
        () -> client.sendAmendment("orders", 5000, create).status() == 200);
    assertThat(federation.getClient(1).getDocument("orders", 5000).requireSuccess().toString())
        .contains("12345678901.25", "\"note\":\"new\"", "\"payments\":[{\"number\":2}]");
  }

  /** Raises one order's quantity, and reads it through the other mediator. */
  private void runLoad(AtomicBoolean isDone) {
    int confirmedQuantity = 128;
    for (int quantity = 129; !isDone.get(); quantity++) {
      try {
        ObjectNode change = Json.createObject();
        change.putObject("set").put("quantity", quantity);
        ApiResponse amended =
            federation.getClient(quantity % 2).sendAmendment("orders", 600, change);
        assertThat(amended.status()).as("%s", amended.body()).isIn(200, 202, 503);
        confirmedQuantity = amended.status() == 200 ? quantity : confirmedQuantity;
        ApiResponse read =
            federation
                .getClient(1 - quantity % 2)
                .sendQuery("SELECT quantity, total, items FROM orders WHERE total > 5");
        if (read.status() != 503) {
          assertThat(read.requireSuccess().get("rows")).hasSize(1);
          JsonNode row = read.body().at("/rows/0");
          assertThat(row.get("quantity").asInt()).isBetween(confirmedQuantity, quantity);
          assertThat(row.get("total").decimalValue()).isEqualByComparingTo("1200.50");
          assertThat(row.get("items")).hasSize(1);
        }
      } catch (UncheckedIOException _) {
        // That mediator is restarting.
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
  }

  /** The arguments are pairs of a text and its replacement. */
  private static ObjectNode parseEdited(String... replacements) throws IOException {
    String text = FEDERATION;
    for (int index = 0; index < replacements.length; index += 2) {
      assertThat(text).contains(replacements[index]);
      text = text.replace(replacements[index], replacements[index + 1]);
    }
    return (ObjectNode) new YAMLMapper().readTree(text);
  }
}

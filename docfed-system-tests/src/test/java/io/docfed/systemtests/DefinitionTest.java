package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.model.config.ConfigException;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import java.io.IOException;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Changes of the definition of a running cluster with embedded stores. */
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
  private static final int WRITER_COUNT = 3;

  @AutoClose private LocalFederation federation;

  @Test
  void refusesAnUnsafeFileAndIgnoresItAtANode() throws Exception {
    federation = LocalFederation.start(parseEdited(), List.of(Json.parse(ORDER)), 1);
    ApiClient client = federation.getClient(0);
    JsonNode expectedRows = client.sendQuery(SEARCH).requireSuccess().get("rows");

    for (ObjectNode edited :
        List.of(
            parseEdited("quantity: INTEGER", "quantity: DATE"),
            parseEdited("(9,2)", "(9,4)"),
            parseEdited("(9,2)", "(8,2)"),
            parseEdited("number: INTEGER", "number: INTEGER, price: INTEGER"),
            parseEdited("number: INTEGER", "position: INTEGER"),
            parseEdited("'N'", "'S'"),
            parseEdited("shards: 3", "shards: [{shards: 2}, {from: 5000, shards: 1}]"))) {
      assertThatThrownBy(() -> federation.applyDefinition(edited))
          .isInstanceOf(ConfigException.class)
          .hasMessageFindingMatch("applied.yaml:\\d+");
      federation.restartNodes(edited, "mediator-1", NORTH_NODE);
      client.waitUntilSourcesAreReachable();
      assertThat(client.sendQuery(SEARCH).requireSuccess().get("rows")).isEqualTo(expectedRows);
    }
    assertThat(fetchVersion(client)).isEqualTo(1);
  }

  @Test
  void keepsTheValuesOfReorderedFields() throws Exception {
    federation = LocalFederation.start(parseEdited(), List.of(Json.parse(ORDER)), 1);

    federation.applyDefinition(
        parseEdited("region: VARCHAR, quantity: INTEGER", "quantity: INTEGER, region: VARCHAR"));

    assertThat(
            federation
                .getClient(0)
                .sendQuery("SELECT region, quantity FROM orders")
                .requireSuccess()
                .get("rows"))
        .hasToString("[{\"region\":\"N\",\"quantity\":128}]");
  }

  @Test
  void returnsTheFirstResultOfAnAmendmentThatIsResentAfterARename() throws Exception {
    federation = LocalFederation.start(parseEdited(), List.of(Json.parse(ORDER)), 1);
    ApiClient client = federation.getClient(0);
    String body =
        "{'set': {'quantity': 1}, 'type': 'orders', 'id': 600, 'amendment_id': 'a'}"
            .replace('\'', '"');
    JsonNode expected = client.sendPost("/v1/amendments", body).requireSuccess();
    ObjectNode file = parseEdited("quantity", "amount");
    file.putObject("renamed").put("quantity", "amount");
    federation.applyDefinition(file);

    assertThat(client.sendPost("/v1/amendments", body).body()).isEqualTo(expected);

    // The body is valid again, but names another field.
    file.remove("renamed");
    file.withObject("/fields").put("quantity", "INTEGER?");
    federation.applyDefinition(file);
    assertThat(client.sendPost("/v1/amendments", body).body()).isEqualTo(expected);
    assertThat(client.sendPost("/v1/amendments", body.replace('1', '2')).status()).isEqualTo(409);
  }

  @Test
  void returnsTheFirstResultOfATransactionOrStatementThatIsResentAfterARename() throws Exception {
    federation =
        LocalFederation.start(
            parseEdited(), List.of(Json.parse(ORDER), Json.parse(ORDER.replace("600", "601"))), 1);
    ApiClient client = federation.getClient(0);
    String body =
        "{'amendment_id': 't', 'type': 'orders', 'amendments': [{'id': 600, 'set': {'quantity': 7}}, {'id': 601, 'set': {'total': 2}}]}"
            .replace('\'', '"');
    JsonNode expected = client.sendPost("/v1/transactions", body).requireSuccess();
    String address = federation.getClusterFile().getNodes("mediator").getFirst().formatAddress(2);
    try (Connection connection =
        DriverManager.getConnection(
            "jdbc:postgresql://" + address + "/docfed", "any", client.token())) {
      String sql = "UPDATE orders SET quantity = quantity + 1";
      String returning = sql + " RETURNING id";
      WritableFederationTest.execute(connection, "SET amendment_id = 's'; " + sql);
      WritableFederationTest.execute(connection, "SET amendment_id = 'r'; " + returning);
      ObjectNode file = parseEdited("quantity", "amount");
      file.putObject("renamed").put("quantity", "amount");
      federation.applyDefinition(file);

      assertThat(client.sendPost("/v1/transactions", body).body()).isEqualTo(expected);
      assertThat(client.sendPost("/v1/transactions", body.replace('7', '8')).status())
          .isEqualTo(409);
      WritableFederationTest.execute(connection, "SET amendment_id = 's'");
      assertThat(WritableFederationTest.execute(connection, sql)).isEqualTo(2);
      WritableFederationTest.assertRefused(connection, sql, "42703", "quantity");
      WritableFederationTest.execute(connection, "SET amendment_id = 'r'");
      WritableFederationTest.assertRefused(connection, returning, "40003", "'r' has committed");
      WritableFederationTest.assertRefused(connection, sql, "23505", "different body");
    }
  }

  @Test
  void preparedWriteConvertsValuesToTheActiveTypes() throws Exception {
    ObjectNode file = parseEdited();
    file.withObject("/fields").put("duty", "DECIMAL(8,2)?").put("rates", "DECIMAL(6,2)[]?");
    federation = LocalFederation.start(file, List.of(Json.parse(ORDER)), 1);
    String address = federation.getClusterFile().getNodes("mediator").getFirst().formatAddress(2);
    String url = "jdbc:postgresql://" + address + "/docfed?prepareThreshold=1";
    try (Connection connection =
            DriverManager.getConnection(url, "any", federation.getClient(0).token());
        PreparedStatement update = connection.prepareStatement("UPDATE orders SET duty = ?")) {
      update.setBigDecimal(1, new BigDecimal("1.2345"));
      assertThat(update.executeUpdate()).isEqualTo(1);
      file.withObject("/fields").remove("duty");
      federation.applyDefinition(file);
      file.withObject("/fields").put("duty", "DECIMAL(10,4)?");
      federation.applyDefinition(file);

      assertThat(update.executeUpdate()).isEqualTo(1);

      assertThat(WritableFederationTest.query(connection, "SELECT duty FROM orders"))
          .containsExactly("1.2345");
      assertThat(
              WritableFederationTest.query(
                  connection, "UPDATE orders SET rates = ARRAY[1.5, 2] RETURNING rates::text"))
          .containsExactly("{1.50,2.00}");
    }
  }

  @Test
  void refusesAChangeThatBreaksAPolicyAndExpiresCursors() throws Exception {
    federation =
        LocalFederation.start(
            parseEdited(), List.of(Json.parse(ORDER), Json.parse(ORDER.replace("600", "601"))), 1);
    ApiClient client = federation.getClient(0);
    ApiResponse page =
        client.sendQuery(ApiClient.createQuery("SELECT * FROM orders").put("page_size", 1));
    ApiClient analyst = client.createAnalyst("ann", "quantity < 5");
    ObjectNode renamed = parseEdited("quantity", "amount");
    renamed.putObject("renamed").put("quantity", "amount");

    assertThatThrownBy(() -> federation.applyDefinition(renamed))
        .hasMessageContaining("the policy of user ann");
    assertThat(analyst.sendQuery(SEARCH).getColumn("id")).isEmpty();

    var _ = client.createAnalyst("ann", "total < 5");
    federation.applyDefinition(renamed);
    assertThat(client.sendQuery(SEARCH).getColumn("amount")).containsExactly("128");
    assertThat(client.fetchNextPage(page).body().toString()).contains("SNAPSHOT_EXPIRED");
  }

  @Test
  void nodesCatchUpWithVersionsThatTheyMissed() throws Exception {
    ObjectNode original = parseEdited("shards: 3", "replicas: 2");
    federation = LocalFederation.start(original, List.of(Json.parse(ORDER)), 2);
    ApiClient client = federation.getClient(0);
    federation.stopNode("warehouse-s0-r1");
    federation.stopNode("mediator-2");

    ObjectNode file = original.deepCopy();
    file.withObject("/collections/items").put("note", "VARCHAR?");
    file.withObject("/collections/payments").put("number", "INTEGER");
    file.withObject("/sources/warehouse").put("view", "SELECT id, items, payments FROM orders");
    federation.applyDefinition(file);
    amendOrder(
        client,
        "{'insert': {'items': [{'number': 2, 'note': 'dropped'}], 'payments': [{'number': 1}]}}");
    federation.applyDefinition(original);
    file = original.deepCopy();
    file.withObject("/collections/items").put("note", "INTEGER?");
    federation.applyDefinition(file);
    amendOrder(client, "{'insert': {'items': [{'number': 3, 'note': 7}]}}");

    federation.restartNodes(original, "warehouse-s0-r1", "mediator-2");
    federation.getClient(1).waitUntilSourcesAreReachable();
    federation.stopNode("warehouse-s0-r0");
    assertThat(
            federation
                .getClient(1)
                .sendQuery("SELECT note FROM items ORDER BY number")
                .getColumn("note"))
        .containsExactly("null", "null", "7");
    assertThat(fetchVersion(federation.getClient(1))).isEqualTo(4);
  }

  @Test
  void failsNoRequestWhileChangesAreApplied() throws Exception {
    ObjectNode file = parseEdited("shards: 3", "shards: 1");
    file.withObject("/sources/north").put("replicas", 2);
    ObjectNode allNodes = file.deepCopy();
    addSources(allNodes);
    ObjectNode settings = Json.createObject();
    settings.putArray(ClusterFile.VIEW_SHARDS_KEY).add(0);
    federation = LocalFederation.startBeforeEdit(file, allNodes, 2, settings);
    ApiClient client = federation.getClient(0);
    client.waitUntilSourcesAreReachable();
    federation.getClient(1).waitUntilSourcesAreReachable();
    federation
        .getClusterFile()
        .importDocuments(
            IntStream.range(600, 600 + WRITER_COUNT)
                .mapToObj(id -> Json.parse(ORDER.replace("600", "" + id)))
                .toList());

    AtomicBoolean isDone = new AtomicBoolean();
    List<Future<?>> writers = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.range(600, 600 + WRITER_COUNT)
          .forEach(id -> writers.add(executor.submit(() -> runLoad(id, isDone))));
      try {
        applyChanges(file, client);
      } finally {
        isDone.set(true);
      }
    }
    for (Future<?> writer : writers) {
      writer.get();
    }

    String search = "SELECT * FROM orders ORDER BY id";
    JsonNode rows = client.sendQuery(search).requireSuccess().get("rows");
    federation.restartNodes(file, NORTH_NODE, "north-s0-r1", "warehouse-s0-r0", "warehouse-s1-r0");
    client.waitUntilSourcesAreReachable();
    assertThat(
            client
                .sendQuery(ApiClient.createQuery(search).put("use_views", false))
                .requireSuccess()
                .get("rows"))
        .isEqualTo(rows);
  }

  private static void addSources(ObjectNode file) {
    file.withObject("/collections/payments").put("number", "INTEGER");
    file.withObject("/sources/cashier").put("view", "SELECT id, payments FROM orders");
    file.withObject("/sources/south").put("view", "SELECT id, * FROM orders WHERE region = 'S'");
    file.withObject("/sources/warehouse")
        .set("shards", Json.parse("[{\"shards\": 1}, {\"from\": 5000, \"shards\": 1}]"));
  }

  private void applyChanges(ObjectNode file, ApiClient client) throws Exception {
    file.withObject("/sources/north").putObject("capabilities").put("max_bound_ids", 2);
    federation.applyDefinition(file);

    file.withObject("/sources/north/store")
        .putArray("composite_indexes")
        .addArray()
        .add("quantity")
        .add("total");
    file.withObject("/materialized_views/headers").putArray("fields").add("*");
    federation.applyDefinition(file);
    client.waitUntilViewsAreBuilt();

    addSources(file);
    file.withObject("/fields").put("total", "DECIMAL(15,2)").put("note", "VARCHAR?");
    file.withObject("/collections/items").put("price", "INTEGER?");
    file.withObject("/sources/north")
        .put("view", "SELECT id, * FROM orders WHERE region IN ('N', 'W')");
    federation.applyDefinition(file);
    String order =
        "{'region': '%s', 'quantity': 1, 'total': 12345678901.25, 'note': 'new', 'items': [{'number': 1, 'price': 3}], 'payments': [{'number': 2}]}";
    client
        .sendAmendment("orders", 5000, parseQuoted("{'create': " + order.formatted("W") + "}"))
        .requireSuccess();
    client
        .sendPost("/v1/imports", parseQuoted(order.formatted("S")).put("id", 5001).toString())
        .requireSuccess();
    client
        .sendPost("/v1/imports", parseQuoted(order.formatted("N")).put("id", 5002).toString())
        .requireSuccess();
    assertThat(federation.getClient(1).getDocument("orders", 5000).requireSuccess().toString())
        .contains("12345678901.25", "\"note\":\"new\"", "\"payments\":[{\"number\":2}]");

    file.withObject("/fields").put("remark", "VARCHAR?").put("quantity", "BIGINT?").remove("note");
    file.withObject("/collections")
        .set("receipts", file.withObject("/collections").remove("payments"));
    file.withObject("/sources/cashier").put("view", "SELECT id, receipts FROM orders");
    file.putObject("renamed").put("note", "remark").put("payments", "receipts");
    federation.applyDefinition(file);
    file.remove("renamed");
    client
        .sendAmendment("orders", 5000, parseQuoted("{'set': {'quantity': 5000000000}}"))
        .requireSuccess();
    assertThat(client.getDocument("orders", 5000).requireSuccess().toString())
        .contains("\"quantity\":5000000000", "\"remark\":\"new\"", "\"receipts\":[{\"number\":2}]");

    file.withObject("/fields").remove("remark");
    file.withObject("/collections").remove("receipts");
    file.withObject("/collections/items").remove("price");
    file.withObject("/sources").remove(List.of("cashier", "south"));
    assertThat(federation.applyDefinition(file).discardsData()).isTrue();
    file.withObject("/fields").put("remark", "VARCHAR?");
    federation.applyDefinition(file);
    assertThat(
            client
                .sendQuery("SELECT id, remark, items FROM orders WHERE id >= 5000")
                .requireSuccess()
                .get("rows"))
        .isEqualTo(
            parseQuoted(
                    "{'rows': [{'id': 5002, 'remark': null, 'items': [{'number': 1}]}, {'id': 5000, 'remark': null, 'items': [{'number': 1}]}]}")
                .get("rows"));
    client.waitUntilViewsAreBuilt();
  }

  /** Changes a header and an item together, and reads both through the other mediator. */
  private void runLoad(int id, AtomicBoolean isDone) {
    for (int number = 2; !isDone.get(); number++) {
      String change =
          "{'set': {'quantity': %d}, 'insert': {'items': [{'number': %d}]}, 'delete': {'items': [%d]}}"
              .formatted(number, number, number - 1);
      federation
          .getClient(number % 2)
          .sendAmendment("orders", id, parseQuoted(change))
          .requireSuccess();
      JsonNode rows =
          federation
              .getClient(1 - number % 2)
              .sendQuery(
                  ApiClient.createQuery(
                          "SELECT id, quantity, items FROM orders WHERE total > 5 AND total < 5000 ORDER BY id")
                      .put("use_views", number % 3 > 0))
              .requireSuccess()
              .get("rows");
      assertThat(rows).hasSize(WRITER_COUNT);
      JsonNode row = rows.get(id - 600);
      assertThat(row.get("quantity").asInt()).isEqualTo(number);
      assertThat(row.get("items").findValuesAsText("number")).containsExactly("" + number);
    }
  }

  private static void amendOrder(ApiClient client, String change) {
    client.sendAmendment("orders", 600, parseQuoted(change)).requireSuccess();
  }

  private static ObjectNode parseQuoted(String json) {
    return Json.parseObject(json.replace('\'', '"'));
  }

  private static long fetchVersion(ApiClient client) {
    return client.sendGet("/v1/cluster").requireSuccess().at("/definition/version").asLong();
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

package io.docfed.systemtests.live;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Items whose header is managed, or missing. */
class LiveItemsTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {order_id: BIGINT}
      fields: {status: VARCHAR}
      collections:
        lines: {number: INTEGER, depot: VARCHAR, quantity: INTEGER}
      sources:
        office: {view: "SELECT order_id, status FROM orders"}
        north: {view: "SELECT order_id, lines FROM orders WHERE lines.depot = 'N'", mode: live}
        south: {view: "SELECT order_id, lines FROM orders WHERE lines.depot = 'S'", mode: live}
      materialized_views:
        all_orders: {placement: mediators, fields: ["*", lines]}
      """;

  @Test
  void itemMovesBetweenOwnersWhileItsHeaderIsAmended() throws Exception {
    try (OrderDatabases databases = OrderDatabases.start()) {
      ObjectNode definition = (ObjectNode) new YAMLMapper().readTree(FEDERATION);
      for (String name : List.of("north", "south")) {
        databases.execute(
            name,
            "CREATE TABLE lines (order_id bigint, number int, depot text, quantity int, PRIMARY KEY (order_id, number))");
        definition
            .withObject("/sources/" + name + "/store")
            .put("type", "postgresql")
            .set("options", Json.MAPPER.valueToTree(databases.getServer().getStoreOptions(name)));
      }
      databases.execute("north", "INSERT INTO lines VALUES (1, 1, 'N', 5), (2, 1, 'N', 6)");
      try (LocalFederation federation = LocalFederation.start(definition, List.of(), 1)) {
        LiveCluster cluster = new LiveCluster(databases, federation);
        List.of("north", "south").forEach(name -> cluster.waitUntilState(name, "streaming"));
        ApiClient client = cluster.getClient();
        assertThatThrownBy(
                () ->
                    federation
                        .getClusterFile()
                        .importDocuments(
                            List.of(
                                Json.parse(
                                    "{\"order_id\": 3, \"status\": \"OPEN\", \"lines\": [{\"number\": 1, \"depot\": \"S\", \"quantity\": 1}]}"))))
            .hasMessageContaining("live source south");
        client
            .sendAmendment(
                "orders", 1, Json.parse("{\"create\": {\"order_id\": 1, \"status\": \"OPEN\"}}"))
            .requireSuccess();
        federation.waitUntilAViewAnswers("SELECT * FROM orders");
        assertThat(readOrders(cluster))
            .singleElement()
            .extracting(order -> order.at("/lines/0/quantity").asInt())
            .isEqualTo(5);
        JsonNode first = cluster.queryCurrent("SELECT * FROM orders").requireSuccess();

        databases.execute("south", "INSERT INTO lines VALUES (1, 1, 'S', 7)");
        cluster.queryCurrent("SELECT status FROM orders").requireSuccess();
        databases.execute("north", "DELETE FROM lines WHERE order_id = 1");
        JsonNode moved = readOrders(cluster).get(0);
        assertThat(moved.path("lines"))
            .hasToString("[{\"number\":1,\"depot\":\"S\",\"quantity\":7}]");

        ObjectNode close = Json.parseObject("{\"set\": {\"status\": \"CLOSED\"}}");
        close.set("expected_version", first.at("/rows/0/_version"));
        client.sendAmendment("orders", 1, close.deepCopy()).requireError(409, "VERSION_CONFLICT");
        close.set("expected_version", moved.path("_version"));
        JsonNode version =
            client.sendAmendment("orders", 1, close).requireSuccess().path("version");
        assertThat(readOrders(cluster).at("/0/_version")).isEqualTo(version);

        long snapshot = first.path("snapshot").asLong();
        for (boolean usesViews : List.of(true, false)) {
          ObjectNode query =
              ApiClient.createQuery("SELECT * FROM orders")
                  .put("snapshot", snapshot)
                  .put("use_views", usesViews);
          assertThat(client.sendQuery(query).requireSuccess().path("rows"))
              .as("the rows at snapshot %d with use_views %s", snapshot, usesViews)
              .isEqualTo(first.path("rows"));
        }
      }
    }
  }

  @Test
  void onlySourceHidesItemsUntilTheirHeaderExists() throws Exception {
    try (OrderDatabases databases = OrderDatabases.start()) {
      ObjectNode definition = (ObjectNode) new YAMLMapper().readTree(FEDERATION);
      ObjectNode source =
          definition
              .putObject("sources")
              .putObject("north")
              .put("view", "SELECT order_id, status, lines FROM orders")
              .put("mode", "live");
      source
          .putObject("store")
          .put("type", "postgresql")
          .set("options", Json.MAPPER.valueToTree(databases.getServer().getStoreOptions("north")));
      databases.execute(
          "north",
          """
          CREATE TABLE orders (order_id bigint PRIMARY KEY, status text);
          CREATE TABLE lines (order_id bigint, number int, depot text, quantity int, PRIMARY KEY (order_id, number));
          INSERT INTO orders VALUES (1, 'OPEN'), (4, 'OPEN'); INSERT INTO lines VALUES (1, 1, 'N', 1), (2, 1, 'N', 2), (4, 1, 'N', 4)""");
      try (LocalFederation federation = LocalFederation.start(definition, List.of(), 1)) {
        LiveCluster cluster = new LiveCluster(databases, federation);
        cluster.waitUntilState("north", "streaming");
        databases.execute(
            "north",
            "INSERT INTO lines VALUES (3, 1, 'N', 3); DELETE FROM orders WHERE order_id = 4");
        assertLinesOfExistingOrders(cluster, 1, 1);
        databases.execute("north", "INSERT INTO orders SELECT generate_series(2, 4), 'OPEN'");
        assertLinesOfExistingOrders(cluster, 4, 10);
      }
    }
  }

  private static void assertLinesOfExistingOrders(
      LiveCluster cluster, int orderCount, int quantity) {
    assertThat(readOrders(cluster)).hasSize(orderCount);
    for (boolean usesViews : List.of(true, false)) {
      Map.of(
              "SELECT count(*) AS n FROM orders", orderCount,
              "SELECT count(*) AS n FROM orders o WHERE EXISTS (SELECT 1 FROM o.lines l WHERE l.depot = 'N')",
                  orderCount,
              "SELECT sum(quantity) AS n FROM lines", quantity)
          .forEach(
              (sql, expected) ->
                  assertThat(
                          cluster
                              .getClient()
                              .sendQuery(
                                  LiveCluster.createCurrentQuery(sql).put("use_views", usesViews))
                              .getColumn("n"))
                      .as(sql)
                      .containsExactly(expected.toString()));
    }
  }

  /** Asserts that the view and the sources agree. */
  private static JsonNode readOrders(LiveCluster cluster) {
    ObjectNode query = LiveCluster.createCurrentQuery("SELECT * FROM orders");
    JsonNode rows = cluster.getClient().sendQuery(query).requireSuccess().path("rows");
    assertThat(
            cluster
                .getClient()
                .sendQuery(query.put("use_views", false))
                .requireSuccess()
                .path("rows"))
        .isEqualTo(rows);
    return rows;
  }
}

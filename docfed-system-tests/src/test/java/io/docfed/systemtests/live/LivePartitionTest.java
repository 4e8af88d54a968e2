package io.docfed.systemtests.live;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A live partition beside a managed one. */
class LivePartitionTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {order_id: BIGINT}
      fields: {region: VARCHAR, total: BIGINT}
      collections:
        lines: {number: INTEGER, product: VARCHAR}
      sources:
        stock: {view: "SELECT order_id, lines FROM orders", mode: live, store: {type: postgresql}}
        east: {view: "SELECT order_id, region, total FROM orders WHERE region = 'E'", mode: live, store: {type: postgresql}}
        west: {view: "SELECT order_id, region, total FROM orders WHERE region = 'W'"}
      """;
  private static final String TABLE =
      "CREATE TABLE orders (order_id bigint PRIMARY KEY, region text DEFAULT 'E', total bigint)";
  private static final String ORDER = "{\"order_id\": %d, \"region\": \"W\", \"total\": 1}";

  private static ObjectNode definition;
  private static LiveCluster cluster;
  private static ApiClient client;
  private static String databaseName = "postgres";

  @BeforeAll
  static void startCluster() throws Exception {
    OrderDatabases databases = OrderDatabases.start();
    databases.execute(databaseName, TABLE);
    definition = (ObjectNode) new YAMLMapper().readTree(FEDERATION);
    definition
        .withObject("/sources/east/store")
        .set(
            "options",
            Json.MAPPER.valueToTree(databases.getServer().getStoreOptions(databaseName)));
    definition
        .withObject("/sources/stock/store")
        .set("options", Json.MAPPER.valueToTree(databases.getServer().getStoreOptions("stock")));
    cluster = new LiveCluster(databases, LocalFederation.start(definition, List.of(), 1));
    cluster.waitUntilState("east", "streaming");
    cluster.waitUntilState("stock", "streaming");
    client = cluster.getClient();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void importRefusesTheIdOfAnInvalidRow() throws Exception {
    cluster.execute(databaseName, "INSERT INTO orders (order_id) VALUES (1)");
    cluster
        .queryCurrent("SELECT * FROM orders WHERE order_id = 1")
        .requireError(502, "SOURCE_ERROR");

    assertThat(
            client.sendPost("/v1/imports", ORDER.formatted(1)).requireError(409, "ALREADY_EXISTS"))
        .contains("source east");
  }

  @Test
  void dropGivesASharedIdToTheLivePartition() throws Exception {
    client.sendPost("/v1/imports", ORDER.formatted(502)).requireSuccess();
    cluster.execute(databaseName, "INSERT INTO orders VALUES (502, 'E', 7)");
    cluster
        .queryCurrent("SELECT * FROM orders WHERE order_id = 502")
        .requireError(502, "SOURCE_ERROR");

    client.sendAmendment("orders", 502, Json.parse("{\"drop\": true}")).requireSuccess();

    Polling.waitUntil(
        "east holds the id",
        () -> client.getDocument("orders", 502).body().path("total").asInt() == 7);
  }

  @Test
  void anotherDatabaseEndsTheSlotOfTheEarlierOne() throws Exception {
    cluster.execute("postgres", "CREATE DATABASE moved");
    cluster.execute("moved", TABLE);
    databaseName = "moved";
    definition
        .withObject("/sources/east/store/options")
        .put("url", cluster.databases().getServer().getUrl(databaseName));

    cluster.federation().applyDefinition(definition);

    Polling.waitUntil(
        "only the new database has a slot",
        () ->
            cluster
                .databases()
                .queryStrings(
                    "postgres",
                    "SELECT database FROM pg_replication_slots WHERE database <> 'stock'")
                .equals(List.of("moved")));
    cluster.waitUntilState("east", "streaming");
  }
}

package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PostgresServer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An acknowledged import survives the loss of a shard's only replica. */
class ImportCopyTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {total: INTEGER, note: VARCHAR, memo: VARCHAR}
      collections: {lines: {number: INTEGER}}
      sources:
        shop: {view: "SELECT id, total, note, memo FROM orders"}
        warehouse: {view: "SELECT id, lines FROM orders", store: {type: postgresql}}
      """;
  private static final String QUERY = "SELECT * FROM orders ORDER BY id";

  @Test
  void emptyDirectoryAndOlderDatabaseLoadTheImportFromTheLog() throws Exception {
    try (PostgresServer fixture = PostgresServer.start()) {
      var server = fixture.getServer();
      server.execute("postgres", "CREATE DATABASE warehouse");
      server.execute(
          "warehouse", "CREATE TABLE lines (id bigint, number integer, PRIMARY KEY (id, number))");
      server.execute("postgres", "CREATE DATABASE older TEMPLATE warehouse");
      ObjectNode config = (ObjectNode) new YAMLMapper().readTree(FEDERATION);
      config
          .withObject("/sources/warehouse/store")
          .set("options", Json.MAPPER.valueToTree(server.getStoreOptions("warehouse")));
      List<ObjectNode> orders =
          IntStream.range(0, 50).mapToObj(ImportCopyTest::createOrder).toList();
      try (LocalFederation federation = LocalFederation.start(config, orders, 1)) {
        ApiClient client = federation.getClient(0);
        client
            .sendAmendment(
                "orders",
                7,
                Json.parse("{\"set\": {\"total\": 9}, \"upsert\": {\"lines\": [{\"number\": 2}]}}"))
            .requireSuccess();
        JsonNode expected = client.sendQuery(QUERY).requireSuccess().get("rows");

        federation.eraseNode("shop-s0-r0");
        federation.stopSource("warehouse");
        server.execute("postgres", "DROP DATABASE warehouse WITH (FORCE)");
        server.execute("postgres", "ALTER DATABASE older RENAME TO warehouse");
        federation.startStoppedSources();

        Polling.waitUntil("the sources answer", () -> client.sendQuery(QUERY).status() == 200);
        assertThat(client.sendQuery(QUERY).requireSuccess().get("rows"))
            .hasSize(50)
            .isEqualTo(expected);
      }
    }
  }

  @Test
  void onlyReplicaOfARangeLoadsTheImportIfTheFirstShardHasTwo() throws Exception {
    ObjectNode config =
        (ObjectNode)
            new YAMLMapper()
                .readTree(
                    """
                    document: orders
                    identity: {id: BIGINT}
                    fields: {total: INTEGER}
                    sources:
                      shop:
                        view: SELECT * FROM orders
                        replicas: 2
                        shards: [{shards: 1}, {from: 1000, shards: 1}]
                    """);
    try (LocalFederation federation = LocalFederation.startWithoutSources(config)) {
      federation.restartNodes(config, "shop-s0-r0", "shop-s0-r1", "shop-s1-r0");
      federation.removeNode("shop-s1-r1");
      federation.applyDefinition(config);
      ApiClient client = federation.getClient(0);
      client.waitUntilSourcesAreReachable();
      client
          .sendPost("/v1/imports", "{\"id\": 1, \"total\": 4}\n{\"id\": 2000, \"total\": 5}")
          .requireSuccess();

      federation.eraseNode("shop-s1-r0");
      federation.restartNodes(config, "shop-s1-r0");

      Polling.waitUntil("the source answers", () -> client.sendQuery(QUERY).status() == 200);
      assertThat(client.sendQuery(QUERY).getColumn("total")).containsExactly("4", "5");
    }
  }

  /** The header of order 3 is larger than one chunk of the log. */
  private static ObjectNode createOrder(int id) {
    String text = "x".repeat(id == 3 ? 700_000 : 10_000);
    ObjectNode order =
        Json.createObject().put("id", id).put("total", 1).put("note", text).put("memo", text);
    order.putArray("lines").addObject().put("number", 1);
    return order;
  }
}

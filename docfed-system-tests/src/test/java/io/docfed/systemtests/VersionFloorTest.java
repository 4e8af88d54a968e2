package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PostgresServer;
import io.docfed.systemtests.fixture.Rebaselines;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Rebaselines of shop, while front and a view store the versions. */
class VersionFloorTest {
  private static final String NODE = "shop-s0-r0";
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {region: VARCHAR, total: INTEGER}
      sources:
        shop: {view: "SELECT id, total FROM orders", store: {type: postgresql}}
        front: {view: "SELECT id, region FROM orders"}
      materialized_views:
        regions: {fields: [region]}
      """;
  private static final String VERSIONS =
      "SELECT _version FROM orders WHERE region = 'N' ORDER BY id";

  @AutoClose private final PostgresServer fixture = PostgresServer.start();

  VersionFloorTest() throws Exception {}

  @Test
  void rebaselineOfASourceWithoutVersionsRaisesEveryVersion() throws Exception {
    fixture.getServer().execute("postgres", "CREATE DATABASE shop");
    fixture.getServer().execute("shop", "CREATE TABLE orders (id bigint PRIMARY KEY, total int)");
    ObjectNode config = (ObjectNode) new YAMLMapper().readTree(FEDERATION);
    config
        .withObject("/sources/shop/store")
        .set("options", Json.MAPPER.valueToTree(fixture.getServer().getStoreOptions("shop")));
    List<ObjectNode> orders =
        IntStream.rangeClosed(1, 3)
            .mapToObj(id -> Json.createObject().put("id", id).put("region", "N").put("total", 10))
            .toList();
    try (LocalFederation federation = LocalFederation.start(config, orders, 1)) {
      ApiClient client = federation.getClient(0);
      long firstVersion = readVersion(client, 1);
      long lastVersion =
          amendTotal(client, 2, firstVersion).requireSuccess().get("version").asLong();

      changeAndAdopt(federation, config, 98);
      amendTotal(client, 1, firstVersion).requireError(409, "VERSION_CONFLICT");
      amendTotal(client, 2, lastVersion).requireError(409, "VERSION_CONFLICT");
      long floor = readVersion(client, 1);
      assertThat(floor).isGreaterThan(lastVersion);
      for (long snapshot = lastVersion; snapshot < floor; snapshot++) {
        client
            .sendQuery(
                ApiClient.createQuery("SELECT _version, total FROM orders")
                    .put("snapshot", snapshot))
            .requireError(410, "SNAPSHOT_EXPIRED");
      }
      assertThat(
              client
                  .sendPost(
                      "/v1/amendment-previews", "{\"type\": \"orders\", \"id\": 1, \"drop\": true}")
                  .requireSuccess()
                  .get("version")
                  .asLong())
          .isEqualTo(floor);
      ApiClient belowFloor = client.createUser("below", "officer", "_version < " + floor);
      amendTotal(belowFloor, 1, firstVersion).requireError(404, "NOT_FOUND");
      ApiClient fromFloor = client.createUser("above", "officer", "_version >= " + floor);
      amendTotal(fromFloor, 1, firstVersion).requireError(409, "VERSION_CONFLICT");
      long amended = amendTotal(client, 3, floor).requireSuccess().get("version").asLong();
      amendTotal(client, 3, floor).requireError(409, "VERSION_CONFLICT");

      Polling.waitUntil(
          "the view answers",
          () -> client.sendQuery(VERSIONS).getStrings("/stats/sources_contacted").isEmpty());
      for (boolean usesViews : List.of(true, false)) {
        assertThat(queryNumbers(client, VERSIONS, usesViews))
            .containsExactly(floor, floor, amended);
        assertThat(
                queryNumbers(client, "SELECT id FROM orders WHERE _version = " + floor, usesViews))
            .containsExactlyInAnyOrder(1L, 2L);
        assertThat(
                queryNumbers(
                    client, "SELECT count(*) FROM orders WHERE _version < " + floor, usesViews))
            .containsExactly(0L);
        assertThat(queryNumbers(client, "SELECT min(_version) FROM orders", usesViews))
            .containsExactly(floor);
        assertThat(queryNumbers(client, "SELECT count(*) FROM orders GROUP BY _version", usesViews))
            .containsExactlyInAnyOrder(2L, 1L);
        assertThat(
                queryNumbers(
                    client, "SELECT id FROM orders ORDER BY _version, id DESC LIMIT 1", usesViews))
            .containsExactly(2L);
      }

      federation.restartNode(NODE);
      Polling.waitUntil("the node answers", () -> client.getDocument("orders", 1).status() == 200);
      assertThat(readVersion(client, 1)).isEqualTo(floor);

      changeAndAdopt(federation, config, 99);
      amendTotal(client, 1, floor).requireError(409, "VERSION_CONFLICT");
      amendTotal(client, 1, readVersion(client, 1)).requireSuccess();
    }
  }

  private void changeAndAdopt(LocalFederation federation, ObjectNode config, int total)
      throws Exception {
    ApiClient client = federation.getClient(0);
    federation.eraseNode(NODE);
    fixture
        .getServer()
        .execute(
            "shop",
            "DROP SCHEMA docfed CASCADE; UPDATE orders SET total = %d WHERE id = 1"
                .formatted(total));
    Polling.waitUntil("the node is down", () -> getStatus(client).toString().contains("\"down\""));
    federation.startNode(NODE, config);
    Polling.waitUntil(
        "the node refuses its database",
        () -> getStatus(client).toString().contains("docfed source rebaseline"));
    new Rebaselines(federation, config).acceptAndRestart(NODE);
    client.waitUntilSourcesAreReachable();
    assertThat(queryNumbers(client, "SELECT total FROM orders WHERE id = 1", true))
        .containsExactly((long) total);
  }

  private static JsonNode getStatus(ApiClient client) {
    return client
        .sendGet("/v1/cluster")
        .requireSuccess()
        .get("source_nodes")
        .valueStream()
        .filter(node -> node.toString().contains(NODE))
        .findFirst()
        .orElseThrow();
  }

  private static long readVersion(ApiClient client, int id) {
    return client.getDocument("orders", id).requireSuccess().get("_version").asLong();
  }

  private static ApiResponse amendTotal(ApiClient client, int id, long expectedVersion) {
    ObjectNode changes = Json.createObject().put("expected_version", expectedVersion);
    changes.putObject("set").put("total", 11);
    return client.sendAmendment("orders", id, changes);
  }

  /** Returns the values of the query's only column. */
  private static List<Long> queryNumbers(ApiClient client, String sql, boolean usesViews) {
    return client.fetchAllPages(ApiClient.createQuery(sql).put("use_views", usesViews)).stream()
        .flatMap(page -> page.requireSuccess().get("rows").valueStream())
        .map(row -> row.elements().next().asLong())
        .toList();
  }
}

package io.docfed.systemtests.live;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/** A federation in this process over {@link OrderDatabases}. */
record LiveCluster(OrderDatabases databases, LocalFederation federation) implements AutoCloseable {
  static final String ALL_ORDERS =
      "SELECT order_id, region, status, total, placed_at, remark, o.tags, o.lines FROM orders o ORDER BY order_id";

  /** Takes the ownership of the databases, and returns once the sources have been loaded. */
  static LiveCluster start(OrderDatabases databases, ObjectNode definition) throws Exception {
    try {
      LiveCluster cluster =
          new LiveCluster(databases, LocalFederation.start(definition, List.of(), 1));
      OrderDatabases.NAMES.forEach(name -> cluster.waitUntilState(name, "streaming"));
      return cluster;
    } catch (Exception | AssertionError e) {
      databases.close();
      throw e;
    }
  }

  static LiveCluster start() throws Exception {
    OrderDatabases databases = OrderDatabases.start();
    return start(databases, databases.createFederation());
  }

  ApiClient getClient() {
    return federation.getClient(0);
  }

  /** Connects to the mediator by the PostgreSQL protocol. */
  Connection openConnection() throws SQLException {
    ClusterFile file = federation.getClusterFile();
    return DriverManager.getConnection(
        "jdbc:postgresql://" + file.getNodes("mediator").getFirst().formatAddress(2) + "/docfed",
        "admin",
        file.token());
  }

  void execute(String database, String sql) throws SQLException, IOException {
    databases.execute(database, sql);
  }

  static ObjectNode createCurrentQuery(String sql) {
    return ApiClient.createQuery(sql).put("freshness", "current").put("page_size", 100_000);
  }

  ApiResponse queryCurrent(String sql) {
    return getClient().sendQuery(createCurrentQuery(sql));
  }

  static List<JsonNode> listStatuses(ApiClient client) {
    return client
        .sendGet("/v1/cluster")
        .requireSuccess()
        .path("live_sources")
        .valueStream()
        .toList();
  }

  JsonNode fetchStatus(String source) {
    return listStatuses(getClient()).stream()
        .filter(status -> status.path("source").asText().equals(source))
        .findFirst()
        .orElseGet(Json::createObject);
  }

  void waitUntilState(String source, String state) {
    Polling.waitUntilNoFailure(
        source + " is " + state,
        () -> {
          JsonNode status = fetchStatus(source);
          return status.path("state").asText().equals(state) ? null : status.toString();
        });
  }

  /** Returns the first response to the query whose status is not 503. */
  ApiResponse awaitAnswer(ObjectNode query) {
    AtomicReference<ApiResponse> response = new AtomicReference<>();
    Polling.waitUntilNoFailure(
        "the sources answer",
        () -> {
          response.set(getClient().sendQuery(query));
          return response.get().status() == 503 ? response.get().body().toString() : null;
        });
    return response.get();
  }

  /**
   * Asserts that the first answer for current data equals the databases, with and without views.
   */
  void assertMirrorsEqualDatabases() throws SQLException, IOException {
    List<JsonNode> expected = databases.readOrders();
    for (boolean usesViews : List.of(true, false)) {
      JsonNode rows =
          awaitAnswer(createCurrentQuery(ALL_ORDERS).put("use_views", usesViews))
              .requireSuccess()
              .path("rows");
      for (int i = 0; i < Math.max(rows.size(), expected.size()); i++) {
        JsonNode order = i < expected.size() ? expected.get(i) : Json.createObject();
        assertThat(Json.areEqual(rows.path(i), order))
            .as("expected %s%nbut got %s%nwith use_views %s", order, rows.path(i), usesViews)
            .isTrue();
      }
    }
  }

  @Override
  public void close() throws IOException {
    try (databases) {
      federation.close();
    }
  }
}

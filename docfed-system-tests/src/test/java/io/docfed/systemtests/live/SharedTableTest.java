package io.docfed.systemtests.live;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.store.postgresql.table.Sql;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two live sources partition one table. */
class SharedTableTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {port: VARCHAR}
      sources:
        west: {view: "SELECT id, port FROM orders WHERE port = 'W'", mode: live, max_staleness: 1h}
        east: {view: "SELECT id, port FROM orders WHERE port = 'E'", mode: live, max_staleness: 1h}
      """;

  @Test
  void aMovedDocumentIsNeverAbsentWhileItsTargetLags() throws Exception {
    try (OrderDatabases databases = OrderDatabases.start()) {
      ObjectNode definition = (ObjectNode) new YAMLMapper().readTree(FEDERATION);
      for (String name : List.of("west", "east")) {
        definition
            .withObject("/sources/" + name + "/store")
            .put("type", "postgresql")
            .set(
                "options",
                Json.MAPPER.valueToTree(databases.getServer().getStoreOptions("postgres")));
      }
      databases.execute(
          "postgres",
          "CREATE TABLE orders (id bigint PRIMARY KEY, port text NOT NULL); INSERT INTO orders VALUES (1, 'W'), (2, 'W')");
      try (LocalFederation federation = LocalFederation.start(definition, List.of(), 1)) {
        LiveCluster cluster = new LiveCluster(databases, federation);
        List.of("west", "east").forEach(name -> cluster.waitUntilState(name, "streaming"));
        ApiClient client = cluster.getClient();
        long senderId;
        try (Connection connection = databases.getServer().connect("postgres")) {
          senderId =
              Sql.of(
                      "SELECT active_pid::bigint FROM pg_replication_slots WHERE slot_name LIKE '%east%'")
                  .queryLong(connection);
        }

        Commands.sendSignal(senderId, "STOP");
        try {
          databases.execute(
              "postgres", "UPDATE orders SET port = CASE id WHEN 1 THEN 'E' ELSE 'closed' END");
          Polling.waitUntil(
              "west has committed", () -> client.getDocument("orders", 2).status() == 404);
          assertThat(client.getDocument("orders", 1).requireError(502, "SOURCE_ERROR"))
              .contains("moved to another source");
          client.sendQuery("SELECT count(*) FROM orders").requireError(502, "SOURCE_ERROR");
        } finally {
          Commands.sendSignal(senderId, "CONT");
        }

        Polling.waitUntil(
            "east has the document",
            () -> {
              ApiResponse response = client.getDocument("orders", 1);
              assertThat(response.status()).isNotEqualTo(404);
              return response.body().path("port").asText().equals("E");
            });
      }
    }
  }
}

package io.docfed.systemtests.legacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.PostgresServer;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The definition follows what the owner of a read-only source does to its columns. */
class OwnerSchemaChangeTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {total: "DECIMAL(10,2)", weight: INTEGER, carrier: VARCHAR}
      collections:
        fees: {n: INTEGER, amount: "DECIMAL(10,2)"}
      sources:
        port: {view: "SELECT id, total, weight, carrier FROM orders", read_only: true, store: {type: postgresql}}
        office: {view: "SELECT id, fees FROM orders"}
      """;

  @AutoClose private final PostgresServer fixture = PostgresServer.start();

  OwnerSchemaChangeTest() throws Exception {}

  @Test
  void followsALargerScaleAnotherTypeAndANullableColumn() throws Exception {
    LocalPostgres server = fixture.getServer();
    server.execute("postgres", "CREATE DATABASE port");
    server.execute(
        "port",
        "CREATE TABLE orders (id bigint PRIMARY KEY, total numeric(10,2) NOT NULL, weight int NOT NULL, carrier text NOT NULL); INSERT INTO orders VALUES (1, 1.25, 7, 'C1')");
    ObjectNode definition = (ObjectNode) new YAMLMapper().readTree(FEDERATION);
    definition
        .withObject("/sources/port/store")
        .set("options", Json.MAPPER.valueToTree(server.getStoreOptions("port")));
    try (LocalFederation federation = LocalFederation.start(definition, List.of(), 1)) {
      ApiClient client = federation.getClient(0);
      client
          .sendAmendment(
              "orders", 1, Json.parse("{\"insert\": {\"fees\": [{\"n\": 1, \"amount\": 2.5}]}}"))
          .requireSuccess();
      String sql =
          "SELECT concat_ws(' ', total, weight, carrier) AS line FROM orders WHERE total > 1.2 ORDER BY id";
      assertThat(client.sendQuery(sql).getColumn("line")).containsExactly("1.25 7 C1");

      server.execute(
          "port",
          "ALTER TABLE orders ALTER total TYPE numeric(12,4), ALTER weight TYPE float8, ALTER carrier DROP NOT NULL; INSERT INTO orders VALUES (2, 1.2001, 0.5, NULL)");
      definition
          .withObject("/fields")
          .put("total", "DECIMAL(12,4)")
          .put("weight", "DOUBLE")
          .put("carrier", "VARCHAR?");
      federation.applyDefinition(definition);
      client.waitUntilSourcesAreReachable();
      assertThat(client.sendQuery(sql).getColumn("line"))
          .containsExactly("1.2500 7 C1", "1.2001 0.5");

      federation.restartNodes(definition, "port-s0-r0", "office-s0-r0");
      client.waitUntilSourcesAreReachable();
      assertThat(
              client
                  .sendQuery("SELECT total + amount AS sum FROM orders JOIN fees USING (id)")
                  .getColumn("sum"))
          .containsExactly("3.75");

      definition.withObject("/collections/fees").put("amount", "DECIMAL(12,4)");
      assertThatThrownBy(() -> federation.applyDefinition(definition))
          .hasMessageContaining("its type cannot change");
    }
  }
}

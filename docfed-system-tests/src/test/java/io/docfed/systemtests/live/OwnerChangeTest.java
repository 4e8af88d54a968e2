package io.docfed.systemtests.live;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.cli.Main;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The owner of a live or managed database alters its columns, or takes it back. */
class OwnerChangeTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {carrier: VARCHAR, total: "DECIMAL(10,2)"}
      sources:
        port: {view: "SELECT id, carrier, total FROM orders", store: {type: postgresql}}
      """;

  @AutoClose private final OrderDatabases databases = OrderDatabases.start();
  private final ObjectNode definition = (ObjectNode) new YAMLMapper().readTree(FEDERATION);

  OwnerChangeTest() throws Exception {
    databases.execute("postgres", "CREATE DATABASE port");
    databases.execute(
        "port",
        """
        CREATE ROLE clerk; CREATE TABLE orders (id bigserial PRIMARY KEY, carrier text NOT NULL, total numeric(10,2) NOT NULL);
        GRANT ALL ON orders, orders_id_seq TO clerk; INSERT INTO orders (carrier, total) VALUES ('C1', 1.25)""");
    definition
        .withObject("/sources/port/store")
        .set("options", Json.MAPPER.valueToTree(databases.getServer().getStoreOptions("port")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followsANullableColumnAndALargerScale(boolean isLive) throws Exception {
    ObjectNode source = definition.withObject("/sources/port");
    if (isLive) {
      source.put("mode", "live").put("amendments", true);
    }
    try (LocalFederation federation = LocalFederation.start(definition, List.of(), 1)) {
      waitUntilLines(federation, "C1 1.25");
      amendOrder(federation, "{\"set\": {\"total\": 2.5}}");
      databases.execute(
          "port",
          "ALTER TABLE orders ALTER carrier DROP NOT NULL, ALTER total TYPE numeric(12,4), ALTER total SET DEFAULT 0");
      definition.withObject("/fields").put("carrier", "VARCHAR?");
      federation.applyDefinition(definition);
      waitUntilLines(federation, "C1 2.50");
      amendOrder(federation, "{\"set\": {\"carrier\": null}}");
      waitUntilLines(federation, "2.50");

      definition.withObject("/fields").put("total", "DECIMAL(12,4)?");
      assertThatThrownBy(() -> federation.applyDefinition(definition))
          .hasMessageContaining("drop the field");
      ObjectNode withoutTotal = definition.deepCopy();
      withoutTotal.withObject("/fields").remove("total");
      withoutTotal.withObject("/sources/port").put("view", "SELECT id, carrier FROM orders");
      federation.applyDefinition(withoutTotal);
      federation.applyDefinition(definition);
      waitUntilLines(federation, "2.5000");
      amendOrder(federation, "{\"set\": {\"total\": 2.5001}}");
      federation.restartNode("port-s0-r0");
      waitUntilLines(federation, "2.5001");
      assertThat(databases.queryStrings("port", "SELECT total FROM orders"))
          .containsExactly("2.5001");
    }
  }

  @Test
  void ownerInsertsAtOnceAfterTheReleaseOfAManagedSource() throws Exception {
    String insert = "SET ROLE clerk; INSERT INTO orders (carrier, total) VALUES ('C3', 3)";
    try (LocalFederation federation = LocalFederation.start(definition, List.of(), 1)) {
      federation
          .getClient(0)
          .sendAmendment(
              "orders",
              2,
              Json.parse("{\"create\": {\"id\": 2, \"carrier\": \"C2\", \"total\": 2}}"))
          .requireSuccess();
      waitUntilLines(federation, "C1 1.25", "C2 2.00");
      assertThat(releaseSource().standardError()).contains("stop that node");
      assertThatThrownBy(() -> databases.execute("port", insert)).hasMessageContaining("docfed");
    }
    releaseSource().requireSuccess();
    databases.execute("port", insert);
    assertThat(databases.queryStrings("port", "SELECT id || carrier FROM orders ORDER BY id"))
        .containsExactly("1C1", "2C2", "3C3");
    assertThat(
            databases.queryStrings(
                "port", "SELECT objid FROM pg_depend WHERE refobjid = to_regnamespace('docfed')"))
        .isEmpty();
    releaseSource().requireSuccess();
  }

  private Commands.Result releaseSource() throws Exception {
    String file =
        ClusterFile.writeYaml(databases.getDirectory().resolve("federation.yaml"), definition)
            .toString();
    return Commands.runCommand(
        new ProcessBuilder(
            Commands.createJavaCommand(
                List.of("-XX:TieredStopAtLevel=1"),
                Main.class,
                List.of("source", "release", "port", "--config", file))));
  }

  private static void amendOrder(LocalFederation federation, String changes) {
    Polling.waitUntilNoFailure(
        "the amendment commits",
        () -> {
          ApiResponse response =
              federation.getClient(0).sendAmendment("orders", 1, Json.parse(changes));
          return response.status() == 200 ? null : response.body().toString();
        });
  }

  private static void waitUntilLines(LocalFederation federation, String... expectedLines) {
    Polling.waitUntilNoFailure(
        "the source answers",
        () -> {
          ApiResponse response =
              federation
                  .getClient(0)
                  .sendQuery(
                      LiveCluster.createCurrentQuery(
                          "SELECT concat_ws(' ', carrier, total) AS line FROM orders ORDER BY id"));
          if (response.status() == 503) {
            return response.body().toString();
          }
          assertThat(response.getColumn("line")).containsExactly(expectedLines);
          return null;
        });
  }
}

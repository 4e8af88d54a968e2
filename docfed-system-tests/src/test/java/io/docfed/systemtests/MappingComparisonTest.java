package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PostgresServer;
import io.docfed.systemtests.fixture.RegionDatabases;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A node's comparison of an edited mapping with the one that has written its database. */
class MappingComparisonTest {
  private static final String NODE = "north-s0-r0";
  private static final String FIELDS_PATH = "/sources/north/store/options/mapping/orders/fields";

  @AutoClose private final PostgresServer fixture = PostgresServer.start();
  private final LocalPostgres server = fixture.getServer();
  private final ObjectNode original = RegionDatabases.createDatabases(server);

  MappingComparisonTest() throws Exception {
    original.withObject("/sources").remove("south");
  }

  @Test
  void comparesAReplacedConstantIfAColumnIsRenamedToo() throws Exception {
    ObjectNode edited = original.deepCopy();
    edited.withObject(FIELDS_PATH).put("reference", "code");
    original.withObject(FIELDS_PATH + "/region").put("constant", "N");
    for (ObjectNode config : List.of(original, edited)) {
      config
          .withObject("/sources/north")
          .put("view", "SELECT id, region, reference, lines FROM orders");
    }
    server.execute("north", "UPDATE orders SET region = 'S' WHERE id = 2");
    try (LocalFederation federation = LocalFederation.startBeforeEdit(original, edited, 1)) {
      federation.stopNode(NODE);
      server.execute("north", "ALTER TABLE orders RENAME reference TO code");
      federation.startNode(NODE, edited);
      assertThatThrownBy(() -> federation.applyDefinition(edited))
          .hasMessageContaining("changes the rows of orders");

      updateOrders("region = 'N'");
      federation.applyDefinition(edited);
      assertThat(queryColumn(federation, "region")).containsExactly("N", "N", "N", "N");
    }
  }

  @Test
  void nodeThatMissedTheValidationRepeatsARefusedComparison() throws Exception {
    ObjectNode edited = original.deepCopy();
    edited.withObject(FIELDS_PATH).put("reference", "code");
    server.execute("north", "ALTER TABLE orders ADD code text NOT NULL DEFAULT ''");
    try (LocalFederation federation = LocalFederation.startBeforeEdit(original, edited, 1)) {
      federation.commitDefinition(edited);
      waitForRefusal(federation);

      updateOrders("code = reference");
      assertThat(queryColumn(federation, "reference")).containsExactly("1", "2", "3", "4");
    }
  }

  private void updateOrders(String assignment) throws Exception {
    server.execute(
        "north",
        "BEGIN; ALTER TABLE orders DISABLE TRIGGER USER; UPDATE orders SET %s; ALTER TABLE orders ENABLE TRIGGER USER; COMMIT"
            .formatted(assignment));
  }

  private static List<String> queryColumn(LocalFederation federation, String fieldName) {
    federation.getClient(0).waitUntilSourcesAreReachable();
    return federation
        .getClient(0)
        .sendQuery("SELECT " + fieldName + " FROM orders ORDER BY id")
        .getColumn(fieldName);
  }

  private static void waitForRefusal(LocalFederation federation) {
    Polling.waitUntil(
        "the node refuses the mapping",
        () ->
            federation
                .getClient(0)
                .sendGet("/v1/cluster")
                .requireSuccess()
                .toString()
                .contains("changes the rows of orders"));
  }
}

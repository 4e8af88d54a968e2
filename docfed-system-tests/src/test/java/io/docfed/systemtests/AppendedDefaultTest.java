package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PostgresServer;
import io.docfed.systemtests.fixture.RegionDatabases;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A column that was empty when its field was appended, and has got a default since. */
class AppendedDefaultTest {
  private static final String NODE = "north-s0-r0";

  @AutoClose private final PostgresServer fixture = PostgresServer.start();
  private final LocalPostgres server = fixture.getServer();
  private final ObjectNode original = RegionDatabases.createDatabases(server);

  AppendedDefaultTest() throws Exception {
    original.withObject("/sources").remove("south");
    server.execute("north", "TRUNCATE orders; ALTER TABLE orders ADD clerk text");
  }

  @Test
  void replayedRowsThatPrecedeTheFieldStayNull() throws Exception {
    ObjectNode edited = original.deepCopy();
    edited.withObject("/fields").put("clerk", "VARCHAR?");
    edited
        .withObject("/sources/north")
        .put("view", "SELECT id, region, reference, clerk, lines FROM orders WHERE region = 'N'");
    try (LocalFederation federation = LocalFederation.startBeforeEdit(original, edited, 1)) {
      federation.getClusterFile().importDocuments(List.of(createHeader(1).put("id", 1)));
      sendCreate(federation, 2, createHeader(2)).requireSuccess();
      federation.applyDefinition(edited);
      sendCreate(federation, 3, createHeader(3).put("clerk", "bob")).requireSuccess();

      federation.eraseNode(NODE);
      server.execute(
          "north",
          "DROP SCHEMA docfed CASCADE; TRUNCATE orders; ALTER TABLE orders ALTER clerk SET DEFAULT 'ann'");
      federation.restartNode(NODE);
      Polling.waitUntil("the source answers", () -> queryClerks(federation).status() == 200);
      assertThat(queryClerks(federation).getColumn("clerk")).containsExactly("null", "null", "bob");
    }
  }

  private static ObjectNode createHeader(int id) {
    return Json.createObject().put("region", "N").put("reference", "order " + id);
  }

  private static ApiResponse sendCreate(LocalFederation federation, int id, ObjectNode header) {
    return federation
        .getClient(0)
        .sendAmendment("orders", id, Json.createObject().set("create", header));
  }

  private static ApiResponse queryClerks(LocalFederation federation) {
    return federation.getClient(0).sendQuery("SELECT clerk FROM orders ORDER BY id");
  }
}

package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PostgresServer;
import io.docfed.systemtests.fixture.Rebaselines;
import io.docfed.systemtests.fixture.RegionDatabases;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Rows that a managed database brings in after its first adoption. */
class LaterAdoptionTest {
  private static final String NODE = "north-s0-r0";

  @AutoClose private final PostgresServer fixture = PostgresServer.start();
  private final LocalPostgres server = fixture.getServer();
  private final ObjectNode config = RegionDatabases.createDatabases(server);

  LaterAdoptionTest() throws Exception {
    config.withObject("/sources").remove("south");
    server.execute(
        "north",
        "ALTER TABLE orders ADD clerk text DEFAULT 'ann'; CREATE TABLE notes (id bigint, n integer)");
  }

  @Test
  void databaseMustHoldTheValuesOfAppendedFieldsAndCollections() throws Exception {
    ObjectNode original = config.deepCopy();
    config.withObject("/fields").put("clerk", "VARCHAR?");
    config.withObject("/collections/notes").put("n", "INTEGER");
    config
        .withObject("/sources/north")
        .put(
            "view",
            "SELECT id, region, reference, clerk, lines, notes FROM orders WHERE region = 'N'");
    server.execute("postgres", "CREATE DATABASE unadopted TEMPLATE north");
    server.execute("unadopted", "INSERT INTO notes VALUES (1, 1)");
    try (LocalFederation federation = LocalFederation.startBeforeEdit(original, config, 1)) {
      federation.stopSource("north");
      copyDatabase("north", "without_note");
      server.execute("north", "INSERT INTO notes VALUES (1, 1)");
      copyDatabase("north", "complete");
      federation.restartNodes(original, NODE);
      federation.getClient(0).waitUntilSourcesAreReachable();
      amendReference(federation, "new").requireSuccess();
      federation.applyDefinition(config);
      String create = "{\"create\": {\"region\": \"N\", \"reference\": \"5\"}}";
      federation.getClient(0).sendAmendment("orders", 5, Json.parse(create)).requireSuccess();

      startOnDatabase(federation, "without_note");
      waitForStatus(federation, "lacks the values");
      startOnDatabase(federation, "complete");
      assertThat(queryColumn(federation, "clerk"))
          .containsExactly("ann", "ann", "ann", "ann", "null");
      assertThat(queryColumn(federation, "reference")).containsExactly("new", "2", "3", "4", "5");
      startOnDatabase(federation, "unadopted");
      waitForStatus(federation, "no record of their adoption");

      startOnDatabase(federation, "without_note");
      waitForStatus(federation, "lacks the values");
      new Rebaselines(federation, useDatabase("without_note"))
          .acceptAndRestart(NODE)
          .sendRequests(federation.getClient(0));
      assertThat(queryColumn(federation, "reference")).containsExactly("new", "2", "3", "4", "5");
    }
  }

  @Test
  void guardsTheTableOfACollectionOnlyWhileItIsActive() throws Exception {
    ObjectNode original = config.deepCopy();
    config.withObject("/collections/notes").put("n", "INTEGER");
    config
        .withObject("/sources/north")
        .put("view", "SELECT id, region, reference, lines, notes FROM orders WHERE region = 'N'");
    try (LocalFederation federation = LocalFederation.startBeforeEdit(original, config, 1)) {
      ObjectNode invalid = config.deepCopy();
      invalid.withObject("/collections/notes").put("missing", "INTEGER");
      assertThatThrownBy(() -> federation.applyDefinition(invalid)).hasMessageContaining("missing");
      assertThat(tryInsertNote()).isTrue();

      federation.applyDefinition(config);
      assertThat(tryInsertNote()).isFalse();
      federation.stopNode(NODE);
      waitForStatus(federation, "\"down\"");
      federation.revertNode(NODE);
      waitForStatus(federation, "\"ready\"");
      assertThat(tryInsertNote()).isFalse();

      federation.applyDefinition(original);
      Polling.waitUntil("the owner writes to the released table", this::tryInsertNote);
    }
  }

  private boolean tryInsertNote() {
    try {
      server.execute("north", "INSERT INTO notes VALUES (1, 1)");
      return true;
    } catch (SQLException | IOException e) {
      assertThat(e).hasMessageContaining("managed by docfed");
      return false;
    }
  }

  @Test
  void rebaselineReplacesEarlierImportsAndBackups() throws Exception {
    server.execute("north", "ALTER TABLE orders DROP clerk");
    try (LocalFederation federation =
        LocalFederation.start(
            config,
            List.of(Json.parse("{\"id\": 5, \"region\": \"N\", \"reference\": \"5\"}")),
            1)) {
      amendReference(federation, "new").requireSuccess();
      federation
          .getClient(0)
          .sendPost(
              "/v1/amendment-previews",
              "{\"type\": \"orders\", \"id\": 2, \"set\": {\"reference\": \"new\"}}")
          .requireError(400, "INVALID_REQUEST");
      federation.eraseNode(NODE);
      // A restored backup has this marker instead of a checksum.
      copyDatabase("north", "restored");
      server.execute(
          "restored",
          "SET docfed.writer = on; UPDATE docfed.journal SET value = 'copy' WHERE key = 'adopted-checksum'");
      server.execute("north", "DROP SCHEMA docfed CASCADE; INSERT INTO orders VALUES (6, 'N', 6)");
      startOnDatabase(federation, "north");
      waitForStatus(federation, "did not begin with the rows");
      assertThat(new Rebaselines(federation, config).acceptAndRestart(NODE).requests()).isEmpty();
      assertThat(queryColumn(federation, "reference"))
          .containsExactly("new", "2", "3", "4", "5", "6");

      startOnDatabase(federation, "restored");
      waitForStatus(federation, "lacks the rows");
      startOnDatabase(federation, "north");
      assertThat(queryColumn(federation, "reference")).hasSize(6);
    }
  }

  @Test
  void recoveryReasonIsHiddenFromAUserWithAPolicy() throws Exception {
    try (LocalFederation federation = LocalFederation.start(config, List.of(), 1)) {
      ApiClient officer = federation.getClient(0).createUser("bob", "officer", "region = 'N'");
      String reason = "did not begin with the rows";
      federation.eraseNode(NODE);
      server.execute("north", "DROP SCHEMA docfed CASCADE; INSERT INTO orders VALUES (6, 'N', 6)");
      startOnDatabase(federation, "north");
      waitForStatus(federation, reason);
      Polling.waitUntil(
          "an administrator gets the reason",
          () ->
              amendReference(federation, "new")
                  .requireError(503, "SOURCE_UNREACHABLE")
                  .contains(reason));

      assertThat(
              List.of(
                  officer.sendAmendment("orders", 1, Json.parse("{\"drop\": true}")),
                  officer.sendPost(
                      "/v1/amendment-previews",
                      "{\"type\": \"orders\", \"id\": 1, \"drop\": true}"),
                  officer.sendGet("/v1/documents/orders/1/history")))
          .map(response -> response.requireError(503, "SOURCE_UNREACHABLE"))
          .containsOnly("unreachable: north (the request needs a source that cannot serve it now)");
    }
  }

  private void copyDatabase(String from, String to) throws Exception {
    server.execute("postgres", "CREATE DATABASE " + to + " TEMPLATE " + from);
  }

  private void startOnDatabase(LocalFederation federation, String database) throws Exception {
    federation.eraseNode(NODE);
    waitForStatus(federation, "\"down\"");
    federation.startNode(NODE, useDatabase(database));
  }

  private ObjectNode useDatabase(String database) {
    ObjectNode nodeConfig = config.deepCopy();
    nodeConfig
        .withObject("/sources/north/store")
        .set("options", Json.MAPPER.valueToTree(server.getStoreOptions(database)));
    return nodeConfig;
  }

  private static ApiResponse amendReference(LocalFederation federation, String reference) {
    return federation
        .getClient(0)
        .sendAmendment(
            "orders", 1, Json.parse("{\"set\": {\"reference\": \"" + reference + "\"}}"));
  }

  private static List<String> queryColumn(LocalFederation federation, String name) {
    federation.getClient(0).waitUntilSourcesAreReachable();
    return federation
        .getClient(0)
        .sendQuery("SELECT " + name + " FROM orders ORDER BY id")
        .getColumn(name);
  }

  private static void waitForStatus(LocalFederation federation, String text) {
    Polling.waitUntil(
        "the node reports " + text, () -> getStatus(federation).toString().contains(text));
  }

  private static JsonNode getStatus(LocalFederation federation) {
    return federation
        .getClient(0)
        .sendGet("/v1/cluster")
        .requireSuccess()
        .get("source_nodes")
        .get(0);
  }
}

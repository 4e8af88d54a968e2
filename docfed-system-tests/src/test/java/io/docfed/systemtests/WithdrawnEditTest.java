package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PostgresServer;
import io.docfed.systemtests.fixture.Rebaselines;
import io.docfed.systemtests.fixture.RegionDatabases;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Going back to the earlier federation file after some nodes have acted on an edit. */
class WithdrawnEditTest {
  private static final String FIRST = "north-s0-r0";
  private static final String SECOND = "north-s1-r0";
  private static final String MEDIATOR = "mediator-1";
  private static final String MAPPING = "/sources/north/store/options/mapping";

  @AutoClose private final PostgresServer fixture = PostgresServer.start();
  private final LocalPostgres server = fixture.getServer();
  private final ObjectNode original = RegionDatabases.createDatabases(server);

  WithdrawnEditTest() throws Exception {
    original.withObject("/sources").remove("south");
  }

  @Test
  void keepsAmendmentsThatAPendingMappingHasWritten() throws Exception {
    ObjectNode edited = createRemappingEdit();
    try (LocalFederation federation = LocalFederation.startBeforeEdit(original, edited, 1)) {
      federation.restartNodes(edited, FIRST);
      federation.restartNodes(original, FIRST);
      assertThat(queryReferences(federation)).containsExactly("1", "2", "3", "4");

      federation.restartNodes(edited, FIRST);
      amendFirstReference(federation);

      federation.startNode(FIRST, original);
      waitForStatus(federation, 0, "the mapping of an unfinished edit");
      federation.restartNodes(edited, FIRST);
      assertThat(queryReferences(federation)).containsExactly("new", "2", "3", "4");

      // The database has the pending mapping if the directory is lost.
      federation.revertNode(FIRST);
      waitForStatus(federation, 0, "the mapping of an unfinished edit");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP clerk", "DROP clerk, DROP code"})
  void refusesTheEarlierMappingAfterTheOwnerDropsNewColumns(String drops) throws Exception {
    ObjectNode edited = createRemappingEdit();
    try (LocalFederation federation = LocalFederation.startBeforeEdit(original, edited, 1)) {
      federation.restartNodes(edited, FIRST);
      amendFirstReference(federation);
      federation.eraseNode(FIRST);
      server.execute("north", "ALTER TABLE orders " + drops);
      federation.startNode(FIRST, original);
      waitForStatus(federation, 0, "the mapping of an unfinished edit");
    }
  }

  @Test
  void returnsFromAnEditThatFollowedARenameAndAppendedAField() throws Exception {
    ObjectNode edited = createRemappingEdit();
    edited.withObject(MAPPING + "/orders/fields").put("reference", "renamed");
    server.execute("north", "UPDATE orders SET clerk = 'c'");
    try (LocalFederation federation = LocalFederation.startBeforeEdit(original, edited, 1)) {
      federation.stopNode(FIRST);
      server.execute("north", "ALTER TABLE orders RENAME reference TO renamed");
      federation.restartNodes(edited, FIRST);
      amendFirstReference(federation);

      federation.stopNode(FIRST);
      server.execute("north", "ALTER TABLE orders RENAME renamed TO reference");
      federation.restartNodes(original, FIRST);
      assertThat(queryReferences(federation)).containsExactly("new", "2", "3", "4");
    }
  }

  @Test
  void servesThePendingMappingAfterAnEmptiedNodeWasRefused() throws Exception {
    ObjectNode edited = createRemappingEdit();
    try (LocalFederation federation = LocalFederation.startBeforeEdit(original, edited, 1)) {
      federation.restartNodes(edited, FIRST);
      amendFirstReference(federation);
      federation.eraseNode(FIRST);
      federation.startNode(FIRST, original);
      waitForStatus(federation, 0, "the mapping of an unfinished edit");
      federation.restartNodes(edited, FIRST);
      assertThat(queryReferences(federation)).containsExactly("new", "2", "3", "4");
    }
  }

  @Test
  void comparesARestoredDatabaseWithTheMappingThatWroteIt() throws Exception {
    ObjectNode edited = createRemappingEdit();
    try (LocalFederation federation = LocalFederation.startBeforeEdit(original, edited, 1)) {
      federation.stopNode(FIRST);
      server.execute("postgres", "CREATE DATABASE dump0 TEMPLATE north");
      federation.restartNodes(edited, FIRST);
      amendFirstReference(federation);
      // The dump replays the amendment into the earlier column, which outdates its other one.
      federation.restartNodes(withDatabases(original, "dump"), FIRST);
      assertThat(queryReferences(federation)).containsExactly("new", "2", "3", "4");

      federation.restartNodes(edited, FIRST, MEDIATOR);
      Polling.waitUntil(
          "the edit takes effect",
          () -> sendAmendment(federation, 2, "{\"set\": {\"clerk\": \"c\"}}").status() == 200);
      federation.startNode(FIRST, withDatabases(edited, "dump"));
      waitForStatus(federation, 0, "restore a later one");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebaselineWithEitherMappingExportsTheAmendmentsOfEveryShard(boolean isWithdrawn)
      throws Exception {
    server.execute(
        "south",
        "ALTER TABLE orders ADD code text DEFAULT 'unset', ALTER reference SET DEFAULT gen_random_uuid()");
    var _ = createShardedEdit();
    ObjectNode edited = original.deepCopy();
    edited.withObject(MAPPING + "/orders/fields").put("reference", "code");
    try (LocalFederation federation = LocalFederation.startBeforeEdit(original, edited, 1)) {
      federation.restartNodes(edited, FIRST);
      List<String> expected = new ArrayList<>();
      for (long id = 1;
          !hasRows("north0", "TABLE orders") || !hasRows("north1", "TABLE orders");
          id += 100_003) {
        commitAmendment(federation, id, "{'create': {'region': 'N', 'reference': 'old'}}");
        commitAmendment(federation, id, "{'set': {'reference': '" + id + "'}}");
        expected.add(Long.toString(id));
        assertThat(queryReferences(federation)).isEqualTo(expected);
      }

      ObjectNode chosen = isWithdrawn ? original : edited;
      federation.startNode(isWithdrawn ? FIRST : SECOND, chosen);
      waitForStatus(federation, isWithdrawn ? 0 : 1, "docfed source rebaseline");
      federation.stopSource("north");
      Rebaselines rebaselines = new Rebaselines(federation, chosen);
      Rebaselines.Result first = rebaselines.acceptAndRestart(FIRST);
      if (!isWithdrawn) {
        federation.startNode(SECOND, chosen);
        waitForStatus(federation, 1, "docfed source rebaseline");
      }
      rebaselines.acceptAndRestart(SECOND).sendRequests(federation.getClient(0));
      first.sendRequests(federation.getClient(0));
      assertThat(queryReferences(federation)).isEqualTo(expected);
    }
  }

  @Test
  void anotherColumnListsTheLastValuesThatItLacks() throws Exception {
    server.execute(
        "north",
        "ALTER TABLE orders ADD code text UNIQUE CONSTRAINT no_new CHECK (code <> 'new'); UPDATE orders SET code = CASE id WHEN 4 THEN 'owner' ELSE reference END");
    ObjectNode edited = original.deepCopy();
    edited.withObject(MAPPING + "/orders/fields").put("reference", "code");
    try (LocalFederation federation = LocalFederation.startBeforeEdit(original, edited, 1)) {
      commitAmendment(federation, 1, "{'set': {'reference': 'temporary'}}");
      commitAmendment(federation, 2, "{'set': {'reference': '1'}}");
      commitAmendment(federation, 1, "{'set': {'reference': '2'}}");
      commitAmendment(federation, 3, "{'set': {'reference': 'new'}}");
      assertThat(queryReferences(federation)).containsExactly("2", "1", "new", "4");

      Rebaselines.Result result = new Rebaselines(federation, edited).acceptAndRestart(FIRST);

      assertThat(queryReferences(federation)).containsExactly("1", "2", "3", "owner");
      assertThat(result.requests())
          .map(request -> Json.parse(request).at("/set/reference").asText())
          .containsExactly("1", "2", "new");
    }
  }

  private static void commitAmendment(LocalFederation federation, long id, String body) {
    federation.getClient(0).waitUntilSourcesAreReachable();
    sendAmendment(federation, id, body.replace('\'', '"')).requireSuccess();
  }

  /** Maps reference to an equal column. The appended field keeps the edit pending. */
  private ObjectNode createRemappingEdit() throws Exception {
    server.execute(
        "north",
        "ALTER TABLE orders ADD clerk text, ADD code text; UPDATE orders SET code = reference");
    ObjectNode edited = original.deepCopy();
    edited
        .withObject("/sources/north/store/options/mapping/orders/fields")
        .put("reference", "code");
    edited.withObject("/fields").put("clerk", "VARCHAR?");
    edited
        .withObject("/sources/north")
        .put("view", "SELECT id, region, reference, clerk, lines FROM orders WHERE region = 'N'");
    return edited;
  }

  private static void amendFirstReference(LocalFederation federation) {
    Polling.waitUntil(
        "an outdated mediator amends",
        () -> sendAmendment(federation, 1, "{\"set\": {\"reference\": \"new\"}}").status() == 200);
    assertThat(queryReferences(federation)).containsExactly("new", "2", "3", "4");
  }

  @Test
  void forgetsTheChecksumsOfAWithdrawnEdit() throws Exception {
    ObjectNode edited = createShardedEdit();
    try (LocalFederation federation = LocalFederation.startBeforeEdit(original, edited, 1)) {
      long documentId = createDocumentInFirstShard(federation);
      server.execute("north0", "INSERT INTO notes VALUES (" + documentId + ", 1)");
      federation.restartNodes(edited, FIRST, SECOND);
      waitForStatus(federation, 1, "after the restart of mediator-1");
      try (Connection owner = server.connect("north1");
          Statement statement = owner.createStatement()) {
        statement.execute("BEGIN; LOCK notes");
        String position = readFirstPosition();
        federation.restartNode(MEDIATOR);
        federation
            .getClusterFile()
            .waitUntilReady(federation.getClusterFile().getNodes("mediator"), () -> {});
        Polling.waitUntil(
            "the first shard applies its checksum", () -> !readFirstPosition().equals(position));
        waitForRows("north1", "SELECT FROM pg_locks WHERE NOT granted");
        federation.revertNode(FIRST);
        waitForRows(
            "north0",
            "SELECT WHERE NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'notes'::regclass)");
      }
      // The second shard ends its scan now, and must not record the edit.
      waitForStatus(federation, 1, "after the restart of " + FIRST);

      federation.stopNode(FIRST);
      server.execute("postgres", "CREATE DATABASE stale0 TEMPLATE north0");
      server.execute("north0", "UPDATE notes SET n = 2");
      federation.restartNodes(edited, FIRST);
      Polling.waitUntil(
          "the edit takes effect",
          () ->
              sendAmendment(federation, documentId, "{\"insert\": {\"notes\": [{\"n\": 3}]}}")
                      .status()
                  == 200);

      federation.eraseNode(FIRST);
      federation.startNode(FIRST, withDatabases(edited, "stale"));
      waitForStatus(federation, 0, "lacks the values");
    }
  }

  /** Makes original a source with two empty shards, and returns it with the collection notes. */
  private ObjectNode createShardedEdit() throws Exception {
    server.execute("south", "CREATE TABLE notes (id bigint, n integer, PRIMARY KEY (id, n))");
    server.execute("postgres", "CREATE DATABASE north0 TEMPLATE south");
    server.execute("postgres", "CREATE DATABASE north1 TEMPLATE south");
    original.withObject("/sources/north").put("shards", 2);
    original.setAll(withDatabases(original, "north"));
    ObjectNode edited = original.deepCopy();
    edited.withObject("/collections/notes").put("n", "INTEGER");
    edited
        .withObject("/sources/north")
        .put("view", "SELECT id, region, reference, lines, notes FROM orders WHERE region = 'N'");
    return edited;
  }

  private ObjectNode withDatabases(ObjectNode config, String namePrefix) {
    ObjectNode copy = config.deepCopy();
    copy.withObject("/sources/north/store/options")
        .setAll(
            Json.MAPPER.<ObjectNode>valueToTree(server.getStoreOptions(namePrefix + "{shard}")));
    return copy;
  }

  private long createDocumentInFirstShard(LocalFederation federation) {
    for (long id = 1; ; id += 100_003) {
      sendAmendment(
              federation, id, "{\"create\": {\"region\": \"N\", \"reference\": \"" + id + "\"}}")
          .requireSuccess();
      var _ = queryReferences(federation);
      if (hasRows("north0", "TABLE orders")) {
        return id;
      }
    }
  }

  private String readFirstPosition() {
    try (Connection connection = server.connect("north0");
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT position FROM docfed.state")) {
      assertThat(rows.next()).isTrue();
      return rows.getString(1);
    } catch (SQLException | IOException e) {
      throw new AssertionError(e);
    }
  }

  private boolean hasRows(String database, String sql) {
    try (Connection connection = server.connect(database);
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      return rows.next();
    } catch (SQLException | IOException e) {
      throw new AssertionError(e);
    }
  }

  private void waitForRows(String database, String sql) {
    Polling.waitUntil(sql, () -> hasRows(database, sql));
  }

  private static ApiResponse sendAmendment(LocalFederation federation, long id, String body) {
    return federation.getClient(0).sendAmendment("orders", id, Json.parse(body));
  }

  private static List<String> queryReferences(LocalFederation federation) {
    federation.getClient(0).waitUntilSourcesAreReachable();
    return federation
        .getClient(0)
        .sendQuery("SELECT reference FROM orders ORDER BY id")
        .getColumn("reference");
  }

  private static void waitForStatus(LocalFederation federation, int nodeIndex, String text) {
    Polling.waitUntil(
        "the node reports " + text,
        () ->
            federation
                .getClient(0)
                .sendGet("/v1/cluster")
                .requireSuccess()
                .get("source_nodes")
                .get(nodeIndex)
                .toString()
                .contains(text));
  }
}

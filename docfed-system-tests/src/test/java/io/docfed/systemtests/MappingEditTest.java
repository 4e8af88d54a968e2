package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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

/** Changes of a managed database's mapping that are aborted, or followed by their reversal. */
class MappingEditTest {
  private static final String FIRST = "north-s0-r0";
  private static final String SECOND = "north-s1-r0";

  private static final String MAPPING = "/sources/north/store/options/mapping";

  @AutoClose private final PostgresServer fixture = PostgresServer.start();
  private final LocalPostgres server = fixture.getServer();
  private final ObjectNode original = RegionDatabases.createDatabases(server);

  MappingEditTest() throws Exception {
    original.withObject("/sources").remove("south");
  }

  @Test
  void refusesTheEarlierMappingOnceAnAmendmentHasOutdatedItsColumn() throws Exception {
    ObjectNode edited = createRemappingEdit();
    try (LocalFederation federation = LocalFederation.startBeforeEdit(original, edited, 1)) {
      federation.applyDefinition(edited);
      federation.applyDefinition(original);
      assertThat(queryReferences(federation)).containsExactly("1", "2", "3", "4");

      federation.applyDefinition(edited);
      commitAmendment(federation, 1, "{'set': {'reference': 'new'}}");
      assertThatThrownBy(() -> federation.applyDefinition(original))
          .hasMessageContaining("changes the rows of orders");

      // Neither the node's own file nor its directory decides the mapping.
      federation.stopNode(FIRST);
      waitForStatus(federation, 0, "\"down\"");
      federation.revertNode(FIRST);
      waitForStatus(federation, 0, "\"ready\"");
      assertThat(queryReferences(federation)).containsExactly("new", "2", "3", "4");
    }
  }

  @Test
  void shardsNeverWriteWithDifferentMappings() throws Exception {
    server.execute("south", "ALTER TABLE orders ADD code text, ALTER reference DROP NOT NULL");
    original.withObject("/fields").put("reference", "VARCHAR?");
    var _ = createShardedEdit();
    ObjectNode edited = original.deepCopy();
    edited.withObject(MAPPING + "/orders/fields").put("reference", "code");
    try (LocalFederation federation = LocalFederation.startBeforeEdit(original, edited, 1)) {
      federation.restartNodes(edited, FIRST);
      List<String> expected = createOrdersInBothShards(federation);

      assertThatThrownBy(() -> federation.applyDefinition(edited))
          .hasMessageContaining("changes the rows of orders");

      federation.restartNodes(original, FIRST, SECOND);
      assertThat(queryReferences(federation)).isEqualTo(expected);
    }
  }

  /** Returns the references, each of which an amendment has set. */
  private List<String> createOrdersInBothShards(LocalFederation federation) {
    List<String> references = new ArrayList<>();
    for (long id = 1;
        !hasRows("north0", "TABLE orders") || !hasRows("north1", "TABLE orders");
        id += 100_003) {
      commitAmendment(federation, id, "{'create': {'region': 'N', 'reference': 'old'}}");
      commitAmendment(federation, id, "{'set': {'reference': '" + id + "'}}");
      references.add(Long.toString(id));
      assertThat(queryReferences(federation)).isEqualTo(references);
    }
    return references;
  }

  @Test
  void followsARenamedColumnAndItsReversal() throws Exception {
    ObjectNode edited = createRemappingEdit();
    edited.withObject(MAPPING + "/orders/fields").put("reference", "renamed");
    server.execute("north", "UPDATE orders SET clerk = 'c'");
    try (LocalFederation federation = LocalFederation.startBeforeEdit(original, edited, 1)) {
      federation.stopNode(FIRST);
      server.execute("north", "ALTER TABLE orders RENAME reference TO renamed");
      federation.startNode(FIRST, edited);
      federation.applyDefinition(edited);
      commitAmendment(federation, 1, "{'set': {'reference': 'new'}}");
      assertThat(queryReferences(federation)).containsExactly("new", "2", "3", "4");

      server.execute("north", "ALTER TABLE orders RENAME renamed TO reference");
      federation.applyDefinition(original);
      assertThat(queryReferences(federation)).containsExactly("new", "2", "3", "4");
    }
  }

  @Test
  void comparesARestoredDatabaseWithTheMappingThatWroteIt() throws Exception {
    ObjectNode edited = createRemappingEdit();
    try (LocalFederation federation = LocalFederation.startBeforeEdit(original, edited, 1)) {
      copyDatabase(federation, "equal0");
      commitAmendment(federation, 1, "{'set': {'reference': 'new'}}");
      var _ = queryReferences(federation);
      copyDatabase(federation, "stale0");
      server.execute("north", "SET docfed.writer = on; UPDATE orders SET code = reference");
      federation.applyDefinition(edited);

      federation.startNode(FIRST, withDatabases(edited, "stale"));
      waitForStatus(federation, 0, "restore a later one");

      federation.restartNodes(withDatabases(edited, "equal"), FIRST);
      assertThat(queryReferences(federation)).containsExactly("new", "2", "3", "4");
    }
  }

  @Test
  void databaseThatMissedAnAmendmentBeforeARemappingCatchesUp() throws Exception {
    ObjectNode edited = createRemappingEdit();
    try (LocalFederation federation = LocalFederation.startBeforeEdit(original, edited, 1)) {
      commitAmendment(federation, 1, "{'set': {'reference': 'new'}}");
      assertThat(queryReferences(federation)).containsExactly("new", "2", "3", "4");
      copyDatabase(federation, "lagging0");
      commitAmendment(federation, 1, "{'set': {'reference': '1'}}");
      federation.applyDefinition(edited);
      commitAmendment(federation, 2, "{'set': {'reference': 'later'}}");

      federation.restartNodes(withDatabases(edited, "lagging"), FIRST);
      assertThat(queryReferences(federation)).containsExactly("1", "later", "3", "4");
    }
  }

  private void copyDatabase(LocalFederation federation, String name) throws Exception {
    federation.stopNode(FIRST);
    server.execute("postgres", "CREATE DATABASE " + name + " TEMPLATE north");
    federation.restartNodes(original, FIRST);
  }

  @Test
  void rebaselineWithAnotherMappingExportsTheAmendmentsOfEveryShard() throws Exception {
    server.execute(
        "south",
        "ALTER TABLE orders ADD code text DEFAULT 'unset', ALTER reference SET DEFAULT gen_random_uuid()");
    var _ = createShardedEdit();
    ObjectNode edited = original.deepCopy();
    edited.withObject(MAPPING + "/orders/fields").put("reference", "code");
    try (LocalFederation federation = LocalFederation.startBeforeEdit(original, edited, 1)) {
      List<String> expected = createOrdersInBothShards(federation);
      federation.stopSource("north");
      Rebaselines rebaselines = new Rebaselines(federation, edited);

      Rebaselines.Result first = rebaselines.acceptAndRestart(FIRST);
      federation.startNode(SECOND, edited);
      waitForStatus(federation, 1, "docfed source rebaseline");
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

  /** Maps reference to an equal column. Also appends a field. */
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

  @Test
  void recordsNoChecksumOfAnAbortedChange() throws Exception {
    ObjectNode edited = createShardedEdit();
    try (LocalFederation federation = LocalFederation.startBeforeEdit(original, edited, 1)) {
      long documentId = createDocumentInFirstShard(federation);
      server.execute("north0", "INSERT INTO notes VALUES (" + documentId + ", 1)");
      server.execute("north1", "ALTER TABLE notes RENAME n TO other");
      assertThatThrownBy(() -> federation.applyDefinition(edited)).hasMessageContaining(SECOND);

      federation.stopNode(FIRST);
      server.execute("postgres", "CREATE DATABASE stale0 TEMPLATE north0");
      server.execute("north0", "UPDATE notes SET n = 2");
      server.execute("north1", "ALTER TABLE notes RENAME other TO n");
      federation.restartNodes(original, FIRST);
      federation.applyDefinition(edited);
      commitAmendment(federation, documentId, "{'insert': {'notes': [{'n': 3}]}}");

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

  private boolean hasRows(String database, String sql) {
    try (Connection connection = server.connect(database);
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      return rows.next();
    } catch (SQLException | IOException e) {
      throw new AssertionError(e);
    }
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

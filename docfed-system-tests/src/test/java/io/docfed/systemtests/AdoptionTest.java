package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.MongoDatabases;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PortRange;
import io.docfed.systemtests.fixture.PostgresServer;
import io.docfed.systemtests.fixture.Rebaselines;
import io.docfed.systemtests.fixture.RegionDatabases;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.bson.Document;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All databases of a managed shard must begin with the same rows. */
class AdoptionTest {
  private static final String FIRST = "north-s0-r0";
  private static final String SECOND = "north-s0-r1";
  private static final String DIFFERENCE = "did not begin with the rows";

  private static final String STALE_UPDATE = "UPDATE orders SET reference = 'old' WHERE id = 2";
  private static final String TRUNCATION = "TRUNCATE orders";

  @AutoClose private final PostgresServer fixture = PostgresServer.start();
  private final LocalPostgres server = fixture.getServer();
  private final ObjectNode config = RegionDatabases.createDatabases(server);
  private int databaseCount;

  AdoptionTest() throws Exception {
    config.withObject("/sources").remove("south");
    config.withObject("/sources/north").put("replicas", 2);
    // An amendment of a unique value would need both replicas.
    server.execute("north", "ALTER TABLE orders DROP CONSTRAINT orders_reference_key");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesStaleDatabaseAndAcceptsEqualOrEmptyOne(boolean isAmended) throws Exception {
    try (LocalFederation federation = LocalFederation.startWithoutSources(config)) {
      startOnCopy(federation, FIRST, "SELECT");
      assertAccepted(federation, FIRST);
      if (isAmended) {
        federation
            .getClient(0)
            .sendAmendment("orders", 1, Json.parse("{\"set\": {\"reference\": \"new\"}}"))
            .requireSuccess();
      }
      List<String> expected = queryOrders(federation).getColumn("reference");

      startOnCopy(federation, SECOND, STALE_UPDATE);
      assertRefused(federation, SECOND);
      startOnCopy(federation, SECOND, "UPDATE orders SET reference = reference WHERE id = 2");
      assertAccepted(federation, SECOND);
      startOnCopy(federation, FIRST, TRUNCATION);
      assertAccepted(federation, FIRST);

      eraseNode(federation, SECOND);
      assertThat(queryOrders(federation).getColumn("reference")).hasSize(4).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {STALE_UPDATE, TRUNCATION})
  void rebaselineReplacesTheRowsOfTheFirstReplica(String change) throws Exception {
    try (LocalFederation federation = LocalFederation.startWithoutSources(config)) {
      startOnCopy(federation, FIRST, change);
      if (change.equals(TRUNCATION)) {
        startOnCopy(federation, SECOND, TRUNCATION);
      }
      assertAccepted(federation, FIRST);
      startOnCopy(federation, SECOND, "SELECT");
      assertRefused(federation, SECOND);

      acceptLastCopy(federation, SECOND);
      waitForState(federation, SECOND, "ready");
      if (change.equals(STALE_UPDATE)) {
        waitForState(federation, FIRST, "recovering");
      }

      startOnCopy(federation, FIRST, TRUNCATION);
      assertAccepted(federation, FIRST);
      eraseNode(federation, SECOND);
      assertThat(queryOrders(federation).getColumn("reference"))
          .containsExactly("1", "2", "3", "4");
    }
  }

  @Test
  void emptyReplicaWaitsForRowsThatAwaitAnotherPartition() throws Exception {
    addSouthPartition();
    try (LocalFederation federation = LocalFederation.startWithoutSources(config)) {
      startOnCopy(federation, SECOND, TRUNCATION);
      assertWaiting(federation, SECOND, FIRST + " does not answer");
      startOnCopy(federation, FIRST, "SELECT");
      assertWaiting(federation, SECOND, FIRST + " has rows");

      federation.startNode("south-s0-r0", config);
      assertAccepted(federation, FIRST);
      assertAccepted(federation, SECOND);
      federation.getClient(0).waitUntilSourcesAreReachable();
      eraseNode(federation, FIRST);
      assertThat(queryOrders(federation).getColumn("reference")).hasSize(4);
    }
  }

  @Test
  void emptyReplicaOfAnAddedSourceWaitsForTheRows() throws Exception {
    addSouthPartition();
    ObjectNode original = config.deepCopy();
    original.withObject("/sources").remove("north");
    ObjectNode settings = Json.createObject();
    settings.putObject("mediator").put("warm_up_ms", 100);
    try (LocalFederation federation =
        LocalFederation.startBeforeEdit(original, config, 1, settings)) {
      startNewNodeOnCopy(federation, SECOND, TRUNCATION);
      startNewNodeOnCopy(federation, FIRST, "SELECT");
      federation.applyDefinition(config);

      assertAccepted(federation, FIRST);
      assertAccepted(federation, SECOND);
      eraseNode(federation, FIRST);
      assertThat(queryOrders(federation).getColumn("reference")).hasSize(4);
    }
  }

  @Test
  void rebaselineAcceptsAnEmptyDatabaseWithoutTheOtherReplica() throws Exception {
    try (LocalFederation federation = LocalFederation.startWithoutSources(config)) {
      startOnCopy(federation, FIRST, TRUNCATION);
      assertWaiting(federation, FIRST, SECOND + " does not answer");
      acceptLastCopy(federation, FIRST);
      assertAccepted(federation, FIRST);
      startOnCopy(federation, SECOND, TRUNCATION);
      assertAccepted(federation, SECOND);
    }
  }

  @Test
  void adoptsAnAppendedCollectionFromTheReplicaThatHasItems() throws Exception {
    server.execute("north", "CREATE TABLE notes (id bigint, n integer, PRIMARY KEY (id, n))");
    try (LocalFederation federation = LocalFederation.startWithoutSources(config)) {
      List<String> nodes = List.of(FIRST, SECOND);
      for (String node : nodes) {
        startOnCopy(federation, node, "SELECT");
        assertAccepted(federation, node);
      }
      // The replica without items finishes its scan first.
      server.execute(
          "copy0", "INSERT INTO notes SELECT 1 + n % 4, n FROM generate_series(1, 200000) n");
      config.withObject("/collections/notes").put("n", "INTEGER");
      config
          .withObject("/sources/north")
          .put("view", "SELECT id, region, reference, lines, notes FROM orders WHERE region = 'N'");
      federation.applyDefinition(config);
      Polling.waitUntil(
          "a replica is refused",
          () ->
              nodes.stream()
                  .anyMatch(node -> getStatus(federation, node).toString().contains("lacks the")));
      assertThat(getStatus(federation, SECOND).toString()).contains("lacks the values");

      startOnCopy(federation, SECOND, TRUNCATION);
      assertAccepted(federation, SECOND);
      eraseNode(federation, FIRST);
      assertThat(
              federation.getClient(0).sendQuery("SELECT count(*) AS c FROM notes").getColumn("c"))
          .containsExactly("200000");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void editTakesEffectIfNoReplicaHasRows(boolean wasReadOnly) throws Exception {
    server.execute("north", "TRUNCATE orders; ALTER TABLE orders ADD clerk text");
    ObjectNode north = config.withObject("/sources/north").put("read_only", wasReadOnly);
    try (LocalFederation federation = LocalFederation.startWithoutSources(config)) {
      startOnCopy(federation, FIRST, "SELECT");
      startOnCopy(federation, SECOND, "SELECT");
      assertAccepted(federation, FIRST);
      assertAccepted(federation, SECOND);

      if (!wasReadOnly) {
        config.withObject("/fields").put("clerk", "VARCHAR?");
        north.put(
            "view", "SELECT id, region, reference, clerk, lines FROM orders WHERE region = 'N'");
      }
      north.put("read_only", false);
      federation.applyDefinition(config);
      JsonNode create = Json.parse("{\"create\": {\"region\": \"N\", \"reference\": \"a\"}}");
      federation.getClient(0).waitUntilSourcesAreReachable();
      federation.getClient(0).sendAmendment("orders", 1, create).requireSuccess();
    }
  }

  private void addSouthPartition() {
    String view = config.at("/sources/north/view").asText();
    config.withObject("/sources/south").put("view", view.replace("'N'", "'S'")).put("replicas", 1);
  }

  private static void assertWaiting(LocalFederation federation, String node, String reason) {
    Polling.waitUntil(
        node + " is ready or reports that " + reason,
        () -> getStatus(federation, node).toString().matches(".*(\"ready\"|" + reason + ").*"));
    assertThat(getStatus(federation, node).get("state").asText()).isEqualTo("recovering");
  }

  @Test
  void emptyReplicaCopiesBeforeItReplaysAnAmendment() throws Exception {
    try (LocalFederation federation = LocalFederation.startWithoutSources(config)) {
      for (String node : List.of(FIRST, SECOND)) {
        startOnCopy(federation, node, TRUNCATION);
      }
      assertAccepted(federation, FIRST);
      assertAccepted(federation, SECOND);
      federation.getClient(0).waitUntilSourcesAreReachable();
      federation
          .getClient(0)
          .sendAmendment(
              "orders", 1, Json.parse("{\"create\": {\"region\": \"N\", \"reference\": \"a\"}}"))
          .requireSuccess();
      federation
          .getClient(0)
          .sendPost("/v1/imports", "{\"id\": 2, \"region\": \"N\", \"reference\": \"b\"}")
          .requireSuccess();
      startOnCopy(federation, SECOND, TRUNCATION);
      assertAccepted(federation, SECOND);
      eraseNode(federation, FIRST);
      assertThat(queryOrders(federation).getColumn("reference")).containsExactly("a", "b");
    }
  }

  /** The log holds the document, and only a checksum of the value that its column had. */
  @ParameterizedTest
  @ValueSource(strings = {"other default", "unmapped data", "both replicas empty"})
  void emptyReplicaGetsTheValuesOfAnAppendedField(String situation) throws Exception {
    server.execute("north", "TRUNCATE orders; ALTER TABLE orders ADD clerk text DEFAULT 'ann'");
    if (situation.equals("unmapped data")) {
      server.execute("north", "ALTER TABLE orders ADD remark text DEFAULT random()");
    }
    try (LocalFederation federation = LocalFederation.startWithoutSources(config)) {

      for (String node : List.of(FIRST, SECOND)) {
        startOnCopy(federation, node, "SELECT");
      }
      assertAccepted(federation, FIRST);
      assertAccepted(federation, SECOND);
      federation.getClient(0).waitUntilSourcesAreReachable();
      JsonNode create = Json.parse("{\"create\": {\"region\": \"N\", \"reference\": \"a\"}}");
      federation.getClient(0).sendAmendment("orders", 1, create).requireSuccess();

      config.withObject("/fields").put("clerk", "VARCHAR?");
      config
          .withObject("/sources/north")
          .put("view", "SELECT id, region, reference, clerk, lines FROM orders WHERE region = 'N'");
      federation.applyDefinition(config);
      federation.getClient(0).sendAmendment("orders", 2, create).requireSuccess();

      if (situation.equals("both replicas empty")) {
        eraseNode(federation, SECOND);
        startOnCopy(federation, FIRST, "SELECT");
      }
      startOnCopy(
          federation,
          SECOND,
          situation.equals("other default")
              ? "ALTER TABLE orders ALTER clerk DROP DEFAULT"
              : "SELECT");
      waitForState(federation, SECOND, "ready");
      eraseNode(federation, FIRST);
      assertThat(
              federation
                  .getClient(0)
                  .sendQuery("SELECT clerk FROM orders ORDER BY id")
                  .getColumn("clerk"))
          .containsExactly("ann", "null");
    }
  }

  @Test
  void addedSourceAdoptsRowsThatWereCorrectedAfterAnIdConflict() throws Exception {
    ObjectNode north = config.withObject("/sources/north").put("replicas", 1);
    config
        .withObject("/sources/south")
        .put("view", north.get("view").asText().replace("'N'", "'S'"));
    ObjectNode original = config.deepCopy();
    original.withObject("/sources").remove("north");
    try (LocalFederation federation = LocalFederation.startBeforeEdit(original, config, 1)) {
      federation.getClient(0).waitUntilSourcesAreReachable();
      federation
          .getClient(0)
          .sendPost("/v1/imports", "{\"id\": 4, \"region\": \"S\", \"reference\": \"south\"}")
          .requireSuccess();
      startNewNodeOnCopy(federation, FIRST, "SELECT");
      assertThatThrownBy(() -> federation.applyDefinition(config)).hasMessageContaining("id 4");

      federation.eraseNode(FIRST);
      startNewNodeOnCopy(federation, FIRST, "UPDATE orders SET id = 5 WHERE id = 4");
      federation.applyDefinition(config);
      waitForState(federation, FIRST, "ready");
      assertThat(queryOrders(federation).getColumn("reference"))
          .containsExactly("1", "2", "3", "south", "4");
    }
  }

  @Test
  void addedShardRefusesStaleDatabaseIfTheFirstShardHasOneReplica() throws Exception {
    config.withObject("/sources/north").put("shards", 2);
    addSouthPartition();
    ObjectNode original = config.deepCopy();
    original.withObject("/sources").remove("north");
    ObjectNode settings = Json.createObject();
    settings.putObject("mediator").put("warm_up_ms", 100);
    String moveToSecondShard = "UPDATE orders SET id = id + 256";
    try (LocalFederation federation =
        LocalFederation.startBeforeEdit(original, config, 1, settings)) {
      federation.removeNode(SECOND);
      startNewNodeOnCopy(federation, FIRST, "SELECT");
      startNewNodeOnCopy(federation, "north-s1-r0", moveToSecondShard);

      startNewNodeOnCopy(federation, "north-s1-r1", STALE_UPDATE + "; " + moveToSecondShard);

      assertThatThrownBy(() -> federation.applyDefinition(config)).hasMessageContaining(DIFFERENCE);
    }
  }

  @Test
  void refusesDifferentCopyOfMongoDatabase(@TempDir Path directory) throws Exception {
    assumeTrue(MongoDatabases.isInstalled(), "MongoDB is not installed");
    try (PortRange ports = PortRange.reserve();
        MongoDatabases mongo = new MongoDatabases(directory, "127.0.0.1", ports.firstPort())) {
      mongo.attachSource(config, "north");
      String first = "{id: 1, region: 'N', reference: 'a'}";
      String second = "{id: 2, region: 'N', reference: 'b'}";
      try (LocalFederation federation = LocalFederation.startWithoutSources(config)) {
        startOnMongo(federation, first, second);
        assertAccepted(federation, FIRST);

        startOnMongo(federation, first, second.replace("'b'", "'old'"));
        assertRefused(federation, FIRST);
        queryOrders(federation).requireError(503, "SOURCE_UNREACHABLE");

        startOnMongo(federation, second, first);
        assertAccepted(federation, FIRST);
        assertThat(queryOrders(federation).getColumn("reference")).containsExactly("a", "b");
      }
    }
  }

  @Test
  void rebaselineOfMongoDatabaseExportsAnAmendment(@TempDir Path directory) throws Exception {
    assumeTrue(MongoDatabases.isInstalled(), "MongoDB is not installed");
    try (PortRange ports = PortRange.reserve();
        MongoDatabases mongo = new MongoDatabases(directory, "127.0.0.1", ports.firstPort())) {
      mongo.attachSource(config, "north");
      String first = "{id: 1, region: 'N', reference: 'a'}";
      try (LocalFederation federation = LocalFederation.startWithoutSources(config)) {
        startOnMongo(federation, first);
        federation.getClient(0).waitUntilSourcesAreReachable();
        federation
            .getClient(0)
            .sendAmendment("orders", 1, Json.parse("{\"set\": {\"reference\": \"new\"}}"))
            .requireSuccess();

        startOnMongo(federation, first, "{id: 2, region: 'N', reference: 'b'}");
        assertRefused(federation, FIRST);
        new Rebaselines(federation, config)
            .acceptAndRestart(FIRST)
            .sendRequests(federation.getClient(0));
        waitForState(federation, FIRST, "ready");
        assertThat(queryOrders(federation).getColumn("reference")).containsExactly("new", "b");
      }
    }
  }

  private void startOnMongo(LocalFederation federation, String... documents) throws Exception {
    eraseNode(federation, FIRST);
    try (MongoClient client =
        MongoClients.create(config.at("/sources/north/store/options/url").asText())) {
      client.getDatabase("north").drop();
      client
          .getDatabase("north")
          .getCollection("orders")
          .insertMany(Stream.of(documents).map(Document::parse).toList());
    }
    federation.startNode(FIRST, config);
  }

  /** Starts a node with an empty directory, on a changed copy of the database north. */
  private void startOnCopy(LocalFederation federation, String node, String change)
      throws Exception {
    eraseNode(federation, node);
    startNewNodeOnCopy(federation, node, change);
  }

  /** Like {@link #startOnCopy}, for a node without a directory. Needs no mediator. */
  private void startNewNodeOnCopy(LocalFederation federation, String node, String change)
      throws Exception {
    String urlDatabase =
        "copy" + databaseCount++ + (config.at("/sources/north").has("shards") ? "_{shard}" : "");
    String database = urlDatabase.replace("{shard}", node.replaceFirst(".*-s(\\d+)-.*", "$1"));
    server.execute("postgres", "CREATE DATABASE " + database + " TEMPLATE north");
    server.execute(database, change);
    ObjectNode nodeConfig = config.deepCopy();
    nodeConfig
        .withObject("/sources/north/store")
        .set("options", Json.MAPPER.valueToTree(server.getStoreOptions(urlDatabase)));
    federation.startNode(node, nodeConfig);
  }

  private void acceptLastCopy(LocalFederation federation, String node) throws Exception {
    ObjectNode nodeConfig = config.deepCopy();
    nodeConfig
        .withObject("/sources/north/store")
        .set(
            "options",
            Json.MAPPER.valueToTree(server.getStoreOptions("copy" + (databaseCount - 1))));
    new Rebaselines(federation, nodeConfig).acceptAndRestart(node);
  }

  private static void eraseNode(LocalFederation federation, String node) throws Exception {
    federation.eraseNode(node);
    waitForState(federation, node, "down");
  }

  private static void assertAccepted(LocalFederation federation, String node) {
    assertThat(awaitComparison(federation, node)).isEqualTo("ready");
  }

  private static void assertRefused(LocalFederation federation, String node) {
    assertThat(awaitComparison(federation, node)).isEqualTo("recovering");
  }

  private static String awaitComparison(LocalFederation federation, String node) {
    Polling.waitUntil(
        node + " is ready or reports different rows",
        () -> getStatus(federation, node).toString().matches(".*(\"ready\"|" + DIFFERENCE + ").*"));
    return getStatus(federation, node).get("state").asText();
  }

  private static void waitForState(LocalFederation federation, String node, String state) {
    Polling.waitUntil(
        node + " is " + state,
        () -> getStatus(federation, node).path("state").asText().equals(state));
  }

  /** Returns a missing node until the mediator has switched to a definition with that node. */
  private static JsonNode getStatus(LocalFederation federation, String node) {
    return federation
        .getClient(0)
        .sendGet("/v1/cluster")
        .requireSuccess()
        .get("source_nodes")
        .valueStream()
        .filter(status -> status.get("name").asText().equals(node))
        .findFirst()
        .orElse(MissingNode.getInstance());
  }

  private static ApiResponse queryOrders(LocalFederation federation) {
    return federation.getClient(0).sendQuery("SELECT reference FROM orders ORDER BY id");
  }
}

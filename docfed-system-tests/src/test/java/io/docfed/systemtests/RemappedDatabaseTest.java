package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.primitives.Longs;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Aggregates;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.ClusterConnection;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.config.FederationLoader;
import io.docfed.source.wire.SourceViews;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.MongoDatabases;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PortRange;
import io.docfed.systemtests.fixture.PostgresServer;
import io.docfed.systemtests.fixture.Rebaselines;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.bson.Document;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Other tables and columns for a managed database, also for one that an earlier release wrote. */
class RemappedDatabaseTest {
  private static final YAMLMapper YAML = new YAMLMapper();
  private static final String NODE = "shop-s0-r0";
  private static final String OTHER_COLUMN = "{fields: {state: other}}";
  private static final String OTHER_TABLE = "{name: copies}";

  private final ObjectNode original =
      (ObjectNode)
          YAML.readTree(
              """
              document: orders
              identity: {id: BIGINT}
              fields: {total: BIGINT, state: VARCHAR}
              sources: {shop: {view: "SELECT id, total, state FROM orders"}}
              """);

  RemappedDatabaseTest() throws Exception {}

  @Nested
  class InPostgres {
    @AutoClose private final PostgresServer fixture = PostgresServer.start();
    private final LocalPostgres server = fixture.getServer();

    InPostgres() throws Exception {
      server.execute("postgres", "CREATE DATABASE shop");
      server.execute(
          "shop",
          """
          CREATE TABLE orders (id bigint PRIMARY KEY, total bigint, state text, other text);
          CREATE TABLE copies (LIKE orders INCLUDING ALL);
          INSERT INTO orders SELECT id, 7, 'old', 'old' FROM generate_series(1, 2) id;
          INSERT INTO copies SELECT id, 7, 'owner' FROM generate_series(1, 3) id""");
      original
          .withObject("/sources/shop/store")
          .put("type", "postgresql")
          .set("options", YAML.valueToTree(server.getStoreOptions("shop")));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anotherTableGetsTheAmendmentsFromTheRequests(boolean isUpgrade) throws Exception {
      try (LocalFederation federation = startWithAmendments()) {
        if (isUpgrade) {
          revertToEarlierRelease(federation);
        }
        replaceMapping(federation, OTHER_TABLE);
        assertStatesAcrossRestart(federation, OTHER_TABLE, "new", "owner", "created");
      }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anotherColumnNeedsTheRequiredValueOfACreatedRow(boolean isUpgrade) throws Exception {
      try (LocalFederation federation = startWithAmendments()) {
        if (isUpgrade) {
          revertToEarlierRelease(federation);
        }
        assertThatThrownBy(() -> replaceMapping(federation, OTHER_COLUMN))
            .hasMessageContaining("NULL");
        server.execute(
            "shop", "SET docfed.writer = on; UPDATE orders SET other = 'filled' WHERE id = 4");
        replaceMapping(federation, OTHER_COLUMN);
        assertStatesAcrossRestart(federation, OTHER_COLUMN, "new", "created");
      }
    }

    @Test
    void refusesAnotherColumnWithAValueOutsideTheView() throws Exception {
      original
          .withObject("/sources/shop")
          .put(
              "view",
              "SELECT id, total, state FROM orders WHERE state IN ('old', 'new', 'created', 'last')");
      server.execute("shop", "INSERT INTO orders VALUES (3, 7, 'old', 'unselected')");
      try (LocalFederation federation = startWithAmendments()) {
        federation.stopNode(NODE);
        server.execute(
            "shop", "SET docfed.writer = on; UPDATE orders SET other = 'old' WHERE id = 4");
        assertThatThrownBy(() -> replaceMapping(federation, OTHER_COLUMN))
            .hasMessageContaining("is outside the view");
        federation.startNode(NODE, original);
        assertStatesAcrossRestart(federation, "{}", "new", "old", "created");
      }
    }

    @Test
    void upgradeReplacesAConstantAndRemapsALaterField() throws Exception {
      original.setAll(withMapping("{fields: {total: {constant: 7}}}"));
      try (LocalFederation federation = LocalFederation.start(original, List.of(), 1)) {
        revertToEarlierRelease(federation);
        federation.commitDefinition(withMapping(OTHER_COLUMN));
        federation.startNode(NODE, withMapping(OTHER_COLUMN));
        assertStatesAcrossRestart(federation, OTHER_COLUMN, "old", "old");
      }
    }

    @Test
    void upgradeRecordsTheValuesOfAnEarlierAppendedField() throws Exception {
      try (LocalFederation federation = startWithAmendments()) {
        revertToEarlierRelease(federation);
        server.execute("postgres", "CREATE DATABASE dump TEMPLATE shop");
        ObjectNode wider = appendFieldWithoutChecksum(federation, "1.5");
        federation.restartNodes(wider, NODE);

        federation.eraseNode(NODE);
        wider
            .withObject("/sources/shop/store")
            .set("options", YAML.valueToTree(server.getStoreOptions("dump")));
        server.execute("dump", "ALTER TABLE orders ADD weight numeric");
        federation.startNode(NODE, wider);
        federation.restartNodes(wider, "mediator-1");
        waitForStatus(federation, "lacks the values");
      }
    }

    @Test
    void upgradeRefusesACopyThatLacksTheItemsWithoutAHeader() throws Exception {
      server.execute(
          "shop",
          """
          CREATE TABLE items (id bigint, number int, note text, PRIMARY KEY (id, number));
          INSERT INTO items VALUES (1, 1, 'a'), (99, 1, 'b')""");
      original.withObject("/collections/items").put("number", "INTEGER");
      original.withObject("/sources/shop").put("view", "SELECT *, items FROM orders");
      try (LocalFederation federation = startWithAmendments()) {
        revertToEarlierRelease(federation);
        server.execute("shop", "SET docfed.writer = on; DELETE FROM docfed.checksums");
        server.execute("postgres", "CREATE DATABASE dump TEMPLATE shop");
        server.execute("postgres", "CREATE DATABASE intact TEMPLATE shop");
        server.execute("dump", "SET docfed.writer = on; DELETE FROM items WHERE id = 99");
        ObjectNode wider = original.deepCopy();
        wider.withObject("/collections/items").put("note", "VARCHAR?");
        widenWithoutChecksum(federation, wider);
        federation.restartNodes(wider, NODE, "mediator-1");

        federation.eraseNode(NODE);
        wider
            .withObject("/sources/shop/store")
            .set("options", YAML.valueToTree(server.getStoreOptions("dump")));
        federation.startNode(NODE, wider);
        waitForStatus(federation, "items without a header were those of id [99]");

        federation.eraseNode(NODE);
        wider
            .withObject("/sources/shop/store")
            .set("options", YAML.valueToTree(server.getStoreOptions("intact")));
        federation.restartNodes(wider, NODE, "mediator-1");
        assertThat(queryStates(federation)).containsExactly("new", "created");
      }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void upgradeRefusesACopyThatLacksVisibleItems(boolean hasAppendedField) throws Exception {
      server.execute("postgres", "CREATE DATABASE root TEMPLATE shop");
      server.execute(
          "shop",
          """
          CREATE TABLE items (id bigint, number int, note text, PRIMARY KEY (id, number));
          INSERT INTO items VALUES (1, 1, 'a'), (2, 1, NULL);
          DELETE FROM orders WHERE id = 2""");
      original.withObject("/fields").put("other", "VARCHAR?");
      original.withObject("/collections/items").put("number", "INTEGER");
      original.withObject("/sources").set("root", original.at("/sources/shop").deepCopy());
      original
          .withObject("/sources/root/store")
          .set("options", YAML.valueToTree(server.getStoreOptions("root")));
      original.withObject("/sources/shop").put("view", "SELECT id, other, items FROM orders");
      try (LocalFederation federation = LocalFederation.start(original, List.of(), 1)) {
        commitAmendment(federation, 1, "{set: {other: new}}");
        assertThat(
                federation
                    .getClient(0)
                    .sendQuery("SELECT other FROM orders WHERE id = 1")
                    .getColumn("other"))
            .containsExactly("new");
        revertToEarlierRelease(federation);
        server.execute("shop", "SET docfed.writer = on; DELETE FROM docfed.checksums");
        server.execute("postgres", "CREATE DATABASE dump TEMPLATE shop");
        server.execute("postgres", "CREATE DATABASE intact TEMPLATE shop");
        server.execute("dump", "SET docfed.writer = on; DELETE FROM items WHERE id = 2");
        ObjectNode upgraded = original.deepCopy();
        if (hasAppendedField) {
          upgraded.withObject("/collections/items").put("note", "VARCHAR?");
          widenWithoutChecksum(federation, upgraded);
        }
        federation.restartNodes(upgraded, NODE, "mediator-1");

        ObjectNode store = upgraded.withObject("/sources/shop/store");
        federation.eraseNode(NODE);
        store.set("options", YAML.valueToTree(server.getStoreOptions("dump")));
        federation.startNode(NODE, upgraded);
        waitForStatus(federation, "items without a header were those of id [2]");

        federation.eraseNode(NODE);
        store.set("options", YAML.valueToTree(server.getStoreOptions("intact")));
        federation.restartNodes(upgraded, NODE);
      }
    }

    @Test
    void upgradeToleratesAnUnreadableValueOfAnEarlierAppendedField() throws Exception {
      try (LocalFederation federation = startWithAmendments()) {
        revertToEarlierRelease(federation);
        ObjectNode wider = appendFieldWithoutChecksum(federation, "1.55");
        server.execute("shop", "SET docfed.writer = on; DELETE FROM docfed.checksums");
        federation.restartNodes(wider, NODE, "mediator-1");
        assertThat(queryStates(federation)).containsExactly("new", "created");
      }
    }

    private ObjectNode appendFieldWithoutChecksum(LocalFederation federation, String value)
        throws Exception {
      server.execute("shop", "ALTER TABLE orders ADD weight numeric DEFAULT " + value);
      ObjectNode wider = original.deepCopy();
      wider.withObject("/fields").put("weight", "DECIMAL(5,1)?");
      wider.withObject("/sources/shop").put("view", "SELECT * FROM orders");
      widenWithoutChecksum(federation, wider);
      return wider;
    }

    private void revertToEarlierRelease(LocalFederation federation) throws Exception {
      revertLogAndDirectory(federation);
      server.execute(
          "shop",
          """
          SET docfed.writer = on;
          DELETE FROM docfed.journal WHERE key = 'mapping';
          UPDATE docfed.checksums SET signature = ltrim(signature, '-0123456789 ')""");
    }
  }

  @Nested
  class InMongo {
    @AutoClose private final PortRange ports;
    @AutoClose private final MongoDatabases mongo;
    @AutoClose private final MongoClient owner;
    private final MongoDatabase database;

    InMongo(@TempDir Path directory) throws Exception {
      assumeTrue(MongoDatabases.isInstalled(), "mongod is not installed");
      ports = PortRange.reserve();
      mongo = new MongoDatabases(directory, "127.0.0.1", ports.firstPort());
      mongo.attachSource(original, "shop");
      owner = MongoClients.create(original.at("/sources/shop/store/options/url").asText());
      database = owner.getDatabase("shop");
      insertRows("orders", 2, "old");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anotherCollectionGetsTheAmendmentsFromTheRequests(boolean isUpgrade) throws Exception {
      try (LocalFederation federation = startWithAmendments()) {
        if (isUpgrade) {
          revertToEarlierRelease(federation);
        }
        insertRows("copies", 3, "owner");
        replaceMapping(federation, OTHER_TABLE);
        assertStatesAcrossRestart(federation, OTHER_TABLE, "new", "owner", "created");
      }
    }

    @Test
    void refusesAStaleDumpOfAnEarlierReleaseAfterARemapping() throws Exception {
      insertRows("copies", 2, "stale");
      try (LocalFederation federation = startWithAmendments()) {
        revertToEarlierRelease(federation);
        Map<String, List<Document>> staleDump = dumpDatabase();
        database
            .getCollection("orders")
            .aggregate(List.of(Aggregates.out("copies")))
            .toCollection();
        Map<String, List<Document>> currentDump = dumpDatabase();
        federation.restartNodes(original, NODE);
        federation.applyDefinition(withMapping(OTHER_TABLE));
        Polling.waitUntil(
            "the node releases orders",
            () ->
                database
                        .getCollection("docfed_shop_state")
                        .countDocuments(Filters.eq("guarded_collections", "orders"))
                    == 0);

        federation.eraseNode(NODE);
        restoreDatabase(staleDump);
        federation.startNode(NODE, withMapping(OTHER_TABLE));
        waitForStatus(federation, "restore a later one");
        federation.stopNode(NODE);
        restoreDatabase(currentDump);
        federation.startNode(NODE, withMapping(OTHER_TABLE));
        assertStatesAcrossRestart(federation, OTHER_TABLE, "new", "created");
      }
    }

    @Test
    void acceptsADumpOfAnEarlierReleaseAfterAWidening() throws Exception {
      database
          .getCollection("orders")
          .insertOne(Document.parse("{id: 3, total: 8, state: 'added', note: 'a'}"));
      original
          .withObject("/sources/shop")
          .put("view", "SELECT * FROM orders WHERE state IN ('old', 'new', 'created')");
      try (LocalFederation federation = startWithAmendments()) {
        ObjectNode wider = appendNoteInEarlierRelease(federation);
        Map<String, List<Document>> dump = dumpDatabase();
        federation.restartNodes(wider, NODE, "mediator-1");
        assertThat(queryStates(federation)).containsExactly("new", "created");
        federation.eraseNode(NODE);
        wider
            .withObject("/sources/shop")
            .put("view", "SELECT * FROM orders WHERE state IN ('old', 'new', 'created', 'added')");
        widenWithoutChecksum(federation, wider);

        restoreDatabase(dump);
        federation.restartNodes(wider, NODE, "mediator-1");
        assertThat(queryStates(federation)).containsExactly("new", "added", "created");
      }
    }

    @Test
    void upgradeToleratesAnotherBsonTypeInAnEarlierAppendedField() throws Exception {
      database.getCollection("orders").updateOne(Filters.eq("id", 1), Updates.set("note", 7));
      try (LocalFederation federation = startWithAmendments()) {
        federation.restartNodes(appendNoteInEarlierRelease(federation), NODE, "mediator-1");
        assertThat(queryStates(federation)).containsExactly("new", "created");
      }
    }

    private ObjectNode appendNoteInEarlierRelease(LocalFederation federation) throws Exception {
      revertToEarlierRelease(federation);
      ObjectNode wider = original.deepCopy();
      wider.withObject("/fields").put("note", "VARCHAR?");
      ObjectNode source = wider.withObject("/sources/shop");
      source.put("view", source.get("view").asText().replace("id, total, state", "*"));
      widenWithoutChecksum(federation, wider);
      return wider;
    }

    private void insertRows(String collectionName, int rowCount, String state) {
      for (int id = 1; id <= rowCount; id++) {
        database
            .getCollection(collectionName)
            .insertOne(new Document("id", id).append("total", 7).append("state", state));
      }
    }

    private Map<String, List<Document>> dumpDatabase() {
      Map<String, List<Document>> dump = new HashMap<>();
      for (String name : database.listCollectionNames()) {
        dump.put(name, database.getCollection(name).find().into(new ArrayList<>()));
      }
      return dump;
    }

    private void restoreDatabase(Map<String, List<Document>> dump) {
      database.drop();
      dump.forEach(
          (name, documents) -> {
            database.createCollection(name);
            documents.forEach(database.getCollection(name)::insertOne);
          });
    }

    private void revertToEarlierRelease(LocalFederation federation) throws Exception {
      revertLogAndDirectory(federation);
      // A transaction that begins with an update of the state counts as the engine's.
      try (ClientSession session = owner.startSession()) {
        session.withTransaction(
            () -> {
              database
                  .getCollection("docfed_shop_state")
                  .updateOne(
                      session,
                      Filters.empty(),
                      Updates.combine(
                          Updates.unset("guarded_collections"), Updates.unset("field_count_0")));
              return database
                  .getCollection("docfed_shop_journal")
                  .deleteOne(session, Filters.eq("mapping"));
            });
      }
      database
          .getCollection("docfed_shop_checkpoint")
          .updateOne(
              Filters.empty(),
              Updates.combine(
                  Updates.unset("collection_names"), Updates.unset("fragment_indexes")));
    }
  }

  private LocalFederation startWithAmendments() throws Exception {
    LocalFederation federation = LocalFederation.start(original, List.of(), 1);
    commitAmendment(federation, 1, "{set: {state: new}}");
    commitAmendment(federation, 2, "{drop: true}");
    commitAmendment(federation, 4, "{create: {total: 7, state: created}}");
    assertThat(queryStates(federation)).contains("new", "created");
    return federation;
  }

  /** Stops the node, and leaves the copy of its federation file that format 1 kept. */
  private void revertLogAndDirectory(LocalFederation federation) throws Exception {
    var _ = queryStates(federation);
    federation.stopNode(NODE);

    var _ = ClusterFile.writeYaml(getNodeFile(federation, "federation.yaml"), original);
    registerViews(federation, original);
    runOnLog(
        federation,
        (log, _) ->
            log.updateMetadata(
                _ -> Map.of("upgraded-adoption/shop", Optional.empty()),
                Deadline.createUnlimited()));
  }

  /** Activates the wider view without a checksum of its further values, as format 1 did. */
  private static void widenWithoutChecksum(LocalFederation federation, ObjectNode config)
      throws Exception {
    federation.commitDefinition(config);
    registerViews(federation, config);
    runOnLog(
        federation,
        (log, _) -> {
          Deadline deadline = Deadline.createUnlimited();
          log.putMetadata(
              "recorded-version/shop",
              Longs.toByteArray(log.readHead(deadline).definitionVersion()),
              deadline);
        });
  }

  /** Writes the record of the source's views that earlier releases kept. */
  private static void registerViews(LocalFederation federation, ObjectNode config)
      throws Exception {
    byte[] views =
        SourceViews.of(FederationLoader.parse(config.toString()).getSources().getFirst()).encode();
    String key = CommitLog.WRITE_ONCE_PREFIX + "views/" + Arrays.hashCode(views);
    runOnLog(federation, (log, _) -> log.putMetadata(key, views, Deadline.createUnlimited()));
  }

  private static void runOnLog(LocalFederation federation, BiConsumer<CommitLog, Federation> action)
      throws Exception {
    ClusterConfig config = ClusterConfig.load(federation.getClusterFile().path());
    try (ClusterConnection connection = new ClusterConnection(config);
        CommitLog log =
            CommitLogs.connect(
                config.federation(), config.getTopology(), connection.getTransport())) {
      action.accept(log, config.federation());
    }
  }

  private static Path getNodeFile(LocalFederation federation, String name) {
    return federation.getClusterFile().path().resolveSibling(NODE).resolve(name);
  }

  private ObjectNode withMapping(String entry) throws Exception {
    ObjectNode edited = original.deepCopy();
    edited.withObject("/sources/shop/store/options/mapping").set("orders", YAML.readTree(entry));
    return edited;
  }

  private void replaceMapping(LocalFederation federation, String entry) throws Exception {
    // An upgrade precedes the edit.
    federation.restartNodes(original, NODE);
    var _ = queryStates(federation);
    new Rebaselines(federation, withMapping(entry))
        .acceptAndRestart(NODE)
        .sendRequests(federation.getClient(0));
  }

  private void assertStatesAcrossRestart(
      LocalFederation federation, String entry, String... expected) throws Exception {
    assertThat(queryStates(federation)).containsExactly(expected);
    commitAmendment(federation, 1, "{set: {state: last}}");
    federation.restartNodes(withMapping(entry), NODE);
    assertThat(queryStates(federation)).hasSameSizeAs(expected).startsWith("last");
  }

  private static void commitAmendment(LocalFederation federation, long id, String body)
      throws Exception {
    federation
        .getClient(0)
        .sendAmendment("orders", id, (ObjectNode) YAML.readTree(body))
        .requireSuccess();
  }

  private static List<String> queryStates(LocalFederation federation) throws Exception {
    ClusterFile cluster = federation.getClusterFile();
    cluster.waitUntilReady(cluster.getNodes("source"), () -> {});

    federation.getClient(0).waitUntilSourcesAreReachable();
    return federation
        .getClient(0)
        .sendQuery("SELECT state FROM orders ORDER BY id")
        .getColumn("state");
  }

  private static void waitForStatus(LocalFederation federation, String text) {
    Polling.waitUntil(
        "the node reports " + text,
        () ->
            federation
                .getClient(0)
                .sendGet("/v1/cluster")
                .requireSuccess()
                .get("source_nodes")
                .toString()
                .contains(text));
  }
}

package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.collect.Streams;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoDatabase;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.MongoDatabases;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PortRange;
import io.docfed.systemtests.fixture.PostgresServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A forced adoption keeps the owner's deletes and reused keys, but repairs an older copy. */
class OwnerChangesTest {
  private static final YAMLMapper YAML = new YAMLMapper();
  private static final String NODE = "shop-s0-r0";
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {state: VARCHAR}
      collections: {lines: {n: INTEGER, label: VARCHAR}}
      sources: {shop: {view: "SELECT id, state, lines FROM orders"}}
      """;
  private static final Map<Integer, String> INITIAL_STATES =
      Map.of(1, "old", 2, "old", 3, "old", 4, "old");

  private final ObjectNode config = (ObjectNode) YAML.readTree(FEDERATION);

  private interface Database {
    /** Releases the database. Each order gets the lines 1 and 2, with its state as their label. */
    void replaceOrders(Map<Integer, String> statesById) throws Exception;
  }

  OwnerChangesTest() throws Exception {}

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void distinguishesOwnerChangesFromAnOlderPostgresCopy(boolean holdsHeaders) throws Exception {
    try (PostgresServer fixture = PostgresServer.start()) {
      checkForcedAdoptions(holdsHeaders, attachPostgres(fixture.getServer(), "text"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void distinguishesOwnerChangesFromAnOlderMongoCopy(boolean holdsHeaders, @TempDir Path directory)
      throws Exception {
    assumeTrue(MongoDatabases.isInstalled(), "mongod is not installed");
    try (PortRange ports = PortRange.reserve();
        MongoDatabases mongo = new MongoDatabases(directory, "127.0.0.1", ports.firstPort())) {
      mongo.attachSource(config, "shop");
      try (MongoClient owner =
          MongoClients.create(config.at("/sources/shop/store/options/url").asText())) {
        checkForcedAdoptions(
            holdsHeaders, states -> replaceMongoOrders(owner.getDatabase("shop"), states));
      }
    }
  }

  @Test
  void omitsDeletedRowsThatTheDatabaseRefuses() throws Exception {
    try (PostgresServer fixture = PostgresServer.start()) {
      Database database = attachPostgres(fixture.getServer(), "text NOT NULL");
      database.replaceOrders(INITIAL_STATES);
      try (LocalFederation federation = LocalFederation.start(config, List.of(), 1)) {
        commitAmendment(federation, 1, "{set: {state: new}}");
        commitAmendment(federation, 2, "{set: {state: new}}");
        commitAmendment(federation, 2, "{upsert: {lines: [{n: 1, label: a}, {n: 2, label: b}]}}");
        federation.eraseNode(NODE);
        database.replaceOrders(Map.of(2, "old"));
        fixture.getServer().execute("shop", "DELETE FROM lines WHERE n = 1");
        forceAdoption(federation);
        assertThat(queryOrders(federation)).containsExactly("2 new [b]");

        federation.stopNode(NODE);
        fixture.getServer().execute("shop", "ALTER TABLE orders RENAME TO sales");
        config.withObject("/sources/shop/store/options/mapping/orders").put("name", "sales");
        forceAdoption(federation);
        assertThat(queryOrders(federation)).containsExactly("2 new [b]");
      }
    }
  }

  @Test
  void dropsAReimportedDocumentFromAnOlderCopy() throws Exception {
    try (PostgresServer fixture = PostgresServer.start()) {
      Database database = attachPostgres(fixture.getServer(), "text");
      database.replaceOrders(INITIAL_STATES);
      try (LocalFederation federation = LocalFederation.start(config, List.of(), 1)) {
        commitAmendment(federation, 3, "{drop: true}");
        federation.getClusterFile().importDocuments(List.of(YAML.readTree("{id: 3, state: new}")));
        commitAmendment(federation, 3, "{drop: true}");

        assertThat(adoptOrders(federation, database, Map.of(1, "old", 3, "old")))
            .containsExactly("1 old [old, old]");
      }
    }
  }

  @Test
  void distinguishesOwnerRowsFromAnOlderCopyOfReimportedDocuments() throws Exception {
    try (PostgresServer fixture = PostgresServer.start()) {
      Database database = attachPostgres(fixture.getServer(), "text");
      database.replaceOrders(INITIAL_STATES);
      try (LocalFederation federation = LocalFederation.start(config, List.of(), 1)) {
        String order = "{id: %d, state: new, lines: [{n: 1, label: new}, {n: 2, label: new}]}";
        for (long id = 1; id <= 3; id++) {
          commitAmendment(federation, id, "{set: {state: a}, upsert: {lines: [{n: 1, label: a}]}}");
          commitAmendment(federation, id, "{drop: true}");
          federation.getClusterFile().importDocuments(List.of(YAML.readTree(order.formatted(id))));
        }
        commitAmendment(federation, 1, "{delete: {lines: [1]}}");
        commitAmendment(federation, 2, "{delete: {lines: [2]}}");
        commitAmendment(federation, 3, "{drop: true}");

        assertThat(adoptOrders(federation, database, Map.of(1, "own", 2, "own", 3, "own")))
            .as("the owner's rows")
            .containsExactly("1 own [own, own]", "2 own [own, own]", "3 own [own, own]");
        assertThat(adoptOrders(federation, database, Map.of(1, "old", 2, "old", 3, "old")))
            .as("a copy from before the import")
            .containsExactly("1 old [old]", "2 old [old]");
        assertThat(adoptOrders(federation, database, Map.of(1, "new", 2, "new", 3, "new")))
            .as("a copy from after the import")
            .containsExactly("1 new [new]", "2 new [new]");
      }
    }
  }

  @Test
  void secondAdoptionKeepsNewDocumentsWithTheIdsOfDeletedOnes() throws Exception {
    try (PostgresServer fixture = PostgresServer.start()) {
      Database database = attachPostgres(fixture.getServer(), "text");
      database.replaceOrders(INITIAL_STATES);
      try (LocalFederation federation = LocalFederation.start(config, List.of(), 1)) {
        for (long id : List.of(1L, 2L)) {
          commitAmendment(federation, id, "{set: {state: a}, upsert: {lines: [{n: 2, label: a}]}}");
        }
        assertThat(adoptOrders(federation, database, Map.of(3, "old"))).hasSize(1);
        commitAmendment(federation, 1, "{create: {state: new}}");
        federation.getClusterFile().importDocuments(List.of(YAML.readTree("{id: 2, state: new}")));

        federation.eraseNode(NODE);
        fixture.getServer().execute("shop", "DROP SCHEMA docfed CASCADE");
        forceAdoption(federation);

        assertThat(queryOrders(federation))
            .containsExactly("1 new []", "2 new []", "3 old [old, old]");
      }
    }
  }

  private void checkForcedAdoptions(boolean holdsHeaders, Database database) throws Exception {
    database.replaceOrders(INITIAL_STATES);
    if (holdsHeaders) {
      checkDocumentSource(database);
    } else {
      checkItemSource(database);
    }
  }

  private void checkItemSource(Database database) throws Exception {
    config.withObject("/sources/shop").put("view", "SELECT id, lines FROM orders");
    config.withObject("/sources/headers").put("view", "SELECT id, state FROM orders");
    try (LocalFederation federation = LocalFederation.start(config, List.of(), 1)) {
      commitAmendment(federation, 1, "{create: {state: new}}");
      commitAmendment(federation, 1, "{delete: {lines: [2]}}");
      assertThat(adoptOrders(federation, database, Map.of(1, "old")))
          .containsExactly("1 new [old]");
      assertThat(adoptOrders(federation, database, Map.of(1, "own")))
          .containsExactly("1 new [own, own]");
    }
  }

  private void checkDocumentSource(Database database) throws Exception {
    try (LocalFederation federation = LocalFederation.start(config, List.of(), 1)) {
      commitAmendment(federation, 1, "{set: {state: new}, upsert: {lines: [{n: 2, label: new}]}}");
      commitAmendment(federation, 1, "{insert: {lines: [{n: 3, label: new}]}}");
      commitAmendment(federation, 2, "{set: {state: new}}");
      commitAmendment(federation, 2, "{drop: true}");
      commitAmendment(federation, 3, "{delete: {lines: [2]}}");
      commitAmendment(federation, 5, "{create: {state: old, lines: [{n: 1, label: new}]}}");
      commitAmendment(federation, 5, "{set: {state: new}}");

      assertThat(adoptOrders(federation, database, Map.of(1, "old", 2, "old", 3, "old")))
          .as("an older copy")
          .containsExactly("1 new [old, new, new]", "3 old [old]", "5 new [new]");
      assertThat(adoptOrders(federation, database, Map.of(2, "own", 3, "own")))
          .as("the owner's changes")
          .containsExactly("2 own [own, own]", "3 own [own, own]", "5 new [new]");

      commitAmendment(federation, 2, "{set: {state: last}}");
      assertThat(adoptOrders(federation, database, Map.of(2, "old")))
          .as("an amended document with a reused id")
          .containsExactly("2 last [old, old]", "5 new [new]");
    }
  }

  private Database attachPostgres(LocalPostgres server, String unmappedType) throws Exception {
    server.execute("postgres", "CREATE DATABASE shop");
    config
        .withObject("/sources/shop/store")
        .put("type", "postgresql")
        .set("options", Json.MAPPER.valueToTree(server.getStoreOptions("shop")));
    return statesById -> {
      server.execute(
          "shop",
          """
          DROP SCHEMA IF EXISTS docfed CASCADE; DROP TABLE IF EXISTS orders, lines;
          CREATE TABLE orders (id bigint PRIMARY KEY, state text NOT NULL, clerk %1$s);
          CREATE TABLE lines (id bigint, n integer, label text NOT NULL, clerk %1$s, PRIMARY KEY (id, n))
          """
              .formatted(unmappedType));
      for (Map.Entry<Integer, String> order : statesById.entrySet()) {
        server.execute(
            "shop",
            """
            INSERT INTO orders VALUES (%1$d, '%2$s', 'ann');
            INSERT INTO lines SELECT %1$d, n, '%2$s', 'ann' FROM generate_series(1, 2) n
            """
                .formatted(order.getKey(), order.getValue()));
      }
    };
  }

  private static void replaceMongoOrders(MongoDatabase database, Map<Integer, String> statesById) {
    database.drop();
    statesById.forEach(
        (id, state) -> {
          database.getCollection("orders").insertOne(new Document("id", id).append("state", state));
          for (int n = 1; n <= 2; n++) {
            database
                .getCollection("lines")
                .insertOne(new Document("id", id).append("n", n).append("label", state));
          }
        });
  }

  private List<String> adoptOrders(
      LocalFederation federation, Database database, Map<Integer, String> statesById)
      throws Exception {
    federation.eraseNode(NODE);
    database.replaceOrders(statesById);
    forceAdoption(federation);
    return queryOrders(federation);
  }

  private void forceAdoption(LocalFederation federation) throws Exception {
    Path directory = federation.getClusterFile().path().resolveSibling(NODE + "/data");
    Path overrideFile =
        Files.createFile(Files.createDirectories(directory).resolve("force-adoption"));
    federation.restartNodes(config, NODE);
    Polling.waitUntil("the adoption ends", () -> !Files.exists(overrideFile));
    federation.getClient(0).waitUntilSourcesAreReachable();
  }

  private static List<String> queryOrders(LocalFederation federation) {
    JsonNode answer =
        federation.getClient(0).sendQuery("SELECT * FROM orders ORDER BY id").requireSuccess();
    return Streams.stream(answer.get("rows"))
        .map(
            row ->
                "%s %s %s"
                    .formatted(
                        row.get("id"), row.get("state").asText(), row.findValuesAsText("label")))
        .toList();
  }

  private static void commitAmendment(LocalFederation federation, long id, String body)
      throws Exception {
    federation
        .getClient(0)
        .sendAmendment("orders", id, (ObjectNode) YAML.readTree(body))
        .requireSuccess();
  }
}

package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoDatabase;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.MongoDatabases;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PortRange;
import io.docfed.systemtests.fixture.PostgresServer;
import io.docfed.systemtests.fixture.Rebaselines;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.Document;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rebaseline keeps every row of the owner's, and accounts for every acknowledged commit. */
class RebaselineTest {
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
  private static final Map<Integer, String> INITIAL_STATES = Map.of(1, "old", 2, "old", 3, "old");

  private final ObjectNode config = (ObjectNode) YAML.readTree(FEDERATION);
  private LocalFederation federation;

  RebaselineTest() throws Exception {}

  /** The tests that do not depend on the store's type. */
  abstract class InAnyDatabase {
    /** Each order gets the lines 1 and 2, with its state as their label. */
    abstract void createOrders(String namePrefix, Map<Integer, String> statesById) throws Exception;

    /** Also releases the database. */
    abstract void dropOrders() throws Exception;

    /** Returns a text that changes with every write to the owner's rows. */
    abstract String dumpRows() throws Exception;

    void startFederation() throws Exception {
      createOrders("", INITIAL_STATES);
      federation = LocalFederation.start(config, List.of(), 1);
    }

    @AfterEach
    void stopFederation() throws Exception {
      if (federation != null) {
        federation.close();
      }
    }

    Rebaselines.Result acceptOrders(Map<Integer, String> statesById) throws Exception {
      federation.eraseNode(NODE);
      dropOrders();
      createOrders("", statesById);
      return acceptDatabase();
    }

    Rebaselines.Result acceptDatabase() throws Exception {
      String rows = dumpRows();
      Rebaselines.Result result = new Rebaselines(federation, config).acceptAndRestart(NODE);
      assertThat(dumpRows()).as("the owner's rows").isEqualTo(rows);
      return result;
    }

    @Test
    void listsWhatAnOlderCopyLacksAndRestoresIt() throws Exception {
      startFederation();
      commitAmendment(1, "{set: {state: first}, upsert: {lines: [{n: 2, label: new}]}}");
      commitAmendment(1, "{set: {state: new}, insert: {lines: [{n: 3, label: 'a \"b\"'}]}}");
      commitAmendment(2, "{set: {state: new}}");
      commitAmendment(2, "{drop: true}");
      commitAmendment(3, "{delete: {lines: [2]}}");
      commitAmendment(5, "{create: {state: old, lines: [{n: 1, label: new}]}}");
      commitAmendment(5, "{set: {state: new}}");
      importOrder("{id: 6, state: new, lines: [{n: 1, label: new}]}");
      List<String> amended = queryOrders();

      Rebaselines.Result result = acceptOrders(INITIAL_STATES);

      assertThat(queryOrders())
          .containsExactly("1 old [old, old]", "2 old [old, old]", "3 old [old, old]");
      assertThat(result.listDifferences())
          .containsExactly(
              "1: lines 2 has another label",
              "1: the header has another state; lines 3 is absent",
              "2: the header is not deleted; lines 1 is not deleted; lines 2 is not deleted",
              "3: lines 2 is not deleted",
              "5: lines 1 is absent",
              "5: the header is absent",
              "6: the header is absent; lines 1 is absent");
      for (int round = 0; round < 2; round++) {
        result.sendRequests(federation.getClient(0));
        assertThat(queryOrders()).isEqualTo(amended);
      }
      assertThat(acceptDatabase().listDifferences()).isEmpty();
      assertThat(queryOrders()).isEqualTo(amended);
    }

    /** The copy lacks an adopted order that was amended, and has other values for a dropped one. */
    @Test
    void listsTheAmendmentsOfACopyFromBeforeTheFirstAdoption() throws Exception {
      startFederation();
      commitAmendment(2, "{set: {state: new}}");
      commitAmendment(3, "{drop: true}");

      Rebaselines.Result result = acceptOrders(Map.of(1, "old", 3, "older"));

      assertThat(result.listDifferences())
          .map(difference -> difference.replaceFirst(";.*", ""))
          .containsExactly("2: the header is absent", "3: the header is not deleted");
      assertThat(queryOrders()).containsExactly("1 old [old, old]", "3 older [older, older]");
      result.sendRequests(federation.getClient(0));
      assertThat(queryOrders()).containsExactly("1 old [old, old]", "2 new []");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsANewItemThatEqualsADeletedOne(boolean holdsHeaders) throws Exception {
      if (!holdsHeaders) {
        config.withObject("/sources/shop").put("view", "SELECT id, lines FROM orders");
        config.withObject("/sources/headers").put("view", "SELECT id, state FROM orders");
      }
      startFederation();
      if (!holdsHeaders) {
        commitAmendment(1, "{create: {state: old}}");
      }
      commitAmendment(1, "{delete: {lines: [2]}}");

      Rebaselines.Result result = acceptOrders(Map.of(1, "old"));

      assertThat(result.listDifferences()).containsExactly("1: lines 2 is not deleted");
      assertThat(queryOrders()).containsExactly("1 old [old, old]");
      result.sendRequests(federation.getClient(0));
      assertThat(queryOrders()).containsExactly("1 old [old]");
    }

    @Test
    void anotherTableKeepsTheItemThatAnEarlierRebaselineHasAccepted() throws Exception {
      startFederation();
      commitAmendment(1, "{delete: {lines: [2]}}");
      commitAmendment(2, "{set: {state: own}}");
      assertThat(acceptOrders(Map.of(1, "own", 2, "own")).listDifferences()).hasSize(1);
      federation.stopNode(NODE);
      createOrders("other_", Map.of(1, "own", 2, "other", 4, "other"));
      config
          .withObject("/sources/shop/store/options")
          .set(
              "mapping",
              YAML.readTree("{orders: {name: other_orders}, lines: {name: other_lines}}"));

      Rebaselines.Result result = acceptDatabase();

      assertThat(result.listDifferences()).containsExactly("2: the header has another state");
      result.sendRequests(federation.getClient(0));
      federation.restartNodes(config, NODE);
      assertThat(queryOrders())
          .containsExactly("1 own [own, own]", "2 own [other, other]", "4 other [other, other]");
    }

    @Test
    void decisionCoversOnlyTheSameDifference() throws Exception {
      startFederation();
      commitAmendment(5, "{create: {state: new, lines: [{n: 1, label: own}, {n: 2, label: own}]}}");
      commitAmendment(1, "{delete: {lines: [2]}}");
      Map<Integer, String> ownerStates = Map.of(1, "own", 5, "own");
      assertThat(acceptOrders(ownerStates).listDifferences()).hasSize(2);
      assertThat(acceptOrders(ownerStates).listDifferences()).isEmpty();

      assertThat(acceptOrders(Map.of(1, "old")).listDifferences())
          .containsExactly(
              "5: the header is absent; lines 1 is absent; lines 2 is absent",
              "1: lines 2 is not deleted");
      assertThat(acceptOrders(Map.of(1, "own", 5, "third")).listDifferences())
          .singleElement()
          .asString()
          .startsWith("5: the header has another state");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replaysNothingIntoAReleasedDatabaseWithTheAdoptedRows(boolean isRebaselineInterrupted)
        throws Exception {
      startFederation();
      commitAmendment(2, "{drop: true}");
      federation.eraseNode(NODE);
      dropOrders();
      createOrders("", INITIAL_STATES);
      String rows = dumpRows();
      if (isRebaselineInterrupted) {
        assertThatThrownBy(
                () ->
                    new Rebaselines(federation, config)
                        .accept(
                            NODE,
                            _ -> {
                              throw new IllegalStateException("killed");
                            }))
            .hasMessage("killed");
      }

      federation.startNode(NODE, config);
      Polling.waitUntil(
          "the node has refused or changed its database",
          () ->
              !dumpRows().equals(rows)
                  || federation
                      .getClient(0)
                      .listUnreadySourceNodes()
                      .toString()
                      .contains("source rebaseline"));

      assertThat(dumpRows()).isEqualTo(rows);
      assertThat(acceptDatabase().listDifferences()).hasSize(1);
      assertThat(queryOrders()).hasSize(3);
    }

    @Test
    void raisesEveryVersionAndExpiresEarlierSnapshots() throws Exception {
      startFederation();
      ApiClient client = federation.getClient(0);
      long lastVersion = commitAmendment(1, "{set: {state: own}}");
      ObjectNode query = ApiClient.createQuery("SELECT id FROM orders");
      query.set("snapshot", client.sendQuery(query).requireSuccess().get("snapshot"));

      assertThat(acceptOrders(Map.of(1, "own", 2, "own")).listDifferences()).isEmpty();

      assertThat(queryOrders()).hasSize(2);
      assertThat(client.sendQuery("SELECT _version FROM orders").getColumn("_version"))
          .hasSize(2)
          .allSatisfy(version -> assertThat(Long.parseLong(version)).isGreaterThan(lastVersion));
      client.sendQuery(query).requireError(410, "SNAPSHOT_EXPIRED");
      client
          .sendAmendment("orders", 2, YAML.readTree("{expected_version: 1, set: {state: stale}}"))
          .requireError(409, "VERSION_CONFLICT");
    }

    @Test
    void interruptedRunChangesNoRowAndCanBeRepeated() throws Exception {
      startFederation();
      commitAmendment(1, "{set: {state: new}}");
      assertThat(queryOrders()).hasSize(3);
      String rows = dumpRows();

      assertThatThrownBy(
              () ->
                  new Rebaselines(federation, config)
                      .accept(
                          NODE,
                          _ -> {
                            throw new IllegalStateException("interrupted");
                          }))
          .hasMessage("interrupted");
      federation.startNode(NODE, config);
      waitForRefusal("docfed source rebaseline shop");

      assertThat(dumpRows()).isEqualTo(rows);
      assertThat(acceptDatabase().listDifferences()).isEmpty();
      assertThat(queryOrders()).startsWith("1 new [old, old]");
    }
  }

  @Nested
  class InPostgres extends InAnyDatabase {
    @AutoClose private final PostgresServer fixture = PostgresServer.start();
    private final LocalPostgres server = fixture.getServer();
    private String unmappedColumn = ", clerk text NOT NULL DEFAULT 'ann'";

    InPostgres() throws Exception {
      server.execute("postgres", "CREATE DATABASE shop");
      // Any statement on the owner's tables advances the sequence, even if it is rolled back.
      server.execute(
          "shop",
          """
          CREATE SEQUENCE statements; SELECT nextval('statements');
          CREATE FUNCTION count_statement() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            PERFORM nextval('statements'); RETURN NULL;
          END $$""");
      config
          .withObject("/sources/shop/store")
          .put("type", "postgresql")
          .set("options", Json.MAPPER.valueToTree(server.getStoreOptions("shop")));
    }

    @Test
    void exportsRequestsWithoutComputedFields() throws Exception {
      unmappedColumn = ", state_length integer GENERATED ALWAYS AS (length(state)) STORED";
      config.withObject("/fields").put("state_length", "INTEGER?");
      config.withObject("/collections/lines").put("label_length", "INTEGER?");
      config
          .withObject("/sources/shop")
          .put("view", "SELECT id, state, state_length, lines FROM orders");
      config
          .withArray("/sources/shop/store/computed_fields")
          .add("state_length")
          .add("lines.label_length");
      startFederation();
      commitAmendment(1, "{set: {state: longer}}");
      commitAmendment(2, "{upsert: {lines: [{n: 2, label: longer}]}}");
      commitAmendment(5, "{create: {state: new, lines: [{n: 1, label: new}]}}");
      List<String> amended = queryOrders();

      acceptOrders(INITIAL_STATES).sendRequests(federation.getClient(0));

      assertThat(queryOrders()).isEqualTo(amended);
    }

    @Override
    void createOrders(String namePrefix, Map<Integer, String> statesById) throws Exception {
      server.execute(
          "shop",
          """
          CREATE TABLE @orders (id bigint PRIMARY KEY, state text%s);
          CREATE TABLE @lines (id bigint, n integer, label text NOT NULL, PRIMARY KEY (id, n),
            label_length integer GENERATED ALWAYS AS (length(label)) STORED);
          CREATE TRIGGER counter AFTER INSERT OR UPDATE OR DELETE ON @orders EXECUTE FUNCTION count_statement();
          CREATE TRIGGER counter AFTER INSERT OR UPDATE OR DELETE ON @lines EXECUTE FUNCTION count_statement()
          """
              .formatted(unmappedColumn)
              .replace("@", namePrefix));
      for (Map.Entry<Integer, String> order : statesById.entrySet()) {
        server.execute(
            "shop",
            """
            INSERT INTO %3$sorders VALUES (%1$d, '%2$s');
            INSERT INTO %3$slines SELECT %1$d, n, '%2$s' FROM generate_series(1, 2) n
            """
                .formatted(order.getKey(), order.getValue(), namePrefix));
      }
    }

    @Override
    void dropOrders() throws Exception {
      server.execute("shop", "DROP SCHEMA docfed CASCADE; DROP TABLE orders, lines");
    }

    @Override
    String dumpRows() throws Exception {
      try (Connection connection = server.connect("shop");
          Statement statement = connection.createStatement();
          ResultSet rows =
              statement.executeQuery(
                  "SELECT concat(ARRAY(SELECT (xmin, o) FROM orders o), ARRAY(SELECT (xmin, l) FROM lines l), last_value) FROM statements")) {
        assertThat(rows.next()).isTrue();
        return rows.getString(1);
      }
    }

    private Rebaselines.Result acceptAfter(String ownerSql) throws Exception {
      assertThat(queryOrders()).isNotEmpty();
      federation.eraseNode(NODE);
      server.execute("shop", "DROP SCHEMA docfed CASCADE; " + ownerSql);
      return acceptDatabase();
    }

    @Test
    void keepsTheDeletionOfAnAmendedHeaderInASourceWithoutItems() throws Exception {
      config.remove("collections");
      config.withObject("/sources/shop").put("view", "SELECT * FROM orders");
      startFederation();
      commitAmendment(1, "{set: {state: new}}");

      assertThat(acceptAfter("DELETE FROM orders WHERE id = 1").listDifferences())
          .containsExactly("1: the header is absent");
      assertThat(queryOrders()).containsExactly("2 old []", "3 old []");
    }

    @Test
    void restoresADeletedHeaderWhoseItemsRemain() throws Exception {
      config.withObject("/fields").put("note", "VARCHAR");
      config.withObject("/sources/notes").put("view", "SELECT id, note FROM orders");
      createOrders("", Map.of());
      federation = LocalFederation.start(config, List.of(), 1);
      commitAmendment(
          1, "{create: {state: new, note: x, lines: [{n: 1, label: a}, {n: 2, label: b}]}}");

      acceptAfter("DELETE FROM orders; DELETE FROM lines WHERE n = 2")
          .sendRequests(federation.getClient(0));

      assertThat(queryOrders()).containsExactly("1 new [a, b]");
    }

    @Test
    void keepsANewRowWhoseIdOnceMovedToAnotherPartition() throws Exception {
      partitionByState();
      startFederation();
      commitAmendment(1, "{set: {state: moved}}");
      commitAmendment(1, "{drop: true}");

      assertThat(acceptAfter("INSERT INTO orders VALUES (1, 'own')").listDifferences())
          .containsExactly("1: the header is not deleted");
      assertThat(queryOrders()).startsWith("1 own []");
    }

    @Test
    void exportsNoDropOfADocumentThatAnotherPartitionHolds() throws Exception {
      partitionByState();
      startFederation();
      commitAmendment(1, "{set: {state: moved}}");
      federation.eraseNode(NODE);
      dropOrders();
      createOrders("", Map.of(1, "old"));

      Rebaselines.Result result = new Rebaselines(federation, config).accept(NODE, _ -> {});

      assertThat(result.report().missingCommits())
          .singleElement()
          .matches(missing -> !missing.isRepairable());
      assertThat(result.requests()).isEmpty();
      federation.startNode(NODE, config);
      waitForRefusal("id 1");
    }

    private void partitionByState() {
      // A document with unmapped data cannot move.
      unmappedColumn = "";
      String view = "SELECT id, state, lines FROM orders WHERE state ";
      config.withObject("/sources/shop").put("view", view + "IN ('old', 'own')");
      config.withObject("/sources/other").put("view", view + "= 'moved'");
    }

    @Test
    void comparesAReimportedDocumentWithItsImport() throws Exception {
      startFederation();
      commitAmendment(3, "{drop: true}");
      importOrder("{id: 3, state: new, lines: [{n: 1, label: new}]}");
      assertThat(acceptAfter("SELECT").listDifferences()).isEmpty();

      Rebaselines.Result result = acceptOrders(Map.of(3, "old"));

      assertThat(result.listDifferences())
          .containsExactly(
              "3: lines 2 is not deleted",
              "3: the header has another state; lines 1 has another label");
      result.sendRequests(federation.getClient(0));
      assertThat(queryOrders()).containsExactly("3 new [new]");
    }

    @Test
    void comparesEveryRowOfALargeDocument() throws Exception {
      startFederation();
      ObjectNode amendment = Json.createObject();
      ArrayNode lines = amendment.putObject("create").put("state", "new").putArray("lines");
      for (int n = 0; n < 600; n++) {
        lines.addObject().put("n", n).put("label", "x".repeat(10_000));
      }
      federation.getClient(0).sendAmendment("orders", 5, amendment).requireSuccess();
      List<String> amended = queryOrders();

      Rebaselines.Result result = acceptAfter("DELETE FROM lines WHERE n IN (0, 300, 599)");

      assertThat(result.listDifferences())
          .containsExactly("5: lines 0 is absent; lines 300 is absent; lines 599 is absent");
      result.sendRequests(federation.getClient(0));
      assertThat(queryOrders()).isEqualTo(amended);
    }

    @Test
    void comparisonWithARunningNodeListsNoConcurrentAmendment() throws Exception {
      startFederation();
      AtomicBoolean isDone = new AtomicBoolean();
      try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
        Future<?> writer =
            executor.submit(
                () -> {
                  for (int count = 0; !isDone.get(); count++) {
                    commitAmendment(1 + count % 3, "{set: {state: s" + count + "}}");
                  }
                  return null;
                });
        try {
          for (int round = 0; round < 10; round++) {
            assertThat(new Rebaselines(federation, config).compare(NODE).missingCommits())
                .isEmpty();
          }
        } finally {
          isDone.set(true);
        }
        writer.get();
      }
    }

    @Test
    void acceptsRowsThatChangedUnderADisabledGuardUnlessOneIsInvalid() throws Exception {
      startFederation();
      federation.stopNode(NODE);
      server.execute(
          "shop",
          "ALTER TABLE orders DISABLE TRIGGER USER; UPDATE orders SET state = NULL WHERE id = 3");
      assertThatThrownBy(this::acceptDatabase).hasMessageContaining("state");
      server.execute("shop", "UPDATE orders SET state = 'own' WHERE id = 3");

      assertThat(acceptDatabase().listDifferences()).isEmpty();

      assertThat(queryOrders()).endsWith("3 own [old, old]");
      assertThatThrownBy(() -> server.execute("shop", "DELETE FROM orders"))
          .hasMessageContaining("managed by docfed");
    }
  }

  @Nested
  class InMongo extends InAnyDatabase {
    @AutoClose private final PortRange ports;
    @AutoClose private final MongoDatabases mongo;
    @AutoClose private final MongoClient owner;
    private final MongoDatabase database;

    InMongo(@TempDir Path directory) throws Exception {
      assumeTrue(MongoDatabases.isInstalled(), "mongod is not installed");
      ports = PortRange.reserve();
      mongo = new MongoDatabases(directory, "127.0.0.1", ports.firstPort());
      mongo.attachSource(config, "shop");
      owner = MongoClients.create(config.at("/sources/shop/store/options/url").asText());
      database = owner.getDatabase("shop");
    }

    @Override
    void createOrders(String namePrefix, Map<Integer, String> statesById) {
      statesById.forEach(
          (id, state) -> {
            database
                .getCollection(namePrefix + "orders")
                .insertOne(new Document("id", id).append("state", state));
            for (int n = 1; n <= 2; n++) {
              database
                  .getCollection(namePrefix + "lines")
                  .insertOne(new Document("id", id).append("n", n).append("label", state));
            }
          });
    }

    @Override
    void dropOrders() {
      database.drop();
    }

    @Override
    String dumpRows() {
      return Stream.of("orders", "lines", "other_orders", "other_lines")
          .map(name -> database.getCollection(name).find().into(new ArrayList<>()).toString())
          .collect(Collectors.joining());
    }
  }

  private void waitForRefusal(String reason) {
    Polling.waitUntil(
        "the node reports " + reason,
        () -> federation.getClient(0).listUnreadySourceNodes().toString().contains(reason));
  }

  private void importOrder(String order) throws Exception {
    federation.getClusterFile().importDocuments(List.of(YAML.readTree(order)));
  }

  private List<String> queryOrders() {
    federation.getClient(0).waitUntilSourcesAreReachable();
    JsonNode answer =
        federation.getClient(0).sendQuery("SELECT * FROM orders ORDER BY id").requireSuccess();
    return answer
        .get("rows")
        .valueStream()
        .map(
            row ->
                "%s %s %s"
                    .formatted(
                        row.get("id"), row.get("state").asText(), row.findValuesAsText("label")))
        .toList();
  }

  /** Returns the document's new version. */
  @CanIgnoreReturnValue
  private long commitAmendment(long id, String body) throws Exception {
    ApiResponse response = federation.getClient(0).sendAmendment("orders", id, YAML.readTree(body));
    return response.requireSuccess().get("snapshot").asLong();
  }
}

package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.PostgresServer;
import io.docfed.systemtests.fixture.Rebaselines;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Rebaselines of a managed PostgreSQL store. */
class PostgresRebaselineTest extends RebaselineTest {
  @AutoClose private final PostgresServer fixture = PostgresServer.start();
  private final LocalPostgres server = fixture.getServer();
  private String unmappedColumn = ", clerk text NOT NULL DEFAULT 'ann'";

  PostgresRebaselineTest() throws Exception {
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
  void exportsRequestsThatKeepJsonNulls() throws Exception {
    unmappedColumn = ", extra jsonb";
    config.withObject("/fields").put("extra", "JSON?");
    config.withObject("/collections/lines").put("detail", "JSON?");
    config.withObject("/sources/shop").put("view", "SELECT id, state, extra, lines FROM orders");
    startFederation();
    String values =
        "{state: new, _json_nulls: {extra: true}, lines: [{n: 1, label: new, _json_nulls: {detail: true}}]}";
    commitAmendment(1, "{drop: true}");
    commitAmendment(1, "{create: " + values + "}");
    commitAmendment(5, "{create: " + values + "}");

    acceptOrders(INITIAL_STATES).sendRequests(federation.getClient(0));

    assertThat(
            federation
                .getClient(0)
                .sendQuery(
                    "SELECT id FROM orders o WHERE extra IS NOT NULL AND EXISTS (SELECT 1 FROM o.lines l WHERE l.detail IS NOT NULL) ORDER BY id")
                .getColumn("id"))
        .containsExactly("1", "5");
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
          label_length integer GENERATED ALWAYS AS (length(label)) STORED, detail jsonb);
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
          assertThat(new Rebaselines(federation, config).compare(NODE).missingCommits()).isEmpty();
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

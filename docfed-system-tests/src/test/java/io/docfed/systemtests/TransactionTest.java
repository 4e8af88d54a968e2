package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import org.junit.jupiter.api.Test;

/** Transactions of several documents commit once or not at all, within the user's policy. */
class TransactionTest extends WritableFederationTest {
  @Test
  void failureAfterACommitInvitesNoSecondCommit() throws Exception {
    try (Connection connection = connect()) {
      insertOrders(connection, 80, 2);
      String sql = "UPDATE orders SET total = total + 1 WHERE id = %d";
      String returning = sql.formatted(80) + " RETURNING lines";
      execute(connection, "SET amendment_id = 'returning'");
      federation.stopSource("stock");
      try {
        assertRefused(connection, returning, "40003", "amendment_id = 'returning'");
      } finally {
        federation.startStoppedSources();
      }
      assertThat(query(connection, returning)).containsExactly("[]");
      federation.stopSource("stock");
      try {
        assertRefused(
            connection,
            sql.formatted(81) + "; SELECT lines FROM orders WHERE id = 81",
            "40003",
            "1 write statements of this request have committed");
      } finally {
        federation.startStoppedSources();
      }
      assertThat(query(connection, "SELECT total FROM orders WHERE id IN (80, 81)"))
          .containsExactly("101.00", "101.00");
    }
  }

  @Test
  void databaseWithTriggersRefusesSeveralDocumentsAndKeepsWriting() throws Exception {
    postgres.getServer().execute("postgres", "CREATE DATABASE billing");
    postgres
        .getServer()
        .execute(
            "billing",
            """
        CREATE TABLE orders (id bigint PRIMARY KEY, credit int NOT NULL);
        INSERT INTO orders VALUES (1, 0), (2, 0), (3, 50);
        CREATE TABLE budget (total int CHECK (total <= 100));
        INSERT INTO budget VALUES (50);
        CREATE FUNCTION add_credit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          UPDATE public.budget SET total = total + NEW.credit - OLD.credit; RETURN NULL; END $$;
        CREATE TRIGGER add_credit AFTER UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION add_credit()""");
    ObjectNode definition =
        (ObjectNode)
            new YAMLMapper()
                .readTree(
                    "{document: orders, identity: {id: BIGINT}, fields: {credit: INTEGER}, sources: {billing: {view: SELECT * FROM orders, store: {type: postgresql}}}}");
    definition
        .withObject("/sources/billing/store")
        .set("options", Json.MAPPER.valueToTree(postgres.getServer().getStoreOptions("billing")));
    try (LocalFederation billing = LocalFederation.start(definition, List.of(), 1);
        Connection owner = postgres.getServer().connect("billing")) {
      String body = "{\"amendment_id\": \"t\", \"type\": \"orders\", \"amendments\": [%s, %s]}";
      String raises =
          "{\"id\": 1, \"set\": {\"credit\": 40}}, {\"id\": 2, \"set\": {\"credit\": 40}}";
      String release = "{\"id\": 3, \"set\": {\"credit\": 0}}";
      ApiClient officer = billing.getClient(0);
      assertThat(
              officer
                  .sendPost("/v1/transactions", body.formatted(release, raises))
                  .requireError(400, "UNSUPPORTED_QUERY"))
          .contains("triggers");
      officer
          .sendAmendment("orders", 1, Json.parse("{\"set\": {\"credit\": 30}}"))
          .requireSuccess();
      Polling.waitUntil(
          "the database has applied it",
          () -> query(owner, "SELECT total FROM budget").equals(List.of("80")));
    }
  }

  @Test
  void refusalOfOneDocumentChangesNone() throws Exception {
    try (Connection connection = connect()) {
      insertOrders(connection, 100, 4);
      String filter = " WHERE id BETWEEN 100 AND 103";
      assertRefused(connection, "UPDATE orders SET total = id - 101" + filter, "22023", "total");
      assertRefused(
          connection,
          "UPDATE orders SET total = 1, region = CASE id WHEN 103 THEN 'W' ELSE region END"
              + filter,
          "22023",
          "103");
      assertRefused(
          connection,
          "INSERT INTO orders (id, region, total) VALUES (104, 'N', 1), (100, 'N', 1)",
          "23505",
          "100");
      assertRefused(
          connection, "UPDATE orders SET total = 1, code = 'same'" + filter, "22023", "code");
      federation.stopSource("south");
      try {
        assertRefused(connection, "UPDATE orders SET total = 1" + filter, "HV00N", "south");
      } finally {
        federation.startStoppedSources();
      }
      assertThat(query(connection, "SELECT total FROM orders WHERE id BETWEEN 100 AND 104"))
          .hasSize(4)
          .containsOnly("100.00");
    }
  }

  @Test
  void repeatedStatementCommitsOnceUnderItsId() throws SQLException {
    try (Connection connection = connect()) {
      insertOrders(connection, 200, 2);
      String sql =
          "UPDATE orders SET total = total + 1 WHERE id IN (200, 201) AND total < 102 RETURNING total";
      for (int attempt = 0; attempt < 2; attempt++) {
        execute(connection, "SET amendment_id = 'raise'; SET reason = 'audit'");
        assertThat(query(connection, sql)).containsExactly("101.00", "101.00");
      }
      assertThat(query(connection, sql)).containsExactly("102.00", "102.00");
      execute(connection, "SET amendment_id = 'raise'");
      assertThat(query(connection, sql))
          .as("once it matches nothing")
          .containsExactly("101.00", "101.00");
      execute(connection, "SET amendment_id = 'raise'");
      assertRefused(connection, "DELETE FROM orders WHERE id = 200", "23505", "raise");
      assertThat(
              client
                  .sendGet("/v1/documents/orders/201/history")
                  .requireSuccess()
                  .at("/amendments/1")
                  .toString())
          .contains("\"raise\"", "\"audit\"");
    }
  }

  @Test
  void arraysWithEqualTextAreDifferentParameters() throws SQLException {
    try (Connection connection = connect();
        PreparedStatement update =
            connection.prepareStatement(
                "UPDATE orders SET total = total + 1 WHERE id = 250 AND region <> ALL (?)")) {
      insertOrders(connection, 250, 1);
      execute(connection, "SET amendment_id = 'arrays'");
      update.setArray(1, connection.createArrayOf("text", new String[] {"a, b"}));
      assertThat(update.executeUpdate()).isEqualTo(1);
      execute(connection, "SET amendment_id = 'arrays'");
      update.setArray(1, connection.createArrayOf("text", new String[] {"a", "b"}));
      assertThatThrownBy(update::executeUpdate)
          .isInstanceOfSatisfying(
              SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("23505"));
    }
  }

  @Test
  void rollbackIsNeverIgnored() throws SQLException {
    try (Connection connection = connect()) {
      insertOrders(connection, 300, 2);
      String sql = "UPDATE orders SET total = total + 1 WHERE id IN (300, 301)";
      connection.setAutoCommit(false);
      assertRefused(connection, sql, "25001", "autocommit");
      connection.rollback();
      connection.setAutoCommit(true);
      execute(
          connection,
          "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ COMMITTED, READ ONLY");
      assertRefused(connection, sql, "25006", "read-only");
      execute(connection, "SET default_transaction_read_only = off");
      assertThat(query(connection, "SELECT total FROM orders WHERE id = 300"))
          .containsExactly("100.00");
      assertRefused(connection, sql + "; ROLLBACK", "0A000", "has committed");
      assertRefused(
          connection,
          sql + "; SELECT 1 / 0",
          "22012",
          "1 write statements of this request have committed");
      assertThat(query(connection, "SELECT total FROM orders WHERE id = 300"))
          .containsExactly("102.00");
    }
  }

  @Test
  void policyAndRoleLimitAStatement() throws SQLException {
    ApiClient officer =
        client.defineUser(
            "olga",
            Json.parseObject(
                "{\"role\": \"officer\", \"row_filter\": \"region = 'N'\", \"hidden_fields\": [\"code\"]}"));
    try (Connection connection = connect();
        Connection restricted = connect(0, officer.token());
        Connection analyst = connect(0, client.createAnalyst("ann", "true").token())) {
      insertOrders(connection, 400, 4);
      String filter = " WHERE id BETWEEN 400 AND 403";
      assertRefused(analyst, "UPDATE orders SET total = 0" + filter, "42501", "officer");
      assertRefused(restricted, "UPDATE orders SET code = 'x' || id" + filter, "42501", "hidden");
      assertRefused(restricted, "UPDATE orders SET region = 'S'" + filter, "42501", "row filter");
      assertThat(query(restricted, "UPDATE orders SET total = 7" + filter + " RETURNING id"))
          .containsExactly("401", "403");

      String raise = "UPDATE orders SET total = total + 1" + filter;
      execute(connection, "SET amendment_id = 'nightly'");
      assertThat(execute(connection, raise)).isEqualTo(4);
      execute(restricted, "SET amendment_id = 'nightly'");
      assertRefused(restricted, raise, "23505", "nightly");
    }
  }

  @Test
  void moveOfAHiddenFieldIntoADatabaseNeedsTrust() throws SQLException {
    String policy =
        "{\"role\": \"officer\", \"hidden_fields\": [\"code\"], \"trusted_rules\": [%s]}";
    String move = "UPDATE orders SET region = '%s' WHERE id = %d";
    try (Connection connection = connect();
        Connection restricted =
            connect(0, client.defineUser("rita", Json.parseObject(policy.formatted(""))).token());
        Connection trusted =
            connect(
                0,
                client
                    .defineUser("tom", Json.parseObject(policy.formatted("\"column_types\"")))
                    .token())) {
      insertOrders(connection, 410, 2);
      assertRefused(restricted, move.formatted("S", 411), "42501", "column_types");
      assertThat(execute(restricted, move.formatted("N", 410))).isEqualTo(1);
      assertThat(execute(trusted, move.formatted("S", 411))).isEqualTo(1);
    }
  }

  @Test
  void swapOfUniqueValuesIsRefusedAsInPostgresql() throws Exception {
    String swap = "UPDATE orders SET code = 'c' || 842 - id WHERE id IN (420, 422)";
    try (Connection connection = connect();
        Connection owner = postgres.getServer().connect("postgres")) {
      insertOrders(connection, 420, 3);
      execute(connection, "UPDATE orders SET code = 'c' || id WHERE id IN (420, 422)");
      execute(
          owner,
          "CREATE TEMP TABLE orders (id bigint, code text UNIQUE); INSERT INTO orders VALUES (420, 'c420'), (422, 'c422')");

      assertRefused(owner, swap, "23505", "orders_code_key");
      assertRefused(connection, swap, "22023", "orders_code_key");
      execute(connection, "UPDATE orders SET code = NULL WHERE id IN (420, 422)");
      assertThat(query(connection, swap + " RETURNING code")).containsExactly("c422", "c420");
    }
  }

  @Test
  void httpTransactionCommitsOnceOrNotAtAll() {
    String body =
        """
        {"amendment_id": "%s", "type": "orders", "amendments": [
          {"create": {"id": 501, "region": "N", "total": 1, "lines": [{"number": 1, "quantity": 1}]}},
          {"create": {"id": %d, "region": "S", "total": %s}}]}""";
    assertThat(
            client
                .sendPost("/v1/transactions", body.formatted("t0", 502, "\"x\""))
                .requireError(400, "INVALID_REQUEST"))
        .startsWith("amendment 2");
    assertThat(
            client
                .sendPost("/v1/transactions", body.formatted("t0", 501, 1))
                .requireError(400, "INVALID_REQUEST"))
        .contains("twice");
    client
        .sendPost("/v1/transactions", body.formatted("t0", 502, 1).substring(0, 99))
        .requireError(400, "INVALID_REQUEST");
    client.getDocument("orders", 501).requireError(404, "NOT_FOUND");
    JsonNode outcome =
        client.sendPost("/v1/transactions", body.formatted("t1", 502, 1)).requireSuccess();
    assertThat(
            client.sendPost("/v1/transactions", body.formatted("t1", 502, "1.0")).requireSuccess())
        .isEqualTo(outcome);
    client
        .sendPost("/v1/transactions", body.formatted("t1", 502, 2))
        .requireError(409, "ALREADY_EXISTS");
    assertThat(client.sendGet("/v1/amendments/t1").requireSuccess()).isEqualTo(outcome);
    assertThat(
            client
                .sendGet("/v1/changes?after=" + (outcome.path("snapshot").asLong() - 1))
                .requireSuccess()
                .at("/commits/0/documents"))
        .hasSize(2);
  }

  @Test
  void concurrentTransfersKeepTheirSumThroughRestarts() throws Exception {
    AtomicBoolean isRunning = new AtomicBoolean(true);
    AtomicLongArray balances = new AtomicLongArray(6);
    AtomicInteger commitCount = new AtomicInteger();
    String filter = " WHERE id BETWEEN 600 AND 605";
    try (Connection connection = connect();
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      insertOrders(connection, 600, 6);
      execute(connection, "UPDATE orders SET total = 100000" + filter);
      List<Future<?>> writers = new ArrayList<>();
      for (int seed = 0; seed < 4; seed++) {
        Random random = new Random(seed);
        Connection own = connect(seed % 2, client.token());
        writers.add(
            executor.submit(
                () -> {
                  try (own) {
                    while (isRunning.get()) {
                      int from = random.nextInt(6);
                      int to = (from + 1 + random.nextInt(5)) % 6;
                      commitTransfer(own, 600 + from, 600 + to);
                      balances.decrementAndGet(from);
                      balances.incrementAndGet(to);
                      commitCount.incrementAndGet();
                    }
                  }
                  return null;
                }));
      }
      try {
        for (String role : List.of("source", "commit-log")) {
          for (ClusterFile.Node node : federation.getClusterFile().getNodes(role)) {
            int targetCount = commitCount.get() + 15;
            Polling.waitUntil(
                "transfers commit",
                () -> {
                  for (boolean usesViews : List.of(true, false)) {
                    ApiResponse sum =
                        client.sendQuery(
                            ApiClient.createQuery("SELECT sum(total) FROM orders" + filter)
                                .put("use_views", usesViews));
                    assertThat(
                            sum.status() == 200 ? sum.body().at("/rows/0/sum").asLong() : 600_000)
                        .isEqualTo(600_000);
                  }
                  return commitCount.get() >= targetCount
                      || writers.stream().anyMatch(Future::isDone);
                });
            federation.restartNode(node.name());
          }
        }
      } finally {
        isRunning.set(false);
      }
      for (Future<?> writer : writers) {
        writer.get();
      }
      client.waitUntilSourcesAreReachable();
      assertThat(
              query(
                  connection,
                  "SELECT total::bigint - 100000 FROM orders" + filter + " ORDER BY id"))
          .hasToString(balances.toString());
    }
  }

  /** Repeats the statement under its id until it has committed. */
  private static void commitTransfer(Connection connection, int fromId, int toId)
      throws SQLException {
    execute(connection, "SET amendment_id = '" + UUID.randomUUID() + "'");
    while (true) {
      try {
        assertThat(
                execute(
                    connection,
                    "UPDATE orders SET total = total + CASE id WHEN %1$d THEN -1 ELSE 1 END WHERE id IN (%1$d, %2$d)"
                        .formatted(fromId, toId)))
            .isEqualTo(2);
        return;
      } catch (SQLException e) {
        assertThat(e.getSQLState()).as("%s", e).isIn("HV00N", "58000", "40001", "40003", "53000");
      }
    }
  }
}

package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PostgresServer;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDateTime;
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
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** Transactions of several documents, over embedded sources and a managed PostgreSQL one. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TransactionTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {region: VARCHAR, total: "DECIMAL(12,2)", code: "VARCHAR?", placed_at: "TIMESTAMP?", extra: "JSON?", ratios: "DOUBLE[]?"}
      collections:
        lines: {number: INTEGER, quantity: INTEGER}
      sources:
        north: {view: "SELECT id, region, total, code, placed_at, extra, ratios FROM orders WHERE region = 'N'", shards: 2}
        south: {view: "SELECT id, region, total, code, placed_at, extra, ratios FROM orders WHERE region = 'S'"}
        stock: {view: "SELECT id, lines FROM orders"}
      materialized_views:
        headers: {fields: ["*"]}
      """;

  @AutoClose private PostgresServer postgres;
  @AutoClose private LocalFederation federation;
  private ApiClient client;

  @BeforeAll
  void startFederation() throws Exception {
    postgres = PostgresServer.start();
    try (Connection owner = postgres.getServer().connect("postgres")) {
      execute(
          owner,
          "CREATE TABLE orders (id bigint PRIMARY KEY, region text NOT NULL, total numeric(12,2) NOT NULL CHECK (total >= 0), code text UNIQUE, placed_at timestamptz, extra jsonb, ratios float8[])");
    }
    ObjectNode definition = (ObjectNode) new YAMLMapper().readTree(FEDERATION);
    definition
        .withObject("/sources/south/store")
        .put("type", "postgresql")
        .set("options", Json.MAPPER.valueToTree(postgres.getServer().getStoreOptions("postgres")));
    federation = LocalFederation.start(definition, List.of(), 2);
    client = federation.getClient(0);
  }

  private Connection connect(int mediatorIndex, String token) throws SQLException {
    String address =
        federation.getClusterFile().getNodes("mediator").get(mediatorIndex).formatAddress(2);
    return DriverManager.getConnection("jdbc:postgresql://" + address + "/docfed", "any", token);
  }

  private Connection connect() throws SQLException {
    return connect(0, client.token());
  }

  @CanIgnoreReturnValue
  private static int execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
      return statement.getUpdateCount();
    }
  }

  private static List<String> query(Connection connection, String sql, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      List<String> values = new ArrayList<>();
      try (ResultSet rows = statement.executeQuery()) {
        while (rows.next()) {
          values.add(rows.getString(1));
        }
      }
      return values;
    }
  }

  /** Odd ids are in the embedded source, and even ones in PostgreSQL. */
  private static void insertOrders(Connection connection, int firstId, int count)
      throws SQLException {
    assertThat(
            execute(
                connection,
                "INSERT INTO orders (id, region, total) SELECT i, CASE WHEN i %% 2 = 1 THEN 'N' ELSE 'S' END, 100 FROM generate_series(%d, %d) i"
                    .formatted(firstId, firstId + count - 1)))
        .isEqualTo(count);
  }

  private static void assertRefused(
      Connection connection, String sql, String sqlState, String text) {
    assertThatThrownBy(() -> execute(connection, sql))
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).as("%s", e).isEqualTo(sqlState))
        .hasMessageContaining(text);
  }

  @Test
  void statementsInsertMoveAndDeleteDocumentsUnderOneVersion() throws SQLException {
    try (Connection connection = connect()) {
      assertThat(
              query(
                  connection,
                  "INSERT INTO orders (id, region, total, placed_at, extra, lines) VALUES (?, 'N', ?, ?, '{\"a\": 1.50}', '[{\"number\": 1, \"quantity\": 5}]'), (2, 'S', 2.005, NULL, NULL, '[]') RETURNING total",
                  1L,
                  new BigDecimal("1.10"),
                  LocalDateTime.of(2027, 1, 2, 3, 4)))
          .containsExactly("1.10", "2.01");
      List<String> versions =
          query(
              connection,
              "UPDATE orders o SET region = CASE WHEN region IS DISTINCT FROM 'N' THEN 'N' ELSE 'S' END, total = total + ?, ratios = ARRAY[0.1, id], code = 'it''s ' || id WHERE id <= ? AND NOT EXISTS (SELECT 1 FROM o.lines l WHERE l.quantity > 9) RETURNING _version",
              10,
              2);
      assertThat(versions).hasSize(2).containsOnly(versions.getFirst());
      assertThat(client.getDocument("orders", 1).requireSuccess().toString())
          .contains(
              "\"region\":\"S\"", "11.1", "[0.1,1", "it's 1", "2027-01-02T03:04", "\"quantity\":5");
      assertThat(query(connection, "DELETE FROM orders WHERE id <= 2 RETURNING code || ?", "!"))
          .containsExactly("it's 1!", "it's 2!");
      assertThat(execute(connection, "DELETE FROM orders WHERE id <= 2")).isZero();
    }
  }

  @Test
  void insertRefusesSurplusColumns() throws SQLException {
    try (Connection connection = connect()) {
      assertRefused(
          connection,
          "INSERT INTO orders (id, region, total) SELECT 50, 'N', 1, 2",
          "42601",
          "its query has 4");
    }
  }

  @Test
  void timesAreStoredInUtcWhateverTheSessionsZone() throws SQLException {
    try (Connection connection = connect()) {
      execute(connection, "SET TimeZone = 'Asia/Tokyo'");
      String instant = "timestamptz '2027-01-02 12:00+09'";
      assertThat(
              query(
                  connection,
                  "INSERT INTO orders (id, region, total, placed_at) VALUES (60, 'N', 1, %s), (61, 'N', 1, timestamp '2027-01-02 03:00'), (62, 'N', 1, '2027-01-02 12:00+09') RETURNING placed_at"
                      .formatted(instant)))
          .hasSize(3)
          .containsOnly("2027-01-02 03:00:00");
      assertThat(
              query(
                  connection,
                  "UPDATE orders SET placed_at = now() WHERE id IN (60, 61) RETURNING placed_at = now()"))
          .containsExactly("t", "t");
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

  @Test
  void psycopgWritesWithAutocommitAndIsRefusedWithout() throws Exception {
    String python = System.getenv("DOCFED_RECENT_PYTHON");
    Assumptions.assumeTrue(python != null, "DOCFED_RECENT_PYTHON is not set");
    String script =
        """
        import datetime, psycopg, sys
        insert = "INSERT INTO orders (id, region, total, placed_at) VALUES (%s, %s, %s, %s) RETURNING id"
        with psycopg.connect(sys.argv[1]) as connection:
            try:
                connection.execute(insert, (700, "N", 1, None))
            except psycopg.Error as error:
                print(error.sqlstate)
        with psycopg.connect(sys.argv[1], autocommit=True) as connection:
            connection.cursor().executemany(insert, [(i, "S", 1.5, datetime.datetime(2027, 1, 1)) for i in (700, 701)])
            cursor = connection.execute("UPDATE orders SET total = %s WHERE id = ANY(%s) RETURNING total", (3, [700, 701]))
            print(cursor.statusmessage, cursor.fetchall())
        """;
    String url =
        "postgresql://any:%s@%s/docfed"
            .formatted(
                client.token(),
                federation.getClusterFile().getNodes("mediator").getFirst().formatAddress(2));
    assertThat(
            Commands.runCommand(new ProcessBuilder(python, "-c", script, url))
                .requireSuccess()
                .lines())
        .containsExactly("25001", "UPDATE 2 [(Decimal('3.00'),), (Decimal('3.00'),)]");
  }
}

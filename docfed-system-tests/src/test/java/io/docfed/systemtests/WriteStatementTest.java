package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.cli.Main;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.LocalFederation;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The values that INSERT, UPDATE and DELETE accept from clients, store and return. */
class WriteStatementTest extends WritableFederationTest {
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
  void returningReadsOnlyTheChangedDocument() throws SQLException {
    try (Connection connection = connect()) {
      execute(
          connection,
          "INSERT INTO orders (id, region, total, lines) VALUES (30, 'N', 1, '[{\"number\": 1, \"quantity\": 5}]')");
      String update = "UPDATE orders o SET total = total + 1 WHERE id = 30 RETURNING ";
      for (String subquery :
          List.of(
              "(SELECT old.total FROM orders old WHERE old.id = o.id)",
              "(SELECT sum(total) FROM public.orders)",
              "EXISTS (SELECT 1 FROM lines l WHERE l.id <> o.id)",
              "(SELECT count(*) FROM lines)")) {
        assertRefused(connection, update + subquery, "0A000", "subquery in RETURNING");
      }
      assertThat(query(connection, update + "total + (SELECT sum(quantity) FROM o.lines)"))
          .containsExactly("7.00");
      assertThat(query(connection, update + "(SELECT count(*) FROM lines l WHERE l.id = o.id)"))
          .containsExactly("1");
    }
  }

  @Test
  void returningDoesNotFixTheSnapshotOfLaterStatements() throws SQLException {
    try (Connection connection = connect()) {
      insertOrders(connection, 40, 2);
      execute(connection, "SET default_transaction_isolation = 'repeatable read'");

      assertRefused(
          connection,
          "DELETE FROM orders WHERE id = 40 RETURNING id; DELETE FROM orders WHERE id = 41 RETURNING id; SELECT 1 / count(*) FROM orders WHERE id IN (40, 41)",
          "22012",
          "2 write statements");
    }
  }

  @Test
  void errorOfABatchLocatesTheFailedStatement() throws SQLException {
    try (Connection connection = connect();
        PreparedStatement update =
            connection.prepareStatement("UPDATE orders SET region = ? WHERE id = ?")) {
      insertOrders(connection, 45, 1);
      int failingIndex = 300;
      for (int index = 0; index <= failingIndex; index++) {
        update.setString(1, index == failingIndex ? null : "N");
        // Most of them find no document.
        update.setLong(2, index % 10 == 0 ? 45 : 46);
        update.addBatch();
      }

      BatchUpdateException failure =
          catchThrowableOfType(BatchUpdateException.class, update::executeBatch);

      long confirmedCount =
          Arrays.stream(failure.getUpdateCounts()).filter(count -> count >= 0).count();
      assertThat(failure.getNextException().getMessage())
          .contains(
              "(%d write statements of this request".formatted(failingIndex - confirmedCount),
              "earlier requests");
    }
  }

  @Test
  void nullIsRefusedInARequiredJsonField() throws Exception {
    ObjectNode definition =
        (ObjectNode)
            new YAMLMapper()
                .readTree(
                    "{document: orders, identity: {id: BIGINT}, fields: {extra: JSON}, sources: {shop: {view: SELECT * FROM orders}}}");
    try (LocalFederation own = LocalFederation.start(definition, List.of(), 1);
        Connection connection =
            DriverManager.getConnection(
                "jdbc:postgresql://%s/docfed"
                    .formatted(
                        own.getClusterFile().getNodes("mediator").getFirst().formatAddress(2)),
                "any",
                own.getClient(0).token())) {
      assertRefused(
          connection, "INSERT INTO orders (id, extra) VALUES (1, NULL)", "22023", "extra");
      execute(connection, "INSERT INTO orders (id, extra) VALUES (1, '{\"a\": null}')");
      assertRefused(connection, "UPDATE orders SET extra = extra -> 'absent'", "22023", "extra");
      assertThat(query(connection, "UPDATE orders SET extra = extra -> 'a' RETURNING extra::text"))
          .containsExactly("null");
    }
  }

  @Test
  void amendCommandKeepsTheSignOfZero(@TempDir Path directory) throws Exception {
    List<String> arguments =
        List.of(
            "amend",
            "{\"type\": \"orders\", \"create\": {\"id\": 55, \"region\": \"N\", \"total\": 1.5, \"code\": null, \"ratios\": [-0.0, 0]}}",
            "--url",
            client.address().toString(),
            "--token-file",
            Files.writeString(directory.resolve("token"), client.token()).toString());

    Commands.runCommand(
            new ProcessBuilder(Commands.createJavaCommand(List.of(), Main.class, arguments)))
        .requireSuccess();

    try (Connection connection = connect()) {
      assertThat(query(connection, "SELECT ratios::text FROM orders WHERE id = 55"))
          .containsExactly("{-0,0}");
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
  void anyExpressionIsConvertedToTheTypeOfItsField() throws SQLException {
    try (Connection connection = connect()) {
      execute(connection, "SET TimeZone = 'Asia/Tokyo'");
      String insert =
          "INSERT INTO orders (id, region, total, placed_at) SELECT %d, 'S', 1, %s RETURNING placed_at";
      assertThat(query(connection, insert.formatted(70, "'2027-01-02 12:00+09'")))
          .containsExactly("2027-01-02 03:00:00");
      assertThat(query(connection, insert.formatted(71, "NULL"))).containsExactly((String) null);
      String update = "UPDATE orders SET %s = %s WHERE id IN (70, 71) RETURNING %1$s::text";
      assertThat(query(connection, update.formatted("placed_at", "'2027-01-02 ' || '12:00+02'")))
          .containsOnly("2027-01-02 10:00:00");
      assertThat(query(connection, update.formatted("times", "ARRAY['2027-01-02 12:00+09']")))
          .containsOnly("{\"2027-01-02 03:00:00\"}");
      assertThat(
              query(connection, update.formatted("extra", "'{\"70\": null}'::jsonb -> id::text")))
          .containsExactly("null", null);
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

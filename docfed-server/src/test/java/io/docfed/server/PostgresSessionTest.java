package io.docfed.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

class PostgresSessionTest extends JdbcTestBase {
  private static final String READ_CUSTOMER = "SELECT customer FROM orders WHERE order_id = ";

  /** Renames the customer of an order, and returns the snapshot before that. */
  private static long renameCustomer(long id) {
    return admin
            .post(
                "/v1/amendments",
                "{\"amendment_id\": \"%d\", \"type\": \"orders\", \"id\": %d, \"set\": {\"customer\": \"new\"}}"
                    .formatted(id, id))
            .getOk()
            .path("snapshot")
            .asLong()
        - 1;
  }

  /** Returns the first column of every result of a script. */
  private static List<String> runScript(Connection session, String script) throws SQLException {
    List<String> values = new ArrayList<>();
    try (Statement statement = session.createStatement()) {
      for (boolean hasRows = statement.execute(script);
          hasRows || statement.getUpdateCount() >= 0;
          hasRows = statement.getMoreResults()) {
        values.addAll(hasRows ? readColumn(statement.getResultSet(), 1) : List.of());
      }
    }
    return values;
  }

  private byte[] copyOut(String sql) throws SQLException, IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    connection.unwrap(PGConnection.class).getCopyAPI().copyOut(sql, output);
    return output.toByteArray();
  }

  @Test
  void oversizedMessageFailsOnlyItsStatement() throws SQLException {
    assertFails("SELECT '" + "x".repeat(2 << 20) + "'", "54000", "1048576");
    assertThat(readColumn("SELECT 1")).containsExactly("1");
  }

  @Test
  void setLocalLastsUntilTheImplicitTransactionEnds() throws SQLException {
    String script = "SET LOCAL snapshot = " + renameCustomer(10) + "; " + READ_CUSTOMER + 10;
    try (Connection simple =
        cluster.connectJdbc(TestCluster.ADMIN_TOKEN, "preferQueryMode=simple")) {
      for (Connection session : List.of(connection, simple)) {
        assertThat(runScript(session, script)).containsExactly("c0");
        assertThat(runScript(session, READ_CUSTOMER + 10)).containsExactly("new");
        assertThatThrownBy(() -> runScript(session, "SET allow_partial = on; SELECT absent"))
            .hasMessageContaining("absent");
        assertThat(runScript(session, "SHOW allow_partial")).containsExactly("off");
      }
    }
    Statement statement = connection.createStatement();
    statement.execute("SET LOCAL snapshot = 1");
    assertThat(statement.getWarnings().getMessage()).contains("no effect");
  }

  @Test
  void setTransactionSnapshotChoosesTheStateToRead() throws SQLException {
    String importSnapshot = "SET TRANSACTION SNAPSHOT '" + renameCustomer(20) + "'";
    execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
    execute(importSnapshot);
    assertThat(readColumn(READ_CUSTOMER + 20)).containsExactly("c0");
    assertFails(importSnapshot, "25001", "before any query");
    execute("ROLLBACK");
    assertThat(readColumn(READ_CUSTOMER + 20)).containsExactly("new");
    assertFails(importSnapshot, "0A000", "REPEATABLE READ");
    assertFails("SET TRANSACTION SNAPSHOT '00000003-1'", "22023", "snapshot number");
    assertFails("SET TRANSACTION SOMEHOW", "42601", "SOMEHOW");
    assertFails("BEGIN ISOLATION LEVEL REPEATABLE", "42601", "REPEATABLE");
  }

  @Test
  void aCursorKeepsTheSettingsOfItsDeclaration() throws SQLException {
    String script =
        "BEGIN; SET LOCAL snapshot = %d; DECLARE c CURSOR FOR %s; RESET snapshot; FETCH c; COMMIT";
    assertThat(runScript(connection, script.formatted(renameCustomer(30), READ_CUSTOMER + 30)))
        .containsExactly("c0");
  }

  @Test
  void aTimestampParameterAppliesItsOffsetAsALiteralDoes() throws SQLException {
    PreparedStatement statement =
        connection.prepareStatement("SELECT order_id FROM orders WHERE placed_at = ?");
    statement.setObject(1, "2026-01-04 09:30+01", Types.OTHER);
    assertThat(readColumn(statement.executeQuery(), 1))
        .containsExactly("3")
        .isEqualTo(
            readColumn("SELECT order_id FROM orders WHERE placed_at = '2026-01-04 09:30+01'"));
  }

  @Test
  void sessionCommandsUseTheLexerOfQueries() throws SQLException {
    try (Connection simple =
        cluster.connectJdbc(TestCluster.ADMIN_TOKEN, "preferQueryMode=simple")) {
      assertThat(
              runScript(
                  simple,
                  "/* /* ; */ */ SET application_name = E'a\\';b' -- comment\n; SHOW application_name;"
                      + " SET /* */ \"max_collection_size\" TO 1_000; SHOW max_collection_size;"
                      + " SET search_path = $x$a;$x$, B; SHOW search_path"))
          .containsExactly("a';b", "1000", "a;, b");
    }
    assertFails("SET statement_timeout = 10s", "42601", "trailing junk");
  }

  @Test
  void rollingBackToASavepointRestoresSettingsAndClosesLaterCursors() throws SQLException {
    assertFails("SAVEPOINT a", "25P01", "transaction blocks");
    execute("BEGIN; SET use_views = off; DECLARE early CURSOR FOR SELECT 1; SAVEPOINT a");
    execute("SET use_views = on; DECLARE late CURSOR FOR SELECT 2; SAVEPOINT b");
    assertFails("SELECT absent", "42703", "absent");
    assertFails("RELEASE b", "25P02", "aborted");
    assertThat(runScript(connection, "ROLLBACK TO a; SHOW use_views; FETCH early"))
        .containsExactly("off", "1");
    assertFails("FETCH late", "34000", "late");
    assertFails("ROLLBACK TO SAVEPOINT b", "3B001", "\"b\"");
    assertThat(runScript(connection, "ROLLBACK TO a; RELEASE a; COMMIT; SHOW use_views"))
        .containsExactly("off");
  }

  @Test
  void aCursorThatHasFailedCannotBeRunAgain() throws SQLException {
    String declare = "DECLARE c CURSOR FOR SELECT lines FROM orders WHERE order_id = 1";
    execute("BEGIN; " + declare + "; SAVEPOINT s");
    cluster.faults.fail("warehouse");
    assertFails("FETCH ALL c", "HV00N", "warehouse");
    cluster.faults.clearFaults();
    execute("ROLLBACK TO s");
    assertFails("FETCH ALL c", "55000", "cannot be run");

    assertThat(
            runScript(connection, "ROLLBACK TO s; CLOSE c; " + declare + "; FETCH ALL c; COMMIT"))
        .hasSize(1);
  }

  @Test
  void copiesInEveryFormat() throws SQLException, IOException {
    String copy =
        "COPY (SELECT E'a\\tb\\\\' AS \"x,y\", NULL AS n, '' AS e, 'q\"' AS q, true AS t) TO STDOUT ";
    assertThat(copyOut(copy)).asString(UTF_8).isEqualTo("a\\tb\\\\\t\\N\t\tq\"\tt\n");
    assertThat(copyOut(copy + "(FORMAT csv, HEADER)"))
        .asString(UTF_8)
        .isEqualTo("\"x,y\",n,e,q,t\na\tb\\,,\"\",\"q\"\"\",t\n");
    assertThat(copyOut(copy + "WITH DELIMITER ';' NULL AS '-' CSV ESCAPE '\\' FORCE QUOTE t"))
        .asString(UTF_8)
        .isEqualTo("a\tb\\;-;;\"q\\\"\";\"t\"\n");
    assertThat(HexFormat.of().formatHex(copyOut("COPY (SELECT 7) TO STDOUT (FORMAT binary)")))
        .isEqualTo("5047434f50590aff0d0a00" + "0000000000000000" + "00010000000400000007" + "ffff");
    assertThat(copyOut("COPY public.reviews (verdict) TO STDOUT"))
        .asString(UTF_8)
        .hasLineCount(TestCluster.ORDER_COUNT + 2);
    assertFails("COPY orders FROM STDIN", "0A000", "TO STDOUT");
    assertFails("COPY orders TO STDOUT (QUOTE '*')", "22023", "not available in the format text");
  }

  @Test
  void copiesARowThatIsTooLargeToBuffer() throws SQLException, IOException {
    String query = "SELECT lines FROM orders WHERE order_id = " + TestCluster.LARGE_ORDER_ID;
    String json = readColumn(query).getFirst();
    assertThat(copyOut("COPY (" + query + ") TO STDOUT csv"))
        .isEqualTo(('"' + json.replace("\"", "\"\"") + "\"\n").getBytes(UTF_8));
    assertThat(copyOut("COPY (" + query + ") TO STDOUT binary"))
        .endsWith(HexFormat.of().parseHex("7d5dffff"))
        .hasSize(json.length() + 28);
  }
}

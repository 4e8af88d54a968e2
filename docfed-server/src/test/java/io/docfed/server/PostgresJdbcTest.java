package io.docfed.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.docfed.server.json.Json;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.sql.Types;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.postgresql.util.PGobject;

class PostgresJdbcTest extends JdbcTestBase {
  @Test
  void repeatableReadKeepsTheSnapshotOfAFailedFirstStatement() throws SQLException {
    connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    connection.setAutoCommit(false);
    Savepoint start = connection.setSavepoint();
    assertThatThrownBy(
            () ->
                readColumn(
                    connection, "SELECT 1 / (order_id - 101) FROM orders ORDER BY order_id", 1))
        .hasMessageContaining("division by zero");
    connection.rollback(start);
    admin
        .post(
            "/v1/amendments",
            "{\"amendment_id\": \"late\", \"type\": \"orders\", \"id\": 111, \"set\": {\"customer\": \"late\"}}")
        .getOk();

    String sql = "SELECT customer FROM orders WHERE order_id = 111";
    assertThat(readColumn(connection, sql, 1)).containsExactly("c1");
    connection.commit();
    assertThat(readColumn(connection, sql, 1)).containsExactly("late");
  }

  @Test
  void runsTheSearchInTextAndThenBinaryFormat() throws SQLException {
    PreparedStatement search =
        connection.prepareStatement(TestCluster.SEARCH.replaceAll("\\$\\d", "?"));
    for (int i = 0; i < 4; i++) {
      search.setString(1, "c3");
      search.setBigDecimal(2, new BigDecimal("100.005"));
      ResultSet rows = search.executeQuery();
      assertThat(rows.next()).isTrue();
      assertThat(rows.getObject("order_id")).isEqualTo(183L);
      assertThat(rows.getObject("total")).isEqualTo(new BigDecimal("183.50"));
      assertThat(rows.getObject("placed_at", LocalDateTime.class)).isEqualTo("2026-07-03T08:30");
      assertThat(rows.getObject("due_date", LocalDate.class)).isEqualTo("2026-12-24");
      assertThat(rows.getObject("urgent")).isEqualTo(true);
      assertThat(rows.getString("reviews"))
          .isEqualTo("[{\"review_number\":1,\"verdict\":\"BAD\"}]");
      assertThat(readColumn(rows, 1)).containsExactly("153", "123");
    }
  }

  @Test
  void ignoresThePaddingOfABpcharParameter() throws SQLException {
    for (String condition : List.of("= ?", "= ANY(?)")) {
      PreparedStatement search =
          connection.prepareStatement(
              "SELECT order_id FROM orders WHERE order_id = 3 AND customer " + condition);
      PGobject padded = new PGobject();
      padded.setType("bpchar");
      padded.setValue("c3  ");
      search.setObject(
          1,
          condition.contains("ANY")
              ? connection.createArrayOf("bpchar", new String[] {"c3  "})
              : padded);
      assertThat(readColumn(search.executeQuery(), 1)).as(condition).containsExactly("3");
    }
  }

  @Test
  void acceptsParametersOfEveryType() throws SQLException {
    Map<String, Object> valuesByCondition =
        Map.of(
            "order_id = ?",
            (short) 3,
            "order_id + 1 = ?",
            4,
            "total = ?",
            3.5,
            "placed_at = ?",
            LocalDateTime.parse("2026-01-04T08:30"),
            "? = placed_at",
            OffsetDateTime.parse("2026-01-04T10:30+02:00"),
            "placed_at IN (?)",
            java.sql.Timestamp.valueOf("2026-01-04 08:30:00"),
            "order_id IN (3, 4) AND due_date = ?",
            java.sql.Date.valueOf("2026-12-24"),
            "order_id IN (3, 4) AND urgent = ?",
            true);
    for (Map.Entry<String, Object> entry : valuesByCondition.entrySet()) {
      PreparedStatement statement =
          connection.prepareStatement("SELECT order_id FROM orders WHERE " + entry.getKey());
      for (int i = 0; i < 3; i++) {
        statement.setObject(1, entry.getValue());
        assertThat(readColumn(statement.executeQuery(), 1)).as(entry.getKey()).containsExactly("3");
      }
    }
  }

  /** The REAL nearest to 3.6 is below it, and the DOUBLE of the DECIMAL 3.6 is not. */
  @Test
  void comparesFloatingPointParametersInTheirOwnType() throws SQLException {
    Map<String, Object> valuesByCondition =
        Map.of(
            "total + 0.1 > ?", 3.6f,
            "(total + 0.1)::real = ?", 3.6f,
            "total = ?", 3.5f,
            "total + 0.1 <> ALL (?)", new float[] {3.6f},
            "(total + 0.1)::real = ANY (?)", new float[] {3.6f},
            "order_id = ANY (?)", new float[] {0.5f, 3},
            "total = ANY (?::real[])", new float[] {0.1f, 3.5f},
            "total = ANY (?)", new double[] {Double.NaN, 3.5});
    for (Map.Entry<String, Object> entry : valuesByCondition.entrySet()) {
      PreparedStatement statement =
          connection.prepareStatement(
              "SELECT order_id FROM orders WHERE order_id = 3 AND " + entry.getKey());
      statement.setObject(1, entry.getValue());
      assertThat(readColumn(statement.executeQuery(), 1)).as(entry.getKey()).containsExactly("3");
    }
  }

  @Test
  void readsAnUndeclaredArrayInTheTypeOfARealOperand() throws SQLException {
    PreparedStatement statement =
        connection.prepareStatement(
            "SELECT order_id FROM orders WHERE (total + 0.1)::real = ANY (?)");
    statement.setObject(1, "{3.6}", Types.OTHER);
    assertThat(readColumn(statement.executeQuery(), 1)).containsExactly("3");
  }

  @Test
  void comparesAnArrayOfExactNumbersInItsDeclaredType() throws SQLException {
    Object decimals = connection.createArrayOf("numeric", new String[] {"3", "3.6"});
    Map<String, Object> arraysByCondition =
        Map.of(
            "order_id::int = ANY (?)", new long[] {3, 5_000_000_000L},
            "order_id = ANY (?)", decimals,
            "(total + 0.1)::real <> ALL (?)", decimals,
            "total + 0.5 = ANY (?)", new int[] {4},
            "'03' = ANY (?)", new int[] {3},
            "order_id::text = ANY (?)", new int[] {3});
    for (Map.Entry<String, Object> entry : arraysByCondition.entrySet()) {
      PreparedStatement statement =
          connection.prepareStatement(
              "SELECT order_id FROM orders WHERE order_id = 3 AND " + entry.getKey());
      statement.setObject(1, entry.getValue());
      assertThat(readColumn(statement.executeQuery(), 1)).as(entry.getKey()).containsExactly("3");
    }
  }

  @Test
  void acceptsArrayParameters() throws SQLException {
    PreparedStatement statement =
        connection.prepareStatement(
            "SELECT order_id FROM orders WHERE order_id = ANY (?) AND customer <> ALL (?)");
    for (int i = 0; i < 3; i++) {
      statement.setObject(1, new long[] {3, 4, 5});
      statement.setArray(2, connection.createArrayOf("varchar", new String[] {"c4", "c3,\"c5\""}));
      assertThat(readColumn(statement.executeQuery(), 1)).containsExactly("5", "3");
    }
  }

  @Test
  void theSessionTimeZoneAppliesToTimestamptzAndNotToFields() throws SQLException {
    execute("SET TIME ZONE 'Asia/Kolkata'");
    String sql = "SELECT placed_at::timestamptz, placed_at FROM orders WHERE order_id = 3";
    assertThat(readColumn(connection, sql, 1)).containsExactly("2026-01-04 14:00:00+05:30");
    assertThat(readColumn(connection, sql, 2)).containsExactly("2026-01-04 08:30:00");
    PreparedStatement statement =
        connection.prepareStatement("SELECT order_id FROM orders WHERE placed_at = ?");
    statement.setObject(1, OffsetDateTime.parse("2026-01-04T10:30+02:00"));
    assertThat(readColumn(statement.executeQuery(), 1)).containsExactly("3");
    execute("SET TIME ZONE -2");
    assertThat(readColumn(sql)).containsExactly("2026-01-04 06:30:00-02");
    execute("SET TIME ZONE INTERVAL '+05:45' HOUR TO MINUTE");
    assertThat(readColumn(sql)).containsExactly("2026-01-04 14:15:00+05:45");
    execute("SET TIME ZONE INTERVAL '-3' HOUR");
    assertThat(readColumn(sql)).containsExactly("2026-01-04 05:30:00-03");
    assertFails("SET TIME ZONE 'Nowhere/Else'", "22023", "Nowhere/Else");
  }

  @Test
  void nowIsFixedForATransaction() throws SQLException {
    connection.setAutoCommit(false);
    List<String> startTime = readColumn("SELECT now()");
    assertThat(readColumn("SELECT now()")).isEqualTo(startTime);
    connection.commit();
    assertThat(readColumn("SELECT now()")).isNotEqualTo(startTime);
  }

  @Test
  void roundTripsDecimalsInBinaryFormat() throws SQLException {
    PreparedStatement statement =
        connection.prepareStatement("SELECT total * 0 + ? FROM orders WHERE order_id = 1");
    for (String text :
        List.of(
            "0.00",
            "1.00",
            "0.00",
            "-12345.678",
            "0.00001",
            "10000.00",
            "99999999999999999999.99")) {
      statement.setBigDecimal(1, new BigDecimal(text));
      ResultSet rows = statement.executeQuery();
      assertThat(rows.next()).isTrue();
      assertThat(rows.getBigDecimal(1)).isEqualTo(text);
    }
  }

  @Test
  void fetchesAPortalInBatchesAtOneSnapshot() throws SQLException {
    connection.setAutoCommit(false);
    Statement statement = connection.createStatement();
    statement.setFetchSize(7);
    ResultSet rows =
        statement.executeQuery("SELECT customer FROM orders WHERE order_id BETWEEN 60 AND 100");
    admin
        .post(
            "/v1/amendments",
            "{\"amendment_id\": \"a\", \"type\": \"orders\", \"id\": 60, \"set\": {\"customer\": \"new\"}}")
        .getOk();
    assertThat(readColumn(connection, "SELECT customer FROM orders WHERE order_id = 60", 1))
        .containsExactly("new");
    assertThat(readColumn(rows, 1)).hasSize(41).endsWith("c0");
    assertThat(statement.executeQuery("SELECT order_id FROM orders").next()).isTrue();
    connection.commit();
    cluster.awaitIdle();
  }

  @Test
  void repeatableReadKeepsTheFirstSnapshot() throws SQLException {
    connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    connection.setAutoCommit(false);
    String sql = "SELECT customer FROM orders WHERE order_id = 110";
    assertThat(readColumn(connection, sql, 1)).containsExactly("c0");
    admin
        .post(
            "/v1/amendments",
            "{\"amendment_id\": \"b\", \"type\": \"orders\", \"id\": 110, \"set\": {\"customer\": \"new\"}}")
        .getOk();
    assertThat(readColumn(connection, sql, 1)).containsExactly("c0");
    connection.commit();
    assertThat(readColumn(connection, sql, 1)).containsExactly("new");
  }

  @Test
  void streamsARowThatIsTooLargeToBuffer() throws SQLException {
    List<String> values =
        readColumn(
            connection, "SELECT order_id, lines, total FROM orders WHERE order_id >= 200", 2);
    assertThat(values.stream().map(value -> Json.parse(value.getBytes(UTF_8)).size()))
        .containsExactly(2, TestCluster.LARGE_ORDER_LINE_COUNT, 2);
  }

  @Test
  void aPartialAnswerNeedsTheSettingAndCarriesAWarning() throws SQLException {
    cluster.faults.fail("south");
    String sql = "SELECT order_id FROM orders WHERE order_id <= 4";
    assertFails(sql, "HV00N", "south");
    assertFails(sql, "HV00N", "Hint: SET allow_partial");
    execute("SET allow_partial = on");
    Statement statement = connection.createStatement();
    assertThat(readColumn(statement.executeQuery(sql), 1)).containsExactly("4", "2");
    assertThat(statement.getWarnings().getMessage()).contains("partial", "south");
    execute("RESET allow_partial");
    assertFails(sql, "HV00N", "south");
  }

  @Test
  void aTruncatedCollectionCarriesAWarning() throws SQLException {
    execute("SET max_collection_size = 1");
    Statement statement = connection.createStatement();
    assertThat(
            readColumn(statement.executeQuery("SELECT lines FROM orders WHERE order_id = 1"), 1)
                .getFirst())
        .containsOnlyOnce("line_number");
    assertThat(statement.getWarnings().getMessage()).contains("max_collection_size");
  }

  @Test
  void cancellationAndTimeoutsReachTheSources() throws SQLException {
    cluster.faults.blockSource("warehouse");
    Statement statement = connection.createStatement();
    CompletableFuture<Void> failure =
        CompletableFuture.runAsync(
            () ->
                assertThatThrownBy(() -> statement.execute("SELECT * FROM orders"))
                    .hasMessageContaining("cancelled"),
            Thread::startVirtualThread);
    await().until(() -> cluster.faults.getBlockedCallCount() > 0);
    statement.cancel();
    failure.join();
    execute("SET statement_timeout = '200ms'");
    assertFails("SELECT * FROM orders", "57014", "timeout");
    await().until(() -> cluster.faults.getBlockedCallCount() == 0);
    assertThat(connection.isValid(30)).isTrue();
  }

  @Test
  void anErrorHasAPositionAndAbortsTheTransaction() throws SQLException {
    assertFails("SET allow_partiall = on", "42704", "allow_partial");
    assertFails("SET allow_partial = maybe", "22023", "maybe");
    connection.setAutoCommit(false);
    execute("SET allow_partial = on");
    assertFails("SELECT nope FROM orders", "42703", "Position: 8");
    assertFails("SELECT 1", "25P02", "aborted");
    connection.rollback();
    assertThat(readColumn(connection, "SHOW allow_partial", 1)).containsExactly("off");
  }
}

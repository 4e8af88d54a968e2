package io.docfed.mediator.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.docfed.mediator.operator.SpillSettings;
import io.docfed.planner.sql.SqlException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatementErrorsTest {
  private OrdersFixture orders;

  @BeforeEach
  void createOrders(@TempDir Path directory) {
    orders = new OrdersFixture(10, directory);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "SELECT regoin FROM orders | line 1, column 8: the column \"regoin\" does not exist; did you mean \"region\"?",
        "SELECT * FROM ordres | column 15: the table \"ordres\" does not exist; did you mean \"orders\"?",
        "SELECT 1 FROM orders o, o.line | the collection \"line\" does not exist; did you mean \"lines\"?",
        "SELECT * FORM orders | did you mean \"FROM\"?",
        "SELECT * FROM orders WEHRE id = 1 | column 22: syntax error at or near \"WEHRE\"; did you mean \"WHERE\"?",
        "SELECT * FROM orders WHERE | syntax error at end of input",
        "SELECT * FROM orders WHERE region = 'r1 | column 37: the opening ' is not closed",
        "SELECT * FROM orders  WHERE placed_on > 'soon' | column 29: invalid input for type DATE: \"soon\"",
        "SELECT * FROM orders  WHERE region > 5 | column 29: the operator > cannot combine the types VARCHAR and INTEGER",
        "SELECT id FROM orders o JOIN o.lines l ON true | the column \"id\" is ambiguous: both o and l have it",
        "SELECT region, amount + 1 FROM orders GROUP BY 1 | column 16: \"amount + 1\" reads a column that must appear in GROUP BY",
        "SELECT (SELECT sum(price) + number FROM o.lines) FROM orders o | must appear in GROUP BY",
        "SELECT 1e5000 | exceeds 1000 digits"
      })
  void invalidStatementsNameThePositionAndTheCause(String sql, String expectedMessage) {
    assertThat(orders.getError(sql)).startsWith("INVALID_QUERY line 1").contains(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "DELETE FROM orders | DELETE",
        "SELECT 1; SELECT 2 | more than one statement",
        "SELECT * FROM (orders JOIN lines USING (id)) t | a join in parentheses",
        "SELECT (region, id) FROM orders | row constructors",
        "SELECT 1 FROM orders WHERE region <-> 'a' | the operator <->",
        "SELECT 1 FROM orders FOR UPDATE | FOR UPDATE",
        "SELECT sha256(region) FROM orders | the function \"sha256\"",
        "SELECT 1 FROM orders NATURAL JOIN lines | NATURAL JOIN",
        "SELECT * FROM orders a JOIN orders b USING (region) | collections of two different documents",
        "SELECT b.* FROM orders a LEFT JOIN orders b USING (region) | a side that an outer join pads",
        "SELECT (SELECT 1 FROM (SELECT o.lines) l) FROM orders o | collections of two different documents",
        "SELECT * FROM json_each('{}') | the function \"json_each\" in FROM",
        "SELECT * FROM generate_series(1, 3) WITH ORDINALITY | WITH ORDINALITY",
        "SELECT id FROM orders ORDER BY region FETCH FIRST 3 ROWS WITH TIES | WITH TIES",
        "SELECT region FROM orders GROUP BY DISTINCT region | GROUP BY DISTINCT",
        "SELECT generate_series(1, 2), generate_series(1, 3) | two set-returning functions",
        "SELECT 1 FROM orders LIMIT random() | random() or a subquery across documents in this position",
        "VALUES (random()) | random() or a subquery across documents in this position",
        "SELECT 1 FROM orders a LEFT JOIN orders b ON EXISTS (SELECT 1 FROM lines WHERE price IN (a.amount, b.amount)) | reads both sides",
        "SELECT sum(id) OVER (ROWS 1 PRECEDING EXCLUDE TIES) FROM orders | EXCLUDE in a window frame",
        "SELECT count(DISTINCT id) OVER () FROM orders | DISTINCT or ORDER BY in the arguments of a window function",
        "SELECT percentile_disc(amount) WITHIN GROUP (ORDER BY id) FROM orders GROUP BY amount | fraction is not a constant",
        "WITH RECURSIVE a (n) AS (SELECT 1 UNION SELECT n FROM a LIMIT 1) SELECT n FROM a | LIMIT or OFFSET of a recursive query",
        "SELECT to_tsvector('simple', code) FROM orders | text search other than",
        "SELECT to_tsvector('english', 'a') @@ plainto_tsquery('english', 'a') | text search other than",
        "SELECT ARRAY[ARRAY[1]] | arrays of arrays",
        "SELECT (ARRAY[1])[1:2] | array slices",
        "SELECT '{}'::json | the type \"json\"",
        "SELECT ARRAY[now()]::text | an array of TIMESTAMPTZ",
        "SELECT regexp_replace('a', '(a)+', '\\1') | a repeated group",
        "SELECT regexp_replace('a', 'a*?b*', '') | non-greedy",
        "SELECT amount::money FROM orders | the type \"money\"",
        "SELECT current_time | CURRENT_TIME",
        "SELECT 'aa' ~ '(a)\\1' | the back reference",
        "SELECT 'a' ~ 'a(?=b)' | lookaround",
        "SELECT to_char(now(), 'J') | J in the template",
        "SELECT (SELECT sum(o.amount) FROM o.lines) FROM orders o | reads only the enclosing query's columns",
        "SELECT 1 FROM orders WHERE lines IS NULL | the collection lines as an operand",
        "SELECT DISTINCT lines FROM orders | a collection in a grouped or DISTINCT row"
      })
  void unsupportedStatementsNameTheConstruct(String sql, String construct) {
    assertThat(orders.getError(sql)).startsWith("UNSUPPORTED_QUERY").contains(construct);
  }

  @Test
  void thePositionCountsCodePointsAcrossLines() {
    SqlException error =
        catchThrowableOfType(SqlException.class, () -> orders.query("SELECT '😀',\n  nothing"));

    assertThat(error.getMessage()).startsWith("line 2, column 3:");
    assertThat(error.getPosition()).isEqualTo(15);
  }

  @Test
  void faultyParametersAreNamed() {
    assertThat(orders.getError("SELECT $2", 1L))
        .isEqualTo("INVALID_REQUEST parameters has 1 values, but the statement needs 2");
    assertThat(orders.getError("SELECT 1 FROM orders WHERE id = 2", 1L))
        .contains("the statement needs 0");
    assertThat(orders.getError("SELECT 1 FROM orders WHERE placed_on = $1", "soon"))
        .isEqualTo("INVALID_REQUEST parameter $1: invalid input for type DATE: \"soon\"");
    assertThat(orders.getError("SELECT 1 FROM orders WHERE region = $1", "a\0"))
        .contains("parameter $1", "U+0000");
  }

  @Test
  void oversizedStatementsAreRefused() {
    String nestedCopies = "amount";
    for (int i = 0; i < 40; i++) {
      nestedCopies = "nullif(" + nestedCopies + ", 1)";
    }
    for (String expression :
        List.of(
            "'" + "a".repeat(1_000_000) + "'",
            "id IN (" + "1,".repeat(40_000) + "1)",
            "(".repeat(20_000) + "1" + ")".repeat(20_000),
            "NOT ".repeat(20_000) + "true",
            "- ".repeat(20_000) + "1",
            "1" + " + 1".repeat(20_000),
            "1" + "::int".repeat(20_000),
            "id" + ", id".repeat(2000),
            nestedCopies)) {
      assertThat(orders.getError("SELECT " + expression + " FROM orders"))
          .startsWith("LIMIT_EXCEEDED");
    }
  }

  @Test
  void outerJoinsThatWouldMultiplyAHugeConditionAreRefused() {
    String joins =
        IntStream.range(0, 8)
            .mapToObj(" LEFT JOIN o.notes n%d ON true"::formatted)
            .collect(Collectors.joining());
    String list = "o.id IN (" + "2,".repeat(5000) + "2)";

    assertThat(orders.query("SELECT 1 FROM orders o" + joins + " WHERE " + list)).hasSize(1);
    assertThat(
            orders.getError("SELECT 1 FROM orders o" + joins + " WHERE n7.body IS NULL OR " + list))
        .startsWith("LIMIT_EXCEEDED");
  }

  @Test
  void largeStatementsBelowTheLimitsRunOnAVirtualThread() throws Exception {
    String ids =
        LongStream.range(8, 20_000).mapToObj(Long::toString).collect(Collectors.joining(","));
    String alternatives =
        LongStream.range(9, 5000).mapToObj(id -> "id = " + id).collect(Collectors.joining(" OR "));
    String nested = "(".repeat(90) + "id" + " + 0".repeat(250) + ")".repeat(90);
    FutureTask<List<Integer>> rowCounts =
        new FutureTask<>(
            () ->
                Stream.of("id IN (" + ids + ")", alternatives, nested + " = 1")
                    .map(filter -> orders.query("SELECT id FROM orders WHERE " + filter).size())
                    .toList());
    Thread.startVirtualThread(rowCounts);

    assertThat(rowCounts.get()).containsExactly(3, 2, 1);
  }

  @Test
  void aLongEvaluationEndsAtItsDeadline(@TempDir Path directory) {
    OrdersFixture huge =
        new OrdersFixture(
            List.of(OrdersFixture.createOrder(1, 5000)), SpillSettings.createDefault(directory));
    huge.timeout = Duration.ofMillis(50);

    assertThat(huge.getError("SELECT count(*) FROM orders o, o.lines a, o.lines b, o.lines c"))
        .startsWith("TIMEOUT");
    assertThat(
            huge.getError(
                "SELECT 1 FROM orders o, o.lines a, o.lines b, o.lines c WHERE a.price + b.price + c.price < 0"))
        .startsWith("TIMEOUT");
  }
}

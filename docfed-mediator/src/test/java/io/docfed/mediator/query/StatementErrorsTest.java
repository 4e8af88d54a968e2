package io.docfed.mediator.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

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
        "WITH RECURSIVE a AS (SELECT 1) SELECT * FROM a | WITH RECURSIVE",
        "SELECT 1; SELECT 2 | more than one statement",
        "SELECT id FROM orders EXCEPT SELECT id FROM lines | EXCEPT",
        "SELECT 1 FROM orders RIGHT JOIN lines USING (id) | RIGHT JOIN",
        "SELECT row_number() OVER () FROM orders | window functions",
        "SELECT DISTINCT ON (region) id FROM orders | DISTINCT ON",
        "SELECT * FROM (orders JOIN lines USING (id)) t | a join in parentheses",
        "SELECT * FROM generate_series(1, 3) | functions in FROM",
        "SELECT (region, id) FROM orders | row constructors",
        "SELECT 1 FROM orders WHERE region @> 'a' | the operator @>",
        "SELECT ARRAY[1] | an array outside ANY",
        "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY id) FROM orders | percentiles",
        "SELECT 1 FROM orders FOR UPDATE | FOR UPDATE",
        "SELECT md5(region) FROM orders | the function \"md5\"",
        "SELECT amount::money FROM orders | the type \"money\"",
        "SELECT current_time | CURRENT_TIME",
        "SELECT 1 FROM orders o JOIN lines l ON l.number = o.id | a join that is not on id",
        "SELECT 1 FROM orders o JOIN lines l ON l.id = o.id OR true | a join that is not on id",
        "SELECT 1 FROM orders a, orders b LEFT JOIN lines l ON l.id = a.id AND l.id = b.id | a join that is not on id",
        "SELECT 1 FROM orders WHERE EXISTS (SELECT 1 FROM lines WHERE price = amount) | correlated, but not on id",
        "SELECT 1 FROM orders JOIN (SELECT region FROM orders GROUP BY 1) t USING (region) | groups of several documents",
        "SELECT 1 FROM orders JOIN (VALUES ('a'), ('a')) t (region) USING (region) | unique",
        "SELECT 1 FROM (VALUES ('a'), ('b')) t (region) LEFT JOIN orders USING (region) | LEFT JOIN after only constants",
        "SELECT 1 FROM orders o WHERE 1 IN (SELECT number FROM o.lines LIMIT 2) | LIMIT in a correlated subquery",
        "SELECT (SELECT 1 FROM (SELECT * FROM o.lines) l) FROM orders o | reads the enclosing query",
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

package io.docfed.mediator.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.access.Role;
import io.docfed.mediator.operator.SpillSettings;
import io.docfed.mediator.query.OrdersFixture.Page;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * How relational operators read, spill and page. Their rows are compared with PostgreSQL's
 * elsewhere.
 */
class RelationalQueryTest {
  private static final int ORDER_COUNT = 1500;
  private static final String RANKING =
      "SELECT id, rank() OVER (PARTITION BY region ORDER BY amount) FROM orders WHERE id IN (SELECT id + 1 FROM notes)";

  @TempDir private Path directory;

  static List<String> listStatements() {
    return List.of(
        "SELECT a.id, b.id, l.price FROM orders a JOIN orders b ON b.id = a.id / 2 JOIN lines l ON l.id = a.id - 1 AND l.price > b.amount",
        "SELECT a.id, b.id FROM orders a JOIN orders b USING (region) WHERE a.id % 700 = 1",
        "SELECT a.code, n.body FROM orders a FULL JOIN notes n ON n.id = a.id * 3",
        "SELECT a.id, t.n FROM orders a LEFT JOIN (SELECT code, count(*) AS n FROM orders JOIN lines USING (id) GROUP BY 1) t USING (code)",
        "SELECT a.id, b.id FROM orders a JOIN orders b ON b.id > a.id + 1490 WHERE a.id < 20",
        "SELECT id, (SELECT string_agg(code, '') FROM orders o WHERE o.amount = a.amount AND o.id < 200), CASE WHEN id = 0 THEN (SELECT id FROM orders o WHERE o.region = a.region) END FROM orders a ORDER BY code",
        "SELECT * FROM orders a WHERE EXISTS (SELECT 1 FROM lines l WHERE l.price = a.id AND l.number = 2)",
        "SELECT id, number, row_number() OVER (ORDER BY price), sum(price) OVER (ORDER BY id ROWS 70 PRECEDING), lead(id, 900) OVER (), min(id) OVER (PARTITION BY number) FROM lines",
        "SELECT DISTINCT ON (price) id FROM lines",
        "SELECT id / 2 FROM lines EXCEPT ALL SELECT id FROM notes",
        "SELECT region, percentile_cont(0.3) WITHIN GROUP (ORDER BY id), mode() WITHIN GROUP (ORDER BY amount), array_agg(id) FROM orders GROUP BY ROLLUP (region)",
        "WITH RECURSIVE r (n) AS (SELECT 1::bigint UNION SELECT id FROM r, (VALUES (0), (1)) v (k), orders WHERE id = (2 * n + k) % 500) SELECT n FROM r");
  }

  @ParameterizedTest
  @MethodSource("listStatements")
  void neitherSpillingNorEstimatesChangeTheRowsOrTheirOrder(String sql) {
    List<String> expected = createFixture().query(sql);
    assertThat(expected).isNotEmpty();
    for (int seed = 0; seed < 4; seed++) {
      OrdersFixture orders = createFixture(seed % 2 == 0 ? 20_000 : 8 << 20);
      Random random = new Random(seed);
      orders.readers.estimates = _ -> 1L << random.nextInt(24);
      AtomicLong reservedBytes = new AtomicLong();
      orders.governor = new CountingGovernor(reservedBytes, new AtomicLong());
      assertThat(orders.queryInPages(sql, expected.size() / 3 + 1))
          .as("seed %d", seed)
          .isEqualTo(expected);
      assertThat(reservedBytes).hasValue(0);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT b.id FROM orders a JOIN orders b USING (code) WHERE a.id = 42",
        "SELECT a.id, b.id FROM orders a LEFT JOIN orders b USING (code) WHERE a.id = 42",
        "SELECT c.id FROM orders c JOIN notes n ON n.id = c.id JOIN notes m USING (body) JOIN orders a ON a.id / 2 = m.id WHERE a.code = 'code-84'",
        "SELECT b.id FROM orders a, orders b WHERE a.id = 42 AND (b.code = a.code OR b.id BETWEEN a.id - 1 AND a.id + 1)",
        "SELECT a.id, b.id FROM orders a LEFT JOIN orders b ON b.id BETWEEN a.id - 1 AND a.id + 1 WHERE a.id = 42",
        "SELECT * FROM orders b WHERE EXISTS (SELECT 1 FROM orders a WHERE a.code = b.code AND a.id = 42)",
        "SELECT a.id, (SELECT count(*) FROM orders b WHERE b.code = a.code) FROM orders a LIMIT 3",
        "SELECT b.id FROM orders a JOIN orders b USING (code) WHERE EXISTS (SELECT 1 FROM a.notes WHERE body = 'note 42')"
      })
  void theSelectiveSideFiltersTheOthers(String sql) {
    for (AccessPolicy policy :
        List.of(AccessPolicy.UNRESTRICTED, new AccessPolicy("region = 'r0'", Set.of()))) {
      OrdersFixture orders = createFixture();
      orders.user = new Principal("analyst", Role.ANALYST, policy);
      assertThat(orders.query(sql)).isNotEmpty();
      assertThat(orders.readers.scannedDocumentCount)
          .as("%s", orders.readers.requests)
          .isLessThan(10);
    }
  }

  @Test
  void aFirstPageReadsLittleOfAJoinOfLargeTables() {
    OrdersFixture orders = createFixture();
    Page page =
        orders.execute(
            QueryRequest.of("SELECT DISTINCT b.* FROM orders a JOIN orders b ON a.code = b.code")
                .withPageSize(5));
    assertThat(page.rows()).hasSize(5).first().asString().startsWith("{'id':1499,");
    assertThat(orders.readers.scannedDocumentCount).isLessThan(50);
  }

  @Test
  void aBindJoinThatFindsFewMatchesRestartsWithAFilterAndRepeatsNoRow() {
    String sql =
        "SELECT a.id FROM orders a JOIN orders b USING (code) WHERE b.id % 20 = 1 AND a.id % 1000 + b.id % 1000 = 2";
    OrdersFixture orders = new OrdersFixture(30_000, directory);
    orders.readers.estimates = LongUnaryOperator.identity();
    assertThat(orders.query(sql + " LIMIT 30"))
        .isEqualTo(
            LongStream.range(0, 30).mapToObj(i -> "{'id':" + (29_001 - 1000 * i) + "}").toList());
    assertThat(orders.readers.requests.getLast()).contains("code IN", "1480 more");
    assertThat(orders.readers.scannedDocumentCount).isLessThan(15_000);
  }

  @Test
  void largeInputsStayWithinTheMemoryOfTheirOperators() {
    long operatorBytes = 1 << 20;
    OrdersFixture orders =
        new OrdersFixture(
            OrdersFixture.createOrders(1),
            new SpillSettings(directory, operatorBytes, Long.MAX_VALUE));
    AtomicLong peakBytes = new AtomicLong();
    orders.governor = new CountingGovernor(new AtomicLong(), peakBytes);
    // Without spilling, the join's table alone would take 50 MB.
    assertThat(
            orders.query(
                "SELECT count(*), max(r) FROM (SELECT rank() OVER (ORDER BY -a) AS r FROM generate_series(1, 100000) a JOIN generate_series(1, 200000) b ON md5(a || '') = md5(b || '')) t"))
        .containsExactly("{'count':100000,'max':100000}");
    assertThat(peakBytes.get()).isBetween(operatorBytes, 8 * operatorBytes);
  }

  @Test
  void laterPagesOfABlockingPlanReadNoSource() {
    OrdersFixture orders = createFixture();
    List<String> expected = orders.query(RANKING);
    int requestCount = orders.readers.requests.size();
    assertThat(orders.queryInPages(RANKING, 50)).isEqualTo(expected).hasSizeGreaterThan(500);
    assertThat(orders.readers.requests).hasSize(2 * requestCount);
  }

  @Test
  void aStreamingJoinRunsLogarithmicallyOften() {
    OrdersFixture orders = createFixture();
    assertThat(orders.queryInPages("SELECT a.id, g FROM orders a, generate_series(1, 2) g", 10))
        .hasSize(2 * ORDER_COUNT);
    assertThat(orders.readers.requests).hasSizeLessThanOrEqualTo(4);
  }

  @Test
  void anotherMediatorGivesTheSamePagesAndRandomNumbers() {
    OrdersFixture first = createFixture();
    Page page =
        first.execute(
            QueryRequest.of("SELECT id, random() FROM orders ORDER BY random()").withPageSize(100));
    for (int i = 0; i < 3; i++) {
      String cursor = page.summary().nextCursor();
      page = first.resume(cursor);
      assertThat(createFixture().resume(cursor).rows()).isEqualTo(page.rows()).hasSize(100);
      assertThat(first.resume(cursor).rows()).isEqualTo(page.rows());
    }
  }

  @Test
  void aPageIsRefusedIfTheEarlierRowsHaveChanged() {
    String cursor =
        createFixture().execute(QueryRequest.of(RANKING).withPageSize(10)).summary().nextCursor();
    assertThatThrownBy(() -> new OrdersFixture(ORDER_COUNT - 9, directory).resume(cursor))
        .isInstanceOfSatisfying(
            DocfedException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.SNAPSHOT_EXPIRED));
  }

  @Test
  void anErrorInALaterRowFailsOnlyItsOwnPage() {
    OrdersFixture orders = createFixture();
    Page page =
        orders.execute(
            QueryRequest.of("SELECT 1 / (30 - row_number() OVER ()) FROM orders").withPageSize(20));
    assertThat(page.rows()).hasSize(20);
    assertThatThrownBy(() -> orders.resume(page.summary().nextCursor()))
        .hasMessageContaining("division by zero");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a.id FROM orders a LEFT JOIN notes n ON n.id = a.id + 1 WHERE n.id IS NULL",
        "SELECT id FROM orders a WHERE NOT EXISTS (SELECT 1 FROM notes n WHERE n.id = a.id + 1)",
        "SELECT id + 1 FROM orders EXCEPT SELECT id FROM notes",
        "SELECT rank() OVER (ORDER BY id) FROM notes",
        "SELECT a.id FROM orders a JOIN (SELECT region, count(body) AS n FROM orders LEFT JOIN notes USING (id) GROUP BY 1) t ON t.n = a.amount"
      })
  void missingRowsThatCouldInventARowFailAPartialAnswer(String sql) {
    OrdersFixture orders = createFixture();
    QueryRequest request = QueryRequest.of(sql).withAllowPartial(true);
    assertThat(orders.execute(request).summary().isComplete()).isTrue();
    orders.readers.unreachableCollections.add("notes");
    assertThatThrownBy(() -> orders.execute(request))
        .isInstanceOfSatisfying(
            DocfedException.class,
            error -> assertThat(error.getUnreachableSources()).containsExactly("notes"));
  }

  @Test
  void noExpressionOfAJoinSeesAHiddenDocument() {
    OrdersFixture orders = new OrdersFixture(9, directory);
    orders.user =
        new Principal("analyst", Role.ANALYST, new AccessPolicy("region = 'r1'", Set.of("code")));
    assertThat(
            orders.query(
                "SELECT b.id, (SELECT count(*) FROM orders c WHERE 1 / (c.id - a.id - 1) < 2) FROM orders a JOIN orders b ON b.id > a.id AND 1 / (b.amount - 5) < 2 WHERE a.id = 1"))
        .containsExactly("{'id':7,'count':3}", "{'id':4,'count':3}");
    assertThat(orders.getError("SELECT 1 FROM orders a JOIN orders b USING (code)"))
        .startsWith("FORBIDDEN");
    assertThat(orders.getError("SELECT 1 FROM orders a, LATERAL (SELECT a.code) t"))
        .startsWith("FORBIDDEN");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n FROM r) SELECT count(*) FROM r",
        "SELECT count(*) FROM generate_series(1, 1e18)",
        "SELECT count(*) FROM orders a, orders b, orders c WHERE a.id + b.id + c.id < 0",
        "SELECT count(*) FROM orders a WHERE (SELECT count(*) FROM generate_series(1, 500) g, generate_series(a.id, 2000)) < 0"
      })
  void unboundedWorkEndsAtTheTimeout(String sql) {
    OrdersFixture orders = createFixture();
    orders.timeout = Duration.ofMillis(100);
    assertThat(orders.getError(sql)).startsWith("TIMEOUT");
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aConditionDoesNotGrowExponentiallyInNestedJoins() {
    String sql = "SELECT id AS n, code FROM orders WHERE id = 1";
    for (int depth = 0; depth < 30; depth++) {
      sql = "SELECT n + n AS n, code FROM (" + sql + ") t JOIN orders USING (code)";
    }
    assertThat(new OrdersFixture(3, directory).query("SELECT n FROM (" + sql + ") t WHERE n > 0"))
        .containsExactly("{'n':" + (1 << 30) + "}");
  }

  @Test
  void operatorsThatWouldOverflowTheStackAreRefused() {
    IntFunction<String> rank =
        count ->
            IntStream.range(0, count)
                .mapToObj(i -> "rank() OVER (ORDER BY id + " + i + ")")
                .collect(Collectors.joining(", ", "SELECT ", " FROM orders"));
    OrdersFixture orders = new OrdersFixture(3, directory);
    assertThat(orders.query(rank.apply(100))).hasSize(3);
    assertThat(orders.getError(rank.apply(101))).startsWith("LIMIT_EXCEEDED").contains("100 deep");
  }

  @Test
  void theLimitOnOuterJoinsAppliesOnlyWithinADocument() {
    String joins =
        IntStream.range(1, 12)
            .mapToObj(i -> " LEFT JOIN orders t%d ON t%<d.id = t%d.id + 1".formatted(i, i - 1))
            .collect(Collectors.joining());
    assertThat(createFixture().query("SELECT t11.id FROM orders t0" + joins + " WHERE t0.id = 1"))
        .containsExactly("{'id':12}");
  }

  @Test
  void explainShowsTheOperatorsAndOneScanForEachDocument() {
    List<String> plan =
        createFixture()
            .query(
                "EXPLAIN SELECT b.id, rank() OVER (ORDER BY b.amount) FROM orders a JOIN notes n USING (id) JOIN orders b USING (code)"
                    + " WHERE n.author = 'ann' AND EXISTS (SELECT 1 FROM lines l WHERE l.price = b.amount)");
    assertThat(String.join("\n", plan))
        .containsSubsequence(
            "window: rank() order by b.amount",
            "inner apply: hash or bind on b.amount = lines.price",
            "hash or bind inner join: on b.code = a.code",
            "scan: orders;",
            "scan: orders where EXISTS (SELECT 1 FROM notes WHERE notes.author = 'ann')",
            "matching rows");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(id, number) IN ((5, 1), (6, 2))",
        "(id = 5 AND number = 1) OR (number = 2 AND 6 = id)"
      })
  void itemsAreLookedUpByTheIdentitiesOfTheirKeys(String condition) {
    OrdersFixture orders = createFixture();
    assertThat(orders.query("SELECT id, number FROM lines WHERE " + condition))
        .containsExactly("{'id':6,'number':2}", "{'id':5,'number':1}");
    assertThat(orders.readers.requests.getFirst()).startsWith("scan id IN (5, 6) AND ");
  }

  private OrdersFixture createFixture() {
    OrdersFixture orders = new OrdersFixture(ORDER_COUNT, directory);
    orders.readers.estimates = LongUnaryOperator.identity();
    return orders;
  }

  private OrdersFixture createFixture(long operatorMemoryBytes) {
    return new OrdersFixture(
        OrdersFixture.createOrders(ORDER_COUNT),
        new SpillSettings(directory, operatorMemoryBytes, Long.MAX_VALUE));
  }
}

package io.docfed.mediator.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.mediator.access.AccessPolicy;
import io.docfed.model.schema.DataType;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultFormatTest {
  private OrdersFixture orders;

  @BeforeEach
  void createOrders(@TempDir Path directory) {
    orders = new OrdersFixture(10, directory);
  }

  @Test
  void describeInfersParameterTypesFromTheirUse() {
    StatementDescription description =
        orders.engine.describe(
            "SELECT sum(amount) AS total, $4 FROM orders WHERE placed_on > $1 AND id = $3 LIMIT $2",
            Arrays.asList(DataType.VARCHAR, null, DataType.NUMERIC),
            orders.user);

    assertThat(description.parameterTypes())
        .containsExactly(DataType.DATE, DataType.BIGINT, DataType.NUMERIC, DataType.VARCHAR);
    assertThat(description.columns())
        .containsExactly(
            new ResultColumn("total", DataType.NUMERIC),
            new ResultColumn("?column?", DataType.VARCHAR));
  }

  @Test
  void inlineLiteralsShareAPlanButNotTheirValuesOrTypes() {
    PlanCache plans = new PlanCache(OrdersFixture.SCHEMA, Set.of());
    Function<String, CompiledStatement> prepare =
        filter ->
            plans
                .get(
                    "SELECT id FROM orders WHERE " + filter + " ORDER BY 1",
                    List.of(),
                    AccessPolicy.UNRESTRICTED)
                .statement();

    assertThat(prepare.apply("region IN ('a', 'b') AND id BETWEEN 5 AND 7"))
        .isSameAs(prepare.apply("region IN ('c','d')  AND id BETWEEN 8 AND 9"));
    assertThat(orders.query("SELECT id FROM orders WHERE id = 7 / 2")).containsExactly("{'id':3}");
    assertThat(orders.query("SELECT id FROM orders WHERE id = 9 / 2")).containsExactly("{'id':4}");
    assertThat(orders.query("SELECT id FROM orders WHERE id = 9.0 / 2")).isEmpty();
    assertThat(
            orders
                .engine
                .describe("SELECT id FROM orders WHERE id = 9", List.of(), orders.user)
                .parameterTypes())
        .isEmpty();
  }

  @Test
  void wholeDocumentsCanBeReadAsTypedColumns() {
    try (QueryResult result =
        orders.engine.execute(
            QueryRequest.of("SELECT * FROM orders WHERE id = $1", "10"),
            orders.user,
            orders.createContext())) {
      assertThat(result.getColumns().stream().map(ResultColumn::name))
          .containsExactly(
              "id", "region", "amount", "code", "placed_on", "lines", "notes", "_version");
      assertThat(result.next()).isTrue();
      assertThat(IntStream.range(0, 5).mapToObj(result::getValue))
          .containsExactly(10L, "r1", new BigDecimal("3.00"), null, LocalDate.of(1970, 1, 11));
      assertThat(OrdersFixture.writeJson(((QueryResult.JsonValue) result.getValue(6))::write))
          .isEqualTo("[{'author':'ann','body':'note 10'}]");
      assertThat(result.next()).isFalse();
    }
  }

  @Test
  void repeatedColumnNamesBecomeDistinctKeys() {
    assertThat(orders.query("SELECT 1 AS a, 2 AS a, 3 AS a_2, 4 AS a"))
        .containsExactly("{'a':1,'a_3':2,'a_2':3,'a_4':4}");
  }

  @Test
  void truncationLimitsTheOutputButNotTheExpressions() {
    QueryRequest request =
        new QueryRequest(
            "SELECT (SELECT sum(price) FROM o.lines), o.lines AS items, id > 0 AS ok FROM orders o WHERE id = 3",
            List.of(),
            List.of(),
            10,
            false,
            1,
            true,
            true,
            null);

    assertThat(orders.execute(request).rows())
        .containsExactly(
            "{'sum':'67.50','items':[{'number':1,'price':22.00}],'ok':true,'_truncated':{'items':'3'}}");
  }

  @Test
  void explainShowsTheOperatorsAndAnalyzeAddsTheSubqueries() {
    String sql =
        "SELECT region, sum(price) FROM orders o, o.lines WHERE price > 2 GROUP BY 1 ORDER BY 2 DESC LIMIT 2";

    assertThat(orders.query("EXPLAIN " + sql))
        .map(row -> row.replaceAll("^\\{'QUERY PLAN':'|'}$", ""))
        .containsExactly(
            "limit: 2",
            "  sort: sum(lines.price) DESC, region",
            "    group: sum(lines.price) by region",
            "      join: lines on lines.price > 2",
            "        scan: orders where EXISTS (SELECT 1 FROM lines WHERE lines.price > 2); order identity DESC;"
                + " read id, region, lines[number, price] where lines.price > 2",
            "          subquery: all [memory] (estimated rows=10)");
    assertThat(orders.readers.requests).isEmpty();

    OrdersFixture.Page analyzed =
        orders.execute(QueryRequest.of("EXPLAIN ANALYZE " + sql).withPageSize(1));
    assertThat(analyzed.summary().plan().execution().rowCount()).isEqualTo(2);
    assertThat(analyzed.rows().get(6)).contains("round 1, memory: all", "rows=8 bytes=7");
  }
}

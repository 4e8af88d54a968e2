package io.docfed.mediator.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.access.Role;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What derived tables, subqueries, arrays and the current time ask of the reader. */
class DerivedQueryTest {
  private OrdersFixture orders;

  @BeforeEach
  void createOrders(@TempDir Path directory) {
    orders = new OrdersFixture(60, directory);
  }

  @Test
  void subqueriesRunFirstAndReachTheReaderAsConstants() {
    orders.query(
        "SELECT id FROM orders WHERE region = (SELECT region FROM orders WHERE id = 4)"
            + " AND amount IN (SELECT price FROM lines WHERE id = 2) AND code = ANY ($1)",
        Arrays.asList("a", null, "a"));

    assertThat(orders.readers.requests)
        .containsExactly(
            "scan id = 4",
            "scan id = 2 AND EXISTS (SELECT 1 FROM lines)",
            "scan region = 'r1' AND amount IN (6.50, 7.00) AND code IN ('a')");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "SELECT * FROM (SELECT * FROM orders WHERE region = 'r1') t WHERE amount > 2 LIMIT 3"
            + "| SELECT * FROM orders WHERE region = 'r1' AND amount > 2 LIMIT 3",
        "SELECT * FROM (SELECT * FROM orders ORDER BY amount LIMIT 5) t LIMIT 4"
            + "| SELECT * FROM docfed.public.orders ORDER BY amount LIMIT 4",
        "WITH o AS (SELECT * FROM orders) SELECT id FROM o WHERE EXISTS (SELECT 1 FROM o.notes)"
            + "| SELECT id FROM orders o WHERE EXISTS (SELECT 1 FROM o.notes)",
        "SELECT * FROM (SELECT region, count(*) FROM orders GROUP BY 1) t WHERE region <> 'r1'"
            + "| SELECT region, count(*) FROM orders WHERE region <> 'r1' GROUP BY 1",
        "SELECT count(*) FROM (SELECT DISTINCT id FROM lines WHERE price > 20) t"
            + "| SELECT count(*) FROM orders o WHERE EXISTS (SELECT 1 FROM o.lines WHERE price > 20)",
        "SELECT * FROM orders WHERE amount = 1 UNION SELECT * FROM orders WHERE region = 'r1' LIMIT 3"
            + "| SELECT * FROM orders WHERE amount = 1 OR region = 'r1' LIMIT 3",
        "SELECT id FROM orders WHERE region = ANY ('{r1,r2}')"
            + "| SELECT id FROM orders WHERE region IN (VALUES ('r1'), ('r2'))",
        "SELECT id FROM orders JOIN (VALUES ('r1'), ('r2')) w (region) USING (region)"
            + "| SELECT id FROM orders WHERE region IN ('r1', 'r2')"
      })
  void aDerivedFormReadsWhatThePlainFormDoes(String derived, String plain) {
    List<String> expectedRows = orders.query(plain);
    List<String> expectedRequests = List.copyOf(orders.readers.requests);
    long scannedCount = orders.readers.scannedDocumentCount;
    orders.readers.requests.clear();

    assertThat(orders.query(derived)).isNotEmpty().isEqualTo(expectedRows);
    assertThat(orders.readers.requests).isEqualTo(expectedRequests);
    assertThat(orders.readers.scannedDocumentCount).isEqualTo(2 * scannedCount);
    assertThat(orders.readers.fetchedDocumentCount).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "code ~ '^code-1[0-5]' | code LIKE 'code-1%'",
        "code ~ '^code-1?5' | code LIKE 'code-%'",
        "left(code, 6) = 'code-2' | code LIKE prefix_pattern('code-2')",
        "placed_on + INTERVAL '1 month' > '1970-02-09' | placed_on >= ",
        "(SELECT price FROM o.lines WHERE number = 1) = 16.0 | lines.number = 1 AND lines.price = 16.0"
      })
  void aResidualImpliesAFilterForTheSources(String predicate, String expectedFilter) {
    assertThat(orders.query("SELECT id FROM orders o WHERE " + predicate)).isNotEmpty();
    assertThat(orders.readers.requests).singleElement().asString().contains(expectedFilter);
  }

  @Test
  void aFilterAndALimitReachEachBranchOfAUnion() {
    assertThat(
            orders.query(
                "SELECT * FROM (SELECT id FROM notes UNION ALL SELECT id FROM lines) t WHERE id = 2"))
        .hasSize(3);
    assertThat(orders.readers.requests).hasSize(2).allMatch(request -> request.contains("id = 2"));
    orders.readers.scannedDocumentCount = 0;

    assertThat(orders.query("SELECT id FROM orders UNION ALL SELECT id FROM lines LIMIT 5"))
        .hasSize(5);
    assertThat(orders.readers.scannedDocumentCount).isEqualTo(5);

    assertThat(
            orders.query(
                "SELECT id FROM notes UNION ALL SELECT id FROM orders ORDER BY 1 LIMIT 2 OFFSET 1"))
        .containsExactly("{'id':2}", "{'id':2}");
    assertThat(orders.readers.scannedDocumentCount).isEqualTo(5 + 3 + 3);
  }

  @Test
  void wholeDocumentsPassThroughALimitAndAUnion() {
    assertThat(
            orders.queryInPages(
                "SELECT * FROM (SELECT * FROM orders LIMIT 6) t WHERE region = 'r0'"
                    + " UNION ALL SELECT * FROM orders WHERE id = 1",
                2))
        .isEqualTo(orders.query("SELECT * FROM orders WHERE id IN (60, 57, 1)"));
  }

  @Test
  void thePolicyRestrictsEverySubqueryAndBranch() {
    orders.user =
        new Principal("analyst", Role.ANALYST, new AccessPolicy("id <= 2", Set.of("amount")));

    assertThat(
            orders.query(
                "WITH t AS (SELECT count(*) AS n FROM orders)"
                    + " SELECT (SELECT max(id) FROM lines) AS n UNION ALL SELECT n FROM t"
                    + " UNION ALL SELECT count(*) FROM orders WHERE 3 IN (SELECT id FROM orders)"))
        .containsExactly("{'n':2}", "{'n':2}", "{'n':0}");
    assertThat(orders.getError("SELECT 1 WHERE 1 IN (SELECT amount FROM orders)"))
        .startsWith("FORBIDDEN");
    assertThat(
            orders.query("SELECT * FROM (SELECT * FROM orders LIMIT 1) t ORDER BY id").getFirst())
        .doesNotContain("amount");
    // Only a hidden document has several lines or an invalid pattern.
    assertThat(
            orders.query(
                "SELECT id FROM orders o WHERE (SELECT price FROM o.lines WHERE number <> 2) > 0"
                    + " AND region ~ CASE WHEN id > 2 THEN '(' ELSE 'r' END"))
        .hasSize(2);
  }

  @Test
  void anUnknownSubqueryAdmitsOnlyCertainRows() {
    orders.readers.unreachableCollections.add("notes");
    String authors = "(SELECT author FROM notes)";
    String sql =
        "SELECT id, (SELECT count(*) FROM notes) AS n FROM orders WHERE id = 7 OR code IN %s OR code NOT IN %<s"
            .formatted(authors);

    assertThat(orders.execute(QueryRequest.of(sql).withAllowPartial(true)).rows())
        .containsExactly("{'id':7,'n':null,'_missing':{'n':['notes']}}");
    assertThat(orders.getError(sql)).startsWith("SOURCE_UNREACHABLE");
  }

  @Test
  void theCurrentTimeAndTheZoneHoldForAllPages() {
    OrdersFixture.Page first =
        orders.execute(
            QueryRequest.of("SELECT now(), current_date FROM orders WHERE id < 3")
                .withPageSize(1)
                .withTimeZone(ZoneId.of("Pacific/Auckland"))
                .withCurrentTime(Instant.parse("2026-03-01T20:00:00Z")));

    assertThat(orders.resume(first.summary().nextCursor()).rows())
        .isEqualTo(first.rows())
        .containsExactly("{'now':'2026-03-01T20:00:00Z','current_date':'2026-03-02'}");
    assertThat(orders.queryInPages("SELECT now() FROM orders", 7).stream().distinct()).hasSize(1);
  }

  @Test
  void anArrayElementIsNeverRounded() {
    assertThat(orders.getError("SELECT 1 FROM orders WHERE id = ANY ($1)", List.of(1.5)))
        .startsWith("INVALID_REQUEST parameter $1: 1.5 is not a value of type BIGINT");
    assertThat(orders.getError("SELECT 1 FROM orders WHERE region = $1", List.of("r1")))
        .startsWith("INVALID_REQUEST");
  }

  @Test
  void oversizedSetsAndExpansionsAreRefused() {
    String doubling =
        IntStream.range(0, 30)
            .mapToObj(i -> ", t%d AS (SELECT a + a AS a FROM t%d)".formatted(i + 1, i))
            .collect(
                Collectors.joining(
                    "", "WITH t0 AS (SELECT id AS a FROM orders)", " SELECT a FROM t30"));
    String branching =
        doubling.replaceAll(
            "SELECT a \\+ a AS a FROM (t\\d+)", "SELECT a FROM $1 UNION ALL SELECT a FROM $1");

    assertThat(
            List.of(
                orders.getError(doubling),
                orders.getError(branching),
                orders.getError(
                    "SELECT 1" + ", id = ANY ($1)".repeat(200) + " FROM orders",
                    LongStream.range(0, 10_000).boxed().toList()),
                orders.getError("SELECT 'a' ~ '((a{200}){200}){200}'"),
                orders.getError(
                    "SELECT 1 FROM orders WHERE id = ANY ($1)",
                    LongStream.range(0, 300_000).boxed().toList())))
        .allMatch(error -> error.startsWith("LIMIT_EXCEEDED"));
  }

  @Test
  void aRegularExpressionNeverBacktracks() {
    assertThat(orders.query("SELECT $1 ~ '^(a+)+$' AS m", "a".repeat(100_000) + "b"))
        .containsExactly("{'m':false}");
  }
}

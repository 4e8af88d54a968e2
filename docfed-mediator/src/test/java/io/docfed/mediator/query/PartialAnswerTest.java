package io.docfed.mediator.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.id.DocumentId;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An unreachable source is unknown, never empty. */
class PartialAnswerTest {
  private static final String KNOWN_ROWS =
      "FROM orders o WHERE id = 1 OR (SELECT count(*) FROM o.notes) >= 0";

  private OrdersFixture orders;

  @BeforeEach
  void stopTheSourceOfNotes(@TempDir Path directory) {
    orders = new OrdersFixture(4, directory);
    orders.readers.unreachableCollections.add("notes");
  }

  @Test
  void anOuterJoinDoesNotPadUnknownItems() {
    assertThat(queryPartially("SELECT o.id, author FROM orders o LEFT JOIN o.notes ON true"))
        .isEmpty();
    assertThat(
            queryPartially(
                "SELECT o.id FROM orders o LEFT JOIN o.lines ON EXISTS (SELECT 1 FROM o.notes)"))
        .containsExactly("{'id':4}");
  }

  @Test
  void aRowThatKnownOperandsDecideIsKept() {
    assertThat(
            queryPartially(
                "SELECT o.id FROM orders o, o.lines WHERE EXISTS (SELECT 1 FROM o.notes) OR number = 3"))
        .containsExactly("{'id':3}");
  }

  @Test
  void unknownColumnsAreNullAndNamed() {
    assertThat(
            queryPartially(
                "SELECT id, notes, (SELECT count(*) FROM o.notes) AS n FROM orders o ORDER BY -id LIMIT 1"))
        .containsExactly(
            "{'id':4,'notes':null,'n':null,'_missing':{'notes':['notes'],'n':['notes']}}");
  }

  @Test
  void unknownValuesJoinNoGroupAndNoAggregate() {
    assertThat(queryPartially("SELECT DISTINCT EXISTS (SELECT 1 FROM o.notes) FROM orders o"))
        .isEmpty();
    assertThat(queryPartially("SELECT count(*), sum((SELECT count(*) FROM o.notes)) FROM orders o"))
        .containsExactly("{'count':4,'sum':null}");
  }

  /** Each statement has the rows of KNOWN_ROWS, which lacks those that the notes would admit. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1 %s HAVING count(*) = 1",
        "SELECT 1 %s HAVING 2 > count(*)",
        "SELECT 1 %s HAVING NOT count(*) > 1",
        "SELECT 1 %s HAVING count(*) > 9 OR max(id) < 2",
        "SELECT 1 %s HAVING min(-id) >= -1",
        "SELECT 1 %s HAVING sum(2 - id * id) > 0",
        "SELECT 1 %s HAVING count(*) >= 2 * count(*) - 1",
        "SELECT 1 %s HAVING bool_and(id = 1)",
        "SELECT 1 %s HAVING NOT bool_or(id > 1)",
        "SELECT 1 %s GROUP BY ROLLUP (id > 0) HAVING count(*) = 1",
        "SELECT 1 FROM (SELECT count(*) AS n %s) t WHERE n < 2",
        "SELECT 1 FROM (SELECT count(*) AS n %s UNION ALL SELECT 7) t WHERE n < 2",
        "SELECT n, count(*) FROM (SELECT count(*) AS n %s GROUP BY id > 0) t GROUP BY n",
        "SELECT id FROM (SELECT id %s ORDER BY id DESC LIMIT 1) t WHERE id = 1",
        "SELECT min(id) FROM (SELECT id %s ORDER BY id DESC LIMIT 1) t",
        "SELECT count(*) %s UNION SELECT 7"
      })
  void failsIfMissingRowsCouldAddARow(String template) {
    QueryRequest request = QueryRequest.of(template.formatted(KNOWN_ROWS)).withAllowPartial(true);

    assertThatThrownBy(() -> orders.execute(request))
        .isInstanceOfSatisfying(
            DocfedException.class,
            e -> assertThat(e.getUnreachableSources()).containsExactly("notes"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1 AS n %s HAVING count(*) > 0",
        "SELECT 1 AS n %s HAVING 1 <= count(DISTINCT id) AND NOT max(id) < 1",
        "SELECT 1 AS n %s HAVING min(id) < 2 OR bool_or(id = 3)",
        "SELECT 1 AS n %s HAVING NOT bool_and(id = 3)",
        "SELECT n FROM (SELECT count(*) AS n %s GROUP BY id > 0) t WHERE n >= 1",
        "SELECT count(*) AS n FROM (SELECT DISTINCT id > 0 %s) t",
        "SELECT id AS n %s UNION ALL SELECT 7 ORDER BY 1 LIMIT 1"
      })
  void answersIfMissingRowsCannotMakeAConditionFalse(String template) {
    assertThat(queryPartially(template.formatted(KNOWN_ROWS))).containsExactly("{'n':1}");
  }

  @Test
  void pagesAfterAPartialPageArePartial() {
    OrdersFixture.Page first =
        orders.execute(
            QueryRequest.of("SELECT id, notes FROM orders").withAllowPartial(true).withPageSize(3));
    orders.readers.unreachableCollections.clear();

    OrdersFixture.Page second = orders.resume(first.summary().nextCursor());

    assertThat(second.rows()).containsExactly("{'id':1,'notes':[]}");
    assertThat(second.summary().unreachableSources()).containsExactly("notes");
  }

  @Test
  void onlyAQueryThatNeedsTheSourceIsRefused() {
    assertThat(orders.getError("SELECT (SELECT count(*) FROM o.notes) FROM orders o"))
        .startsWith("SOURCE_UNREACHABLE");
    assertThat(
            orders.execute(QueryRequest.of("SELECT id, lines FROM orders")).summary().isComplete())
        .isTrue();
  }

  @Test
  void aDocumentThatTheLastFetchMissesDoesNotEndTheResult() {
    orders.readers.removedIds.add(DocumentId.of(1));
    String sql = "SELECT id, lines FROM orders ORDER BY -id DESC";

    assertThat(orders.execute(QueryRequest.of(sql + " LIMIT 2").withAllowPartial(true)).rows())
        .hasSize(2);
    OrdersFixture.Page first = orders.execute(QueryRequest.of(sql).withPageSize(2));
    assertThat(first.rows()).hasSize(1);
    assertThat(orders.resume(first.summary().nextCursor()).rows()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void headerThatFailsAfterItsFetchIsAnErrorAndNotNull(boolean allowPartial) {
    orders.readers.unreachableCollections.clear();
    QueryRequest request = QueryRequest.of("SELECT * FROM orders").withAllowPartial(allowPartial);
    try (QueryResult result = orders.engine.execute(request, orders.user, orders.createContext())) {
      assertThat(result.next()).isTrue();
      assertThat(result.getValue(1)).isEqualTo("r1");
      orders.readers.failsHeaderReads = true;

      assertThatThrownBy(() -> result.getValue(1))
          .isInstanceOfSatisfying(
              DocfedException.class,
              e -> assertThat(e.getCode()).isEqualTo(ErrorCode.SOURCE_UNREACHABLE));

      // The fetch of a partial answer names the source as missing.
      orders.readers.unreachableCollections.add(OrdersFixture.SCHEMA.getHeader().name());
      assertThat(result.getValue(1)).isNull();
    }
  }

  private List<String> queryPartially(String sql) {
    OrdersFixture.Page page = orders.execute(QueryRequest.of(sql).withAllowPartial(true));
    assertThat(page.summary().unreachableSources()).containsExactly("notes");
    return page.rows();
  }
}

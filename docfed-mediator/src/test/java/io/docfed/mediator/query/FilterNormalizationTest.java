package io.docfed.mediator.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** However a query is written, its predicates reach the reader as one filter on documents. */
class FilterNormalizationTest {
  private OrdersFixture orders;

  @BeforeEach
  void createOrders(@TempDir Path directory) {
    orders = new OrdersFixture(200, directory);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM orders o WHERE EXISTS (SELECT 1 FROM o.lines l WHERE l.price > 24)",
        "SELECT * FROM orders o WHERE EXISTS (SELECT * FROM lines WHERE id = o.id AND price > 24 LIMIT 1)",
        "SELECT * FROM orders WHERE id IN (SELECT DISTINCT id FROM lines WHERE price > 24)",
        "SELECT * FROM orders o WHERE (SELECT count(*) FROM o.lines WHERE price > 24) > 0",
        "SELECT * FROM orders o WHERE 1 <= (SELECT count(1) FROM o.lines WHERE price > 24)",
        "SELECT * FROM orders o WHERE NOT (id NOT IN (SELECT id FROM lines WHERE price > 24))",
        "SELECT DISTINCT o.* FROM orders o JOIN lines l ON l.id = o.id WHERE price > 24",
        "SELECT DISTINCT o.* FROM lines l, orders o WHERE (o.id = l.id AND price > 24)",
        "SELECT o.* FROM orders o LEFT JOIN lines l USING (id) WHERE price > 24 GROUP BY o.id",
        "SELECT DISTINCT o.* FROM orders o LEFT JOIN o.lines l ON price > 24 WHERE l.id IS NOT NULL"
      })
  void semijoinsBecomeOneExistsAndFetchOnlyTheMatches(String sql) {
    List<String> rows = orders.query(sql);

    assertThat(orders.readers.requests)
        .containsExactly("scan EXISTS (SELECT 1 FROM lines WHERE lines.price > 24)");
    assertThat(orders.readers.fetchedDocumentCount).isZero();
    assertThat(rows)
        .isNotEmpty()
        .isEqualTo(
            orders.query("SELECT * FROM orders o WHERE (SELECT max(price) FROM o.lines) > 24"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM orders o WHERE NOT EXISTS (SELECT 1 FROM o.notes)",
        "SELECT id FROM orders WHERE id NOT IN (SELECT id FROM notes)",
        "SELECT id FROM orders o WHERE (SELECT count(*) FROM o.notes) = 0",
        "SELECT o.id FROM orders o LEFT JOIN notes n ON n.id = o.id WHERE n.id IS NULL",
        "SELECT o.id FROM orders o LEFT JOIN notes n ON n.id = o.id WHERE author IS NULL"
      })
  void antijoinsBecomeNotExists(String sql) {
    assertThat(orders.query(sql)).hasSize(100).startsWith("{'id':199}");
    assertThat(orders.readers.requests).containsExactly("scan NOT EXISTS (SELECT 1 FROM notes)");
  }

  @Test
  void headerPredicatesLeaveTheSubqueryAndItemPredicatesReachTheFetch() {
    List<String> rows =
        orders.query(
            "SELECT number FROM lines l JOIN orders o USING (id) WHERE number = $1 AND region = 'r1'",
            3L);

    assertThat(orders.readers.requests)
        .containsExactly(
            "scan region = 'r1' AND EXISTS (SELECT 1 FROM lines WHERE lines.number = 3)");
    assertThat(orders.readers.itemCount).isEqualTo(rows.size()).isPositive();
  }

  @Test
  void anItemFilterDoesNotHideItemsFromAnotherReaderOfTheCollection() {
    assertThat(
            orders.query(
                "SELECT number, (SELECT count(*) FROM o.lines) FROM orders o, o.lines l WHERE o.id = 3 AND number = 2"))
        .containsExactly("{'number':2,'count':3}");
  }

  @Test
  void countsArePushedToTheReader() {
    assertThat(orders.query("SELECT count(DISTINCT o.id) FROM orders o JOIN o.notes ON true"))
        .containsExactly("{'count':100}");
    assertThat(
            orders.query(
                "SELECT region, count(*) FROM orders WHERE id < 5 GROUP BY region ORDER BY 2 DESC, 1"))
        .containsExactly(
            "{'region':'r1','count':2}", "{'region':'r0','count':1}", "{'region':'r2','count':1}");
    assertThat(orders.readers.requests)
        .containsExactly("count EXISTS (SELECT 1 FROM notes)", "aggregateHeaders id < 5");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT * FROM orders LIMIT 5 | 5",
        "SELECT * FROM orders ORDER BY amount DESC LIMIT 5 | 5",
        "SELECT * FROM orders ORDER BY placed_on, region LIMIT 5 | 19",
        "SELECT id, price FROM lines ORDER BY id, price DESC LIMIT 5 | 4",
        "SELECT id, sum(price) FROM lines GROUP BY id LIMIT 5 | 7"
      })
  void aLimitStopsTheScan(String sql, int maxScannedCount) {
    assertThat(orders.query(sql)).hasSize(5);
    assertThat(orders.readers.scannedDocumentCount).isLessThanOrEqualTo(maxScannedCount);
  }

  @Test
  void aSortFetchesOnlyTheReturnedDocumentsWhole() {
    assertThat(orders.query("SELECT id, notes FROM orders ORDER BY -amount, id LIMIT 2 OFFSET 1"))
        .containsExactly(
            "{'id':13,'notes':[]}", "{'id':20,'notes':[{'author':'ann','body':'note 20'}]}");
    assertThat(orders.readers.fetchedDocumentCount).isEqualTo(2);
  }
}

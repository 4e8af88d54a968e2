package io.docfed.store.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.source.capture.ContinuityException;
import io.docfed.store.mysql.TestServer.Product;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Items whose id equals that of their header only by the server's default collation. */
class CollatedIdTest {
  private static final String TABLES =
      """
      CREATE TABLE orders (id varchar(9) PRIMARY KEY, amount bigint);
      CREATE TABLE items (id varchar(9), number int, quantity bigint, PRIMARY KEY (id, number));
      INSERT INTO orders VALUES ('ABC', 10); INSERT INTO items VALUES ('ABC', 1, 5), ('abc', 2, 6), ('def', 1, 7)""";

  @ParameterizedTest
  @EnumSource
  void belongToThatHeader(Product product) throws Exception {
    try (TestSource source =
        new TestSource(
            TestServer.getShared(product),
            TABLES,
            TestSource.ORDER_SCHEMA.replace("id: BIGINT", "id: VARCHAR"),
            "")) {
      source.load();
      source.execute(
          "UPDATE items SET quantity = 8 WHERE number = 1; INSERT INTO orders VALUES ('x', 1); INSERT INTO items VALUES ('x', 1, 1)");
      assertThat(source.readMirror())
          .containsExactly("ABC|10", "ABC|1|8", "ABC|2|6", "def|1|8", "x|1", "x|1|1");

      source.execute("INSERT INTO items VALUES ('aBc', 3, 9)");
      assertResynchronizes(source);
      source.execute("DELETE FROM items WHERE number = 2");
      assertResynchronizes(source);
      source.execute("INSERT INTO orders VALUES ('DEF', 20)");
      assertResynchronizes(source);
      assertThat(source.readMirror())
          .containsExactly("ABC|10", "ABC|1|8", "ABC|3|9", "DEF|20", "DEF|1|8", "x|1", "x|1|1");
      source.execute("UPDATE orders SET id = 'def' WHERE id = 'DEF'");
      assertResynchronizes(source);
      assertThat(source.readMirror()).contains("def|20", "def|1|8");
    }
  }

  private static void assertResynchronizes(TestSource source) {
    assertThatThrownBy(source::passBarrier)
        .isInstanceOf(ContinuityException.class)
        .hasMessageContaining("collation");
    source.load();
  }
}

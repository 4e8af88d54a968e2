package io.docfed.store.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.source.capture.ChangeEvent;
import io.docfed.store.mysql.TestServer.Product;
import io.docfed.store.mysql.protocol.MysqlConnection;
import io.docfed.store.mysql.protocol.ServerException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Items that refer to their header by a surrogate key. */
@ParameterizedClass
@EnumSource
class HeaderJoinTest {
  private static final String TABLES =
      """
      CREATE TABLE orders (pk int unsigned PRIMARY KEY, id varchar(9) CHARACTER SET latin1 NOT NULL UNIQUE, amount bigint);
      CREATE TABLE items (owner int unsigned, number int, quantity bigint, PRIMARY KEY (owner, number));
      INSERT INTO orders VALUES (1, 'é2', 10), (2, 'é1', 20); INSERT INTO items VALUES (1, 1, 5), (1, 2, 6), (2, 1, 7), (3, 1, 8);""";
  private static final String CASCADE =
      "SET foreign_key_checks = 0; ALTER TABLE items ADD CONSTRAINT item_order FOREIGN KEY (owner) REFERENCES orders (pk) ON DELETE CASCADE";
  private static final String MAPPING = "mapping: {items: {join: {owner: pk}}}";
  private static final List<String> STATEMENTS =
      List.of(
          "DELETE FROM orders WHERE pk = @",
          "INSERT INTO orders VALUES (@, 'é#', #)",
          "REPLACE INTO orders VALUES (@, 'é#', #)",
          "UPDATE orders SET id = 'é#' WHERE pk = @",
          "UPDATE orders SET pk = # WHERE pk = @",
          "UPDATE orders SET amount = amount + 1",
          "INSERT INTO items VALUES (@, #, #)",
          "INSERT INTO items VALUES (@, #, #), (@, # + 1, 0)",
          "UPDATE items SET quantity = quantity + 1 WHERE owner = @",
          "UPDATE items SET owner = # WHERE owner = @",
          "UPDATE items SET number = # WHERE owner = @ LIMIT 1",
          "DELETE FROM items WHERE owner = @ AND number = #",
          "SET foreign_key_checks = # > 0");

  @Parameter Product product;

  private TestSource createSource(String statements) throws Exception {
    return new TestSource(
        TestServer.getShared(product),
        TABLES + statements,
        TestSource.ORDER_SCHEMA.replace("id: BIGINT", "id: VARCHAR"),
        MAPPING);
  }

  private static Set<String> readJoin(TestSource source) {
    return Set.copyOf(
        source.server.queryLines(
            source.databaseName,
            "SELECT CONVERT(id USING utf8mb4), amount FROM orders; SELECT CONVERT(id USING utf8mb4), number, quantity FROM orders JOIN items ON owner = pk"));
  }

  /** The stream lags by several transactions, so its lookups see later states. */
  @Test
  void everyCommitIsAStateOfTheJoin() throws Exception {
    Random random = new Random(1);
    for (String rules : List.of("DO 0", CASCADE)) {
      try (TestSource source = createSource(rules);
          MysqlConnection owner = source.server.connect(source.databaseName)) {
        source.load();
        for (int round = 0; round < 25; round++) {
          Set<Set<String>> states = new HashSet<>(Set.of(readJoin(source)));
          for (int count = random.nextInt(12); count >= 0; count--) {
            commitRandomTransaction(owner, random);
            states.add(readJoin(source));
          }
          if (random.nextInt(5) == 0) {
            source.resume();
          }
          String token = "round " + round;
          source.getStream().emitBarrier(token);
          for (boolean hasPassed = false; !hasPassed; ) {
            if (source.applyNextEvent() instanceof ChangeEvent.Commit) {
              assertThat(states)
                  .as("%s after %s", token, rules)
                  .contains(Set.copyOf(source.listRows()));
              hasPassed = source.tokens.contains(token);
            }
          }
          assertThat(source.listRows()).hasSameElementsAs(readJoin(source));
        }
        source.load();
        assertThat(source.listRows()).hasSameElementsAs(readJoin(source));
      }
    }
  }

  private static void commitRandomTransaction(MysqlConnection owner, Random random)
      throws IOException {
    boolean isXa = random.nextInt(4) == 0;
    owner.execute(isXa ? "XA START 'join'" : "BEGIN");
    for (int count = random.nextInt(3); count >= 0; count--) {
      try {
        owner.execute(
            STATEMENTS
                .get(random.nextInt(STATEMENTS.size()))
                .replace("@", String.valueOf(random.nextInt(4)))
                .replace("#", String.valueOf(random.nextInt(4))));
      } catch (ServerException e) {
        assertThat(e.getState()).as(e.getMessage()).startsWith("23");
      }
    }
    owner.execute(isXa ? "XA END 'join'; XA PREPARE 'join'; XA COMMIT 'join'" : "COMMIT");
  }

  @Test
  void readsTheItemsOfSomeDocumentsAndResynchronizesAfterUnknownChanges() throws Exception {
    try (TestSource source = createSource(CASCADE + " ON UPDATE CASCADE")) {
      source.load();
      List<String> lines = new ArrayList<>();
      source
          .getStream()
          .readRows(
              1,
              IdList.of(DocumentId.of("é1")),
              (key, row) -> lines.add(source.formatRow(key, row)));
      assertThat(lines).containsExactly("é1|1|7");
      source.execute("UPDATE orders SET pk = 9 WHERE pk = 1");
      source.assertDiscontinuity("item_order");
      source.execute("TRUNCATE items");
      source.assertDiscontinuity("truncated");
      assertThat(source.listRows()).hasSameElementsAs(readJoin(source));
    }
  }

  @Test
  void refusesWhatItCannotFollow() throws Exception {
    try (TestSource source = createSource("ALTER TABLE orders DROP PRIMARY KEY")) {
      assertThatThrownBy(source::load).hasMessageContaining("have a unique index");
      source.execute("ALTER TABLE items MODIFY owner varchar(9)");
      assertThatThrownBy(source::load).hasMessageContaining("one integer column");
      assertThatThrownBy(
              () ->
                  source.configure(
                      "amendments: true,",
                      "url: '%s', user: root, %s"
                          .formatted(source.server.getUrl(source.databaseName), MAPPING)))
          .hasMessageContaining("cannot have amendments");
    }
  }
}

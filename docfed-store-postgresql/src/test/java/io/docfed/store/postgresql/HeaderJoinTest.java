package io.docfed.store.postgresql;

import static io.docfed.store.postgresql.TestSource.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.ErrorCode;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Selection;
import io.docfed.source.store.Store;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Items that refer to their header by other columns than the identity. */
class HeaderJoinTest extends ReadOnlyFixture {
  private static final String SCHEMA =
      "identity: {mrn: VARCHAR}, fields: {office: VARCHAR}, collections: {goods: {n: INTEGER, mrn_before: VARCHAR}}";
  private static final String JOIN = "join: {owner: id, year: year}, fields: {mrn_before: mrn}";

  private final TestSource source =
      new TestSource(
          SERVER,
          """
          CREATE TABLE orders (id bigint, year int, mrn text COLLATE "C" UNIQUE, office text NOT NULL, PRIMARY KEY (id, year));
          CREATE TABLE goods (owner int, year int, n int NOT NULL, mrn text);
          INSERT INTO orders VALUES (1, 2025, 'B', 'x'), (1, 2026, 'A', 'x'), (2, 2026, 'C', 'y');
          INSERT INTO goods VALUES (1, 2025, 1, 'p'), (1, 2026, 1, 'q'), (2, 2026, 1, 'q'), (3, 2026, 1, 'q'), (NULL, 2026, 1, 'q')""",
          SCHEMA,
          "SELECT mrn, office, goods FROM orders");

  @Test
  void followsTheOwnersKeys() {
    try (Store store = source.openReadOnly("mapping: {goods: {" + JOIN + "}}")) {
      assertThat(findOwners(store, "q")).containsExactly("A", "C");
      source.execute(
          "UPDATE orders SET mrn = 'D' WHERE mrn = 'A'; UPDATE orders SET id = 4 WHERE id = 2");
      assertThat(findOwners(store, "q")).containsExactly("D");
      source.execute("ALTER TABLE goods RENAME owner TO holder");
      assertFails(
          () -> findOwners(store, "q"), ErrorCode.SOURCE_ERROR, "no column \"owner\" for join");
    }
  }

  @Test
  void usesTheHeadersViewAndPrefix() {
    TestSource filtered =
        source.withSchema(SCHEMA, "SELECT mrn, office, goods FROM orders WHERE office = 'x'");
    try (Store store =
        filtered.openReadOnly(
            "mapping: {orders: {identity: {prefix: N-}}, goods: {" + JOIN + "}}")) {
      assertThat(findOwners(store, "q")).containsExactly("N-A");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          UPDATE goods SET mrn = NULL WHERE owner = 2 | document C
          UPDATE orders SET mrn = NULL WHERE id = 2   | NULL
          """)
  void reportsAnInvalidRow(String statement, String expectedMessage) {
    source.execute(statement);
    try (Store store = source.openReadOnly("mapping: {goods: {" + JOIN + "}}")) {
      assertFails(() -> findOwners(store, "q"), ErrorCode.SOURCE_ERROR, expectedMessage);
    }
  }

  @Test
  void checkNamesTheMissingIndexAndADuplicateKey() {
    assertThat(checkSource(source, true, JOIN))
        .contains("no index of \"goods\" starts with owner or year, so every join scans it");
    source.execute("INSERT INTO goods VALUES (2, 2026, 1, 'r')");
    assertFails(
        () -> checkSource(source, true, JOIN), ErrorCode.SOURCE_ERROR, "two rows with one key");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | join: owner                        | such as {order_id: id}
          true  | join: {}                           | such as {order_id: id}
          true  | join: {owner: id}, identity: owner | must be absent
          true  | join: {owner: idd}                 | no column "idd" for join
          true  | join: {owner: office}              | types or collations differ
          false | join: {owner: id}                  | read_only: true
          """)
  void checkRefusesAJoinThatCannotWork(boolean readOnly, String entry, String expectedMessage) {
    assertFails(
        () -> checkSource(source, readOnly, entry + ", fields: {mrn_before: mrn}"),
        ErrorCode.SOURCE_ERROR,
        expectedMessage);
  }

  private static List<String> checkSource(TestSource checked, boolean readOnly, String entry) {
    return new PostgresStoreProvider()
        .checkSource(
            checked.schema,
            checked.configureShard(readOnly, "mapping: {goods: {" + entry + "}}"),
            true);
  }

  private List<String> findOwners(Store store, String value) {
    Fragment goods = source.schema.getCollection("goods");
    return source.findIds(
        store,
        Selection.of(Atom.of(goods, FieldFilter.In.of(goods.getField("mrn_before"), value))));
  }
}

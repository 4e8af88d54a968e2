package io.docfed.store.postgresql;

import static io.docfed.store.postgresql.TestSource.LATEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.id.DocumentId;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.store.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A foreign table's conditions may run on a server with other collations than it declares. */
class ForeignTableTest extends ReadOnlyFixture {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "default" | ALTER FOREIGN TABLE remote_orders RENAME TO orders
          "C"       | ALTER FOREIGN TABLE remote_orders RENAME TO orders
          "default" | CREATE VIEW inner_orders AS TABLE remote_orders; CREATE VIEW orders AS TABLE inner_orders
          "C"       | CREATE TABLE orders (LIKE remote_orders) PARTITION BY LIST (id); ALTER TABLE orders ATTACH PARTITION remote_orders DEFAULT
          "default" | CREATE FUNCTION list_orders() RETURNS SETOF remote_orders STABLE LANGUAGE sql AS $$ TABLE remote_orders $$; CREATE VIEW orders AS SELECT * FROM list_orders()
          """)
  void filtersAndOrdersByCodePoints(String collation, String relation) throws IOException {
    String remote =
        SERVER.createDatabase(
            """
            CREATE COLLATION caseless (provider = icu, locale = 'en-u-ks-level2', deterministic = false);
            CREATE TABLE orders (id text COLLATE "en-x-icu", customer text COLLATE caseless);
            INSERT INTO orders SELECT name, name FROM unnest('{a,A,b,B}'::text[]) letter,
              generate_series(1000, 1999) i, concat(letter, i) name""");
    TestSource source =
        new TestSource(
            SERVER,
            """
            CREATE EXTENSION postgres_fdw;
            CREATE SERVER remote FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '%d', dbname '%s');
            CREATE USER MAPPING FOR PUBLIC SERVER remote OPTIONS (user 'postgres', password '%s');
            CREATE FOREIGN TABLE remote_orders (id text COLLATE %4$s, customer text COLLATE %4$s)
              SERVER remote OPTIONS (table_name 'orders'); %5$s"""
                .formatted(
                    SERVER.get().getPort(),
                    remote,
                    Files.readString(SERVER.get().getPasswordFile()),
                    collation,
                    relation),
            "identity: {id: VARCHAR}, fields: {customer: VARCHAR}",
            "SELECT id, customer FROM orders");
    try (Store store = source.openReadOnly("")) {
      assertThat(source.findIds(store, FieldFilter.In.of(source.getField("customer"), "a1009")))
          .containsExactly("a1009");
      assertThat(source.findIds(store, new FieldFilter.Prefix(source.getField("customer"), "a100")))
          .hasSize(10)
          .allMatch(id -> id.startsWith("a100"));
      Subquery.Find firstPage =
          new Subquery.Find(Selection.of(), Order.IDENTITY_ASCENDING, 2, List.of());
      assertThat(store.find(firstPage, LATEST).ids().toList())
          .map(DocumentId::toString)
          .containsExactly("A1000", "A1001");
    }
  }
}

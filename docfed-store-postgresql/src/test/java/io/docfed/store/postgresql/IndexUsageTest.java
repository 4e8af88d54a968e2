package io.docfed.store.postgresql;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.id.IdList;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Selection;
import io.docfed.source.store.Store;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** How many rows a subquery reads. */
class IndexUsageTest extends ReadOnlyFixture {
  @Test
  void findsUnknownCodesThroughTheIndex() {
    TestSource source = createSource("text", "VARCHAR", "'B'");
    source.execute(
        "INSERT INTO orders (v) SELECT (ARRAY['a', 'c'])[i % 2 + 1] FROM generate_series(1, 100000) i;"
            + " CREATE INDEX ON orders (v); ANALYZE orders");
    try (Store store =
        source.openReadOnly("mapping: {orders: {fields: {v: {codes: {a: X, B: Y, c: Z}}}}}")) {
      for (int i = 0; i < 10; i++) {
        assertThat(source.findIds(store, FieldFilter.In.of(source.getField("v"), "Y")))
            .containsExactly("1");
      }
    }
    // Building the index may count as one scan of the table.
    assertThat(countReadRows(source)).isLessThan(104_000);
  }

  @Test
  void readsOnlyTheRowsOfScatteredIds() {
    TestSource source = createSource("integer", "INTEGER", "0");
    source.execute("INSERT INTO orders (v) SELECT generate_series(1, 300000); ANALYZE orders");
    IdList ids = IdList.wrap(LongStream.range(0, 300).map(i -> i * 1000 + 1).toArray(), 0, 300);
    try (Store store = source.openReadOnly("pool_size: 1")) {
      for (int i = 0; i < 10; i++) {
        assertThat(source.findIds(store, Selection.of().withIds(ids))).hasSize(300);
      }
    }
    assertThat(countReadRows(source)).isLessThan(4000);
  }

  @Test
  void findsTheHeadersOfIndexedItemsByTheirIntegerIds() {
    TestSource source =
        new TestSource(
            SERVER,
            """
            CREATE TABLE orders (id integer PRIMARY KEY, region text NOT NULL);
            CREATE TABLE lines (id integer, n integer, part text NOT NULL, PRIMARY KEY (id, n));
            INSERT INTO orders SELECT generate_series(1, 50000), 'N';
            INSERT INTO lines SELECT id, 1, id % 5000 FROM generate_series(1, 50000) id;
            CREATE INDEX ON lines (part, id); ANALYZE""",
            "identity: {id: BIGINT}, fields: {region: VARCHAR}, collections: {lines: {n: INTEGER, part: VARCHAR}}",
            "SELECT id, region, lines FROM orders WHERE region = 'N'");
    Fragment lines = source.schema.getCollections().getFirst();
    Selection selection =
        Selection.of(
            Atom.of(source.schema.getHeader()),
            Atom.of(lines, FieldFilter.In.of(lines.getField("part"), "7")));
    try (Store store = source.openReadOnly("pool_size: 1")) {
      for (int i = 0; i < 10; i++) {
        assertThat(source.findIds(store, selection)).hasSize(10);
      }
    }
    // Building the index may count as one scan of the items.
    assertThat(countReadRows(source)).isLessThan(54_000);
  }

  private static long countReadRows(TestSource source) {
    // A session reports its counters when it ends.
    waitUntil(
        source, "SELECT count(*) = 0 FROM pg_stat_activity WHERE application_name = 'docfed'");
    return Long.parseLong(
        SERVER
            .queryStrings(
                source.database, "SELECT seq_tup_read + idx_tup_fetch FROM pg_stat_user_tables")
            .getFirst());
  }
}

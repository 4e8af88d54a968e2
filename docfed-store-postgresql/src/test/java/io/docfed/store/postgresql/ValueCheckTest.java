package io.docfed.store.postgresql;

import static io.docfed.store.postgresql.TestSource.LATEST;
import static io.docfed.store.postgresql.TestSource.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.ErrorCode;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Output;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.store.Store;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An owner's rows and definitions that do not fit the view. */
class ValueCheckTest extends ReadOnlyFixture {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          numeric       | INTEGER      | 9e10, 1
          bigint        | INTEGER      | 90000000000, -90000000000
          numeric(8, 2) | DECIMAL(7,2) | 100000, 1
          numeric       | INTEGER      | 0.5, 0.5
          float8        | DECIMAL(7,2) | 0.125, 0.125
          """)
  void sumReportsValueThatDoesNotFit(String columnType, String fieldType, String values) {
    TestSource source =
        new TestSource(
            SERVER,
            """
            CREATE TABLE orders (id bigint PRIMARY KEY, note text);
            CREATE TABLE lines (id bigint, n serial, v %s NOT NULL, PRIMARY KEY (id, n));
            INSERT INTO orders VALUES (1); INSERT INTO lines (id, v) SELECT 1, unnest(ARRAY[%s])"""
                .formatted(columnType, values),
            "identity: {id: BIGINT}, fields: {note: 'VARCHAR?'}, collections: {lines: {n: INTEGER, v: '%s'}}"
                .formatted(fieldType),
            "SELECT id, note, lines FROM orders");
    Fragment lines = source.schema.getCollection("lines");
    Subquery.Find find =
        new Subquery.Find(
            Selection.of(),
            Order.IDENTITY_ASCENDING,
            10,
            List.of(new Output.ItemSum(Atom.of(lines), lines.getField("v"))));
    try (Store store = source.openReadOnly("")) {
      assertFails(() -> store.find(find, LATEST), ErrorCode.SOURCE_ERROR, "does not fit");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          numeric     | DECIMAL(15,2) | 10000.005          |                                                 | 10000.005
          numeric     | DECIMAL(15,2) | 'NaN'              |                                                 | NaN
          bigint      | INTEGER       | 2147483648         |                                                 | 2147483648
          text        | VARCHAR       | NULL               |                                                 | NULL
          date        | DATE          | 'infinity'         |                                                 | infinite
          timestamptz | TIMESTAMP     | '-infinity'        |                                                 | infinite
          timestamp   | TIMESTAMP     | '2026-03-29 02:30' | time_zone: Europe/Paris                         | does not exist
          text        | VARCHAR       | 'X'                | mapping: {orders: {fields: {v: {codes: {A: B}}}}} | not one of the codes
          """)
  void reportsValueThatDoesNotFit(
      String columnType,
      String fieldType,
      String value,
      @Nullable String options,
      String expected) {
    TestSource source = createSource(columnType, fieldType, value);
    String storeOptions = Objects.toString(options, "");
    Subquery.Fetch fetch =
        new Subquery.Fetch(
            IdList.of(DocumentId.of(1)),
            List.of(RowProjection.of(source.schema.getHeader(), List.of(source.getField("v")))),
            null,
            1000);
    try (Store store = source.openReadOnly(storeOptions)) {
      assertFails(
          () -> store.fetch(fetch, LATEST),
          ErrorCode.SOURCE_ERROR,
          "source shop, field v",
          expected);
    }
    assertFails(
        () ->
            new PostgresStoreProvider()
                .checkSource(source.schema, source.configureShard(true, storeOptions), true),
        ErrorCode.SOURCE_ERROR,
        "source shop, field v",
        expected,
        "document 1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          integer                  | INTEGER       | 1, NULL             |                         | 1 | NULL
          numeric                  | DECIMAL(15,2) | 1, 0.995            |                         | 1 | 0.995
          smallint                 | INTEGER?      | 1, 2                | codes: {1: 7, 3: 8}     | 7 | not one of the codes
          char(2)                  | INTEGER       | 'a', 'b'            | codes: {a: 7, B: 8}     | 7 | not one of the codes
          varchar(2)               | INTEGER       | 'a', ''             | codes: {a: 7, B: 8}     | 7 | not one of the codes
          citext                   | INTEGER       | 'B', 'b'            | codes: {a: 8, B: 7}     | 7 | not one of the codes
          level                    | INTEGER       | 'a', 'A'            | codes: {a: 7, B: 8}     | 7 | not one of the codes
          """)
  void reportsValueThatTheFilterWouldSkipOrMatch(
      String columnType,
      String fieldType,
      String values,
      @Nullable String fieldMapping,
      String constant,
      String expected) {
    TestSource source = createSource(columnType, fieldType, values);
    Atom atom = Atom.of(source.schema.getHeader(), source.createRange("v", constant, constant));
    Selection selection = Selection.of(atom);
    Subquery.Fetch fetch =
        new Subquery.Fetch(
            IdList.of(DocumentId.of(2)),
            List.of(new RowProjection(atom, List.of(), 1)),
            null,
            1000);
    try (Store store =
        source.openReadOnly(
            "mapping: {orders: {fields: {v: {%s}}}}"
                .formatted(Objects.toString(fieldMapping, "")))) {
      for (Runnable read :
          List.<Runnable>of(
              () -> source.findIds(store, selection),
              () -> store.count(selection, LATEST),
              () -> store.fetch(fetch, LATEST))) {
        assertFails(read, ErrorCode.SOURCE_ERROR, "source shop, field v", expected, "document 2");
      }
      // Neither subquery depends on document 2.
      assertThat(source.findIds(store, selection.withIds(IdList.of(DocumentId.of(1)))))
          .containsExactly("1");
      assertThat(
              store
                  .find(
                      new Subquery.Find(selection, Order.IDENTITY_ASCENDING, 1, List.of()), LATEST)
                  .ids())
          .containsExactly(DocumentId.of(1));
    }
  }

  @Test
  void reportsRowThatAViewAnOrderOrAContinuationWouldSkip() {
    TestSource source =
        new TestSource(
            SERVER,
            """
            CREATE TABLE orders (id integer, region text, total integer);
            CREATE TABLE lines (id integer, n integer);
            INSERT INTO orders VALUES (1, 'N', 1), (2, 'N', 2), (3, 'S', NULL);
            INSERT INTO lines VALUES (1, 1), (1, 2), (3, NULL)""",
            "identity: {id: BIGINT}, fields: {region: VARCHAR, total: INTEGER}, collections: {lines: {n: INTEGER}}",
            "SELECT id, region, total, lines FROM orders WHERE region = 'N'");
    Fragment lines = source.schema.getCollection("lines");
    Subquery.Find smallest =
        new Subquery.Find(Selection.of(), new Order(source.getField("total"), false), 1, List.of());
    Subquery.Fetch continuation =
        new Subquery.Fetch(
            IdList.of(DocumentId.of(1)),
            List.of(RowProjection.of(lines, lines.fields())),
            1L,
            1000);
    try (Store store = source.openReadOnly("")) {
      // The invalid rows of document 3 are outside the view.
      assertThat(store.find(smallest, LATEST).ids()).containsExactly(DocumentId.of(1));
      assertThat(
              store.count(
                  Selection.of(Atom.of(lines, FieldFilter.In.of(lines.getKeyField(), 1L))), LATEST))
          .isEqualTo(1);

      source.execute("INSERT INTO lines VALUES (1, 1)");
      assertFails(() -> store.fetch(continuation, LATEST), ErrorCode.SOURCE_ERROR, "two rows");
      source.execute("INSERT INTO lines VALUES (1, NULL)");
      assertFails(
          () -> store.fetch(continuation, LATEST), ErrorCode.SOURCE_ERROR, "field lines.n", "NULL");
      source.execute("INSERT INTO orders VALUES (2, 'N', NULL)");
      assertFails(() -> store.find(smallest, LATEST), ErrorCode.SOURCE_ERROR, "field total");
      assertFails(() -> store.count(Selection.of(), LATEST), ErrorCode.SOURCE_ERROR, "two rows");
      source.execute("INSERT INTO orders VALUES (NULL, 'N', 1)");
      assertFails(
          () -> source.findIds(store, Selection.of().withRange(IdRange.above(DocumentId.of(5)))),
          ErrorCode.SOURCE_ERROR,
          "field id");
      source.execute("INSERT INTO orders VALUES (4, NULL, 1)");
      assertFails(
          () -> source.findIds(store, Selection.of().withIds(IdList.of(DocumentId.of(4)))),
          ErrorCode.SOURCE_ERROR,
          "field region");
    }
  }

  @Test
  void usesChangedDefinitionInTheNextRead() {
    TestSource source = createSource("level", "VARCHAR", "'a'");
    source.execute("ALTER TABLE orders ALTER v SET NOT NULL");
    FieldFilter filter = FieldFilter.In.of(source.getField("v"), "new");
    try (Store store = source.openReadOnly("")) {
      source.execute("ALTER TYPE level ADD VALUE 'new'");
      source.execute("INSERT INTO orders (v) VALUES ('new')");
      assertThat(source.findIds(store, filter)).containsExactly("2");
      source.execute(
          "ALTER TABLE orders ALTER v DROP NOT NULL; INSERT INTO orders (v) VALUES (NULL)");
      assertFails(() -> source.findIds(store, filter), ErrorCode.SOURCE_ERROR, "field v", "NULL");
    }
  }

  @Test
  void namesTheFieldAfterSchemaChange() {
    TestSource source = createSource("integer", "BIGINT", "7");
    try (Store store = source.openReadOnly("")) {
      assertThat(source.readValues(store, "v")).containsExactly("7");
      source.execute("ALTER TABLE orders ALTER v TYPE bigint");
      assertThat(source.readValues(store, "v")).containsExactly("7");
      source.execute("ALTER TABLE orders RENAME v TO w");
      assertFails(
          () -> source.readValues(store, "v"),
          ErrorCode.SOURCE_ERROR,
          "source shop, field v",
          "no column \"v\"");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          bigint       | INTEGER       | 1, -2147483649             | 1
          numeric(9,2) | DECIMAL(15,2) | 1, 'NaN'                   | 1
          date         | DATE          | '2026-03-01', 'infinity'   | 2026-03-01
          """)
  void failsOnlyTheReadOfAValueOutOfRange(
      String columnType, String fieldType, String values, String constant) {
    TestSource source = createSource(columnType, fieldType, values);
    try (Store store = source.openReadOnly("")) {
      assertThat(source.findIds(store, source.createRange("v", constant, constant)))
          .containsExactly("1");
      assertFails(() -> source.readValues(store, "v"), ErrorCode.SOURCE_ERROR, "field v");
    }
  }

  @Test
  void estimatesStatisticsDespiteInvalidIds() {
    TestSource source = createSource("integer", "INTEGER", "1, 2");
    source.execute(
        "ALTER TABLE orders DROP CONSTRAINT orders_pkey, ALTER id DROP NOT NULL; INSERT INTO orders VALUES (NULL, 3), (-1, 4)");
    try (Store store = source.openReadOnly("")) {
      assertThat(store.getStatistics(10, LATEST).idRange())
          .isEqualTo(IdRange.closed(DocumentId.of(1), DocumentId.of(2)));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE archive () INHERITS (orders); INSERT INTO archive VALUES (1, 1)",
        "ALTER TABLE orders DROP CONSTRAINT orders_pkey, ADD EXCLUDE USING gist (id WITH <>); INSERT INTO orders VALUES (1, 1)"
      })
  void ignoresUniqueIndexThatAllowsADuplicate(String sql, @TempDir Path directory) {
    TestSource source = createSource("integer", "INTEGER", "1");
    source.execute("CREATE EXTENSION btree_gist; ALTER TABLE orders ALTER v SET NOT NULL");
    assertChangeIsReported(source, sql, "two rows");
    assertFails(() -> source.openManaged("", directory), ErrorCode.SOURCE_ERROR, "two rows");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          13 | 17 | ALTER TABLE orders ALTER v SET NOT NULL; CREATE TABLE archive () INHERITS (orders); ALTER TABLE archive ALTER v DROP NOT NULL; INSERT INTO archive VALUES (2, NULL)
          18 | 99 | ALTER TABLE orders ADD NOT NULL v NO INHERIT; CREATE TABLE archive () INHERITS (orders); INSERT INTO archive VALUES (2, NULL)
          18 | 99 | INSERT INTO orders VALUES (2, NULL); ALTER TABLE orders ADD NOT NULL v NOT VALID
          """)
  void ignoresNotNullConstraintThatExemptsSomeRows(int minVersion, int maxVersion, String sql) {
    TestSource source = createSource("integer", "INTEGER", "1");
    int version =
        Integer.parseInt(SERVER.queryStrings(source.database, "SHOW server_version_num").getFirst())
            / 10_000;
    Assumptions.assumeTrue(minVersion <= version && version <= maxVersion, "other server version");
    assertChangeIsReported(source, sql, "NULL");
  }

  private static void assertChangeIsReported(TestSource source, String sql, String expected) {
    Selection selection =
        Selection.of(Atom.of(source.schema.getHeader(), source.createRange("v", "1", "1")));
    try (Store store = source.openReadOnly("")) {
      assertThat(store.count(selection, LATEST)).isEqualTo(1);
      source.execute(sql);
      assertFails(() -> store.count(selection, LATEST), ErrorCode.SOURCE_ERROR, expected);
    }
    assertFails(
        () ->
            new PostgresStoreProvider()
                .checkSource(source.schema, source.configureShard(true, ""), true),
        ErrorCode.SOURCE_ERROR,
        expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          numeric(9,2) | DECIMAL(9,2) | 1, 'NaN'                   | false | 0          |
          numeric(9,2) | DECIMAL(9,2) | 1, 'NaN'                   | true  | 5          |
          float8       | DECIMAL(9,2) | 1, 'NaN'                   | true  | 5          |
          bigint       | INTEGER      | 1, 2147483648              | false | 0          |
          date         | DATE         | '2026-03-01', 'infinity'   | false | 2026-01-01 |
          text         | DATE         | '01.03.2026', '2026-03-01' | true  | 2026-12-31 | format: DD.MM.YYYY
          text         | DATE         | '01.03.2026', '2026-03-01' | false | 2026-01-01 | format: DD.MM.YYYY
          """)
  void reportsInvalidValueInAnInequality(
      String columnType,
      String fieldType,
      String values,
      boolean isUpperBound,
      String bound,
      @Nullable String fieldMapping) {
    TestSource source = createSource(columnType, fieldType, values);
    source.execute("ALTER TABLE orders ALTER v SET NOT NULL");
    long value = (Long) source.parseValue("v", bound);
    FieldFilter filter =
        new FieldFilter.Range(
            source.getField("v"),
            isUpperBound ? Long.MIN_VALUE : value,
            isUpperBound ? value : Long.MAX_VALUE);
    try (Store store =
        source.openReadOnly(
            "mapping: {orders: {fields: {v: {%s}}}}"
                .formatted(Objects.toString(fieldMapping, "")))) {
      assertFails(
          () -> source.findIds(store, filter), ErrorCode.SOURCE_ERROR, "field v", "document 2");
      source.execute("DELETE FROM orders WHERE id = 2");
      assertThat(source.findIds(store, filter)).containsExactly("1");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE FOREIGN TABLE orders (id integer NOT NULL, v integer NOT NULL)",
        "CREATE TABLE orders (id integer NOT NULL, v integer NOT NULL) PARTITION BY RANGE (id); CREATE FOREIGN TABLE part PARTITION OF orders DEFAULT"
      })
  void ignoresNotNullConstraintOfAForeignTable(String definition) {
    TestSource source = createSource("integer", "INTEGER", "1");
    source.execute(
        "DROP TABLE orders; CREATE EXTENSION file_fdw; CREATE SERVER files FOREIGN DATA WRAPPER file_fdw; "
            + definition
            + " SERVER files OPTIONS (program 'echo 1,1; echo 2,', format 'csv')");
    try (Store store = source.openReadOnly("")) {
      assertFails(
          () -> source.findIds(store, source.createRange("v", "1", "1")),
          ErrorCode.SOURCE_ERROR,
          "field v",
          "NULL");
    }
  }
}

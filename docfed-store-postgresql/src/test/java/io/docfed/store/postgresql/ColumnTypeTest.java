package io.docfed.store.postgresql;

import static io.docfed.source.store.conformance.RandomStoreWorkload.createWrite;
import static io.docfed.store.postgresql.TestSource.LATEST;
import static io.docfed.store.postgresql.TestSource.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.ErrorCode;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Output;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.source.mapping.StoredValueException;
import io.docfed.source.store.Store;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How each column type is read, compared and ordered. */
class ColumnTypeTest extends ReadOnlyFixture {
  @ParameterizedTest
  @CsvSource({"citext", "char(4)", "level", "text"})
  void comparesTextByCodePoints(String columnType) {
    TestSource source = createSource(columnType, "VARCHAR?", "'a', 'A', 'B', NULL");
    Field field = source.getField("v");
    try (Store store = source.openReadOnly("")) {
      assertThat(source.readValues(store, "v")).containsExactly("a", "A", "B", "null");
      assertThat(source.findIds(store, FieldFilter.In.of(field, "a"))).containsExactly("1");
      assertThat(source.findIds(store, FieldFilter.In.of(field, "a ", "b", "A", "too long")))
          .containsExactly("2");
      assertThat(
              source.findIds(
                  store, FieldFilter.In.of(field, "x'); DROP TABLE orders; --", "NULL", "\"},{\\")))
          .isEmpty();
      assertThat(source.findIds(store, new FieldFilter.Prefix(field, "A"))).containsExactly("2");
      assertThat(source.findIds(store, new FieldFilter.Prefix(field, "%"))).isEmpty();
    }
  }

  @Test
  void convertsUnitsAndKeepsEveryDigit() {
    TestSource tens = createSource("integer", "DECIMAL(15,2)", "1000, 1001, -1");
    try (Store store = tens.openReadOnly("mapping: {orders: {fields: {v: {unit: 10}}}}")) {
      assertThat(tens.readValues(store, "v")).containsExactly("10000.00", "10010.00", "-10.00");
      assertThat(tens.findIds(store, tens.createRange("v", "10000.01", "99999")))
          .containsExactly("2");
      assertThat(tens.findIds(store, tens.createRange("v", "-10.01", "10009.99")))
          .containsExactly("1", "3");
      assertThat(tens.findIds(store, FieldFilter.In.of(tens.getField("v"), 1000001L))).isEmpty();
    }
    TestSource wide = createSource("numeric", "BIGINT", "9007199254740992, 9007199254740993");
    try (Store store = wide.openReadOnly("")) {
      assertThat(wide.readValues(store, "v"))
          .containsExactly("9007199254740992", "9007199254740993");
      assertThat(wide.findIds(store, FieldFilter.In.of(wide.getField("v"), (1L << 53) + 1)))
          .containsExactly("2");
    }
    TestSource floats = createSource("float8", "DECIMAL(15,2)", "0.1, 0.3");
    try (Store store = floats.openReadOnly("")) {
      assertThat(floats.findIds(store, FieldFilter.In.of(floats.getField("v"), 30L)))
          .containsExactly("2");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "real, 12345.67, 12345.70",
    "real, 9000000000.00, 8999999000.00",
    "float8, 12345678901234.56, 12345678901234.60"
  })
  void readsAndFiltersFloatsWithoutRounding(String columnType, String value, String rounded) {
    TestSource source = createSource(columnType, "DECIMAL(18,2)", value);
    Field field = source.getField("v");
    try (Store store = source.openReadOnly("")) {
      assertThat(source.readValues(store, "v")).containsExactly(value);
      assertThat(source.findIds(store, source.createRange("v", value, value))).containsExactly("1");
      assertThat(source.findIds(store, source.createRange("v", rounded, rounded))).isEmpty();
      assertThat(source.findIds(store, FieldFilter.In.of(field, source.parseValue("v", value))))
          .containsExactly("1");
      assertThat(source.findIds(store, FieldFilter.In.of(field, source.parseValue("v", rounded))))
          .isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"real, 1234.567", "float8, 0.30000000000000004", "float8, 1.7976931348623157e308"})
  void refusesFloatThatDoesNotFitItsField(String columnType, String value) {
    TestSource source = createSource(columnType, "DECIMAL(15,2)", value);
    try (Store store = source.openReadOnly("")) {
      TestSource.assertFails(
          () -> source.readValues(store, "v"), ErrorCode.SOURCE_ERROR, "field v");
    }
  }

  /**
   * Equality filters and writes both use findLiteral, which must accept every value that is read.
   */
  @ParameterizedTest
  @CsvSource({
    "real, 'DECIMAL(18,9)', 0, 29",
    "real, BIGINT, 24, 62",
    "float8, 'DECIMAL(18,16)', 0, 6",
    "float8, 'DECIMAL(18,2)', 47, 53",
    "float8, BIGINT, 53, 62"
  })
  void findsEveryFloatByItsValue(
      String columnType, String fieldType, int minExponent, int maxExponent) {
    String values =
        DoubleStream.concat(
                IntStream.rangeClosed(minExponent, maxExponent).asDoubleStream(),
                new Random(1).doubles(900, minExponent, maxExponent))
            .mapToObj(exponent -> Double.toString(Math.pow(2, exponent)))
            .collect(Collectors.joining(", "));
    TestSource source = createSource(columnType, fieldType, values);
    try (Store store = source.openReadOnly("")) {
      Object[] storedValues =
          source.readValues(store, "v").stream()
              .map(text -> source.parseValue("v", text))
              .toArray();
      assertThat(source.findIds(store, FieldFilter.In.of(source.getField("v"), storedValues)))
          .hasSameSizeAs(storedValues);
    }
  }

  @Test
  void amendsAndSumsFloatsWithoutRounding(@TempDir Path directory) {
    TestSource source =
        new TestSource(
            SERVER,
            """
            CREATE TABLE orders (id integer PRIMARY KEY, v real, memo text);
            CREATE TABLE lines (id integer, n integer, price real, PRIMARY KEY (id, n));
            INSERT INTO orders VALUES (1, 12345.67, 'old');
            INSERT INTO lines VALUES (1, 1, 12345.67), (1, 2, 76543.21)""",
            "identity: {id: BIGINT}, fields: {v: 'DECIMAL(15,2)', memo: VARCHAR}, collections: {lines: {n: INTEGER, price: 'DECIMAL(15,2)'}}",
            "SELECT id, v, memo, lines FROM orders");
    Fragment lines = source.schema.getCollection("lines");
    Subquery.Find sum =
        new Subquery.Find(
            Selection.of(),
            Order.IDENTITY_ASCENDING,
            1,
            List.of(new Output.ItemSum(Atom.of(lines), lines.getField("price"))));
    try (Store store = source.openManaged("", directory)) {
      Object value = source.parseValue("v", source.readValues(store, "v").getFirst());
      store.write(
          createWrite(1, createHeaderChange(Row.of(1L, value, "old"), Row.of(2L, value, "new"))));

      assertThat(SERVER.queryStrings(source.database, "SELECT v || memo FROM orders"))
          .containsExactly("12345.67new");
      assertThat(store.find(sum, LATEST).columns().getFirst().get(0)).isEqualTo(8_888_888L);
      DocumentChange inexact =
          createHeaderChange(Row.of(2L, value, "new"), Row.of(3L, 123_456_789L, "new"));
      TestSource.assertFails(
          () -> store.checkChanges(List.of(inexact)), ErrorCode.INVALID_REQUEST, "1234567.89");
    }
  }

  @Test
  void redactsTheIdOfASumThatDoesNotFit() {
    TestSource source =
        new TestSource(
            SERVER,
            """
            CREATE TABLE orders (id integer PRIMARY KEY, memo text);
            CREATE TABLE lines (id integer, n integer, price numeric, PRIMARY KEY (id, n))""",
            "identity: {id: BIGINT}, fields: {memo: VARCHAR}, collections: {lines: {n: INTEGER, price: INTEGER}}",
            "SELECT id, memo, lines FROM orders");
    Fragment lines = source.schema.getCollection("lines");
    Subquery.Find sum =
        new Subquery.Find(
            Selection.of(),
            Order.IDENTITY_ASCENDING,
            1,
            List.of(new Output.ItemSum(Atom.of(lines), lines.getField("price"))));
    try (Store store = source.openReadOnly("")) {
      source.execute(
          "INSERT INTO orders VALUES (987654, ''); INSERT INTO lines VALUES (987654, 1, 5.5)");
      assertThatThrownBy(() -> store.find(sum, LATEST))
          .hasMessageContaining("987654")
          .isInstanceOfSatisfying(
              StoredValueException.class,
              e ->
                  assertThat(e.redact("the log").getMessage())
                      .contains("lines.price", "does not fit")
                      .doesNotContain("987654"));
    }
  }

  private static DocumentChange createHeaderChange(Row before, Row after) {
    return new DocumentChange(DocumentId.of(1), List.of(new RowChange(0, before, after)));
  }

  @Test
  void readsLocalTimesAcrossDaylightSavingChanges() {
    TestSource source =
        createSource(
            "timestamp",
            "TIMESTAMP",
            "'2026-10-25 01:59', '2026-10-25 02:10', '2026-10-25 03:00', '0001-01-01 12:00'");
    try (Store store = source.openReadOnly("time_zone: Europe/Paris")) {
      assertThat(source.readValues(store, "v"))
          .startsWith("2026-10-24T23:59", "2026-10-25T01:10", "2026-10-25T02:00");
      // 00:30 UTC is the first 02:30 in Paris.
      assertThat(
              source.findIds(
                  store, source.createRange("v", "2026-10-25 00:30", "2026-10-25 01:10")))
          .containsExactly("2");
      assertThat(
              source.findIds(
                  store, source.createRange("v", "0001-01-01 00:00", "2026-10-25 00:30")))
          .containsExactly("1", "4");
      assertThat(
              source.findIds(
                  store,
                  FieldFilter.In.of(
                      source.getField("v"), source.parseValue("v", "2026-10-25 00:10"))))
          .isEmpty();
    }
  }

  @Test
  void filtersAndOrdersByTheValuesOfCodes() {
    TestSource source = createSource("smallint", "INTEGER", "1, 2, 3");
    Field field = source.getField("v");
    try (Store store =
        source.openReadOnly("mapping: {orders: {fields: {v: {codes: {1: 30, 2: 10, 3: 20}}}}}")) {
      assertThat(source.readValues(store, "v")).containsExactly("30", "10", "20");
      assertThat(source.findIds(store, source.createRange("v", "15", "30")))
          .containsExactly("1", "3");
      assertThat(
              store
                  .find(
                      new Subquery.Find(Selection.of(), new Order(field, false), 1, List.of()),
                      LATEST)
                  .ids())
          .containsExactly(DocumentId.of(2));
    }
  }

  @Test
  void ordersAndBoundsUuidIdentities() {
    String low = "0aaaaaaa-0000-0000-0000-000000000000";
    String high = "f0000000-0000-0000-0000-000000000000";
    TestSource source =
        new TestSource(
            SERVER,
            "CREATE TABLE orders (id uuid PRIMARY KEY); INSERT INTO orders VALUES ('%s'), ('%s')"
                .formatted(high, low),
            "identity: {id: VARCHAR}, fields: {region: VARCHAR}",
            "SELECT id, region FROM orders WHERE region = 'N'");
    try (Store store =
        source.openReadOnly("mapping: {orders: {fields: {region: {constant: N}}}}")) {
      assertThat(source.findIds(store, FieldFilter.In.of(source.getField("region"), "N")))
          .containsExactly(low, high);
      assertThat(source.findIds(store, Selection.of().withRange(IdRange.above(DocumentId.of(low)))))
          .containsExactly(high);
      assertThat(
              source.findIds(
                  store,
                  Selection.of().withRange(IdRange.closed(DocumentId.of("!"), DocumentId.of(low)))))
          .containsExactly(low);
      assertThat(source.findIds(store, Selection.of().withRange(IdRange.below(DocumentId.of("0")))))
          .isEmpty();
      IdList ids =
          IdList.of(
              DocumentId.of("x"), DocumentId.of(low.toUpperCase(Locale.ROOT)), DocumentId.of(high));
      assertThat(source.findIds(store, Selection.of().withIds(ids))).containsExactly(high);
    }
  }

  @Test
  void requiresTimeZoneForTimestampColumn() {
    TestSource source =
        new TestSource(
            SERVER,
            "CREATE TABLE orders (id bigint PRIMARY KEY, placed timestamp)",
            "identity: {id: BIGINT}, fields: {placed_at: TIMESTAMP}",
            "SELECT id, placed_at FROM orders");
    String options = "mapping: {orders: {fields: {placed_at: placed}}}";
    for (boolean readOnly : new boolean[] {true, false}) {
      assertFails(
          () ->
              new PostgresStoreProvider()
                  .checkSource(source.schema, source.configureShard(readOnly, options), false),
          ErrorCode.SOURCE_ERROR,
          "field placed_at",
          "column placed",
          "time_zone");
    }
    assertFails(() -> source.openReadOnly(options), ErrorCode.SOURCE_ERROR, "time_zone");
  }
}

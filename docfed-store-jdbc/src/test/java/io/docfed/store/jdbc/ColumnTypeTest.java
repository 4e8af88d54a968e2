package io.docfed.store.jdbc;

import static io.docfed.store.jdbc.TestSource.LATEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.store.Store;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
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
}

package io.docfed.store.postgresql;

import static io.docfed.source.store.conformance.RandomStoreWorkload.createWrite;
import static io.docfed.store.postgresql.TestSource.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.ErrorCode;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Row;
import io.docfed.source.store.Store;
import io.docfed.source.store.StoreWrite;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The values that a write leaves alone, and a mapping that gains a column. */
class AppendedFieldTest extends ManagedFixture {
  private TestSource appendField(String name, String type) {
    return source.withSchema(
        "identity: {id: BIGINT}, fields: {region: VARCHAR, total: 'DECIMAL(15,2)', %s: '%s?'}, collections: {lines: {n: INTEGER}}"
            .formatted(name, type),
        "SELECT id, region, total, %s, lines FROM orders WHERE region LIKE 'N%%'".formatted(name));
  }

  private static DocumentChange updateFirstOrder(Row before, Row after) {
    return new DocumentChange(DocumentId.of(1), List.of(new RowChange(0, before, after)));
  }

  @Test
  void changeThatPrecedesAFieldKeepsItsColumn() {
    TestSource wider = appendField("memo", "VARCHAR");
    try (Store store = wider.openManaged("", directory)) {
      store.write(
          createWrite(
              5,
              updateFirstOrder(Row.of(1L, "N", 150L), Row.of(5L, "N", 250L)),
              createOrder(2, "N", 10)));
      assertThat(wider.readValues(store, "memo")).containsExactly("kept", "new");
      assertThat(wider.readValues(store, "total")).containsExactly("2.50", "0.10");
      store.write(
          createWrite(
              6, updateFirstOrder(Row.of(5L, "N", 250L, "kept"), Row.of(6L, "N", 250L, null))));
      assertThat(wider.readValues(store, "memo")).containsExactly("null", "new");
    }
  }

  @Test
  void importThatPrecedesAFieldTakesItsDefault() {
    TestSource wider = appendField("memo", "VARCHAR");
    try (Store store = wider.openManaged("", directory)) {
      stageAndCheck(store, "replayed", createImport(2, "N", 10));
      store.write(new StoreWrite(5, List.of(), "replayed", Map.of(), List.of(), true));
      assertThat(wider.readValues(store, "memo")).containsExactly("kept", "new");
    }
  }

  @ParameterizedTest
  @CsvSource({"DROP NOT NULL, null", "SET NOT NULL, new"})
  void insertThatPrecedesAnEmptyFieldWritesNullIfAllowed(String alteration, String expected) {
    source.execute("ALTER TABLE orders ALTER memo " + alteration);
    TestSource wider = appendField("memo", "VARCHAR");
    try (Store store = wider.openManaged("", directory)) {
      store.setEmptyFields(Set.of(wider.schema.getHeader().fields().getLast()));
      store.write(
          createWrite(
              5,
              updateFirstOrder(Row.of(1L, "N", 150L), Row.of(5L, "N", 250L)),
              createOrder(2, "N", 10)));
      stageAndCheck(store, "replayed", createImport(3, "N", 10));
      store.write(new StoreWrite(6, List.of(), "replayed", Map.of(), List.of(), true));
      assertThat(wider.readValues(store, "memo")).containsExactly("kept", expected, expected);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE orders ADD CHECK (memo IS NOT NULL)",
        "CREATE DOMAIN required AS text NOT NULL; ALTER TABLE orders ALTER memo TYPE required"
      })
  void insertThatPrecedesAnEmptyFieldTakesTheDefaultIfNullIsRefused(String constraint) {
    source.execute(constraint);
    TestSource wider = appendField("memo", "VARCHAR");
    try (Store store = wider.openManaged("", directory)) {
      store.setEmptyFields(Set.of(wider.schema.getHeader().fields().getLast()));
      store.write(createWrite(5, createOrder(2, "N", 10)));
      stageAndCheck(store, "replayed", createImport(3, "N", 10));
      store.write(new StoreWrite(6, List.of(), "replayed", Map.of(), List.of(), true));
      assertThat(wider.readValues(store, "memo")).containsExactly("kept", "new", "new");
    }
  }

  @Test
  void changeThatPrecedesAConstantFieldIsReplayed() {
    TestSource wider = appendField("memo", "VARCHAR");
    try (Store store =
        wider.openManaged("mapping: {orders: {fields: {memo: {constant: fixed}}}}", directory)) {
      store.write(createWrite(5, createOrder(2, "N", 10)));
      assertThat(wider.readValues(store, "memo")).containsExactly("fixed", "fixed");
    }
  }

  @Test
  void replayOverOtherRowsWritesOnlyTheChangedFields() {
    try (Store store = source.openManaged("", directory)) {
      store.write(createWrite(5, updateFirstOrder(Row.of(1L, "NE", 0L), Row.of(5L, "NE", 250L))));
      assertThat(source.readValues(store, "region")).containsExactly("N");
      assertThat(source.readValues(store, "total")).containsExactly("2.50");
    }
  }

  @Test
  void refusesTriggerThatChangesAFieldThatIsNotSet() {
    createTrigger("BEFORE UPDATE ON orders", "NEW.region := 'NW'; RETURN NEW");
    try (Store store = source.openManaged("", directory)) {
      assertFails(
          () ->
              store.checkChanges(
                  List.of(updateFirstOrder(Row.of(1L, "N", 150L), Row.of(5L, "N", 250L)))),
          ErrorCode.INVALID_REQUEST,
          "field region");
    }
  }

  @Test
  void writesNullWithoutArrayNulls() {
    source.execute("ALTER DATABASE " + source.database + " SET array_nulls = off");
    TestSource wider = appendField("memo", "VARCHAR");
    try (Store store = wider.openManaged("", directory)) {
      store.write(
          createWrite(
              5, updateFirstOrder(Row.of(1L, "N", 150L, "kept"), Row.of(5L, "N", 150L, null))));
    }
    assertThat(SERVER.queryStrings(source.database, "SELECT id FROM orders WHERE memo IS NULL"))
        .containsExactly("1");
  }

  @Test
  void checksTheValuesOfAnAppendedField() {
    source.execute("ALTER TABLE orders ADD weight numeric DEFAULT 1.005");
    source.openManaged("", directory).close();
    TestSource wider = appendField("weight", "DECIMAL(10,2)");
    assertFails(() -> wider.openManaged("", directory), ErrorCode.SOURCE_ERROR, "weight");
    source.execute("ALTER TABLE orders ALTER weight TYPE numeric(10, 2)");
    try (Store store = wider.openManaged("", directory)) {
      assertThat(wider.readValues(store, "weight")).containsExactly("1.01");
    }
  }

  @Test
  void opensAfterAFieldWithValuesIsWithdrawn() {
    source.openManaged("", directory).close();
    appendField("memo", "VARCHAR").openManaged("", directory).close();
    try (Store store = source.openManaged("", directory)) {
      assertThat(source.readValues(store, "total")).containsExactly("1.50");
    }
  }

  @Test
  void opensAfterTheColumnOfAWithdrawnFieldIsDropped() {
    source.execute(
        "CREATE TYPE color AS ENUM ('red'); ALTER TABLE orders ADD color color DEFAULT 'red'");
    source.openManaged("", directory).close();
    appendField("color", "VARCHAR").openManaged("", directory).close();
    source.execute("ALTER TABLE orders DROP color");
    try (Store store = source.openManaged("", directory)) {
      assertThat(source.readValues(store, "total")).containsExactly("1.50");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void verifiesARewrittenTableWithoutTheColumnOfAWithdrawnField(boolean isCorrected) {
    source.execute("ALTER TABLE orders ADD remark text DEFAULT 'other'");
    source.openManaged("", directory).close();
    TestSource wider = appendField("memo", "VARCHAR");
    if (isCorrected) {
      wider.openManaged("mapping: {orders: {fields: {memo: remark}}}", directory).close();
    }
    try (Store store = wider.openManaged("", directory)) {
      store.write(createWrite(5, updateFirstOrder(Row.of(1L, "N", 150L), Row.of(5L, "N", 250L))));
    }
    try (Store store = wider.openManaged("", directory)) {
      store.write(createWrite(6, createOrder(2, "N", 10), createOrder(3, "N", 20)));
      stageAndCheck(store, "replayed", createImport(4, "N", 30));
      store.write(new StoreWrite(7, List.of(), "replayed", Map.of(), List.of(), true));
    }
    source.execute("ALTER TABLE orders DROP memo, ALTER total TYPE numeric USING total * 2");
    assertFails(() -> source.openManaged("", directory), ErrorCode.SOURCE_UNREACHABLE, "differ");
    source.execute("ALTER TABLE orders ALTER total TYPE numeric USING total / 2");
    try (Store store = source.openManaged("", directory)) {
      assertThat(source.readValues(store, "total")).containsExactly("2.50", "0.10", "0.20", "0.30");
    }
  }

  @Test
  void refusesARewrittenTableWithoutTheColumnOfAFieldInEffect() {
    source.openManaged("", directory).close();
    TestSource wider = appendField("memo", "VARCHAR");
    try (Store store = wider.openManaged("", directory)) {
      store.releaseUnmappedTables();
      store.write(createWrite(5, createOrder(2, "N", 10)));
    }
    source.execute("VACUUM FULL orders");
    wider.openManaged("", directory).close();
    source.execute("ALTER TABLE orders DROP memo");
    source.execute("VACUUM FULL orders");
    assertFails(() -> source.openManaged("", directory), ErrorCode.SOURCE_UNREACHABLE, "differ");
  }

  @Test
  void opensAfterTheColumnOfAnAppendedFieldIsCorrected() {
    source.execute("ALTER TABLE orders ADD remark text DEFAULT 'other'");
    source.openManaged("", directory).close();
    TestSource wider = appendField("memo", "VARCHAR");
    wider.openManaged("mapping: {orders: {fields: {memo: remark}}}", directory).close();
    source.execute("ALTER TABLE orders ALTER total TYPE numeric USING total * 2");
    assertFails(() -> wider.openManaged("", directory), ErrorCode.SOURCE_UNREACHABLE, "differ");
    source.execute("ALTER TABLE orders ALTER total TYPE numeric USING total / 2");
    try (Store store = wider.openManaged("", directory)) {
      assertThat(wider.readValues(store, "memo")).containsExactly("kept");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "text; a; VARCHAR",
        "numeric; 1.50; DECIMAL(5,2)",
        "real; 9e9; BIGINT",
        "timestamp; 2026-01-01; TIMESTAMP",
        "date; 2026-01-01; DATE"
      })
  void opensAfterARenameAndAFieldAreWithdrawn(String columnType, String value, String fieldType) {
    source.execute(
        "ALTER TABLE orders ADD extra %s DEFAULT '%s'; ALTER TABLE orders RENAME total TO amount"
            .formatted(columnType, value));
    appendField("extra", fieldType)
        .openManaged("time_zone: CET, mapping: {orders: {fields: {total: amount}}}", directory)
        .close();
    source.execute("ALTER TABLE orders RENAME amount TO total");
    try (Store store = source.openManaged("time_zone: CET", directory)) {
      assertThat(source.readValues(store, "total")).containsExactly("1.50");
    }
  }

  @Test
  void refusesOtherValuesIfAFieldAndARenameInAnotherTableAreWithdrawn() {
    source.execute(
        "ALTER TABLE orders ADD amount numeric DEFAULT 9; ALTER TABLE lines RENAME n TO line_number");
    appendField("memo", "VARCHAR")
        .openManaged(
            "mapping: {orders: {fields: {total: amount}}, lines: {fields: {n: line_number}}}",
            directory)
        .close();
    source.execute("ALTER TABLE lines RENAME line_number TO n");
    assertFails(() -> source.openManaged("", directory), ErrorCode.SOURCE_UNREACHABLE, "differ");
  }

  @Test
  void verifiesTheTableAfterAnAppendedFieldIsCorrectedToAnotherType() {
    source.execute("ALTER TABLE orders ADD weight numeric DEFAULT 2.50");
    appendField("weight", "VARCHAR")
        .openManaged("mapping: {orders: {fields: {weight: memo}}}", directory)
        .close();
    TestSource corrected = appendField("weight", "DECIMAL(10,2)");
    corrected.openManaged("", directory).close();
    source.execute("VACUUM FULL orders");
    try (Store store = corrected.openManaged("", directory)) {
      assertThat(corrected.readValues(store, "weight")).containsExactly("2.50");
    }
  }

  @Test
  void refusesOtherValuesIfAColumnOfAnotherTableIsRenamedToo() {
    source.openManaged("", directory).close();
    source.execute(
        "ALTER TABLE orders ADD amount numeric DEFAULT 9; ALTER TABLE lines RENAME n TO line_number");
    String options =
        "mapping: {orders: {fields: {total: amount}}, lines: {fields: {n: line_number}}}";
    assertFails(
        () -> source.openManaged(options, directory), ErrorCode.SOURCE_UNREACHABLE, "differ");
  }

  @Test
  void refusesExchangedColumnsIfAColumnOfAnotherTableIsRenamedToo() {
    source.execute("ALTER TABLE orders ALTER region TYPE text; UPDATE orders SET memo = 'NE'");
    TestSource wider = appendField("memo", "VARCHAR");
    wider.openManaged("", directory).close();
    source.execute("ALTER TABLE lines RENAME n TO line_number");
    String options =
        "mapping: {orders: {fields: {region: memo, memo: region}}, lines: {fields: {n: line_number}}}";
    assertFails(
        () -> wider.openManaged(options, directory), ErrorCode.SOURCE_UNREACHABLE, "differ");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ADD remark text DEFAULT 'kept'", "RENAME memo TO remark"})
  void opensAfterAConstantIsReplacedAndALaterFieldIsRemapped(String alteration) {
    TestSource wider = appendField("memo", "VARCHAR");
    wider.openManaged("mapping: {orders: {fields: {total: {constant: 1.5}}}}", directory).close();
    source.execute("ALTER TABLE orders " + alteration);
    try (Store store =
        wider.openManaged("mapping: {orders: {fields: {memo: remark}}}", directory)) {
      assertThat(wider.readValues(store, "memo")).containsExactly("kept");
    }
  }

  @Test
  void releasesWithdrawnTableOnceItsLockIsFree() throws Exception {
    source.execute(
        "CREATE TABLE notes (id bigint, n integer) PARTITION BY HASH (id);"
            + " CREATE TABLE all_notes PARTITION OF notes FOR VALUES WITH (MODULUS 1, REMAINDER 0)");
    TestSource wider =
        source.withSchema(
            "identity: {id: BIGINT}, fields: {region: VARCHAR, total: 'DECIMAL(15,2)'}, collections: {lines: {n: INTEGER}, notes: {n: INTEGER}}",
            "SELECT id, region, total, lines, notes FROM orders WHERE region LIKE 'N%'");
    String listGuarded =
        "SELECT DISTINCT tgrelid::regclass::text FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid"
            + " WHERE tgname LIKE 'docfed%' AND relnamespace = 'public'::regnamespace";
    wider.openManaged("", directory).close();
    try (Store store = source.openManaged("", directory)) {
      try (Connection reader = SERVER.get().connect(source.database)) {
        reader.setAutoCommit(false);
        Sql.of("SELECT FROM notes").execute(reader);
        assertFails(store::releaseUnmappedTables, ErrorCode.SOURCE_UNREACHABLE, "lock");
        store.write(createWrite(5, createOrder(2, "N", 10)));
        reader.rollback();
      }
      store.releaseUnmappedTables();
      assertThat(SERVER.queryStrings(source.database, listGuarded))
          .containsExactlyInAnyOrder("orders", "lines");
      source.execute("INSERT INTO notes VALUES (1, 1)");
      store.write(createWrite(6, createOrder(3, "N", 10)));
    }
    wider.openManaged("", directory).close();
    assertThat(SERVER.queryStrings(source.database, listGuarded))
        .containsExactlyInAnyOrder("orders", "lines", "notes", "all_notes");
  }

  @Test
  void opensARenamedTableAndRequiresItsGuard() {
    source.openManaged("", directory).close();
    source.execute("ALTER TABLE orders RENAME TO sales");
    String options = "mapping: {orders: {name: sales}}";
    try (Store store = source.openManaged(options, directory)) {
      assertThat(source.readValues(store, "total")).containsExactly("1.50");
    }
    source.execute("DROP TRIGGER docfed_guard ON sales");
    assertFails(
        () -> source.openManaged(options, directory), ErrorCode.SOURCE_UNREACHABLE, "sales");
  }

  @Test
  void verifiesRewrittenTableWithTheColumnsOfItsChecksum() {
    source.openManaged("", directory).close();
    source.execute(
        "DROP TRIGGER docfed_check_row ON orders; ALTER TABLE orders ALTER total TYPE numeric USING total * 2");
    TestSource wider = appendField("memo", "VARCHAR");
    assertFails(() -> wider.openManaged("", directory), ErrorCode.SOURCE_UNREACHABLE, "differ");
    source.execute("ALTER TABLE orders ALTER total TYPE numeric USING total / 2");
    try (Store store = wider.openManaged("", directory)) {
      assertThat(wider.readValues(store, "memo")).containsExactly("kept");
    }
  }

  @Test
  void refusesLocalTimeThatAZoneWithTheNameOfAnAbbreviationSkips() {
    source.execute("ALTER TABLE orders ADD placed timestamp DEFAULT '2026-03-29 02:30'");
    TestSource wider = appendField("placed", "TIMESTAMP");
    assertFails(
        () -> wider.openManaged("time_zone: CET", directory), ErrorCode.SOURCE_ERROR, "placed");
    source.execute("UPDATE orders SET placed = '2026-03-29 03:30'");
    wider.openManaged("time_zone: CET", directory).close();
  }

  @Test
  void refusesToAdoptIdThatNoRequestCanName() {
    source.execute("CREATE TABLE names AS SELECT repeat('x', 257) AS id, 'N' AS region");
    TestSource texts =
        source.withSchema(
            "identity: {id: VARCHAR}, fields: {region: VARCHAR}", "SELECT id, region FROM orders");
    String options = "mapping: {orders: {name: names}}";
    assertFails(
        () -> texts.openManaged(options, directory), ErrorCode.SOURCE_ERROR, "more than 256 bytes");
    source.execute("UPDATE names SET id = left(id, 256)");
    texts.openManaged(options, directory).close();
  }
}

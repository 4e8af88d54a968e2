package io.docfed.store.postgresql;

import static io.docfed.source.store.conformance.RandomStoreWorkload.createWrite;
import static io.docfed.store.postgresql.TestSource.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.StoreConfig;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.Row;
import io.docfed.source.store.Store;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Managed columns that the database computes or restricts, and what the check says about them. */
class ComputedColumnTest extends ReadOnlyFixture {
  @TempDir Path directory;

  private static DocumentChange changeOrder(long id, @Nullable Row before, Row after) {
    return new DocumentChange(DocumentId.of(id), List.of(new RowChange(0, before, after)));
  }

  private static void applyChange(Store store, DocumentChange change) {
    store.checkChanges(List.of(change));
    store.write(createWrite(store.getPosition() + 1, change));
  }

  private static List<String> checkManaged(TestSource source) {
    return new PostgresStoreProvider()
        .checkSource(source.schema, source.configureShard(false, ""), false);
  }

  @Test
  void writesRowsWhoseGeneratedValuesAgree() {
    TestSource source =
        new TestSource(
            SERVER,
            """
            CREATE TABLE orders (id bigint PRIMARY KEY, note text NOT NULL, amount integer NOT NULL,
              duty integer GENERATED ALWAYS AS (amount / 10) STORED);
            INSERT INTO orders VALUES (1, 'old', 100)""",
            "identity: {id: BIGINT}, fields: {note: VARCHAR, amount: INTEGER, duty: 'INTEGER?'}",
            "SELECT id, note, amount, duty FROM orders");
    assertThat(checkManaged(source)).anyMatch(warning -> warning.contains("duty is generated"));
    Row stored = Row.of(2L, "new", 100L, 10L);
    try (Store store = source.openManaged("", directory)) {
      applyChange(store, changeOrder(1, Row.of(1L, "old", 100L, 10L), stored));
      for (DocumentChange change :
          List.of(
              changeOrder(1, stored, Row.of(3L, "new", 70L, 10L)),
              changeOrder(1, stored, Row.of(3L, "new", 70L, 8L)),
              changeOrder(2, null, Row.of(3L, "new", 70L, null)))) {
        assertFails(
            () -> store.checkChanges(List.of(change)),
            ErrorCode.INVALID_REQUEST,
            "field duty",
            "has the value 7");
      }
      applyChange(store, changeOrder(1, stored, Row.of(3L, "new", 70L, 7L)));
      applyChange(store, changeOrder(2, null, Row.of(4L, "new", 50L, 5L)));
      assertThat(source.readValues(store, "duty")).containsExactly("7", "5");
    }
  }

  @ParameterizedTest
  @CsvSource({"null, false", "'\"null\"', false", ", true"})
  void storesAComputedJsonValueUnchanged(@Nullable String value, String isSqlNull) {
    TestSource source =
        new TestSource(
            SERVER,
            """
            CREATE TABLE orders (id bigint PRIMARY KEY, flags jsonb, raw json DEFAULT '{"a": "\\u0000"}');
            CREATE FUNCTION set_flags() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.flags := '1'; RETURN NEW; END $$;
            CREATE TRIGGER set_flags BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION set_flags()""",
            "identity: {id: BIGINT}, fields: {flags: 'JSON?'}",
            "SELECT id, flags FROM orders");
    try (Store store = openComputing(source, "flags")) {
      applyChange(store, changeOrder(1, null, Row.of(2L, value)));
    }
    assertThat(SERVER.queryStrings(source.database, "SELECT (flags IS NULL)::text FROM orders"))
        .containsExactly(isSqlNull);
  }

  private Store openComputing(TestSource source, String fieldName) {
    Shard shard = source.configureShard(false, "");
    StoreConfig config = shard.source().store();
    Source computing =
        new Source(
            "shop",
            shard.source().views(),
            shard.source().capabilities(),
            false,
            1,
            1,
            new StoreConfig(
                config.type(),
                List.of(),
                List.of(),
                List.of(source.getField(fieldName)),
                config.options()));
    return new PostgresStoreProvider()
        .open(source.schema, new Shard(0, computing, 0), directory, true);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          NEW.number := extract(year FROM now())                              | false
          NEW.number := nextval('numbers'); INSERT INTO audit VALUES (NEW.id) | false
          INSERT INTO audit VALUES (NEW.id) RETURNING id INTO NEW.number      | true
          NEW.number := (SELECT count(*) FROM Orders)                         | true
          NEW.number := count_audits()                                        | true
          EXECUTE 'SELECT 1' INTO NEW.number                                  | true
          """)
  void noticesWhenATriggerBeginsToReadOtherRows(String body, boolean readsOtherRows) {
    String function =
        "CREATE OR REPLACE FUNCTION set_number() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NEW; END $$;";
    TestSource source =
        new TestSource(
            SERVER,
            """
            CREATE TABLE orders (id bigint PRIMARY KEY, number int); CREATE TABLE audit (id bigint); CREATE SEQUENCE numbers;
            CREATE FUNCTION count_audits() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM audit'; %s
            CREATE TRIGGER set_number BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION set_number()"""
                .formatted(function.formatted("NEW.number := 1")),
            "identity: {id: BIGINT}, fields: {number: 'INTEGER?'}",
            "SELECT id, number FROM orders");
    try (Store store = openComputing(source, "number")) {
      assertThat(store.computesFromOtherRows()).isFalse();
      source.execute(function.formatted(body));
      assertThat(store.computesFromOtherRows()).isEqualTo(readsOtherRows);
    }
  }

  @Test
  void filtersAndWritesADomainOverAnEnum() {
    TestSource source =
        new TestSource(
            SERVER,
            """
            CREATE TYPE state AS ENUM ('OPEN', 'CLOSED', 'LEGACY');
            CREATE DOMAIN order_state AS state CHECK (VALUE <> 'LEGACY');
            CREATE TABLE orders (id bigint PRIMARY KEY, status order_state NOT NULL UNIQUE);
            INSERT INTO orders VALUES (1, 'OPEN')""",
            "identity: {id: BIGINT}, fields: {status: VARCHAR}",
            "SELECT id, status FROM orders");
    try (Store store = source.openManaged("", directory)) {
      applyChange(store, changeOrder(1, Row.of(1L, "OPEN"), Row.of(2L, "CLOSED")));
      applyChange(store, changeOrder(2, null, Row.of(3L, "OPEN")));
      assertFails(
          () -> store.checkChanges(List.of(changeOrder(3, null, Row.of(4L, "LEGACY")))),
          ErrorCode.INVALID_REQUEST,
          "order_state");
      assertThat(source.findIds(store, FieldFilter.In.of(source.getField("status"), "OPEN")))
          .containsExactly("2");
      assertThat(source.findIds(store, FieldFilter.In.of(source.getField("status"), "LEGACY")))
          .isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          NEW.v = now()                                                  | error
          IF TG_OP <> '' THEN new."v" := CURRENT_TIMESTAMP; END IF       | error
          SELECT now() INTO NEW.v                                        | error
          UPDATE orders SET v = now() WHERE id = NEW.id                  | error
          PERFORM Set_All(NEW.id)                                        | error
          NEW.v := coalesce(NEW.v, now())                                | warning
          IF NEW.v = now() THEN RAISE 'too late'; END IF                 | ok
          /* NEW.v := now(); */ NEW.v2 := now()                          | ok
          """)
  void checkNamesATriggerThatSetsAMappedColumn(String body, String expectedOutcome) {
    TestSource source = createSource("timestamptz", "TIMESTAMP", "now()");
    source.execute(
        """
        ALTER TABLE orders ADD v2 timestamptz; CREATE INDEX ON orders (v);
        CREATE FUNCTION set_all(bigint) RETURNS void LANGUAGE sql AS 'UPDATE orders SET v = now()';
        CREATE FUNCTION set_time() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NEW; END $$;
        CREATE TRIGGER set_updated_at BEFORE UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION set_time()"""
            .formatted(body));
    if (expectedOutcome.equals("error")) {
      assertFails(() -> checkManaged(source), ErrorCode.SOURCE_ERROR, "trigger set_updated_at");
    } else {
      assertThat(checkManaged(source))
          .hasSize(expectedOutcome.equals("warning") ? 1 : 0)
          .allMatch(warning -> warning.contains("trigger set_updated_at"));
    }
  }

  @Test
  void checksNameTheTriggersAndRulesThatRefuseAmendments() throws Exception {
    TestSource source =
        new TestSource(
            SERVER,
            """
            CREATE TABLE orders (id bigint PRIMARY KEY, total integer);
            CREATE TABLE lines (id bigint, n integer, clerk text NOT NULL, PRIMARY KEY (id, n));
            CREATE FUNCTION add_total() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
              UPDATE orders SET total = total + 1 WHERE id = NEW.id; NOTIFY orders; RETURN NULL; END $$;
            CREATE TRIGGER count_line AFTER INSERT ON lines FOR EACH ROW EXECUTE FUNCTION add_total()""",
            "identity: {id: BIGINT}, fields: {total: INTEGER}, collections: {lines: {n: INTEGER}}",
            "SELECT id, total, lines FROM orders");
    assertFails(() -> checkManaged(source), ErrorCode.SOURCE_ERROR, "trigger count_line");

    source.execute(
        """
        CREATE TRIGGER count_order AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION add_total();
        CREATE RULE keep_lines AS ON DELETE TO lines DO INSTEAD NOTHING""");
    try (Connection connection = SERVER.get().connect(source.database)) {
      PostgresSettings settings =
          PostgresSettings.read(source.schema, source.configureShard(true, ""));
      assertThat(
              String.join(
                  "\n", LiveWriteCheck.listWarnings(connection, settings.bindTables(connection))))
          .contains(
              "rule keep_lines",
              "count_line sends a NOTIFY",
              "count_order updates its own table",
              "not mapped: clerk")
          .doesNotContain("count_line updates");
    }
  }

  @Test
  void checkListsAllProblems() {
    TestSource source =
        new TestSource(
            SERVER,
            """
            CREATE TABLE orders (id bigint PRIMARY KEY, due integer, scan bytea);
            CREATE UNLOGGED TABLE lines (id bigint, n integer, changed timestamptz);
            CREATE EXTENSION moddatetime;
            CREATE TRIGGER set_changed BEFORE UPDATE ON lines FOR EACH ROW EXECUTE FUNCTION moddatetime(changed)""",
            "identity: {id: BIGINT}, fields: {due: DATE, scan: VARCHAR, total: INTEGER},"
                + " collections: {lines: {n: INTEGER, changed: TIMESTAMP}, fees: {n: INTEGER}}",
            "SELECT id, due, scan, total, lines, fees FROM orders");
    assertFails(
        () -> checkManaged(source),
        ErrorCode.SOURCE_ERROR,
        "does not hold DATE",
        "bytea",
        "no column \"total\"",
        "no table \"fees\"",
        "unlogged",
        "trigger set_changed");
  }
}

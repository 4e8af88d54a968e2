package io.docfed.store.postgresql;

import static io.docfed.source.store.conformance.RandomStoreWorkload.createWrite;
import static io.docfed.store.postgresql.TestSource.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.ErrorCode;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.Row;
import io.docfed.source.store.Store;
import java.nio.file.Path;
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
          NEW.v := coalesce(NEW.v, now())                                | warning
          IF NEW.v = now() THEN RAISE 'too late'; END IF                 | ok
          /* NEW.v := now(); */ NEW.v2 := now()                          | ok
          """)
  void checkNamesATriggerThatSetsAMappedColumn(String body, String expectedOutcome) {
    TestSource source = createSource("timestamptz", "TIMESTAMP", "now()");
    source.execute(
        """
        ALTER TABLE orders ADD v2 timestamptz; CREATE INDEX ON orders (v);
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

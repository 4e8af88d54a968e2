package io.docfed.store.postgresql;

import static io.docfed.source.store.conformance.RandomStoreWorkload.createAttach;
import static io.docfed.source.store.conformance.RandomStoreWorkload.createWrite;
import static io.docfed.source.store.conformance.RandomStoreWorkload.stage;
import static io.docfed.store.postgresql.TestSource.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.ErrorCode;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.store.Store;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fills an owner's empty tables from a backup or another replica. */
class CopyTest extends ManagedFixture {
  private static final String LEDGER =
      """
      CREATE TABLE ledger (entry text);
      CREATE FUNCTION add_entry() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO ledger VALUES (TG_NAME); RETURN NEW; END $$;
      """;
  private static final String TRIGGER_STATES =
      "SELECT concat_ws(' ', tgrelid::regclass, tgname, tgenabled) FROM pg_trigger WHERE tgname LIKE 'owner%' ORDER BY 1";

  @BeforeEach
  void emptyTables() {
    source.execute("TRUNCATE orders, lines; " + LEDGER);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRIGGER owner_trigger AFTER INSERT ON orders FOR EACH ROW",
        "TRIGGER owner_trigger BEFORE INSERT ON lines FOR EACH ROW",
        "TRIGGER owner_trigger AFTER INSERT ON lines FOR EACH STATEMENT",
        "CONSTRAINT TRIGGER owner_trigger AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW"
      })
  void firesNoTriggerUntilTheStoreHasCaughtUp(String trigger) {
    source.execute("CREATE " + trigger + " EXECUTE FUNCTION add_entry()");
    try (Store store = source.openManaged("", directory)) {
      attachCopy(store);
      assertThat(queryStrings("TABLE ledger")).isEmpty();
      store.write(createWrite(5, createOrder(3, "N", 10)));
    }
    try (Store store = source.openManaged("", directory)) {
      store.write(createWrite(6, createOrder(4, "N", 10)));
      assertThat(queryStrings("TABLE ledger")).isEmpty();

      store.finishCatchUp();
      store.write(createWrite(7, createOrder(5, "N", 10)));
      assertThat(queryStrings("TABLE ledger")).hasSize(1);
    }
    try (Store store = source.openManaged("", directory)) {
      store.write(createWrite(8, createOrder(6, "N", 10)));
      assertThat(queryStrings("TABLE ledger")).hasSize(2);
      assertThat(source.findIds(store)).containsExactly("2", "3", "4", "5", "6");
    }
  }

  @Test
  void keepsTheStateOfEachTriggerAndPartition() {
    source.execute(
        """
        DROP TABLE lines;
        CREATE TABLE lines (id integer, n integer, PRIMARY KEY (id, n)) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF lines FOR VALUES FROM (0) TO (100);
        CREATE TABLE high PARTITION OF lines DEFAULT;
        CREATE TRIGGER owner_parent AFTER INSERT ON lines FOR EACH ROW EXECUTE FUNCTION add_entry();
        CREATE TRIGGER owner_always AFTER INSERT ON low FOR EACH ROW EXECUTE FUNCTION add_entry();
        CREATE TRIGGER owner_replica AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION add_entry();
        ALTER TABLE high DISABLE TRIGGER owner_parent;
        ALTER TABLE low ENABLE ALWAYS TRIGGER owner_always;
        ALTER TABLE orders ENABLE REPLICA TRIGGER owner_replica""");
    List<String> expected = queryStrings(TRIGGER_STATES);
    try (Store store = source.openManaged("", directory)) {
      attachCopy(store);
    }
    assertThat(queryStrings("TABLE ledger")).isEmpty();
    assertThat(queryStrings(TRIGGER_STATES)).hasSize(5).isEqualTo(expected);
  }

  @Test
  void firesTriggerThatFillsARequiredColumn() {
    source.execute(
        "ALTER TABLE orders ADD clerk text NOT NULL;"
            + " CREATE TRIGGER owner_ledger AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION add_entry()");
    createTrigger("BEFORE INSERT ON orders", "NEW.clerk := 'system'; RETURN NEW");
    try (Store store = source.openManaged("", directory)) {
      attachCopy(store);
    }
    assertThat(queryStrings("SELECT clerk FROM orders")).containsExactly("system");
    assertThat(queryStrings("TABLE ledger")).isEmpty();
  }

  @Test
  void refusesRequiredTriggerThatWritesAnotherTable() {
    source.execute("ALTER TABLE orders ADD clerk text NOT NULL");
    createTrigger(
        "BEFORE INSERT ON orders",
        "NEW.clerk := 'system'; INSERT INTO ledger VALUES ('x'); RETURN NEW");
    try (Store store = source.openManaged("", directory)) {
      assertFails(() -> attachCopy(store), ErrorCode.SOURCE_ERROR, "owner_trigger", "clerk");
      assertThat(queryStrings("TABLE ledger")).isEmpty();

      source.execute("ALTER TABLE orders ALTER clerk SET DEFAULT 'unknown'");
      store.write(createAttach(4, "copy-4"));
      assertThat(source.findIds(store)).containsExactly("2");
      assertThat(queryStrings("TABLE ledger")).isEmpty();
    }
  }

  @Test
  void fillsTablesWhoseForeignKeysFormACycle() {
    source.execute(
        "ALTER TABLE orders ADD first_line integer DEFAULT 7, ADD FOREIGN KEY (id, first_line) REFERENCES lines");
    try (Store store = source.openManaged("", directory)) {
      attachCopy(store);
      assertThat(source.findIds(store)).containsExactly("2");
    }
  }

  @Test
  void fillsTheInheritingTableWhoseCheckAcceptsTheRow() {
    source.execute(
        """
        ALTER TABLE lines ADD CHECK (false) NO INHERIT;
        CREATE TABLE low (PRIMARY KEY (id, n), CHECK (n < 5)) INHERITS (lines);
        CREATE TABLE high (PRIMARY KEY (id, n), CHECK (n >= 5)) INHERITS (lines);
        CREATE TABLE overlapping (PRIMARY KEY (id, n), CHECK (n = 7)) INHERITS (lines)""");
    try (Store store = source.openManaged("", directory)) {
      attachCopy(store);
    }
    assertThat(queryStrings("SELECT tableoid::regclass::text FROM lines")).containsExactly("high");
  }

  @Test
  void computesMappedGeneratedColumn() {
    source.execute(
        "ALTER TABLE orders DROP total, ADD total numeric(6, 1) GENERATED ALWAYS AS (id * 1.5) STORED");
    try (Store store = source.openManaged("", directory)) {
      attachCopy(store);
      assertFails(
          () -> stageAndCheck(store, "wrong", createImport(4, "N", 10)),
          ErrorCode.INVALID_REQUEST,
          "total");
      store.discardImport("wrong");
      stageAndCheck(store, "right", createImport(4, "N", 600));
      store.write(createAttach(5, "right"));
      assertThat(source.readValues(store, "total")).containsExactly("3.00", "6.00");
    }
  }

  @Test
  void refusesGeneratedColumnThatComputesOtherValues() {
    source.execute(
        "ALTER TABLE orders DROP total, ADD total numeric(6, 1) GENERATED ALWAYS AS (id * 2) STORED");
    try (Store store = source.openManaged("", directory)) {
      assertFails(() -> attachCopy(store), ErrorCode.SOURCE_ERROR, "total", "generated");
      assertThat(store.getPosition()).isZero();
    }
  }

  @Test
  void namesTheRemedyForSideTablesWithoutRows() {
    source.openManaged("", directory).close();
    source.execute("ALTER TABLE docfed.state DISABLE TRIGGER USER; DELETE FROM docfed.state");
    assertFails(
        () -> source.openManaged("", directory).close(),
        ErrorCode.SOURCE_ERROR,
        "DROP SCHEMA \"docfed\" CASCADE");
  }

  private static void attachCopy(Store store) {
    Document order =
        new Document(
            DocumentId.of(2), List.of(List.of(Row.of(3L, "N", 300L)), List.of(Row.of(7L))));
    stage(store, "copy-4", List.of(order));
    store.write(createAttach(4, "copy-4"));
  }

  private List<String> queryStrings(String query) {
    return SERVER.queryStrings(source.database, query);
  }
}

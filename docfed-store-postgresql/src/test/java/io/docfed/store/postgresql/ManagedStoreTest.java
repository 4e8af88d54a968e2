package io.docfed.store.postgresql;

import static io.docfed.source.store.conformance.RandomStoreWorkload.createWrite;
import static io.docfed.store.postgresql.TestSource.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.Deadline;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.store.Store;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Adoption, the guard, the checks of a write, and restores. */
class ManagedStoreTest extends ManagedFixture {
  @Test
  void adoptsRowsAndKeepsUnmappedColumns() {
    try (Store store = source.openManaged("", directory)) {
      assertThat(source.readValues(store, "_version")).containsExactly("1");
      store.write(createWrite(5, createOrder(1, "N", 250), createOrder(2, "NE", 0)));
      assertThat(source.readValues(store, "_version")).containsExactly("5", "5");
      assertThat(
              SERVER.queryStrings(source.database, "SELECT total || memo FROM orders ORDER BY id"))
          .containsExactly("2.5kept", "0.0new");

      RowChange header = new RowChange(0, Row.of(5L, "N", 250L), null);
      store.write(
          createWrite(
              6,
              new DocumentChange(
                  DocumentId.of(1), List.of(header, new RowChange(1, Row.of(1L), null)))));
      assertThat(source.findIds(store)).containsExactly("2");
    }
  }

  @Test
  void listsTheUnmappedColumnsThatACopyWouldChange() {
    source.execute(
        """
        UPDATE orders SET memo = NULL;
        ALTER TABLE orders ADD unused text, ADD doubled numeric GENERATED ALWAYS AS (2 * total) STORED;
        CREATE TABLE old_lines ("Clerk" text, unused text) INHERITS (lines);
        INSERT INTO old_lines VALUES (1, 2, 'jm')""");
    try (Store store = source.openManaged("", directory)) {
      assertThat(store.listUnmappedData(Deadline.createUnlimited()))
          .containsExactly("orders.memo", "old_lines.Clerk");
      source.execute(
          "ALTER TABLE orders ALTER memo DROP DEFAULT; ALTER TABLE old_lines DROP \"Clerk\"");
      assertThat(store.listUnmappedData(Deadline.createUnlimited())).isEmpty();
    }
  }

  @Test
  void databaseIsEmptyOnlyWithoutRowsAndPosition() {
    PostgresStoreProvider provider = new PostgresStoreProvider();
    Shard shard = source.configureShard(false, "create_tables: true");
    assertThat(provider.isDatabaseEmpty(source.schema, shard)).isFalse();
    source.execute("DROP TABLE lines, orders");
    assertThat(provider.isDatabaseEmpty(source.schema, shard)).isTrue();
    try (Store store = source.openManaged("create_tables: true", directory)) {
      assertThat(provider.canHoldUnmappedData(source.schema, shard)).isFalse();
      assertThat(provider.isDatabaseEmpty(source.schema, shard)).isTrue();
      store.write(createWrite(5));
      assertThat(provider.isDatabaseEmpty(source.schema, shard)).isFalse();
    }
  }

  @Test
  void refusesToAdoptRowOutsideTheViewAndChangesNothing() {
    source.execute("INSERT INTO orders VALUES (9, 'S', 0)");
    assertFails(
        () -> source.openManaged("", directory),
        ErrorCode.SOURCE_ERROR,
        "field region",
        "outside the view",
        "document 9");
    assertThat(SERVER.queryStrings(source.database, "SELECT nspname FROM pg_namespace"))
        .doesNotContain("docfed");
    source.execute("DELETE FROM orders WHERE id = 9");
  }

  @Test
  void refusesUnloggedTableAndGuardsInheritingOne() {
    source.execute("CREATE UNLOGGED TABLE old_lines () INHERITS (lines)");
    assertFails(
        () -> source.openManaged("", directory), ErrorCode.SOURCE_ERROR, "old_lines is unlogged");
    source.execute("ALTER TABLE old_lines SET LOGGED");
    source.openManaged("", directory).close();
    assertThatThrownBy(() -> source.execute("DELETE FROM old_lines"))
        .hasMessageContaining("managed by docfed");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          BEFORE INSERT ON orders | NEW.total := NEW.total + 1; RETURN NEW           | field total: a trigger of table orders changed the value
          BEFORE INSERT ON orders | NEW.region := lower(NEW.region); RETURN NEW      | field region
          BEFORE INSERT ON lines  | RETURN NULL                                      | a trigger of table lines skipped the row
          AFTER INSERT ON lines   | UPDATE orders SET total = 9 WHERE id = 1; RETURN NULL | changes the mapped column orders.total
          AFTER INSERT ON orders  | INSERT INTO lines VALUES (1, 7); RETURN NULL     | INSERT of a trigger
          AFTER INSERT ON orders  | TRUNCATE lines; RETURN NULL                      | truncates table lines
          """)
  void refusesWriteThatATriggerChanges(String event, String body, String expected) {
    try (Store store = source.openManaged("override_constraints: true", directory)) {
      createTrigger(event, body);
      DocumentChange change = createOrder(2, "N", 10);
      assertFails(
          () -> store.checkChanges(List.of(change)),
          ErrorCode.INVALID_REQUEST,
          "source shop",
          expected);

      Document document =
          new Document(
              DocumentId.of(2), List.of(List.of(Row.of(null, "N", 10L)), List.of(Row.of(1L))));
      assertFails(
          () -> stageAndCheck(store, "import", List.of(document)),
          ErrorCode.INVALID_REQUEST,
          expected);
      assertThat(source.readValues(store, "total")).containsExactly("1.50");

      // A change that has committed is stored exactly, without the trigger.
      store.write(createWrite(5, change));
      assertThat(source.readValues(store, "total")).containsExactly("1.50", "0.10");
    }
  }

  @Test
  void allowsTriggerThatChangesOnlyUnmappedColumns() {
    createTrigger(
        "AFTER INSERT ON lines", "UPDATE orders SET memo = 'changed', total = total; RETURN NULL");
    try (Store store = source.openManaged("", directory)) {
      store.write(createWrite(5, createOrder(2, "N", 10)));
      assertThat(SERVER.queryStrings(source.database, "SELECT memo FROM orders"))
          .containsExactly("changed", "changed");
    }
  }

  @Test
  void refusesDeleteThatIsSkippedCascadedOrRewritten() {
    RowChange header = new RowChange(0, Row.of(1L, "N", 150L), null);
    List<DocumentChange> deleteLine =
        List.of(new DocumentChange(DocumentId.of(1), List.of(new RowChange(1, Row.of(1L), null))));
    try (Store store = source.openManaged("", directory)) {
      source.execute(
          "ALTER TABLE lines DROP CONSTRAINT lines_id_fkey, ADD FOREIGN KEY (id) REFERENCES orders ON DELETE CASCADE");
      assertFails(
          () -> store.checkChanges(List.of(new DocumentChange(DocumentId.of(1), List.of(header)))),
          ErrorCode.INVALID_REQUEST,
          "cascading foreign key");
      store.checkChanges(
          List.of(
              new DocumentChange(
                  DocumentId.of(1), List.of(header, new RowChange(1, Row.of(1L), null)))));
      createTrigger("BEFORE DELETE ON lines", "RETURN NULL");
      assertFails(
          () -> store.checkChanges(deleteLine), ErrorCode.INVALID_REQUEST, "kept a deleted row");
      source.execute(
          "DROP FUNCTION run_owner_trigger CASCADE; CREATE RULE reset_total AS ON DELETE TO lines DO ALSO UPDATE orders SET total = 0");
      assertFails(
          () -> store.checkChanges(deleteLine), ErrorCode.INVALID_REQUEST, "rule reset_total");
    }
    assertFails(
        () -> source.openManaged("", directory), ErrorCode.SOURCE_ERROR, "rule reset_total");
  }

  @Test
  void guardsPartitionThatIsCreatedLater() {
    source.execute(
        "DROP TABLE lines; CREATE TABLE lines (id integer, n integer) PARTITION BY LIST (n)");
    source.openManaged("", directory).close();
    source.execute("CREATE TABLE first_lines PARTITION OF lines FOR VALUES IN (1)");
    assertThatThrownBy(() -> source.execute("INSERT INTO first_lines VALUES (1, 1)"))
        .hasMessageContaining("managed by docfed");
  }

  @Test
  void refusesOtherWritersAndSecondNode() {
    try (Store _ = source.openManaged("", directory)) {
      assertFails(
          () -> source.openManaged("", directory), ErrorCode.SOURCE_UNREACHABLE, "another node");
    }
    for (String sql :
        List.of(
            "UPDATE orders SET total = 1",
            "DELETE FROM lines",
            "TRUNCATE lines",
            "DELETE FROM docfed.journal",
            "SET session_replication_role = replica; INSERT INTO lines VALUES (1, 2)")) {
      assertThatThrownBy(() -> source.execute(sql)).hasMessageContaining("managed by docfed");
    }
    source.execute("ALTER TABLE lines DISABLE TRIGGER docfed_guard");
    assertFails(
        () -> source.openManaged("", directory),
        ErrorCode.SOURCE_UNREACHABLE,
        "lacks the enabled trigger");
  }

  @Test
  void detectsDisabledGuardWhileOpen() throws InterruptedException {
    try (Store store = source.openManaged("", directory)) {
      source.execute("ALTER TABLE lines DISABLE TRIGGER USER");
      // checkConnection sends nothing for 400 ms after its last check.
      Thread.sleep(500);
      assertFails(
          store::checkConnection, ErrorCode.SOURCE_UNREACHABLE, "lacks the enabled trigger");
    }
  }

  @Test
  void refusesWhatTheTablesWouldChangeOrReject() {
    try (Store store = source.openManaged("", directory)) {
      Map.of(
              createOrder(2, "N", 125), "total: source shop cannot hold \"1.25\"",
              createOrder(2, "N ", 0), "region",
              createOrder(2, "NNE", 0), "region",
              createOrder(1L << 31, "N", 0), "id",
              createOrder(2, "N", -10), "orders_total_check")
          .forEach(
              (change, expected) ->
                  assertFails(
                      () -> store.checkChanges(List.of(change)),
                      ErrorCode.INVALID_REQUEST,
                      expected));
      Document negative =
          new Document(DocumentId.of(2), List.of(List.of(Row.of(null, "N", -10L)), List.of()));
      assertFails(
          () -> stageAndCheck(store, "import", List.of(negative)),
          ErrorCode.INVALID_REQUEST,
          "orders_total_check");

      store.checkChanges(List.of(createOrder(2, "N", 10)));
      assertThat(source.findIds(store)).containsExactly("1");
    }
  }

  @Test
  void answersNothingAfterServerRestartUntilReopened() throws Exception {
    try (Store store = source.openManaged("", directory)) {
      store.write(createWrite(5, createOrder(2, "N", 10)));
      store.sync();
      SERVER.get().crash();
      SERVER.get().start();
      // No connection is pooled yet, so this read makes a new one to a server that is up.
      assertFails(() -> source.findIds(store), ErrorCode.SOURCE_UNREACHABLE, "restarted");
      assertFails(store::checkConnection, ErrorCode.SOURCE_UNREACHABLE, "shop");
    }
    try (Store store = source.openManaged("", directory)) {
      assertThat(store.getPosition()).isEqualTo(5);
      assertThat(source.findIds(store)).containsExactly("1", "2");
    }
  }

  @Test
  void answersNothingOnceTheTablesAreReplaced() {
    try (Store store = source.openManaged("", directory)) {
      for (int i = 0; i < 10; i++) {
        assertThat(source.findIds(store)).containsExactly("1");
      }
      source.execute(
          "CREATE TABLE docfed.restored AS TABLE docfed.state; DROP TABLE docfed.state; ALTER TABLE docfed.restored RENAME TO state");
      assertFails(() -> source.findIds(store), ErrorCode.SOURCE_UNREACHABLE, "replaced");
      assertFails(store::checkConnection, ErrorCode.SOURCE_UNREACHABLE, "replaced");
    }
  }

  @Test
  void waitsForRestoreThatHasNotLoadedEveryTable() {
    source.openManaged("", directory).close();
    source.execute(
        "DROP TRIGGER docfed_guard ON lines; DROP TRIGGER docfed_check_row ON lines; DELETE FROM lines");
    assertFails(
        () -> source.openManaged("", directory),
        ErrorCode.SOURCE_UNREACHABLE,
        "lines",
        "lacks the enabled trigger");
  }

  @Test
  void refusesDatabaseThatLostItsAdoptedRows() {
    source.openManaged("", directory).close();
    for (String sql :
        List.of(
            "DROP SCHEMA docfed CASCADE; TRUNCATE orders, lines",
            "INSERT INTO orders VALUES (1, 'N', 0)",
            "INSERT INTO lines VALUES (1, 1)")) {
      source.execute(sql);
      assertFails(
          () -> source.openManaged("", directory), ErrorCode.SOURCE_UNREACHABLE, "restore it");
    }
    source.execute("UPDATE orders SET total = 1.5");
    try (Store store = source.openManaged("", directory)) {
      assertThat(source.findIds(store)).containsExactly("1");
    }
  }
}

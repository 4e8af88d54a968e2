package io.docfed.store.postgresql;

import static io.docfed.source.store.conformance.RandomStoreWorkload.createAttach;
import static io.docfed.source.store.conformance.RandomStoreWorkload.createWrite;
import static io.docfed.store.postgresql.TestSource.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.Deadline;
import io.docfed.model.ErrorCode;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Row;
import io.docfed.source.store.ChangeDependence;
import io.docfed.source.store.ConcurrentDryRunStore;
import io.docfed.source.store.ConstraintValue;
import io.docfed.source.store.Store;
import io.docfed.source.store.StoreWrite;
import io.docfed.source.store.conformance.RandomStoreWorkload;
import io.docfed.store.postgresql.table.Sql;
import java.math.BigInteger;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The owner's objects that could refuse a change after its commit. */
class DryRunTest extends ManagedFixture {
  @Test
  void refusesImportThatAnIndexRefuses() {
    source.execute(
        "ALTER TABLE lines DROP CONSTRAINT lines_id_fkey; ALTER TABLE orders ALTER region TYPE text; CREATE INDEX ON orders (region)");
    String longText = "N" + new BigInteger(40_000, new Random(1)).toString(36);
    try (Store store = source.openManaged("", directory)) {
      assertFails(
          () -> stageAndCheck(store, "first", createImport(2, longText, 10)),
          ErrorCode.INVALID_REQUEST,
          "index row");
      stageAndCheck(store, "second", createImport(2, "N", 10));
      store.write(createAttach(5, "second"));
      assertThat(source.findIds(store)).containsExactly("1", "2");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"55000", "55P03", "40001", "42501"})
  void triggerRefusesWithAnyState(String state) {
    createTrigger("BEFORE INSERT ON orders", "RAISE 'closed' USING ERRCODE = '" + state + "'");
    try (Store store = source.openManaged("", directory)) {
      assertFails(
          () -> store.checkChanges(List.of(createOrder(2, "N", 10))),
          ErrorCode.INVALID_REQUEST,
          "closed");
      assertThat(source.findIds(store)).containsExactly("1");
    }
  }

  @Test
  void largeChangeUpdatesTheStatisticsOfASmallTable() {
    source.execute("ALTER TABLE lines SET (autovacuum_enabled = off); ANALYZE lines");
    DocumentChange change =
        new DocumentChange(
            DocumentId.of(1),
            LongStream.range(2, 1001).mapToObj(n -> new RowChange(1, null, Row.of(n))).toList());
    try (Store store = source.openManaged("", directory)) {
      store.checkChanges(List.of(change));
      store.write(new StoreWrite(5, List.of(change), null, Map.of(), List.of(), false));

      assertThat(
              SERVER.queryStrings(
                  source.database, "SELECT reltuples FROM pg_class WHERE relname = 'lines'"))
          .containsExactly("1000");
    }
  }

  @Test
  void triesAndSavesIndependentChangesWhileAnImportIsAttached() throws Exception {
    Deadline deadline = Deadline.createUnlimited();
    source.execute("CREATE UNIQUE INDEX ON orders (total)");
    DocumentChange line =
        new DocumentChange(DocumentId.of(1), List.of(new RowChange(1, null, Row.of(2L))));
    try (ConcurrentDryRunStore store = (ConcurrentDryRunStore) source.openManaged("", directory);
        ExecutorService executor = Executors.newSingleThreadExecutor();
        Connection blocker = SERVER.get().connect(source.database)) {
      stageAndCheck(store, "import", createImport(2, "N", 10));
      // The attachment deletes this row last.
      blocker.setAutoCommit(false);
      Sql.of("SELECT FROM docfed.{} FOR UPDATE", SideTables.LOADS).execute(blocker);
      Future<?> attachment = executor.submit(() -> store.write(createAttach(5, "import")));
      while (!attachment.isDone()
          && SERVER
              .queryStrings(source.database, "SELECT pid FROM pg_locks WHERE NOT granted")
              .isEmpty()) {
        Thread.sleep(5);
      }

      assertThat(store.acceptsIndependently(List.of(line), deadline)).isTrue();
      store.saveJournalRecords(Map.of("intent/1", new byte[1]));
      for (long total : new long[] {10, 20, -10}) {
        assertThat(store.acceptsIndependently(List.of(createOrder(3, "N", total)), deadline))
            .isFalse();
      }
      blocker.rollback();
      attachment.get();

      List<String> keys = new ArrayList<>();
      store.scanJournal("intent/", (key, _) -> keys.add(key));
      assertThat(keys).containsExactly("intent/1");
      assertThat(SERVER.queryStrings(source.database, "SELECT n FROM lines")).containsExactly("1");
      createTrigger("AFTER INSERT ON lines", "RETURN NULL");
      store.sync();
      assertThat(store.acceptsIndependently(List.of(line), deadline)).isFalse();
    }
  }

  @Test
  void worksWithPublicationOfAllTables() {
    source.openManaged("", directory).close();
    source.execute(
        "ALTER TABLE docfed.state REPLICA IDENTITY DEFAULT; CREATE PUBLICATION changes FOR ALL TABLES");
    try (Store store = source.openManaged("", directory)) {
      stageAndCheck(store, "import", createImport(2, "N", 10));
      store.write(createAttach(5, "import"));
      assertThat(source.findIds(store)).containsExactly("1", "2");
    }
  }

  @Test
  void reservesValueOfUniqueIndexOnChildTable() {
    source.execute(
        "CREATE TABLE old_orders () INHERITS (orders); CREATE UNIQUE INDEX ON old_orders (total); INSERT INTO old_orders VALUES (7, 'N', 1)");
    DocumentChange change =
        new DocumentChange(
            DocumentId.of(7),
            List.of(new RowChange(0, Row.of(1L, "N", 100L), Row.of(5L, "N", 200L))));
    try (Store store = source.openManaged("", directory)) {
      assertThat(store.checkChanges(List.of(change)))
          .extracting(ConstraintValue::constraintName)
          .containsExactly("old_orders_total_idx");
    }
  }

  @Test
  void checksDeferredConstraintAtTheEndOfEachChange() {
    source.execute(
        """
        CREATE FUNCTION require_line() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          ASSERT EXISTS (SELECT FROM lines WHERE id = NEW.id), 'no line'; RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER has_line AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION require_line()""");
    DocumentChange header =
        new DocumentChange(DocumentId.of(2), createOrder(2, "N", 10).rows().subList(1, 2));
    try (Store store = source.openManaged("", directory)) {
      store.checkChanges(List.of(createOrder(2, "N", 10), createOrder(3, "N", 10)));
      assertFails(
          () -> store.checkChanges(List.of(header, createOrder(2, "N", 10))),
          ErrorCode.INVALID_REQUEST,
          "no line");
    }
  }

  @Test
  void reportsHowChangesDependOnEachOther() {
    try (Store store = source.openManaged("", directory)) {
      assertThat(store.getChangeDependence()).isEqualTo(ChangeDependence.DOCUMENT);
      source.execute("ALTER TABLE lines DROP CONSTRAINT lines_id_fkey");
      assertThat(store.getChangeDependence()).isEqualTo(ChangeDependence.VALUES);
      createTrigger("AFTER INSERT ON lines", "RETURN NULL");
      assertThat(store.getChangeDependence()).isEqualTo(ChangeDependence.ARBITRARY);
    }
  }

  @Test
  void refusesForeignKeyToTableOfAnotherSource() {
    source.execute(
        "CREATE TABLE other_orders (LIKE orders INCLUDING ALL); CREATE TABLE other_lines (id integer REFERENCES orders, n integer)");
    source.openManaged("", directory).close();
    String options =
        "side_schema: other, mapping: {orders: {name: other_orders}, lines: {name: other_lines}}";
    Path otherDirectory = directory.resolve("other");
    assertThat(otherDirectory.toFile().mkdir()).isTrue();
    assertFails(
        () -> source.openManaged(options, otherDirectory),
        ErrorCode.SOURCE_ERROR,
        "other_lines_id_fkey");
    source.execute("ALTER TABLE other_lines DROP CONSTRAINT other_lines_id_fkey");
    source.openManaged(options, otherDirectory).close();
  }

  @Test
  void attachesImportWhileADumpLocksItsTables() throws Exception {
    String loadQuery = "SELECT 'docfed.' || tablename FROM pg_tables WHERE tablename ~ '^load_'";
    try (Store store = source.openManaged("", directory);
        Connection dump = SERVER.get().connect(source.database)) {
      stageAndCheck(store, "import", createImport(2, "N", 10));
      dump.setAutoCommit(false);
      Sql.of(
              "LOCK TABLE {} IN ACCESS SHARE MODE",
              String.join(", ", SERVER.queryStrings(source.database, loadQuery)))
          .execute(dump);
      store.write(createAttach(5, "import"));
      assertThat(source.findIds(store)).containsExactly("1", "2");
    }
    source.openManaged("", directory).close();
    assertThat(SERVER.queryStrings(source.database, loadQuery)).isEmpty();
  }

  @Test
  void refusesImportOfCodeThatTheColumnRespells() {
    source.execute(
        "TRUNCATE orders, lines; ALTER TABLE orders ALTER region TYPE boolean USING true");
    String options = "mapping: {orders: {fields: {region: {codes: {t: N, 'false': NE}}}}}";
    try (Store store = source.openManaged(options, directory)) {
      assertFails(
          () -> stageAndCheck(store, "first", createImport(2, "N", 10)),
          ErrorCode.INVALID_REQUEST,
          "respells the code t");
      stageAndCheck(store, "second", createImport(2, "NE", 10));
      store.write(createAttach(5, "second"));
      assertThat(source.readValues(store, "region")).containsExactly("NE");
    }
  }

  @Test
  void copyPassesTriggersAndChecksThatAreNotValid() {
    source.execute(
        "TRUNCATE orders, lines; ALTER TABLE orders ADD CONSTRAINT is_large CHECK (total > 5) NOT VALID");
    createTrigger("BEFORE INSERT ON orders", "NEW.region := 'NW'; RETURN NEW");
    try (Store store = source.openManaged("", directory)) {
      RandomStoreWorkload.stage(store, "copy-4", createImport(2, "N", -10));
      assertFails(
          () -> store.write(createAttach(4, "copy-4")),
          ErrorCode.SOURCE_ERROR,
          "orders_total_check");
      RandomStoreWorkload.stage(store, "copy-5", createImport(2, "N", 10));
      store.write(createAttach(5, "copy-5"));
      assertThat(source.readValues(store, "region")).containsExactly("N");
      assertFails(
          () -> store.checkChanges(List.of(createOrder(3, "N", 10))),
          ErrorCode.INVALID_REQUEST,
          "is_large");
    }
  }

  @Test
  void triesImportAfterAllOtherStagedImportsUnderATrigger() {
    source.execute(
        "CREATE TABLE stock (available integer CHECK (available >= 0)); INSERT INTO stock VALUES (2)");
    createTrigger(
        "AFTER INSERT ON orders", "UPDATE stock SET available = available - 1; RETURN NULL");
    try (Store store = source.openManaged("", directory)) {
      stageAndCheck(store, "first", createImport(2, "N", 10));
      stageAndCheck(store, "second", createImport(3, "N", 10));

      assertFails(
          () -> stageAndCheck(store, "third", createImport(4, "N", 10)),
          ErrorCode.INVALID_REQUEST,
          "stock_available_check");
      store.discardImport("third");
      assertThat(store.checkImport("second", List.of())).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "ON DELETE CASCADE", "INITIALLY DEFERRED"})
  void appliesCommitThatAForeignKeyToAnotherSourceRefuses(String keyOptions) {
    source.execute(
        "CREATE TABLE other_orders (LIKE orders INCLUDING ALL); CREATE TABLE other_lines (id integer, n integer)");
    String options =
        "side_schema: other, mapping: {orders: {name: other_orders}, lines: {name: other_lines}}";
    Path otherDirectory = directory.resolve("other");
    assertThat(otherDirectory.toFile().mkdir()).isTrue();
    try (Store store = source.openManaged("", directory);
        Store other = source.openManaged(options, otherDirectory)) {
      source.execute(
          "ALTER TABLE other_lines ADD FOREIGN KEY (id) REFERENCES orders " + keyOptions);

      other.write(createWrite(5, createOrder(1, "N", 10)));
      store.write(createWrite(6, dropFirstOrder()));
      other.write(createWrite(7, createOrder(2, "N", 10)));

      assertThat(source.findIds(store)).isEmpty();
      assertThat(source.findIds(other)).containsExactly("1", "2");
      assertFails(
          () -> other.checkChanges(List.of(createOrder(3, "N", 10))),
          ErrorCode.INVALID_REQUEST,
          "other_lines_id_fkey");
      createTrigger("AFTER INSERT ON other_orders", "RAISE 'closed'");
      assertFails(
          () -> other.write(createWrite(8, createOrder(3, "N", 10))),
          ErrorCode.SOURCE_ERROR,
          "closed");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE orders ADD CHECK (total < 5)",
        "CREATE UNIQUE INDEX ON orders (region)",
        "ALTER TABLE orders ALTER memo SET NOT NULL",
        "CREATE TABLE invoices (id integer REFERENCES orders)"
      })
  void ruleVersionChangesWithConstraintsButNotWithRows(String ownerSql) {
    try (Store store = source.openManaged("", directory)) {
      long version = store.readRuleVersion();
      store.write(createWrite(5, createOrder(2, "NE", 10)));
      assertThat(store.readRuleVersion()).isEqualTo(version);

      source.execute(ownerSql);

      assertThat(store.readRuleVersion()).isNotEqualTo(version);
    }
  }
}

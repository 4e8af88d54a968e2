package io.docfed.store.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.Deadline;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.UnmappedData;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Row;
import io.docfed.source.store.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The owner's triggers whose effects the row counters of unmapped tables do not show. */
class TriggerReachTest extends ManagedFixture {
  private static final String TRIGGER =
      """
      CREATE FUNCTION delete_files() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        DELETE FROM files; RETURN NULL; END $$;
      CREATE TRIGGER delete_files AFTER DELETE ON orders FOR EACH ROW EXECUTE FUNCTION delete_files()""";

  private static final DocumentChange RAISE_TOTAL =
      new DocumentChange(
          DocumentId.of(1),
          List.of(new RowChange(0, Row.of(1L, "N", 150L), Row.of(2L, "N", 200L))));

  @Test
  void namesAForeignTableThatATriggerWrites() throws IOException {
    source.execute(
        """
        CREATE EXTENSION postgres_fdw;
        CREATE TABLE remote_files AS SELECT 1 AS id;
        DO $$ BEGIN
          EXECUTE format('CREATE SERVER archive FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host %L, port %L, dbname %L)',
            '127.0.0.1', current_setting('port'), current_database());
          EXECUTE format('CREATE USER MAPPING FOR PUBLIC SERVER archive OPTIONS (user %L, password %L)', current_user, 'PASSWORD_TEXT');
        END $$;
        CREATE FOREIGN TABLE files (id integer) SERVER archive OPTIONS (table_name 'remote_files');
        GRANT ALL ON files TO PUBLIC;
        """
                .replace("PASSWORD_TEXT", Files.readString(SERVER.get().getPasswordFile()))
            + TRIGGER);
    try (Store store = source.openManaged("", directory)) {
      assertThat(store.listAffectedData(dropFirstOrder(), Deadline.createUnlimited()))
          .map(UnmappedData::describeLocation)
          .contains("rows of files");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "TRUNCATE scans          | rows of scans",
        "DROP TABLE scans        | rows of scans",
        "PERFORM lo_unlink(7001) | rows of pg_largeobject",
        "PERFORM lo_put(7001, 0, 'x') | rows of pg_largeobject",
        "UPDATE orders SET memo = NULL WHERE id = 2 | rows of orders"
      })
  void namesDataThatATriggerDestroys(String statement, String location) {
    source.execute(
        "CREATE TABLE scans AS SELECT 1 AS id; SELECT lo_from_bytea(7001, 'scan'); INSERT INTO orders VALUES (2, 'N', 1)");
    createTrigger("AFTER DELETE OR UPDATE OF total ON orders", statement + "; RETURN NULL");
    try (Store store = source.openManaged("", directory)) {
      for (DocumentChange change : List.of(RAISE_TOTAL, dropFirstOrder())) {
        assertThat(store.listAffectedData(change, Deadline.createUnlimited()))
            .map(UnmappedData::describeLocation)
            .contains(location);
      }
    }
  }

  @Test
  void namesAnotherDocumentsRowThatAForeignKeyUpdates() {
    source.execute(
        "ALTER TABLE orders ADD UNIQUE (total), ADD replaced_total numeric REFERENCES orders (total) ON UPDATE SET NULL;"
            + "INSERT INTO orders VALUES (2, 'N', 9, 'new', 1.5)");
    try (Store store = source.openManaged("", directory)) {
      assertThat(store.listAffectedData(RAISE_TOTAL, Deadline.createUnlimited()))
          .containsExactly(new UnmappedData("orders", null, UnmappedData.Action.UPDATE, 1));
    }
  }

  @Test
  void namesTheRowsThatADefaultDeletes() {
    source.execute(
        """
        CREATE TABLE pool AS SELECT 7 AS number;
        CREATE FUNCTION take_number() RETURNS integer LANGUAGE sql AS 'DELETE FROM pool RETURNING number';
        ALTER TABLE orders ADD number integer, ALTER number SET DEFAULT take_number()""");
    try (Store store = source.openManaged("", directory)) {
      assertThat(store.listAffectedData(createOrder(2, "N", 100), Deadline.createUnlimited()))
          .containsExactly(new UnmappedData("pool", null, UnmappedData.Action.DELETE, 1));
    }
  }

  @Test
  void omitsATriggersTemporaryTableAndItsUpdateOfTheWrittenRow() {
    createTrigger(
        "AFTER UPDATE OF total ON orders",
        "CREATE TEMP TABLE totals AS SELECT 1 AS id; DROP TABLE totals; UPDATE orders SET memo = memo WHERE id = NEW.id; RETURN NULL");
    try (Store store = source.openManaged("", directory)) {
      assertThat(store.listAffectedData(RAISE_TOTAL, Deadline.createUnlimited())).isEmpty();
    }
  }

  @Test
  void refusesAChangeWhoseTriggerWritesTheTableOfAnotherSource() {
    source.execute(
        "CREATE SCHEMA other; CREATE TABLE other.orders (LIKE orders INCLUDING ALL); INSERT INTO other.orders TABLE orders;"
            + "CREATE TABLE other.lines (LIKE lines INCLUDING ALL);"
            + TRIGGER.replace("FROM files", "FROM other.orders"));
    try (Store _ =
            source.openManaged(
                "side_schema: other_side, mapping: {orders: {name: other.orders}, lines: {name: other.lines}}",
                directory.resolve("other"));
        Store store = source.openManaged("", directory)) {
      assertThatThrownBy(() -> store.checkChanges(List.of(dropFirstOrder())))
          .hasMessageContaining("changes the mapped column");
    }
  }
}

package io.docfed.store.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.Deadline;
import io.docfed.model.change.UnmappedData;
import io.docfed.source.store.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The owner's triggers that write to a foreign table, or to a table of another source. */
class TriggerReachTest extends ManagedFixture {
  private static final String TRIGGER =
      """
      CREATE FUNCTION delete_files() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        DELETE FROM files; RETURN NULL; END $$;
      CREATE TRIGGER delete_files AFTER DELETE ON orders FOR EACH ROW EXECUTE FUNCTION delete_files()""";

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

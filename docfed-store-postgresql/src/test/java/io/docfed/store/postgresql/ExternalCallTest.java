package io.docfed.store.postgresql;

import static io.docfed.store.postgresql.TestSource.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.Deadline;
import io.docfed.model.ErrorCode;
import io.docfed.source.store.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The owner's code whose effects a rollback does not undo. */
class ExternalCallTest extends ManagedFixture {
  private static final String FUNCTIONS =
      """
      CREATE EXTENSION dblink;
      CREATE TABLE files AS SELECT 1 AS id;
      CREATE FUNCTION "Delete files"() RETURNS boolean LANGUAGE sql AS $$
        SELECT DBLINK_EXEC(format('host=127.0.0.1 port=%s dbname=%s user=%s password=PASSWORD_TEXT',
          current_setting('port'), current_database(), current_user), 'DELETE FROM files') <> '' $$;
      CREATE FUNCTION purge() RETURNS trigger LANGUAGE plpgsql AS
        $$ BEGIN PERFORM public."Delete files"(); RETURN NULL; END $$;
      CREATE TABLE archive (id integer);
      GRANT ALL ON files, archive TO PUBLIC""";

  private static final String PURGE = " FOR EACH ROW EXECUTE FUNCTION purge()";

  @BeforeEach
  void createFunctions() throws IOException {
    source.execute(
        FUNCTIONS.replace("PASSWORD_TEXT", Files.readString(SERVER.get().getPasswordFile())));
  }

  private List<String> checkSource(String options) {
    return new PostgresStoreProvider()
        .checkSource(source.schema, source.configureShard(false, options), false);
  }

  @Test
  void refusesEveryDryRunBeforeItDeletesRemoteRows() {
    try (Store store = source.openManaged("", directory)) {
      source.execute("CREATE TRIGGER purge AFTER INSERT OR DELETE ON orders" + PURGE);
      for (Runnable dryRun :
          List.<Runnable>of(
              () -> store.listAffectedData(dropFirstOrder(), Deadline.createUnlimited()),
              () -> store.checkChanges(List.of(dropFirstOrder())),
              () -> store.computeValues(createOrder(2, "N", 100)),
              () -> stageAndCheck(store, "import", createImport(2, "N", 100)))) {
        assertFails(dryRun, ErrorCode.INVALID_REQUEST, "dblink_exec", "Delete files");
      }
      assertThat(SERVER.queryStrings(source.database, "SELECT id FROM files")).containsExactly("1");
      assertThat(source.findIds(store)).containsExactly("1");
    }
    assertThat(checkSource("")).anyMatch(warning -> warning.contains("dblink_exec"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TRIGGER purge AFTER DELETE ON lines" + PURGE,
        "ALTER TABLE orders ADD is_purged boolean, ALTER is_purged SET DEFAULT \"Delete files\"()",
        "ALTER TABLE lines ADD CHECK (\"Delete files\"()) NOT VALID",
        "CREATE DOMAIN flag AS boolean; ALTER TABLE orders ADD flags flag; ALTER DOMAIN flag ADD CHECK (\"Delete files\"()) NOT VALID",
        "ALTER TABLE archive ADD FOREIGN KEY (id) REFERENCES orders ON DELETE CASCADE; CREATE TRIGGER purge AFTER DELETE ON archive"
            + PURGE,
        "CREATE TABLE old_lines () INHERITS (lines); CREATE TRIGGER purge AFTER DELETE ON old_lines"
            + PURGE
      })
  void checkFindsACallInTheCatalog(String statements) {
    source.execute(statements);

    assertFails(() -> checkSource(""), ErrorCode.SOURCE_ERROR, "dblink_exec");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO Archive VALUES (1)",
        "PERFORM FROM purged",
        "PERFORM run_script()",
        "PERFORM !! OLD.id",
        "PERFORM OLD.id::date",
        "EXECUTE 'SELECT dbl' || 'ink_exec(1)'"
      })
  void checkFindsACallInATriggersSource(String statement) {
    source.execute(
        """
        CREATE TRIGGER purge AFTER INSERT ON archive %s;
        CREATE VIEW purged AS SELECT "Delete files"();
        CREATE FUNCTION to_day(integer) RETURNS date LANGUAGE sql AS 'SELECT current_date WHERE "Delete files"()';
        CREATE OPERATOR !! (FUNCTION = to_day, RIGHTARG = integer);
        CREATE CAST (integer AS date) WITH FUNCTION to_day;
        CREATE LANGUAGE untrusted HANDLER plpgsql_call_handler;
        CREATE FUNCTION run_script() RETURNS void LANGUAGE untrusted AS 'BEGIN END'"""
            .formatted(PURGE));
    createTrigger("AFTER DELETE ON orders", statement + "; RETURN NULL");

    assertFails(() -> checkSource(""), ErrorCode.SOURCE_ERROR, "transactional_functions");
    assertThat(checkSource("transactional_functions: [run_owner_trigger]"))
        .noneMatch(warning -> warning.contains("transactional_functions"));
  }

  @Test
  void acceptsTablesThatCannotReachTheCall() {
    source.execute(
        """
        ALTER TABLE archive ADD PRIMARY KEY (id);
        ALTER TABLE orders ADD archive_id integer REFERENCES archive;
        CREATE VIEW purged AS SELECT "Delete files"() FROM orders;
        CREATE TRIGGER purge AFTER INSERT ON archive %1$s;
        CREATE TRIGGER purge AFTER DELETE ON orders %1$s;
        ALTER TABLE orders DISABLE TRIGGER purge"""
            .formatted(PURGE));
    createTrigger("AFTER DELETE ON orders", "DELETE FROM files; RETURN NULL");

    try (Store store = source.openManaged("", directory)) {
      assertThat(store.checkChanges(List.of(dropFirstOrder()))).isEmpty();
    }
  }
}

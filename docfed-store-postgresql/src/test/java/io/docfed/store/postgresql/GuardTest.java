package io.docfed.store.postgresql;

import static io.docfed.source.store.conformance.RandomStoreWorkload.createWrite;
import static io.docfed.store.postgresql.TestSource.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.ErrorCode;
import io.docfed.source.store.Store;
import io.docfed.store.postgresql.table.Sql;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes of a role that has all privileges on the managed tables, and sets docfed.writer. */
class GuardTest extends ManagedFixture {
  private final String role = "clerk_" + source.database;

  @BeforeEach
  void createRole() {
    source.execute(
        """
        CREATE ROLE %1$s LOGIN PASSWORD 'secret'; CREATE SCHEMA own AUTHORIZATION %1$s;
        ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO %1$s; ALTER DEFAULT PRIVILEGES GRANT USAGE ON SCHEMAS TO %1$s;
        GRANT ALL ON orders TO PUBLIC;
        DROP TABLE lines; CREATE TABLE lines (id integer, n integer) PARTITION BY LIST (n);
        CREATE TABLE first_lines PARTITION OF lines FOR VALUES IN (1)"""
            .formatted(role));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE orders SET total = 9",
        "TRUNCATE first_lines",
        "UPDATE docfed.state SET position = 9",
        """
        CREATE FUNCTION own.compare_names(name, name) RETURNS boolean LANGUAGE sql AS 'SELECT false';
        CREATE OPERATOR own.<> (FUNCTION = own.compare_names, LEFTARG = name, RIGHTARG = name);
        SET search_path = own, pg_catalog, public; TRUNCATE lines"""
      })
  void refusesWriteOfOtherRole(String sql) {
    source.openManaged("", directory).close();
    assertRefused(sql, "managed by docfed");
  }

  @Test
  void refusesWriteToStagedImport() {
    try (Store store = source.openManaged("", directory)) {
      stageAndCheck(store, "import", createImport(2, "N", 10));
      assertThat(
              SERVER.queryStrings(
                  source.database, "SELECT tablename FROM pg_tables WHERE tablename ~ '^load_'"))
          .isNotEmpty()
          .allSatisfy(name -> assertRefused("DELETE FROM docfed." + name, "managed by docfed"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"orders", "first_lines", "docfed.state"})
  void revokesPrivilegeThatCouldReplaceTheGuard(String table) {
    source.openManaged("", directory).close();
    assertRefused(
        "CREATE TRIGGER other BEFORE UPDATE ON "
            + table
            + " EXECUTE FUNCTION suppress_redundant_updates_trigger()",
        "permission denied");
  }

  @Test
  void migratesGuardThatTestsOnlyTheSetting() {
    source.openManaged("", directory).close();
    source.execute(
        """
        CREATE OR REPLACE FUNCTION docfed.refuse_write() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE OR REPLACE FUNCTION docfed.check_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        DROP TRIGGER docfed_check_row ON lines;
        CREATE TRIGGER docfed_check_row AFTER INSERT OR UPDATE OR DELETE ON lines FOR EACH ROW
          WHEN (pg_trigger_depth() > 0 OR current_setting('docfed.writer', true) IS DISTINCT FROM 'on')
          EXECUTE FUNCTION docfed.check_row(id, n);
        ALTER TABLE lines ENABLE ALWAYS TRIGGER docfed_check_row""");
    try (Store store = source.openManaged("", directory)) {
      store.write(createWrite(5, createOrder(2, "N", 10)));
      assertThat(source.findIds(store)).containsExactly("1", "2");
    }
    String lastTriggerQuery = "SELECT max(oid) FROM pg_trigger";
    String lastTriggerId = SERVER.queryStrings(source.database, lastTriggerQuery).getFirst();
    source.openManaged("", directory).close();
    assertThat(SERVER.queryStrings(source.database, lastTriggerQuery))
        .containsExactly(lastTriggerId);

    source.execute("CREATE TABLE second_lines PARTITION OF lines FOR VALUES IN (2)");
    assertRefused("TRUNCATE lines", "managed by docfed");
    assertRefused("INSERT INTO second_lines VALUES (1, 2)", "managed by docfed");
  }

  @Test
  void acceptsConfiguredRoleThatIsNoSuperuser() throws Exception {
    source.execute(
        """
        GRANT CREATE ON DATABASE %2$s TO %1$s; ALTER TABLE orders OWNER TO %1$s;
        ALTER TABLE lines OWNER TO %1$s; ALTER TABLE first_lines OWNER TO %1$s"""
            .formatted(role, source.database));
    Path passwordFile = Files.writeString(directory.resolve("password"), "secret");
    try (Store store =
        source.openManaged("user: " + role + ", password_file: " + passwordFile, directory)) {
      store.write(createWrite(5, createOrder(2, "N", 10)));
    }
    try (Store store = source.openManaged("", directory)) {
      store.write(createWrite(6, createOrder(3, "N", 10)));
    }
    assertRefused("DELETE FROM lines", "managed by docfed");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE orders ENABLE REPLICA TRIGGER docfed_guard",
        "ALTER TABLE first_lines DISABLE TRIGGER docfed_guard",
        "DROP TRIGGER docfed_guard ON orders"
      })
  void detectsGuardThatDoesNotFire(String sql) {
    source.openManaged("", directory).close();
    source.execute(sql);
    assertFails(
        () -> source.openManaged("", directory),
        ErrorCode.SOURCE_UNREACHABLE,
        "lacks the enabled trigger");
  }

  @Test
  void guardsPartitionThatIsCreatedWhileOpen() throws InterruptedException {
    try (Store store = source.openManaged("", directory)) {
      source.execute("CREATE TABLE second_lines PARTITION OF lines FOR VALUES IN (2)");
      // checkConnection sends nothing for 400 ms after its last check.
      Thread.sleep(500);
      store.checkConnection();
      assertRefused("TRUNCATE second_lines", "managed by docfed");

      source.execute(
          "CREATE TABLE old_orders () INHERITS (orders); INSERT INTO old_orders VALUES (7, 'N', 0)");
      Thread.sleep(500);
      assertFails(store::checkConnection, ErrorCode.SOURCE_UNREACHABLE, "old_orders");
    }
  }

  private void assertRefused(String sql, String expectedMessage) {
    assertThatThrownBy(() -> executeAsRole(sql)).hasMessageContaining(expectedMessage);
  }

  private void executeAsRole(String sql) throws SQLException {
    try (Connection connection =
        DriverManager.getConnection(SERVER.get().getUrl(source.database), role, "secret")) {
      Sql.of("SET docfed.writer = on; " + sql).execute(connection);
    }
  }
}

package io.docfed.store.postgresql;

import static io.docfed.source.store.conformance.RandomStoreWorkload.createWrite;
import static io.docfed.store.postgresql.TestSource.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.ErrorCode;
import io.docfed.source.store.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A role that has the name of its side schema, which therefore begins its search path. */
class SideSchemaTest extends ManagedFixture {
  private final String role = "engine_" + source.database;
  private String options = "";

  @BeforeEach
  void createRole() throws IOException {
    source.execute(
        """
        CREATE ROLE %1$s LOGIN PASSWORD 'secret'; GRANT CREATE ON DATABASE %2$s TO %1$s;
        REVOKE CREATE ON SCHEMA public FROM PUBLIC; ALTER TABLE orders OWNER TO %1$s; ALTER TABLE lines OWNER TO %1$s"""
            .formatted(role, source.database));
    options =
        "user: %1$s, side_schema: %1$s, password_file: %2$s, "
            .formatted(role, Files.writeString(directory.resolve("password"), "secret"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void releaseKeepsCreatedTables(boolean mayCreateInPublic) {
    source.execute("DROP TABLE lines, orders");
    if (mayCreateInPublic) {
      source.execute("GRANT CREATE ON SCHEMA public TO " + role);
    }
    try (Store store =
        source.openManaged(
            options + "create_tables: true, mapping: {lines: {name: journal}}", directory)) {
      store.write(createWrite(5, createOrder(2, "N", 10)));
      assertThat(source.findIds(store)).containsExactly("2");
    }
    assertThat(releaseAndReadIds(role + "_data")).containsExactly("2");
  }

  @Test
  void movesTablesThatAnEarlierReleaseCreatedInTheSideSchema() {
    source.openManaged(options, directory).close();
    source.execute(
        "ALTER TABLE orders SET SCHEMA %1$s; ALTER TABLE lines SET SCHEMA %1$s".formatted(role));
    source.execute(
        "GRANT CREATE ON SCHEMA public TO %1$s; CREATE VIEW public.orders AS SELECT id FROM %1$s.orders"
            .formatted(role));
    assertThat(
            new PostgresStoreProvider()
                .checkSource(source.schema, source.configureShard(false, options), false))
        .anyMatch(warning -> warning.contains("would be dropped"));
    try (Store store = source.openManaged(options + "create_tables: true", directory)) {
      assertThat(source.findIds(store)).containsExactly("1");
    }
    assertThat(releaseAndReadIds(role + "_data")).containsExactly("1");
  }

  /** The state after pg_restore --clean, which leaves the tables that the upgrade has moved. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void usesRestoredTablesOfAnEarlierReleaseInsteadOfTheMovedOnes(boolean dumpHasChecksums) {
    String createOptions = options + "create_tables: true";
    source.execute("DROP TABLE lines, orders");
    try (Store store = source.openManaged(createOptions, directory)) {
      store.write(createWrite(5, createOrder(2, "N", 10)));
    }
    source.execute(
        """
        CREATE TABLE %1$s.orders (LIKE %1$s_data.orders INCLUDING ALL); INSERT INTO %1$s.orders TABLE %1$s_data.orders;
        CREATE TABLE %1$s.lines (LIKE %1$s_data.lines INCLUDING ALL); INSERT INTO %1$s.lines TABLE %1$s_data.lines;
        CREATE TABLE dumped_checksums AS TABLE %1$s.checksums"""
            .formatted(role));
    try (Store store = source.openManaged(createOptions, directory)) {
      store.write(createWrite(6, createOrder(3, "N", 10)));
    }
    source.execute(
        """
        ALTER TABLE %1$s.orders OWNER TO %1$s; ALTER TABLE %1$s.lines OWNER TO %1$s;
        CREATE TRIGGER docfed_guard BEFORE INSERT ON %1$s.orders EXECUTE FUNCTION %1$s.refuse_write();
        CREATE TRIGGER docfed_guard BEFORE INSERT ON %1$s.lines EXECUTE FUNCTION %1$s.refuse_write();
        SET SESSION AUTHORIZATION %1$s; SET docfed.writer = on; UPDATE %1$s.state SET position = 5"""
                .formatted(role)
            + (dumpHasChecksums
                    ? "; RESET SESSION AUTHORIZATION; GRANT SELECT ON dumped_checksums TO %1$s; SET SESSION AUTHORIZATION %1$s;"
                        + " DELETE FROM %1$s.checksums; INSERT INTO %1$s.checksums TABLE public.dumped_checksums"
                    : "; UPDATE %1$s.state SET guarded_tables = array_remove(guarded_tables, '\"%1$s\".checksums')")
                .formatted(role));

    try (Store store = source.openManaged(createOptions, directory)) {
      assertThat(source.findIds(store)).containsExactly("2");
      store.write(createWrite(6, createOrder(3, "N", 10)));
    }
    assertThat(releaseAndReadIds(role + "_data")).containsExactly("2", "3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"documents", "state"})
  void managesOwnersTableThatHasTheNameOfASideTable(String name) {
    source.execute("ALTER TABLE orders RENAME TO " + name);
    for (long position = 5; position <= 6; position++) {
      try (Store store =
          source.openManaged(options + "mapping: {orders: {name: " + name + "}}", directory)) {
        store.write(createWrite(position, createOrder(2, "N", 10)));
        assertThat(source.findIds(store)).containsExactly("1", "2");
      }
    }
  }

  @Test
  void readOnlySourceReadsTheViewInItsRolesSchema() {
    source.execute(
        "CREATE SCHEMA %1$s AUTHORIZATION %1$s; CREATE VIEW %1$s.orders AS SELECT id, 'NX' AS region, total FROM public.orders; GRANT SELECT ON %1$s.orders TO %1$s"
            .formatted(role));
    try (Store store = source.openReadOnly(options)) {
      assertThat(source.readValues(store, "region")).containsExactly("NX");
    }
  }

  @Test
  void refusesToAdoptTableInTheSideSchema() {
    assertFails(
        () -> source.openManaged("side_schema: public", directory),
        ErrorCode.SOURCE_ERROR,
        "would be dropped");
    source.openManaged("", directory).close();
  }

  @Test
  void refusesTableOfAnotherSource() {
    try (Store first = source.openManaged("", directory)) {
      assertFails(
          () -> source.openManaged(options, directory),
          ErrorCode.SOURCE_ERROR,
          "side schema docfed");
      assertFails(
          () ->
              new PostgresStoreProvider()
                  .checkSource(source.schema, source.configureShard(false, options), false),
          ErrorCode.SOURCE_ERROR,
          "side schema docfed");
      assertThat(source.findIds(first)).containsExactly("1");
    }
  }

  private List<String> releaseAndReadIds(String schema) {
    source.execute("DROP SCHEMA " + role + " CASCADE");
    return SERVER.queryStrings(source.database, "SELECT id FROM " + schema + ".orders");
  }

  @Test
  void refusesNewRowsInAPartitionUntilItCanBeGuarded() {
    source.execute(
        """
        DROP TABLE lines; CREATE TABLE lines (id integer, n integer) PARTITION BY LIST (id);
        CREATE TABLE own_lines PARTITION OF lines FOR VALUES IN (2);
        ALTER TABLE lines OWNER TO %1$s; ALTER TABLE own_lines OWNER TO %1$s"""
            .formatted(role));
    try (Store store = source.openManaged(options, directory)) {
      source.execute("CREATE TABLE other_lines PARTITION OF lines FOR VALUES IN (3)");
      store.checkChanges(List.of(createOrder(2, "N", 10)));
      assertFails(
          () -> store.checkChanges(List.of(createOrder(3, "N", 10))),
          ErrorCode.INVALID_REQUEST,
          "partition other_lines belongs to the role postgres");
      assertFails(
          () -> stageAndCheck(store, "import", createImport(4, "N", 10)),
          ErrorCode.INVALID_REQUEST,
          "partition other_lines");
      assertThat(source.findIds(store)).containsExactly("1");

      source.execute("ALTER TABLE other_lines OWNER TO " + role);
      store.checkChanges(List.of(createOrder(3, "N", 10)));
      store.write(createWrite(5, createOrder(3, "N", 10)));
      assertThatThrownBy(() -> source.execute("TRUNCATE other_lines"))
          .hasMessageContaining("managed by docfed");
    }
  }

  @Test
  void guardsANewPartitionBeforeItsFirstRow() {
    source.execute(
        "DROP TABLE lines; CREATE TABLE lines (id integer, n integer) PARTITION BY LIST (id); ALTER TABLE lines OWNER TO "
            + role);
    try (Store store = source.openManaged(options, directory)) {
      source.execute(
          "CREATE TABLE new_lines PARTITION OF lines FOR VALUES IN (3); ALTER TABLE new_lines OWNER TO "
              + role);
      store.write(createWrite(5, createOrder(3, "N", 10)));
      assertThatThrownBy(() -> source.execute("TRUNCATE new_lines"))
          .hasMessageContaining("managed by docfed");
    }
  }

  @Test
  void usesAnEmptyPartitionThatAnotherRoleOwns() {
    source.execute(
        "DROP TABLE lines; CREATE TABLE lines (id integer, n integer, PRIMARY KEY (id, n)) PARTITION BY LIST (n); ALTER TABLE lines OWNER TO "
            + role);
    try (Store store = source.openManaged(options, directory)) {
      source.execute("CREATE TABLE first_lines PARTITION OF lines FOR VALUES IN (1)");

      assertThat(source.findIds(store)).containsExactly("1");
      // A write that has committed is applied, although a dry run would refuse it.
      store.write(createWrite(5, createOrder(2, "N", 10)));
      assertThatThrownBy(() -> source.execute("DELETE FROM first_lines"))
          .hasMessageContaining("managed by docfed");
      source.execute(
          "ALTER TABLE lines DISABLE TRIGGER USER; ALTER TABLE lines ENABLE TRIGGER USER");
      assertThat(source.findIds(store)).containsExactly("1", "2");
    }
    try (Store store = source.openManaged(options, directory)) {
      assertThat(source.findIds(store)).containsExactly("1", "2");

      source.execute("TRUNCATE first_lines");

      assertFails(() -> source.findIds(store), ErrorCode.SOURCE_UNREACHABLE, "differ");
    }
  }
}

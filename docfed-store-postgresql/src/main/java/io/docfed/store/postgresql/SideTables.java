package io.docfed.store.postgresql;

import io.docfed.store.postgresql.table.CatalogTable;
import io.docfed.store.postgresql.table.CatalogVersion;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates the side tables of managed mode, and adopts the owner's tables. */
final class SideTables {
  /** One row: the shard, the applied position and the position of the last import. */
  static final String STATE = "state";

  /** The wrapper's intents and before-images. */
  static final String JOURNAL = "journal";

  /** The version and import position of each document that the engine has written. */
  static final String DOCUMENTS = "documents";

  /** The staged loads, whose rows are in tables of their own. */
  static final String LOADS = "loads";

  /** The {@link TableChecksums}. */
  static final String CHECKSUMS = "checksums";

  private static final Logger LOG = LoggerFactory.getLogger(SideTables.class);
  private static final int FORMAT_VERSION = 1;
  private static final List<String> TABLE_NAMES = List.of(STATE, JOURNAL, DOCUMENTS, LOADS);

  /** Raises its argument as an exception. */
  static final String RAISE_FUNCTION = "raise_exception";

  private static final String DEFINITIONS =
      """
      CREATE TABLE @.state (format integer NOT NULL, shard text NOT NULL, position bigint NOT NULL,
        import_position bigint NOT NULL, guarded_tables text[] NOT NULL) WITH (fillfactor = 10);
      ALTER TABLE @.state REPLICA IDENTITY FULL;
      CREATE TABLE @.journal (key text COLLATE "C" PRIMARY KEY, value bytea NOT NULL);
      CREATE TABLE @.documents (id {} PRIMARY KEY, version bigint NOT NULL, import_position bigint NOT NULL);
      CREATE TABLE @.loads (name text PRIMARY KEY, import_id text NOT NULL, is_finished boolean NOT NULL);
      CREATE FUNCTION @.raise_exception(message text) RETURNS void LANGUAGE plpgsql AS $$
      BEGIN
        RAISE EXCEPTION '%', message;
      END $$""";

  /**
   * The volatile function takes a snapshot of its own, which includes all DDL whose effects an
   * earlier statement can have seen. Plan invalidation would miss an enum's labels, a partition's
   * guards, and DDL whose lock lets reads continue.
   */
  private static final String VERSION_FUNCTION =
      """
      CREATE OR REPLACE FUNCTION @.read_catalog_version(oid[], oid[], oid[]) RETURNS text LANGUAGE plpgsql
        SET plan_cache_mode = force_generic_plan AS $$ BEGIN RETURN concat({}, ' ', ({})); END $$""";

  /**
   * Hashes the files and guards of the tables in the first array and of the second's children, and
   * whether a partition can be guarded.
   */
  private static final String STORAGE_QUERY =
      """
      SELECT sum(hashtextextended(concat(pg_relation_filenode(id), ARRAY({}),
          (SELECT pg_has_role(relowner, 'USAGE') FROM pg_class WHERE oid = id AND relispartition)), 0))
      FROM (SELECT unnest({}) UNION ALL SELECT inhrelid FROM pg_inherits WHERE inhparent = ANY({})) t(id)""";

  private SideTables() {}

  private static boolean hasStateTable(Connection connection, PostgresSettings settings)
      throws SQLException {
    return Sql.of(
            "SELECT WHERE to_regclass({}) IS NOT NULL",
            Sql.bind(settings.getSideTable(STATE), "text"))
        .queryExists(connection);
  }

  /** Returns whether the side tables exist without rows, as after a restore of the schema alone. */
  static boolean hasEmptyState(Connection connection, PostgresSettings settings)
      throws SQLException {
    return hasStateTable(connection, settings)
        && !Sql.of("SELECT FROM {}", settings.getSideTable(STATE)).queryExists(connection);
  }

  /** Returns whether the side tables exist. Throws SOURCE_ERROR if they are not this shard's. */
  static boolean checkState(Connection connection, PostgresSettings settings) throws SQLException {
    String state = settings.getSideTable(STATE);
    if (!hasStateTable(connection, settings)) {
      return false;
    }
    List<String> owners =
        Sql.of("SELECT shard || ', format ' || format FROM {}", state).queryStrings(connection);
    String expected = settings.shard().getName() + ", format " + FORMAT_VERSION;
    if (owners.isEmpty()) {
      throw settings.createError(
          "table %s is empty, as after a restore of the schema alone; unless pg_restore is still running, run DROP SCHEMA %s CASCADE"
              .formatted(state, settings.sideSchema()));
    }
    if (!owners.equals(List.of(expected))) {
      throw settings.createError(
          "table %s belongs to %s, not to [%s]; check url and side_schema"
              .formatted(state, owners, expected));
    }
    return true;
  }

  /** Returns the quoted names of the side tables and of the tables that are mapped now. */
  static List<String> listUsedTables(PostgresSettings settings) {
    return Stream.concat(
            Stream.concat(TABLE_NAMES.stream(), Stream.of(CHECKSUMS)).map(settings::getSideTable),
            settings.mappings().stream()
                .map(mapping -> CatalogTable.quoteTableName(mapping.name())))
        .toList();
  }

  /** Creates whatever is missing, in the caller's transaction. */
  static void install(Connection connection, PostgresSettings settings) throws SQLException {
    if (checkState(connection, settings)) {
      WriteGuard.checkGuards(connection, settings);
      WriteGuard.defineGuardFunctions(connection, settings);
    } else {
      create(connection, settings);
    }
    setReplicaIdentity(connection, settings.getSideTable(STATE));

    TableChecksums.createIfAbsent(connection, settings);
    WriteGuard.revokeTriggerPrivileges(connection, settings.getSideTable(CHECKSUMS));
    Sql.of(
            VERSION_FUNCTION.replace("@", settings.sideSchema()),
            CatalogVersion.formatExpression(List.of("$1", "$2", "$3")),
            selectStorageVersion(List.of("$1", "$2")))
        .execute(connection);
    for (String name : TABLE_NAMES) {
      WriteGuard.revokeTriggerPrivileges(connection, settings.getSideTable(name));
    }
    if (settings.createsTables()) {
      OwnTables.createMissing(connection, settings);
    }
  }

  /**
   * Returns the query for the second part of read_catalog_version's result, given its arguments.
   */
  static Sql selectStorageVersion(List<String> arguments) {
    return Sql.of(
        STORAGE_QUERY, WriteGuard.selectGuardVersions("id"), arguments.get(0), arguments.get(1));
  }

  /** Guards the owner's tables, and checks the rows of those that had no guard. */
  static void adoptTables(
      Connection connection, PostgresSettings settings, List<MappedTable> tables)
      throws SQLException {
    for (MappedTable table : tables) {
      String warning = checkSchema(connection, settings, table);
      if (warning != null) {
        LOG.warn("Source {}: {}", settings.getSource(), warning);
      }
      if (WriteGuard.tryGuardOwnerTable(connection, settings, table)) {
        LOG.info(
            "Checking the rows of table {}, which source {} adopts",
            table.getSqlName(),
            settings.getSource());
        table.checkValues(connection);
        table.checkIdLengths(connection);
      }
      // A renamed table has its guard already.
      WriteGuard.recordGuard(connection, settings, table.getSqlName());
    }
  }

  /**
   * Refuses to adopt a table in a side schema, with which a release would drop it. Returns a
   * warning if such a table is managed already, or else null.
   */
  static @Nullable String checkSchema(
      Connection connection, PostgresSettings settings, MappedTable table) throws SQLException {
    String schema = SearchPath.findSideSchema(connection, settings, table.getCatalog());
    if (schema == null) {
      return null;
    }
    String problem =
        "table %s is in the side schema %s, and would be dropped with it; move the table to another schema"
            .formatted(table.getSqlName(), schema);
    if (!WriteGuard.isGuarded(connection, table)) {
      throw settings.createError(problem + ", or set side_schema");
    }
    return problem;
  }

  /** A publication of all tables refuses updates and deletes in a table without a key or this. */
  static void setReplicaIdentity(Connection connection, String name) throws SQLException {
    if (!Sql.of(
            "SELECT FROM pg_class WHERE oid = {} AND relreplident = 'f'",
            Sql.bind(name, "regclass"))
        .queryExists(connection)) {
      Sql.of("ALTER TABLE {} REPLICA IDENTITY FULL", name).execute(connection);
    }
  }

  static boolean hasRows(Connection connection, MappedTable table) throws SQLException {
    return Sql.of("SELECT FROM {}", table.getSqlName()).queryExists(connection);
  }

  private static void create(Connection connection, PostgresSettings settings) throws SQLException {
    // CREATE SCHEMA needs a privilege even if the schema exists.
    if (!Sql.of(
            "SELECT WHERE to_regnamespace({}) IS NOT NULL", Sql.bind(settings.sideSchema(), "text"))
        .queryExists(connection)) {
      Sql.of("CREATE SCHEMA {}", settings.sideSchema()).execute(connection);
    }
    Sql.of(
            DEFINITIONS.replace("@", settings.sideSchema()),
            settings.schema().identityType().isText() ? "text COLLATE \"C\"" : "bigint")
        .execute(connection);
    Sql.of(
            "INSERT INTO {} VALUES ({}, {}, 0, 0, ARRAY[]::text[])",
            settings.getSideTable(STATE),
            FORMAT_VERSION,
            Sql.bind(settings.shard().getName(), "text"))
        .execute(connection);
    WriteGuard.defineGuardFunctions(connection, settings);
    for (String name : TABLE_NAMES) {
      WriteGuard.guardTable(connection, settings, settings.getSideTable(name));
      WriteGuard.recordGuard(connection, settings, settings.getSideTable(name));
    }
  }

  /**
   * Refuses a table that another source manages, one with a rule, and an unlogged one, which crash
   * recovery would empty while the position stays.
   */
  static void checkManageable(Connection connection, PostgresSettings settings, MappedTable table)
      throws SQLException {
    List<String> names =
        Sql.of(
                "SELECT id::text FROM {} JOIN pg_class ON oid = id WHERE relpersistence <> 'p' OR relkind = 'f'",
                table.getCatalog().selectDescendants())
            .queryStrings(connection);
    if (!names.isEmpty()) {
      throw settings.createError(
          "table %s is unlogged or foreign, which only a read-only source allows"
              .formatted(names.getFirst()));
    }
    WriteGuard.checkNoOtherSource(connection, settings, table);
    if (!WriteGuard.isGuarded(connection, table)) {
      OwnerRules.checkForeignKeys(connection, settings, table);
    }
    List<String> problems = WriteChecks.selectRuleErrors(table).queryStrings(connection);
    if (!problems.isEmpty()) {
      throw settings.createError(problems.getFirst());
    }
  }

  /** Returns whether a trigger can change or skip the rows that are inserted into the table. */
  static boolean hasBeforeRowTrigger(Connection connection, MappedTable table) throws SQLException {
    // The two lowest bits of tgtype are ROW and BEFORE.
    return Sql.of(
            "SELECT FROM {} JOIN pg_trigger ON tgrelid = id WHERE tgtype & 3 = 3",
            table.getCatalog().selectDescendants())
        .queryExists(connection);
  }
}

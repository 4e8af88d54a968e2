package io.docfed.store.jdbc;

import io.docfed.model.DocfedException;
import io.docfed.store.jdbc.table.MappedTable;
import io.docfed.store.jdbc.table.Sql;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates the side tables of managed mode, and puts the owner's tables under the guard. */
final class SideTables {
  /** One row: the shard, the applied position and the position of the last import. */
  static final String STATE = "state";

  /** The wrapper's intents and before-images. */
  static final String JOURNAL = "journal";

  /** The version and import position of each document that the engine has written. */
  static final String DOCUMENTS = "documents";

  /** The staged loads, whose rows are in tables of their own. */
  static final String LOADS = "loads";

  /** Distinguishes the node's sessions from other sessions of its role. */
  static final String MANAGED_SETTINGS = "SET docfed.writer = on";

  private static final Logger LOG = LoggerFactory.getLogger(SideTables.class);
  private static final int FORMAT_VERSION = 1;
  static final String GUARD_TRIGGER = "docfed_guard";

  /**
   * Refuses a change to a mapped column that comes from a trigger, a cascading foreign key or
   * another session. Unlike the guard, it also fires for logical replication and new partitions.
   * pg_restore creates triggers in name order, so this one precedes the guard.
   */
  static final String ROW_TRIGGER = "docfed_check_row";

  /** Raises its argument as an exception. */
  static final String RAISE_FUNCTION = "raise_exception";

  private static final String DEFINITIONS =
      """
      CREATE TABLE @.state (format integer NOT NULL, shard text NOT NULL, position bigint NOT NULL,
        import_position bigint NOT NULL, guarded_tables text[] NOT NULL) WITH (fillfactor = 10);
      CREATE TABLE @.journal (key text COLLATE "C" PRIMARY KEY, value bytea NOT NULL);
      CREATE TABLE @.documents (id {} PRIMARY KEY, version bigint NOT NULL, import_position bigint NOT NULL);
      CREATE TABLE @.loads (name text PRIMARY KEY, import_id text NOT NULL, is_finished boolean NOT NULL);
      CREATE FUNCTION @.raise_exception(message text) RETURNS void LANGUAGE plpgsql AS $$
      BEGIN
        RAISE EXCEPTION '%', message;
      END $$""";

  /** The fixed search_path keeps a session from substituting its own operators and functions. */
  private static final String GUARD_FUNCTIONS =
      """
      CREATE OR REPLACE FUNCTION @.refuse_write() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $guard$
      BEGIN
        IF {} THEN
          RAISE EXCEPTION 'table % is managed by docfed', TG_TABLE_NAME
            USING ERRCODE = 'insufficient_privilege', HINT = 'Send the change as an amendment.';
        ELSIF TG_OP = 'TRUNCATE' THEN
          RAISE EXCEPTION 'a trigger truncates table %', TG_TABLE_NAME;
        END IF;
        RETURN NULL;
      END $guard$;
      CREATE OR REPLACE FUNCTION @.check_row() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $guard$
      DECLARE
        changed text := (SELECT name FROM unnest(TG_ARGV) name
          WHERE to_jsonb(OLD) -> name IS DISTINCT FROM to_jsonb(NEW) -> name LIMIT 1);
      BEGIN
        IF {} THEN
          RAISE EXCEPTION 'table % is managed by docfed', TG_TABLE_NAME
            USING ERRCODE = 'insufficient_privilege';
        ELSIF changed IS NOT NULL THEN
          RAISE EXCEPTION 'the % of a trigger or a cascading foreign key changes the mapped column %.%',
            TG_OP, TG_TABLE_NAME, changed;
        END IF;
        RETURN NULL;
      END $guard$""";

  private SideTables() {}

  /** Returns whether the side tables exist. Throws SOURCE_ERROR if they are not this shard's. */
  static boolean checkState(Connection connection, PostgresSettings settings) throws SQLException {
    String state = settings.getSideTable(STATE);
    if (!Sql.of("SELECT WHERE to_regclass({}) IS NOT NULL", Sql.bind(state, "text"))
        .queryExists(connection)) {
      return false;
    }
    List<String> owners =
        Sql.of("SELECT shard || ', format ' || format FROM {}", state).queryStrings(connection);
    String expected = settings.shard().name() + ", format " + FORMAT_VERSION;
    if (!owners.equals(List.of(expected))) {
      throw settings.createError(
          "table %s belongs to %s, not to [%s]; check url and side_schema"
              .formatted(state, owners, expected));
    }
    return true;
  }

  /** Creates and guards whatever is missing, in the caller's transaction, and binds the tables. */
  static List<MappedTable> install(Connection connection, PostgresSettings settings)
      throws SQLException {
    if (checkState(connection, settings)) {
      checkGuards(connection, settings);
      defineGuardFunctions(connection, settings);
    } else {
      create(connection, settings);
    }
    for (String name : List.of(STATE, JOURNAL, DOCUMENTS, LOADS)) {
      revokeTriggerPrivileges(connection, settings.getSideTable(name));
    }
    if (settings.createsTables()) {
      OwnTables.createMissing(connection, settings);
    }
    List<MappedTable> tables = settings.bindTables(connection);
    for (MappedTable table : tables) {
      checkManageable(connection, settings, table);
      installRowTriggers(connection, settings, table);
      for (String name :
          Sql.of("SELECT id::text FROM {}", selectDescendants(table)).queryStrings(connection)) {
        revokeTriggerPrivileges(connection, name);
      }
      List<String> unguarded = listUnguarded(connection, table);
      for (String name : unguarded) {
        guardTable(connection, settings, name);
      }
      if (!unguarded.isEmpty()) {
        LOG.info(
            "Checking the rows of table {}, which source {} adopts",
            table.getSqlName(),
            settings.source());
        table.checkValues(connection);
        recordGuard(connection, settings, table.getSqlName());
      }
    }
    return tables;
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
            Sql.bind(settings.shard().name(), "text"))
        .execute(connection);
    defineGuardFunctions(connection, settings);
    for (String name : List.of(STATE, JOURNAL, DOCUMENTS, LOADS)) {
      guardTable(connection, settings, settings.getSideTable(name));
      recordGuard(connection, settings, settings.getSideTable(name));
    }
  }

  /** Replaces the functions of an earlier release or of another role. */
  private static void defineGuardFunctions(Connection connection, PostgresSettings settings)
      throws SQLException {
    String condition = matchOtherSession(matchOtherRole(connection));
    Sql.of(GUARD_FUNCTIONS.replace("@", settings.sideSchema()), condition, condition)
        .execute(connection);
  }

  /**
   * Matches a session that logged in with another role than the connection, in the form that
   * pg_get_triggerdef prints. Neither SET ROLE nor SECURITY DEFINER changes SESSION_USER.
   */
  private static String matchOtherRole(Connection connection) throws SQLException {
    return Sql.of("SELECT 'SESSION_USER <> ' || quote_literal(SESSION_USER)")
        .queryStrings(connection)
        .getFirst();
  }

  private static String matchOtherSession(String otherRoleCondition) {
    return otherRoleCondition + " OR current_setting('docfed.writer', true) IS DISTINCT FROM 'on'";
  }

  /**
   * Leaves TRIGGER, which GRANT ALL includes, to the table's owner. Its holder can replace the
   * guard, or add a trigger that runs in the node's session.
   */
  private static void revokeTriggerPrivileges(Connection connection, String name)
      throws SQLException {
    List<String> roles =
        Sql.of(
                "SELECT DISTINCT CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END"
                    + " FROM pg_class, aclexplode(relacl) WHERE oid = {} AND privilege_type = 'TRIGGER'"
                    + " AND grantee <> relowner",
                Sql.bind(name, "regclass"))
            .queryStrings(connection);
    if (!roles.isEmpty()) {
      LOG.info("Revoking the privilege TRIGGER on the managed table {} from {}", name, roles);
      Sql.of("REVOKE TRIGGER ON {} FROM {} CASCADE", name, String.join(", ", roles))
          .execute(connection);
    }
  }

  /** Guards a new table, on which default privileges may let other roles write. */
  static void guardNewTable(Connection connection, PostgresSettings settings, String name)
      throws SQLException {
    guardTable(connection, settings, name);
    revokeTriggerPrivileges(connection, name);
  }

  /**
   * Guards the partitions and inheriting tables that were added since {@link #install}. Throws
   * SOURCE_UNREACHABLE if one has rows, so that the node reopens the store and checks them.
   */
  static void guardNewDescendants(
      Connection connection, PostgresSettings settings, MappedTable table) throws SQLException {
    for (String name : listUnguarded(connection, table)) {
      Sql.of("SET LOCAL lock_timeout = '3s'").execute(connection);
      checkManageable(connection, settings, table);
      guardNewTable(connection, settings, name);
      installRowTriggers(connection, settings, table);
      if (Sql.of("SELECT FROM {}", name).queryExists(connection)) {
        throw createGuardError(settings, name);
      }
    }
  }

  private static void recordGuard(Connection connection, PostgresSettings settings, String name)
      throws SQLException {
    Sql.of(
            "UPDATE {} SET guarded_tables = array_append(array_remove(guarded_tables, {}), {})",
            settings.getSideTable(STATE),
            Sql.bind(name, "text"),
            Sql.bind(name, "text"))
        .execute(connection);
  }

  /** pg_restore creates a table's triggers after its rows, so this also waits for a restore. */
  static void checkGuards(Connection connection, PostgresSettings settings) throws SQLException {
    List<String> names =
        Sql.of(
                "SELECT name FROM {}, unnest(guarded_tables) name WHERE NOT {}",
                settings.getSideTable(STATE),
                matchGuarded("to_regclass(name)"))
            .queryStrings(connection);
    if (!names.isEmpty()) {
      throw createGuardError(settings, names.getFirst());
    }
  }

  private static DocfedException createGuardError(PostgresSettings settings, String name) {
    return Database.createUnreachable(
        settings,
        "table %s is missing or lacks the enabled trigger %s, so it may not match the position"
            .formatted(name, GUARD_TRIGGER));
  }

  private static Sql matchGuarded(String tableId) {
    return Sql.of(
        "EXISTS (SELECT FROM pg_trigger WHERE tgrelid = {} AND tgname = '{}' AND tgenabled IN ('O', 'A'))",
        tableId,
        GUARD_TRIGGER);
  }

  /**
   * Returns the relation {@code t(id)} of a table, its partitions and the tables that inherit it.
   */
  static Sql selectDescendants(MappedTable table) {
    return Sql.of(
        "(WITH RECURSIVE d(id) AS (SELECT {} UNION SELECT inhrelid::regclass FROM pg_inherits, d WHERE inhparent = id) TABLE d) t",
        Sql.bind(table.getSqlName(), "regclass"));
  }

  /**
   * Refuses a table with a rule, and an unlogged one, which crash recovery would empty while the
   * position stays.
   */
  static void checkManageable(Connection connection, PostgresSettings settings, MappedTable table)
      throws SQLException {
    List<String> names =
        Sql.of(
                "SELECT id::text FROM {} JOIN pg_class ON oid = id WHERE relpersistence <> 'p' OR relkind = 'f'",
                selectDescendants(table))
            .queryStrings(connection);
    if (!names.isEmpty()) {
      throw settings.createError(
          "table %s is unlogged or foreign, which only a read-only source allows"
              .formatted(names.getFirst()));
    }
    List<String> problems = WriteChecks.selectRuleErrors(table).queryStrings(connection);
    if (!problems.isEmpty()) {
      throw settings.createError(problems.getFirst());
    }
  }

  /** Lists the table and its descendants, where they lack the guard. */
  private static List<String> listUnguarded(Connection connection, MappedTable table)
      throws SQLException {
    return Sql.of(
            "SELECT id::text FROM {} WHERE NOT {}", selectDescendants(table), matchGuarded("id"))
        .queryStrings(connection);
  }

  /** Returns whether a trigger can change or skip the rows that are inserted into the table. */
  static boolean hasBeforeRowTrigger(Connection connection, MappedTable table) throws SQLException {
    // The two lowest bits of tgtype are ROW and BEFORE.
    return Sql.of(
            "SELECT FROM {} JOIN pg_trigger ON tgrelid = id WHERE tgtype & 3 = 3",
            selectDescendants(table))
        .queryExists(connection);
  }

  /** Creates {@link #ROW_TRIGGER} where it is missing, or names other columns or another role. */
  private static void installRowTriggers(
      Connection connection, PostgresSettings settings, MappedTable table) throws SQLException {
    List<String> columnNames =
        table.listColumns().stream().map(column -> column.getMapping().name()).distinct().toList();
    byte[] arguments = (String.join("\0", columnNames) + "\0").getBytes(StandardCharsets.UTF_8);
    String otherRoleCondition = matchOtherRole(connection);
    // A partition inherits the row triggers of its parent.
    for (String name :
        Sql.of(
                "SELECT id::text FROM {} JOIN pg_class c ON c.oid = id WHERE (NOT relispartition OR id = {})"
                    + " AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = id AND tgname = '{}'"
                    + " AND tgenabled = 'A' AND tgargs = {} AND strpos(pg_get_triggerdef(oid), {}) > 0)",
                selectDescendants(table),
                Sql.bind(table.getSqlName(), "regclass"),
                ROW_TRIGGER,
                Sql.bind("\\x" + HexFormat.of().formatHex(arguments), "bytea"),
                Sql.bind(otherRoleCondition, "text"))
            .queryStrings(connection)) {
      Sql.of(
              "DROP TRIGGER IF EXISTS {} ON {}; CREATE TRIGGER {} AFTER INSERT OR UPDATE OR DELETE ON {} FOR EACH ROW"
                  + " WHEN (pg_trigger_depth() > 0 OR {})"
                  + " EXECUTE FUNCTION {}({}); ALTER TABLE {} ENABLE ALWAYS TRIGGER {}",
              ROW_TRIGGER,
              name,
              ROW_TRIGGER,
              name,
              matchOtherSession(otherRoleCondition),
              settings.getSideTable("check_row"),
              MappedTable.joinNames(table.listColumns()),
              name,
              ROW_TRIGGER)
          .execute(connection);
    }
  }

  /** ALWAYS makes the trigger fire for replication and restore sessions too. */
  private static void guardTable(Connection connection, PostgresSettings settings, String name)
      throws SQLException {
    // A guard that exists here has been disabled.
    if (Sql.of(
            "SELECT FROM pg_trigger WHERE tgrelid = {} AND tgname = '{}'",
            Sql.bind(name, "regclass"),
            GUARD_TRIGGER)
        .queryExists(connection)) {
      throw createGuardError(settings, name);
    }
    Sql.of(
            "CREATE TRIGGER {} BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON {} EXECUTE FUNCTION {}();"
                + " ALTER TABLE {} ENABLE ALWAYS TRIGGER {}",
            GUARD_TRIGGER,
            name,
            settings.getSideTable("refuse_write"),
            name,
            GUARD_TRIGGER)
        .execute(connection);
  }
}

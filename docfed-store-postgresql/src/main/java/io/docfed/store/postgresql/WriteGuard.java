package io.docfed.store.postgresql;

import io.docfed.model.DocfedException;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Installs and checks the triggers that let only the node write to a managed table. */
final class WriteGuard {
  /** Distinguishes the node's sessions from other sessions of its role. */
  static final String MANAGED_SETTINGS = "SET docfed.writer = on";

  static final String GUARD_TRIGGER = "docfed_guard";

  /**
   * Refuses a change to a mapped column that comes from a trigger, a cascading foreign key or
   * another session. Unlike the guard, it also fires for logical replication and new partitions.
   * pg_restore creates triggers in name order, so this one precedes the guard.
   */
  static final String ROW_TRIGGER = "docfed_check_row";

  /** The names of all of the node's triggers, as a list of literals. */
  static final String TRIGGER_NAMES =
      "'%s', '%s', '%s', '%s'"
          .formatted(
              GUARD_TRIGGER,
              ROW_TRIGGER,
              ComputedColumns.FIRST_TRIGGER,
              ComputedColumns.LAST_TRIGGER);

  private static final Logger LOG = LoggerFactory.getLogger(WriteGuard.class);

  /**
   * The fixed search_path keeps a session from substituting its own operators and functions. For
   * {@link AffectedDataFinder}, check_row also counts the updates of rows with other ids than
   * docfed.observed_ids.
   */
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
        counter text := 'docfed.other_updates_' || TG_RELID;
        changed text := (SELECT name FROM unnest(TG_ARGV) name
          WHERE to_jsonb(OLD) -> name IS DISTINCT FROM to_jsonb(NEW) -> name LIMIT 1);
      BEGIN
        IF {} THEN
          RAISE EXCEPTION 'table % is managed by docfed', TG_TABLE_NAME
            USING ERRCODE = 'insufficient_privilege';
        ELSIF changed IS NOT NULL AND coalesce(current_setting('docfed.computed_document', true), '') = '' THEN
          RAISE EXCEPTION 'the % of a trigger or a cascading foreign key changes the mapped column %.%',
            TG_OP, TG_TABLE_NAME, changed;
        ELSIF TG_OP = 'UPDATE' AND current_setting('docfed.observed_ids', true) <> '' THEN
          IF rtrim(to_jsonb(OLD) ->> TG_ARGV[0]) <> ALL (current_setting('docfed.observed_ids')::text[]) THEN
            PERFORM set_config(counter, (coalesce(nullif(current_setting(counter, true), ''), '0')::bigint + 1)::text, true);
          END IF;
        END IF;
        RETURN NULL;
      END $guard$""";

  private WriteGuard() {}

  /** Guards the table and its descendants. Returns false if all of them had the guard. */
  static boolean tryGuardOwnerTable(
      Connection connection, PostgresSettings settings, MappedTable table) throws SQLException {
    SideTables.checkManageable(connection, settings, table);
    installRowTriggers(connection, settings, table);
    ComputedColumns.installTriggers(connection, settings, table);
    for (String name :
        Sql.of("SELECT id::text FROM {}", selectGuardable(table)).queryStrings(connection)) {
      revokeTriggerPrivileges(connection, name);
    }
    List<String> unguarded = listUnguarded(connection, table);
    for (String name : unguarded) {
      guardTable(connection, settings, name);
    }
    enableAlways(connection, table);
    return !unguarded.isEmpty();
  }

  /**
   * Returns a FROM item with the table and its descendants, except the partitions that the node's
   * role does not own. Those inherit {@link #ROW_TRIGGER}, and {@link UnguardedPartitions} keeps
   * new rows out of them.
   */
  private static Sql selectGuardable(MappedTable table) {
    return Sql.of(
        "(SELECT id FROM {} JOIN pg_class c ON c.oid = id WHERE NOT relispartition OR id = {} OR pg_has_role(relowner, 'USAGE')) guardable",
        table.getCatalog().selectDescendants(),
        Sql.bind(table.getSqlName(), "regclass"));
  }

  /** After the owner's ENABLE TRIGGER, the triggers no longer fire for replication sessions. */
  private static void enableAlways(Connection connection, MappedTable table) throws SQLException {
    for (String statement :
        Sql.of(
                "SELECT format('ALTER TABLE %s ENABLE ALWAYS TRIGGER %I', id, tgname) FROM {} JOIN pg_trigger ON tgrelid = id"
                    + " WHERE tgname IN ('{}', '{}') AND tgenabled <> 'A'",
                selectGuardable(table), GUARD_TRIGGER, ROW_TRIGGER)
            .queryStrings(connection)) {
      Sql.of("{}", statement).execute(connection);
    }
  }

  /**
   * Returns a query with a text for each guard of a table, which changes whenever it is disabled.
   */
  static Sql selectGuardVersions(String tableId) {
    return Sql.of(
        "SELECT concat_ws(' ', 'trigger', oid, xmin) FROM pg_trigger WHERE tgrelid = {} AND tgname IN ('{}', '{}') ORDER BY tgname",
        tableId,
        GUARD_TRIGGER,
        ROW_TRIGGER);
  }

  static boolean isGuarded(Connection connection, MappedTable table) throws SQLException {
    return Sql.of(
            "SELECT FROM pg_trigger WHERE tgrelid = {} AND tgname = '{}'",
            Sql.bind(table.getSqlName(), "regclass"),
            GUARD_TRIGGER)
        .queryExists(connection);
  }

  /** Throws SOURCE_ERROR if the table or a descendant has the guard of another side schema. */
  static void checkNoOtherSource(
      Connection connection, PostgresSettings settings, MappedTable table) throws SQLException {
    List<String> problems =
        Sql.of(
                "SELECT format('table %s is managed by the source with the side schema %s; each source needs tables of its own', id, pronamespace::regnamespace)"
                    + " FROM {} JOIN pg_trigger ON tgrelid = id JOIN pg_proc p ON p.oid = tgfoid"
                    + " WHERE tgname = '{}' AND pronamespace IS DISTINCT FROM to_regnamespace({})",
                table.getCatalog().selectDescendants(),
                GUARD_TRIGGER,
                Sql.bind(settings.sideSchema(), "text"))
            .queryStrings(connection);
    if (!problems.isEmpty()) {
      throw settings.createError(problems.getFirst());
    }
  }

  /** Replaces the functions of an earlier release or of another role. */
  static void defineGuardFunctions(Connection connection, PostgresSettings settings)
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
  static void revokeTriggerPrivileges(Connection connection, String name) throws SQLException {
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
   * Restores the guards after DDL, and guards new partitions and inheriting tables. Throws
   * SOURCE_UNREACHABLE if a new one has rows, so that the node reopens the store and checks them.
   */
  static void repairGuards(Connection connection, PostgresSettings settings, MappedTable table)
      throws SQLException {
    SideTables.checkManageable(connection, settings, table);
    for (String name : listUnguarded(connection, table)) {
      guardNewTable(connection, settings, name);
      if (Sql.of("SELECT FROM {}", name).queryExists(connection)) {
        throw createGuardError(settings, name);
      }
    }
    enableAlways(connection, table);
    installRowTriggers(connection, settings, table);
    ComputedColumns.installTriggers(connection, settings, table);
  }

  static void recordGuard(Connection connection, PostgresSettings settings, String name)
      throws SQLException {
    Sql.of(
            "UPDATE {} SET guarded_tables = array_append(array_remove(guarded_tables, {}), {})",
            settings.getSideTable(SideTables.STATE),
            Sql.bind(name, "text"),
            Sql.bind(name, "text"))
        .execute(connection);
  }

  /** pg_restore creates a table's triggers after its rows, so this also waits for a restore. */
  static void checkGuards(Connection connection, PostgresSettings settings) throws SQLException {
    List<String> names =
        Sql.of(
                "SELECT name FROM {}, unnest(guarded_tables) name WHERE name = ANY({}) AND NOT {}",
                settings.getSideTable(SideTables.STATE),
                Sql.bindArray(SideTables.listUsedTables(settings), "text"),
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

  /** Lists the table and its descendants, where they lack the guard. */
  private static List<String> listUnguarded(Connection connection, MappedTable table)
      throws SQLException {
    return Sql.of(
            "SELECT id::text FROM {} WHERE NOT {}", selectGuardable(table), matchGuarded("id"))
        .queryStrings(connection);
  }

  /** Creates {@link #ROW_TRIGGER} where it is missing, or names other columns or another role. */
  private static void installRowTriggers(
      Connection connection, PostgresSettings settings, MappedTable table) throws SQLException {
    List<String> columnNames =
        table.listColumns().stream()
            .map(column -> column.getMapping().getName())
            .distinct()
            .toList();
    byte[] arguments = (String.join("\0", columnNames) + "\0").getBytes(StandardCharsets.UTF_8);
    String otherRoleCondition = matchOtherRole(connection);
    // A partition inherits the row triggers of its parent.
    for (String name :
        Sql.of(
                "SELECT id::text FROM {} JOIN pg_class c ON c.oid = id WHERE (NOT relispartition OR id = {})"
                    + " AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = id AND tgname = '{}'"
                    + " AND tgenabled = 'A' AND tgargs = {} AND strpos(pg_get_triggerdef(oid), {}) > 0)",
                table.getCatalog().selectDescendants(),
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
  static void guardTable(Connection connection, PostgresSettings settings, String name)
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

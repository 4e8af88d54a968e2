package io.docfed.store.postgresql;

import com.google.common.collect.Lists;
import io.docfed.source.store.ChangeDependence;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Queries for the owner's triggers and constraints, which can change while a store is open. */
final class OwnerRules {
  private static final String DEPENDENCE_QUERY =
      """
      WITH managed(id) AS ({})
      SELECT CASE WHEN EXISTS (SELECT FROM managed JOIN pg_trigger ON tgrelid = id
            WHERE NOT tgisinternal AND tgenabled IN ('O', 'A') AND tgname NOT IN ({})) THEN 'ARBITRARY'
          WHEN EXISTS (SELECT FROM managed JOIN pg_constraint ON conrelid = id
            WHERE condeferrable OR confrelid IN (TABLE managed)) THEN 'DOCUMENT'
          ELSE 'VALUES' END""";

  /** SET CONSTRAINTS fails for a name that a constraint of the other kind shares. */
  private static final String DEFERRED_QUERY =
      """
      SELECT format('%s.%I', connamespace::regnamespace, conname) FROM pg_constraint
      WHERE conname IN (SELECT conname FROM pg_constraint WHERE condeferred) AND has_schema_privilege(connamespace, 'USAGE')
      GROUP BY connamespace, conname HAVING bool_and(condeferred)""";

  private static final String VERSION_QUERY =
      """
      WITH managed(id) AS ({})
      SELECT coalesce(sum(hashtext(entry)), 0) FROM (
        SELECT k.oid::text FROM managed JOIN pg_constraint k ON id IN (conrelid, confrelid)
        UNION ALL SELECT concat(t.oid, tgenabled) FROM managed JOIN pg_trigger t ON tgrelid = id
        UNION ALL SELECT indexrelid::text FROM managed JOIN pg_index ON indrelid = id WHERE indisready
        UNION ALL SELECT concat_ws(' ', attrelid, attnum, atttypid, atttypmod, attnotnull, atthasdef)
          FROM managed JOIN pg_attribute ON attrelid = id WHERE attnum > 0) rules(entry)""";

  private OwnerRules() {}

  static long readVersion(Connection connection, List<MappedTable> tables) throws SQLException {
    return Sql.of(VERSION_QUERY, selectTableIds(tables)).queryLong(connection);
  }

  /** Returns a query for the tables, their partitions and their child tables. */
  static Sql selectTableIds(List<MappedTable> tables) {
    return Sql.join(
        " UNION ",
        Lists.transform(
            tables, table -> Sql.of("SELECT id FROM {}", table.getCatalog().selectDescendants())));
  }

  static ChangeDependence readDependence(Connection connection, List<MappedTable> tables)
      throws SQLException {
    ChangeDependence dependence =
        ChangeDependence.valueOf(
            Sql.of(DEPENDENCE_QUERY, selectTableIds(tables), WriteGuard.TRIGGER_NAMES)
                .queryStrings(connection)
                .getFirst());
    for (MappedTable table : tables) {
      if (dependence == ChangeDependence.VALUES
          && !table.isHeader()
          && !CrossRowConstraint.listAll(connection, table, tables).isEmpty()) {
        // One chunk of an amendment can free a value for the next.
        dependence = ChangeDependence.DOCUMENT;
      }
    }
    return dependence;
  }

  /**
   * Returns the statements that check the deferred constraints as a commit would, and defer them
   * again.
   */
  static Sql formatConstraintCheck(Connection connection) throws SQLException {
    List<String> names = Sql.of(DEFERRED_QUERY).queryStrings(connection);
    return names.isEmpty()
        ? Sql.of("SET CONSTRAINTS ALL IMMEDIATE")
        : Sql.of(
            "SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS {} DEFERRED", String.join(", ", names));
  }

  /**
   * Refuses a foreign key between the table and one that another source manages. Each source
   * applies the commits at its own pace, so the key would refuse some of them.
   */
  static void checkForeignKeys(Connection connection, PostgresSettings settings, MappedTable table)
      throws SQLException {
    // Two sources that adopt the tables of one key at once would not see each other's guards.
    Sql.of(
            "SELECT pg_advisory_xact_lock({}, k.oid::int) FROM {} JOIN pg_constraint k ON id IN (conrelid, confrelid) WHERE contype = 'f' ORDER BY k.oid",
            "docfed foreign key".hashCode(),
            table.getCatalog().selectDescendants())
        .execute(connection);
    List<String> problems =
        Sql.of(
                "SELECT format('the foreign key %I joins table %s to table %s, which another source manages; drop it, or map both tables to one source',"
                    + " conname, id, tgrelid::regclass) FROM {} JOIN pg_constraint ON id IN (conrelid, confrelid)"
                    + " JOIN pg_trigger ON tgrelid IN (conrelid, confrelid) AND tgname = '{}' JOIN pg_proc p ON p.oid = tgfoid"
                    + " WHERE contype = 'f' AND pronamespace IS DISTINCT FROM to_regnamespace({})",
                table.getCatalog().selectDescendants(),
                WriteGuard.GUARD_TRIGGER,
                Sql.bind(settings.sideSchema(), "text"))
            .queryStrings(connection);
    if (!problems.isEmpty()) {
      throw settings.createError(problems.getFirst());
    }
  }
}

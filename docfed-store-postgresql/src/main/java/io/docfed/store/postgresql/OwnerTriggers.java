package io.docfed.store.postgresql;

import com.google.common.collect.Lists;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * Disables the owner's triggers within one transaction, for rows whose insertion or change has had
 * its effects already. {@code session_replication_role} would need a superuser, and would disable
 * the foreign keys too.
 */
final class OwnerTriggers {
  /**
   * ALTER TABLE on a partitioned table also sets its partitions' triggers, so parents come first.
   * That is the only way to reach a partition of another role. The three lowest bits of tgtype are
   * ROW, BEFORE and INSERT.
   */
  private static final String TRIGGER_QUERY =
      """
      SELECT id::text, quote_ident(tgname),
        CASE tgenabled WHEN 'O' THEN 'ENABLE' WHEN 'A' THEN 'ENABLE ALWAYS' WHEN 'R' THEN 'ENABLE REPLICA' ELSE 'DISABLE' END,
        (SELECT coalesce(string_agg(quote_ident(attname), ', '), '') FROM pg_attribute JOIN pg_type y ON y.oid = atttypid
          WHERE tgtype & 7 = 7 AND attrelid = id AND attnum > 0 AND NOT attisdropped AND (attnotnull OR typnotnull)
            AND NOT atthasdef AND typdefault IS NULL AND attidentity = '' AND attname::text <> ALL({}))
      FROM {} JOIN pg_trigger g ON tgrelid = id JOIN pg_class c ON c.oid = id
      WHERE NOT (tgisinternal AND tgconstraint <> 0) AND tgname NOT IN ({})
        AND (tgparentid = 0 OR pg_has_role(relowner, 'USAGE'))
      ORDER BY tgparentid <> 0, g.oid""";

  private static final String OTHER_WRITE_COUNT_QUERY =
      """
      SELECT coalesce(sum(n_tup_ins + n_tup_upd + n_tup_del), 0) FROM pg_stat_xact_user_tables
      WHERE quote_ident(schemaname)::regnamespace <> {} AND relid NOT IN ({})""";

  /**
   * @param state the clause of ALTER TABLE that restores its present state
   * @param requiredColumns the unmapped NOT NULL columns without a default that it may fill, or ""
   */
  private record Trigger(String tableName, String name, String state, String requiredColumns) {
    Sql formatAlteration(String newState) {
      return Sql.of("ALTER TABLE {} {} TRIGGER {}", tableName, newState, name);
    }
  }

  private OwnerTriggers() {}

  /**
   * Runs the work without the triggers of the tables. One that may fill a required column still
   * fires, and SOURCE_ERROR is thrown if another table is then written.
   */
  static <T> T runWithoutTriggers(
      Connection connection,
      PostgresSettings settings,
      List<MappedTable> tables,
      Database.Work<T> work)
      throws SQLException {
    List<Trigger> suspended = new ArrayList<>();
    List<Trigger> required = new ArrayList<>();
    for (MappedTable table : tables) {
      for (Trigger trigger : listTriggers(connection, table)) {
        (trigger.requiredColumns().isEmpty() ? suspended : required).add(trigger);
      }
    }
    for (Trigger trigger : suspended) {
      trigger.formatAlteration("DISABLE").execute(connection);
    }
    long earlierWriteCount =
        required.isEmpty() ? 0 : countOtherWrites(connection, settings, tables);
    T result = work.run(connection);
    // ALTER TABLE refuses a table with deferred checks.
    Sql.of("SET CONSTRAINTS ALL IMMEDIATE").execute(connection);
    if (!required.isEmpty()
        && countOtherWrites(connection, settings, tables) != earlierWriteCount) {
      throw settings.createError(
          "restoring its rows would repeat what a trigger has written to other tables. These triggers cannot be disabled, because they may fill an unmapped NOT NULL column: %s. Give those columns a default"
              .formatted(
                  String.join(
                      "; ",
                      Lists.transform(
                          required,
                          trigger ->
                              "%s on %s (%s)"
                                  .formatted(
                                      trigger.name(),
                                      trigger.tableName(),
                                      trigger.requiredColumns())))));
    }
    for (Trigger trigger : suspended) {
      trigger.formatAlteration(trigger.state()).execute(connection);
    }
    return result;
  }

  private static List<Trigger> listTriggers(Connection connection, MappedTable table)
      throws SQLException {
    return Sql.of(
            TRIGGER_QUERY,
            Sql.bindArray(
                Lists.transform(table.listColumns(), column -> column.getMapping().getName()),
                "text"),
            table.getCatalog().selectDescendants(),
            WriteGuard.TRIGGER_NAMES)
        .queryRows(
            connection,
            row ->
                new Trigger(
                    row.getString(1), row.getString(2), row.getString(3), row.getString(4)));
  }

  private static long countOtherWrites(
      Connection connection, PostgresSettings settings, List<MappedTable> tables)
      throws SQLException {
    return Sql.of(
            OTHER_WRITE_COUNT_QUERY,
            Sql.bind(settings.sideSchema(), "regnamespace"),
            OwnerRules.selectTableIds(tables))
        .queryLong(connection);
  }
}

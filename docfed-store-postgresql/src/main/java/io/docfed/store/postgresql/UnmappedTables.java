package io.docfed.store.postgresql;

import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Releases the tables that the source has guarded and no longer maps. */
final class UnmappedTables {
  private static final Logger LOG = LoggerFactory.getLogger(UnmappedTables.class);

  /** A mapped partition inherits the row trigger of its ancestors, so they keep theirs. */
  private static final String DROP_QUERY =
      """
      WITH managed(id) AS ({})
      SELECT format('DROP TRIGGER %I ON %s', tgname, tgrelid::regclass)
      FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid JOIN pg_class c ON c.oid = tgrelid
      WHERE tgname IN ({}) AND tgparentid = 0 AND pronamespace = to_regnamespace({})
        AND relnamespace <> pronamespace AND pg_has_role(relowner, 'USAGE')
        AND tgrelid NOT IN (TABLE managed UNION SELECT relid FROM managed, pg_partition_ancestors(id))""";

  private UnmappedTables() {}

  /**
   * Drops their triggers and their records in the side tables, in the caller's transaction, so that
   * a later edit adopts them with the rows that they have then.
   */
  static void releaseAll(Connection connection, PostgresSettings settings, List<MappedTable> tables)
      throws SQLException {
    // A lock request that waits would block the owner's sessions behind it.
    Sql.of("SET LOCAL lock_timeout = '20ms'").execute(connection);
    Sql usedNames = Sql.bindArray(SideTables.listUsedTables(settings), "text");
    Sql.of(
            "UPDATE {} SET guarded_tables = ARRAY(SELECT name FROM unnest(guarded_tables) name WHERE name = ANY({}))"
                + " WHERE NOT guarded_tables <@ {}",
            settings.getSideTable(SideTables.STATE),
            usedNames,
            usedNames)
        .execute(connection);
    Sql.of(
            "DELETE FROM {} WHERE fragment NOT IN ({})",
            settings.getSideTable(SideTables.CHECKSUMS),
            Sql.join(
                ", ",
                tables.stream()
                    .map(table -> Sql.bindLong(table.getMapping().getFragment().index()))
                    .toList()))
        .execute(connection);
    for (String statement :
        Sql.of(
                DROP_QUERY,
                OwnerRules.selectTableIds(tables),
                WriteGuard.TRIGGER_NAMES,
                Sql.bind(settings.sideSchema(), "text"))
            .queryStrings(connection)) {
      Sql.of("{}", statement).execute(connection);
      LOG.info(
          "Source {} releases a table that it no longer maps: {}", settings.getSource(), statement);
    }
  }
}

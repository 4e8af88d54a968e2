package io.docfed.store.postgresql.migration;

import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Handles a dump of format 1 that {@code pg_restore --clean} has restored in place. That format
 * kept the tables of {@code create_tables} in the side schema, and the upgrade has moved them to
 * another one. pg_restore drops only what the dump has, so the moved tables remain, and hide the
 * restored ones.
 *
 * @param sideSchema quoted, like dataSchema, to which the upgrade moves the tables
 * @param triggerNames docfed's triggers. pg_restore creates the first after a table's rows
 */
public record RestoredEarlierTables(
    String sideSchema, String dataSchema, List<String> triggerNames) {
  private static final Logger LOG = LoggerFactory.getLogger(RestoredEarlierTables.class);

  private static final String HIDING_TABLE_QUERY =
      """
      SELECT later.oid FROM pg_class later JOIN pg_class restored USING (relname)
      WHERE relname = {} AND later.relnamespace = to_regnamespace({}) AND restored.relnamespace = to_regnamespace({})
        AND (SELECT count(*) FROM pg_trigger WHERE tgrelid IN (later.oid, restored.oid) AND tgname = {}) = 2""";

  /** The restored table and its indexes are about to take these names. */
  private static final String RELEASE_QUERY =
      """
      SELECT format('DROP TRIGGER %I ON %s', tgname, tgrelid::regclass), 1 FROM pg_trigger WHERE tgrelid = {} AND tgname = ANY({})
      UNION ALL SELECT format('ALTER INDEX %s RENAME TO replaced_%s', indexrelid::regclass, indexrelid), 2 FROM pg_index WHERE indrelid = {}
      UNION ALL SELECT format('ALTER TABLE %s RENAME TO replaced_%s', oid::regclass, oid), 3 FROM pg_class WHERE oid = {}
      ORDER BY 2""";

  /**
   * Renames and releases the table that hides a restored one. The restored position belongs to the
   * restored table, and the commit log has the later changes.
   *
   * @return whether there was such a table
   */
  public boolean tryRenameHidingTable(Connection connection, String tableName) throws SQLException {
    List<String> ids =
        Sql.of(
                HIDING_TABLE_QUERY,
                Sql.bind(tableName, "name"),
                Sql.bind(dataSchema, "text"),
                Sql.bind(sideSchema, "text"),
                Sql.bind(triggerNames.getFirst(), "name"))
            .queryStrings(connection);
    for (String id : ids) {
      for (String statement :
          Sql.of(RELEASE_QUERY, id, Sql.bindArray(triggerNames, "name"), id, id)
              .queryStrings(connection)) {
        Sql.of("{}", statement).execute(connection);
      }
      LOG.warn(
          "A dump has replaced table {}. Its earlier rows are in {}.replaced_{}, which you can drop once the node is ready",
          tableName,
          dataSchema,
          id);
      deleteLaterChecksums(connection);
    }
    return !ids.isEmpty();
  }

  /** The first release had no such table, so pg_restore has left the sums of the hiding tables. */
  private void deleteLaterChecksums(Connection connection) throws SQLException {
    Sql name = Sql.bind(sideSchema + ".checksums", "text");
    Sql.of(
            "WITH updated AS (UPDATE {}.state SET guarded_tables = guarded_tables || {} WHERE {} <> ALL(guarded_tables) RETURNING 1)"
                + " DELETE FROM {}.checksums WHERE EXISTS (TABLE updated)",
            sideSchema,
            name,
            name,
            sideSchema)
        .execute(connection);
  }
}

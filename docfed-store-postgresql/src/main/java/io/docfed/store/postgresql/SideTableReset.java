package io.docfed.store.postgresql;

import io.docfed.source.mapping.Remapping;
import io.docfed.source.store.StoreProvider;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/** Adopts a managed database again, in one transaction that writes no row of the owner's. */
final class SideTableReset {
  /** Partitions inherit the row trigger. The side tables' guards stay. */
  private static final String DROP_QUERY =
      """
      SELECT format('DROP TRIGGER %I ON %s', tgname, tgrelid::regclass)
      FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid JOIN pg_class c ON c.oid = tgrelid
      WHERE tgname IN ({}) AND tgparentid = 0 AND pronamespace = to_regnamespace({})
        AND relnamespace <> pronamespace AND pg_has_role(relowner, 'USAGE')""";

  /** The cascade drops the guard triggers. */
  private static final String RELEASE_STATEMENTS =
      """
      DROP FUNCTION IF EXISTS @.refuse_write, @.check_row, @.raise_exception, @.read_catalog_version CASCADE;
      DROP TABLE IF EXISTS @.state, @.journal, @.documents, @.loads, @.checksums""";

  private SideTableReset() {}

  static void run(PostgresSettings settings, Map<String, byte[]> journalRecords) {
    try (WriterSession writer = WriterSession.open(settings)) {
      writer.commit(
          connection -> {
            Sql.of("SET LOCAL synchronous_commit = on").execute(connection);
            if (SideTables.checkState(connection, settings)) {
              clearSideTables(connection, settings);
            }
            // This checks the rows of every table that it has to guard.
            var _ = new ManagedTables(settings, writer, connection, Remapping.NONE);
            for (Map.Entry<String, byte[]> entry : journalRecords.entrySet()) {
              Sql.of(
                      "INSERT INTO {} VALUES ({}, decode({}, 'hex'))",
                      settings.getSideTable(SideTables.JOURNAL),
                      Sql.bind(entry.getKey(), "text"),
                      Sql.bind(HexFormat.of().formatHex(entry.getValue()), "text"))
                  .execute(connection);
            }
            return true;
          });
    }
  }

  /** Drops only docfed's objects, since the side schema may have existed before. */
  static void release(PostgresSettings settings) {
    try (WriterSession writer = WriterSession.open(settings)) {
      writer.commit(
          connection -> {
            if (SideTables.hasEmptyState(connection, settings)
                || SideTables.checkState(connection, settings)) {
              // A lock request that waits would block the owner's sessions behind it.
              Sql.of("SET LOCAL lock_timeout = '3s'; SET LOCAL synchronous_commit = on")
                  .execute(connection);
              new StagedLoads(settings).dropAll(connection);
              dropComputingFunctions(connection, settings);
              Sql.of(RELEASE_STATEMENTS.replace("@", settings.sideSchema())).execute(connection);
            }
            return true;
          });
    }
  }

  private static void dropComputingFunctions(Connection connection, PostgresSettings settings)
      throws SQLException {
    for (String name :
        Sql.of(
                "SELECT oid::regprocedure::text FROM pg_proc WHERE pronamespace = to_regnamespace({}) AND proname ~ {}",
                Sql.bind(settings.sideSchema(), "text"),
                Sql.bind("^" + ComputedColumns.FUNCTION_PREFIX + "[0-9]+$", "text"))
            .queryStrings(connection)) {
      Sql.of("DROP FUNCTION {} CASCADE", name).execute(connection);
    }
  }

  private static void clearSideTables(Connection connection, PostgresSettings settings)
      throws SQLException {
    TableChecksums.createIfAbsent(connection, settings);
    Sql.of(
            "DELETE FROM {} WHERE NOT starts_with(key, {})",
            settings.getSideTable(SideTables.JOURNAL),
            Sql.bind(StoreProvider.RETAINED_JOURNAL_PREFIX, "text"))
        .execute(connection);
    for (String name : List.of(SideTables.DOCUMENTS, SideTables.LOADS, SideTables.CHECKSUMS)) {
      Sql.of("DELETE FROM {}", settings.getSideTable(name)).execute(connection);
    }
    Sql.of(
            "UPDATE {} SET position = 0, import_position = 0,"
                + " guarded_tables = ARRAY(SELECT name FROM unnest(guarded_tables) name WHERE starts_with(name, {}))",
            settings.getSideTable(SideTables.STATE),
            Sql.bind(settings.sideSchema() + ".", "text"))
        .execute(connection);
    // A disabled guard would otherwise keep the store from opening.
    for (String statement :
        Sql.of(DROP_QUERY, WriteGuard.TRIGGER_NAMES, Sql.bind(settings.sideSchema(), "text"))
            .queryStrings(connection)) {
      Sql.of("{}", statement).execute(connection);
    }
  }
}

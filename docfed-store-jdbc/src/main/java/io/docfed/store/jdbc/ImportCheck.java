package io.docfed.store.jdbc;

import com.google.common.collect.Lists;
import io.docfed.store.jdbc.table.MappedTable;
import io.docfed.store.jdbc.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks by trial inserts that the owner's tables accept a staged import. For one transaction. */
final class ImportCheck {
  private final PostgresSettings settings;
  private final Connection connection;
  private final StagedLoads loads;
  private final List<MappedTable> tables;

  ImportCheck(
      PostgresSettings settings,
      Connection connection,
      StagedLoads loads,
      List<MappedTable> tables) {
    this.settings = settings;
    this.connection = connection;
    this.loads = loads;
    this.tables = tables;
  }

  /**
   * Inserts the finished loads and undoes that, if a table has rules that a load's own tables
   * cannot check: a {@link CrossRowConstraint}, a foreign key, a trigger or partition bounds.
   *
   * @return whether a table has a {@link CrossRowConstraint}. The loads are then also tried after
   *     each other staged import, which may commit first
   */
  boolean checkAttachable(String importId) throws SQLException {
    boolean hasConstraints = new ConstrainedValues(connection, loads, tables).hasConstraints();
    if (hasConstraints) {
      // Two checks that insert each other's rows would deadlock.
      Sql.of(
              "SELECT pg_advisory_xact_lock({}, 1)",
              settings.getSideTable(SideTables.LOADS).hashCode())
          .execute(connection);
      for (String otherId : loads.listOtherImports(connection, importId)) {
        // An import that fails alone, or has been attached meanwhile, cannot conflict here.
        if (tryInsert(List.of(otherId)) == null) {
          checkInsertable(List.of(otherId, importId));
        }
      }
    }
    if (hasConstraints || hasRulesOrPartitions()) {
      checkInsertable(List.of(importId));
    }
    return hasConstraints;
  }

  private boolean hasRulesOrPartitions() throws SQLException {
    return Sql.of(
            "SELECT FROM pg_class c WHERE oid = ANY({}) AND (relkind = 'p' OR relhasrules OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname NOT IN ('{}', '{}')))",
            Sql.bindArray(Lists.transform(tables, MappedTable::getSqlName), "regclass"),
            WriteGuard.GUARD_TRIGGER,
            WriteGuard.ROW_TRIGGER)
        .queryExists(connection);
  }

  private void checkInsertable(List<String> importIds) throws SQLException {
    SQLException error = tryInsert(importIds);
    if (error != null) {
      throw error;
    }
  }

  /** Inserts the imports in order and undoes that. Returns the error, or null if there is none. */
  private @Nullable SQLException tryInsert(List<String> importIds) throws SQLException {
    return Database.runAndUndo(
        settings,
        connection,
        _ -> {
          for (String importId : importIds) {
            List<String> loadNames = loads.listFinished(connection, importId);
            for (String name : loadNames) {
              loads.dropLiveIds(connection, name, tables);
            }
            for (MappedTable table : tables) {
              loads.copyRows(connection, loadNames, table);
            }
          }
          Sql.of("SET CONSTRAINTS ALL IMMEDIATE").execute(connection);
          return true;
        });
  }
}

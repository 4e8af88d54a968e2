package io.docfed.store.postgresql;

import io.docfed.source.store.ChangeDependence;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks by dry run inserts that the owner's tables accept a staged import. For one transaction.
 */
final class ImportCheck {
  /**
   * An index cannot refuse values of a fixed size, nor text that a check of create_tables limits.
   */
  private static final String REFUSING_OBJECT_QUERY =
      """
      SELECT FROM pg_class c WHERE oid IN ({}) AND (relkind = 'p' OR relhasrules
        OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname NOT IN ({}))
        OR EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND (indexprs IS NOT NULL OR indpred IS NOT NULL
          OR (SELECT sum(CASE WHEN attlen > 0 OR atttypid = 'numeric'::regtype THEN 0
              WHEN EXISTS (SELECT FROM pg_constraint WHERE conrelid = attrelid AND conkey = ARRAY[attnum]
                AND pg_get_constraintdef(oid) ~ '^CHECK ..octet_length[^ ]* <= 800..$') THEN 1 ELSE 4 END)
            FROM pg_attribute WHERE attrelid = indrelid AND attnum = ANY(indkey)) > 3)))""";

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
   * Inserts the finished loads and undoes that, unless nothing but a load's own checks can refuse
   * them. A load's own tables lack the indexes, foreign keys, triggers, partition bounds and mapped
   * generated columns, each of which can refuse a row.
   *
   * @return whether a table has a trigger or a {@link CrossRowConstraint}. The loads are then also
   *     tried after each other staged import, which may commit first
   */
  boolean checkAttachable(String importId) throws SQLException {
    if (!StagedLoads.isCopy(importId)) {
      for (MappedTable table : tables) {
        UnguardedPartitions.refuseAny(settings, table).execute(connection);
      }
    }
    boolean hasConstraints = new ConstrainedValues(connection, loads, tables).hasConstraints();
    boolean hasTriggers =
        OwnerRules.readDependence(connection, tables) == ChangeDependence.ARBITRARY;
    boolean mayConflict = hasConstraints || hasTriggers;
    if (mayConflict) {
      // Two checks that insert each other's rows would deadlock.
      Sql.of(
              "SELECT pg_advisory_xact_lock({}, 1)",
              settings.getSideTable(SideTables.LOADS).hashCode())
          .execute(connection);
      List<String> compatibleIds = new ArrayList<>();
      for (String otherId : loads.listOtherImports(connection, importId)) {
        // An import that fails alone, or has been attached meanwhile, cannot conflict here.
        if (tryInsert(List.of(otherId)) == null) {
          checkInsertable(List.of(otherId, importId));
          compatibleIds.add(otherId);
          if (hasTriggers && compatibleIds.size() > 1 && tryInsert(compatibleIds) != null) {
            compatibleIds.removeLast();
          }
        }
      }
      // A trigger can accept each pair of imports, and refuse their sum.
      if (hasTriggers && compatibleIds.size() > 1) {
        compatibleIds.add(importId);
        checkInsertable(compatibleIds);
      }
    }
    if (mayConflict || hasRefusingObjects()) {
      checkInsertable(List.of(importId));
    }
    return mayConflict;
  }

  private boolean hasRefusingObjects() throws SQLException {
    for (MappedTable table : tables) {
      if (!table.listGeneratedColumns().isEmpty()) {
        return true;
      }
    }
    return Sql.of(
            REFUSING_OBJECT_QUERY, OwnerRules.selectTableIds(tables), WriteGuard.TRIGGER_NAMES)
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
            loads.insertRows(connection, importId, loadNames, tables);
          }
          Sql.of("SET CONSTRAINTS ALL IMMEDIATE").execute(connection);
          return true;
        });
  }
}

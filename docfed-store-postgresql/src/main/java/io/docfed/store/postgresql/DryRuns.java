package io.docfed.store.postgresql;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.UnmappedData;
import io.docfed.source.store.ChangeDependence;
import io.docfed.source.store.ConstraintValue;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tries changes and imports on the owner's tables, in transactions that it rolls back. */
final class DryRuns {
  private static final Logger LOG = LoggerFactory.getLogger(DryRuns.class);

  private final PostgresSettings settings;
  private final WriterSession writer;
  private final ManagedTables tables;
  private final StagedLoads loads;
  private final ManagedWrites writes;

  DryRuns(
      PostgresSettings settings,
      WriterSession writer,
      ManagedTables tables,
      StagedLoads loads,
      ManagedWrites writes) {
    this.settings = settings;
    this.writer = writer;
    this.tables = tables;
    this.loads = loads;
    this.writes = writes;
  }

  /**
   * Applies the changes and rolls them back, so that the owner's constraints and triggers decide.
   */
  List<ConstraintValue> checkChanges(List<DocumentChange> changes) {
    List<ConstraintValue> values = new ArrayList<>();
    runAndRollBack(
        connection -> {
          ConstrainedValues constrained = new ConstrainedValues(connection, loads, tables.list());
          values.addAll(applyInDryRun(connection, constrained, changes));
          if (!values.isEmpty()) {
            constrained.checkStagedLoads(
                loads.listAll(connection), values, "an import in progress");
          }
          return true;
        });
    return values;
  }

  @CanIgnoreReturnValue
  private <T> T runAndRollBack(Database.Work<T> work) {
    return writer.rollBack(
        connection -> {
          ExternalCalls.checkAbsent(connection, settings, tables.list());
          return work.run(connection);
        });
  }

  /** Returns the values that the changes need. The caller rolls them back. */
  private List<ConstraintValue> applyInDryRun(
      Connection connection, ConstrainedValues constrained, List<DocumentChange> changes)
      throws SQLException {
    List<ConstraintValue> values = new ArrayList<>();
    Sql constraintCheck =
        changes.size() == 1
            ? Sql.of("SET CONSTRAINTS ALL IMMEDIATE")
            : OwnerRules.formatConstraintCheck(connection);
    for (DocumentChange change : changes) {
      values.addAll(constrained.listRemoved(change));
      List<Sql> statements =
          new ArrayList<>(writes.listStatements(writes.deleteMovedRows(connection, change)));
      statements.addAll(listPartitionChecks(change));
      statements.add(constraintCheck);
      ManagedWrites.executeAll(connection, statements);
      values.addAll(constrained.listEntered(change));
    }
    return values;
  }

  private List<Sql> listPartitionChecks(DocumentChange change) {
    List<MappedTable> partitioned =
        tables.list().stream().filter(table -> table.getCatalog().isPartitioned()).toList();
    return new ChangeStatements(settings, partitioned)
        .mapChangedRows(
            List.of(change), (_, rows) -> UnguardedPartitions.refuseRows(settings, rows));
  }

  DocumentChange computeValues(DocumentChange change) {
    return runAndRollBack(
        connection -> ComputedColumns.computeValues(connection, settings, tables.list(), change));
  }

  List<UnmappedData> listAffectedData(DocumentChange change) {
    List<UnmappedData> affected = new ArrayList<>();
    runAndRollBack(
        connection ->
            affected.addAll(
                new AffectedDataFinder(settings, connection, tables.list())
                    .listAffectedData(change, writes::listStatements)));
    return affected;
  }

  /** Uses a pooled connection. Any error, such as a lock of the running write, gives false. */
  boolean acceptsIndependently(List<DocumentChange> changes, Deadline deadline) {
    writer.checkOpen();
    ManagedTables.Binding binding = tables.getBinding();
    return writer
        .getDatabase()
        .call(
            deadline,
            connection -> {
              connection.setAutoCommit(false);
              try {
                // A table that an import fills is far larger than its statistics say.
                Sql.of(
                        "{}; SET LOCAL enable_seqscan = off; SELECT {}",
                        WriterSession.DRY_RUN_SETTINGS,
                        binding.precondition())
                    .execute(connection);
                ExternalCalls.checkAbsent(connection, settings, tables.list());
                return OwnerRules.readDependence(connection, tables.list())
                        != ChangeDependence.ARBITRARY
                    && applyInDryRun(
                            connection,
                            new ConstrainedValues(connection, loads, tables.list()),
                            changes)
                        .isEmpty();
              } catch (SQLException | DocfedException e) {
                LOG.debug("A change must wait for the running write: {}", e.getMessage());
                return false;
              } finally {
                connection.rollback();
              }
            });
  }

  boolean checkImport(String importId, List<ConstraintValue> reservedValues) {
    return writer
        .getDatabase()
        .call(
            Deadline.createUnlimited(),
            connection -> {
              connection.setAutoCommit(false);
              try {
                ExternalCalls.checkAbsent(connection, settings, tables.list());
                new ConstrainedValues(connection, loads, tables.list())
                    .checkStagedLoads(
                        loads.listFinished(connection, importId),
                        reservedValues,
                        "a prepared amendment");
                return new ImportCheck(settings, connection, loads, tables.list())
                    .checkAttachable(importId);
              } catch (SQLException e) {
                throw Database.translateWriteError(settings, e);
              } finally {
                connection.rollback();
              }
            });
  }
}

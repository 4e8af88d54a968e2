package io.docfed.store.postgresql;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.source.store.StoreWrite;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies each write to the tables, their checksums, the journal and the position at once. */
final class ManagedWrites {
  private static final Logger LOG = LoggerFactory.getLogger(ManagedWrites.class);

  /** Exists in the journal from the attachment of a copy until {@link #finishCatchUp}. */
  private static final String CATCH_UP_KEY = "suspended-triggers";

  private final PostgresSettings settings;
  private final WriterSession writer;
  private final ManagedTables tables;
  private final StagedLoads loads;
  private final JournalTable journal;
  private final LongSupplier importPosition;
  private final String stateTable;

  private volatile Set<Field> requestedEmptyFields = Set.of();

  /** Those of requestedEmptyFields whose columns accept NULL. The others take their defaults. */
  private volatile Set<Field> emptyFields = Set.of();

  private volatile MoveGuard moveGuard;
  private volatile Set<DocumentId> existingIds = Set.of();
  private volatile boolean suspendsTriggers;

  /** Holds until the first replayed change, or the end of the catch-up. */
  private volatile boolean mayRepeatTriggers;

  ManagedWrites(
      PostgresSettings settings,
      WriterSession writer,
      ManagedTables tables,
      StagedLoads loads,
      JournalTable journal,
      LongSupplier importPosition) {
    this.settings = settings;
    this.writer = writer;
    this.tables = tables;
    this.loads = loads;
    this.journal = journal;
    this.importPosition = importPosition;
    stateTable = settings.getSideTable(SideTables.STATE);
    moveGuard = new MoveGuard(settings, List.of());
  }

  /**
   * Must be called once, before the first write.
   *
   * @param hasNewSideTables whether the database has no record of an earlier write
   */
  void readCatchUpState(boolean hasNewSideTables) {
    mayRepeatTriggers = hasNewSideTables;
    suspendsTriggers =
        writer.commit(connection -> journal.selectRecord(CATCH_UP_KEY).queryExists(connection));
  }

  void commitWrite(StoreWrite write) {
    try {
      tables.callWithBinding(
          binding ->
              commitRows(
                  write, connection -> applyWrite(connection, write, binding.precondition())));
    } catch (DocfedException e) {
      if (e.getCode() != ErrorCode.SOURCE_ERROR) {
        throw e;
      }
      boolean isCopy = StagedLoads.isCopy(write.attachedImportId());
      commitRows(
          write,
          connection -> {
            ConstraintOverride override = new ConstraintOverride(settings, connection, isCopy);
            if (!override.hasOverridableObjects(tables.list())) {
              throw e;
            }
            // The override itself changes the definitions.
            override.applyWrites(listSteps(write, tables.getSameStateCondition()), tables.list());
            return true;
          });
    }
  }

  /** Commits the work that applies the write, without the owner's triggers if they have fired. */
  @CanIgnoreReturnValue
  private boolean commitRows(StoreWrite write, Database.Work<Boolean> work) {
    boolean isCopy = StagedLoads.isCopy(write.attachedImportId());
    boolean changesRows = write.attachedImportId() != null || !write.changes().isEmpty();
    if (!isCopy && !(suspendsTriggers && changesRows)) {
      if (mayRepeatTriggers && changesRows) {
        mayRepeatTriggers = false;
        warnOfTriggers(
            "fire for the commits from %d on, although the database does not record whether it has applied those before. If it has, their writes to other tables are repeated"
                .formatted(write.position()));
      }
      return writer.commit(work);
    }
    writer.commit(
        connection -> {
          journal.formatInsert(Map.of(CATCH_UP_KEY, new byte[0])).execute(connection);
          return OwnerTriggers.runWithoutTriggers(connection, settings, tables.list(), work);
        });
    if (isCopy) {
      warnOfTriggers(
          "do not fire for the copied rows, nor for the commits after %d until the node is ready. Compare the tables that they write with those commits"
              .formatted(write.position()));
    }
    suspendsTriggers = true;
    return true;
  }

  /** Only the owner can tell which commits the tables that its triggers write have seen. */
  private void warnOfTriggers(String problem) {
    List<String> names =
        writer.commit(
            connection ->
                TriggerCode.listAll(connection, OwnerRules.selectTableIds(tables.list()), "TRUE")
                    .stream()
                    .map(TriggerCode::name)
                    .toList());
    if (!names.isEmpty()) {
      LOG.warn("The triggers {} of source {} {}", names, settings.getSource(), problem);
    }
  }

  void finishCatchUp(long position) {
    mayRepeatTriggers = false;
    if (suspendsTriggers) {
      warnOfTriggers(
          "have not fired for the copied rows, nor for the commits up to %d. Their writes to other tables are missing, unless this database had applied those commits before"
              .formatted(position));
      Sql statements =
          Sql.of(
              "{}; SET LOCAL synchronous_commit = on", journal.formatDelete(List.of(CATCH_UP_KEY)));
      writer.commit(connection -> executeAll(connection, List.of(statements)));
      suspendsTriggers = false;
    }
  }

  private boolean applyWrite(Connection connection, StoreWrite write, Sql precondition)
      throws SQLException {
    if (write.attachedImportId() == null && write.changes().size() <= 1 && moveGuard.isEmpty()) {
      // The common write takes one round trip.
      List<Sql> statements = listMetadataStatements(write, precondition);
      statements.addAll(listChecksumUpdates(write, TableChecksums::subtractRows));
      write.changes().forEach(change -> statements.addAll(listStatements(change)));
      statements.addAll(listChecksumUpdates(write, TableChecksums::addRows));
      statements.addAll(listSequenceUpdates(write));
      return executeAll(connection, statements);
    }
    for (Database.Work<?> step : listSteps(write, precondition)) {
      var _ = step.run(connection);
    }
    return true;
  }

  /**
   * Returns one step for the bookkeeping and the import, one for each change, two for the
   * checksums, and one for the sequences.
   */
  private List<Database.Work<?>> listSteps(StoreWrite write, Sql precondition) {
    List<Database.Work<?>> steps = new ArrayList<>();
    steps.add(
        connection -> {
          executeAll(connection, listMetadataStatements(write, precondition));
          if (write.attachedImportId() != null) {
            loads.attach(connection, write.attachedImportId(), write.position(), tables);
          }
          return true;
        });
    steps.add(
        connection ->
            executeAll(connection, listChecksumUpdates(write, TableChecksums::subtractRows)));
    for (DocumentChange change : write.changes()) {
      steps.add(
          connection ->
              executeAll(connection, listStatements(deleteMovedRows(connection, change))));
    }
    steps.add(
        connection -> executeAll(connection, listChecksumUpdates(write, TableChecksums::addRows)));
    steps.add(connection -> executeAll(connection, listSequenceUpdates(write)));
    return steps;
  }

  private List<Sql> listSequenceUpdates(StoreWrite write) {
    return tables
        .getBinding()
        .sequences()
        .listAdvances(
            write.changes(),
            existingIds,
            (table, changes) ->
                new ChangeStatements(settings, List.of(table))
                    .mapChangedRows(changes, (_, rows) -> rows)
                    .getFirst());
  }

  void setExistingIds(Set<DocumentId> ids) {
    existingIds = ids;
  }

  List<Sql> listStatements(DocumentChange change) {
    return new ChangeStatements(settings, tables.list()).listStatements(change, emptyFields);
  }

  void setMovedRows(List<DocumentChange> removals) {
    moveGuard = new MoveGuard(settings, removals);
  }

  DocumentChange deleteMovedRows(Connection connection, DocumentChange change) throws SQLException {
    return moveGuard.deleteMovedRows(connection, tables.list(), change, this::listStatements);
  }

  private List<Sql> listChecksumUpdates(
      StoreWrite write, BiFunction<TableChecksums, Sql, Sql> adjustment) {
    return new ChangeStatements(settings, tables.list())
        .mapChangedRows(
            write.changes(),
            (table, rows) -> adjustment.apply(tables.createChecksums(table), rows));
  }

  private List<Sql> listMetadataStatements(StoreWrite write, Sql precondition) {
    List<Sql> statements = new ArrayList<>(List.of(updateState(write.position(), precondition)));
    if (write.sync()) {
      statements.add(Sql.of("SET LOCAL synchronous_commit = on"));
    }
    if (!write.journalPuts().isEmpty()) {
      statements.add(journal.formatInsert(write.journalPuts()));
    }
    if (!write.journalDeletes().isEmpty()) {
      statements.add(journal.formatDelete(write.journalDeletes()));
    }
    return statements;
  }

  private Sql updateState(long newPosition, Sql precondition) {
    return Sql.of(
        "UPDATE {} SET position = {}, import_position = {} WHERE {}",
        stateTable,
        Sql.bindLong(newPosition),
        Sql.bindLong(importPosition.getAsLong()),
        precondition);
  }

  /** A synchronous commit that has written something flushes the log of all earlier commits. */
  void sync() {
    Sql statements =
        Sql.of(
            "UPDATE {} SET position = position WHERE {}; SET LOCAL synchronous_commit = on",
            stateTable,
            tables.getSameStateCondition());
    tables.callWithBinding(
        _ -> writer.commit(connection -> executeAll(connection, List.of(statements))));
  }

  void setEmptyFields(Set<Field> fields) {
    if (!fields.equals(requestedEmptyFields)) {
      emptyFields =
          writer.commit(
              connection ->
                  NullCheck.removeRefusingFields(connection, settings, tables.list(), fields));
      requestedEmptyFields = fields;
    }
  }

  Set<Field> getEmptyFields() {
    return emptyFields;
  }

  /** Sends the statements together. */
  @CanIgnoreReturnValue
  static boolean executeAll(Connection connection, List<Sql> statements) throws SQLException {
    if (!statements.isEmpty()) {
      Sql.join("; ", statements).execute(connection);
    }
    return true;
  }
}

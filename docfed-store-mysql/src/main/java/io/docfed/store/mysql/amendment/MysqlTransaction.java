package io.docfed.store.mysql.amendment;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.RowKey;
import io.docfed.model.change.RowSelection;
import io.docfed.model.change.UnmappedData;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.model.value.Row;
import io.docfed.source.capture.ChangeEvent;
import io.docfed.source.capture.LedgerEntry;
import io.docfed.source.capture.OwnerWriter;
import io.docfed.source.mapping.MovedHeader;
import io.docfed.store.mysql.ControlConnection;
import io.docfed.store.mysql.binlog.XaId;
import io.docfed.store.mysql.protocol.MysqlConnection;
import io.docfed.store.mysql.protocol.ServerException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * An amendment's XA transaction. After its prepare, it compares the rows that the binary log has of
 * it with those that it has locked.
 */
final class MysqlTransaction implements OwnerWriter.Transaction {
  private static final Duration LOCK_TIMEOUT = Duration.ofMillis(100);
  private static final Duration LOCK_POLL_INTERVAL = Duration.ofMillis(2);
  private static final Duration STREAM_TIMEOUT = Duration.ofSeconds(2);
  private static final int STATEMENTS_PER_ROUND_TRIP = 256;

  private final MysqlOwnerWriter writer;
  private final List<WrittenTable> tables;
  private final DocumentId id;
  private final XaId xaId;
  private final List<DocumentChange> moveRemovals = new ArrayList<>();

  /** The rows that have been in the source's view before or after the writes. */
  private final Set<RowKey> visibleKeys = new HashSet<>();

  /** Other rows that a cascade from the header would delete. */
  private final Set<RowKey> hiddenKeys = new HashSet<>();

  private @Nullable MysqlConnection connection;
  private RowSelection lockedRows;
  private boolean isExistingDocument;

  /** The connection is in the XA transaction, and goes back to the writer at its end. */
  MysqlTransaction(
      MysqlOwnerWriter writer,
      MysqlConnection connection,
      List<WrittenTable> tables,
      DocumentId id,
      XaId xaId) {
    this.writer = writer;
    this.connection = connection;
    this.tables = tables;
    this.id = id;
    this.xaId = xaId;
    lockedRows = RowSelection.ofKeys(id, List.of());
  }

  @CanIgnoreReturnValue
  private <T> T call(ControlConnection.Work<T> work) {
    if (connection == null) {
      throw writer.getDatabase().createUnreachable("the amendment's transaction has expired");
    }
    try {
      return work.run(connection);
    } catch (IOException e) {
      throw writer.translateError(e);
    }
  }

  /**
   * Repeats work that takes locks without waiting. A waiting transaction could close a deadlock,
   * for which the server may roll back the owner's.
   */
  @CanIgnoreReturnValue
  private <T> T callUntilLocked(ControlConnection.Work<T> work) {
    Deadline deadline = Deadline.after(LOCK_TIMEOUT);
    return call(
        session -> {
          while (true) {
            try {
              return work.run(session);
            } catch (ServerException e) {
              if (!e.isLockConflict() || deadline.isExpired()) {
                throw e;
              }
              LockSupport.parkNanos(LOCK_POLL_INTERVAL.toNanos());
            }
          }
        });
  }

  void lockDocument() {
    callUntilLocked(session -> session.execute(writer.getLedger().formatDocumentLock(id)));
  }

  @Override
  public SortedMap<RowKey, Row> lockRows(RowSelection selection) {
    SortedMap<RowKey, Row> rows = new TreeMap<>();
    callUntilLocked(
        session -> {
          for (WrittenTable table : tables) {
            table.lockRows(session, selection, rows, hiddenKeys);
          }
          return true;
        });
    if (rows.size() > RowSelection.MAX_ROW_COUNT) {
      throw RowSelection.createLimitError();
    }
    visibleKeys.addAll(rows.keySet());
    lockedRows = lockedRows.union(selection);
    return rows;
  }

  private List<String> listWrites(MysqlConnection session, List<RowChange> changes)
      throws IOException {
    List<String> statements = new ArrayList<>();
    for (RowChange change : OwnerWriter.orderWrites(changes)) {
      WrittenTable written =
          tables.stream()
              .filter(candidate -> candidate.table().getFragmentIndex() == change.fragmentIndex())
              .findFirst()
              .orElseThrow();
      statements.add(written.formatWrite(session, id, change));
    }
    return statements;
  }

  /** Effects show only after the prepare, so this goes by those of earlier transactions. */
  @Override
  public boolean tryWriteRows(List<RowChange> changes) {
    if (writer.expectsEffects() && !lockedRows.isWholeDocument()) {
      return false;
    }
    writeRowsWithEffects(changes);
    return true;
  }

  @Override
  public void addMovedRows(DocumentChange removal) {
    moveRemovals.add(removal);
  }

  @Override
  public void markExistingDocument() {
    isExistingDocument = true;
  }

  /**
   * The locks of the moved rows keep further values and referring rows out, but not the rows that a
   * trigger reaches. So those are counted in the real deletes.
   */
  private void deleteMovedRows(MysqlConnection session, List<RowChange> deletes)
      throws IOException {
    for (DocumentChange removal : moveRemovals) {
      List<UnmappedData> affected =
          new AffectedDataFinder(session, tables).listAffectedData(removal, List.of());
      if (!affected.isEmpty()) {
        throw createMoveRefusal(affected.getFirst().describeLocation());
      }
    }
    moveRemovals.clear();
    if (AffectedDataFinder.executeAndCountEffects(session, listWrites(session, deletes)) > 0) {
      throw createMoveRefusal("rows that a trigger changes");
    }
  }

  private DocfedException createMoveRefusal(String location) {
    return writer.createRefusal(
        "the move would destroy data that was added after its check: " + location);
  }

  @Override
  public void writeRowsWithEffects(List<RowChange> changes) {
    call(
        session -> {
          checkCounter(session, changes);
          List<RowChange> remaining = changes;
          if (!moveRemovals.isEmpty()
              && changes.stream().anyMatch(change -> change.after() == null)) {
            deleteMovedRows(
                session, changes.stream().filter(change -> change.after() == null).toList());
            remaining = changes.stream().filter(change -> change.after() != null).toList();
          }
          MovedHeader moved =
              MovedHeader.find(
                  tables.getFirst().table().mapping(),
                  remaining,
                  field -> field.isComputed() || (isExistingDocument && !field.isConstant()));
          if (moved == null) {
            executeWrites(session, remaining);
          } else {
            insertMovedDocument(session, moved);
          }
          return true;
        });
  }

  /** After a moved id, the owner would generate those of its partition, unless they interleave. */
  private void checkCounter(MysqlConnection session, List<RowChange> changes) throws IOException {
    WrittenTable header = tables.getFirst();
    if (isExistingDocument
        && header.table().isHeader()
        && header.table().columns().getFirst().isAutoIncrement()
        && header.mayAdvanceCounter(session, new DocumentChange(id, changes))
        && session.queryText("SELECT @@global.auto_increment_increment").equals("1")) {
      throw writer.createRefusal(
          "the moved id would advance the AUTO_INCREMENT counter of %s into the ids of another partition"
              .formatted(header.table().definition().name()));
    }
  }

  private void executeWrites(MysqlConnection session, List<RowChange> changes) throws IOException {
    for (List<String> part :
        Lists.partition(listWrites(session, changes), STATEMENTS_PER_ROUND_TRIP)) {
      session.execute(String.join("; ", part));
    }
  }

  /** Refuses instead of starting again, because the binary log can keep a rolled back attempt. */
  private void insertMovedDocument(MysqlConnection session, MovedHeader moved) throws IOException {
    executeWrites(session, List.of(moved.header()));
    Row beforeItems = readHeader(session);
    executeWrites(session, moved.items());
    List<Field> derivedFields = moved.listDerivedFields(beforeItems, readHeader(session));
    if (!derivedFields.isEmpty()) {
      throw writer.createRefusal(
          "the triggers of the moved items change the moved values of %s, which may count them twice; drop the document, and create it here"
              .formatted(derivedFields));
    }
  }

  private @Nullable Row readHeader(MysqlConnection session) throws IOException {
    RowKey key = RowKey.ofHeader(id);
    SortedMap<RowKey, Row> rows = new TreeMap<>();
    tables.getFirst().lockRows(session, RowSelection.ofKeys(id, List.of(key)), rows, hiddenKeys);
    return rows.get(key);
  }

  @Override
  public List<UnmappedData> listAffectedData(DocumentChange change) {
    boolean isReversible = isReversible(change);
    return call(
        session -> {
          List<String> statements = listWrites(session, change.rows());
          return new AffectedDataFinder(session, tables)
              .listAffectedData(change, isReversible ? statements : List.of());
        });
  }

  @Override
  public boolean isReversible(DocumentChange change) {
    return call(
        session -> {
          for (WrittenTable table : tables) {
            if (table.mayAdvanceCounter(session, change)) {
              return false;
            }
          }
          return true;
        });
  }

  @Override
  public boolean tryUpdateLedger(List<LedgerEntry> removed, List<LedgerEntry> added) {
    return call(session -> writer.getLedger().tryUpdate(session, removed, added));
  }

  @Override
  public void commit() {
    call(
        session ->
            session.execute(
                "XA END %1$s; XA COMMIT %1$s ONE PHASE; %2$s"
                    .formatted(xaId, MysqlOwnerWriter.IDLE_SETTINGS)));
    writer.endTransaction(takeConnection());
  }

  private MysqlConnection takeConnection() {
    MysqlConnection taken = call(session -> session);
    connection = null;
    return taken;
  }

  @Override
  public void prepare(String name) {
    if (!name.equals(xaId.globalId())) {
      throw writer.createOverloaded("the commit log was restored during the amendment");
    }
    CompletableFuture<LoggedPrepares.Writes> logged =
        writer.getLoggedPrepares().expectPrepare(name);
    try {
      String lock = SessionLock.forTransaction(xaId).formatAcquire();
      call(session -> session.execute("%2$s; XA END %1$s; XA PREPARE %1$s".formatted(xaId, lock)));
      checkEffects(awaitChanges(logged));
    } finally {
      logged.cancel(false);
    }
    writer.keepPrepared(name, takeConnection());
  }

  private LoggedPrepares.Writes awaitChanges(CompletableFuture<LoggedPrepares.Writes> logged) {
    try {
      return Deadline.after(STREAM_TIMEOUT).await(logged);
    } catch (DocfedException _) {
      throw writer
          .getDatabase()
          .createUnreachable(
              "capture has not reached the amendment's prepared transaction within %d s"
                  .formatted(STREAM_TIMEOUT.toSeconds()));
    }
  }

  private void checkEffects(LoggedPrepares.Writes writes) {
    if (writes.reachesOtherSource()) {
      throw writer.createRefusal(
          "a trigger or a cascade of its database writes a table of another live source; map the tables in one source");
    }
    boolean hasUnlockedRow = false;
    for (ChangeEvent change : writes.changes()) {
      RowKey key =
          switch (change) {
            case ChangeEvent.Upsert upsert -> upsert.key();
            case ChangeEvent.Delete delete -> delete.key();
            case ChangeEvent.DeleteItems delete ->
                RowKey.of(delete.id(), delete.fragmentIndex(), null);
            default ->
                throw new IllegalArgumentException(
                    "a prepared transaction has the event " + change);
          };
      if (!id.equals(key.id())) {
        throw writer.createRefusal(
            "a trigger or a cascade of its database writes mapped rows of other documents");
      }
      boolean isHidden =
          change instanceof ChangeEvent.DeleteItems
              ? hiddenKeys.stream()
                  .anyMatch(hidden -> hidden.fragmentIndex() == key.fragmentIndex())
              : lockedRows.contains(key) && !visibleKeys.contains(key);
      if (isHidden) {
        throw writer.createRefusal(
            "a trigger or a cascade of its database writes rows outside the source's view");
      }
      hasUnlockedRow |= !lockedRows.contains(key);
    }
    if (hasUnlockedRow) {
      writer.recordEffects();
      throw writer.createOverloaded(
          "a trigger of its database writes further rows of the document, which the next attempt locks");
    }
  }

  /**
   * A transaction that {@link #prepare} has refused is rolled back too: no one else knows of it.
   */
  @Override
  public void close() {
    if (connection != null) {
      writer.rollBack(takeConnection(), xaId);
    }
  }
}

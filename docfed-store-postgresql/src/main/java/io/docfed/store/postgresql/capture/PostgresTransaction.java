package io.docfed.store.postgresql.capture;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.RowKey;
import io.docfed.model.change.RowSelection;
import io.docfed.model.change.UnmappedData;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.source.capture.LedgerEntry;
import io.docfed.source.capture.OwnerWriter;
import io.docfed.store.postgresql.DerivedValues;
import io.docfed.store.postgresql.MappedDatabase;
import io.docfed.store.postgresql.MovedTimes;
import io.docfed.store.postgresql.table.HeaderJoin;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An amendment's transaction. {@link WriteObserver} finds what its triggers write. */
final class PostgresTransaction implements OwnerWriter.Transaction {
  private final PostgresOwnerWriter writer;
  private final MappedDatabase database;
  private final PostgresOwnerWriter.Binding binding;
  private final DocumentId id;
  private final List<RowStatements> tables;
  private final List<DocumentChange> moveRemovals = new ArrayList<>();
  private final List<RowChange> writtenRows = new ArrayList<>();
  private @Nullable Connection connection;
  private boolean isExistingDocument;
  private boolean hasEnded;

  /** The connection is in a transaction, and goes back to the writer at the end. */
  PostgresTransaction(
      PostgresOwnerWriter writer,
      Connection connection,
      PostgresOwnerWriter.Binding binding,
      DocumentId id) {
    this.writer = writer;
    this.connection = connection;
    this.binding = binding;
    this.id = id;
    database = writer.getDatabase();
    tables = binding.tables().stream().map(table -> new RowStatements(table, id)).toList();
  }

  @CanIgnoreReturnValue
  private <T> T call(ControlConnection.Work<T> work) {
    if (connection == null) {
      throw database.createUnreachable("the amendment's transaction has expired");
    }
    try {
      return work.run(connection);
    } catch (SQLException e) {
      throw writer.translateError(e);
    }
  }

  @Override
  public SortedMap<RowKey, Row> lockRows(RowSelection selection) {
    SortedMap<RowKey, Row> rows = new TreeMap<>();
    for (RowStatements table : tables) {
      for (Row row : call(session -> table.lockRows(session, selection))) {
        RowKey key =
            RowKey.of(id, table.getFragmentIndex(), table.table().isHeader() ? null : row.getKey());
        // A column's own equality may match further keys, such as those in another letter case.
        if (selection.contains(key)) {
          rows.put(key, row);
        }
      }
    }
    if (rows.size() > RowSelection.MAX_ROW_COUNT) {
      throw RowSelection.createLimitError();
    }
    return rows;
  }

  /** Returns one statement for each row. */
  private List<Sql> listWrites(List<RowChange> changes) {
    Map<Integer, RowStatements> tablesByFragment =
        Maps.uniqueIndex(tables, RowStatements::getFragmentIndex);
    return OwnerWriter.orderWrites(changes).stream()
        .map(
            change ->
                Objects.requireNonNull(tablesByFragment.get(change.fragmentIndex()))
                    .formatWrite(change))
        .toList();
  }

  @Override
  public void addMovedRows(DocumentChange removal) {
    moveRemovals.add(removal);
  }

  @Override
  public void markExistingDocument() {
    isExistingDocument = true;
  }

  @Override
  public boolean tryWriteRows(List<RowChange> changes) {
    return call(
        session -> {
          for (RowStatements table : tables) {
            table.checkExactValues(session, changes);
          }
          WriteObserver observer = new WriteObserver(session, selectBatchState(changes), tables);
          writeRows(session, changes, observer::writeInBatches);
          return observer.keepUnlessOtherRowsChanged();
        });
  }

  /**
   * Returns the write count plus a hash of each surrogate key of an updated header. A trigger that
   * changes one gives the document other items, without writing them.
   */
  private Sql selectBatchState(List<RowChange> changes) {
    List<Sql> terms = Lists.newArrayList(Sql.of("({})", binding.writeCountQuery()));
    boolean updatesHeader =
        changes.stream()
            .anyMatch(
                change ->
                    change.fragmentIndex() == Schema.HEADER_INDEX
                        && change.before() != null
                        && change.after() != null);
    for (MappedTable table : binding.tables()) {
      HeaderJoin join = table.getJoin();
      if (updatesHeader && join != null) {
        terms.add(Sql.of("coalesce(hashtext({}::text), 0)", join.selectReference(id)));
      }
    }
    return Sql.of("SELECT {}", Sql.join(" + ", terms));
  }

  @Override
  public void writeRowsWithEffects(List<RowChange> changes) {
    call(
        session -> {
          WriteObserver observer = new WriteObserver(session, binding.writeCountQuery(), tables);
          writeRows(
              session,
              new DerivedValues(session, binding.tables().getFirst(), id, this::listWrites)
                  .resetLiveValues(changes, isExistingDocument, this::createRefusal),
              (writes, isLast) -> observer.writeOneByOne(writes, isLast, this::createRefusal));
          return true;
        });
  }

  private interface StatementRunner {
    void runStatements(List<Sql> writes, boolean isLast) throws SQLException;
  }

  /**
   * Deletes the rows that move to another source first, so that their effects can be told apart.
   */
  private void writeRows(Connection session, List<RowChange> changes, StatementRunner runner)
      throws SQLException {
    writtenRows.addAll(changes);
    DocumentChange remaining =
        database
            .createMoveGuard(moveRemovals)
            .deleteMovedRows(
                session,
                binding.tables(),
                new DocumentChange(id, changes),
                moved -> () -> runner.runStatements(listWrites(moved.rows()), false),
                message ->
                    () -> {
                      throw createRefusal(message);
                    });
    List<Sql> writes = new ArrayList<>(listWrites(remaining.rows()));
    writes.addAll(listWrites(MovedTimes.listUpdates(session, binding.tables(), changes)));
    runner.runStatements(writes, true);
  }

  /** A rollback does not undo this, so a preview omits it. */
  private void advanceSequences(Connection session) throws SQLException {
    for (Sql statement :
        binding
            .sequences()
            .listAdvances(
                List.of(new DocumentChange(id, writtenRows)),
                isExistingDocument ? Set.of(id) : Set.of(),
                (table, _) -> new RowStatements(table, id).formatDocumentRows())) {
      statement.execute(session);
    }
  }

  private DocfedException createRefusal(String reason) {
    return new DocfedException(
        ErrorCode.INVALID_REQUEST,
        "source %s refuses the data: %s".formatted(database.getSource(), reason));
  }

  @Override
  public List<UnmappedData> listAffectedData(DocumentChange change) {
    return call(
        session -> {
          Sql.of("SAVEPOINT dry_run").execute(session);
          List<UnmappedData> affected =
              database.listAffectedData(
                  session, binding.tables(), change, written -> listWrites(written.rows()));
          Sql.of("ROLLBACK TO dry_run").execute(session);
          return affected;
        });
  }

  @Override
  public boolean tryUpdateLedger(List<LedgerEntry> removed, List<LedgerEntry> added) {
    return call(session -> writer.getLedger().tryUpdate(session, removed, added));
  }

  @Override
  public void commit() {
    call(
        session -> {
          advanceSequences(session);
          Sql.of("COMMIT").execute(session);
          return true;
        });
    hasEnded = true;
  }

  @Override
  public void prepare(String name) {
    call(
        session -> {
          advanceSequences(session);
          try (Statement statement = session.createStatement()) {
            statement.execute(
                "SELECT pg_logical_emit_message(true, %s, %s); PREPARE TRANSACTION %s"
                    .formatted(
                        Sql.quoteLiteral(PgOutputDecoder.BARRIER_PREFIX),
                        Sql.quoteLiteral(name),
                        writer.quoteName(name)));
            hasEnded = true;
            // A cancelled wait for a synchronous standby only warns.
            for (SQLWarning warning = statement.getWarnings();
                warning != null;
                warning = warning.getNextWarning()) {
              if (!String.valueOf(warning.getSQLState()).startsWith("00")) {
                throw database.createUnreachable(
                    "the prepared transaction may not be durable: " + warning.getMessage());
              }
            }
          } catch (SQLException e) {
            if (PostgresOwnerWriter.FEATURE_NOT_SUPPORTED.equals(e.getSQLState())) {
              throw createRefusal(
                  "a trigger of its database has used NOTIFY or a temporary table, which prevents PREPARE TRANSACTION");
            }
            throw e;
          }
          return true;
        });
  }

  @Override
  public void close() {
    if (connection != null) {
      writer.endTransaction(connection, !hasEnded);
      connection = null;
    }
  }
}

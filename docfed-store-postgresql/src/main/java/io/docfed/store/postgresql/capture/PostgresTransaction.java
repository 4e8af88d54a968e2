package io.docfed.store.postgresql.capture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.MapDifference;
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
import io.docfed.model.value.Row;
import io.docfed.source.capture.LedgerEntry;
import io.docfed.source.capture.OwnerWriter;
import io.docfed.store.postgresql.MappedDatabase;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An amendment's transaction. The catalog cannot tell what a trigger does, so it compares the
 * session's counters of written rows with the rows that it has written itself.
 */
final class PostgresTransaction implements OwnerWriter.Transaction {
  private static final int STATEMENTS_PER_ROUND_TRIP = 256;
  private static final Sql CHECK_CONSTRAINTS = Sql.of("SET CONSTRAINTS ALL IMMEDIATE");

  /** Where a version of a row is stored. */
  private record TupleId(String tableId, String position) {}

  private final PostgresOwnerWriter writer;
  private final MappedDatabase database;
  private final PostgresOwnerWriter.Binding binding;
  private final DocumentId id;
  private final List<RowStatements> tables;
  private @Nullable Connection connection;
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
  public boolean tryWriteRows(List<RowChange> changes) {
    List<Sql> statements =
        new ArrayList<>(List.of(Sql.of("SAVEPOINT amendment"), binding.writeCountQuery()));
    statements.addAll(listWrites(changes));
    statements.addAll(List.of(CHECK_CONSTRAINTS, binding.writeCountQuery()));
    List<Long> results = call(session -> executeAll(session, statements));
    List<Long> rowCounts = results.subList(2, results.size() - 2);
    if (results.getLast() - results.get(1) == rowCounts.size()
        && rowCounts.stream().allMatch(count -> count == 1)) {
      return true;
    }
    call(session -> executeAll(session, List.of(Sql.of("ROLLBACK TO amendment"))));
    return false;
  }

  /**
   * Returns, for each statement, the number of changed rows, or the number that it has selected.
   */
  private static List<Long> executeAll(Connection session, List<Sql> statements)
      throws SQLException {
    List<Long> results = new ArrayList<>();
    for (List<Sql> part : Lists.partition(statements, STATEMENTS_PER_ROUND_TRIP)) {
      try (PreparedStatement statement = Sql.join("; ", part).prepare(session)) {
        boolean hasRows = statement.execute();
        for (int remaining = part.size(); remaining > 0; remaining--) {
          results.add(
              hasRows
                  ? Sql.readRows(statement.getResultSet(), row -> row.getLong(1)).getFirst()
                  : statement.getLargeUpdateCount());
          hasRows = statement.getMoreResults();
        }
      }
    }
    return results;
  }

  /**
   * After each statement, every counted write must show as a new or missing tuple of the document.
   */
  @Override
  public void writeRowsWithEffects(List<RowChange> changes) {
    List<Sql> writes = listWrites(changes);
    call(
        session -> {
          Map<String, TupleId> before = readTupleIds(session);
          for (Sql statement : Iterables.concat(writes, List.of(CHECK_CONSTRAINTS))) {
            List<Long> results =
                executeAll(
                    session,
                    List.of(binding.writeCountQuery(), statement, binding.writeCountQuery()));
            Map<String, TupleId> after = readTupleIds(session);
            if (!statement.equals(CHECK_CONSTRAINTS) && results.get(1) != 1) {
              throw createRefusal("a trigger or a rule of its database skips a write");
            }
            if (results.getLast() - results.getFirst() != countWrites(before, after)) {
              throw createRefusal(
                  "a trigger or a cascade of its database writes mapped rows of other documents, or one row twice");
            }
            before = after;
          }
          return true;
        });
  }

  private Map<String, TupleId> readTupleIds(Connection session) throws SQLException {
    Map<String, TupleId> tupleIds = new HashMap<>();
    Sql.join(" UNION ALL ", Lists.transform(tables, RowStatements::selectTupleIds))
        .queryRows(
            session,
            row -> Map.entry(row.getString(1), new TupleId(row.getString(2), row.getString(3))))
        .forEach(entry -> tupleIds.put(entry.getKey(), entry.getValue()));
    return tupleIds;
  }

  /** A row that changes its partition is deleted and inserted. */
  private static long countWrites(Map<String, TupleId> before, Map<String, TupleId> after) {
    MapDifference<String, TupleId> difference = Maps.difference(before, after);
    return difference.entriesOnlyOnLeft().size()
        + (long) difference.entriesOnlyOnRight().size()
        + difference.entriesDiffering().values().stream()
            .mapToLong(
                pair -> pair.leftValue().tableId().equals(pair.rightValue().tableId()) ? 1 : 2)
            .sum();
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
    call(session -> executeAll(session, List.of(Sql.of("COMMIT"))));
    hasEnded = true;
  }

  @Override
  public void prepare(String name) {
    call(
        session -> {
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

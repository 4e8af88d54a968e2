package io.docfed.store.postgresql.capture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import io.docfed.model.DocfedException;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Runs the statements of one write, each of which names one row. The catalog cannot tell what a
 * trigger does, so it compares the session's counters of written mapped rows with those statements.
 */
final class WriteObserver {
  private static final int STATEMENTS_PER_ROUND_TRIP = 256;
  private static final Sql CHECK_CONSTRAINTS = Sql.of("SET CONSTRAINTS ALL IMMEDIATE");

  /** Where a version of a row is stored. */
  private record TupleId(String tableId, String position) {}

  private final Connection session;
  private final Sql writeCountQuery;
  private final List<RowStatements> tables;
  private boolean hasStarted;

  /** What writeCountQuery returns if the writes so far have had no unknown effect. */
  private long expectedWriteCount;

  private boolean hasOtherChanges;
  private Map<String, TupleId> tupleIds = Map.of();

  WriteObserver(Connection session, Sql writeCountQuery, List<RowStatements> tables) {
    this.session = session;
    this.writeCountQuery = writeCountQuery;
    this.tables = tables;
  }

  /** The last call also checks the deferred constraints. */
  void writeInBatches(List<Sql> writes, boolean isLast) throws SQLException {
    List<Sql> statements = new ArrayList<>();
    if (!hasStarted) {
      statements.addAll(List.of(Sql.of("SAVEPOINT amendment"), writeCountQuery));
    }
    int firstIndex = statements.size();
    statements.addAll(writes);
    if (isLast) {
      statements.addAll(List.of(CHECK_CONSTRAINTS, writeCountQuery));
    }
    List<Long> results = executeAll(statements);
    expectedWriteCount = (hasStarted ? expectedWriteCount : results.get(1)) + writes.size();
    hasStarted = true;
    hasOtherChanges |=
        (isLast && results.getLast() != expectedWriteCount)
            || results.subList(firstIndex, firstIndex + writes.size()).stream()
                .anyMatch(rowCount -> rowCount != 1);
  }

  /**
   * Returns false after undoing {@link #writeInBatches}, unless it has changed exactly its rows.
   */
  boolean keepUnlessOtherRowsChanged() throws SQLException {
    if (hasOtherChanges) {
      Sql.of("ROLLBACK TO amendment").execute(session);
    }
    return !hasOtherChanges;
  }

  /**
   * After each statement, every counted write must show as a new or missing tuple among the
   * document's rows within the view. The last call also checks the deferred constraints.
   */
  void writeOneByOne(
      List<Sql> writes, boolean isLast, Function<String, DocfedException> refusalFactory)
      throws SQLException {
    if (!hasStarted) {
      hasStarted = true;
      tupleIds = readTupleIds();
      expectedWriteCount = writeCountQuery.queryLong(session);
    }
    for (Sql statement :
        Iterables.concat(writes, isLast ? List.of(CHECK_CONSTRAINTS) : List.of())) {
      List<Long> results = executeAll(List.of(statement, writeCountQuery));
      // A cascade of an earlier delete may have removed a row. The caller reads the rows back.
      if (results.getFirst() != 1
          && !statement.equals(CHECK_CONSTRAINTS)
          && !RowStatements.isDelete(statement)) {
        throw refusalFactory.apply("a trigger or a rule of its database skips a write");
      }
      Map<String, TupleId> earlierIds = tupleIds;
      tupleIds = readTupleIds();
      expectedWriteCount += countWrites(earlierIds, tupleIds);
      if (results.getLast() != expectedWriteCount) {
        throw refusalFactory.apply(
            "a trigger or a cascade of its database writes mapped rows of other documents, of other sources or outside its view, or one row twice");
      }
    }
  }

  /**
   * Returns, for each statement, the number of changed rows, or the number that it has selected.
   */
  private List<Long> executeAll(List<Sql> statements) throws SQLException {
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

  private Map<String, TupleId> readTupleIds() throws SQLException {
    Map<String, TupleId> idsByRowName = new HashMap<>();
    Sql.join(" UNION ALL ", Lists.transform(tables, RowStatements::selectTupleIds))
        .queryRows(
            session,
            row -> Map.entry(row.getString(1), new TupleId(row.getString(2), row.getString(3))))
        .forEach(entry -> idsByRowName.put(entry.getKey(), entry.getValue()));
    return idsByRowName;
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
}

package io.docfed.store.postgresql;

import static com.google.common.base.Verify.verify;

import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.mapping.IdMapping;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import io.docfed.store.postgresql.table.SqlField;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Answers a fetch with one statement that returns the rows of all blocks in order, and a second one
 * that counts rows if a block is truncated.
 *
 * <p>A small result comes in one round trip. A large one comes through a cursor, which is closed
 * once the result is full. The driver buffers rows of any size, so the server omits the texts that
 * cannot fit the result. For one use.
 */
final class FetchQuery {
  private static final int MAX_ROWS_WITHOUT_CURSOR = 4096;
  private static final int CURSOR_ROW_COUNT = 1024;
  private static final int FIRST_VALUE_INDEX = 2;
  private static final int NO_BLOCK = Integer.MAX_VALUE;

  private final ReadScope scope;
  private final Subquery.Fetch fetch;
  private final IdMapping idMapping;

  /** The external ids. */
  private final IdList ids;

  private final List<RowProjection> projections;
  private final Sql idRelation;

  /** By value column of the statement, whether it counts towards the limit of text bytes. */
  private final List<Boolean> isTextByColumn;

  private final boolean hasTexts;

  /**
   * By block, which is a document's index times the projection count, plus a projection's index.
   */
  private int @Nullable [] totalCounts;

  /** Null while the result of {@link #prepareSmallFetch} is read, which then may lack counts. */
  private @Nullable Connection connection;

  private boolean lacksCounts;
  private int nextBlock;
  private int readRowCount;

  FetchQuery(ReadScope scope, Subquery.Fetch fetch) {
    this.scope = scope;
    this.fetch = fetch;
    idMapping = scope.tables().getFirst().getMapping().ids();
    ids = idMapping.toExternalIds(fetch.ids().subtract(scope.options().excludedIds()));
    projections = fetch.projections();
    isTextByColumn =
        projections.stream()
            .flatMap(
                projection ->
                    projection.fields().stream()
                        .map(
                            field ->
                                scope
                                    .getTable(projection.getFragment())
                                    .getField(field)
                                    .isUnboundedText()))
            .toList();
    hasTexts = isTextByColumn.contains(true);
    idRelation =
        Sql.of(
            "unnest({}) WITH ORDINALITY t(id, n)",
            scope.tables().getFirst().getIdentity().bindHiddenIds(ids));
  }

  /** Returns null if the result is empty, a continuation, or likely to be large. */
  @Nullable ReadStatement<FetchResult> prepareSmallFetch() {
    int blockCount = ids.size() * projections.size();
    if (fetch.afterKey() != null || blockCount == 0 || blockCount >= MAX_ROWS_WITHOUT_CURSOR / 2) {
      return null;
    }
    return new ReadStatement<>(
        Sql.of("{} LIMIT {}", selectResult(), MAX_ROWS_WITHOUT_CURSOR),
        true,
        ReadStatement.classifySize(ids.size()),
        rows -> {
          FetchResult result = readResult(rows);
          return readRowCount < MAX_ROWS_WITHOUT_CURSOR && !lacksCounts
              ? Optional.of(result)
              : Optional.empty();
        });
  }

  FetchResult run(Connection connection) throws SQLException {
    if (ids.isEmpty() || projections.isEmpty()) {
      return new FetchResult.Builder(fetch).build();
    }
    this.connection = connection;
    // The driver uses a cursor only in a transaction, which the pool rolls back.
    connection.setAutoCommit(false);
    try (PreparedStatement statement = selectResult().prepare(connection)) {
      statement.setFetchSize(CURSOR_ROW_COUNT);
      try (ResultSet rows = statement.executeQuery()) {
        return readResult(rows);
      }
    }
  }

  /**
   * Selects the block and the values of each row. If there are texts, a last column tells whether
   * the row has them. They are NULL in a row beyond maxRows, and once the result must be full.
   */
  private Sql selectResult() {
    if (!hasTexts) {
      return selectBlocks(this::selectRows);
    }
    StringJoiner names = new StringJoiner(", ");
    StringJoiner values = new StringJoiner(", ");
    StringJoiner textBytes = new StringJoiner(" + ");
    for (int i = 0; i < isTextByColumn.size(); i++) {
      String name = "v" + i;
      names.add(name);
      values.add(isTextByColumn.get(i) ? "CASE WHEN has_texts THEN " + name + " END" : name);
      if (isTextByColumn.get(i)) {
        textBytes.add("coalesce(octet_length(" + name + "), 0)");
      }
    }
    return Sql.of(
        "SELECT block, {}, has_texts FROM (SELECT *, is_needed AND coalesce(sum({}) FILTER (WHERE is_needed)"
            + " OVER (ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING), 0) <= {} AS has_texts"
            + " FROM ({}) f(block, {}, is_needed)) f",
        values.toString(),
        textBytes.toString(),
        Sql.bindLong(fetch.maxBytes()),
        selectBlocks(this::selectFlaggedRows),
        names.toString());
  }

  /** Adds a column that is false in the row beyond maxRows. */
  private Sql selectFlaggedRows(int projectionIndex) {
    RowProjection projection = projections.get(projectionIndex);
    return Sql.of(
        "(SELECT p.*, {} <= {} FROM {} p)",
        projection.getFragment().isHeader() ? "1" : "row_number() OVER (ROWS UNBOUNDED PRECEDING)",
        Sql.bindLong(projection.maxRows()),
        selectRows(projectionIndex));
  }

  /**
   * A lateral subquery with a limit or an aggregate is a nested loop, which keeps the order. All
   * conditions belong inside it, because another join out here could reorder the rows.
   */
  private Sql selectBlocks(IntFunction<Sql> selectProjection) {
    return Sql.of(
        "SELECT b.* FROM {}, LATERAL ({}) b",
        idRelation,
        Sql.join(
            " UNION ALL ",
            IntStream.range(0, projections.size()).mapToObj(selectProjection).toList()));
  }

  /** Each projection has columns of its own, which are null in the rows of the others. */
  private Sql selectRows(int projectionIndex) {
    StringBuilder values = new StringBuilder();
    for (int i = 0; i < projections.size(); i++) {
      MappedTable table = scope.getTable(projections.get(i).getFragment());
      for (Field field : projections.get(i).fields()) {
        SqlField column = table.getField(field);
        values
            .append(", ")
            .append(
                column.formatResult(
                    i == projectionIndex
                        ? column.getValue("r")
                        : "NULL::" + column.getValueType()));
      }
    }
    RowProjection projection = projections.get(projectionIndex);
    MappedTable table = scope.getTable(projection.getFragment());
    // One row beyond the limit shows that more remain.
    return Sql.of(
        "(SELECT {}{} {} {})",
        formatBlock(projectionIndex),
        values,
        selectMatches(projection),
        table.isHeader()
            ? "LIMIT 2"
            : Sql.of(
                "ORDER BY {} LIMIT (SELECT {})",
                table.getField(projection.getFragment().getKeyField()).getSortKey("r"),
                Sql.bindLong(projection.maxRows() + 1L)));
  }

  private String formatBlock(int projectionIndex) {
    return "(t.n - 1) * " + projections.size() + " + " + projectionIndex;
  }

  private Sql selectMatches(RowProjection projection) {
    Sql rows = Sql.and(scope.selectRows(projection.atom(), "t.id"), scope.matchVisible("t.id"));
    Object afterKey = fetch.afterKey();
    if (afterKey == null) {
      return rows;
    }
    DocumentId nextKey = DocumentId.fromStoredValue(afterKey).getSuccessor();
    SqlField key =
        scope.getTable(projection.getFragment()).getField(projection.getFragment().getKeyField());
    return Sql.and(
        rows, nextKey == null ? Sql.FALSE : key.matchRange("r", nextKey.getStoredValue(), null));
  }

  private FetchResult readResult(ResultSet rows) throws SQLException {
    advance(rows);
    FetchResult.Builder result = new FetchResult.Builder(fetch, 8192);
    for (int document = 0;
        document < ids.size() && nextBlock != NO_BLOCK && !lacksCounts;
        document++) {
      int firstBlock = document * projections.size();
      if (result.isFull() || nextBlock < firstBlock + projections.size()) {
        readDocument(rows, document, result);
      }
    }
    return result.build();
  }

  private void readDocument(ResultSet rows, int document, FetchResult.Builder result)
      throws SQLException {
    int block = document * projections.size();
    if (result.isFull()
        && Arrays.stream(countRows(), block, block + projections.size()).sum() == 0) {
      return;
    }
    result.addDocument(idMapping.toGlobalId(ids.get(document)));
    int firstIndex = FIRST_VALUE_INDEX;
    for (RowProjection projection : projections) {
      if (result.isFull()) {
        result.endBlock(0, countRows()[block]);
      } else {
        readBlock(rows, block, firstIndex, result);
      }
      firstIndex += projection.fields().size();
      block++;
    }
  }

  private void readBlock(ResultSet rows, int block, int firstIndex, FetchResult.Builder result)
      throws SQLException {
    RowProjection projection = projections.get(block % projections.size());
    MappedTable table = scope.getTable(projection.getFragment());
    int rowCount = 0;
    while (nextBlock == block && rowCount < projection.maxRows() && !result.isFull()) {
      verify(
          !hasTexts || rows.getBoolean(FIRST_VALUE_INDEX + isTextByColumn.size()),
          "a row of block %s lacks its texts",
          block);
      table.encodeRow(projection.fields(), rows, firstIndex, result.getData());
      rowCount++;
      advance(rows);
    }
    int totalCount = rowCount;
    if (nextBlock == block) {
      totalCount = Math.max(rowCount + 1, fetch.afterKey() == null ? countRows()[block] : 0);
      if (!result.isFull()) {
        advance(rows);
      }
    }
    if (table.isHeader() && totalCount > 1) {
      throw table.createDuplicateError(ids.get(block / projections.size()));
    }
    result.endBlock(rowCount, totalCount);
  }

  private void advance(ResultSet rows) throws SQLException {
    int block = nextBlock;
    nextBlock = rows.next() ? rows.getInt(1) : NO_BLOCK;
    verify(nextBlock >= block, "block %s follows block %s", nextBlock, block);
    if (nextBlock != NO_BLOCK && ++readRowCount % CURSOR_ROW_COUNT == 0) {
      scope.options().deadline().check();
    }
  }

  private int[] countRows() throws SQLException {
    if (totalCounts == null) {
      int[] counts = new int[ids.size() * projections.size()];
      if (connection == null) {
        lacksCounts = true;
        return counts;
      }
      selectBlocks(
              index ->
                  Sql.of(
                      "(SELECT {}, count(*) {})",
                      formatBlock(index),
                      selectMatches(projections.get(index))))
          .queryRows(connection, row -> new int[] {row.getInt(1), row.getInt(2)})
          .forEach(row -> counts[row[0]] = row[1]);
      totalCounts = counts;
    }
    return totalCounts;
  }
}

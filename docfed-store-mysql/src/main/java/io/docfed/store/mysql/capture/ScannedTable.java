package io.docfed.store.mysql.capture;

import static java.util.Objects.requireNonNull;

import io.docfed.model.change.RowKey;
import io.docfed.source.capture.CapturedRow;
import io.docfed.source.capture.TableScan;
import io.docfed.store.mysql.ControlConnection;
import io.docfed.store.mysql.MappedTable;
import io.docfed.store.mysql.catalog.Column;
import io.docfed.store.mysql.catalog.Table;
import io.docfed.store.mysql.protocol.MysqlConnection;
import io.docfed.store.mysql.protocol.ResultRow;
import io.docfed.store.mysql.protocol.ServerException;
import io.docfed.store.mysql.protocol.SqlText;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a table in ranges of a unique index. Each range is one statement that takes no row lock.
 */
final class ScannedTable implements TableScan.Table<ControlConnection> {
  private static final int RANGE_ROW_COUNT = 20_000;

  /** The owner has rebuilt the table since the statement's snapshot. */
  private static final int DEFINITION_CHANGED_ERROR = 1412;

  private final MappedTable table;
  private final Table.Index index;
  private final List<Column> keyColumns;

  private ScannedTable(MappedTable table) {
    this.table = table;
    index = table.findScanIndex().orElseThrow();
    keyColumns = index.columnNames().stream().map(table.definition()::getColumn).toList();
  }

  static TableScan<ControlConnection> createScan(
      ControlConnection control,
      Supplier<ControlConnection> connectionFactory,
      List<MappedTable> tables) {
    return new TableScan<>(
        control,
        connectionFactory,
        opened -> opened.close(),
        tables.stream().map(ScannedTable::new).toList());
  }

  /** The server cannot sample rows, so only a range of numbers is split, evenly. */
  @Override
  public List<String> sampleBounds(ControlConnection control, int maxCount) {
    Column column = keyColumns.getFirst();
    if (!column.type().isExactNumber()) {
      return List.of();
    }
    String query =
        "SELECT min(%1$s) + 0, max(%1$s) + 0, (%2$s) FROM %3$s"
            .formatted(
                column.getSqlName(),
                table.definition().name().formatStatusQuery("coalesce(max(data_length), 0)"),
                table.definition().name());
    List<ResultRow> rows =
        control.call(
            connection ->
                callUnlessBusy(connection, session -> session.queryRows(query), List.of()));
    if (rows.isEmpty() || rows.getFirst().getText(0).isEmpty()) {
      return List.of();
    }
    BigDecimal minimum = new BigDecimal(rows.getFirst().getText(0));
    int count = Math.clamp(rows.getFirst().getLong(2) / TableScan.MIN_PART_BYTES, 1, maxCount);
    BigDecimal step =
        new BigDecimal(rows.getFirst().getText(1))
            .subtract(minimum)
            .divide(BigDecimal.valueOf(count), RoundingMode.DOWN);
    return IntStream.range(1, count)
        .mapToObj(number -> minimum.add(step.multiply(BigDecimal.valueOf(number))).toPlainString())
        .toList();
  }

  private static <T> T callUnlessBusy(
      MysqlConnection connection, ControlConnection.Work<T> work, T busyResult) throws IOException {
    try {
      return work.run(connection);
    } catch (ServerException e) {
      if (!e.isLockConflict() && e.getNumber() != DEFINITION_CHANGED_ERROR) {
        throw e;
      }
      return busyResult;
    }
  }

  @Override
  public TableScan.Part<ControlConnection> createPart(
      @Nullable String lowerBound, @Nullable String upperBound) {
    String name = keyColumns.getFirst().getSqlName();
    return new RangeScan(
        (lowerBound == null ? "TRUE" : name + " > " + lowerBound)
            + (upperBound == null ? "" : " AND " + name + " <= " + upperBound));
  }

  private final class RangeScan implements TableScan.Part<ControlConnection> {
    private final String bounds;
    private @Nullable ResultRow lastRow;
    private boolean isFinished;

    RangeScan(String bounds) {
      this.bounds = bounds;
    }

    @Override
    public boolean readNextRange(
        ControlConnection control, BiConsumer<RowKey, CapturedRow> consumer) {
      isFinished =
          isFinished
              || control.call(
                  connection ->
                      callUnlessBusy(
                          connection,
                          session -> readRows(session, consumer) < RANGE_ROW_COUNT,
                          false));
      return isFinished;
    }

    private long readRows(MysqlConnection connection, BiConsumer<RowKey, CapturedRow> consumer)
        throws IOException {
      return connection
          .execute(
              "%s FORCE INDEX (%s) WHERE %s AND (%s) ORDER BY %s LIMIT %d"
                  .formatted(
                      table.formatSelect(),
                      SqlText.quoteName(index.name()),
                      bounds,
                      matchLaterRows(),
                      SqlText.joinNames(index.columnNames()),
                      RANGE_ROW_COUNT),
              row -> {
                table.deliverSelectedRow(row.cells(), consumer);
                lastRow = row;
              })
          .getFirst();
    }

    /** No index serves a comparison of row values. */
    private String matchLaterRows() {
      if (lastRow == null) {
        return "TRUE";
      }
      StringJoiner alternatives = new StringJoiner(" OR ");
      String equalPrefix = "";
      for (Column column : keyColumns) {
        String literal =
            column.quoteCell(requireNonNull(lastRow.cells()[table.columns().indexOf(column)]));
        alternatives.add(equalPrefix + column.getSqlName() + " > " + literal);
        equalPrefix += column.getSqlName() + " = " + literal + " AND ";
      }
      return alternatives.toString();
    }
  }
}

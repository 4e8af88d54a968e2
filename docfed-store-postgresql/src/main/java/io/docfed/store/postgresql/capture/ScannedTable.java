package io.docfed.store.postgresql.capture;

import com.google.common.collect.Lists;
import io.docfed.source.capture.TableScan;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Splits a table at sampled values of its key, and reads each part by a {@link RangeScan}. */
record ScannedTable(CapturedTable table) implements TableScan.Table<ControlConnection> {
  private static final long SAMPLE_BYTES = 4 << 20;

  static TableScan<ControlConnection> createScan(
      ControlConnection control,
      Supplier<ControlConnection> connectionFactory,
      List<CapturedTable> tables) {
    return new TableScan<>(
        control,
        connectionFactory,
        opened -> opened.close(),
        Lists.transform(tables, ScannedTable::new));
  }

  @Override
  public TableScan.Part<ControlConnection> createPart(
      @Nullable String lowerBound, @Nullable String upperBound) {
    RangeScan scan = new RangeScan(table, lowerBound, upperBound);
    return (control, consumer) ->
        control.call(connection -> scan.copyNextRange(connection, consumer));
  }

  @Override
  public List<String> sampleBounds(ControlConnection control, int maxCount) {
    return control.call(connection -> queryBounds(connection, maxCount));
  }

  private List<String> queryBounds(Connection connection, int maxCount) throws SQLException {
    try {
      long byteCount =
          Sql.of("SELECT sum(pg_relation_size(id)) FROM {}", table.selectDescendants())
              .queryLong(connection);
      int count = Math.clamp(byteCount / TableScan.MIN_PART_BYTES, 1, maxCount);
      return count == 1
          ? List.of()
          : Sql.of(
                  "SELECT bound::text FROM unnest((SELECT percentile_disc(ARRAY(SELECT n / {}::float8 FROM generate_series(1, {}) n)) WITHIN GROUP (ORDER BY t.{}) FROM {} t TABLESAMPLE SYSTEM ({}))) bound",
                  count,
                  count - 1,
                  Sql.quoteName(table.listScanKeyNames().getFirst()),
                  table.getQualifiedName(),
                  100.0 * SAMPLE_BYTES / byteCount)
              .queryStrings(connection);
    } catch (SQLException e) {
      if (RangeScan.LOCK_NOT_AVAILABLE.equals(e.getSQLState())) {
        return List.of();
      }
      throw e;
    }
  }
}

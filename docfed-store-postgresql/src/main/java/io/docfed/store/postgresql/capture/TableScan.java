package io.docfed.store.postgresql.capture;

import io.docfed.model.DocfedException;
import io.docfed.model.change.RowKey;
import io.docfed.source.capture.CapturedRow;
import io.docfed.source.capture.LoadTasks;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * Reads all mapped tables, one after the other. It splits a large one among several connections.
 */
final class TableScan implements AutoCloseable {
  private static final long MIN_PART_BYTES = 8 << 20;
  private static final long SAMPLE_BYTES = 4 << 20;

  /** The first is the caller's. */
  private final List<ControlConnection> connections = new ArrayList<>();

  private final Supplier<ControlConnection> connectionFactory;
  private final Deque<CapturedTable> remainingTables;
  private List<RangeScan> parts = List.of();

  /** The factory's connections must reach the same server as control. */
  TableScan(
      ControlConnection control,
      Supplier<ControlConnection> connectionFactory,
      List<CapturedTable> tables) {
    connections.add(control);
    this.connectionFactory = connectionFactory;
    remainingTables = new ArrayDeque<>(tables);
  }

  /** See {@link ChangeStream#scanNextRanges}. */
  boolean scanNextRanges(List<BiConsumer<RowKey, CapturedRow>> consumers) {
    if (parts.isEmpty()) {
      parts = splitTable(remainingTables.getFirst(), consumers.size());
    }
    List<Supplier<Boolean>> tasks = new ArrayList<>();
    for (RangeScan part : parts) {
      ControlConnection control = connections.get(tasks.size());
      BiConsumer<RowKey, CapturedRow> consumer = consumers.get(tasks.size());
      tasks.add(() -> control.call(connection -> part.copyNextRange(connection, consumer)));
    }
    if (!LoadTasks.callAll(LoadTasks.NEW_THREADS, tasks).contains(false)) {
      remainingTables.removeFirst();
      parts = List.of();
    }
    if (remainingTables.isEmpty()) {
      close();
    }
    return !remainingTables.isEmpty();
  }

  private List<RangeScan> splitTable(CapturedTable table, int maxCount) {
    List<String> bounds =
        maxCount == 1
            ? List.of()
            : connections.getFirst().call(connection -> sampleBounds(connection, table, maxCount));
    try {
      while (connections.size() <= bounds.size()) {
        connections.add(connectionFactory.get());
      }
    } catch (DocfedException _) {
      // The role or the server may allow no further connections.
      bounds = List.of();
    }
    List<RangeScan> scans = new ArrayList<>();
    for (int index = 0; index <= bounds.size(); index++) {
      scans.add(
          new RangeScan(
              table,
              index == 0 ? null : bounds.get(index - 1),
              index == bounds.size() ? null : bounds.get(index)));
    }
    return scans;
  }

  /**
   * Returns ascending values of the index's first column, with about equally many rows between
   * them.
   */
  private static List<String> sampleBounds(Connection connection, CapturedTable table, int maxCount)
      throws SQLException {
    try {
      long byteCount =
          Sql.of("SELECT sum(pg_relation_size(id)) FROM {}", table.selectDescendants())
              .queryLong(connection);
      int count = Math.clamp(byteCount / MIN_PART_BYTES, 1, maxCount);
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

  @Override
  public void close() {
    while (connections.size() > 1) {
      connections.removeLast().close();
    }
  }
}

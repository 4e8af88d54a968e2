package io.docfed.store.mysql.capture;

import io.docfed.model.change.RowKey;
import io.docfed.model.id.IdList;
import io.docfed.source.capture.CapturedRow;
import io.docfed.source.capture.TableReader;
import io.docfed.source.capture.TableScan;
import io.docfed.store.mysql.ControlConnection;
import io.docfed.store.mysql.MappedTable;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** Reads the mapped tables on a connection, which it closes. */
final class MysqlTableReader implements TableReader {
  private final ControlConnection control;
  private final List<MappedTable> tables;
  private final TableScan<ControlConnection> scan;

  /** See {@link TableScan} for the connectionFactory. */
  MysqlTableReader(
      ControlConnection control,
      Supplier<ControlConnection> connectionFactory,
      List<MappedTable> tables) {
    this.control = control;
    this.tables = tables;
    scan = ScannedTable.createScan(control, connectionFactory, tables);
  }

  @Override
  public boolean scanNextRange(BiConsumer<RowKey, CapturedRow> consumer) {
    return scanNextRanges(List.of(consumer));
  }

  boolean scanNextRanges(List<BiConsumer<RowKey, CapturedRow>> consumers) {
    return scan.scanNextRanges(consumers);
  }

  @Override
  public void readRows(int fragmentIndex, IdList ids, BiConsumer<RowKey, CapturedRow> consumer) {
    MappedTable table =
        tables.stream()
            .filter(candidate -> candidate.getFragmentIndex() == fragmentIndex)
            .findFirst()
            .orElseThrow();
    BiConsumer<RowKey, CapturedRow> filter =
        (key, row) -> {
          if (key.id() != null && ids.contains(key.id())) {
            consumer.accept(key, row);
          }
        };
    control.call(
        connection ->
            connection.execute(
                table.formatSelect() + " WHERE " + table.matchIds(ids),
                row -> table.deliverSelectedRow(row.cells(), filter)));
  }

  @Override
  public void close() {
    scan.close();
    control.close();
  }
}

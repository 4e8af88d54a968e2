package io.docfed.store.postgresql.capture;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.docfed.model.change.RowKey;
import io.docfed.source.capture.CapturedRow;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/**
 * Reads all mapped tables in ranges of a unique index. Each range is one transaction, so the scan
 * holds no lock and no snapshot for long.
 */
final class TableScan {
  private static final int RANGE_ROW_COUNT = 20_000;
  private static final String LOCK_NOT_AVAILABLE = "55P03";

  private final ControlConnection control;
  private final Deque<CapturedTable> remainingTables;
  private @Nullable String @Nullable [] lastRow;

  TableScan(ControlConnection control, List<CapturedTable> tables) {
    this.control = control;
    remainingTables = new ArrayDeque<>(tables);
  }

  /** Returns false after the last range. Reads nothing while the owner has locked the table. */
  boolean scanNextRange(BiConsumer<RowKey, CapturedRow> consumer) {
    CapturedTable table = remainingTables.getFirst();
    boolean isLastRange = control.call(connection -> copyRange(connection, table, consumer));
    if (isLastRange) {
      remainingTables.removeFirst();
      lastRow = null;
    }
    return !remainingTables.isEmpty();
  }

  private boolean copyRange(
      Connection connection, CapturedTable table, BiConsumer<RowKey, CapturedRow> consumer)
      throws SQLException {
    // COPY takes its snapshot before its locks, and a rewritten table is empty to an older
    // snapshot.
    Sql.of("BEGIN").execute(connection);
    boolean isLastRange = false;
    try {
      Sql.of("{} LIMIT 0", table.selectRows()).execute(connection);
      isLastRange = copyRows(connection, table, consumer) < RANGE_ROW_COUNT;
    } catch (SQLException e) {
      if (!LOCK_NOT_AVAILABLE.equals(e.getSQLState())) {
        throw e;
      }
    }
    Sql.of("ROLLBACK").execute(connection);
    return isLastRange;
  }

  /** Returns the number of rows. */
  private int copyRows(
      Connection connection, CapturedTable table, BiConsumer<RowKey, CapturedRow> consumer)
      throws SQLException {
    CopyOut copy = connection.unwrap(PGConnection.class).getCopyAPI().copyOut(formatCopy(table));
    int columnCount = table.listColumnNames().size();
    int rowCount = 0;
    for (byte[] line = copy.readFromCopy(); line != null; line = copy.readFromCopy()) {
      @Nullable String[] texts = parseLine(line, columnCount);
      table.deliverRow(texts, consumer);
      lastRow = texts;
      rowCount++;
    }
    return rowCount;
  }

  /** COPY takes no parameters. Unlike a query, it sends one row at a time. */
  private String formatCopy(CapturedTable table) {
    StringJoiner keys = new StringJoiner(", ");
    StringJoiner bounds = new StringJoiner(", ");
    for (String name : table.listScanKeyNames()) {
      keys.add("t." + Sql.quoteName(name));
      if (lastRow != null) {
        String text = requireNonNull(lastRow[table.listColumnNames().indexOf(name)]);
        bounds.add(Sql.quoteLiteral(text) + "::" + table.getColumn(name).sqlType());
      }
    }
    return "COPY (%s%s ORDER BY %s LIMIT %d) TO STDOUT"
        .formatted(
            table.selectRows().text(),
            lastRow == null ? "" : " WHERE (%s) > (%s)".formatted(keys, bounds),
            keys,
            RANGE_ROW_COUNT);
  }

  /** Parses a line of COPY's text format, and overwrites it. The server sends no octal escapes. */
  private static @Nullable String[] parseLine(byte[] line, int columnCount) {
    @Nullable String[] texts = new String[columnCount];
    int position = 0;
    for (int index = 0; index < columnCount; index++, position++) {
      int start = position;
      int end = position;
      boolean isNull = false;
      for (; line[position] != '\t' && line[position] != '\n'; position++) {
        byte value = line[position];
        if (value == '\\') {
          value = line[++position];
          isNull = value == 'N';
          int escapeIndex = "btnvfr".indexOf(value);
          value = escapeIndex < 0 ? value : (byte) ('\b' + escapeIndex);
        }
        line[end++] = value;
      }
      texts[index] = isNull ? null : new String(line, start, end - start, UTF_8);
    }
    return texts;
  }
}

package io.docfed.store.postgresql.capture;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.docfed.model.change.RowKey;
import io.docfed.source.capture.CapturedRow;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/**
 * Reads a part of one table in ranges of a unique index. Each range is one transaction, so the scan
 * holds no lock and no snapshot for long.
 */
final class RangeScan {
  static final String LOCK_NOT_AVAILABLE = "55P03";

  private static final int RANGE_ROW_COUNT = 20_000;

  private final CapturedTable table;
  private final @Nullable String lowerBound;
  private final @Nullable String upperBound;
  private @Nullable String @Nullable [] lastRow;
  private boolean isFinished;

  /** The index's first column is above lowerBound and at most upperBound. Null is no bound. */
  RangeScan(CapturedTable table, @Nullable String lowerBound, @Nullable String upperBound) {
    this.table = table;
    this.lowerBound = lowerBound;
    this.upperBound = upperBound;
  }

  /**
   * Returns whether the part has been read to its end. Reads nothing while the owner has locked the
   * table.
   */
  boolean copyNextRange(Connection connection, BiConsumer<RowKey, CapturedRow> consumer)
      throws SQLException {
    if (isFinished) {
      return true;
    }
    try {
      // COPY takes its snapshot before its locks, and a rewritten table is empty to an older one.
      Sql.of("BEGIN; {}; {} LIMIT 0", formatSearchPath(), table.selectRows()).execute(connection);
      isFinished = copyRows(connection, consumer) < RANGE_ROW_COUNT;
    } catch (SQLException e) {
      if (!LOCK_NOT_AVAILABLE.equals(e.getSQLState())) {
        throw e;
      }
    }
    Sql.of("ROLLBACK").execute(connection);
    return isFinished;
  }

  /**
   * ORDER BY uses the operators of a key's type, and the bounds must use the same. Off the search
   * path, those of citext would resolve to those of text.
   */
  private Sql formatSearchPath() {
    return Sql.of(
        "SELECT set_config('search_path', concat_ws(', ', nullif(current_setting('search_path'), ''), string_agg(DISTINCT typnamespace::regnamespace::text, ', ')), true)"
            + " FROM pg_type WHERE oid = ANY ({}) AND typnamespace <> 'pg_catalog'::regnamespace",
        Sql.bindArray(
            Lists.transform(table.listScanKeyNames(), name -> table.getColumn(name).sqlType()),
            "regtype"));
  }

  /** Returns the number of rows. */
  private int copyRows(Connection connection, BiConsumer<RowKey, CapturedRow> consumer)
      throws SQLException {
    CopyOut copy = connection.unwrap(PGConnection.class).getCopyAPI().copyOut(formatCopy());
    int columnCount = table.countSelectedColumns();
    int rowCount = 0;
    for (byte[] line = copy.readFromCopy(); line != null; line = copy.readFromCopy()) {
      @Nullable String[] texts = parseLine(line, columnCount);
      table.deliverSelectedRow(texts, consumer);
      lastRow = texts;
      rowCount++;
    }
    return rowCount;
  }

  /** COPY takes no parameters. Unlike a query, it sends one row at a time. */
  private String formatCopy() {
    List<String> names = table.listScanKeyNames();
    List<String> keys = Lists.transform(names, name -> "t." + Sql.quoteName(name));
    StringJoiner conditions = new StringJoiner(" AND ").add("TRUE");
    @Nullable String[] row = lastRow;
    if (row != null) {
      List<String> values =
          Lists.transform(
              names,
              name ->
                  formatValue(name, requireNonNull(row[table.listColumnNames().indexOf(name)])));
      conditions.add("(%s) > (%s)".formatted(String.join(", ", keys), String.join(", ", values)));
    } else if (lowerBound != null) {
      conditions.add(keys.getFirst() + " > " + formatValue(names.getFirst(), lowerBound));
    }
    if (upperBound != null) {
      conditions.add(keys.getFirst() + " <= " + formatValue(names.getFirst(), upperBound));
    }
    return "COPY (%s WHERE %s ORDER BY %s LIMIT %d) TO STDOUT"
        .formatted(table.selectRows().text(), conditions, String.join(", ", keys), RANGE_ROW_COUNT);
  }

  private String formatValue(String columnName, String text) {
    return Sql.quoteLiteral(text) + "::" + table.getColumn(columnName).sqlType();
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

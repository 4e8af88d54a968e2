package io.docfed.store.postgresql;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.docfed.model.change.UnmappedData;
import io.docfed.model.change.UnmappedData.Action;
import io.docfed.model.change.UnmappedData.ColumnDefault;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads the unmapped columns of some rows of one table, for {@link AffectedDataFinder}. */
final class UnmappedColumnReader {
  private final Connection connection;
  private final MappedTable table;
  private final List<UnmappedColumn> columns;

  UnmappedColumnReader(Connection connection, MappedTable table) throws SQLException {
    this.connection = connection;
    this.table = table;
    columns = UnmappedColumn.listAll(connection, List.of(table));
  }

  /**
   * Returns an entry for each column that has data in the rows {@code t} that satisfy the
   * condition.
   *
   * @param includesEmpty whether to add the columns without data, for their defaults
   */
  List<UnmappedData> listDeleted(Sql condition, boolean includesEmpty) throws SQLException {
    List<UnmappedData> deleted = new ArrayList<>();
    for (UnmappedColumn column : columns) {
      Sql defaultText = column.selectDefaultText();
      UnmappedData data =
          Sql.of(
                  "SELECT count(*), CASE WHEN bool_or({} IS DISTINCT FROM {}) IS NOT TRUE THEN {} END FROM {} t WHERE {}",
                  column.selectText(),
                  defaultText,
                  defaultText,
                  column.tableName(),
                  Sql.and(condition, column.matchData()))
              .queryRows(connection, row -> createDeleted(column, row.getLong(1), row.getString(2)))
              .getFirst();
      if (includesEmpty || data.rowCount() > 0) {
        deleted.add(data);
      }
    }
    return deleted;
  }

  private UnmappedData createDeleted(
      UnmappedColumn column, long rowCount, @Nullable String defaultText) {
    int fragmentIndex = table.getMapping().getFragment().index();
    return new UnmappedData(
        column.tableName(),
        column.name(),
        Action.DELETE,
        rowCount,
        defaultText == null ? null : new ColumnDefault(fragmentIndex, column.name(), defaultText));
  }

  /** Returns a hash of each non-null value in the rows {@code t}, by column and the row's key. */
  Table<UnmappedColumn, String, Long> hashValues(Sql condition) throws SQLException {
    Table<UnmappedColumn, String, Long> hashes = HashBasedTable.create();
    for (UnmappedColumn column : columns) {
      Sql.of(
              "SELECT ({})::text, hashtextextended({}, 0) FROM {} t WHERE {} AND {} IS NOT NULL",
              table.listKeyColumns().getLast().getValue("t"),
              column.selectText(),
              column.tableName(),
              condition,
              column.selectText())
          .queryRows(connection, row -> Map.entry(row.getString(1), row.getLong(2)))
          .forEach(entry -> hashes.put(column, entry.getKey(), entry.getValue()));
    }
    return hashes;
  }

  /** Returns the values of an earlier {@link #hashValues} that have been replaced since. */
  List<UnmappedData> listUpdated(Sql condition, Table<UnmappedColumn, String, Long> earlier)
      throws SQLException {
    Table<UnmappedColumn, String, Long> current = hashValues(condition);
    // The write itself refuses a delete of a mapped row that its change does not name.
    Set<String> remainingKeys =
        earlier.isEmpty()
            ? Set.of()
            : Set.copyOf(
                Sql.of(
                        "SELECT ({})::text FROM {} t WHERE {}",
                        table.listKeyColumns().getLast().getValue("t"),
                        table.getSqlName(),
                        condition)
                    .queryStrings(connection));
    List<UnmappedData> updated = new ArrayList<>();
    for (UnmappedColumn column : columns) {
      long rowCount =
          earlier.row(column).entrySet().stream()
              .filter(hash -> remainingKeys.contains(hash.getKey()))
              .filter(hash -> !hash.getValue().equals(current.get(column, hash.getKey())))
              .count();
      if (rowCount > 0) {
        updated.add(new UnmappedData(column.tableName(), column.name(), Action.UPDATE, rowCount));
      }
    }
    return updated;
  }
}

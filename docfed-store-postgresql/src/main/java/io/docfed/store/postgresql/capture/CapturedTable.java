package io.docfed.store.postgresql.capture;

import static java.util.Objects.requireNonNull;

import io.docfed.model.id.IdList;
import io.docfed.source.capture.RowMapper;
import io.docfed.store.postgresql.table.CatalogColumn;
import io.docfed.store.postgresql.table.CatalogTable;
import io.docfed.store.postgresql.table.ColumnDecoder;
import io.docfed.store.postgresql.table.MappedColumn;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Maps the rows of one fragment's table. A row is an array of column texts in the order of {@link
 * MappedTable#listColumns}: the identity, a collection's key, and the other fields.
 */
final class CapturedTable {
  private static final String INDEX_QUERY =
      """
      SELECT names FROM pg_index, LATERAL (SELECT ARRAY(SELECT attname::text FROM unnest(indkey) WITH ORDINALITY k(number, n)
          LEFT JOIN pg_attribute ON attrelid = indrelid AND attnum = number WHERE n <= indnkeyatts ORDER BY n) AS names) k
      WHERE indrelid = {} AND indisunique AND indisvalid AND indpred IS NULL AND names <@ {}
      ORDER BY names[1] <> {}, NOT indisprimary LIMIT 1""";

  private final MappedTable table;
  private final int tableId;
  private final String qualifiedName;
  private final List<String> scanKeyNames;
  private final RowMapper<String> mapper;

  private CapturedTable(
      MappedTable table, long tableId, String qualifiedName, List<String> scanKeyNames) {
    this.table = table;
    this.tableId = (int) tableId;
    this.qualifiedName = qualifiedName;
    this.scanKeyNames = scanKeyNames;
    mapper =
        new RowMapper<>(
            table.getMapping(),
            field -> new ColumnDecoder(field, getColumn(field.getName()))::toExternalValue,
            text -> text);
  }

  static CapturedTable bind(Connection connection, MappedTable table) throws SQLException {
    Sql relation = Sql.bind(table.getSqlName(), "regclass");
    List<String> keyNames = listNames(table.listKeyColumns());
    List<List<String>> indexes =
        Sql.of(
                INDEX_QUERY,
                relation,
                Sql.bindArray(keyNames, "text"),
                Sql.bind(keyNames.getFirst(), "text"))
            .queryRows(connection, row -> CatalogTable.readList(row, 1));
    return Sql.of(
            "SELECT c.oid, format('%I.%I', nspname, relname) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = {}",
            relation)
        .queryRows(
            connection,
            row ->
                new CapturedTable(
                    table,
                    row.getLong(1),
                    row.getString(2),
                    indexes.isEmpty() ? keyNames : indexes.getFirst()))
        .getFirst();
  }

  private static List<String> listNames(List<MappedColumn> columns) {
    return columns.stream().map(column -> column.getMapping().getName()).toList();
  }

  long getTableId() {
    return Integer.toUnsignedLong(tableId);
  }

  String getQualifiedName() {
    return qualifiedName;
  }

  int getFragmentIndex() {
    return table.getMapping().getFragment().index();
  }

  int getKeyCount() {
    return table.isHeader() ? 1 : 2;
  }

  List<String> listKeyNames() {
    return listNames(table.listKeyColumns());
  }

  List<String> listColumnNames() {
    return listNames(table.listColumns());
  }

  /** Returns the columns of the unique index that a scan follows. They are all key columns. */
  List<String> listScanKeyNames() {
    return scanKeyNames;
  }

  CatalogColumn getColumn(String name) {
    return requireNonNull(table.getCatalog().columns().get(name));
  }

  /** Returns the query for all rows, with the alias {@code t}. */
  Sql selectRows() {
    return Sql.of(
        "SELECT {} FROM {} t",
        listColumnNames().stream().map(Sql::quoteName).collect(Collectors.joining(", ")),
        qualifiedName);
  }

  /** Returns the relation {@code t(id)} of the table and its partitions. */
  Sql selectDescendants() {
    return table.getCatalog().selectDescendants();
  }

  Sql matchIds(IdList ids) {
    return table.matchIds("t", ids);
  }

  RowMapper<String> getMapper() {
    return mapper;
  }
}

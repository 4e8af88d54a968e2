package io.docfed.store.postgresql;

import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** A column that no field maps and that PostgreSQL does not compute, so that a copy lacks it. */
record UnmappedColumn(String tableName, String name, boolean hasDefault) {
  /** Lists such columns of the tables, and those that inheriting tables add. */
  static List<UnmappedColumn> listAll(Connection connection, List<MappedTable> tables)
      throws SQLException {
    List<UnmappedColumn> columns = new ArrayList<>();
    for (MappedTable table : tables) {
      List<String> mappedNames =
          table.listColumns().stream().map(column -> column.getMapping().getName()).toList();
      columns.addAll(
          Sql.of(
                  "SELECT id::text, attname, atthasdef OR typdefault IS NOT NULL FROM {}"
                      + " JOIN pg_attribute ON attrelid = id JOIN pg_type ON oid = atttypid"
                      + " WHERE attnum > 0 AND NOT attisdropped AND attgenerated = ''"
                      + " AND (id = {} OR attinhcount = 0) AND attname::text <> ALL({}) ORDER BY 1, attnum",
                  table.getCatalog().selectDescendants(),
                  Sql.bind(table.getSqlName(), "regclass"),
                  Sql.bindArray(mappedNames, "text"))
              .queryRows(
                  connection,
                  row ->
                      new UnmappedColumn(row.getString(1), row.getString(2), row.getBoolean(3))));
    }
    return columns;
  }

  /** Returns whether a row has a value, or a NULL that a copy would replace with the default. */
  boolean holdsData(Connection connection) throws SQLException {
    return Sql.of(
            "SELECT FROM {} WHERE {} OR num_nonnulls({}) > 0",
            tableName,
            hasDefault,
            Sql.quoteName(name))
        .queryExists(connection);
  }
}

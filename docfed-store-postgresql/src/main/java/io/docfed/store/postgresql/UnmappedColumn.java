package io.docfed.store.postgresql;

import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A column that no field maps and that PostgreSQL does not compute, so that a copy lacks it.
 *
 * @param defaultValue the expression of the default, or null if there is none or it is volatile
 */
record UnmappedColumn(
    String tableName, String name, boolean hasDefault, @Nullable String defaultValue) {
  /** No function reports an expression's volatility, so this reads the functions in its tree. */
  private static final String QUERY =
      """
      SELECT id::text, attname, tree IS NOT NULL OR attidentity <> '',
        CASE WHEN tree IS NOT NULL AND NOT EXISTS (SELECT FROM regexp_matches(tree::text, 'funcid ([0-9]+)', 'g') m
            JOIN pg_proc p ON p.oid = m[1]::oid WHERE provolatile = 'v')
          THEN format('(%s)::%s', pg_get_expr(tree, attrelid), format_type(atttypid, atttypmod)) END
      FROM {} JOIN pg_attribute ON attrelid = id JOIN pg_type ON pg_type.oid = atttypid
        LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum, coalesce(adbin, typdefaultbin) tree
      WHERE attnum > 0 AND NOT attisdropped AND attgenerated = ''
        AND (id = {} OR attinhcount = 0) AND attname::text <> ALL({}) ORDER BY 1, attnum""";

  /** Lists such columns of the tables, and those that inheriting tables add. */
  static List<UnmappedColumn> listAll(Connection connection, List<MappedTable> tables)
      throws SQLException {
    List<UnmappedColumn> columns = new ArrayList<>();
    for (MappedTable table : tables) {
      List<String> mappedNames =
          Stream.concat(
                  table.listColumns().stream().map(column -> column.getMapping().getName()),
                  table.getMapping().join().keySet().stream())
              .toList();
      columns.addAll(
          Sql.of(
                  QUERY,
                  table.getCatalog().selectDescendants(),
                  Sql.bind(table.getSqlName(), "regclass"),
                  Sql.bindArray(mappedNames, "text"))
              .queryRows(
                  connection,
                  row ->
                      new UnmappedColumn(
                          row.getString(1),
                          row.getString(2),
                          row.getBoolean(3),
                          row.getString(4))));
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

  /** Returns the text of the value in a row {@code t}. Not every type has an equality. */
  Sql selectText() {
    return Sql.of("t.{}::text COLLATE \"C\"", Sql.quoteName(name));
  }

  /** Returns the text of the default, which is NULL if there is none or it is volatile. */
  Sql selectDefaultText() {
    return Sql.of(
        "{}::text COLLATE \"C\"",
        defaultValue == null ? "NULL" : Sql.escapeOperators(defaultValue));
  }

  /** Matches a row {@code t} that has a value, or a NULL in place of a default. */
  Sql matchData() {
    return hasDefault && defaultValue == null
        ? Sql.TRUE
        : Sql.of("num_nonnulls(t.{}, {}) > 0", Sql.quoteName(name), selectDefaultText());
  }
}

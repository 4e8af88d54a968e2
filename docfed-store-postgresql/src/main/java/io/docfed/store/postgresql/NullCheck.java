package io.docfed.store.postgresql;

import io.docfed.model.schema.Field;
import io.docfed.store.postgresql.table.MappedColumn;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Has PostgreSQL evaluate the domain and the own checks of a column for NULL. */
final class NullCheck {
  /** Returns a statement that fails if one of those refuses NULL. */
  private static final String STATEMENT_QUERY =
      """
      SELECT format('SELECT %1$I, 1 / (%3$s)::int FROM (SELECT NULL::%2$s AS %1$I OFFSET 0) t', attname, format_type(atttypid, atttypmod),
        (SELECT coalesce(string_agg(format('(%s) IS NOT FALSE', pg_get_expr(conbin, conrelid)), ' AND '), 'true')
          FROM pg_constraint WHERE conrelid = attrelid AND contype = 'c' AND conkey = ARRAY[attnum]))
      FROM pg_attribute WHERE attrelid = {} AND attname = {}""";

  private NullCheck() {}

  /** Returns the fields without those whose column refuses NULL. Needs a transaction. */
  static Set<Field> removeRefusingFields(
      Connection connection, PostgresSettings settings, List<MappedTable> tables, Set<Field> fields)
      throws SQLException {
    Set<Field> accepting = new HashSet<>(fields);
    for (MappedTable table : tables) {
      for (MappedColumn column : table.listColumns()) {
        Field field = column.getMapping().getField();
        if (fields.contains(field) && !acceptsNull(connection, settings, table, column)) {
          accepting.remove(field);
        }
      }
    }
    return accepting;
  }

  private static boolean acceptsNull(
      Connection connection, PostgresSettings settings, MappedTable table, MappedColumn column)
      throws SQLException {
    String check =
        Sql.of(
                STATEMENT_QUERY,
                Sql.bind(table.getSqlName(), "regclass"),
                Sql.bind(column.getMapping().getName(), "name"))
            .queryStrings(connection)
            .getFirst();
    SQLException error =
        Database.runAndUndo(
            settings,
            connection,
            _ -> {
              // A prepared statement would read the operator ? in a check as a placeholder.
              try (Statement statement = connection.createStatement()) {
                return statement.execute(check);
              }
            });
    return error == null;
  }
}

package io.docfed.store.postgresql;

import com.google.common.collect.Lists;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * Divides a copy's rows among the tables that inherit from a mapped one, by their checks. The
 * owner's trigger that would route them does not fire. PostgreSQL routes declarative partitions.
 */
final class CopyTargets {
  /** A prepared statement would read the operator {@code ?} as a placeholder. */
  private static final String CHILD_QUERY =
      """
      SELECT id::text, string_agg(format('(%s) IS NOT FALSE', pg_get_expr(conbin, conrelid)), ' AND ')
      FROM {} JOIN pg_class c ON c.oid = id JOIN pg_constraint k ON conrelid = id
      WHERE id <> {} AND NOT relispartition AND contype = 'c' AND conislocal AND strpos(pg_get_expr(conbin, conrelid), '?') = 0
        AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = id AND attnum = ANY(conkey) AND attname::text <> ALL({}))
        AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhparent = id)
      GROUP BY id ORDER BY id""";

  /** A table, and the condition on the mapped columns of the rows that it gets. */
  record Target(String tableName, Sql condition) {}

  private CopyTargets() {}

  /** Returns targets with disjoint conditions. The last is the table itself. */
  static List<Target> listTargets(Connection connection, MappedTable table) throws SQLException {
    List<Target> children =
        Sql.of(
                CHILD_QUERY,
                table.getCatalog().selectDescendants(),
                Sql.bind(table.getSqlName(), "regclass"),
                Sql.bindArray(
                    Lists.transform(table.listColumns(), column -> column.getMapping().getName()),
                    "text"))
            .queryRows(
                connection, row -> new Target(row.getString(1), Sql.of("{}", row.getString(2))));
    List<Target> targets = new ArrayList<>();
    Sql isRemaining = Sql.TRUE;
    for (Target child : children) {
      targets.add(new Target(child.tableName(), Sql.and(child.condition(), isRemaining)));
      isRemaining = Sql.and(isRemaining, Sql.of("NOT ({})", child.condition()));
    }
    targets.add(new Target(table.getSqlName(), isRemaining));
    return targets;
  }
}

package io.docfed.store.postgresql;

import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;

/**
 * Keeps new writes out of the partitions that the node's role does not own. It cannot give them
 * {@link WriteGuard#GUARD_TRIGGER}, so their owner could truncate them. A write that has committed
 * is applied all the same.
 */
final class UnguardedPartitions {
  private static final String PROBLEM_QUERY =
      """
      SELECT format('partition %s belongs to the role %s, so it cannot be guarded against TRUNCATE; give it to the owner of table %s',
          c.oid::regclass, relowner::regrole, pg_partition_root(c.oid)) AS message
      FROM pg_class c WHERE c.oid IN ({}) AND relispartition AND NOT pg_has_role(relowner, 'USAGE')
        AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = '{}')""";

  private UnguardedPartitions() {}

  /** Returns a query for a message about each such partition of the table. */
  static Sql selectProblems(MappedTable table) {
    return selectProblems(Sql.of("SELECT id FROM {}", table.getCatalog().selectDescendants()));
  }

  private static Sql selectProblems(Sql partitionIds) {
    return Sql.of(PROBLEM_QUERY, partitionIds, WriteGuard.GUARD_TRIGGER);
  }

  /** Returns a statement that fails if the table has such a partition. */
  static Sql refuseAny(PostgresSettings settings, MappedTable table) {
    return raiseProblems(settings, selectProblems(table));
  }

  /** Returns a statement that fails if such a partition has a row {@code t} of the FROM clause. */
  static Sql refuseRows(PostgresSettings settings, Sql rows) {
    return raiseProblems(settings, selectProblems(Sql.of("SELECT t.tableoid FROM {}", rows)));
  }

  private static Sql raiseProblems(PostgresSettings settings, Sql problems) {
    return Sql.of(
        "SELECT {}(message) FROM ({} OFFSET 0) m",
        settings.getSideTable(SideTables.RAISE_FUNCTION),
        problems);
  }
}

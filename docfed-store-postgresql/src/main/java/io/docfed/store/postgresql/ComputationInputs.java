package io.docfed.store.postgresql;

import io.docfed.store.postgresql.table.CatalogTable;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the owner's code may compute a value from rows of other documents. It does if it
 * names a table, other than to append a row. Thread-safe.
 */
final class ComputationInputs {
  /** Changes with the owner's functions, triggers and defaults, and with each new table. */
  private static final String CODE_VERSION_QUERY =
      """
      SELECT coalesce(sum(hashtext(entry)), 0) FROM (
        SELECT concat(oid, '/', xmin) FROM pg_proc WHERE oid >= 16384
        UNION ALL SELECT concat(oid, '/', xmin) FROM pg_trigger WHERE NOT tgisinternal
        UNION ALL SELECT oid::text FROM pg_attrdef
        UNION ALL SELECT max(oid)::text FROM pg_class WHERE relpersistence <> 't') code(entry)""";

  private static final String TABLE_QUERY =
      "SELECT FROM pg_class WHERE relname = ANY ({}::name[]) AND oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'f') AND NOT {}";

  private static final Pattern INSERT_TARGET =
      Pattern.compile("(?i)\\binsert\\s+into\\s+[\\w.\"]+");

  /** The ways in which an INSERT tells its function about the target's rows. */
  private static final Pattern INSERT_RESULT =
      Pattern.compile("(?i)\\b(returning|conflict|exception\\s+when)\\b");

  private record Result(long codeVersion, List<MappedTable> tables, boolean readsTables) {}

  private volatile @Nullable Result lastResult;

  boolean mayReadOtherRows(Connection connection, List<MappedTable> tables) throws SQLException {
    if (tables.stream()
        .flatMap(table -> table.listColumns().stream())
        .noneMatch(column -> column.getMapping().isComputed() && !column.isGenerated())) {
      return false;
    }
    long codeVersion = Sql.of(CODE_VERSION_QUERY).queryLong(connection);
    Result result = lastResult;
    if (result == null || result.codeVersion() != codeVersion || !result.tables().equals(tables)) {
      result = new Result(codeVersion, tables, readsTables(connection, tables));
      lastResult = result;
    }
    return result.readsTables();
  }

  private static boolean readsTables(Connection connection, List<MappedTable> tables)
      throws SQLException {
    for (OwnerRoutines.Call call : OwnerRoutines.listCalls(connection, tables, List.of())) {
      OwnerRoutines.Routine routine = call.callee();
      String source =
          INSERT_RESULT.matcher(routine.source()).find()
              ? routine.source()
              : INSERT_TARGET.matcher(routine.source()).replaceAll(" ");
      if (routine.runsDynamicSql()
          || routine.hasParsedBody()
          || Sql.of(
                  TABLE_QUERY,
                  Sql.bindArray(OwnerRoutines.listNames(source), "text"),
                  CatalogTable.matchSideSchema("relnamespace"))
              .queryExists(connection)) {
        return true;
      }
    }
    return false;
  }
}

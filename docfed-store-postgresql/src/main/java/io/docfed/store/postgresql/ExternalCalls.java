package io.docfed.store.postgresql;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/**
 * Finds the owner's code that a write may run, and whose effects a rollback may not undo: dblink,
 * and functions in untrusted languages. A dry run would cause those effects, so the search is
 * static.
 */
final class ExternalCalls {
  static final String OPTION = "transactional_functions";

  /** Runs before every dry run, so it scans pg_proc only if an untrusted language exists. */
  private static final String EXTERNAL_FUNCTION_QUERY =
      """
      SELECT proname FROM pg_proc WHERE proname IN ('dblink', 'dblink_exec')
      UNION ALL SELECT proname FROM pg_language l, LATERAL (SELECT proname FROM pg_proc WHERE prolang = l.oid LIMIT 1) p
        WHERE lanispl AND NOT lanpltrusted""";

  private ExternalCalls() {}

  /** Throws INVALID_REQUEST if {@link #findProblem} has a result. */
  static void checkAbsent(
      Connection connection, PostgresSettings settings, List<MappedTable> tables)
      throws SQLException {
    Optional<String> problem = findProblem(connection, settings, tables);
    if (problem.isPresent()) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST,
          "source %s: %s".formatted(settings.getSource(), problem.get()));
    }
  }

  /** Returns why a write of the tables cannot be tried safely, if that is so. */
  static Optional<String> findProblem(
      Connection connection, PostgresSettings settings, List<MappedTable> tables)
      throws SQLException {
    List<String> externalNames = Sql.of(EXTERNAL_FUNCTION_QUERY).queryStrings(connection);
    if (externalNames.isEmpty()) {
      return Optional.empty();
    }
    for (OwnerRoutines.Call call :
        OwnerRoutines.listCalls(connection, tables, settings.transactionalFunctions())) {
      OwnerRoutines.Routine routine = call.callee();
      if (routine.isExternal()) {
        return Optional.of(describeProblem(routine.name(), call.callerName()));
      }
      if (routine.runsDynamicSql()) {
        return Optional.of(
            describeProblem(
                "%s by the dynamic SQL of %s".formatted(externalNames.getFirst(), routine.name()),
                routine.name()));
      }
    }
    return Optional.empty();
  }

  private static String describeProblem(String callee, String callerName) {
    return "writes are refused, because they may call %s, whose effects the rollback of a dry run would not undo. Remove the call, or list \"%s\" under the option %s if it changes nothing outside its transaction"
        .formatted(callee, callerName, OPTION);
  }
}

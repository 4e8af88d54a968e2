package io.docfed.store.postgresql;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the owner's code that a write may run, and whose effects a rollback may not undo: dblink,
 * and functions in untrusted languages. A dry run would cause those effects, so the search is
 * static. It follows the catalog's dependencies, and every name in a function's source.
 */
final class ExternalCalls {
  static final String OPTION = "transactional_functions";

  /** Runs before every dry run, so it scans pg_proc only if an untrusted language exists. */
  private static final String EXTERNAL_FUNCTION_QUERY =
      """
      SELECT proname FROM pg_proc WHERE proname IN ('dblink', 'dblink_exec')
      UNION ALL SELECT proname FROM pg_language l, LATERAL (SELECT proname FROM pg_proc WHERE prolang = l.oid LIMIT 1) p
        WHERE lanispl AND NOT lanpltrusted""";

  /**
   * Returns the functions that some objects reach without another function in between. An object
   * reaches what it depends on and its own parts, such as triggers, defaults, constraints and
   * rules. A foreign key leads only from its target, and only if it has an action.
   */
  private static final String REACHED_FUNCTION_QUERY =
      """
      WITH RECURSIVE reached(catalog_id, id, is_caller) AS ({}
        UNION SELECT next_catalog_id, next_id, false FROM reached, LATERAL (
          SELECT refclassid, refobjid FROM pg_depend WHERE (classid, objid) = (catalog_id, id)
            AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass, 'pg_type'::regclass, 'pg_class'::regclass)
          UNION ALL SELECT classid, objid FROM pg_depend WHERE (refclassid, refobjid) = (catalog_id, id) AND deptype IN ('a', 'i')
            AND NOT (classid = 'pg_constraint'::regclass AND EXISTS (SELECT FROM pg_constraint WHERE oid = objid AND contype = 'f'))
            AND NOT (classid = 'pg_trigger'::regclass AND EXISTS (SELECT FROM pg_trigger WHERE oid = objid
              AND (tgenabled NOT IN ('O', 'A') OR tgname IN ({}))))
          UNION ALL SELECT catalog_id, conrelid FROM pg_constraint WHERE catalog_id = 'pg_class'::regclass AND confrelid = id
            AND (confupdtype IN ('c', 'n', 'd') OR confdeltype IN ('c', 'n', 'd'))
          UNION ALL SELECT catalog_id, inhrelid FROM pg_inherits WHERE catalog_id = 'pg_class'::regclass AND inhparent = id
        ) edge(next_catalog_id, next_id) WHERE is_caller OR catalog_id <> 'pg_proc'::regclass)
      SELECT p.oid, proname, CASE WHEN lanname IN ('c', 'internal') THEN '' ELSE prosrc END,
        lanispl AND NOT lanpltrusted OR coalesce(strpos(probin, 'dblink') > 0, false), lanispl AND lanname <> 'plpgsql'
      FROM reached JOIN pg_proc p ON catalog_id = 'pg_proc'::regclass AND p.oid = id JOIN pg_language l ON l.oid = prolang
      WHERE NOT is_caller ORDER BY 2, 1""";

  /** OIDs below 16384 are built in. A cast can be implicit, so every other one counts. */
  private static final String CALLER_QUERY =
      """
      SELECT 'pg_proc'::regclass::oid, {}, true
      UNION SELECT tableoid, oid, false FROM pg_proc WHERE proname = ANY ({}::name[]) AND oid >= 16384
      UNION SELECT tableoid, oid, false FROM pg_class WHERE relname = ANY ({}::name[]) AND oid >= 16384
      UNION SELECT tableoid, oid, false FROM pg_type WHERE typname = ANY ({}::name[]) AND oid >= 16384
      UNION SELECT tableoid, oid, false FROM pg_operator WHERE strpos({}, oprname) > 0 AND oid >= 16384
      UNION SELECT 'pg_proc'::regclass::oid, castfunc, false FROM pg_cast WHERE castfunc >= 16384""";

  /** A dollar sign may belong to a name, or to the quotes around one. */
  private static final List<Pattern> NAME_PATTERNS =
      List.of(Pattern.compile("[\\w\\P{ASCII}]+"), Pattern.compile("[\\w$\\P{ASCII}]+"));

  private static final Pattern DYNAMIC_SQL =
      Pattern.compile("(?i)\\b(execute\\b|query_to_xml|ts_stat\\b)");

  /**
   * @param hasOtherLanguage whether its language is procedural, but not PL/pgSQL
   */
  private record Routine(
      long id, String name, String source, boolean isExternal, boolean hasOtherLanguage) {
    boolean runsDynamicSql() {
      return hasOtherLanguage || DYNAMIC_SQL.matcher(source).find();
    }
  }

  private record Call(String callerName, Routine callee) {}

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
    Sql tableRoots =
        Sql.of(
            "SELECT 'pg_class'::regclass::oid, id::oid, false FROM ({}) tables",
            OwnerRules.selectTableIds(tables));
    Queue<Call> calls = new ArrayDeque<>();
    listReached(connection, tableRoots)
        .forEach(routine -> calls.add(new Call(routine.name(), routine)));
    Set<Long> visitedIds = new HashSet<>();
    for (Call call = calls.poll(); call != null; call = calls.poll()) {
      Routine routine = call.callee();
      if (settings.transactionalFunctions().contains(routine.name())
          || !visitedIds.add(routine.id())) {
        continue;
      }
      if (routine.isExternal()) {
        return Optional.of(describeProblem(routine.name(), call.callerName()));
      }
      if (routine.runsDynamicSql()) {
        return Optional.of(
            describeProblem(
                "%s by the dynamic SQL of %s".formatted(externalNames.getFirst(), routine.name()),
                routine.name()));
      }
      Sql names = Sql.bindArray(listNames(routine.source()), "text");
      Sql id = Sql.bind(String.valueOf(routine.id()), "oid");
      listReached(
              connection,
              Sql.of(CALLER_QUERY, id, names, names, names, Sql.bind(routine.source(), "text")))
          .forEach(callee -> calls.add(new Call(routine.name(), callee)));
    }
    return Optional.empty();
  }

  private static String describeProblem(String callee, String callerName) {
    return "writes are refused, because they may call %s, whose effects the rollback of a dry run would not undo. Remove the call, or list \"%s\" under the option %s if it changes nothing outside its transaction"
        .formatted(callee, callerName, OPTION);
  }

  private static List<Routine> listReached(Connection connection, Sql roots) throws SQLException {
    return Sql.of(REACHED_FUNCTION_QUERY, roots, WriteGuard.TRIGGER_NAMES)
        .queryRows(
            connection,
            row ->
                new Routine(
                    row.getLong(1),
                    row.getString(2),
                    row.getString(3),
                    row.getBoolean(4),
                    row.getBoolean(5)));
  }

  /** Returns a superset of the identifiers. It includes comments and strings, to need no parser. */
  private static List<String> listNames(String source) {
    Stream<String> words =
        NAME_PATTERNS.stream()
            .flatMap(pattern -> pattern.matcher(source).results())
            .map(MatchResult::group)
            .map(Ascii::toLowerCase);
    return Stream.concat(words, Splitter.on('"').splitToStream(source)).distinct().toList();
  }
}

package io.docfed.store.postgresql;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the owner's functions that a write may run, without running any. It follows the catalog's
 * dependencies, and every name in a function's source.
 */
final class OwnerRoutines {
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
        lanispl AND NOT lanpltrusted OR coalesce(strpos(probin, 'dblink') > 0, false), lanispl AND lanname <> 'plpgsql',
        lanname = 'sql' AND prosrc = ''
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
   * @param hasParsedBody whether it has a standard SQL body, of which the catalog keeps no source
   */
  record Routine(
      long id,
      String name,
      String source,
      boolean isExternal,
      boolean hasOtherLanguage,
      boolean hasParsedBody) {
    boolean runsDynamicSql() {
      return hasOtherLanguage || DYNAMIC_SQL.matcher(source).find();
    }
  }

  record Call(String callerName, Routine callee) {}

  private OwnerRoutines() {}

  /**
   * Returns one call of each function, in breadth-first order.
   *
   * @param skippedNames the functions that are omitted, with all that only they reach
   */
  static List<Call> listCalls(
      Connection connection, List<MappedTable> tables, Collection<String> skippedNames)
      throws SQLException {
    Sql tableRoots =
        Sql.of(
            "SELECT 'pg_class'::regclass::oid, id::oid, false FROM ({}) tables",
            OwnerRules.selectTableIds(tables));
    Queue<Call> pending = new ArrayDeque<>();
    listReached(connection, tableRoots)
        .forEach(routine -> pending.add(new Call(routine.name(), routine)));
    Set<Long> visitedIds = new HashSet<>();
    List<Call> calls = new ArrayList<>();
    for (Call call = pending.poll(); call != null; call = pending.poll()) {
      Routine routine = call.callee();
      if (skippedNames.contains(routine.name()) || !visitedIds.add(routine.id())) {
        continue;
      }
      calls.add(call);
      Sql names = Sql.bindArray(listNames(routine.source()), "text");
      Sql id = Sql.bind(String.valueOf(routine.id()), "oid");
      listReached(
              connection,
              Sql.of(CALLER_QUERY, id, names, names, names, Sql.bind(routine.source(), "text")))
          .forEach(callee -> pending.add(new Call(routine.name(), callee)));
    }
    return calls;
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
                    row.getBoolean(5),
                    row.getBoolean(6)));
  }

  /** Returns a superset of the identifiers. It includes comments and strings, to need no parser. */
  static List<String> listNames(String source) {
    Stream<String> words =
        NAME_PATTERNS.stream()
            .flatMap(pattern -> pattern.matcher(source).results())
            .map(MatchResult::group)
            .map(Ascii::toLowerCase);
    return Stream.concat(words, Splitter.on('"').splitToStream(source)).distinct().toList();
  }
}

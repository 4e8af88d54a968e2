package io.docfed.store.postgresql;

import com.google.common.base.Splitter;
import io.docfed.store.postgresql.table.Sql;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;

/**
 * An enabled trigger of the owner, for the checks that predict its effects.
 *
 * @param source that of its function, without comments
 */
record TriggerCode(String name, String functionName, String source, String firstArgument) {
  private static final String QUERY =
      """
      SELECT DISTINCT tgname, proname, prosrc, tgargs FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
      WHERE tgrelid IN ({}) AND NOT tgisinternal AND tgenabled IN ('O', 'A') AND tgname NOT IN ({}) AND {} ORDER BY 1""";

  /** OIDs below 16384 are built in. */
  private static final String CALLEE_QUERY =
      """
      WITH RECURSIVE reached(source) AS (SELECT {} COLLATE "C"
        UNION SELECT prosrc FROM reached, regexp_matches(source, '([[:alnum:]_$]+)"?[[:space:]]*[(]', 'g') m
          JOIN pg_proc p ON proname IN (m[1]::name, lower(m[1])::name) AND p.oid >= 16384)
      TABLE reached""";

  private static final Pattern COMMENT = Pattern.compile("--.*|/\\*(?s:.*?)\\*/");

  /**
   * @param tableIds a query for the OIDs of tables
   * @param condition an expression over pg_trigger
   */
  static List<TriggerCode> listAll(Connection connection, Sql tableIds, String condition)
      throws SQLException {
    return Sql.of(QUERY, tableIds, WriteGuard.TRIGGER_NAMES, condition)
        .queryRows(
            connection,
            row ->
                new TriggerCode(
                    row.getString(1),
                    row.getString(2),
                    removeComments(row.getString(3)),
                    Splitter.on('\0')
                        .splitToList(new String(row.getBytes(4), StandardCharsets.UTF_8))
                        .getFirst()));
  }

  /** Returns the source, followed by that of each function that it calls, also indirectly. */
  String readReachedSource(Connection connection) throws SQLException {
    return removeComments(
        String.join(
            "\n;", Sql.of(CALLEE_QUERY, Sql.bind(source, "text")).queryStrings(connection)));
  }

  private static String removeComments(String source) {
    return COMMENT.matcher(source).replaceAll(" ");
  }
}

package io.docfed.store.postgresql;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import io.docfed.store.postgresql.table.CatalogTable;
import io.docfed.store.postgresql.table.Sql;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * A column that a row trigger sets, as far as the trigger's source shows. It predicts refusals for
 * a check that may not write. The dry run of each amendment is what protects the data.
 *
 * @param isUnpredictable whether the trigger replaces any value with a time or a serial number, so
 *     that no amendment can supply it
 * @param replacesValue whether the trigger ignores the value that the statement has
 */
record TriggerAssignment(
    String triggerName,
    String tableName,
    String columnName,
    boolean isUnpredictable,
    boolean replacesValue) {
  /** The lowest bits of tgtype are ROW and BEFORE, and 4 and 16 are INSERT and UPDATE. */
  private static final String QUERY =
      """
      SELECT DISTINCT tgname, proname, prosrc, tgargs
      FROM {} JOIN pg_trigger ON tgrelid = id JOIN pg_proc p ON p.oid = tgfoid
      WHERE tgtype & 3 = 3 AND tgtype & 20 > 0 AND tgenabled IN ('O', 'A') ORDER BY 1""";

  private static final String ITEM_TRIGGER_QUERY =
      """
      SELECT DISTINCT tgname, proname, prosrc, tgargs
      FROM {} JOIN pg_constraint ON confrelid = id JOIN pg_trigger ON tgrelid = conrelid JOIN pg_proc p ON p.oid = tgfoid
      WHERE NOT tgisinternal AND tgenabled IN ('O', 'A') ORDER BY 1""";

  private static final Pattern COMMENT = Pattern.compile("--.*|/\\*(?s:.*?)\\*/");

  private static final Pattern UNPREDICTABLE_VALUE =
      Pattern.compile(
          "(?i)\\b(now|nextval|(clock|statement|transaction|current)_timestamp|localtimestamp)\\b");

  private record Trigger(String name, String functionName, String source, String firstArgument) {}

  static List<TriggerAssignment> listAll(Connection connection, CatalogTable table)
      throws SQLException {
    List<Trigger> triggers = listTriggers(connection, QUERY, table);
    List<TriggerAssignment> assignments = new ArrayList<>();
    for (Trigger trigger : triggers) {
      for (String name : table.columns().keySet()) {
        String reference = formatReferencePattern(name);
        List<String> values =
            listMatches(
                    "(?:;|\\b(?i:begin|then|else|loop))\\s*" + reference + "\\s*:?=([^;]*)",
                    trigger)
                .stream()
                .map(match -> match.group(1))
                .toList();
        // The extension of that name sets the column that its argument names.
        boolean isModificationTime =
            trigger.functionName().equals("moddatetime") && trigger.firstArgument().equals(name);
        if (isModificationTime || !values.isEmpty()) {
          boolean readsColumn = listMatches(reference, trigger).size() > values.size();
          assignments.add(
              new TriggerAssignment(
                  trigger.name(),
                  table.sqlName(),
                  name,
                  isModificationTime
                      || (!readsColumn
                          && values.stream().anyMatch(UNPREDICTABLE_VALUE.asPredicate())),
                  !readsColumn));
        }
      }
    }
    return assignments;
  }

  /**
   * Returns the columns of a header that the triggers of its referring tables update, such as a
   * total.
   */
  static List<TriggerAssignment> listUpdatesByItems(Connection connection, CatalogTable header)
      throws SQLException {
    String tableName =
        Iterables.getLast(Splitter.on("\".\"").split(header.sqlName())).replace("\"", "");
    String update =
        "(?is)\\bupdate\\s+(?:only\\s+)?(?:\\S+\\.)?\"?"
            + Pattern.quote(tableName)
            + "\\b[^;]*?\\bset\\b([^;]*)";
    List<TriggerAssignment> assignments = new ArrayList<>();
    for (Trigger trigger : listTriggers(connection, ITEM_TRIGGER_QUERY, header)) {
      for (String name : header.columns().keySet()) {
        Pattern assignment =
            Pattern.compile("(?i)(?:^|,)\\s*\"?" + Pattern.quote(name) + "\"?\\s*=");
        if (listMatches(update, trigger).stream()
            .anyMatch(match -> assignment.matcher(match.group(1)).find())) {
          assignments.add(
              new TriggerAssignment(trigger.name(), header.sqlName(), name, true, true));
        }
      }
    }
    return assignments;
  }

  private static List<Trigger> listTriggers(Connection connection, String query, CatalogTable table)
      throws SQLException {
    return Sql.of(query, table.selectDescendants())
        .queryRows(
            connection,
            row ->
                new Trigger(
                    row.getString(1),
                    row.getString(2),
                    COMMENT.matcher(row.getString(3)).replaceAll(" "),
                    Splitter.on('\0')
                        .splitToList(new String(row.getBytes(4), StandardCharsets.UTF_8))
                        .getFirst()));
  }

  /** PL/pgSQL converts a name without quotes to lower case. */
  private static String formatReferencePattern(String columnName) {
    String unquoted =
        columnName.equals(columnName.toLowerCase(Locale.ROOT))
            ? "|(?i:" + Pattern.quote(columnName) + ")\\b"
            : "";
    return "\\b(?i:new)\\.(?:" + Pattern.quote(Sql.quoteName(columnName)) + unquoted + ")";
  }

  private static List<MatchResult> listMatches(String pattern, Trigger trigger) {
    return Pattern.compile(pattern).matcher(trigger.source()).results().toList();
  }

  String describeProblem() {
    return "the trigger %s sets %s.%s, so %s"
        .formatted(
            triggerName,
            tableName,
            columnName,
            isUnpredictable
                ? "amendments that fire it are refused; list its field under store.computed_fields, or leave it out of the view"
                : "an amendment is refused unless it has the value that the trigger sets");
  }
}

package io.docfed.store.postgresql;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import io.docfed.store.postgresql.table.CatalogTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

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
  private static final String IS_BEFORE_WRITE = "tgtype & 3 = 3 AND tgtype & 20 > 0";

  /** The header, and the tables that refer to it by a foreign key or by the name of its key. */
  private static final String RELATED_TABLE_QUERY =
      """
      WITH header(id) AS (SELECT id FROM {})
      TABLE header UNION SELECT conrelid::regclass FROM header JOIN pg_constraint ON confrelid = id
      UNION SELECT other.attrelid::regclass FROM header JOIN pg_constraint ON conrelid = id AND contype = 'p'
        JOIN pg_attribute own ON (own.attrelid, own.attnum) = (id, conkey[1]) JOIN pg_attribute other USING (attname)""";

  private static final Pattern UNPREDICTABLE_VALUE =
      Pattern.compile(
          "(?i)\\b(now|nextval|(clock|statement|transaction|current)_timestamp|localtimestamp)\\b");

  static List<TriggerAssignment> listAll(Connection connection, CatalogTable table)
      throws SQLException {
    List<TriggerCode> triggers =
        TriggerCode.listAll(
            connection, Sql.of("SELECT id FROM {}", table.selectDescendants()), IS_BEFORE_WRITE);
    List<TriggerAssignment> assignments = new ArrayList<>();
    for (TriggerCode trigger : triggers) {
      for (String name : table.columns().keySet()) {
        String reference = formatReferencePattern(name);
        List<String> values =
            Stream.of(
                    "(?:;|\\b(?i:begin|then|else|loop))\\s*" + reference + "\\s*:?=([^;]*)",
                    "\\b(?i:select)\\b([^;]*?)\\b(?i:into(?:\\s+strict)?)\\s+(?:[\\w.\"]+\\s*,\\s*)*"
                        + reference)
                .flatMap(pattern -> listMatches(pattern, trigger.source()).stream())
                .map(match -> match.group(1))
                .toList();
        // The extension of that name sets the column that its argument names.
        boolean isModificationTime =
            trigger.functionName().equals("moddatetime") && trigger.firstArgument().equals(name);
        if (isModificationTime || !values.isEmpty()) {
          boolean readsColumn = listMatches(reference, trigger.source()).size() > values.size();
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

  /** Like {@link #listUpdates}, for a header whose collections are not known yet. */
  static List<TriggerAssignment> listLikelyUpdates(Connection connection, CatalogTable header)
      throws SQLException {
    return listUpdates(connection, header, Sql.of(RELATED_TABLE_QUERY, header.selectDescendants()));
  }

  /**
   * Returns the columns of a table that UPDATE statements of triggers set, such as a total.
   *
   * @param triggerTableIds a query for the tables whose triggers count
   */
  static List<TriggerAssignment> listUpdates(
      Connection connection, CatalogTable table, Sql triggerTableIds) throws SQLException {
    String tableName =
        Iterables.getLast(Splitter.on("\".\"").split(table.sqlName())).replace("\"", "");
    String update =
        "(?is)\\bupdate\\s+(?:only\\s+)?(?:\\S+\\.)?\"?"
            + Pattern.quote(tableName)
            + "\\b[^;]*?\\bset\\b([^;]*)";
    List<TriggerAssignment> assignments = new ArrayList<>();
    for (TriggerCode trigger : TriggerCode.listAll(connection, triggerTableIds, "TRUE")) {
      List<MatchResult> updates = listMatches(update, trigger.readReachedSource(connection));
      for (String name : table.columns().keySet()) {
        Pattern assignment =
            Pattern.compile("(?i)(?:^|,)\\s*\"?" + Pattern.quote(name) + "\"?\\s*=");
        if (updates.stream().anyMatch(match -> assignment.matcher(match.group(1)).find())) {
          assignments.add(new TriggerAssignment(trigger.name(), table.sqlName(), name, true, true));
        }
      }
    }
    return assignments;
  }

  /** PL/pgSQL converts a name without quotes to lower case. */
  private static String formatReferencePattern(String columnName) {
    String unquoted =
        columnName.equals(columnName.toLowerCase(Locale.ROOT))
            ? "|(?i:" + Pattern.quote(columnName) + ")\\b"
            : "";
    return "\\b(?i:new)\\.(?:" + Pattern.quote(Sql.quoteName(columnName)) + unquoted + ")";
  }

  private static List<MatchResult> listMatches(String pattern, String source) {
    return Pattern.compile(pattern).matcher(source).results().toList();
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

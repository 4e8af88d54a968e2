package io.docfed.store.postgresql;

import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Predicts which of the owner's triggers, rules and columns refuse a live source's amendments. */
public final class LiveWriteCheck {
  private static final Pattern NOTIFICATION = Pattern.compile("(?i)\\b(pg_)?notify\\b");

  private static final String RULE_QUERY =
      """
      SELECT format('the rule %I replaces writes of %s, so amendments that it applies to are refused', rulename, ev_class::regclass)
      FROM pg_rewrite WHERE ev_class IN ({}) AND is_instead AND ev_enabled IN ('O', 'A')""";

  /** Finds what a trigger's source names as the target of a write, and the role may not write. */
  private static final String PRIVILEGE_QUERY =
      """
      SELECT DISTINCT format('the trigger %I runs with the privileges of the role, so amendments that fire it may fail: GRANT %s ON %s TO %I;',
        tgname, upper(m[1]), c.oid::regclass, current_user)
      FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid,
        regexp_matches(prosrc, '\\m(insert|update|delete)\\s+(into\\s+|from\\s+|)([\\w"]+[.]|)"*(\\w+)', 'gi') m, pg_class c
      WHERE tgrelid IN ({}) AND NOT tgisinternal AND tgenabled IN ('O', 'A') AND NOT prosecdef
        AND relname IN (m[4]::name, lower(m[4])::name) AND relkind IN ('r', 'p', 'v', 'f') AND NOT has_table_privilege(c.oid, m[1])""";

  private LiveWriteCheck() {}

  public static List<String> listWarnings(Connection connection, List<MappedTable> tables)
      throws SQLException {
    Sql tableIds = OwnerRules.selectTableIds(tables);
    List<String> warnings = new ArrayList<>(Sql.of(RULE_QUERY, tableIds).queryStrings(connection));
    warnings.addAll(Sql.of(PRIVILEGE_QUERY, tableIds).queryStrings(connection));
    for (TriggerCode trigger : TriggerCode.listAll(connection, tableIds, "TRUE")) {
      if (NOTIFICATION.matcher(trigger.readReachedSource(connection)).find()) {
        warnings.add(
            "the trigger %s sends a NOTIFY, which a prepared transaction cannot, so amendments that fire it are refused"
                .formatted(trigger.name()));
      }
    }
    for (MappedTable table : tables) {
      ManagedModeCheck.describeRequiredColumns(connection, table).ifPresent(warnings::add);
      TriggerAssignment.listUpdates(
              connection, table.getCatalog(), OwnerRules.selectTableIds(List.of(table)))
          .stream()
          .map(TriggerAssignment::triggerName)
          .distinct()
          .map(
              name ->
                  "the trigger %s updates its own table %s, so amendments for which it writes a row twice, or one of another document, are refused"
                      .formatted(name, table.getSqlName()))
          .forEach(warnings::add);
    }
    return warnings;
  }
}

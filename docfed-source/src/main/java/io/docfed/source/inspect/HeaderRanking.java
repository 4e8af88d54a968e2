package io.docfed.source.inspect;

import io.docfed.source.inspect.InspectedTable.ForeignKey;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Estimates which table holds a database's documents. Many tables refer to a lookup table too, so
 * what counts is whether their rows are parts of its rows.
 */
final class HeaderRanking {
  private static final Pattern AUDIT_NAME =
      Pattern.compile(
          "(.*_)?(audit|logs?|history|hist|archive|backup|bak|changelog|migrations)(_.*)?");
  private static final Pattern ITEM_NAME = Pattern.compile(".*(line|item|detail)s?");

  // Each column of the table has the weight 1, as has each decimal digit of its row count.
  private static final int MAX_COUNTED_COLUMNS = 12;
  private static final int ITEM_TABLE_WEIGHT = 10;
  private static final int REFERENCED_WEIGHT = 3;
  private static final int REFERENCING_WEIGHT = 2;
  private static final int TIME_COLUMN_WEIGHT = 3;

  private HeaderRanking() {}

  /** Returns the tables that can be a header, the likeliest first. */
  static List<InspectedTable> rankTables(List<InspectedTable> tables) {
    Map<String, Double> scores = new HashMap<>();
    tables.forEach(table -> scores.put(table.name(), computeScore(table, tables)));
    return tables.stream()
        .filter(table -> !table.listIdentities().isEmpty())
        .sorted(
            Comparator.comparing(HeaderRanking::hasAuditName)
                .thenComparing(table -> -scores.getOrDefault(table.name(), 0.0)))
        .toList();
  }

  /**
   * Returns whether the table records changes of other tables, instead of being part of a document.
   */
  static boolean isAuditTable(InspectedTable table) {
    return hasAuditName(table) && (table.isTriggerTarget() || table.foreignKeys().isEmpty());
  }

  private static boolean hasAuditName(InspectedTable table) {
    return AUDIT_NAME.matcher(FederationDrafter.toGlobalName(table.name())).matches();
  }

  private static double computeScore(InspectedTable table, List<InspectedTable> tables) {
    List<InspectedTable> others =
        tables.stream()
            .filter(other -> !other.name().equals(table.name()) && !isAuditTable(other))
            .toList();
    long itemTableCount = others.stream().filter(other -> holdsItems(other, table)).count();
    boolean isItemTable =
        table.isTriggerTarget() || others.stream().anyMatch(other -> holdsItems(table, other));
    boolean hasTime =
        table.columns().values().stream()
            .anyMatch(column -> column.timeKind() != InspectedColumn.TimeKind.NONE);
    return Math.min(table.columns().size(), MAX_COUNTED_COLUMNS)
        + Math.log10(1 + table.rowCount())
        + ITEM_TABLE_WEIGHT * (double) (itemTableCount - (isItemTable ? 1 : 0))
        + (others.stream().allMatch(other -> other.listForeignKeysTo(table).isEmpty())
            ? 0
            : REFERENCED_WEIGHT)
        + (table.foreignKeys().isEmpty() ? 0 : REFERENCING_WEIGHT)
        + (hasTime ? TIME_COLUMN_WEIGHT : 0);
  }

  /** Returns whether the child's rows seem to be parts of the parent's rows. */
  private static boolean holdsItems(InspectedTable child, InspectedTable parent) {
    List<ForeignKey> references = child.listForeignKeysTo(parent);
    if (references.isEmpty()) {
      // Without foreign keys, the child's key starts with a column that is named like the identity.
      return child.foreignKeys().isEmpty()
          && parent.listIdentities().stream()
              .anyMatch(key -> startsKey(child, key.columnNames().getFirst()))
          && child.listIdentities().isEmpty();
    }
    String childName = FederationDrafter.toGlobalName(child.name());
    String parentName = FederationDrafter.toGlobalName(parent.name());
    // The later foreign keys of a table such as "lines" refer to products and the like.
    boolean hasItemName =
        childName.startsWith(parentName.replaceFirst("(e?s|_header)$", ""))
            || (ITEM_NAME.matcher(childName).matches()
                && child.foreignKeys().getFirst().targetName().equals(parent.name()));
    return hasItemName
        || references.stream()
            .anyMatch(key -> key.cascades() || startsKey(child, key.columnNames().getFirst()));
  }

  private static boolean startsKey(InspectedTable table, String columnName) {
    return table.keys().stream()
        .anyMatch(
            key -> key.columnNames().size() > 1 && key.columnNames().getFirst().equals(columnName));
  }
}

package io.docfed.source.inspect;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * What {@link FederationDrafter} knows of a table that is not a partition.
 *
 * @param name as in a mapping
 * @param keys those that an index enforces come first, and the primary key before them
 * @param rowCount the planner's estimate
 * @param isTriggerTarget whether a trigger of another table inserts into it
 */
public record InspectedTable(
    String name,
    String sqlName,
    Map<String, InspectedColumn> columns,
    List<UniqueKey> keys,
    List<ForeignKey> foreignKeys,
    double rowCount,
    boolean isTriggerTarget) {
  /**
   * Columns that identify a row.
   *
   * @param isEnforced false if they are unique only within a partition or a foreign key's value
   */
  public record UniqueKey(List<String> columnNames, boolean isEnforced) {}

  /** The columns are aligned with those of the target. */
  public record ForeignKey(
      String targetName,
      boolean cascades,
      List<String> columnNames,
      List<String> targetColumnNames) {}

  InspectedColumn getColumn(String columnName) {
    return Objects.requireNonNull(columns.get(columnName));
  }

  /** Returns the keys of one column that can be a document's identity, the best first. */
  List<UniqueKey> listIdentities() {
    return keys.stream()
        .filter(
            key ->
                key.columnNames().size() == 1
                    && getColumn(key.columnNames().getFirst()).identityType() != null)
        .sorted(
            Comparator.comparing(
                key -> !getColumn(key.columnNames().getFirst()).isDeclaredNotNull()))
        .toList();
  }

  List<String> listIdentityNames() {
    return listIdentities().stream().map(key -> key.columnNames().getFirst()).distinct().toList();
  }

  List<ForeignKey> listForeignKeysTo(InspectedTable target) {
    return foreignKeys.stream().filter(key -> key.targetName().equals(target.name)).toList();
  }

  /**
   * Returns the keys of an item as pairs of the reference and one more column: first the rest of a
   * key that includes the reference, then a key of its own.
   *
   * @param foreignKeyColumns the further columns of the reference's foreign key, which follow from
   *     it
   */
  List<UniqueKey> listItemKeys(String reference, List<String> foreignKeyColumns) {
    return Stream.concat(
            keys.stream().filter(key -> key.columnNames().contains(reference)),
            keys.stream().filter(key -> key.columnNames().size() == 1))
        .flatMap(
            key -> {
              List<String> rest = new ArrayList<>(key.columnNames());
              rest.remove(reference);
              boolean isShortened = rest.removeAll(foreignKeyColumns);
              return rest.size() == 1
                  ? Stream.of(
                      new UniqueKey(
                          List.of(reference, rest.getFirst()), key.isEnforced() && !isShortened))
                  : Stream.empty();
            })
        .toList();
  }
}

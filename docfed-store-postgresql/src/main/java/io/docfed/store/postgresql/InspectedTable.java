package io.docfed.store.postgresql;

import com.google.common.collect.Lists;
import io.docfed.store.postgresql.table.CatalogColumn;
import io.docfed.store.postgresql.table.CatalogTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What {@link DatabaseInspector} knows of a table that is not a partition.
 *
 * @param name as in a mapping
 * @param keys those that an index enforces come first, and the primary key before them
 * @param rowCount the planner's estimate
 * @param isTriggerTarget whether a trigger of another table inserts into it
 */
record InspectedTable(
    String name,
    CatalogTable catalog,
    List<UniqueKey> keys,
    List<ForeignKey> foreignKeys,
    double rowCount,
    boolean isTriggerTarget) {
  private static final String NAME_EXPRESSION =
      "CASE WHEN pg_table_is_visible(c.oid) THEN '' ELSE nspname || '.' END || relname";
  private static final String TABLE_QUERY =
      """
      SELECT {} FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
      WHERE relkind IN ('r', 'p') AND has_schema_privilege(n.oid, 'USAGE')
        AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = c.oid)
        AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e')
        AND nspname !~ '^(pg_|information_schema$|docfed$)'
      ORDER BY 1""";
  private static final String FOREIGN_KEY_QUERY =
      """
      SELECT {}, confdeltype = 'c',
        ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = conrelid AND attnum = ANY(conkey) ORDER BY array_position(conkey, attnum)),
        ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = confrelid AND attnum = ANY(confkey) ORDER BY array_position(confkey, attnum))
      FROM pg_constraint JOIN pg_class c ON c.oid = confrelid JOIN pg_namespace n ON n.oid = relnamespace
      WHERE conrelid = {} AND conparentid = 0 ORDER BY cardinality(conkey), conkey[1]""";

  /** The unique keys of the table and its partitions, without the columns that partition them. */
  private static final String PARTIAL_KEY_QUERY =
      """
      WITH tree AS (SELECT id FROM {})
      SELECT ARRAY(SELECT attname::text FROM unnest(indkey) WITH ORDINALITY k(number, n)
          JOIN pg_attribute ON attrelid = indrelid AND attnum = k.number
          WHERE n <= indnkeyatts AND (indnkeyatts = 1 OR attname NOT IN (
            SELECT attname FROM tree JOIN pg_partitioned_table ON partrelid = id
              JOIN pg_attribute ON attrelid = id AND attnum = ANY(partattrs))) ORDER BY n)
      FROM tree JOIN pg_index ON indrelid = id WHERE indisunique AND indisvalid AND indpred IS NULL AND indexprs IS NULL
      GROUP BY 1 ORDER BY bool_or(indisprimary) DESC, 1""";

  private static final String TRIGGER_TARGET_QUERY =
      """
      SELECT FROM pg_class c, pg_proc p WHERE c.oid = {} AND p.oid IN (SELECT tgfoid FROM pg_trigger WHERE tgrelid <> c.oid)
        AND prosrc ~* ('insert\\s+into\\s+([^\\s.]+\\.)?"?' || regexp_replace(relname, '\\W', '.', 'g') || '\\M')""";

  /**
   * Columns that identify a row.
   *
   * @param isEnforced false if they are unique only within a partition or a foreign key's value
   */
  record UniqueKey(List<String> columnNames, boolean isEnforced) {}

  /** The columns are aligned with those of the target. */
  record ForeignKey(
      String targetName,
      boolean cascades,
      List<String> columnNames,
      List<String> targetColumnNames) {}

  /** Returns the tables that the role can see, by name. */
  static List<InspectedTable> listAll(Connection connection) throws SQLException {
    List<InspectedTable> tables = new ArrayList<>();
    for (String name : Sql.of(TABLE_QUERY, NAME_EXPRESSION).queryStrings(connection)) {
      CatalogTable catalog = CatalogTable.find(connection, name);
      if (catalog != null) {
        tables.add(read(connection, name, catalog));
      }
    }
    return tables;
  }

  private static InspectedTable read(Connection connection, String name, CatalogTable catalog)
      throws SQLException {
    Sql id = Sql.bind(catalog.sqlName(), "regclass");
    List<UniqueKey> keys = new ArrayList<>();
    catalog.indexes().stream()
        .filter(
            index -> index.isUnique() && !index.isPartial() && !index.columnNames().contains(""))
        .forEach(index -> keys.add(new UniqueKey(index.columnNames(), !catalog.hasChildTables())));
    if (catalog.isPartitioned() || catalog.hasChildTables()) {
      keys.addAll(
          Sql.of(PARTIAL_KEY_QUERY, catalog.selectDescendants())
              .queryRows(connection, row -> new UniqueKey(CatalogTable.readList(row, 1), false)));
    }
    keys.removeIf(key -> !catalog.columns().keySet().containsAll(key.columnNames()));
    return new InspectedTable(
        name,
        catalog,
        keys,
        Sql.of(FOREIGN_KEY_QUERY, NAME_EXPRESSION, id)
            .queryRows(
                connection,
                row ->
                    new ForeignKey(
                        row.getString(1),
                        row.getBoolean(2),
                        CatalogTable.readList(row, 3),
                        CatalogTable.readList(row, 4))),
        Sql.of(
                "SELECT sum(greatest(reltuples, 0)) FROM {} JOIN pg_class c ON c.oid = id WHERE relkind <> 'p'",
                catalog.selectDescendants())
            .queryRows(connection, row -> row.getDouble(1))
            .getFirst(),
        Sql.of(TRIGGER_TARGET_QUERY, id).queryExists(connection));
  }

  CatalogColumn getColumn(String columnName) {
    return Objects.requireNonNull(catalog.columns().get(columnName));
  }

  /** Returns the keys of one column that can be a document's identity, the best first. */
  List<UniqueKey> listIdentities() {
    return keys.stream()
        .filter(
            key ->
                key.columnNames().size() == 1
                    && TypeProposal.findIdentityType(getColumn(key.columnNames().getFirst()))
                        != null)
        .sorted(
            Comparator.comparing(
                key -> !getColumn(key.columnNames().getFirst()).isDeclaredNotNull()))
        .toList();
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

  /** Returns whether no two rows share the key's values, or null if the scan has failed. */
  @Nullable Boolean scanIsUnique(Connection connection, UniqueKey key) throws SQLException {
    List<Boolean> duplicates =
        TypeProposal.tryScan(
            connection,
            Sql.of(
                "SELECT FROM {} GROUP BY {} HAVING count(*) > 1 LIMIT 1",
                catalog.sqlName(),
                String.join(", ", Lists.transform(key.columnNames(), Sql::quoteName))),
            _ -> true);
    return duplicates == null ? null : duplicates.isEmpty();
  }
}

package io.docfed.store.postgresql.table;

import com.google.common.collect.Lists;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The state of some tables' definitions. It changes with any column, index, partition, child table
 * or enum label, and when a table is replaced, truncated or rewritten.
 *
 * @param arguments three arrays of constants: the tables, those relations that may get children,
 *     and the columns' types if they are enums. With them, {@link #formatExpression} needs no
 *     recursion. A cached plan with the first two is invalidated by DDL on those relations
 */
public record CatalogVersion(List<String> arguments, String text) {
  private static final String QUERY =
      """
      WITH RECURSIVE tables(ids) AS (SELECT ARRAY(SELECT to_regclass(name) FROM unnest({}) name)),
        types(id) AS (
          SELECT atttypid FROM pg_attribute, tables WHERE attrelid = ANY(ids::oid[]) AND attnum > 0
          UNION SELECT typbasetype FROM pg_type JOIN types ON oid = id)
      SELECT (SELECT concat('ARRAY[', string_agg(format('%L::regclass::oid', id), ', '), ']::oid[]') FROM unnest(parent_ids) id),
        enum_ids::text, {} FROM (SELECT ids::oid[] AS table_ids,
        ARRAY(SELECT oid FROM {} JOIN pg_class ON oid = id WHERE relkind = 'p' OR NOT relispartition) AS parent_ids,
        ARRAY(SELECT oid FROM types JOIN pg_type ON oid = id WHERE typtype = 'e') AS enum_ids FROM tables OFFSET 0) a""";

  public boolean hasEnums() {
    return !arguments.getLast().startsWith("'{}'");
  }

  /** Reads the version of the named tables, of which any may be missing. */
  public static CatalogVersion read(Connection connection, List<String> names) throws SQLException {
    List<String> sqlNames = Lists.transform(names, CatalogTable::quoteTableName);
    String tableIds =
        sqlNames.stream()
            .map(name -> Sql.quoteLiteral(name) + "::regclass::oid")
            .collect(Collectors.joining(", ", "ARRAY[", "]"));
    return Sql.of(
            QUERY,
            Sql.bindArray(sqlNames, "text"),
            formatExpression(List.of("table_ids", "parent_ids", "enum_ids")),
            CatalogTable.selectDescendants(Sql.of("ids")))
        .queryRows(
            connection,
            row ->
                new CatalogVersion(
                    List.of(tableIds, row.getString(1), "'" + row.getString(2) + "'::oid[]"),
                    row.getString(3)))
        .getFirst();
  }

  /**
   * Returns the expression of the current {@link #text}, for three expressions of the type oid[]. A
   * catalog row's xmin changes whenever a DDL statement updates the row.
   */
  public static String formatExpression(List<String> arguments) {
    return """
        concat_ws(' ', (SELECT string_agg(concat(id, '/', pg_relation_filenode(id)), ' ') FROM unnest(%1$s) id),
          (SELECT sum(hashtext(xmin::text)) FROM pg_attribute WHERE attrelid = ANY(%1$s) AND attnum > 0),
          (SELECT sum(hashoid(indexrelid)) FROM pg_index WHERE indrelid = ANY(%1$s) AND indisvalid),
          (SELECT sum(hashtext(concat(inhrelid, '/', xmin))) FROM pg_inherits WHERE inhparent = ANY(%2$s)),
          CASE WHEN cardinality(%3$s) > 0 THEN (SELECT sum(hashtext(xmin::text)) FROM pg_enum WHERE enumtypid = ANY(%3$s)) END)"""
        .formatted(arguments.toArray());
  }
}

package io.docfed.store.postgresql.table;

import com.google.common.base.Splitter;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A table or view, as the database's catalog describes it.
 *
 * @param sqlName quoted, and qualified where the search path needs it
 * @param isTable false for a view or a foreign table
 * @param hasChildTables whether other tables inherit from it, whose rows its indexes and
 *     constraints may not cover
 * @param columns in table order
 */
public record CatalogTable(
    String sqlName,
    boolean isTable,
    boolean isPartitioned,
    boolean hasChildTables,
    Map<String, CatalogColumn> columns,
    List<Index> indexes) {
  private static final String TABLE_QUERY =
      """
      SELECT relkind IN ('r', 'p'), relkind = 'p', relkind <> 'p' AND EXISTS (SELECT FROM pg_inherits WHERE inhparent = c.oid)
      FROM pg_class c WHERE oid = to_regclass({})
        AND NOT (relname IN ('state', 'journal', 'documents', 'loads', 'checksums') AND {})""";

  private static final String COLUMN_QUERY =
      """
      WITH RECURSIVE types AS (
        SELECT attnum, atttypid AS type_id, atttypmod AS modifier, false AS is_element FROM pg_attribute
        WHERE attrelid = {} AND attnum > 0 AND NOT attisdropped
        UNION ALL
        SELECT attnum, CASE typtype WHEN 'd' THEN typbasetype ELSE typelem END,
          CASE typtype WHEN 'd' THEN typtypmod ELSE modifier END, is_element OR typtype <> 'd'
        FROM types JOIN pg_type ON oid = type_id
        WHERE typtype = 'd' OR (typinput = 'array_in'::regproc AND NOT is_element))
      SELECT a.attname, t.typname, format_type(t.oid, -1),
        CASE t.typname WHEN 'money' THEN (19 << 16) + scale(0::money::numeric) + 4 ELSE types.modifier END,
        a.attnotnull AND NOT EXISTS (SELECT FROM pg_constraint
          WHERE conrelid = a.attrelid AND contype = 'n' AND conkey[1] = a.attnum AND NOT convalidated),
        CASE WHEN c.oid IS NOT NULL THEN c.oid::regcollation::text END,
        coalesce(c.collisdeterministic, true),
        CASE c.collprovider
          WHEN 'd' THEN (SELECT CASE coalesce(to_jsonb(d) ->> 'datlocprovider', 'c')
              WHEN 'c' THEN d.datcollate IN ('C', 'POSIX') WHEN 'b' THEN true END
            FROM pg_database d WHERE d.datname = current_database())
          WHEN 'c' THEN c.collcollate IN ('C', 'POSIX') WHEN 'b' THEN true END,
        ARRAY(SELECT enumlabel::text FROM pg_enum WHERE enumtypid = t.oid), a.attgenerated <> '',
        strpos(1.5::money::text, '1,5') > 0, is_element
      FROM types JOIN pg_type t ON t.oid = type_id AND t.typtype <> 'd'
        JOIN pg_attribute a ON a.attrelid = {} AND a.attnum = types.attnum
        LEFT JOIN pg_collation c ON c.oid = a.attcollation
      ORDER BY a.attnum, is_element DESC""";
  private static final String INDEX_QUERY =
      """
      SELECT indexrelid::regclass::text, indisunique, indpred IS NOT NULL,
        ARRAY(SELECT coalesce(attname::text, '') FROM unnest(indkey) WITH ORDINALITY k(number, n)
          LEFT JOIN pg_attribute ON attrelid = indrelid AND attnum = k.number
          WHERE n <= indnkeyatts ORDER BY n)
      FROM pg_index WHERE indrelid = {} AND indisvalid ORDER BY NOT indisprimary, indexrelid""";

  /** The catalog does not list the relations that a view reads through a function. */
  private static final String REMOTE_QUERY =
      """
      SELECT FROM pg_foreign_table, {} WHERE ftrelid = id OR EXISTS (
        SELECT FROM pg_rewrite w JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = w.oid
          JOIN pg_proc p ON refclassid = 'pg_proc'::regclass AND p.oid = refobjid
        WHERE ev_class = id AND proretset)""";

  private record Kind(boolean isTable, boolean isPartitioned, boolean hasChildTables) {}

  /**
   * An index. The primary key's comes first.
   *
   * @param columnNames the key columns, with "" for an expression
   */
  public record Index(String name, boolean isUnique, boolean isPartial, List<String> columnNames) {}

  /** Quotes {@code table} or {@code schema.table}. Names are case-sensitive. */
  public static String quoteTableName(String name) {
    return Splitter.on('.')
        .limit(2)
        .splitToStream(name)
        .map(Sql::quoteName)
        .collect(Collectors.joining("."));
  }

  /** Matches the OID of a schema that holds the side tables of any managed source. */
  public static Sql matchSideSchema(String schemaId) {
    return Sql.of(
        "EXISTS (SELECT FROM pg_proc WHERE proname = 'refuse_write' AND pronamespace = {})",
        schemaId);
  }

  /** Returns null if the name is that of no relation, or of a side table. */
  public static @Nullable CatalogTable find(Connection connection, String name)
      throws SQLException {
    String sqlName = quoteTableName(name);
    List<Kind> kinds =
        Sql.of(TABLE_QUERY, Sql.bind(sqlName, "text"), matchSideSchema("relnamespace"))
            .queryRows(
                connection,
                row -> new Kind(row.getBoolean(1), row.getBoolean(2), row.getBoolean(3)));
    if (kinds.isEmpty()) {
      return null;
    }
    Kind kind = kinds.getFirst();
    Sql table = Sql.bind(sqlName, "regclass");
    Map<String, CatalogColumn> columns = new LinkedHashMap<>();
    // PostgreSQL does not enforce the constraints of a foreign table, which may be a partition.
    boolean isRemote =
        Sql.of(REMOTE_QUERY, selectReadRelations(Sql.of("ARRAY[{}::oid]", table)))
            .queryExists(connection);
    boolean enforcesNotNull = !kind.hasChildTables() && !isRemote;
    // The row of an array's elements precedes that of the array, which replaces it.
    var _ =
        Sql.of(COLUMN_QUERY, table, table)
            .queryRows(
                connection,
                row -> {
                  CatalogColumn column =
                      readColumn(row, enforcesNotNull, isRemote, columns.get(row.getString(1)));
                  columns.put(row.getString(1), column);
                  return column;
                });
    List<Index> indexes =
        Sql.of(INDEX_QUERY, table)
            .queryRows(
                connection,
                row ->
                    new Index(
                        row.getString(1), row.getBoolean(2), row.getBoolean(3), readList(row, 4)));
    return new CatalogTable(
        sqlName, kind.isTable(), kind.isPartitioned(), kind.hasChildTables(), columns, indexes);
  }

  /**
   * Returns the relation {@code t(id)} of an array of tables, their partitions and child tables.
   * Like a query, it omits a partition whose detachment is pending, for which PostgreSQL 13 has no
   * column.
   */
  static Sql selectDescendants(Sql tableIds) {
    return Sql.of(
        "(WITH RECURSIVE d(id) AS (SELECT unnest({}) UNION SELECT inhrelid::regclass FROM pg_inherits i, d"
            + " WHERE inhparent = id AND to_jsonb(i) ->> 'inhdetachpending' IS DISTINCT FROM 'true') TABLE d) t",
        tableIds);
  }

  /**
   * Returns the relation {@code t(id)} of an array of OIDs of relations, their partitions and child
   * tables, and the relations that their views read.
   */
  public static Sql selectReadRelations(Sql relationIds) {
    return Sql.of(
        """
        (WITH RECURSIVE r(id) AS (SELECT unnest({}) UNION SELECT child FROM r, LATERAL (
            SELECT inhrelid FROM pg_inherits WHERE inhparent = id
            UNION ALL SELECT refobjid FROM pg_rewrite w JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = w.oid
              WHERE ev_class = id AND ev_type = '1' AND refclassid = 'pg_class'::regclass) c(child)) TABLE r) t""",
        relationIds);
  }

  /** Returns the relation {@code t(id)} of this table, its partitions and its child tables. */
  public Sql selectDescendants() {
    return selectDescendants(Sql.of("ARRAY[{}]", Sql.bind(sqlName, "regclass")));
  }

  private static CatalogColumn readColumn(
      ResultSet row, boolean enforcesNotNull, boolean isRemote, @Nullable CatalogColumn element)
      throws SQLException {
    return new CatalogColumn(
        row.getBoolean(12) ? CatalogColumn.ELEMENT_NAME : row.getString(1),
        row.getString(2),
        row.getString(3),
        row.getInt(4),
        !(enforcesNotNull && row.getBoolean(5)),
        row.getBoolean(5),
        row.getString(6),
        row.getBoolean(7) && !isRemote,
        row.getBoolean(8) && !isRemote,
        readList(row, 9),
        isRemote,
        row.getBoolean(10),
        row.getBoolean(11),
        element);
  }

  /** Returns a result's column of the type text[]. */
  public static List<String> readList(ResultSet row, int index) throws SQLException {
    return List.of((String[]) row.getArray(index).getArray());
  }

  /** Returns whether an index over all rows starts with the column. */
  public boolean isIndexed(String columnName) {
    return indexes.stream()
        .anyMatch(index -> !index.isPartial() && index.columnNames().getFirst().equals(columnName));
  }
}

package io.docfed.store.postgresql;

import com.google.common.collect.Lists;
import io.docfed.store.postgresql.table.MappedColumn;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;

/**
 * A constraint that two changes to different documents can each satisfy, and violate together: a
 * unique index, an exclusion constraint, or one side of a foreign key between managed tables.
 *
 * <p>Two rows conflict if they have the same hash and different holders. The hash follows the
 * equality of the value's type and collation. An exclusion constraint has none, so all its rows
 * count as one value.
 *
 * @param columnNames with "" for an expression or a predicate
 * @param hash an expression over one row of the table
 * @param holder an expression over one row of the table
 * @param condition matches the rows that can conflict
 */
record CrossRowConstraint(
    String name,
    Kind kind,
    List<String> columnNames,
    String hash,
    String holder,
    String condition) {
  /** Omits an index that contains the given columns. */
  private static final String INDEX_QUERY =
      """
      SELECT indexrelid::regclass::text, CASE WHEN indisexclusion THEN 'EXCLUSION' ELSE 'UNIQUE' END,
        pg_get_expr(indpred, indrelid), coalesce((to_jsonb(i) ->> 'indnullsnotdistinct')::boolean, false),
        ARRAY(SELECT coalesce((SELECT attname::text FROM pg_attribute WHERE attrelid = indrelid AND attnum = indkey[k]), '')
          FROM generate_series(0, indnkeyatts - 1) k),
        ARRAY(SELECT '(' || pg_get_indexdef(indexrelid, k + 1, false) || ')'
            || coalesce(' COLLATE ' || nullif(indcollation[k], 0)::regcollation, '')
          FROM generate_series(0, indnkeyatts - 1) k)
      FROM pg_index i
      WHERE indrelid IN (SELECT id FROM {})
        AND (indisexclusion OR (indisunique AND NOT ARRAY(SELECT attname::text FROM pg_attribute
          WHERE attrelid = indrelid AND attnum = ANY(indkey[0:indnkeyatts - 1])) @> {}))
        AND NOT (SELECT relispartition FROM pg_class WHERE oid = indexrelid)""";

  /** Omits a key that joins two identities, which stays within one document. */
  private static final String FOREIGN_KEY_QUERY =
      """
      WITH managed(id, identity) AS ({})
      SELECT conname::text, kind, NULL::text, false, names, expressions
      FROM pg_constraint JOIN managed child ON child.id = conrelid JOIN managed parent ON parent.id = confrelid,
        LATERAL (VALUES ('REFERENCING', conrelid, conkey), ('REFERENCED', confrelid, confkey)) side(kind, id, numbers),
        LATERAL (SELECT array_agg(own.attname::text ORDER BY n) AS names,
            array_agg(format('(%I::%s)', own.attname, format_type(p.atttypid, -1))
              || coalesce(' COLLATE ' || nullif(p.attcollation, 0)::regcollation, '') ORDER BY n) AS expressions,
            bool_or(c.attname = child.identity AND p.attname = parent.identity) AS joins_identities
          FROM generate_subscripts(conkey, 1) n
            JOIN pg_attribute own ON own.attrelid = side.id AND own.attnum = numbers[n]
            JOIN pg_attribute c ON c.attrelid = conrelid AND c.attnum = conkey[n]
            JOIN pg_attribute p ON p.attrelid = confrelid AND p.attnum = confkey[n]) columns
      WHERE contype = 'f' AND conparentid = 0 AND side.id IN (SELECT id FROM {}) AND NOT joins_identities""";

  /** What the constraint means for the table's rows. */
  enum Kind {
    UNIQUE,
    EXCLUSION,
    REFERENCING,
    /** Conflicts when a change removes the value. The others do when it enters one. */
    REFERENCED
  }

  /** Lists the constraints of table, which is one of managedTables. */
  static List<CrossRowConstraint> listAll(
      Connection connection, MappedTable table, List<MappedTable> managedTables)
      throws SQLException {

    List<MappedColumn> key = table.listKeyColumns();
    // An index that contains the key still counts if it can equate two different keys.
    List<String> keyNames =
        key.stream().allMatch(MappedColumn::hasExactEquality)
            ? Lists.transform(key, column -> column.getMapping().getName())
            : List.of("");
    Sql indexes =
        Sql.of(
            INDEX_QUERY, table.getCatalog().selectDescendants(), Sql.bindArray(keyNames, "text"));
    Sql foreignKeys =
        Sql.of(
            FOREIGN_KEY_QUERY,
            Sql.join(
                " UNION ALL ",
                Lists.transform(
                    managedTables,
                    managed ->
                        Sql.of(
                            "SELECT id, {} FROM {}",
                            Sql.bind(managed.getMapping().identity().getName(), "text"),
                            managed.getCatalog().selectDescendants()))),
            table.getCatalog().selectDescendants());

    return Sql.of("({}) UNION ALL ({})", indexes, foreignKeys)
        .queryRows(connection, row -> readConstraint(row, key));
  }

  private static CrossRowConstraint readConstraint(ResultSet row, List<MappedColumn> key)
      throws SQLException {
    Kind kind = Kind.valueOf(row.getString(2));
    String predicate = row.getString(3);
    List<String> columnNames = Lists.newArrayList((String[]) row.getArray(5).getArray());
    List<String> expressions = List.of((String[]) row.getArray(6).getArray());
    List<String> conditions = Lists.newArrayList("TRUE");
    if (predicate != null) {
      columnNames.add("");
      conditions.add("(" + predicate + ")");
    }
    if (!row.getBoolean(4)) {
      expressions.forEach(expression -> conditions.add(expression + " IS NOT NULL"));
    }
    String hash = "0";
    for (String expression : kind == Kind.EXCLUSION ? List.<String>of() : expressions) {
      hash = "hash_array_extended(ARRAY[%s], %s)".formatted(expression, hash);
    }
    String holder =
        switch (kind) {
          case UNIQUE, EXCLUSION -> "ROW(%s)::text".formatted(MappedTable.joinNames(key));
          case REFERENCING, REFERENCED -> "'%s'::text".formatted(kind);
        };
    return new CrossRowConstraint(
        row.getString(1),
        kind,
        columnNames,
        Sql.escapeOperators(hash),
        holder,
        Sql.escapeOperators(String.join(" AND ", conditions)));
  }
}

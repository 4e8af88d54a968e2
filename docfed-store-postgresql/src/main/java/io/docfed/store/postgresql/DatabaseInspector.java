package io.docfed.store.postgresql;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.source.inspect.FederationDrafter;
import io.docfed.source.inspect.InspectedColumn;
import io.docfed.source.inspect.InspectedDatabase;
import io.docfed.source.inspect.InspectedTable;
import io.docfed.source.inspect.InspectedTable.ForeignKey;
import io.docfed.source.inspect.InspectedTable.UniqueKey;
import io.docfed.source.inspect.TypeProposal;
import io.docfed.store.postgresql.table.CatalogColumn;
import io.docfed.store.postgresql.table.CatalogTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads the catalog for a {@link FederationDrafter}. Partitions count as part of their table. */
public final class DatabaseInspector implements InspectedDatabase {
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

  private interface Query<T> {
    T run() throws SQLException;
  }

  private final Endpoint endpoint;
  private final Connection connection;
  private final Map<String, CatalogTable> catalogsByName = new HashMap<>();

  private DatabaseInspector(Endpoint endpoint, Connection connection) {
    this.endpoint = endpoint;
    this.connection = connection;
  }

  /** Returns a draft with one read-only source. See {@link FederationDrafter#createDraft}. */
  public static FederationDrafter.Draft inspect(
      Endpoint endpoint, FederationDrafter.Choice choice, Map<String, Object> storeOptions) {
    try (Connection connection = endpoint.withReadOnlyRole().connect()) {
      return FederationDrafter.createDraft(
          new DatabaseInspector(endpoint, connection), choice, storeOptions);
    } catch (SQLException e) {
      throw translateError(endpoint, e);
    }
  }

  private static DocfedException translateError(Endpoint endpoint, SQLException error) {
    return new DocfedException(
        ErrorCode.SOURCE_ERROR,
        "cannot inspect " + endpoint + ": " + Database.describe(error),
        error);
  }

  private <T> T call(Query<T> query) {
    try {
      return query.run();
    } catch (SQLException e) {
      throw translateError(endpoint, e);
    }
  }

  @Override
  public String getName() {
    return call(connection::getCatalog);
  }

  @Override
  public String getStoreType() {
    return PostgresStoreProvider.TYPE;
  }

  @Override
  public Map.Entry<String, Object> getMode() {
    return Map.entry("read_only", true);
  }

  @Override
  public boolean supportsJoins() {
    return true;
  }

  @Override
  public Optional<String> readTimeZone() {
    return Optional.of(call(() -> Sql.of("SHOW TimeZone").queryStrings(connection).getFirst()))
        .filter(ZoneId.getAvailableZoneIds()::contains);
  }

  @Override
  public List<InspectedTable> listTables() {
    return call(
        () -> {
          List<InspectedTable> tables = new ArrayList<>();
          for (String name : Sql.of(TABLE_QUERY, NAME_EXPRESSION).queryStrings(connection)) {
            CatalogTable catalog = CatalogTable.find(connection, name);
            if (catalog != null) {
              catalogsByName.put(name, catalog);
              tables.add(readTable(name, catalog));
            }
          }
          return tables;
        });
  }

  private InspectedTable readTable(String name, CatalogTable catalog) throws SQLException {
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
        catalog.sqlName(),
        ImmutableMap.copyOf(
            Maps.transformValues(catalog.columns(), column -> describeColumn(catalog, column))),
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

  private static InspectedColumn describeColumn(CatalogTable table, CatalogColumn column) {
    InspectedColumn.Usage usage =
        ColumnTypes.supportsColumn(column)
            ? InspectedColumn.Usage.VALUE
            : InspectedColumn.Usage.NONE;
    InspectedColumn.TimeKind timeKind =
        column.hasType("date", "timestamptz")
            ? InspectedColumn.TimeKind.ABSOLUTE
            : InspectedColumn.TimeKind.NONE;
    return new InspectedColumn(
        column.name(),
        column.sqlType(),
        column.nullable(),
        column.isDeclaredNotNull(),
        column.isGenerated(),
        table.isIndexed(column.name()),
        ColumnTypes.supportsKey(column) ? InspectedColumn.Usage.ITEM_KEY : usage,
        Objects.requireNonNullElse(column.element(), column).hasType("timestamp")
            ? InspectedColumn.TimeKind.LOCAL
            : timeKind,
        ColumnTypes.findIdentityType(column));
  }

  private CatalogTable getCatalog(InspectedTable table) {
    return Objects.requireNonNull(catalogsByName.get(table.name()));
  }

  @Override
  public @Nullable Boolean scanIsUnique(InspectedTable table, List<String> columnNames) {
    Sql query =
        Sql.of(
            "SELECT FROM {} GROUP BY {} HAVING count(*) > 1 LIMIT 1",
            table.sqlName(),
            String.join(", ", Lists.transform(columnNames, Sql::quoteName)));
    try {
      List<Boolean> duplicates = ColumnTypes.tryScan(connection, query, _ -> true);
      return duplicates == null ? null : duplicates.isEmpty();
    } catch (SQLException e) {
      throw translateError(endpoint, e);
    }
  }

  @Override
  public Map<String, TypeProposal> proposeTypes(InspectedTable table) {
    return call(() -> ColumnTypes.proposeTypes(connection, getCatalog(table)));
  }

  @Override
  public List<Assignment> listAssignments(InspectedTable table, boolean isHeader) {
    List<TriggerAssignment> assignments =
        new ArrayList<>(call(() -> TriggerAssignment.listAll(connection, getCatalog(table))));
    if (isHeader) {
      assignments.addAll(
          call(() -> TriggerAssignment.listLikelyUpdates(connection, getCatalog(table))));
    }
    return assignments.stream()
        .map(
            assignment ->
                new Assignment(
                    assignment.columnName(),
                    assignment.replacesValue(),
                    "Without read_only, " + assignment.describeProblem() + "."))
        .toList();
  }
}

package io.docfed.store.postgresql;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.schema.DataType;
import io.docfed.store.postgresql.table.CatalogColumn;
import io.docfed.store.postgresql.table.CatalogTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Drafts a federation file from a database's catalog. {@link TypeProposal} chooses the types.
 *
 * <p>One table is the header. A table that refers to its key, and is unique on that reference and
 * one more column, is a collection. A column that starts an index gets the filters that it serves.
 */
public final class DatabaseInspector {
  private static final String TABLE_QUERY =
      """
      SELECT CASE WHEN pg_table_is_visible(c.oid) THEN '' ELSE nspname || '.' END || relname
      FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
      WHERE relkind IN ('r', 'p') AND NOT relispartition AND has_schema_privilege(n.oid, 'USAGE')
        AND nspname !~ '^(pg_|information_schema$|docfed$)'
      ORDER BY (SELECT count(*) FROM pg_constraint WHERE confrelid = c.oid AND conkey[1] = ANY(
        SELECT unnest(indkey) FROM pg_index WHERE indrelid = conrelid AND indisunique)) DESC, 1""";
  private static final String REFERENCE_QUERY =
      """
      SELECT a.attname, target.attname
      FROM pg_constraint JOIN pg_attribute a ON a.attrelid = conrelid AND a.attnum = ANY(conkey)
        JOIN pg_attribute target ON target.attrelid = confrelid
          AND target.attnum = confkey[array_position(conkey, a.attnum)]
      WHERE conrelid = {} AND confrelid = {} ORDER BY cardinality(conkey), a.attnum""";

  /** A column of a foreign key, and the header's column that it refers to. */
  private record Reference(String columnName, String targetName) {}

  /**
   * A federation file as nested maps and lists.
   *
   * @param notes what was omitted or inferred
   */
  public record Draft(Map<String, Object> federation, List<String> notes) {}

  private final Connection connection;
  private final List<String> notes = new ArrayList<>();
  private final Map<String, Object> mappings = new LinkedHashMap<>();
  private final Map<String, List<String>> filters = new LinkedHashMap<>();

  private DatabaseInspector(Connection connection) {
    this.connection = connection;
  }

  /**
   * Returns a draft with one read-only source.
   *
   * @param headerName the header's table, or null for the one that most tables depend on
   * @param storeOptions how the source reaches the database
   */
  public static Draft inspect(
      Endpoint endpoint, @Nullable String headerName, Map<String, Object> storeOptions) {
    try (Connection connection = endpoint.withReadOnlyRole().connect()) {
      return new DatabaseInspector(connection).draftFederation(headerName, storeOptions);
    } catch (SQLException e) {
      throw new DocfedException(
          ErrorCode.SOURCE_ERROR, "cannot inspect " + endpoint + ": " + Database.describe(e), e);
    }
  }

  private Draft draftFederation(@Nullable String requestedName, Map<String, Object> storeOptions)
      throws SQLException {
    Map<String, CatalogTable> tables = new LinkedHashMap<>();
    for (String name : Sql.of(TABLE_QUERY).queryStrings(connection)) {
      Optional.ofNullable(CatalogTable.find(connection, name))
          .ifPresent(table -> tables.put(name, table));
    }
    List<String> candidates =
        tables.keySet().stream()
            .filter(name -> findIdentity(Objects.requireNonNull(tables.get(name))).isPresent())
            .toList();
    String headerName =
        requestedName == null && !candidates.isEmpty() ? candidates.getFirst() : requestedName;
    if (headerName == null || !candidates.contains(headerName)) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST,
          "the header needs a table with a unique integer, text or uuid column; those are "
              + candidates);
    }
    CatalogTable header = Objects.requireNonNull(tables.remove(headerName));
    CatalogColumn identity = findIdentity(header).orElseThrow();
    Map<String, String> fields = draftFragment(headerName, header, identity.name(), null);
    Map<String, Object> collections = new LinkedHashMap<>();
    for (Map.Entry<String, CatalogTable> entry : tables.entrySet()) {
      draftCollection(entry.getKey(), entry.getValue(), header, identity, collections);
    }

    Map<String, Object> options = new LinkedHashMap<>(storeOptions);
    options.put("mapping", mappings);
    Map<String, Object> capabilities = new LinkedHashMap<>(filters);
    capabilities.put("count", true);
    capabilities.put("aggregates", true);
    List<String> selected = new ArrayList<>(List.of(toGlobalName(identity.name())));
    selected.addAll(fields.keySet());
    selected.addAll(collections.keySet());
    Map<String, Object> source =
        ImmutableMap.of(
            "view",
            "SELECT " + String.join(", ", selected) + " FROM " + toGlobalName(headerName),
            "read_only",
            true,
            "capabilities",
            capabilities,
            "store",
            ImmutableMap.of("type", PostgresStoreProvider.TYPE, "options", options));
    return new Draft(
        ImmutableMap.of(
            "document", toGlobalName(headerName),
            "identity",
                Map.of(toGlobalName(identity.name()), identity.isInteger() ? "BIGINT" : "VARCHAR"),
            "fields", fields,
            "collections", collections,
            "sources",
                Map.of(Ascii.truncate(toGlobalName(connection.getCatalog()), 48, ""), source)),
        notes);
  }

  private static Optional<CatalogColumn> findIdentity(CatalogTable table) {
    return listUniqueKeys(table, 1)
        .map(names -> Objects.requireNonNull(table.columns().get(names.getFirst())))
        .filter(column -> column.isInteger() || column.hasType("text", "varchar", "bpchar", "uuid"))
        .findFirst();
  }

  private static Stream<List<String>> listUniqueKeys(CatalogTable table, int columnCount) {
    return table.indexes().stream()
        .filter(index -> index.isUnique() && !index.isPartial())
        .map(CatalogTable.Index::columnNames)
        .filter(names -> names.size() == columnCount && !names.contains(""));
  }

  private void draftCollection(
      String name,
      CatalogTable table,
      CatalogTable header,
      CatalogColumn identity,
      Map<String, Object> collections)
      throws SQLException {
    List<Reference> references =
        Sql.of(
                REFERENCE_QUERY,
                Sql.bind(table.sqlName(), "regclass"),
                Sql.bind(header.sqlName(), "regclass"))
            .queryRows(connection, row -> new Reference(row.getString(1), row.getString(2)));
    List<String> candidates =
        references.stream()
            .filter(candidate -> candidate.targetName().equals(identity.name()))
            .map(Reference::columnName)
            .distinct()
            .toList();
    if (candidates.isEmpty() && !references.isEmpty()) {
      notes.add(
          "Left out table %s: it refers to %s.%s, and the identity is %s."
              .formatted(
                  name, header.sqlName(), references.getFirst().targetName(), identity.name()));
      return;
    }
    String reference = candidates.isEmpty() ? identity.name() : candidates.getFirst();
    // An item's key is the rest of a key that includes the reference, or else a key of its own.
    Optional<CatalogColumn> key =
        Stream.concat(
                listUniqueKeys(table, 2).filter(names -> names.contains(reference)),
                listUniqueKeys(table, 1))
            .flatMap(List::stream)
            .filter(column -> !column.equals(reference))
            .map(column -> Objects.requireNonNull(table.columns().get(column)))
            .filter(TypeProposal::supportsColumn)
            .findFirst();
    // Without a foreign key, a unique column of the identity's name is the table's own id.
    boolean isOwnId =
        candidates.isEmpty()
            && listUniqueKeys(table, 1).anyMatch(names -> names.contains(reference));
    if (!table.columns().containsKey(reference) || key.isEmpty() || isOwnId) {
      notes.add(
          "Left out table %s: it has no reference to %s with a key for its items."
              .formatted(name, header.sqlName()));
    } else {
      if (candidates.size() != 1) {
        notes.add(
            "Check that %s.%s is the document's id: the table has %d foreign keys to %s."
                .formatted(name, reference, candidates.size(), header.sqlName()));
      }
      collections.put(toGlobalName(name), draftFragment(name, table, reference, key.get()));
    }
  }

  /** Returns the type of each field, and records the fragment's mapping and filters. */
  private Map<String, String> draftFragment(
      String name, CatalogTable table, String identity, @Nullable CatalogColumn key)
      throws SQLException {
    Map<String, TypeProposal> proposals = TypeProposal.proposeTypes(connection, table);
    List<TriggerAssignment> assignments = TriggerAssignment.listAll(connection, table);
    Map<String, String> types = new LinkedHashMap<>();
    Map<String, String> columnNames = new LinkedHashMap<>();
    for (CatalogColumn column :
        Stream.concat(Stream.ofNullable(key), table.columns().values().stream())
            .distinct()
            .toList()) {
      TypeProposal proposal = proposals.get(column.name());
      String field = toGlobalName(column.name());
      if (column.name().equals(identity)) {
        continue;
      }
      if (proposal == null || types.containsKey(field)) {
        notes.add(
            "Left out column %s.%s of type %s.".formatted(name, column.name(), column.sqlType()));
        continue;
      }
      boolean nullable = column.nullable() && !column.equals(key);
      types.put(field, proposal.type() + (nullable ? "?" : ""));
      if (!field.equals(column.name())) {
        columnNames.put(field, column.name());
      }
      addNotes(name, column, proposal);
      assignments.stream()
          .filter(assignment -> assignment.columnName().equals(column.name()))
          .forEach(
              assignment -> notes.add("Without read_only, " + assignment.describeProblem() + "."));
      if (table.isIndexed(column.name()) && !proposal.isFallback()) {
        addFilters(
            key == null ? field : toGlobalName(name) + "." + field,
            proposal.type(),
            key == null && !nullable);
      }
    }
    mappings.put(
        toGlobalName(name),
        ImmutableMap.of("name", name, "identity", identity, "fields", columnNames));
    return types;
  }

  private void addNotes(String tableName, CatalogColumn column, TypeProposal proposal) {
    if (proposal.note() != null) {
      notes.add("Column %s.%s %s.".formatted(tableName, column.name(), proposal.note()));
    }
    if (column.hasType("timestamp") && !proposal.isFallback()) {
      notes.add(
          "Set store.options.time_zone to the zone of %s.%s, such as UTC."
              .formatted(tableName, column.name()));
    }
  }

  private void addFilters(String field, DataType type, boolean isRequiredHeaderField) {
    List<String> kinds = new ArrayList<>(List.of("equality", type.isText() ? "prefix" : "range"));
    if (isRequiredHeaderField && !type.isText()) {
      kinds.add("top_k");
    }
    kinds.forEach(kind -> filters.computeIfAbsent(kind, _ -> new ArrayList<>()).add(field));
  }

  /** Converts a name such as {@code Sales.OrderLines} to {@code sales_order_lines}. */
  private static String toGlobalName(String name) {
    String converted =
        Ascii.toLowerCase(name.replaceAll("([a-z0-9])([A-Z])", "$1_$2"))
            .replaceAll("[^a-z0-9]+", "_");
    return converted.matches("[a-z].*") ? converted : "x" + converted;
  }
}

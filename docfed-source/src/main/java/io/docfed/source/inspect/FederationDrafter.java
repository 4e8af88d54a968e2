package io.docfed.source.inspect;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.schema.DataType;
import io.docfed.source.inspect.InspectedDatabase.Assignment;
import io.docfed.source.inspect.InspectedTable.ForeignKey;
import io.docfed.source.inspect.InspectedTable.UniqueKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Drafts a federation file from a database's catalog.
 *
 * <p>One table is the header, which {@link HeaderRanking} chooses. A table that refers to its key,
 * and is unique on that reference and one more column, is a collection. A column that starts an
 * index gets the filters that it serves.
 */
public final class FederationDrafter {
  private static final int MAX_NAME_LENGTH = 60;
  private static final int MAX_LISTED_TABLES = 5;

  /**
   * A federation file as nested maps and lists.
   *
   * @param notes what was omitted or inferred
   */
  public record Draft(Map<String, Object> federation, List<String> notes) {}

  private record Header(InspectedTable table, InspectedColumn identity) {}

  private final InspectedDatabase database;
  private final List<String> notes = new ArrayList<>();
  private final Map<String, Object> mappings = new LinkedHashMap<>();
  private final Map<String, List<String>> filters = new LinkedHashMap<>();

  private final List<String> computedFields = new ArrayList<>();
  private String identityName = "";

  /** The columns of local times, with their tables. */
  private final List<String> localTimeColumns = new ArrayList<>();

  private FederationDrafter(InspectedDatabase database) {
    this.database = database;
  }

  /**
   * Returns a draft with one source.
   *
   * @param headerName the header's table, or null for the likeliest
   * @param storeOptions how the source reaches the database
   */
  public static Draft createDraft(
      InspectedDatabase database, @Nullable String headerName, Map<String, Object> storeOptions) {
    return new FederationDrafter(database).draftFederation(headerName, storeOptions);
  }

  private Draft draftFederation(@Nullable String requestedName, Map<String, Object> storeOptions) {
    List<InspectedTable> tables = database.listTables();
    Header chosen = chooseHeader(tables, requestedName);
    InspectedTable header = chosen.table();
    InspectedColumn identity = chosen.identity();
    String documentName = toGlobalName(header.name());
    identityName = toGlobalName(identity.name());
    Map<String, String> fields = draftFragment(documentName, header, identity.name(), null);
    Set<String> usedNames = new HashSet<>(fields.keySet());
    usedNames.addAll(List.of(documentName, identityName));
    Map<String, Object> collections = new LinkedHashMap<>();
    for (InspectedTable table : tables) {
      UniqueKey key = table.name().equals(header.name()) ? null : findItemKey(table, chosen);
      if (key != null) {
        String name = reserveName(toGlobalName(table.name()), usedNames);
        collections.put(
            name,
            draftFragment(
                name,
                table,
                key.columnNames().getFirst(),
                table.getColumn(key.columnNames().getLast())));
      }
    }

    Map<String, Object> options = new LinkedHashMap<>(storeOptions);
    if (!localTimeColumns.isEmpty()) {
      options.put("time_zone", database.readTimeZone().orElse("UTC"));
      notes.add(
          "time_zone is the database's default. Check that it is the zone of: "
              + String.join(", ", localTimeColumns)
              + ".");
    }
    options.putAll(database.getStoreOptions());
    options.put("mapping", mappings);
    Map<String, Object> store = new LinkedHashMap<>(Map.of("type", database.getStoreType()));
    if (!computedFields.isEmpty()) {
      store.put("computed_fields", computedFields);
    }
    store.put("options", options);
    Map<String, Object> capabilities = new LinkedHashMap<>(filters);
    capabilities.put("count", true);
    capabilities.put("aggregates", true);
    List<String> selected = new ArrayList<>(List.of(identityName));
    selected.addAll(fields.keySet());
    selected.addAll(collections.keySet());
    Map<String, Object> source =
        ImmutableMap.of(
            "view",
            "SELECT " + String.join(", ", selected) + " FROM " + documentName,
            database.getMode().getKey(),
            database.getMode().getValue(),
            "capabilities",
            capabilities,
            "store",
            store);
    return new Draft(
        ImmutableMap.of(
            "document", documentName,
            "identity", Map.of(identityName, String.valueOf(identity.identityType())),
            "fields", fields,
            "collections", collections,
            "sources", Map.of(Ascii.truncate(toGlobalName(database.getName()), 48, ""), source)),
        notes);
  }

  private Header chooseHeader(List<InspectedTable> tables, @Nullable String requestedName) {
    List<InspectedTable> candidates =
        HeaderRanking.rankTables(tables).stream().filter(FederationDrafter::hasFields).toList();
    List<String> names = new ArrayList<>(Lists.transform(candidates, InspectedTable::name));
    for (InspectedTable table : candidates) {
      if (requestedName != null && !requestedName.equals(table.name())) {
        continue;
      }
      UniqueKey key = findUniqueKey(table, table.listIdentities());
      names.remove(table.name());
      if (key != null) {
        if (requestedName == null && !names.isEmpty()) {
          notes.add(
              "Took table %s for the document. --table chooses another, such as: %s."
                  .formatted(
                      table.name(), String.join(", ", Iterables.limit(names, MAX_LISTED_TABLES))));
        }
        return new Header(table, table.getColumn(key.columnNames().getFirst()));
      }
    }
    throw new DocfedException(
        ErrorCode.INVALID_REQUEST,
        "the header needs a table with a unique integer, text or uuid column, and one more column; those are "
            + names);
  }

  private static boolean hasFields(InspectedTable table) {
    return table.columns().values().stream()
            .filter(column -> column.usage() != InspectedColumn.Usage.NONE)
            .count()
        > 1;
  }

  /** Returns the first key that an index enforces or that no two rows share. */
  private @Nullable UniqueKey findUniqueKey(InspectedTable table, List<UniqueKey> keys) {
    for (UniqueKey key : keys) {
      if (key.isEnforced()) {
        return key;
      }
      Boolean isUnique = database.scanIsUnique(table, key.columnNames());
      if (isUnique == null || isUnique) {
        notes.add(
            "No index keeps %s unique in all of %s. %s"
                .formatted(
                    key.columnNames(),
                    table.name(),
                    isUnique == null
                        ? "Test it with config check --values."
                        : "No two rows share it now."));
        return key;
      }
    }
    return null;
  }

  /** Returns the reference to the document and the item's key, or null if the table is left out. */
  private @Nullable UniqueKey findItemKey(InspectedTable table, Header header) {
    String identity = header.identity().name();
    String headerName = header.table().sqlName();
    List<ForeignKey> foreignKeys = table.listForeignKeysTo(header.table());
    List<ForeignKey> references =
        foreignKeys.stream().filter(key -> key.targetColumnNames().contains(identity)).toList();
    if (HeaderRanking.isAuditTable(table)) {
      return omitTable(table, "it seems to be an audit table");
    }
    if (references.isEmpty() && !foreignKeys.isEmpty()) {
      return omitTable(
          table,
          "it refers to %s.%s, and the identity is %s"
              .formatted(
                  headerName, foreignKeys.getFirst().targetColumnNames().getFirst(), identity));
    }
    List<String> candidates =
        references.stream()
            .map(key -> key.columnNames().get(key.targetColumnNames().indexOf(identity)))
            .distinct()
            .toList();
    String reference = candidates.isEmpty() ? identity : candidates.getFirst();
    // Without a foreign key, a unique column of the identity's name is the table's own id.
    boolean isOwnId =
        candidates.isEmpty()
            && table.keys().stream()
                .anyMatch(key -> key.isEnforced() && key.columnNames().equals(List.of(reference)));
    UniqueKey key =
        isOwnId || !table.columns().containsKey(reference)
            ? null
            : findUniqueKey(
                table,
                table
                    .listItemKeys(
                        reference,
                        references.isEmpty() ? List.of() : references.getFirst().columnNames())
                    .stream()
                    .filter(
                        pair ->
                            table.getColumn(pair.columnNames().getLast()).usage()
                                == InspectedColumn.Usage.ITEM_KEY)
                    .toList());
    if (key == null) {
      return omitTable(table, "it has no reference to " + headerName + " with a key for its items");
    }
    if (candidates.size() != 1) {
      notes.add(
          "Check that %s.%s is the document's id: the table has %d foreign keys to %s."
              .formatted(table.name(), reference, candidates.size(), headerName));
    }
    return key;
  }

  private @Nullable UniqueKey omitTable(InspectedTable table, String reason) {
    notes.add("Left out table %s: %s.".formatted(table.name(), reason));
    return null;
  }

  /** Appends a number to a name that is used already, and adds the result to usedNames. */
  private static String reserveName(String name, Set<String> usedNames) {
    String unique = name;
    for (int number = 2; !usedNames.add(unique); number++) {
      unique = name + "_" + number;
    }
    return unique;
  }

  /** Returns the type of each field, and records the fragment's mapping and filters. */
  private Map<String, String> draftFragment(
      String fragmentName, InspectedTable table, String identity, @Nullable InspectedColumn key) {
    String name = table.name();
    Set<String> usedNames = new HashSet<>(Set.of(identityName));
    Map<String, TypeProposal> proposals = database.proposeTypes(table);
    List<Assignment> assignments = database.listAssignments(table, key == null);
    Map<String, String> types = new LinkedHashMap<>();
    Map<String, String> columnNames = new LinkedHashMap<>();
    for (InspectedColumn column :
        Stream.concat(Stream.ofNullable(key), table.columns().values().stream())
            .distinct()
            .toList()) {
      TypeProposal proposal = proposals.get(column.name());

      if (column.name().equals(identity)) {
        continue;
      }
      if (proposal == null) {
        notes.add(
            "Left out column %s.%s of type %s.".formatted(name, column.name(), column.sqlType()));
        continue;
      }
      String field = reserveName(toGlobalName(column.name()), usedNames);
      String qualifiedName = key == null ? field : fragmentName + "." + field;
      List<Assignment> ownAssignments =
          assignments.stream()
              .filter(assignment -> assignment.columnName().equals(column.name()))
              .toList();
      boolean isComputed =
          !column.equals(key)
              && (column.isGenerated()
                  || ownAssignments.stream().anyMatch(Assignment::replacesValue));
      boolean nullable =
          isComputed || ((column.nullable() || proposal.addsNulls()) && !column.equals(key));
      types.put(field, proposal.type() + (nullable ? "?" : ""));
      if (!field.equals(column.name())) {
        columnNames.put(field, column.name());
      }
      addNotes(name, column, proposal);
      if (isComputed) {
        computedFields.add(qualifiedName);
      } else {
        ownAssignments.forEach(assignment -> notes.add(assignment.note()));
      }
      if (column.isIndexed() && !proposal.isFallback() && !proposal.type().isStructured()) {
        addFilters(qualifiedName, proposal.type(), key == null && !nullable);
      }
    }
    mappings.put(
        fragmentName, ImmutableMap.of("name", name, "identity", identity, "fields", columnNames));
    return types;
  }

  private void addNotes(String tableName, InspectedColumn column, TypeProposal proposal) {
    if (proposal.note() != null) {
      notes.add("Column %s.%s %s.".formatted(tableName, column.name(), proposal.note()));
    }
    if (column.timeKind() == InspectedColumn.TimeKind.LOCAL && !proposal.isFallback()) {
      localTimeColumns.add(tableName + "." + column.name());
    }
  }

  private void addFilters(String field, DataType type, boolean isRequiredHeaderField) {
    List<String> kinds = new ArrayList<>(List.of("equality", type.isText() ? "prefix" : "range"));
    if (isRequiredHeaderField && !type.isText() && !type.isFloatingPoint()) {
      kinds.add("top_k");
    }
    kinds.forEach(kind -> filters.computeIfAbsent(kind, _ -> new ArrayList<>()).add(field));
  }

  /** Converts a name such as {@code Sales.OrderLines} to {@code sales_order_lines}. */
  static String toGlobalName(String name) {
    String converted =
        Ascii.toLowerCase(name.replaceAll("([a-z0-9])([A-Z])", "$1_$2"))
            .replaceAll("[^a-z0-9]+", "_");
    return Ascii.truncate(
        converted.matches("[a-z].*") ? converted : "x" + converted, MAX_NAME_LENGTH, "");
  }
}

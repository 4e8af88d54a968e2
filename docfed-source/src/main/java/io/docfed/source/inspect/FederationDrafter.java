package io.docfed.source.inspect;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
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

  /** The header's table and identity column. For null, the drafter takes the likeliest. */
  public record Choice(@Nullable String tableName, @Nullable String identityName) {
    public static final Choice NONE = new Choice(null, null);
  }

  /**
   * How a table refers to the header.
   *
   * @param columns the header's column for each of the table's
   * @param isJoin false if the only column holds the identity
   * @param foreignKeyColumns all columns of the foreign key, if there is one
   */
  private record Reference(
      Map<String, String> columns, boolean isJoin, List<String> foreignKeyColumns) {
    String getFirstColumn() {
      return columns.keySet().iterator().next();
    }
  }

  private record Items(Reference reference, InspectedColumn key) {}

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
   * @param storeOptions how the source reaches the database
   */
  public static Draft createDraft(
      InspectedDatabase database, Choice choice, Map<String, Object> storeOptions) {
    return new FederationDrafter(database).draftFederation(choice, storeOptions);
  }

  private Draft draftFederation(Choice choice, Map<String, Object> storeOptions) {
    List<InspectedTable> tables = database.listTables();
    Header chosen = chooseHeader(tables, choice);
    InspectedTable header = chosen.table();
    InspectedColumn identity = chosen.identity();
    String documentName = toGlobalName(header.name());
    identityName = toGlobalName(identity.name());
    Map<String, String> fields =
        draftFragment(
            documentName,
            header,
            new Reference(Map.of(identity.name(), identity.name()), false, List.of()),
            null);
    Set<String> usedNames = new HashSet<>(fields.keySet());
    usedNames.addAll(List.of(documentName, identityName));
    Map<String, Object> collections = new LinkedHashMap<>();
    for (InspectedTable table : tables) {
      Items items = table.name().equals(header.name()) ? null : findItems(table, chosen);
      if (items != null) {
        String name = reserveName(toGlobalName(table.name()), usedNames);
        collections.put(name, draftFragment(name, table, items.reference(), items.key()));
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

  private Header chooseHeader(List<InspectedTable> tables, Choice choice) {
    String requestedName = choice.tableName();
    List<InspectedTable> candidates =
        HeaderRanking.rankTables(tables).stream().filter(FederationDrafter::hasFields).toList();
    List<String> names = new ArrayList<>(Lists.transform(candidates, InspectedTable::name));
    for (InspectedTable table : candidates) {
      if (requestedName != null && !requestedName.equals(table.name())) {
        continue;
      }
      List<UniqueKey> identities =
          table.listIdentities().stream()
              .filter(
                  key ->
                      choice.identityName() == null
                          || key.columnNames().contains(choice.identityName()))
              .toList();
      UniqueKey key = findUniqueKey(table, identities);
      if (!identities.isEmpty()) {
        names.remove(table.name());
      }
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
        "the header needs a table with a unique integer, text or uuid column%s, and one more column; those are %s"
            .formatted(
                choice.identityName() == null ? "" : " named " + choice.identityName(),
                choice.identityName() == null
                    ? names
                    : Lists.transform(
                        candidates, table -> table.name() + " " + table.listIdentityNames())));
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

  /** Returns null if the table is left out. */
  private @Nullable Items findItems(InspectedTable table, Header header) {
    String headerName = header.table().sqlName();
    if (HeaderRanking.isAuditTable(table)) {
      return omitTable(table, "it seems to be an audit table");
    }
    List<Reference> references = listReferences(table, header);
    Reference reference =
        references.isEmpty() ? findNamesake(table, header) : references.getFirst();
    if (reference != null && reference.isJoin() && !database.supportsJoins()) {
      return omitTable(
          table,
          "it refers to %s.%s, and the identity is %s"
              .formatted(
                  headerName,
                  reference.columns().get(reference.getFirstColumn()),
                  header.identity().name()));
    }
    UniqueKey key =
        reference == null
            ? null
            : findUniqueKey(
                table,
                table
                    .listItemKeys(reference.getFirstColumn(), reference.foreignKeyColumns())
                    .stream()
                    .filter(
                        pair ->
                            table.getColumn(pair.columnNames().getLast()).usage()
                                == InspectedColumn.Usage.ITEM_KEY)
                    .toList());
    if (reference == null || key == null) {
      return omitTable(table, "it has no reference to " + headerName + " with a key for its items");
    }
    long referenceCount = references.stream().map(Reference::getFirstColumn).distinct().count();
    if (referenceCount != 1) {
      notes.add(
          "Check that %s.%s refers to the document: the table has %d foreign keys to %s."
              .formatted(table.name(), reference.getFirstColumn(), referenceCount, headerName));
    }
    if (reference.isJoin()) {
      notes.add(
          "Table %s lacks the identity, so it has a join, which a managed source refuses."
              .formatted(table.name()));
    }
    return new Items(reference, table.getColumn(key.columnNames().getLast()));
  }

  /** Returns the foreign keys to the identity, or else those to another key of the header. */
  private static List<Reference> listReferences(InspectedTable table, Header header) {
    String identity = header.identity().name();
    List<Reference> direct = new ArrayList<>();
    List<Reference> joins = new ArrayList<>();
    for (ForeignKey key : table.listForeignKeysTo(header.table())) {
      Map<String, String> columns = new LinkedHashMap<>();
      Streams.forEachPair(
          key.columnNames().stream(), key.targetColumnNames().stream(), columns::put);
      if (columns.containsValue(identity)) {
        direct.add(
            new Reference(Maps.filterValues(columns, identity::equals), false, key.columnNames()));
      } else {
        joins.add(new Reference(columns, true, key.columnNames()));
      }
    }
    return direct.isEmpty() ? joins : direct;
  }

  /** Finds a column that is named like the identity or the header's best key, and is not unique. */
  private static @Nullable Reference findNamesake(InspectedTable table, Header header) {
    String identity = header.identity().name();
    return Stream.of(identity, header.table().listIdentityNames().getFirst())
        .filter(table.columns()::containsKey)
        .filter(
            name ->
                table.keys().stream()
                    .noneMatch(key -> key.isEnforced() && key.columnNames().equals(List.of(name))))
        .findFirst()
        .map(name -> new Reference(Map.of(name, name), !name.equals(identity), List.of()))
        .orElse(null);
  }

  private @Nullable Items omitTable(InspectedTable table, String reason) {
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
      String fragmentName,
      InspectedTable table,
      Reference reference,
      @Nullable InspectedColumn key) {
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

      if (reference.columns().containsKey(column.name())) {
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
        fragmentName,
        ImmutableMap.of(
            "name",
            name,
            reference.isJoin() ? "join" : "identity",
            reference.isJoin() ? reference.columns() : reference.getFirstColumn(),
            "fields",
            columnNames));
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

package io.docfed.store.mysql.capture;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.docfed.source.capture.LiveSources;
import io.docfed.store.mysql.ControlConnection;
import io.docfed.store.mysql.HeaderJoin;
import io.docfed.store.mysql.MappedTable;
import io.docfed.store.mysql.MysqlDatabase;
import io.docfed.store.mysql.amendment.WrittenTable;
import io.docfed.store.mysql.catalog.Column;
import io.docfed.store.mysql.catalog.ForeignKey;
import io.docfed.store.mysql.catalog.Table;
import io.docfed.store.mysql.catalog.TableName;
import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The mapped tables, and those whose changes cascade to them. InnoDB runs the actions of foreign
 * keys below the binary log, so only the parent's row has an event.
 */
final class WatchedTables {
  /** Reads a parent's definition. */
  interface TableReader {
    /** Returns null after it has reported a problem. */
    @Nullable Table readTable(TableName name) throws IOException;
  }

  private final List<MappedTable> mappedTables;
  private final boolean ignoresNameCase;
  private final Map<TableName, WatchedTable> tablesByName = new LinkedHashMap<>();

  /** The lookups of joins run on control. */
  WatchedTables(
      List<MappedTable> mappedTables, boolean ignoresNameCase, ControlConnection control) {
    this.mappedTables = mappedTables;
    this.ignoresNameCase = ignoresNameCase;
    mappedTables.forEach(table -> addTable(table.definition()).addFragment(table));
    for (MappedTable table : mappedTables) {
      HeaderJoin join = table.join();
      if (join != null) {
        addTable(table.definition())
            .addJoin(
                table.getFragmentIndex(),
                new JoinedTable(table, control),
                addTable(join.header().definition()));
      }
    }
  }

  private WatchedTable addTable(Table definition) {
    return tablesByName.computeIfAbsent(
        normalizeName(definition.name()), _ -> new WatchedTable(definition));
  }

  private TableName normalizeName(TableName name) {
    return ignoresNameCase ? name.toLowerCase() : name;
  }

  List<MappedTable> listMappedTables() {
    return mappedTables;
  }

  List<WrittenTable> listWrittenTables() {
    return mappedTables.stream()
        .map(table -> addTable(table.definition()).toWrittenTable(table))
        .toList();
  }

  Collection<WatchedTable> listTables() {
    return tablesByName.values();
  }

  @Nullable WatchedTable findTable(TableName name) {
    return tablesByName.get(normalizeName(name));
  }

  /** Adds the ancestors and their cascades, up to a fixed point. */
  void followForeignKeys(TableReader reader) throws IOException {
    for (int previousCount = -1; previousCount != countCascades(); ) {
      previousCount = countCascades();
      for (WatchedTable child : List.copyOf(listTables())) {
        for (ForeignKey key : child.getDefinition().foreignKeys()) {
          followForeignKey(child, key, reader);
        }
      }
    }
  }

  private int countCascades() {
    return listTables().stream().mapToInt(WatchedTable::countCascades).sum();
  }

  private void followForeignKey(WatchedTable child, ForeignKey key, TableReader reader)
      throws IOException {
    boolean hasWatchedColumn =
        key.columnNames().stream().map(child.getDefinition()::getColumn).anyMatch(child::isWatched);
    boolean reactsToUpdate = hasWatchedColumn && key.updateAction() != ForeignKey.Action.NONE;
    boolean reactsToDelete =
        switch (key.deleteAction()) {
          case NONE -> false;
          case SET_NULL -> hasWatchedColumn;
          case CASCADE -> !child.listFragments().isEmpty() || child.cascadesDeletes();
        };
    if (!reactsToUpdate && !reactsToDelete) {
      return;
    }
    WatchedTable parent = findTable(key.parentName());
    if (parent == null) {
      Table definition = reader.readTable(key.parentName());
      if (definition == null) {
        return;
      }
      parent = addTable(definition);
    }
    List<Column> parentColumns =
        key.parentColumnNames().stream().map(parent.getDefinition()::getColumn).toList();
    for (Column column : reactsToUpdate ? parentColumns : List.<Column>of()) {
      parent.addUpdateCascade(column, key.name());
    }
    if (reactsToDelete && deletesWholeDocument(child, key, parent)) {
      for (MappedTable fragment : child.listFragments()) {
        parent.addDocumentCascade(
            new WatchedTable.DocumentCascade(parentColumns.getFirst(), fragment));
      }
    } else if (reactsToDelete) {
      parent.addDeleteCascade(key.name());
    }
  }

  /**
   * Returns whether the parent's event tells which rows the cascade deletes. A collation may also
   * match items whose id is spelled otherwise, but those lack a header if the parent is the header,
   * so the mirror does not hold them.
   */
  private static boolean deletesWholeDocument(
      WatchedTable child, ForeignKey key, WatchedTable parent) {
    Column reference = child.getDefinition().getColumn(key.columnNames().getFirst());
    Column target = parent.getDefinition().getColumn(key.parentColumnNames().getFirst());
    return key.deleteAction() == ForeignKey.Action.CASCADE
        && key.columnNames().size() == 1
        && !child.cascadesDeletes()
        && child.listFragments().stream()
            .allMatch(
                table ->
                    table.columns().getFirst().equals(reference)
                        && joinsOnly(table, parent, target))
        && (reference.type().isInteger()
            || parent.listFragments().stream()
                .anyMatch(
                    table ->
                        table.mapping().view().listsAllDocuments()
                            && table.isHeader()
                            && table.columns().getFirst().equals(target)));
  }

  /** Another table's key names no document of a joined collection. */
  private static boolean joinsOnly(MappedTable table, WatchedTable parent, Column target) {
    HeaderJoin join = table.join();
    return join == null
        || (parent.listFragments().contains(join.header()) && join.target().equals(target));
  }

  /**
   * Returns a hash of all that decides how an event is read, and of a {@link ReplicatedPosition}.
   */
  String computeFingerprint(MysqlDatabase database, String replicatedPosition) {
    return Hashing.murmur3_128()
        .hashString(
            LiveSources.describeMappings(database.mappings())
                + replicatedPosition
                + database.readsZeroDatesAsNull()
                + mappedTables.stream().map(table -> table.definition().name()).toList()
                + listTables().stream()
                    .map(table -> table.getDefinition().describeLayout())
                    .toList(),
            UTF_8)
        .toString();
  }
}

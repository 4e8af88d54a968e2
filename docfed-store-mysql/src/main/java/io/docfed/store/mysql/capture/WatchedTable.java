package io.docfed.store.mysql.capture;

import io.docfed.model.change.RowKey;
import io.docfed.source.capture.ChangeEvent;
import io.docfed.source.capture.ContinuityException;
import io.docfed.source.capture.StreamEntry;
import io.docfed.source.mapping.StoredValueException;
import io.docfed.store.mysql.MappedTable;
import io.docfed.store.mysql.amendment.WrittenTable;
import io.docfed.store.mysql.binlog.BinlogEvent;
import io.docfed.store.mysql.binlog.CellFormat;
import io.docfed.store.mysql.binlog.EventType;
import io.docfed.store.mysql.binlog.RowsEvent;
import io.docfed.store.mysql.catalog.Column;
import io.docfed.store.mysql.catalog.ColumnType;
import io.docfed.store.mysql.catalog.Table;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns the row events of a table into changes. The table is mapped, or its changes cascade to one
 * that is.
 */
final class WatchedTable {
  /** Deleting a row deletes the child's rows whose identity is the value of the column. */
  record DocumentCascade(Column column, MappedTable child) {}

  private static final byte[][] NO_IMAGE = {};

  private final Table definition;
  private final List<MappedTable> fragments = new ArrayList<>();
  private final List<DocumentCascade> documentCascades = new ArrayList<>();

  /** The fragments of this table that have a join, by fragment index. */
  private final Map<Integer, JoinedTable> joinedFragments = new TreeMap<>();

  /** The joined collections whose header this table holds, by fragment index. */
  private final Map<Integer, JoinedTable> joinedChildren = new TreeMap<>();

  /** By column index, a foreign key by which an update changes mapped rows that no event names. */
  private final Map<Integer, String> updateCascades = new TreeMap<>();

  /** Such a foreign key for a delete. */
  private @Nullable String deleteCascade;

  private final BitSet oldColumns = new BitSet();
  private final BitSet newColumns = new BitSet();

  WatchedTable(Table definition) {
    this.definition = definition;
  }

  Table getDefinition() {
    return definition;
  }

  List<MappedTable> listFragments() {
    return fragments;
  }

  void addFragment(MappedTable table) {
    fragments.add(table);
    table.listKeyColumns().forEach(column -> oldColumns.set(column.index()));
    table.columns().forEach(column -> newColumns.set(column.index()));
  }

  /** The joined collection is a fragment of this table. */
  void addJoin(int fragmentIndex, JoinedTable joined, WatchedTable header) {
    joinedFragments.put(fragmentIndex, joined);
    header.joinedChildren.put(fragmentIndex, joined);
    for (Column column : joined.listLinkColumns()) {
      header.oldColumns.set(column.index());
      header.newColumns.set(column.index());
    }
  }

  void addDocumentCascade(DocumentCascade cascade) {
    if (!documentCascades.contains(cascade)) {
      documentCascades.add(cascade);
      oldColumns.set(cascade.column().index());
    }
  }

  void addDeleteCascade(String foreignKeyName) {
    deleteCascade = deleteCascade == null ? foreignKeyName : deleteCascade;
  }

  void addUpdateCascade(Column column, String foreignKeyName) {
    updateCascades.putIfAbsent(column.index(), foreignKeyName);
    oldColumns.set(column.index());
    newColumns.set(column.index());
  }

  /** Returns a number that grows with each added cascade. */
  int countCascades() {
    return documentCascades.size() + updateCascades.size() + (deleteCascade == null ? 0 : 1);
  }

  /** Returns whether deleting a row changes the rows of a mapped table other than by its event. */
  boolean cascadesDeletes() {
    return deleteCascade != null || !documentCascades.isEmpty() || !joinedChildren.isEmpty();
  }

  /** Returns whether a mapped value or a cascade depends on the column. */
  boolean isWatched(Column column) {
    return newColumns.get(column.index())
        || oldColumns.get(column.index())
        // A stored column may be generated from it.
        || newColumns.stream().anyMatch(index -> definition.columns().get(index).isGenerated());
  }

  WrittenTable toWrittenTable(MappedTable fragment) {
    return new WrittenTable(fragment, deleteCascade, Map.copyOf(updateCascades));
  }

  /** Describes the owner's statements that force a resynchronization. */
  List<String> listWarnings() {
    Set<String> warnings = new LinkedHashSet<>();
    if (deleteCascade != null) {
      warnings.add(
          "each delete from %s resynchronizes the source, because %s"
              .formatted(definition.name(), describeCascade(deleteCascade)));
    }
    updateCascades.forEach(
        (index, name) ->
            warnings.add(
                "each change of %s.%s resynchronizes the source, because %s"
                    .formatted(
                        definition.name(),
                        definition.columns().get(index).getSqlName(),
                        describeCascade(name))));
    return List.copyOf(warnings);
  }

  private static String describeCascade(String foreignKeyName) {
    return "the binary log omits the actions of the foreign key " + foreignKeyName;
  }

  /** MariaDB appends hidden columns for some indexes. */
  void checkFormats(List<CellFormat> formats) {
    for (Column column : definition.columns()) {
      if (column.index() >= formats.size()
          || (column.type() != ColumnType.OTHER
              && column.type().getBinlogCode() != formats.get(column.index()).code())) {
        throw new ContinuityException(
            "the columns of %s in the binary log differ from those of the table"
                .formatted(definition.name()));
      }
    }
  }

  void decodeRows(BinlogEvent event, List<CellFormat> formats, Consumer<StreamEntry> consumer)
      throws IOException {
    EventType type = event.getType();
    if (type == EventType.PARTIAL_UPDATE_ROWS) {
      throw new ContinuityException(
          "a session has updated %s with binlog_row_value_options = PARTIAL_JSON"
              .formatted(definition.name()));
    }
    RowsEvent rows = new RowsEvent(event);
    boolean hasOldImage = type != EventType.WRITE_ROWS;
    boolean hasNewImage = type != EventType.DELETE_ROWS;
    if ((hasOldImage && !oldColumns.stream().allMatch(rows::hasColumn))
        || (hasNewImage && !newColumns.stream().allMatch(rows::hasColumn))) {
      throw new ContinuityException(
          "a session has changed %s with a binlog_row_image other than FULL"
              .formatted(definition.name()));
    }
    while (rows.hasImage()) {
      byte[][] before =
          hasOldImage ? rows.readImage(formats, definition.columns(), oldColumns) : NO_IMAGE;
      byte[][] after =
          hasNewImage ? rows.readImage(formats, definition.columns(), newColumns) : NO_IMAGE;
      if (hasOldImage && rows.checksForeignKeys()) {
        applyCascades(before, after, consumer);
      }
      for (JoinedTable joined : joinedChildren.values()) {
        List<Column> columns = joined.listLinkColumns();
        joined.emitLinkChange(selectCells(before, columns), selectCells(after, columns), consumer);
      }
      for (MappedTable table : fragments) {
        byte[][] oldKey = selectCells(before, table.listKeyColumns());
        byte[][] cells = selectCells(after, table.columns());
        JoinedTable joined = joinedFragments.get(table.getFragmentIndex());
        if (joined == null) {
          emitChange(
              table, oldKey, cells, change -> consumer.accept(new StreamEntry.Event(change)));
        } else {
          joined.emitItemChange(oldKey, cells, consumer);
        }
      }
    }
  }

  private void applyCascades(byte[][] before, byte[][] after, Consumer<StreamEntry> consumer) {
    if (after.length > 0) {
      updateCascades.forEach(
          (index, name) -> {
            if (!Arrays.equals(before[index], after[index])) {
              throw new ContinuityException(
                  "a key of %s was updated, and %s"
                      .formatted(definition.name(), describeCascade(name)));
            }
          });
      return;
    }
    if (deleteCascade != null) {
      throw new ContinuityException(
          "a row of %s was deleted, and %s"
              .formatted(definition.name(), describeCascade(deleteCascade)));
    }
    for (DocumentCascade cascade : documentCascades) {
      byte[] identity = before[cascade.column().index()];
      if (identity != null) {
        JoinedTable joined = joinedChildren.get(cascade.child().getFragmentIndex());
        consumer.accept(
            joined == null
                ? new StreamEntry.Event(createDelete(cascade.child(), identity))
                : joined.createCascade(identity));
      }
    }
  }

  static ChangeEvent createDelete(MappedTable child, byte[] identity) {
    if (child.isHeader()) {
      return new ChangeEvent.Delete(child.mapper().decodeKey(new byte[][] {identity}));
    }
    try {
      return new ChangeEvent.DeleteItems(
          child.mapper().decodeId(identity), child.getFragmentIndex());
    } catch (StoredValueException _) {
      throw new ContinuityException(
          "a document with an invalid id has lost its items in %s, which the binary log does not name"
              .formatted(child.definition().name()));
    }
  }

  private static void emitChange(
      MappedTable table, byte[][] oldKeyCells, byte[][] cells, Consumer<ChangeEvent> consumer) {
    RowKey oldKey = oldKeyCells.length == 0 ? null : table.mapper().decodeKey(oldKeyCells);
    RowKey newKey = cells.length == 0 ? null : table.mapper().decodeKey(cells);
    if (oldKey != null && !oldKey.equals(newKey)) {
      consumer.accept(new ChangeEvent.Delete(oldKey));
    }
    if (newKey != null) {
      consumer.accept(
          new ChangeEvent.Upsert(
              newKey, table.mapper().decodeRow(newKey, cells, Set.of()), oldKey == null));
    }
  }

  private static byte[][] selectCells(byte[][] image, List<Column> columns) {
    byte[][] cells = new byte[image.length == 0 ? 0 : columns.size()][];
    Arrays.setAll(cells, index -> image[columns.get(index).index()]);
    return cells;
  }
}

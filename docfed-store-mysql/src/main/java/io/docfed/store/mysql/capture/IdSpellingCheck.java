package io.docfed.store.mysql.capture;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.docfed.model.change.RowKey;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.source.capture.ChangeEvent;
import io.docfed.source.capture.ContinuityException;
import io.docfed.store.mysql.MappedTable;
import io.docfed.store.mysql.catalog.Column;
import io.docfed.store.mysql.protocol.MysqlConnection;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A collation can join the item {@code abc} to the header {@code ABC}. A scan gives such an item
 * its header's id, but an event has only its own. This finds those events before capture commits
 * them, and starts a resynchronization. For one thread.
 */
final class IdSpellingCheck {
  private static final int MAX_ID_COUNT = 2000;

  private final List<MappedTable> itemTables;
  private final Set<DocumentId> itemIds = new HashSet<>();
  private final Set<DocumentId> newHeaderIds = new HashSet<>();
  private final Set<DocumentId> deletedHeaderIds = new HashSet<>();

  /** The update of a key is a delete and an upsert. */
  private boolean followsDelete;

  IdSpellingCheck(List<MappedTable> tables) {
    itemTables = tables.stream().filter(table -> table.collatedJoin() != null).toList();
  }

  void addEvent(ChangeEvent event) {
    if (event instanceof ChangeEvent.Upsert upsert) {
      if (!upsert.key().isHeader() || upsert.isInsert() || followsDelete) {
        addKey(upsert.key(), newHeaderIds);
      }
    } else if (event instanceof ChangeEvent.Delete delete) {
      addKey(delete.key(), deletedHeaderIds);
    }
    followsDelete = event instanceof ChangeEvent.Delete;
  }

  private void addKey(RowKey key, Set<DocumentId> headerIds) {
    DocumentId id = key.id();
    if (id == null || itemTables.isEmpty()) {
      return;
    }
    if (key.isHeader()) {
      headerIds.add(id);
    } else if (itemTables.stream()
        .anyMatch(table -> table.getFragmentIndex() == key.fragmentIndex())) {
      itemIds.add(id);
    }
  }

  boolean isFull() {
    return itemIds.size() + newHeaderIds.size() + deletedHeaderIds.size() >= MAX_ID_COUNT;
  }

  /** Checks and forgets the added events. Reads must already see their transactions. */
  void verifyIds(MysqlConnection connection) throws IOException {
    if (!itemIds.isEmpty()) {
      MappedTable header = requireNonNull(itemTables.getFirst().collatedJoin()).header();
      // The first lookup removes the ids that a header spells alike.
      itemIds.removeAll(readStoredIds(connection, header, itemIds));
      checkSpelling(itemIds.isEmpty() || readStoredIds(connection, header, itemIds).isEmpty());
      itemIds.clear();
    }
    for (MappedTable items : newHeaderIds.isEmpty() ? List.<MappedTable>of() : itemTables) {
      String query =
          "SELECT 1 FROM %s WHERE %s AND hex(%s) <> hex(%s) LIMIT 1"
              .formatted(
                  items.definition().name(),
                  items.matchIds(IdList.copyOf(newHeaderIds)),
                  items.columns().getFirst().getSqlName(),
                  requireNonNull(items.collatedJoin()).selectIdentity(items.definition().name()));
      checkSpelling(connection.queryRows(query).isEmpty());
    }
    newHeaderIds.clear();
    // The mirror has hidden these items under the deleted id, where no later header finds them.
    for (MappedTable items : deletedHeaderIds.isEmpty() ? List.<MappedTable>of() : itemTables) {
      checkSpelling(
          deletedHeaderIds.containsAll(readStoredIds(connection, items, deletedHeaderIds)));
    }
    deletedHeaderIds.clear();
  }

  /** Returns the table's own spellings of the ids. */
  private static Set<DocumentId> readStoredIds(
      MysqlConnection connection, MappedTable table, Set<DocumentId> ids) throws IOException {
    Set<DocumentId> storedIds = new HashSet<>();
    connection.execute(
        "SELECT %s FROM %s WHERE %s"
            .formatted(
                String.join(", ", Lists.transform(table.listKeyColumns(), Column::formatSelection)),
                table.definition().name(),
                table.matchIds(IdList.copyOf(ids))),
        row -> {
          DocumentId id = table.mapper().decodeKey(row.cells()).id();
          if (id != null) {
            storedIds.add(id);
          }
        });
    return storedIds;
  }

  private static void checkSpelling(boolean isSpelledAlike) {
    if (!isSpelledAlike) {
      throw new ContinuityException(
          "a changed item equals its header's id only by the collation; give items the spelling of their headers");
    }
  }
}

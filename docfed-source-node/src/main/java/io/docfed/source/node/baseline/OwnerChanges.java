package io.docfed.source.node.baseline;

import com.google.common.collect.Iterables;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.ShardChange;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.value.Row;
import io.docfed.source.store.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Compares a document's stored rows with its amendments, to find what the database's owner has
 * deleted or created. An older copy has only logged values in the rows that the amendments delete,
 * so a row with another value is the owner's. For one thread.
 */
final class OwnerChanges {
  private final Store store;
  private final Shard shard;
  private final DocumentId id;
  private final MergedHistory history;
  private final long mappingSnapshot;
  private final Deadline deadline;

  /** The fragments whose deleted rows may have moved to another partition, or changed mapping. */
  private final Set<Integer> uncomparedFragments = new HashSet<>();

  private @Nullable RowChange latestHeaderChange;
  private boolean hasHeaderInsert;
  private boolean startsWithHeaderInsert;

  /** The row images up to mappingSnapshot may have been read with another mapping. */
  OwnerChanges(
      Store store,
      Shard shard,
      DocumentId id,
      MergedHistory history,
      long mappingSnapshot,
      Deadline deadline) {
    this.store = store;
    this.shard = shard;
    this.id = id;
    this.history = history;
    this.mappingSnapshot = mappingSnapshot;
    this.deadline = deadline;
  }

  /**
   * Adds an amendment that is older than all added ones. Returns false if it drops an earlier
   * document, whose id the owner has reused for the one that the added amendments update, or if it
   * changes one that the owner deleted before they created another.
   */
  boolean tryAddEarlierAmendment(Commit.Amendment amendment) {
    boolean followsHeaderChanges = latestHeaderChange == null;
    for (ShardChange part : amendment.changes()) {
      boolean isOwnShard = part.shardName().equals(shard.getName());
      for (RowChange row : part.change().rows()) {
        boolean isHeader = row.fragmentIndex() == Schema.HEADER_INDEX;
        if (isOwnShard && isHeader && !tryAddHeaderChange(row)) {
          return false;
        }
        if (isOwnShard
            ? row.after() == null && amendment.getNumber() <= mappingSnapshot
            : row.before() == null && (!isHeader || followsHeaderChanges)) {
          uncomparedFragments.add(row.fragmentIndex());
        }
      }
    }
    return true;
  }

  private boolean tryAddHeaderChange(RowChange header) {
    if (header.after() == null ? onlyUpdatesHeader() : startsWithHeaderInsert) {
      return false;
    }
    if (latestHeaderChange == null) {
      latestHeaderChange = header;
    }
    startsWithHeaderInsert = header.before() == null;
    hasHeaderInsert |= startsWithHeaderInsert;
    return true;
  }

  private boolean onlyUpdatesHeader() {
    return latestHeaderChange != null && !isDropped() && !hasHeaderInsert;
  }

  private boolean isDropped() {
    return latestHeaderChange != null && latestHeaderChange.after() == null;
  }

  /** Returns whether the store lacks the document, and the amendments have only a part of it. */
  boolean isDocumentDeleted() {
    return onlyUpdatesHeader()
        && shard.source().views().size() > 1
        && getView(Schema.HEADER_INDEX).fields().contains(Schema.VERSION_FIELD)
        && openCursor(Schema.HEADER_INDEX, List.of(Schema.VERSION_FIELD)).readRow() == null;
  }

  /** Returns whether the amendments drop the document, and the store has another with its id. */
  boolean isIdReused(List<RowChange> headerChanges) {
    return isDropped() && isKeyReused(headerChanges, new HashMap<>());
  }

  /** Returns a test for {@link MergedHistory#omitRows}: another item has a deleted item's key. */
  Predicate<List<RowChange>> createReusedKeyTest() {
    Map<Integer, StoredRowCursor> cursors = new HashMap<>();
    return changes -> !isDropped() && isKeyReused(changes, cursors);
  }

  /** Returns a test for {@link MergedHistory#omitRows}: the store lacks an updated row. */
  Predicate<List<RowChange>> createDeletedRowTest() {
    Map<Integer, StoredRowCursor> cursors = new HashMap<>();
    return changes ->
        changes.getFirst().after() != null
            && changes.stream().allMatch(change -> change.before() != null)
            && findRow(changes.getFirst(), cursors) == null;
  }

  private boolean isKeyReused(List<RowChange> changes, Map<Integer, StoredRowCursor> cursors) {
    RowChange latest = changes.getFirst();
    if (latest.after() != null || uncomparedFragments.contains(latest.fragmentIndex())) {
      return false;
    }
    Row stored = findRow(latest, cursors);
    if (stored == null) {
      return false;
    }
    // Fields match separately, because a replay of intermediate values mixes the images. An older
    // copy may have null for an appended field.
    List<Field> unmatchedFields = new ArrayList<>(getView(latest.fragmentIndex()).fields());
    unmatchedFields.removeIf(
        field -> field.equals(Schema.VERSION_FIELD) || stored.get(field) == null);
    for (RowChange change : Iterables.concat(changes, history.listPredecessorChanges(latest))) {
      unmatchedFields.removeIf(
          field ->
              matchesImage(stored, change.before(), field)
                  || matchesImage(stored, change.after(), field));
    }
    return !unmatchedFields.isEmpty();
  }

  private static boolean matchesImage(Row stored, @Nullable Row image, Field field) {
    return image != null
        && (!image.hasField(field) || Objects.equals(image.get(field), stored.get(field)));
  }

  private @Nullable Row findRow(RowChange change, Map<Integer, StoredRowCursor> cursors) {
    StoredRowCursor cursor =
        cursors.computeIfAbsent(
            change.fragmentIndex(), index -> openCursor(index, getView(index).fields()));
    return change.fragmentIndex() == Schema.HEADER_INDEX
        ? cursor.readRow()
        : cursor.findItem(change.getKey());
  }

  private StoredRowCursor openCursor(int fragmentIndex, List<Field> fields) {
    return new StoredRowCursor(
        store, id, RowProjection.of(getView(fragmentIndex).fragment(), fields), deadline);
  }

  private FragmentView getView(int fragmentIndex) {
    return Iterables.find(shard.source().views(), view -> view.fragment().index() == fragmentIndex);
  }
}

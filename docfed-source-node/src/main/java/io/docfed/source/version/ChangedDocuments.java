package io.docfed.source.version;

import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.value.Row;
import io.docfed.source.store.HeaderPrefilter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The documents of one read that changed after its snapshot, with their revisions, and those with
 * {@link PendingChanges}. For one thread.
 *
 * <p>A revision is published before the store is written. So after a store read, {@link #refresh}
 * finds every revision that the read can have seen.
 */
final class ChangedDocuments {
  private final History history;
  private final long snapshot;
  private final IdRange range;
  private final @Nullable IdList ids;
  private final Map<DocumentId, List<Revision>> revisionsById = new HashMap<>();
  private final PendingChanges pending;
  private long lastSeenSequenceNumber;
  private boolean hasRefreshed;

  ChangedDocuments(
      History history, long snapshot, IdRange range, @Nullable IdList ids, PendingChanges pending) {
    this.pending = pending;
    this.history = history;
    this.snapshot = snapshot;
    this.range = range;
    this.ids = ids;
  }

  /**
   * Adds the revisions that were published since the last call, and returns their documents. The
   * first call also returns those with pending changes.
   */
  @CanIgnoreReturnValue
  IdList refresh() {
    boolean addsPendingIds = !hasRefreshed && !pending.changesById().isEmpty();
    hasRefreshed = true;
    IdList revisedIds = addNewRevisions();
    return addsPendingIds
        ? revisedIds.union(IdList.copyOf(List.copyOf(pending.changesById().keySet())))
        : revisedIds;
  }

  private IdList addNewRevisions() {
    // The write of a pending change can overlap the read too.
    long minPosition = Math.min(snapshot, pending.minPosition());
    Revision newest = history.getNewest();
    if (newest == null || !isUnseen(newest, minPosition)) {
      return IdList.EMPTY;
    }
    List<Revision> added = new ArrayList<>();
    Consumer<Revision> collector =
        member -> {
          if (isUnseen(member, minPosition)) {
            added.add(member);
          }
        };
    for (Revision revision = newest;
        revision != null && isUnseen(revision, minPosition);
        revision = revision.previous) {
      revision.forEachMember(range, ids, collector);
    }
    lastSeenSequenceNumber = newest.sequenceNumber;

    IdList.Builder addedIds = new IdList.Builder(added.size());
    for (Revision revision : added.reversed()) {
      revisionsById.computeIfAbsent(revision.id, _ -> new ArrayList<>(2)).add(revision);
      addedIds.add(revision.id);
    }
    return addedIds.build();
  }

  private boolean isUnseen(Revision revision, long minPosition) {
    return revision.sequenceNumber > lastSeenSequenceNumber && revision.position > minPosition;
  }

  /** Returns the document's revisions after the snapshot, oldest first. */
  List<Revision> getRevisions(DocumentId id) {
    return revisionsById.getOrDefault(id, List.of()).stream()
        .filter(revision -> revision.position > snapshot)
        .toList();
  }

  /** Returns the document's changes up to the snapshot that the store may lack, oldest first. */
  List<PendingChange> getPendingChanges(DocumentId id) {
    return pending.changesById().getOrDefault(id, List.of());
  }

  boolean containsId(DocumentId id) {
    return revisionsById.containsKey(id) || pending.changesById().containsKey(id);
  }

  Iterable<RowChange> readRows(Revision revision, Predicate<KeySpan> isRelevant) {
    return history.readRows(revision, snapshot, isRelevant);
  }

  /**
   * Returns the documents for which the store's latest state may differ from the snapshot in
   * whether they match {@code atoms} or {@code prefilter}, or in their value of {@code orderField}.
   */
  IdList findAffected(
      List<Atom> atoms, @Nullable Field orderField, @Nullable HeaderPrefilter prefilter) {
    IdList.Builder affected = new IdList.Builder(0);
    int searchMask =
        prefilter == null ? ChangeMask.ofSearch(atoms, orderField) : ChangeMask.ANY_CHANGE;
    for (DocumentId id : Sets.union(revisionsById.keySet(), pending.changesById().keySet())) {
      if (getPendingChanges(id).stream()
              .anyMatch(change -> affects(change, atoms, orderField, prefilter))
          || revisionsById.getOrDefault(id, List.of()).stream()
              .anyMatch(revision -> affects(revision, searchMask, atoms, orderField, prefilter))) {
        affected.add(id);
      }
    }
    return affected.build();
  }

  private boolean affects(
      Revision revision,
      int searchMask,
      List<Atom> atoms,
      @Nullable Field orderField,
      @Nullable HeaderPrefilter prefilter) {
    return !revision.written
        || revision.importPosition > snapshot
        || ((revision.changeMask & searchMask) != 0
            && affects(
                readRows(revision, span -> mayAffect(span, atoms)), atoms, orderField, prefilter));
  }

  private static boolean affects(
      PendingChange change,
      List<Atom> atoms,
      @Nullable Field orderField,
      @Nullable HeaderPrefilter prefilter) {
    List<RowChange> rows = change.findRows();
    return rows == null || affects(rows, atoms, orderField, prefilter);
  }

  /** Only the header has the order's field and those of a prefilter. */
  private static boolean mayAffect(KeySpan span, List<Atom> atoms) {
    return atoms.isEmpty()
        || span.fragmentIndex() == Schema.HEADER_INDEX
        || atoms.stream().anyMatch(atom -> atom.fragment().index() == span.fragmentIndex());
  }

  private static boolean affects(
      Iterable<RowChange> rows,
      List<Atom> atoms,
      @Nullable Field orderField,
      @Nullable HeaderPrefilter prefilter) {
    for (RowChange change : rows) {
      Row before = change.before();
      Row after = change.after();
      if (atoms.isEmpty() && (before == null || after == null)) {
        return true;
      }
      if (orderField != null
          && change.fragmentIndex() == Schema.HEADER_INDEX
          && (before == null
              || after == null
              || !Objects.equals(before.get(orderField), after.get(orderField)))) {
        return true;
      }
      if (prefilter != null
          && change.fragmentIndex() == Schema.HEADER_INDEX
          && before != null
          && prefilter.mayStopMatching(before, after)) {
        return true;
      }
      for (Atom atom : atoms) {
        if (atom.fragment().index() == change.fragmentIndex()
            && (before != null && atom.matches(before)) != (after != null && atom.matches(after))) {
          return true;
        }
      }
    }
    return false;
  }
}

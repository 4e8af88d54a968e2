package io.docfed.source.version;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.value.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The documents of one read that changed after its snapshot, with their revisions. For one thread.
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
  private @Nullable Revision lastSeen;

  ChangedDocuments(History history, long snapshot, IdRange range, @Nullable IdList ids) {
    this.history = history;
    this.snapshot = snapshot;
    this.range = range;
    this.ids = ids;
  }

  /** Adds the revisions that were published since the last call, and returns their documents. */
  @CanIgnoreReturnValue
  IdList refresh() {
    Revision newest = history.getNewest();
    if (newest == null || newest == lastSeen || newest.position <= snapshot) {
      return IdList.EMPTY;
    }
    List<Revision> added = new ArrayList<>();
    for (Revision revision = newest;
        revision != null && revision != lastSeen && revision.position > snapshot;
        revision = revision.previous) {
      if (range.contains(revision.id) && (ids == null || ids.contains(revision.id))) {
        added.add(revision);
      }
    }
    lastSeen = newest;
    IdList.Builder addedIds = new IdList.Builder(added.size());
    for (Revision revision : added.reversed()) {
      revisionsById.computeIfAbsent(revision.id, _ -> new ArrayList<>(2)).add(revision);
      addedIds.add(revision.id);
    }
    return addedIds.build();
  }

  /** Returns the document's revisions after the snapshot, oldest first. */
  List<Revision> getRevisions(DocumentId id) {
    return revisionsById.getOrDefault(id, List.of());
  }

  List<RowChange> readRows(Revision revision) {
    return history.readRows(revision, snapshot);
  }

  /**
   * Returns the documents for which the store's latest state may differ from the snapshot in
   * whether they match {@code atoms}, or in their value of {@code orderField}.
   */
  IdList findAffected(List<Atom> atoms, @Nullable Field orderField) {
    IdList.Builder affected = new IdList.Builder(0);
    revisionsById.forEach(
        (id, revisions) -> {
          if (revisions.stream().anyMatch(revision -> affects(revision, atoms, orderField))) {
            affected.add(id);
          }
        });
    return affected.build();
  }

  private boolean affects(Revision revision, List<Atom> atoms, @Nullable Field orderField) {
    if (!revision.written || revision.importPosition > snapshot) {
      return true;
    }
    for (RowChange change : readRows(revision)) {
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

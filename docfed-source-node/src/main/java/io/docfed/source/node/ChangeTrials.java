package io.docfed.source.node;

import com.google.common.collect.Maps;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.id.DocumentId;
import io.docfed.source.store.Store;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has the store try changes as they will be applied. A store with triggers also tries them after
 * the changes to other documents that may commit first. Thread-safe.
 */
final class ChangeTrials {
  /** Each trial repeats the undecided changes. */
  private static final int MAX_UNDECIDED_COUNT = 256;

  /**
   * @param decidingCommit the first later commit to the document, or Long.MAX_VALUE
   */
  private record Undecided(long snapshot, List<DocumentChange> changes, long decidingCommit) {}

  private final Store store;

  /** At most one attempt for a document can commit, so its newest stands for all. */
  private final Map<DocumentId, Undecided> undecidedById = new LinkedHashMap<>();

  ChangeTrials(Store store) {
    this.store = store;
  }

  /**
   * Throws OVERLOADED if the store, which accepts the document's changes alone, refuses them after
   * the undecided ones.
   *
   * @param checkedPosition a position that the store had reached before this call
   */
  void checkAfterUndecided(DocumentId id, List<DocumentChange> changes, long checkedPosition) {
    List<List<DocumentChange>> others = listUndecided(id, checkedPosition);
    if (others.size() >= MAX_UNDECIDED_COUNT) {
      throw new DocfedException(
          ErrorCode.OVERLOADED, "the source holds " + others.size() + " uncommitted amendments");
    }
    if (others.isEmpty() || findRefusal(others, changes) == null) {
      return;
    }
    // A commit since an earlier trial can have made the store refuse one of the others.
    List<List<DocumentChange>> accepted = new ArrayList<>();
    for (List<DocumentChange> other : others) {
      if (findRefusal(accepted, other) == null) {
        accepted.add(other);
      }
    }
    DocfedException refusal = findRefusal(accepted, changes);
    if (refusal != null) {
      throw new DocfedException(
          ErrorCode.OVERLOADED, "after the amendments in progress, " + refusal.getMessage());
    }
  }

  private @Nullable DocfedException findRefusal(
      List<List<DocumentChange>> earlier, List<DocumentChange> changes) {
    try {
      store.checkChanges(
          Stream.concat(earlier.stream().flatMap(List::stream), changes.stream()).toList());
      return null;
    } catch (DocfedException e) {
      if (e.getCode() != ErrorCode.INVALID_REQUEST) {
        throw e;
      }
      return e;
    }
  }

  private synchronized List<List<DocumentChange>> listUndecided(
      DocumentId excludedId, long checkedPosition) {
    undecidedById.values().removeIf(undecided -> undecided.decidingCommit() <= checkedPosition);
    return Maps.filterKeys(undecidedById, id -> !excludedId.equals(id)).values().stream()
        .map(Undecided::changes)
        .toList();
  }

  synchronized int getUndecidedCount() {
    return (int)
        undecidedById.values().stream()
            .filter(undecided -> undecided.decidingCommit() == Long.MAX_VALUE)
            .count();
  }

  synchronized void addUndecided(DocumentId id, long snapshot, List<DocumentChange> changes) {
    undecidedById.merge(
        id,
        new Undecided(snapshot, changes, Long.MAX_VALUE),
        (old, added) -> old.snapshot() > snapshot ? old : added);
  }

  /** The changes stay in the trials until the store has applied the commit. */
  synchronized void markDecided(DocumentId id, long commitNumber) {
    undecidedById.computeIfPresent(
        id,
        (_, undecided) ->
            undecided.snapshot() < commitNumber
                ? new Undecided(
                    undecided.snapshot(),
                    undecided.changes(),
                    Math.min(undecided.decidingCommit(), commitNumber))
                : undecided);
  }

  /** Forgets the changes that were computed before the snapshot, which can no longer commit. */
  synchronized void expire(long snapshot) {
    undecidedById.values().removeIf(undecided -> undecided.snapshot() < snapshot);
  }
}

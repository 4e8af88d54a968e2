package io.docfed.source.node.prepare;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.id.DocumentId;
import io.docfed.source.store.ChangeDependence;
import io.docfed.source.store.ConstraintValidator;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Has the store try changes as they will be applied. A store with triggers also tries them before
 * and after the changes to other documents that may commit first. Thread-safe.
 */
public final class ChangeDryRuns {
  /** Each dry run repeats the undecided changes. */
  private static final int MAX_UNDECIDED_COUNT = 256;

  /** A large amendment usually commits within this time plus twice the duration of its dry run. */
  private static final long MIN_COMMIT_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * How long dry runs repeat a leased large amendment, which may be waiting for a slower source.
   */
  private static final long MAX_REPEAT_NANOS = TimeUnit.MINUTES.toNanos(1);

  private record Key(DocumentId id, boolean isLarge) {}

  /**
   * @param changes empty if they are unknown, so that no dry run can repeat them
   * @param repeatNanos the nanoTime until which other changes wait for a large one instead of
   *     repeating it
   * @param decidingCommit the first later commit to the document, or Long.MAX_VALUE
   */
  private record Undecided(
      long snapshot, List<DocumentChange> changes, long repeatNanos, long decidingCommit) {}

  private final ConstraintValidator store;

  /** At most one attempt for a document can commit, so its newest of each size stands for all. */
  private final Map<Key, Undecided> undecidedById = new LinkedHashMap<>();

  private final Multiset<DocumentId> leasedIds = ConcurrentHashMultiset.create();

  public ChangeDryRuns(ConstraintValidator store) {
    this.store = store;
  }

  /**
   * Refuses a transaction of several documents at a store with triggers. The undecided changes have
   * no fixed order, so a dry run of another amendment could pass where the commit then fails.
   */
  static void checkDocumentCount(
      Shard shard, ChangeDependence dependence, List<DocumentChange> changes) {
    if (dependence == ChangeDependence.ARBITRARY
        && changes.stream().anyMatch(change -> !change.id().equals(changes.getFirst().id()))) {
      throw new DocfedException(
          ErrorCode.UNSUPPORTED_QUERY,
          "a transaction can change only one document at source %s, whose tables have triggers or constraints across documents"
              .formatted(shard.source()));
    }
  }

  /**
   * Notes that a mediator means to commit a large amendment of the document, until lease is
   * cancelled. Does not block.
   */
  public void recordLease(DocumentId id, Deadline lease) {
    leasedIds.add(id);
    lease.addCancelListener(() -> leasedIds.remove(id));
  }

  /**
   * Throws {@link Reservations.ReservedValueException} if a change of the document must wait for
   * the outcome of a large amendment.
   */
  synchronized void checkRepeatable(DocumentId id, long checkedPosition) {
    removeApplied(checkedPosition);
    undecidedById.forEach(
        (key, undecided) -> {
          if (key.isLarge()
              && !key.id().equals(id)
              && (isAbandoned(key, undecided)
                  || undecided.decidingCommit() != Long.MAX_VALUE
                  || System.nanoTime() - undecided.repeatNanos() < 0)) {
            throw Reservations.ReservedValueException.createForTriggers("a large amendment");
          }
        });
  }

  /** Returns whether a change of the document waits for a large amendment that needs a fence. */
  public synchronized boolean hasAbandonedLargeChange(DocumentId id) {
    return undecidedById.entrySet().stream()
        .anyMatch(
            entry ->
                entry.getKey().isLarge()
                    && !entry.getKey().id().equals(id)
                    && isAbandoned(entry.getKey(), entry.getValue()));
  }

  /** Such a large amendment can still commit, but no dry run repeats it. */
  private boolean isAbandoned(Key key, Undecided undecided) {
    return undecided.decidingCommit() == Long.MAX_VALUE
        && (undecided.changes().isEmpty()
            || !leasedIds.contains(key.id())
            || System.nanoTime() - undecided.repeatNanos() > MAX_REPEAT_NANOS);
  }

  /** Returns whether a change may commit, or has committed, after checkedPosition. */
  synchronized boolean hasUndecided(long checkedPosition) {
    removeApplied(checkedPosition);
    return !undecidedById.isEmpty();
  }

  /** Like {@link #hasUndecided}, but ignores the changes of one document. */
  synchronized boolean hasOtherUndecided(DocumentId excludedId, long checkedPosition) {
    return !listUndecided(excludedId, checkedPosition).isEmpty();
  }

  private synchronized void removeApplied(long checkedPosition) {
    undecidedById.values().removeIf(undecided -> undecided.decidingCommit() <= checkedPosition);
  }

  /**
   * Throws OVERLOADED if the store, which accepts the document's changes alone, refuses them before
   * or after the undecided ones.
   *
   * @param checkedPosition a position that the store had reached before this call
   */
  void checkAfterUndecided(DocumentId id, List<DocumentChange> changes, long checkedPosition) {
    List<List<DocumentChange>> others = listUndecided(id, checkedPosition);
    if (others.size() >= MAX_UNDECIDED_COUNT) {
      throw new DocfedException(
          ErrorCode.OVERLOADED, "the source holds " + others.size() + " uncommitted amendments");
    }
    if (others.isEmpty() || findRefusalInEitherOrder(others, changes) == null) {
      return;
    }
    // A commit since an earlier dry run can have made the store refuse one of the others.
    List<List<DocumentChange>> accepted = new ArrayList<>();
    for (List<DocumentChange> other : others) {
      if (findRefusal(accepted, other) == null) {
        accepted.add(other);
      }
    }
    DocfedException refusal = findRefusalInEitherOrder(accepted, changes);
    if (refusal != null) {
      throw new DocfedException(
          ErrorCode.OVERLOADED,
          "together with the amendments in progress, " + refusal.getMessage());
    }
  }

  private @Nullable DocfedException findRefusalInEitherOrder(
      List<List<DocumentChange>> others, List<DocumentChange> changes) {
    DocfedException refusal = findRefusal(others, changes);
    return refusal != null ? refusal : findRefusal(List.of(changes), concatenateLazily(others));
  }

  /** Returns a view, because each access to a large amendment's list reads a chunk from the log. */
  private static List<DocumentChange> concatenateLazily(List<List<DocumentChange>> lists) {
    List<Supplier<DocumentChange>> readers = new ArrayList<>();
    lists.forEach(
        list -> IntStream.range(0, list.size()).forEach(i -> readers.add(() -> list.get(i))));
    return Lists.transform(readers, Supplier::get);
  }

  private @Nullable DocfedException findRefusal(
      List<List<DocumentChange>> earlier, List<DocumentChange> changes) {
    try {
      store.checkChanges(concatenateLazily(List.of(concatenateLazily(earlier), changes)));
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
    removeApplied(checkedPosition);
    return Maps.filterKeys(undecidedById, key -> !excludedId.equals(key.id())).values().stream()
        .map(Undecided::changes)
        .toList();
  }

  synchronized int getUndecidedCount() {
    return (int)
        undecidedById.values().stream()
            .filter(undecided -> undecided.decidingCommit() == Long.MAX_VALUE)
            .count();
  }

  void addUndecided(DocumentId id, long snapshot, List<DocumentChange> changes) {
    putNewest(new Key(id, false), new Undecided(snapshot, changes, 0, Long.MAX_VALUE));
  }

  public void addLargeUndecided(
      DocumentId id, long snapshot, List<DocumentChange> changes, long dryRunNanos) {
    long repeatNanos = System.nanoTime() + MIN_COMMIT_WAIT_NANOS + 2 * dryRunNanos;
    putNewest(new Key(id, true), new Undecided(snapshot, changes, repeatNanos, Long.MAX_VALUE));
  }

  /** Adds an intent from the journal, which does not record the order of one attempt's intents. */
  synchronized void addLoaded(long snapshot, DocumentChange change) {
    Undecided other = undecidedById.get(new Key(change.id(), false));
    if (other != null) {
      addLargeUndecided(change.id(), Math.max(snapshot, other.snapshot()), List.of(), 0);
    }
    addUndecided(change.id(), snapshot, List.of(change));
  }

  private synchronized void putNewest(Key key, Undecided undecided) {
    undecidedById.merge(
        key, undecided, (old, added) -> old.snapshot() > added.snapshot() ? old : added);
  }

  /** The changes stay in the dry runs until the store has applied the commit. */
  synchronized void markDecided(DocumentId id, long commitNumber) {
    for (Key key : List.of(new Key(id, false), new Key(id, true))) {
      undecidedById.computeIfPresent(
          key,
          (_, undecided) ->
              undecided.snapshot() < commitNumber
                  ? new Undecided(
                      undecided.snapshot(),
                      undecided.changes(),
                      undecided.repeatNanos(),
                      Math.min(undecided.decidingCommit(), commitNumber))
                  : undecided);
    }
  }

  /** Forgets the changes that were computed before the snapshot, which can no longer commit. */
  public synchronized void expire(long snapshot) {
    undecidedById.values().removeIf(undecided -> undecided.snapshot() < snapshot);
  }
}

package io.docfed.source.node.prepare;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.id.DocumentId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Admits one amendment at a time to a store that computes values from other documents, and only if
 * nothing has committed since its snapshot. The oldest amendment keeps its priority while its
 * mediator computes it again, so none starves. The order depends on no arrival time, so all
 * replicas prefer the same one. See journal/computed-columns.md. Thread-safe.
 */
final class ComputationQueue {
  /** How long an amendment without a prepare or an intent keeps its priority. */
  private static final long RETRY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long LARGE_RETRY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long HEAD_POLL_MILLIS = 5;
  private static final long WAITER_POLL_MILLIS = 250;

  private static final class Entry {
    final DocumentId id;
    final long firstSnapshot;
    long expiryNanos;

    /** The snapshot of the accepted attempt, while that can commit. */
    @Nullable Long acceptedSnapshot;

    CompletableFuture<Boolean> wakeUp = new CompletableFuture<>();

    Entry(DocumentId id, long firstSnapshot) {
      this.id = id;
      this.firstSnapshot = firstSnapshot;
    }
  }

  private static final Comparator<Entry> PRIORITY =
      Comparator.<Entry>comparingLong(entry -> entry.firstSnapshot)
          .thenComparing(entry -> entry.id);

  private final LongSupplier nanoClock;
  private final Map<DocumentId, Entry> entriesById = new HashMap<>();

  /** The shard's last commit, or a later number below which no snapshot can commit. */
  private long minSnapshot;

  ComputationQueue(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /**
   * Throws {@link Reservations.ReservedValueException} if the amendment must wait, and
   * SNAPSHOT_EXPIRED if it must be computed again. Otherwise the caller must save its intent, or
   * call {@link #removeEntry}.
   *
   * @param hasOtherIntent whether a change of another document may commit, or is not applied yet
   */
  synchronized void admitAmendment(
      DocumentId id, long snapshot, boolean isLarge, boolean hasOtherIntent) {
    Entry entry = entriesById.computeIfAbsent(id, _ -> new Entry(id, snapshot));
    entry.expiryNanos =
        nanoClock.getAsLong() + (isLarge ? LARGE_RETRY_TIMEOUT_NANOS : RETRY_TIMEOUT_NANOS);
    // The others wait for an earlier attempt's intent, which this attempt's commit removes.
    boolean isFirst = entry.acceptedSnapshot != null || entry.equals(findHead());
    if (hasOtherIntent || !isFirst) {
      entry.wakeUp =
          new CompletableFuture<Boolean>()
              .completeOnTimeout(
                  true, isFirst ? HEAD_POLL_MILLIS : WAITER_POLL_MILLIS, TimeUnit.MILLISECONDS);
      throw Reservations.ReservedValueException.createForComputation(entry.wakeUp);
    }
    if (snapshot < minSnapshot) {
      throw createOutdatedError();
    }
    entry.acceptedSnapshot = snapshot;
  }

  static DocfedException createOutdatedError() {
    return new DocfedException(
        ErrorCode.SNAPSHOT_EXPIRED,
        "another amendment has committed since the source computed the values of this one");
  }

  private @Nullable Entry findHead() {
    long nowNanos = nanoClock.getAsLong();
    entriesById
        .values()
        .removeIf(entry -> entry.acceptedSnapshot == null && nowNanos - entry.expiryNanos > 0);
    return entriesById.values().stream().min(PRIORITY).orElse(null);
  }

  /** Removes an amendment that the store has refused, or that has committed. */
  synchronized void removeEntry(DocumentId id) {
    Entry head = entriesById.remove(id) == null ? null : findHead();
    if (head != null) {
      head.wakeUp.complete(true);
    }
  }

  /** Must be called before the store applies a commit, with its number. */
  synchronized void raiseMinSnapshot(long snapshot) {
    minSnapshot = Math.max(minSnapshot, snapshot);
  }

  /**
   * Notes that no attempt below the snapshot can commit. Those keep their priority, or two that
   * each hold one replica would only exchange the replicas.
   */
  synchronized void expire(long snapshot) {
    raiseMinSnapshot(snapshot);
    for (Entry entry : entriesById.values()) {
      if (entry.acceptedSnapshot != null && entry.acceptedSnapshot < snapshot) {
        entry.acceptedSnapshot = null;
        entry.expiryNanos = nanoClock.getAsLong() + RETRY_TIMEOUT_NANOS;
      }
    }
  }
}

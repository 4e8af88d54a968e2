package io.docfed.capture.amendment;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.commitlog.capture.MirrorCondition;
import io.docfed.model.DocfedException;
import io.docfed.model.change.RowKey;
import io.docfed.model.change.RowSelection;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One capture session's prepared attempts, and the callers that wait for its barriers. It does no
 * I/O. Thread-safe, but only the session's thread reports barriers, events and commits.
 *
 * <p>An attempt is <i>released</i> to its mediator by the commit that passes a barrier after its
 * prepare. Every checkpoint from that one on lists it, until its transaction's commit has been
 * streamed, which is its <i>echo</i>, or until the log has aborted it.
 */
public final class AttemptRegistry {
  /** The number of a barrier that has not been emitted yet. */
  private static final long NEXT_BARRIER = Long.MAX_VALUE;

  private enum Phase {
    PREPARED,
    RELEASED,
    /** The log has committed it. */
    COMMITTED,
    /**
     * The database no longer has the prepared transaction, so its echo precedes the next barrier.
     */
    FINISHED
  }

  private static final class Attempt {
    final @Nullable RowSelection selection;
    final long startNanos;
    Phase phase = Phase.PREPARED;
    long barrierNumber = NEXT_BARRIER;
    boolean holdsBatch;

    /** The selection is null for an attempt of an earlier session, which is already finished. */
    Attempt(@Nullable RowSelection selection, long startNanos) {
      this.selection = selection;
      this.startNanos = startNanos;
    }
  }

  /** A caller that waits until the log has passed a barrier. */
  private static final class Waiter {
    final CompletableFuture<Boolean> result = new CompletableFuture<>();
    long barrierNumber = NEXT_BARRIER;

    /** The only document whose changes it needs, or null if it needs the checkpoint. */
    final @Nullable DocumentId id;

    Waiter(@Nullable DocumentId id) {
      this.id = id;
    }
  }

  private final Map<String, Attempt> attemptsById = new LinkedHashMap<>();
  private final List<Waiter> waiters = new ArrayList<>();

  /** By attempt: the document that it gives a header, until the stream has a new row of it. */
  private final Map<String, DocumentId> emptyDocumentsByAttempt = new HashMap<>();

  /** Those of {@link #watchDocuments} that have had no event or read since. */
  private final Set<DocumentId> unchangedIds = new HashSet<>();

  private final Runnable wakeUpSession;
  private MirrorCondition condition = MirrorCondition.NOT_LOADED;
  private long receivedBarrierNumber;
  private long eventWithoutIdCount;
  private @Nullable DocfedException closedError;

  /** The log has committed the attempts with finishedIds, whose echoes the session awaits. */
  public AttemptRegistry(List<String> finishedIds, Runnable wakeUpSession) {
    this.wakeUpSession = wakeUpSession;
    for (String id : finishedIds) {
      Attempt attempt = new Attempt(null, 0);
      attempt.phase = Phase.FINISHED;
      // If it is lost, an owner's change of its rows would replace a part of it.
      attempt.holdsBatch = true;
      attemptsById.put(id, attempt);
    }
  }

  /**
   * Returns a future that completes once the log has passed a barrier that is emitted from now on,
   * or, with an id, once it has that document's changes before the barrier.
   */
  public synchronized CompletableFuture<Boolean> requestBarrier(@Nullable DocumentId id) {
    if (closedError != null) {
      return CompletableFuture.failedFuture(closedError);
    }
    Waiter waiter = new Waiter(id);
    waiters.add(waiter);
    wakeUpSession.run();
    return waiter.result;
  }

  /**
   * Returns a future that completes with the attempt's release, or at that time if it was
   * withdrawn.
   */
  synchronized CompletableFuture<Boolean> addPrepared(
      String attemptId, RowSelection selection, long nanos) {
    attemptsById.put(attemptId, new Attempt(selection, nanos));
    return requestBarrier(null);
  }

  /**
   * Begins before the attempt's lock. A mirror withholds an item without a header, so it cannot
   * show that one was inserted since.
   */
  synchronized void watchEmptyDocument(String attemptId, DocumentId id) {
    emptyDocumentsByAttempt.put(attemptId, id);
  }

  /** Returns whether the stream has had no new row of the watched document. */
  @CanIgnoreReturnValue
  synchronized boolean endWatch(String attemptId) {
    return emptyDocumentsByAttempt.remove(attemptId) != null;
  }

  /** Replaces the documents of {@link #listSettledIds}. */
  public synchronized void watchDocuments(IdList ids) {
    unchangedIds.clear();
    ids.forEach(unchangedIds::add);
  }

  /**
   * Returns the watched documents that have had no event since, and have no attempt. Returns none
   * if the mirror lacks rows that it does not list as invalid.
   */
  public synchronized IdList listSettledIds() {
    for (Attempt attempt : attemptsById.values()) {
      if (attempt.selection != null) {
        unchangedIds.remove(attempt.selection.id());
      }
    }
    return condition.hasUnlistedRows() ? IdList.EMPTY : IdList.copyOf(unchangedIds);
  }

  /** Counts the truncations, and the events of rows whose id is invalid. */
  public synchronized long countEventsWithoutId() {
    return eventWithoutIdCount;
  }

  synchronized boolean isReleased(String attemptId) {
    Attempt attempt = attemptsById.get(attemptId);
    return attempt != null && attempt.phase != Phase.PREPARED;
  }

  /** Returns true, and forgets the attempt, if it is prepared and was never released. */
  synchronized boolean tryWithdraw(String attemptId) {
    return !isReleased(attemptId) && attemptsById.remove(attemptId) != null;
  }

  /** Records the log's decision, which must precede the end of the prepared transaction. */
  synchronized void recordDecision(String attemptId, boolean isCommitted) {
    Attempt attempt = attemptsById.get(attemptId);
    if (attempt != null && !isCommitted) {
      attemptsById.remove(attemptId);
      wakeUpSession.run();
    } else if (attempt != null && attempt.phase != Phase.FINISHED) {
      attempt.phase = Phase.COMMITTED;
    }
  }

  synchronized void recordFinished(String attemptId) {
    Attempt attempt = attemptsById.get(attemptId);
    if (attempt != null && attempt.phase == Phase.COMMITTED) {
      attempt.phase = Phase.FINISHED;
      attempt.barrierNumber = NEXT_BARRIER;
    }
  }

  /** Returns the attempts that were prepared up to that time, and may still be. */
  synchronized List<String> listUnfinished(long maxStartNanos) {
    return List.copyOf(
        Maps.filterValues(
                attemptsById,
                attempt ->
                    attempt.phase != Phase.FINISHED && attempt.startNanos - maxStartNanos <= 0)
            .keySet());
  }

  public synchronized boolean needsBarrier() {
    return waiters.stream().anyMatch(waiter -> waiter.barrierNumber == NEXT_BARRIER);
  }

  /** Precedes the barrier's emission. */
  public synchronized void beginBarrier(long number) {
    waiters.forEach(waiter -> waiter.barrierNumber = Math.min(waiter.barrierNumber, number));
    attemptsById
        .values()
        .forEach(attempt -> attempt.barrierNumber = Math.min(attempt.barrierNumber, number));
  }

  public synchronized void receiveBarrier(long number) {
    receivedBarrierNumber = number;
  }

  /**
   * Returns whether a committed attempt's echo should have arrived, so that the database lacks it.
   */
  public synchronized boolean hasLostAttempt() {
    return attemptsById.values().stream()
        .anyMatch(
            attempt ->
                attempt.phase == Phase.FINISHED && attempt.barrierNumber <= receivedBarrierNumber);
  }

  /** Returns whether the log may still commit the attempt. */
  synchronized boolean isUndecided(String attemptId) {
    Attempt attempt = attemptsById.get(attemptId);
    return attempt != null && (attempt.phase == Phase.PREPARED || attempt.phase == Phase.RELEASED);
  }

  /** Returns whether the log is known to have committed the attempt. */
  public synchronized boolean isCommitted(String attemptId) {
    return attemptsById.containsKey(attemptId) && !isUndecided(attemptId);
  }

  /** Returns whether the attempt is prepared, or its echo has not arrived. */
  public synchronized boolean isAwaited(String attemptId) {
    return attemptsById.containsKey(attemptId);
  }

  public synchronized void receiveEcho(String attemptId) {
    attemptsById.remove(attemptId);
  }

  /**
   * Records an event. Before the echo, one of a selected row is an insert that an attempt on the
   * whole document has not seen, or means that the prepared transaction has been lost.
   */
  public synchronized void recordEvent(RowKey key, boolean isDelete) {
    unchangedIds.remove(key.id());
    eventWithoutIdCount += key.id() == null ? 1 : 0;
    if (!isDelete && !emptyDocumentsByAttempt.isEmpty()) {
      emptyDocumentsByAttempt.values().removeIf(id -> id.equals(key.id()));
    }
    if (!attemptsById.isEmpty()) {
      holdBatchIf(selection -> selection.id().equals(key.id()) && selection.contains(key));
    }
  }

  /** Only the loss of an attempt's locks lets a truncation reach its rows. */
  public synchronized void recordTruncation() {
    unchangedIds.clear();
    eventWithoutIdCount++;
    holdBatchIf(_ -> true);
  }

  /** A read returns the values from before a prepared transaction, which would overwrite it. */
  public synchronized void recordRead(IdList ids) {
    ids.forEach(unchangedIds::remove);
    holdBatchIf(selection -> ids.contains(selection.id()));
  }

  private void holdBatchIf(Predicate<RowSelection> isAffected) {
    for (Attempt attempt : attemptsById.values()) {
      attempt.holdsBatch |=
          attempt.phase != Phase.PREPARED
              && attempt.selection != null
              && isAffected.test(attempt.selection);
    }
  }

  /** Returns whether the batch must not commit before an attempt's echo or abort. */
  public synchronized boolean holdsBatch() {
    return attemptsById.values().stream().anyMatch(attempt -> attempt.holdsBatch);
  }

  /** Returns whether a caller waits only for the batch's commit. */
  public synchronized boolean isCommitAwaited() {
    return waiters.stream()
        .anyMatch(
            waiter -> waiter.barrierNumber <= receivedBarrierNumber && !waiter.result.isDone());
  }

  /**
   * Returns the futures of the callers whose barrier has arrived, and whose document the batch does
   * not change. The session may complete them without a commit.
   */
  public synchronized List<CompletableFuture<Boolean>> listUnaffectedWaiters(
      Predicate<DocumentId> isInBatch) {
    return waiters.stream()
        .filter(
            waiter ->
                waiter.barrierNumber <= receivedBarrierNumber
                    && !waiter.result.isDone()
                    && waiter.id != null
                    && !isInBatch.test(waiter.id))
        .map(waiter -> waiter.result)
        .toList();
  }

  /** Returns the attempts that the batch's checkpoint must list. */
  public synchronized List<String> listForCheckpoint() {
    return List.copyOf(
        Maps.filterValues(
                attemptsById,
                attempt ->
                    attempt.phase != Phase.PREPARED
                        || attempt.barrierNumber <= receivedBarrierNumber)
            .keySet());
  }

  /** Follows the commit of a batch, since which no barrier has been received. */
  public synchronized void recordCommit(MirrorCondition newCondition) {
    condition = newCondition;
    for (Attempt attempt : attemptsById.values()) {
      if (attempt.phase == Phase.PREPARED && attempt.barrierNumber <= receivedBarrierNumber) {
        attempt.phase = Phase.RELEASED;
      }
    }
    waiters.stream()
        .filter(waiter -> waiter.barrierNumber <= receivedBarrierNumber)
        .forEach(waiter -> waiter.result.complete(true));
    waiters.removeIf(waiter -> waiter.result.isDone());
  }

  /**
   * Returns whether the mirror may lack one of the rows, as of the last commit, because it is
   * invalid.
   */
  synchronized boolean mayHaveInvalidRow(RowSelection selection) {
    return condition.mayHaveUnlistedRow(selection.id())
        || condition.invalidRows().stream()
            .anyMatch(
                row -> selection.id().equals(row.key().id()) && selection.contains(row.key()));
  }

  /** Returns the mirror's condition as of the last commit. */
  public synchronized MirrorCondition getCondition() {
    return condition;
  }

  /** Fails all present and future waiters. */
  public synchronized void close(DocfedException error) {
    closedError = error;
    waiters.forEach(waiter -> waiter.result.completeExceptionally(error));
    waiters.clear();
  }
}

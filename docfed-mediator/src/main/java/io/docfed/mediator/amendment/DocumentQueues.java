package io.docfed.mediator.amendment;

import com.google.common.base.Stopwatch;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the amendments of each document one batch at a time. Those that arrive during a batch form
 * the next, so a hot document costs fewer calls for each amendment, and causes no conflict.
 */
final class DocumentQueues {
  private static final Logger LOG = LoggerFactory.getLogger(DocumentQueues.class);
  private static final int MAX_BATCH_SIZE = 256;
  private static final int STRIPE_COUNT = 1024;

  /** An attempt that took this long, and lost, is likely to lose again. */
  private static final Duration SLOW_ATTEMPT_DURATION = Duration.ofMillis(200);

  /** A lease lasts this long, plus twice as long as the attempt that lost. */
  private static final Duration MIN_LEASE_DURATION = Duration.ofSeconds(5);

  private final CoordinatorContext context;
  private final DocumentLeases leases;
  private final Consumer<DocumentId> conflictListener;

  /** Has an entry while a document has a worker. Lists change only inside the map's compute. */
  private final Map<DocumentId, List<PendingAmendment>> arrivals = new ConcurrentHashMap<>();

  /** By a hash of the document's id: the last commit that this mediator has made. */
  private final AtomicLongArray lastCommits = new AtomicLongArray(STRIPE_COUNT);

  DocumentQueues(
      CoordinatorContext context, DocumentLeases leases, Consumer<DocumentId> conflictListener) {
    this.leases = leases;
    this.context = context;
    this.conflictListener = conflictListener;
  }

  /** Returns whether an amendment of the document would have to wait for a batch. */
  boolean isBusy(DocumentId id) {
    return arrivals.containsKey(id);
  }

  /** Waits for the result. Every call behind it has a timeout. */
  PendingAmendment.Result run(PendingAmendment amendment) {
    PendingAmendment.Result result = runInQueue(amendment);
    if (result instanceof PendingAmendment.Refused(DocfedException error)
        && (error.getCode() == ErrorCode.NOT_FOUND
            || error.getCode() == ErrorCode.ALREADY_EXISTS)) {
      result = Objects.requireNonNullElse(retryOnCurrentMirrors(amendment), result);
    }
    return result;
  }

  /**
   * An owner may have inserted or deleted the header just before the request. Returns null if that
   * is impossible, or cannot be found out.
   */
  private PendingAmendment.@Nullable Result retryOnCurrentMirrors(PendingAmendment refused) {
    List<Source> liveRoots =
        context.federation().getRootGroup().sources().stream().filter(Source::isLive).toList();
    if (liveRoots.isEmpty()) {
      return null;
    }
    PendingAmendment retry;
    try {
      LiveAttempt.sendBarriers(context, refused.request.id(), liveRoots).awaitAll();
      retry =
          new PendingAmendment(
              refused.request,
              refused.guard,
              context.log().readHead(Deadline.createUnlimited()),
              refused.epoch,
              null);
    } catch (DocfedException _) {
      // The refusal is within the mirrors' max_staleness.
      return null;
    }
    retry.maxBatchSize = refused.maxBatchSize;
    return runInQueue(retry);
  }

  private PendingAmendment.Result runInQueue(PendingAmendment amendment) {
    DocumentId id = amendment.request.id();
    List<PendingAmendment> newQueue = new ArrayList<>();
    List<PendingAmendment> queue =
        arrivals.compute(
            id,
            (_, existing) -> {
              if (existing == null) {
                return newQueue;
              }
              existing.add(amendment);
              return existing;
            });
    if (queue == newQueue) {
      // A head that was read while the previous batch committed would conflict with that batch.
      Snapshot start = amendment.startHead.snapshot();
      List<PendingAmendment> waiting = new ArrayList<>(List.of(amendment));
      if (runBatch(id, waiting, start.number() < lastCommits.get(getStripe(id)) ? null : start)) {
        Thread.startVirtualThread(() -> drainQueue(id, waiting));
      }
    }
    return amendment.result.join();
  }

  private void drainQueue(DocumentId id, List<PendingAmendment> waiting) {
    boolean hasWaiting = true;
    while (hasWaiting) {
      hasWaiting = runBatch(id, waiting, null);
    }
  }

  /** Runs one attempt and updates {@code waiting}. Returns false if the queue has been removed. */
  private boolean runBatch(
      DocumentId id, List<PendingAmendment> waiting, @Nullable Snapshot knownSnapshot) {
    List<PendingAmendment> candidates =
        List.copyOf(waiting.subList(0, Math.min(waiting.size(), MAX_BATCH_SIZE)));
    leases.runUnlessLeased(
        id, candidates.getFirst().retryDeadline, () -> runAttempt(id, candidates, knownSnapshot));
    for (PendingAmendment amendment : waiting) {
      if (amendment.isDone()
          && amendment.result.join() instanceof PendingAmendment.Accepted(long number)) {
        lastCommits.accumulateAndGet(getStripe(id), number, Math::max);
      }
      if (!amendment.isDone() && amendment.retryDeadline.isExpired()) {
        amendment.refuse(Refusals.createBusy(id));
      }
    }
    waiting.removeIf(PendingAmendment::isDone);
    if (waiting.stream().noneMatch(amendment -> amendment.hasLease)) {
      leases.release(id);
    }
    return takeArrivals(id, waiting);
  }

  private static int getStripe(DocumentId id) {
    return Math.floorMod(id.hashCode(), STRIPE_COUNT);
  }

  /** Only the first attempt of a queue, which has one candidate, can have a known snapshot. */
  private void runAttempt(
      DocumentId id, List<PendingAmendment> candidates, @Nullable Snapshot knownSnapshot) {
    try {
      Snapshot snapshot =
          knownSnapshot == null
              ? context.log().readSnapshot(Deadline.createUnlimited())
              : knownSnapshot;
      Stopwatch stopwatch = Stopwatch.createStarted();
      try (BatchAttempt attempt = new BatchAttempt(context, id, snapshot)) {
        if (knownSnapshot != null) {
          attempt.tryCreateWithoutReading(candidates.getFirst());
        }
        if (!candidates.getFirst().isDone() && attempt.run(candidates)) {
          conflictListener.accept(id);
          leaseIfSlow(id, candidates, stopwatch.elapsed());
        }
      }
    } catch (DocfedException e) {
      candidates.forEach(amendment -> amendment.refuse(e));
    } catch (RuntimeException | Error e) {
      // A refusal aborts the id through the log first, so it is true even if a commit was sent.
      LOG.error("An amendment of document {} failed", id, e);
      DocfedException error = new DocfedException(ErrorCode.INTERNAL, "internal error", e);
      candidates.forEach(amendment -> amendment.refuse(error));
    }
  }

  private void leaseIfSlow(
      DocumentId id, List<PendingAmendment> candidates, Duration attemptDuration) {
    PendingAmendment first =
        candidates.stream().filter(amendment -> !amendment.isDone()).findFirst().orElse(null);
    if (first != null
        && (first.maxBatchSize == 1 || attemptDuration.compareTo(SLOW_ATTEMPT_DURATION) >= 0)) {
      first.recordLease();
      leases.acquire(id, MIN_LEASE_DURATION.plus(attemptDuration.multipliedBy(2)));
    }
  }

  /** Moves the arrivals to waiting. Returns false, and removes the queue, if nothing waits. */
  private boolean takeArrivals(DocumentId id, List<PendingAmendment> waiting) {
    return arrivals.computeIfPresent(
            id,
            (_, queue) -> {
              waiting.addAll(queue);
              queue.clear();
              return waiting.isEmpty() ? null : queue;
            })
        != null;
  }
}

package io.docfed.capture;

import io.docfed.capture.amendment.AttemptRegistry;
import io.docfed.capture.amendment.AttemptResolver;
import io.docfed.capture.amendment.DivergenceException;
import io.docfed.capture.amendment.LedgerWatch;
import io.docfed.capture.amendment.OwnerAmendments;
import io.docfed.capture.amendment.Reconciler;
import io.docfed.capture.batch.Batch;
import io.docfed.capture.mirror.BatchComparison;
import io.docfed.capture.mirror.CaptureWriter;
import io.docfed.commitlog.capture.CaptureStatus;
import io.docfed.commitlog.capture.LeaderTime;
import io.docfed.commitlog.capture.MirrorCondition;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.source.capture.ChangeEvent;
import io.docfed.source.capture.ChangeStream;
import io.docfed.source.capture.ContinuityException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows one stream under one lease. It starts no thread and reads no clock of its own, so a
 * simulation can run it step by step. It ends with the first exception.
 */
final class CaptureSession implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CaptureSession.class);

  /**
   * A commit costs about 3.5 ms of CPU in all nodes and the database. An amendment's barrier does
   * not wait for this.
   */
  private static final long COMMIT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long STATUS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MAX_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int MAX_EVENTS_PER_STEP = 20_000;
  private static final Set<ErrorCode> TRANSIENT_CODES =
      Set.of(
          ErrorCode.SOURCE_UNREACHABLE,
          ErrorCode.COMMIT_LOG_UNAVAILABLE,
          ErrorCode.TIMEOUT,
          ErrorCode.OVERLOADED);

  private final CaptureEnvironment environment;
  private final CaptureLease lease;
  private final ChangeStream stream;
  private final Barriers barriers;
  private final DocumentRereader reader;
  private final OwnerAmendments amendments;
  private final AttemptResolver resolver;
  private final AttemptRegistry attempts;
  private final Reconciler reconciler;
  private final LedgerWatch ledger;
  private final BatchCommitter committer;
  private Batch batch;

  /** Whether the log is known to have a position of this stream. */
  private boolean isPositionLogged;

  private boolean isScanning;
  private boolean isInTransaction;
  private boolean isPostponed;
  private boolean hasNewBarrier;

  /**
   * Whether the batch has a scan or a truncation that {@link #checkReplacedTables} has not seen.
   */
  private boolean needsTableCheck;

  private boolean hasUncheckedTruncation;
  private byte[] position;

  /** The time of the newest barrier in the batch. */
  private @Nullable LeaderTime freshAsOf;

  /**
   * Null until the batch has read documents again. Then the headers since, which may be new.
   * Reading them without a comparison keeps each round short, so that one ends without a further
   * header.
   */
  private @Nullable Set<DocumentId> unreadIds;

  private long nextCommitNanos;
  private long nextStatusNanos;
  private long nextIdRetryNanos;

  /** False from a retry until its batch has committed, which a further read would delay. */
  private boolean isIdRetryAllowed = true;

  /** Null during work that may take long although the database answers. */
  private volatile @Nullable Long stepStartNanos;

  /**
   * Opens the stream.
   *
   * @param resynchronizationReason null to continue at the log's position, if it has one
   */
  CaptureSession(
      CaptureEnvironment environment,
      CaptureLease lease,
      OwnerAmendments amendments,
      @Nullable String resynchronizationReason) {
    this.amendments = amendments;
    this.environment = environment;
    this.lease = lease;
    Checkpoint checkpoint = lease.getCheckpoint();
    if (checkpoint.isOutdated()) {
      resynchronizationReason =
          "it had diverged, or the cluster was restored from an incremental backup";
    }
    position = checkpoint.position();
    BatchComparison.State state =
        new BatchComparison.State(lease.readInitialCondition(), checkpoint.hiddenIds());
    isPositionLogged = !checkpoint.isInitial() && resynchronizationReason == null;
    isScanning = !isPositionLogged;
    needsTableCheck = isScanning;
    resolver = amendments.bindCluster(checkpoint.clusterId());
    List<String> committedIds = resolver.resolveEarlierAttempts(checkpoint.attemptIds());
    reconciler = amendments.createReconciler();
    try {
      ledger = reconciler.checkAgreement(isScanning);
    } catch (DivergenceException e) {
      throw invalidatePosition(lease, e);
    }
    if (checkpoint.isOutdated()) {
      LOG.warn(
          "Source {} needs a resynchronization: {}", environment.source(), resynchronizationReason);
    }
    if (isScanning) {
      lease.setPhase(
          checkpoint.isInitial()
              ? CaptureStatus.Phase.LOADING
              : CaptureStatus.Phase.RESYNCHRONIZING,
          Objects.requireNonNullElse(resynchronizationReason, lease.getStatus().detail()));
    }
    stream =
        isPositionLogged
            ? environment
                .database()
                .resumeStream(checkpoint.clusterId(), position, environment.lifetime())
            : environment.database().createStream(checkpoint.clusterId(), environment.lifetime());
    if (ledger.hasLedger()) {
      initializeLedger(reconciler, ledger, stream);
    }
    if (isScanning) {
      lease.setPhase(
          lease.getStatus().phase(), Objects.requireNonNullElse(resynchronizationReason, ""));
    }
    attempts = new AttemptRegistry(isScanning ? List.of() : committedIds, stream::wakeUp);
    committer = new BatchCommitter(environment, lease, attempts, state);
    barriers = new Barriers(environment, stream, attempts);
    reader = new DocumentRereader(environment, stream, barriers);
    batch = new Batch(environment.limits().batch(), isScanning);
    nextCommitNanos = environment.clock().getAsLong();
    nextStatusNanos = nextCommitNanos + STATUS_INTERVAL_NANOS;
    nextIdRetryNanos = nextCommitNanos + RETRY_DELAY_NANOS;
  }

  /**
   * The stream has the loss and the operator's repair as separate transactions, and a batch could
   * end between them. So any later holder must resynchronize.
   */
  private static DivergenceException invalidatePosition(
      CaptureLease lease, DivergenceException cause) {
    lease.commit(lease.getCheckpoint().invalidate(), null, null);
    return cause;
  }

  /** The stream may have reached another server than the writer, or a later state. */
  private static void initializeLedger(
      Reconciler reconciler, LedgerWatch ledger, ChangeStream stream) {
    try {
      ledger.verifyLedger(stream, _ -> false);
      reconciler.initializeLedger();
    } catch (RuntimeException e) {
      stream.close();
      throw e;
    }
  }

  /** Returns whether the log continues from this session's stream. */
  boolean isPositionLogged() {
    return isPositionLogged;
  }

  /** Returns whether the database has not answered a streaming session for so long. Thread-safe. */
  boolean isStalled(Duration timeout) {
    Long startNanos = stepStartNanos;
    return startNanos != null && -getNanosUntil(startNanos) > timeout.toNanos();
  }

  /** Reads some rows or events, and commits the batch if that is due. */
  void runStep() {
    lease.checkHeld();
    stepStartNanos = isPositionLogged ? environment.clock().getAsLong() : null;
    if (isPositionLogged && committer.getState().condition().isAvailable()) {
      amendments.beginSession(attempts);
    }
    barriers.emitIfDue();
    if (getNanosUntil(nextStatusNanos) <= 0) {
      lease.setRetainedBytes(stream.checkRetainedBytes());
      nextStatusNanos = environment.clock().getAsLong() + STATUS_INTERVAL_NANOS;
    }
    if (getNanosUntil(nextIdRetryNanos) <= 0
        && isPositionLogged
        && !isInTransaction
        && isIdRetryAllowed) {
      retrySharedIds();
    }
    if (isScanning
        && !stream.scanNextRanges(
            batch.listScanConsumers(environment.limits().loadThreadCount()))) {
      isScanning = false;
      LOG.info(
          "Source {} has read {} MB of rows", environment.source(), batch.getByteCount() >> 20);
      barriers.emitBarrier();
      barriers.requireLastBarrier();
    }
    receiveEvents();
    if (hasNewBarrier && !isInTransaction) {
      serveWaiters();
    }
    // A batch whose reads have been rewound must commit before it receives further events.
    for (int pass = 0; pass < 2 && isCommittable() && getNanosUntil(nextCommitNanos) <= 0; pass++) {
      commitBatch();
    }
  }

  /** A create passes a barrier at every partition, and few of them have a change of its id. */
  private void serveWaiters() {
    hasNewBarrier = false;
    List<CompletableFuture<Boolean>> unaffected =
        attempts.listUnaffectedWaiters(batch::mayChangeDocument);
    // After a failover, another holder may follow the new primary.
    if (!unaffected.isEmpty() && lease.isRecent()) {
      stream.verifyContinuity();
      unaffected.forEach(waiter -> waiter.complete(true));
    }
    if (attempts.isCommitAwaited() && !isPostponed) {
      nextCommitNanos = environment.clock().getAsLong();
    }
  }

  private long getNanosUntil(long nanos) {
    return nanos - environment.clock().getAsLong();
  }

  private boolean isCommittable() {
    return !isScanning
        && !isInTransaction
        && !barriers.isAwaitingRequiredBarrier()
        && !attempts.holdsBatch()
        && (freshAsOf != null || !batch.isEmpty() || attempts.isCommitAwaited());
  }

  private void receiveEvents() {
    long waitNanos =
        isScanning ? 0 : isCommittable() ? getNanosUntil(nextCommitNanos) : MAX_POLL_NANOS;
    Duration timeout = Duration.ofNanos(Math.clamp(waitNanos, 0, MAX_POLL_NANOS));
    for (int eventCount = 1; ; eventCount++) {
      ChangeEvent event = reader.pollEvent(eventCount == 1 ? timeout : Duration.ZERO);
      if (event == null) {
        return;
      }
      applyEvent(event);
      boolean isFull =
          batch.getByteCount() >= environment.limits().batchBytes()
              || eventCount >= MAX_EVENTS_PER_STEP / 2;
      if (eventCount == MAX_EVENTS_PER_STEP || ((isFull || unreadIds != null) && isCommittable())) {
        return;
      }
    }
  }

  private void applyEvent(ChangeEvent event) {
    isInTransaction = !(event instanceof ChangeEvent.Commit);
    switch (event) {
      case ChangeEvent.Upsert upsert -> {
        if (upsert.includesItems()) {
          batch.addRereadRow(upsert.key(), upsert.row());
        } else {
          batch.upsertRow(upsert.key(), upsert.row());
        }
        attempts.recordEvent(upsert.key(), false);
        DocumentId id = upsert.key().id();
        if (unreadIds != null
            && id != null
            && upsert.key().isHeader()
            && committer.getState().mayHaveHiddenItems(id)) {
          unreadIds.add(id);
        }
      }
      case ChangeEvent.Delete delete -> {
        batch.deleteRow(delete.key());
        attempts.recordEvent(delete.key(), true);
      }
      case ChangeEvent.DeleteItems delete -> {
        batch.deleteItems(delete.id(), delete.fragmentIndex());
        attempts.recordRead(IdList.of(delete.id()));
      }
      case ChangeEvent.Truncate truncate -> {
        batch.truncateFragment(truncate.fragmentIndex());
        attempts.recordTruncation();
        needsTableCheck = true;
        if (!hasUncheckedTruncation
            && ledger.hasLedger()
            && environment.source().hasPreparedWrites()) {
          reconciler.recordTruncation();
        }
        hasUncheckedTruncation = true;
      }
      case ChangeEvent.Barrier barrier -> receiveToken(barrier.token());
      case ChangeEvent.Commit commit -> {
        position = commit.position();
        if (!isPositionLogged && !committer.mayBePositionLogged()) {
          // Nothing depends on the slot yet, and a long scan would otherwise lose it.
          stream.acknowledge(position);
        }
      }
    }
  }

  /**
   * An amendment's echo needs no special case in the batch: the mirror has its rows, so it changes
   * nothing.
   */
  private void receiveToken(String token) {
    String attemptId = resolver.parseAttemptId(token);
    if (attemptId != null) {
      if (!attempts.isCommitted(attemptId) && !resolver.decideOutcome(attemptId)) {
        throw new ContinuityException(
            "its database has committed an amendment that the commit log lacks, as after a manual COMMIT PREPARED");
      }
      attempts.receiveEcho(attemptId);
      ledger.recordEcho(attemptId);
      return;
    }
    LeaderTime time = barriers.receiveBarrier(token);
    if (attempts.hasLostAttempt()) {
      throw new ContinuityException(
          "its database has not committed its part of an amendment, as after a manual ROLLBACK PREPARED");
    }
    freshAsOf = time == null ? freshAsOf : time;
    hasNewBarrier = true;
  }

  private void commitBatch() {
    isPostponed = false;
    boolean isFull = batch.getByteCount() >= environment.limits().batchBytes();
    nextCommitNanos = environment.clock().getAsLong() + (isFull ? 0 : COMMIT_INTERVAL_NANOS);
    stream.verifyContinuity();
    IdList incompleteIds;
    try {
      ledger.verifyLedger(stream, attempts::isAwaited);
      stepStartNanos = null;
      if (needsTableCheck && ledger.hasLedger() && environment.source().hasPreparedWrites()) {
        checkReplacedTables();
        return;
      }
      incompleteIds =
          unreadIds == null || unreadIds.isEmpty()
              ? committer.compareAndCommit(batch, new BatchCommitter.Progress(position, freshAsOf))
              : IdList.copyOf(unreadIds);
    } catch (CaptureWriter.ConflictException _) {
      return;
    } catch (DivergenceException e) {
      throw invalidatePosition(lease, e);
    } catch (DocfedException e) {
      postponeCommit(e);
      return;
    }
    if (!incompleteIds.isEmpty()) {
      rereadDocuments(incompleteIds);
      unreadIds = batch.isFullScan() ? null : new HashSet<>();
      nextCommitNanos = environment.clock().getAsLong();
      return;
    }
    if (batch.isFullScan()) {
      LOG.info("Source {} has committed the rows that it has read", environment.source());
    }
    isPositionLogged = true;
    MirrorCondition condition = committer.getState().condition();
    attempts.recordCommit(condition);
    stream.acknowledge(position);
    batch.close();
    batch = new Batch(environment.limits().batch(), false);
    freshAsOf = null;
    unreadIds = null;
    isIdRetryAllowed = true;
    if (committer.hasRoomForUnlistedRows()) {
      throw new ContinuityException(
          "there were too many invalid rows to list, and most of the listed ones have changed");
    }
  }

  /** The check may see rows that the batch lacks, so the batch must then pass another barrier. */
  private void checkReplacedTables() {
    reconciler.checkReplacedTables(hasUncheckedTruncation);
    needsTableCheck = false;
    hasUncheckedTruncation = false;
    barriers.emitBarrier();
    barriers.requireLastBarrier();
    nextCommitNanos = environment.clock().getAsLong();
  }

  /**
   * Keeps the batch, which may hold a long scan, while a mirror's nodes or the log are unreachable.
   */
  private void postponeCommit(DocfedException failure) {
    if (!TRANSIENT_CODES.contains(failure.getCode())
        || lease.isLost()
        || environment.lifetime().isExpired()) {
      throw failure;
    }
    if (!lease.getStatus().detail().equals(failure.getMessage())) {
      LOG.warn("Capture of {} waits: {}", environment.source(), failure.getMessage());
      lease.setPhase(lease.getStatus().phase(), failure.getMessage());
    }
    nextCommitNanos = environment.clock().getAsLong() + RETRY_DELAY_NANOS;
    isPostponed = true;
  }

  /** Decides again about the withheld headers whose ids the other partitions have taken or lost. */
  private void retrySharedIds() {
    stepStartNanos = null;
    IdList ids = committer.findReleasedIds();
    nextIdRetryNanos = environment.clock().getAsLong() + RETRY_DELAY_NANOS;
    stepStartNanos = environment.clock().getAsLong();
    if (!ids.isEmpty()) {
      isIdRetryAllowed = false;
      stream.verifyContinuity();
      rereadDocuments(ids);
    }
  }

  /** The reads must see all transactions of the batch, or they would overwrite newer values. */
  private void rereadDocuments(IdList ids) {
    stepStartNanos = null;
    attempts.recordRead(ids);
    reader.readDocuments(ids, batch);
  }

  @Override
  public void close() {
    amendments.endSession(attempts);
    stream.close();
    batch.close();
  }
}

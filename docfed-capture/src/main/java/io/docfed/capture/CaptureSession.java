package io.docfed.capture;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.docfed.capture.amendment.AttemptRegistry;
import io.docfed.capture.amendment.AttemptResolver;
import io.docfed.capture.amendment.OwnerAmendments;
import io.docfed.capture.amendment.Reconciler;
import io.docfed.capture.batch.Batch;
import io.docfed.capture.mirror.BatchComparison;
import io.docfed.capture.mirror.CaptureWriter;
import io.docfed.capture.mirror.LoadWriter;
import io.docfed.capture.mirror.MirrorReader;
import io.docfed.commitlog.capture.CaptureRequest;
import io.docfed.commitlog.capture.CaptureStatus;
import io.docfed.commitlog.capture.InvalidRow;
import io.docfed.commitlog.capture.LeaderTime;
import io.docfed.commitlog.capture.MirrorCondition;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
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
import java.util.stream.Collectors;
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
  private static final int IDS_PER_REREAD = 1024;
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
  private final OwnerAmendments amendments;
  private final AttemptResolver resolver;
  private final AttemptRegistry attempts;
  private final boolean hasOtherPartitions;
  private BatchComparison.State state;
  private Batch batch;

  /** Whether the log is known to have a position of this stream. */
  private boolean isPositionLogged;

  /** Whether a request with a position of this stream has been sent, whatever its outcome. */
  private boolean mayBePositionLogged;

  private boolean isScanning;
  private boolean isInTransaction;
  private boolean isPostponed;
  private boolean hasNewBarrier;
  private byte[] position;

  /** The time of the newest barrier in the batch. */
  private @Nullable LeaderTime freshAsOf;

  /**
   * Null until the batch has read documents again. Then the headers since, which may be new.
   * Reading them without a comparison keeps each round short, so that one ends without a further
   * header.
   */
  private @Nullable Set<DocumentId> unreadIds;

  private IdList knownSharedIds = IdList.EMPTY;
  private long nextCommitNanos;
  private long nextStatusNanos;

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
    hasOtherPartitions = !environment.listOtherPartitions().isEmpty();
    Checkpoint checkpoint = lease.getCheckpoint();
    if (checkpoint.isOutdated()) {
      resynchronizationReason = "the cluster was restored from an incremental backup";
      LOG.warn(
          "Source {} needs a resynchronization: {}", environment.source(), resynchronizationReason);
    }
    position = checkpoint.position();
    state = new BatchComparison.State(lease.readInitialCondition(), checkpoint.hiddenIds());
    isPositionLogged = position.length > 0 && resynchronizationReason == null;
    isScanning = !isPositionLogged;
    resolver = amendments.bindCluster(checkpoint.clusterId());
    List<String> committedIds = resolver.resolveEarlierAttempts(checkpoint.attemptIds());
    Reconciler reconciler = amendments.createReconciler();
    boolean hasLedger = reconciler.restoreAmendments();
    if (isScanning) {
      lease.setPhase(
          isFirstLoad() ? CaptureStatus.Phase.LOADING : CaptureStatus.Phase.RESYNCHRONIZING,
          Objects.requireNonNullElse(resynchronizationReason, lease.getStatus().detail()));
    }
    stream =
        isPositionLogged
            ? environment
                .database()
                .resumeStream(checkpoint.clusterId(), position, environment.lifetime())
            : environment.database().createStream(checkpoint.clusterId(), environment.lifetime());
    if (isScanning && hasLedger) {
      verifyLedger(reconciler, stream);
    }
    if (isScanning) {
      lease.setPhase(
          lease.getStatus().phase(), Objects.requireNonNullElse(resynchronizationReason, ""));
    }
    attempts = new AttemptRegistry(isScanning ? List.of() : committedIds, stream::wakeUp);
    barriers = new Barriers(environment, stream, attempts);
    batch = new Batch(environment.limits().batch(), isScanning);
    nextCommitNanos = environment.clock().getAsLong();
    nextStatusNanos = nextCommitNanos + STATUS_INTERVAL_NANOS;
  }

  private static void verifyLedger(Reconciler reconciler, ChangeStream stream) {
    try {
      reconciler.verifyLedger(stream);
    } catch (RuntimeException e) {
      stream.close();
      throw e;
    }
  }

  private boolean isFirstLoad() {
    return lease.getCheckpoint().position().length == 0;
  }

  /** Returns whether the log continues from this session's stream. */
  boolean isPositionLogged() {
    return isPositionLogged;
  }

  /** Reads some rows or events, and commits the batch if that is due. */
  void runStep() {
    lease.checkHeld();
    if (isPositionLogged && state.condition().isAvailable()) {
      amendments.beginSession(attempts);
    }
    barriers.emitIfDue();
    if (getNanosUntil(nextStatusNanos) <= 0) {
      lease.setRetainedBytes(stream.checkRetainedBytes());
      nextStatusNanos = environment.clock().getAsLong() + STATUS_INTERVAL_NANOS;
      if (isPositionLogged && !isInTransaction) {
        retrySharedIds();
      }
    }
    if (isScanning
        && !stream.scanNextRanges(
            batch.listScanConsumers(environment.limits().loadThreadCount()))) {
      isScanning = false;
      LOG.info(
          "Source {} has read {} MB of rows", environment.source(), batch.getByteCount() >> 20);
      barriers.requireBarrier();
    }
    receiveEvents();
    if (hasNewBarrier && !isInTransaction) {
      serveWaiters();
    }
    if (isCommittable() && getNanosUntil(nextCommitNanos) <= 0) {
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
      ChangeEvent event = stream.pollEvent(eventCount == 1 ? timeout : Duration.ZERO);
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
            && state.mayHaveHiddenItems(id)) {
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
      }
      case ChangeEvent.Barrier barrier -> receiveToken(barrier.token());
      case ChangeEvent.Commit commit -> {
        position = commit.position();
        if (!isPositionLogged && !mayBePositionLogged) {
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
      incompleteIds =
          unreadIds == null || unreadIds.isEmpty() ? compareAndCommit() : IdList.copyOf(unreadIds);
    } catch (CaptureWriter.ConflictException _) {
      return;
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
    attempts.recordCommit(state.condition());
    stream.acknowledge(position);
    batch.close();
    batch = new Batch(environment.limits().batch(), false);
    freshAsOf = null;
    unreadIds = null;
    knownSharedIds = IdList.EMPTY;
    MirrorCondition condition = state.condition();
    if (condition.hasUnlistedRows()
        && condition.invalidRows().size() <= MirrorCondition.MAX_INVALID_ROWS / 2) {
      throw new ContinuityException(
          "there were too many invalid rows to list, and most of the listed ones have changed");
    }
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

  /**
   * Returns the documents that the batch lacks rows of. If there are none, it has been committed.
   */
  private IdList compareAndCommit() {
    if (batch.isEmpty() && state.condition().isAvailable()) {
      lease.setPhase(CaptureStatus.Phase.STREAMING, "");
      lease.commit(createCheckpoint(state), freshAsOf, null);
      return IdList.EMPTY;
    }
    if (isFirstLoad()) {
      return loadAndCommit();
    }
    MirrorReader mirror = new MirrorReader(environment);
    if (!state.condition().isAvailable()) {
      withholdSharedIds(mirror);
    }
    CaptureWriter writer =
        new CaptureWriter(
            environment,
            lease::uploadChunk,
            batch.isFullScan()
                ? "resynchronized with its database; earlier changes may be missing"
                : "changed in its database");
    BatchComparison.Result result =
        new BatchComparison(
                environment.source(),
                batch,
                IdRange.ALL,
                mirror,
                writer,
                state,
                hasOtherPartitions,
                knownSharedIds)
            .compareRows();
    if (result.incompleteIds().isEmpty()) {
      commitResult(result, writer.finish(), true);
    }
    return result.incompleteIds();
  }

  private IdList loadAndCommit() {
    LoadWriter writer = new LoadWriter(environment);
    boolean isCommitted = false;
    try {
      BatchComparison.Result result = writer.stageBatch(batch, state);
      if (result.incompleteIds().isEmpty()) {
        commitResult(result, writer.finish(), !hasOtherPartitions);
        isCommitted = true;
      }
      return result.incompleteIds();
    } finally {
      writer.close(isCommitted);
    }
  }

  private void commitResult(
      BatchComparison.Result result, CommitRecord.@Nullable Body body, boolean isAvailable) {
    MirrorCondition condition = result.state().condition().withAvailability(isAvailable);
    boolean changesCondition = isFirstLoad() || !condition.equals(state.condition());
    BatchComparison.State next = new BatchComparison.State(condition, result.state().hiddenIds());
    CaptureRequest.Change change =
        body == null && !changesCondition
            ? null
            : new CaptureRequest.Change(
                Objects.requireNonNullElseGet(body, this::createFence),
                result.checkedSnapshot(),
                changesCondition ? condition : null);
    lease.setPhase(isAvailable ? CaptureStatus.Phase.STREAMING : CaptureStatus.Phase.LOADING, "");
    mayBePositionLogged = true;
    lease.commit(createCheckpoint(next), freshAsOf, change);
    if (changesCondition) {
      logNewInvalidRows(condition);
    }
    state = next;
  }

  private Checkpoint createCheckpoint(BatchComparison.State next) {
    return new Checkpoint(
        lease.getCheckpoint().clusterId(),
        position,
        next.hiddenIds(),
        attempts.listForCheckpoint(),
        false);
  }

  /** A new condition needs a commit number of its own. */
  private CommitRecord.Body createFence() {
    return new CommitRecord.Fence(
        "",
        environment.federation().getShards(environment.source()).stream()
            .map(Shard::getName)
            .collect(Collectors.toSet()),
        IdRange.empty(environment.federation().getSchema().identityType()));
  }

  private void logNewInvalidRows(MirrorCondition condition) {
    for (InvalidRow row :
        Sets.difference(
            Set.copyOf(condition.invalidRows()), Set.copyOf(state.condition().invalidRows()))) {
      LOG.warn(
          "Document {} has an invalid row: {}",
          Objects.requireNonNullElse(row.key().id(), row.key().unmappedText()),
          row.problem());
    }
  }

  /**
   * Compares the ids of a first load with the other partitions. Those have seen the load since its
   * commit, so no further id can become shared.
   */
  private void withholdSharedIds(MirrorReader mirror) {
    knownSharedIds =
        IdList.unionAll(
            Lists.newArrayList(Iterators.transform(mirror.listIdPages(), mirror::findSharedIds)));
    for (DocumentId id : knownSharedIds) {
      batch.touchHeader(id, environment.source().views().getFirst().fields());
    }
  }

  /** Admits the withheld headers whose ids the other partitions have given up. */
  private void retrySharedIds() {
    IdList ids =
        IdList.copyOf(
            state.condition().invalidRows().stream()
                .filter(InvalidRow::hasSharedId)
                .map(row -> requireNonNull(row.key().id()))
                .toList());
    if (ids.isEmpty()) {
      return;
    }
    try {
      ids = ids.subtract(new MirrorReader(environment).findSharedIds(ids));
    } catch (DocfedException e) {
      LOG.debug("Cannot compare the withheld ids of {}: {}", environment.source(), e.getMessage());
      return;
    }
    if (!ids.isEmpty()) {
      stream.verifyContinuity();
      rereadDocuments(ids);
    }
  }

  /** The reads must see all transactions of the batch, or they would overwrite newer values. */
  private void rereadDocuments(IdList ids) {
    attempts.recordRead(ids);
    for (IdList part : ids.partition(IDS_PER_REREAD)) {
      for (FragmentView view : environment.source().views()) {
        stream.readRows(view.fragment().index(), part, batch::addRereadRow);
      }
    }
    barriers.requireBarrier();
  }

  @Override
  public void close() {
    amendments.endSession(attempts);
    stream.close();
    batch.close();
  }
}

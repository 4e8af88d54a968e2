package io.docfed.capture;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.docfed.capture.amendment.AttemptRegistry;
import io.docfed.capture.batch.Batch;
import io.docfed.capture.mirror.BatchComparison;
import io.docfed.capture.mirror.CaptureWriter;
import io.docfed.capture.mirror.LoadWriter;
import io.docfed.capture.mirror.MirrorReader;
import io.docfed.capture.mirror.TableSiblings;
import io.docfed.commitlog.FeatureLevel;
import io.docfed.commitlog.capture.CaptureRequest;
import io.docfed.commitlog.capture.CaptureStatus;
import io.docfed.commitlog.capture.InvalidRow;
import io.docfed.commitlog.capture.LeaderTime;
import io.docfed.commitlog.capture.MirrorCondition;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Shard;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.source.client.VersionFloor;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits the differences between one session's batches and the mirror. For one thread. */
final class BatchCommitter {
  private static final Logger LOG = LoggerFactory.getLogger(BatchCommitter.class);

  /**
   * How far a batch has followed the stream.
   *
   * @param freshAsOf the time of the batch's newest barrier, or null if it has none
   */
  record Progress(byte[] position, @Nullable LeaderTime freshAsOf) {}

  private final CaptureEnvironment environment;
  private final CaptureLease lease;
  private final AttemptRegistry attempts;
  private final boolean hasOtherPartitions;

  /** A load gives only headers a new version, and cannot tell which rows have changed. */
  private boolean needsVersionFloor;

  private BatchComparison.State state;
  private IdList knownSharedIds = IdList.EMPTY;
  private boolean mayBePositionLogged;

  BatchCommitter(
      CaptureEnvironment environment,
      CaptureLease lease,
      AttemptRegistry attempts,
      BatchComparison.State state) {
    this.environment = environment;
    this.lease = lease;
    this.attempts = attempts;
    this.state = state;
    hasOtherPartitions = !environment.listOtherPartitions().isEmpty();
    needsVersionFloor =
        lease.hasBeenReset()
            && !state.condition().isAvailable()
            && !environment.federation().getRootGroup().sources().contains(environment.source());
  }

  /** Returns the mirror's state after the last commit. */
  BatchComparison.State getState() {
    return state;
  }

  /** Returns whether a change with a position of this stream was sent, whatever its outcome. */
  boolean mayBePositionLogged() {
    return mayBePositionLogged;
  }

  /**
   * Returns the documents that the batch lacks rows of. If there are none, it has been committed.
   */
  IdList compareAndCommit(Batch batch, Progress progress) {
    if (batch.isEmpty() && state.condition().isAvailable()) {
      lease.setPhase(CaptureStatus.Phase.STREAMING, "");
      lease.commit(createCheckpoint(state, progress), progress.freshAsOf(), null);
      return IdList.EMPTY;
    }
    if (lease.getCheckpoint().isInitial()) {
      return loadAndCommit(batch, progress);
    }
    if (needsVersionFloor) {
      // After the load, so that it also exceeds the versions of the amendments during it.
      VersionFloor.raise(environment.log(), environment.lifetime());
      needsVersionFloor = false;
    }
    MirrorReader mirror = new MirrorReader(environment);
    if (!state.condition().isAvailable() && hasOtherPartitions) {
      withholdSharedIds(batch, mirror);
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
                environment,
                batch,
                IdRange.ALL,
                mirror,
                writer,
                state,
                hasOtherPartitions,
                knownSharedIds)
            .compareRows();
    if (result.incompleteIds().isEmpty()) {
      commitResult(progress, result, writer.finish(), true);
    }
    return result.incompleteIds();
  }

  private IdList loadAndCommit(Batch batch, Progress progress) {
    LoadWriter writer = new LoadWriter(environment);
    boolean isCommitted = false;
    try {
      BatchComparison.Result result = writer.stageBatch(batch, state);
      if (result.incompleteIds().isEmpty()) {
        commitResult(progress, result, writer.finish(), !hasOtherPartitions && !needsVersionFloor);
        isCommitted = true;
      }
      return result.incompleteIds();
    } finally {
      writer.close(isCommitted);
    }
  }

  private void commitResult(
      Progress progress,
      BatchComparison.Result result,
      CommitRecord.@Nullable Body body,
      boolean isAvailable) {
    MirrorCondition condition = result.state().condition().withAvailability(isAvailable);
    if (!condition.fitsFormat3() && !hasFormat4()) {
      condition = condition.reduceToFormat3();
    }
    boolean changesCondition =
        lease.getCheckpoint().isInitial() || !condition.equals(state.condition());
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
    lease.commit(createCheckpoint(next, progress), progress.freshAsOf(), change);
    if (changesCondition) {
      logNewInvalidRows(condition);
    }
    state = next;
    knownSharedIds = IdList.EMPTY;
  }

  private boolean hasFormat4() {
    return FeatureLevel.isReached(
        FeatureLevel.RELEASE_0_4, environment.log(), environment.lifetime());
  }

  /** Returns whether a scan could list most of the invalid rows that the mirror does not. */
  boolean hasRoomForUnlistedRows() {
    MirrorCondition condition = state.condition();
    if (!condition.hasUnlistedRows()) {
      return false;
    }
    int maxCount =
        hasFormat4() ? MirrorCondition.MAX_INVALID_ROWS : MirrorCondition.MAX_FORMAT_3_ROWS;
    return condition.invalidRows().size() <= maxCount / 2;
  }

  private Checkpoint createCheckpoint(BatchComparison.State next, Progress progress) {
    return new Checkpoint(
        lease.getCheckpoint().clusterId(),
        progress.position(),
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
  private void withholdSharedIds(Batch batch, MirrorReader mirror) {
    knownSharedIds =
        IdList.unionAll(
            Lists.newArrayList(Iterators.transform(mirror.listIdPages(), mirror::findSharedIds)));
    for (DocumentId id : knownSharedIds) {
      batch.touchHeader(id, environment.source().views().getFirst().fields());
    }
  }

  /**
   * Returns the ids of the withheld headers that the other partitions have given up, and of the
   * moved ones that they have taken.
   */
  IdList findReleasedIds() {
    IdList sharedIds = listInvalidIds(InvalidRow::hasSharedId);
    IdList movedIds = listInvalidIds(TableSiblings::isMovedHeader);
    if (sharedIds.isEmpty() && movedIds.isEmpty()) {
      return IdList.EMPTY;
    }
    try {
      IdList heldIds = new MirrorReader(environment).findSharedIds(sharedIds.union(movedIds));
      return sharedIds.subtract(heldIds).union(heldIds.subtract(sharedIds));
    } catch (DocfedException e) {
      LOG.debug("Cannot compare the withheld ids of {}: {}", environment.source(), e.getMessage());
      return IdList.EMPTY;
    }
  }

  private IdList listInvalidIds(Predicate<InvalidRow> isListed) {
    return IdList.copyOf(
        state.condition().invalidRows().stream()
            .filter(isListed)
            .map(row -> requireNonNull(row.key().id()))
            .toList());
  }
}

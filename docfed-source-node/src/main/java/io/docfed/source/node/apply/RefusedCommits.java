package io.docfed.source.node.apply;

import com.google.common.collect.Streams;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.ShardChange;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.DocumentChange;
import io.docfed.source.node.lifecycle.NodeState;
import io.docfed.source.node.storage.ShardStorage;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets a node answer reads, and accept independent amendments, while its database refuses a commit,
 * such as after a new constraint. A failed write closes the store, so the node repeats it only when
 * a dry run passes. Used by one thread.
 */
final class RefusedCommits {
  /** A write can pass where its dry run fails, by overriding a constraint or waiting for a lock. */
  private static final long WRITE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Shard shard;
  private final CommitLog log;
  private final NodeState state;
  private final ShardStorage storage;

  /** A store that has never been ready may not have passed the checks of its adoption. */
  private boolean hasBeenReady;

  private @Nullable Long failureNanos;
  private @Nullable Backlog backlog;

  RefusedCommits(Shard shard, CommitLog log, NodeState state, ShardStorage storage) {
    this.shard = shard;
    this.log = log;
    this.state = state;
    this.storage = storage;
  }

  void recordReady() {
    discardBacklog();
    hasBeenReady = true;
    failureNanos = null;
  }

  /** Must be called before the store is opened again. */
  void recordFailure(DocfedException failure) {
    discardBacklog();
    if (hasBeenReady
        && failure.getCode() == ErrorCode.SOURCE_ERROR
        && shard.source().store().getProperties().hasExternalDatabase()) {
      failureNanos = System.nanoTime();
    }
  }

  /** Returns whether a failure has yet to be overcome, so that commits must be tried singly. */
  boolean isActive() {
    return failureNanos != null;
  }

  /**
   * Returns why the store refuses the commit that follows position, or null if it should be
   * applied. In the first case, the node answers reads with a {@link Backlog}.
   */
  @Nullable String findRefusal(Commit commit, LogPosition position, Deadline deadline) {
    Long failure = failureNanos;
    String refusal =
        failure != null
                && System.nanoTime() - failure < WRITE_INTERVAL_NANOS
                && commit instanceof Commit.DocumentChanges changes
                && !changes.isChunked()
            ? tryChanges(changes)
            : null;
    if (refusal == null) {
      discardBacklog();
      return null;
    }
    Backlog known =
        backlog != null
            ? backlog
            : new Backlog(
                new PendingCommits(
                    shard.source(), state.getAppliedCommit(), state::signalPendingCommits),
                position);
    backlog = known.addPage(log.readCommits(shard.getName(), known.end(), deadline));
    // A node that is not ready lets no read wait for the rows to load.
    known.commits().requestSmallChanges();
    state.setBacklog(backlog);
    state.signalPendingCommits();
    return "it cannot apply commit %d: %s".formatted(commit.getNumber(), refusal);
  }

  private @Nullable String tryChanges(Commit.DocumentChanges commit) {
    List<DocumentChange> changes =
        commit.amendments().stream()
            .flatMap(amendment -> Streams.stream(amendment.changes()))
            .map(ShardChange::change)
            .toList();
    try {
      storage.run(
          data ->
              data.moves.runWithMovedRows(List.of(commit), () -> data.store.checkChanges(changes)));
      return null;
    } catch (DocfedException e) {
      if (e.getCode() != ErrorCode.INVALID_REQUEST && e.getCode() != ErrorCode.OVERLOADED) {
        throw e;
      }
      return e.getMessage();
    }
  }

  private void discardBacklog() {
    if (backlog != null) {
      // A batch of prepares relies on the store not changing under it.
      state.largeCommitGate.runBatch(() -> state.setBacklog(null));
      backlog.commits().close();
      backlog = null;
    }
  }
}

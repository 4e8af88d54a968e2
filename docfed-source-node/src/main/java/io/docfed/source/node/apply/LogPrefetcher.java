package io.docfed.source.node.apply;

import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.CommitPage;
import io.docfed.commitlog.LogPosition;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Shard;
import io.docfed.model.id.IdList;
import io.docfed.model.memory.HeapShare;
import io.docfed.source.node.lifecycle.NodeState;
import io.docfed.source.store.ConcurrentDryRunStore;
import io.docfed.source.store.Store;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the log ahead of the {@link CommitApplier}, from the start of a large commit until the
 * follower has caught up, so that reads need not wait for it. See journal/bugs/large-commits.md.
 * Used by the follower's thread.
 */
final class LogPrefetcher {
  private static final Logger LOG = LoggerFactory.getLogger(LogPrefetcher.class);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
  private static final long MAX_IMPORTED_ID_BYTES = HeapShare.PENDING_IMPORT_IDS.getMaxBytes();
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final Shard shard;
  private final CommitLog log;
  private final NodeState state;
  private @Nullable PendingCommits pending;

  LogPrefetcher(Shard shard, CommitLog log, NodeState state) {
    this.shard = shard;
    this.log = log;
    this.state = state;
  }

  /** Must be called with the commit that follows the applied one, before it is applied. */
  void startIfLarge(Commit commit) {
    if (pending != null || !state.isReady() || !isLarge(commit)) {
      return;
    }
    PendingCommits started =
        new PendingCommits(shard.source(), state.getAppliedCommit(), state::signalPendingCommits);
    if (started.tryAdd(commit)) {
      pending = started;
      state.setPendingCommits(started);
      Thread.ofPlatform()
          .daemon()
          .name("log-prefetcher")
          .start(() -> readCommits(started, commit.position()));
    }
  }

  static boolean isLarge(Commit commit) {
    return !(commit instanceof Commit.DocumentChanges changes) || changes.isChunked();
  }

  private void readCommits(PendingCommits target, LogPosition start) {
    LogPosition position = start;
    while (!target.isEmpty() && !state.isStopped()) {
      try {
        CommitPage page = log.readCommits(shard.getName(), position, Deadline.after(READ_TIMEOUT));
        for (Commit commit : page.commits()) {
          if (!target.tryAdd(commit)) {
            return;
          }
        }
        position = page.position();
      } catch (DocfedException e) {
        LOG.debug("Cannot read the commits after {}: {}", position, e.getMessage());
        LockSupport.parkNanos(RETRY_NANOS);
      } finally {
        state.signalPendingCommits();
      }
    }
  }

  /** Must be called with a completely staged import, before it is attached. */
  void listImportedIds(Store store, Commit.Import commit) {
    if (pending != null && store instanceof ConcurrentDryRunStore concurrentStore) {
      IdList ids = concurrentStore.listStagedIds(commit.importId(), MAX_IMPORTED_ID_BYTES);
      if (ids != null) {
        pending.setImportedIds(commit.getNumber(), ids);
        state.signalPendingCommits();
      }
    }
  }

  void removeApplied(long number) {
    if (pending != null) {
      pending.removeApplied(number);
      if (pending.isEmpty()) {
        discardPending();
      }
    }
  }

  void discardPending() {
    if (pending != null) {
      state.setPendingCommits(null);
      pending.close();
      pending = null;
    }
  }
}

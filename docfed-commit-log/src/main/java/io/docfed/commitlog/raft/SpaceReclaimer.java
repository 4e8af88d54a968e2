package io.docfed.commitlog.raft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.google.common.collect.Sets;
import io.docfed.commitlog.client.MemberPeers;
import io.docfed.commitlog.protocol.Command;
import io.docfed.commitlog.protocol.Methods;
import io.docfed.commitlog.state.DeletedChunks;
import io.docfed.model.Deadline;
import io.docfed.rpc.TrafficClass;
import io.docfed.storage.RocksKeyValueStore;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the disk space of deleted chunks in the archive, its snapshot and the Raft log. Otherwise
 * only further uploads would cause those compactions, and a full disk refuses them.
 */
final class SpaceReclaimer implements Runnable {
  /** Above this, uploads are accepted, and their own compactions free the space in time. */
  static final long LOW_FREE_BYTES = 2L << 30;

  private static final Logger LOG = LoggerFactory.getLogger(SpaceReclaimer.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
  private static final Duration MEMBER_POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration MEMBER_TIMEOUT = Duration.ofSeconds(1);

  /** About the size of RocksDB's levels 0 and 1, which a compaction may rewrite whole. */
  private static final long MAX_COMPACTION_BYTES = 512 << 20;

  /** Each pass flushes one more file, which stays while compactions are suspended. */
  private static final int MAX_LEVEL_ZERO_FILE_COUNT = 128;

  /** The count of files in level 0 at which RocksDB would start a compaction. */
  private static final int COMPACTION_TRIGGER_FILE_COUNT = 4;

  private final NodeImpl node;
  private final RocksKeyValueStore store;
  private final RaftStateMachine stateMachine;
  private final MemberDisks disks;
  private final LogMember member;
  private final MemberPeers peers;

  /** The chunks that are no longer in the archive's files. */
  private Set<DeletedChunks> compactedChunks = Set.of();

  /** The chunks whose compaction was aborted. It is tried again after the next deletion. */
  private Set<DeletedChunks> abortedChunks = Set.of();

  /** The chunks that are no longer in the Raft log. */
  private Set<DeletedChunks> truncatedChunks = Set.of();

  /** The count of snapshots that began before the last compaction ended, or -1 without one. */
  private long staleSnapshotCount = -1;

  SpaceReclaimer(
      NodeImpl node,
      RocksKeyValueStore store,
      RaftStateMachine stateMachine,
      MemberDisks disks,
      LogMember member,
      MemberPeers peers) {
    this.node = node;
    this.store = store;
    this.stateMachine = stateMachine;
    this.disks = disks;
    this.member = member;
    this.peers = peers;
  }

  /** Runs until the thread is interrupted. */
  @Override
  public void run() {
    while (true) {
      try {
        Thread.sleep(CHECK_INTERVAL);
        member.abandonExpiredImports();
        if (disks.readOwnFreeBytes() < LOW_FREE_BYTES && member.getStatus().ready()) {
          reclaimSpace();
        }
      } catch (InterruptedException _) {
        return;
      } catch (RuntimeException e) {
        LOG.warn("Cannot free the disk space of deleted chunks: {}", e.toString());
      }
    }
  }

  private void reclaimSpace() throws InterruptedException {
    Set<DeletedChunks> deleted = stateMachine.getArchive().listDeletedChunks();
    if ((deleted.equals(compactedChunks) && deleted.equals(truncatedChunks)) || !waitForMembers()) {
      return;
    }
    if (!deleted.equals(truncatedChunks) && hasRoomInLevelZero()) {
      store.flush();
    }
    if (!deleted.equals(compactedChunks)
        && !deleted.equals(abortedChunks)
        && tryCompactArchive(deleted)) {
      compactedChunks = deleted;
      // The current snapshot links the files that the compaction has replaced.
      truncatedChunks = Set.of();
      staleSnapshotCount = stateMachine.getSnapshotCount();
    }
    // JRaft deletes the entries that a snapshot covers only at the next request for one.
    if (!deleted.equals(truncatedChunks)
        && hasRoomInLevelZero()
        && trySaveSnapshot()
        && trySaveSnapshot()) {
      if (stateMachine.getSnapshotCount() > staleSnapshotCount) {
        truncatedChunks = deleted;
      } else {
        // JRaft reports success without saving if its snapshot already ends at the last entry.
        proposeNoOpEntry();
      }
    }
  }

  private void proposeNoOpEntry() {
    byte[] command = new Command.DiscardChunks(List.of()).encode();
    RaftStateMachine.Leadership leadership = stateMachine.getLeadership();
    if (leadership != null) {
      node.apply(
          leadership.createTask(stateMachine.getArchive().getLastCommit(null), command, null));
      return;
    }
    PeerId leaderId = node.getLeaderId();
    if (leaderId != null) {
      var _ =
          peers
              .getPeer(leaderId.getIp())
              .call(
                  TrafficClass.INTERACTIVE,
                  Methods.PROPOSE,
                  command,
                  Deadline.after(MEMBER_TIMEOUT));
    }
  }

  private boolean hasRoomInLevelZero() {
    return store.countLevelZeroFiles() < MAX_LEVEL_ZERO_FILE_COUNT;
  }

  /** Returns false if the disk lacks room to rewrite the data that shares files with the chunks. */
  private boolean tryCompactArchive(Set<DeletedChunks> deleted) {
    Set<DeletedChunks> ranges = Sets.difference(deleted, compactedChunks);
    long deadBytes = ranges.stream().filter(this::isEmpty).mapToLong(this::estimateFileBytes).sum();
    long liveBytes = store.estimateFileBytes(new byte[] {0}, new byte[] {-1}) - deadBytes;
    boolean isSuspended = store.areCompactionsSuspended();
    // This one replaces a suspended automatic compaction, and is cancelled if it does not fit.
    long maxRequiredBytes =
        isSuspended && store.countLevelZeroFiles() >= COMPACTION_TRIGGER_FILE_COUNT
            ? CompactionThrottle.MIN_ATTEMPT_FREE_BYTES
            : MAX_COMPACTION_BYTES;
    if (disks.readOwnFreeBytes() < Math.min(2 * liveBytes, maxRequiredBytes)) {
      return false;
    }
    for (DeletedChunks range : ranges) {
      if (estimateFileBytes(range) > 0
          && !store.tryCompactRange(range.getStartKey(), range.getEndKey())) {
        // The suspension of automatic compactions also cancels one that would have fitted.
        // A retry after the snapshot would free nothing, because that links the old files.
        if (!isSuspended && store.areCompactionsSuspended()) {
          return tryCompactArchive(deleted);
        }
        abortedChunks = deleted;
        return false;
      }
    }
    return true;
  }

  private boolean isEmpty(DeletedChunks range) {
    return store.scanKeys(range.getStartKey(), range.getEndKey(), false, 1).isEmpty();
  }

  private long estimateFileBytes(DeletedChunks range) {
    return store.estimateFileBytes(range.getStartKey(), range.getEndKey());
  }

  /**
   * Returns whether all members have applied this member's entries. One that still needed a deleted
   * entry would have to copy the whole archive, for which its disk may have no room.
   */
  private boolean waitForMembers() throws InterruptedException {
    long appliedIndex = node.getLastAppliedLogIndex();
    Deadline deadline = Deadline.after(MEMBER_TIMEOUT);
    while (!disks.haveAllApplied(appliedIndex)) {
      if (deadline.isExpired()) {
        return false;
      }
      Thread.sleep(MEMBER_POLL_INTERVAL);
    }
    return true;
  }

  private boolean trySaveSnapshot() throws InterruptedException {
    if (!waitForMembers()) {
      return false;
    }
    BlockingQueue<Status> result = new LinkedBlockingQueue<>();
    node.snapshot(result::add);
    return result.take().isOk();
  }
}

package io.docfed.source.node.lifecycle;

import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.rpc.Peer;
import io.docfed.source.client.SourceNodeStatus;
import io.docfed.source.node.storage.ShardStorage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/**
 * Detects a node that answers pings but makes no progress. A long write alone is no evidence,
 * because a large commit takes long on every replica.
 */
public final class ProgressMonitor implements Runnable, AutoCloseable {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);

  /** How long a commit that another replica has applied may take here. */
  private static final Duration LAG_TIMEOUT = Duration.ofSeconds(2);

  /** Far above the time that a busy disk takes to sync one byte. */
  private static final Duration DISK_TIMEOUT = Duration.ofSeconds(10);

  /** A commit that another replica had applied, and when this node should have it too. */
  private record Target(long commit, Deadline deadline) {}

  private final NodeState state;
  private final ShardStorage storage;
  private final List<Peer> replicas;
  private final Runnable diskStallListener;
  private final CountDownLatch closed = new CountDownLatch(1);
  private @Nullable Target target;
  private @Nullable Thread diskProbe;
  private int diskProbeCheckCount;
  private boolean wasInUse;

  /** The listener runs repeatedly while the disk is stalled. */
  public ProgressMonitor(
      NodeState state, ShardStorage storage, List<Peer> replicas, Runnable diskStallListener) {
    this.state = state;
    this.storage = storage;
    this.replicas = replicas;
    this.diskStallListener = diskStallListener;
  }

  @Override
  public void run() {
    while (!Uninterruptibles.awaitUninterruptibly(closed, CHECK_INTERVAL)) {
      boolean isDiskStalled = checkDisk();
      state.setProgress(
          isDiskStalled
              ? NodeState.Progress.STALLED
              : isLagging() ? NodeState.Progress.LAGGING : NodeState.Progress.NORMAL);
      if (isDiskStalled) {
        diskStallListener.run();
      }
    }
  }

  /** Counts checks instead of time, so that a pause of the process is not taken for a stall. */
  private boolean checkDisk() {
    if (diskProbe != null && diskProbe.isAlive()) {
      return ++diskProbeCheckCount >= DISK_TIMEOUT.dividedBy(CHECK_INTERVAL);
    }
    boolean isInUse = storage.isInUse();
    if (isInUse && wasInUse) {
      diskProbeCheckCount = 0;
      diskProbe = Thread.ofPlatform().daemon().name("disk-probe").start(storage::probeDisk);
    }
    wasInUse = isInUse;
    return false;
  }

  private boolean isLagging() {
    if (target != null && state.getAppliedCommit() >= target.commit()) {
      target = null;
    }
    if (replicas.isEmpty() || !state.isReady() || (target == null && !state.isFollowerBusy())) {
      target = null;
      return false;
    }
    // Asked again each time: this node must answer if the replica that was ahead has failed.
    long newestCommit = replicas.stream().mapToLong(ProgressMonitor::fetchCommit).max().orElse(0);
    if (newestCommit <= state.getAppliedCommit()) {
      target = null;
    } else if (target == null) {
      target = new Target(newestCommit, Deadline.after(LAG_TIMEOUT));
    }
    return target != null
        && target.deadline().isExpired()
        && state.getAppliedCommit() < target.commit();
  }

  /** Returns the last commit that a replica has applied, or 0 if it is not ready. */
  private static long fetchCommit(Peer replica) {
    try {
      SourceNodeStatus status = SourceNodeStatus.fetch(replica, Deadline.after(STATUS_TIMEOUT));
      return status.state() == SourceNodeStatus.State.READY ? status.appliedCommit() : 0;
    } catch (DocfedException _) {
      return 0;
    }
  }

  @Override
  public void close() {
    closed.countDown();
  }
}

package io.docfed.commitlog.raft;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Detects a member whose disk has stopped completing writes. Heartbeats and head reads need no
 * disk, so such a leader would otherwise keep its term. Thread-safe, and never blocks.
 */
final class DiskMonitor {
  static final Duration APPEND_TIMEOUT = Duration.ofSeconds(3);

  /** Longer, because a backlog of compactions delays the archives of all members alike. */
  static final Duration APPLY_TIMEOUT = Duration.ofSeconds(8);

  private record Write(long raftIndex, long startNanos) {}

  private final LongSupplier nanoClock;
  private volatile @Nullable Write append;
  private volatile @Nullable Write apply;
  private volatile long committedIndex;

  DiskMonitor(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Records that the Raft log is writing entries from firstIndex on. */
  void beginAppend(long firstIndex) {
    append = new Write(firstIndex, nanoClock.getAsLong());
  }

  void endAppend() {
    append = null;
  }

  void beginApply(long index) {
    committedIndex = index;
    apply = new Write(index, nanoClock.getAsLong());
  }

  void endApply() {
    apply = null;
  }

  /** Returns whether a write has exceeded its timeout. */
  boolean isStalled() {
    return isOverdue(append, APPEND_TIMEOUT) || isOverdue(apply, APPLY_TIMEOUT);
  }

  /**
   * Returns whether the member should take no part until its write ends. A slow append counts only
   * if the other members have committed its entries, because otherwise their disks are no faster.
   */
  boolean shouldWithdraw() {
    Write pending = append;
    return (pending != null
            && pending.raftIndex() <= committedIndex
            && isOverdue(pending, APPEND_TIMEOUT))
        || isOverdue(apply, APPLY_TIMEOUT);
  }

  private boolean isOverdue(@Nullable Write write, Duration timeout) {
    return write != null && nanoClock.getAsLong() - write.startNanos() > timeout.toNanos();
  }
}

package io.docfed.commitlog.raft;

import java.io.IOException;
import java.io.Serial;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Detects that the copy of a leader's snapshot does not fit beside the data that it replaces.
 *
 * <p>While another member is unreachable, the majority waits for this one. The copy then continues
 * until it fails, because it may still fit.
 */
final class SnapshotCopyMonitor {
  private final LongSupplier freeBytesSupplier;
  private final LongSupplier lastLogIndexSupplier;
  private final LongSupplier appliedIndexSupplier;
  private final BooleanSupplier reachabilitySupplier;
  private final Consumer<NoRoomException> failureListener;

  /** The last snapshot whose copy has nearly filled the disk, or 0. */
  private volatile long lowSpaceSnapshotIndex;

  /** The reachabilitySupplier returns whether every other member answers, and may block. */
  SnapshotCopyMonitor(
      LongSupplier freeBytesSupplier,
      LongSupplier lastLogIndexSupplier,
      LongSupplier appliedIndexSupplier,
      BooleanSupplier reachabilitySupplier,
      Consumer<NoRoomException> failureListener) {
    this.freeBytesSupplier = freeBytesSupplier;
    this.lastLogIndexSupplier = lastLogIndexSupplier;
    this.appliedIndexSupplier = appliedIndexSupplier;
    this.reachabilitySupplier = reachabilitySupplier;
    this.failureListener = failureListener;
  }

  /** The member can catch up only after its outdated data has been deleted. */
  static final class NoRoomException extends IOException {
    @Serial private static final long serialVersionUID = 1;

    NoRoomException() {
      super("the leader's snapshot does not fit on the disk beside this member's outdated data");
    }
  }

  /** Monitors the copy of the snapshot that ends at snapshotIndex, until the result is run. */
  Runnable startMonitoring(long snapshotIndex) {
    checkFreeSpace(snapshotIndex);
    Thread thread =
        Thread.startVirtualThread(
            () -> {
              while (!Thread.currentThread().isInterrupted()) {
                checkFreeSpace(snapshotIndex);
                LockSupport.parkNanos(CompactionThrottle.LOW_SPACE_INTERVAL.toNanos());
              }
            });
    return thread::interrupt;
  }

  /** Returns whether a snapshot has nearly filled the disk, and is still needed. Never blocks. */
  boolean isCopyLowOnSpace() {
    return appliedIndexSupplier.getAsLong() < lowSpaceSnapshotIndex;
  }

  private void checkFreeSpace(long snapshotIndex) {
    if (freeBytesSupplier.getAsLong() >= CompactionThrottle.MIN_FREE_BYTES) {
      return;
    }
    long lastIndex = Math.max(lastLogIndexSupplier.getAsLong(), appliedIndexSupplier.getAsLong());
    if (lastIndex > 0 && lastIndex < snapshotIndex) {
      lowSpaceSnapshotIndex = snapshotIndex;
      // The snapshot can be loaded while the other members answer.
      if (reachabilitySupplier.getAsBoolean() && isCopyLowOnSpace()) {
        failureListener.accept(new NoRoomException());
      }
    }
  }
}

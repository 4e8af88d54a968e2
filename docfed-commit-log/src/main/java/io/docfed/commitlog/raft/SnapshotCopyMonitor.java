package io.docfed.commitlog.raft;

import java.io.IOException;
import java.io.Serial;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Detects that the copy of a leader's snapshot does not fit beside the data that it replaces.
 *
 * @param lastIndexSupplier returns the last Raft index that the member's log or archive holds
 */
record SnapshotCopyMonitor(
    LongSupplier freeBytesSupplier,
    LongSupplier lastIndexSupplier,
    Consumer<NoRoomException> failureListener) {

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

  private void checkFreeSpace(long snapshotIndex) {
    if (freeBytesSupplier.getAsLong() >= CompactionThrottle.MIN_FREE_BYTES) {
      return;
    }
    long lastIndex = lastIndexSupplier.getAsLong();
    if (lastIndex > 0 && lastIndex < snapshotIndex) {
      failureListener.accept(new NoRoomException());
    }
  }
}

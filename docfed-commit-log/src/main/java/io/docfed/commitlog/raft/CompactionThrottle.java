package io.docfed.commitlog.raft;

import io.docfed.model.DocfedException;
import io.docfed.storage.RocksKeyValueStore;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Aborts the archive's compactions before they fill the disk. One can write hundreds of megabytes
 * before it deletes its input, and all members start it at about the same time.
 *
 * <p>Only a manual compaction stops at once. So automatic ones run only while the disk has room for
 * what they can write after an abort.
 */
final class CompactionThrottle implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(CompactionThrottle.class);

  /** Below the limit of {@link MemberDisks}, so uploads have stopped by then. */
  static final long MIN_FREE_BYTES = 48 << 20;

  /** The additional free space with which an aborted compaction is tried again. */
  private static final long RETRY_INCREMENT_BYTES = 64 << 20;

  /** With this much, a manual compaction may start even if it might not fit. */
  static final long MIN_ATTEMPT_FREE_BYTES = MIN_FREE_BYTES + RETRY_INCREMENT_BYTES;

  /** What a compaction can write after its abort: 1,024 chunks of about 256 KiB. */
  private static final long MAX_OVERRUN_BYTES = 320 << 20;

  private static final Duration INTERVAL = Duration.ofMillis(500);
  static final Duration LOW_SPACE_INTERVAL = Duration.ofMillis(20);

  private final RocksKeyValueStore store;
  private final LongSupplier freeBytesSupplier;
  private boolean wasBelowMinimum;

  /** The least free space at which automatic compactions resume after their last suspension. */
  private long resumeFreeBytes;

  CompactionThrottle(RocksKeyValueStore store, LongSupplier freeBytesSupplier) {
    this.store = store;
    this.freeBytesSupplier = freeBytesSupplier;
  }

  /** Runs until the thread is interrupted, or the store has been closed or has failed. */
  @Override
  public void run() {
    try {
      while (true) {
        long freeBytes = freeBytesSupplier.getAsLong();
        adjustCompactions(freeBytes);
        Thread.sleep(freeBytes < SpaceReclaimer.LOW_FREE_BYTES ? LOW_SPACE_INTERVAL : INTERVAL);
      }
    } catch (InterruptedException | DocfedException | UncheckedIOException _) {
      // The node is stopping.
    }
  }

  private void adjustCompactions(long freeBytes) {
    long archiveBytes = store.estimateFileBytes(new byte[] {0}, new byte[] {-1});
    // As much again for larger chunks, and for the uploads during the overrun.
    boolean hasRoom = freeBytes >= MIN_FREE_BYTES + 2 * Math.min(archiveBytes, MAX_OVERRUN_BYTES);
    boolean isSuspended = store.areCompactionsSuspended();
    boolean isBelowMinimum = freeBytes < MIN_FREE_BYTES;
    // Only once for each drop, so that the reclaimer can still compact files of deleted chunks.
    if ((isBelowMinimum && !wasBelowMinimum) || (!hasRoom && !isSuspended)) {
      store.suspendCompactions();
      resumeFreeBytes = freeBytesSupplier.getAsLong() + RETRY_INCREMENT_BYTES;
      LOG.warn("The disk is nearly full. Compactions are suspended at {} free bytes", freeBytes);
    } else if (isSuspended && hasRoom && freeBytes >= resumeFreeBytes) {
      store.resumeCompactions();
      LOG.info("Automatic compactions are enabled");
    }
    wasBelowMinimum = isBelowMinimum;
  }
}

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
 */
final class CompactionThrottle implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(CompactionThrottle.class);

  /** Below the limit of {@link MemberDisks}, so uploads have stopped by then. */
  private static final long MIN_FREE_BYTES = 48 << 20;

  /** The additional free space with which an aborted compaction is tried again. */
  private static final long RETRY_INCREMENT_BYTES = 64 << 20;

  private static final Duration INTERVAL = Duration.ofMillis(500);
  private static final Duration LOW_SPACE_INTERVAL = Duration.ofMillis(20);

  private final RocksKeyValueStore store;
  private final LongSupplier freeBytesSupplier;
  private boolean wasBelowMinimum;

  /** The free space at which automatic compactions resume, or 0 while they are enabled. */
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
    boolean isBelowMinimum = freeBytes < MIN_FREE_BYTES;
    // Only once for each drop, so that the reclaimer can still compact files of deleted chunks.
    if (isBelowMinimum && !wasBelowMinimum) {
      store.suspendCompactions();
      resumeFreeBytes = freeBytesSupplier.getAsLong() + RETRY_INCREMENT_BYTES;
      LOG.warn("The disk is nearly full. Compactions resume at {} free bytes", resumeFreeBytes);
    } else if (resumeFreeBytes != 0 && freeBytes >= resumeFreeBytes) {
      store.resumeCompactions();
      resumeFreeBytes = 0;
      LOG.info("Compactions resume");
    }
    wasBelowMinimum = isBelowMinimum;
  }
}

package io.docfed.store.embedded.segment;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.lang.invoke.VarHandle;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Runs every read of one store's segments, and returns only results that come from intact bytes.
 * Thread-safe.
 *
 * <p>The kernel may evict a verified page and read it again at any time, so a verification holds
 * only while the disk read counter stands still. Each read is validated when it ends:
 *
 * <ul>
 *   <li>The counter has not moved: the result is valid. The blocks that the read verified are
 *       marked, so that later reads skip them.
 *   <li>It may have moved, and no block was marked: the read's blocks are verified a second time.
 *   <li>It has moved, and blocks were marked: all marks are cleared, and the read runs again.
 * </ul>
 */
public final class ReadValidator {
  /**
   * How a validator learns of disk reads.
   *
   * @param diskReadCounter see {@link DiskReadCounter}
   * @param quietPeriod no block is marked for this long after the counter has moved, which bounds
   *     how often reads run twice
   */
  public record Settings(LongSupplier diskReadCounter, Duration quietPeriod) {}

  /**
   * @param changeNanos when diskReadCount was first seen
   * @param markVersion grows before the first mark is set and after the last is cleared
   */
  record State(long diskReadCount, long changeNanos, long markVersion) {
    boolean hasMarks() {
      return markVersion % 2 != 0;
    }

    State withNextMarkVersion() {
      return new State(diskReadCount, changeNanos, markVersion + 1);
    }
  }

  /** Aborts a read that may have skipped a block whose page was read again. */
  private static final class StaleMarksException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final Path directory;
  private final LongSupplier diskReadCounter;
  private final long quietNanos;
  private final Set<BlockChecksums> markedSegments = new HashSet<>();

  /** No block is marked during a retry, so that no read runs a third time. */
  private int activeRetryCount;

  private volatile State state;

  public ReadValidator(Path directory, Settings settings) {
    this.directory = directory;
    diskReadCounter = settings.diskReadCounter();
    quietNanos = settings.quietPeriod().toNanos();
    state = new State(diskReadCounter.getAsLong(), System.nanoTime(), 0);
  }

  /**
   * Returns the reader's result, or throws {@link CorruptSegmentException}. The reader may run
   * twice, and its first run may see damaged bytes, so it must have no lasting effect.
   */
  @CanIgnoreReturnValue
  public <T, X extends Exception> T runRead(ScopedValue.CallableOp<T, X> reader) throws X {
    try {
      return new SegmentRead(this, state).run(reader);
    } catch (StaleMarksException _) {
      State start = beginRetry();
      try {
        return new SegmentRead(this, start).run(reader);
      } finally {
        endRetry();
      }
    }
  }

  /**
   * Validates what a read has used since start, and returns the start of its next part.
   *
   * @param blocks those that it has verified, by segment
   */
  State validateRead(State start, Map<BlockChecksums, BlockSet> blocks) {
    State end = state;
    if (end.hasMarks() || System.nanoTime() - end.changeNanos() >= quietNanos) {
      long diskReadCount = diskReadCounter.getAsLong();
      end = diskReadCount > end.diskReadCount() ? recordDiskRead(diskReadCount) : state;
      if (end.diskReadCount() == start.diskReadCount()) {
        return blocks.isEmpty() ? end : markBlocks(start, blocks);
      }
    }
    if (start.hasMarks() || end.markVersion() != start.markVersion()) {
      throw new StaleMarksException();
    }
    blocks.forEach(BlockChecksums::verifyBlocks);
    return end;
  }

  Path getDirectory() {
    return directory;
  }

  /** Forgets a segment that is closed. */
  synchronized void removeSegment(BlockChecksums segment) {
    markedSegments.remove(segment);
  }

  private synchronized State recordDiskRead(long diskReadCount) {
    if (diskReadCount > state.diskReadCount()) {
      clearMarks();
      state = new State(diskReadCount, System.nanoTime(), state.markVersion());
    }
    return state;
  }

  private synchronized State markBlocks(State start, Map<BlockChecksums, BlockSet> blocks) {
    if (activeRetryCount == 0 && state.diskReadCount() == start.diskReadCount()) {
      if (!state.hasMarks()) {
        state = state.withNextMarkVersion();
        // A read that sees a mark must also see the new version.
        VarHandle.storeStoreFence();
      }
      markedSegments.addAll(blocks.keySet());
      blocks.forEach(BlockChecksums::markBlocks);
    }
    return state;
  }

  private synchronized State beginRetry() {
    activeRetryCount++;
    clearMarks();
    return state;
  }

  private synchronized void endRetry() {
    activeRetryCount--;
  }

  synchronized void clearMarks() {
    if (state.hasMarks()) {
      markedSegments.forEach(BlockChecksums::clearMarks);
      markedSegments.clear();
      state = state.withNextMarkVersion();
    }
  }
}

package io.docfed.store.embedded.segment;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Runs every read of one store's segments. The kernel may evict a page and read it again at any
 * time, so a read uses only blocks that were verified after it began, or {@link ResidentChunks}.
 * Thread-safe.
 */
public final class ReadValidator {
  private final Path directory;
  private final ResidentMemory residentMemory;

  /** Each read begins an epoch, and a verification counts only within its own. */
  private final AtomicLong epoch = new AtomicLong(1);

  public ReadValidator(Path directory) {
    this(directory, ResidentMemory.SHARED);
  }

  ReadValidator(Path directory, ResidentMemory residentMemory) {
    this.directory = directory;
    this.residentMemory = residentMemory;
  }

  ResidentMemory getResidentMemory() {
    return residentMemory;
  }

  /** Returns the reader's result, or throws {@link CorruptSegmentException}. */
  @CanIgnoreReturnValue
  public <T, X extends Exception> T runRead(ScopedValue.CallableOp<T, X> reader) throws X {
    epoch.incrementAndGet();
    try {
      return reader.call();
    } catch (InternalError e) {
      throw new CorruptSegmentException(directory, e);
    }
  }

  /** May be stale, but is never below the epoch that the calling thread began. */
  long getEpoch() {
    return epoch.getPlain();
  }
}

package io.docfed.store.embedded.segment;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Runs every read of one store's segments. The kernel may evict a page and read it again at any
 * time, so a read verifies each block outside {@link ResidentChunks} both before it uses the block
 * and before it returns. Thread-safe.
 */
public final class ReadValidator {
  private final Path directory;
  private final ResidentMemory residentMemory;

  private volatile Eviction lastEviction = new Eviction(() -> {});

  /**
   * A resident chunk was replaced by the file's pages, which running reads may use unverified. The
   * list links forward, so an element is garbage once the reads that began before it have ended.
   */
  static final class Eviction {
    private final Runnable verifier;
    private volatile @Nullable Eviction next;

    private Eviction(Runnable verifier) {
      this.verifier = verifier;
    }

    /** Verifies the chunks that were evicted after this one, and returns the last eviction. */
    Eviction verifySuccessors() {
      Eviction last = this;
      for (Eviction eviction = next; eviction != null; eviction = eviction.next) {
        eviction.verifier.run();
        last = eviction;
      }
      return last;
    }
  }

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

  /**
   * Returns the reader's result, or throws {@link CorruptSegmentException}. The reader may see
   * damaged bytes, so nothing else may use what it produces before this returns.
   */
  @CanIgnoreReturnValue
  public <T, X extends Exception> T runRead(ScopedValue.CallableOp<T, X> reader) throws X {
    try {
      return new SegmentRead(this).run(reader);
    } catch (InternalError e) {
      throw new CorruptSegmentException(directory, e);
    }
  }

  Eviction getLastEviction() {
    return lastEviction;
  }

  /** Makes each running read call {@code verifier} before it returns. */
  synchronized void recordEviction(Runnable verifier) {
    Eviction eviction = new Eviction(verifier);
    lastEviction.next = eviction;
    lastEviction = eviction;
  }
}

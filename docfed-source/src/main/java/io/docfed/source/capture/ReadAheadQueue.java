package io.docfed.source.capture;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets the thread that reads a stream's connection run a bounded number of bytes ahead of capture.
 */
public final class ReadAheadQueue<T> {
  private static final int MAX_QUEUED_BYTES = 8 << 20;
  private static final int MESSAGE_OVERHEAD_BYTES = 96;

  /** A message, a failure, or with neither a wake-up. */
  private record Entry<T>(@Nullable T message, int byteCount, @Nullable RuntimeException failure) {}

  private final BlockingQueue<Entry<T>> entries = new LinkedBlockingQueue<>();
  private final Semaphore freeBytes = new Semaphore(MAX_QUEUED_BYTES);

  /** Returns false if the queue stays too full for the timeout. */
  public boolean tryAddMessage(T message, int byteCount, Duration timeout)
      throws InterruptedException {
    int cost =
        Math.min(byteCount, MAX_QUEUED_BYTES - MESSAGE_OVERHEAD_BYTES) + MESSAGE_OVERHEAD_BYTES;
    return freeBytes.tryAcquire(cost, timeout.toNanos(), TimeUnit.NANOSECONDS)
        && entries.add(new Entry<>(message, cost, null));
  }

  /** Makes {@link #pollMessage} throw the failure after the earlier messages. */
  public void addFailure(RuntimeException failure) {
    entries.add(new Entry<>(null, 0, failure));
  }

  /** See {@link ChangeStream#wakeUp}. */
  public void wakeUp() {
    entries.add(new Entry<>(null, 0, null));
  }

  /** Returns the next message, or null after the timeout or a wake-up. */
  public @Nullable T pollMessage(Duration timeout) {
    Entry<T> entry;
    try {
      entry = entries.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new DocfedException(ErrorCode.SOURCE_UNREACHABLE, "the capture thread was interrupted");
    }
    if (entry == null) {
      return null;
    }
    if (entry.failure() != null) {
      throw entry.failure();
    }
    freeBytes.release(entry.byteCount());
    return entry.message();
  }
}

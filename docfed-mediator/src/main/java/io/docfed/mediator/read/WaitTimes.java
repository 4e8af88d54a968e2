package io.docfed.mediator.read;

import java.util.Locale;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** How long one request has waited, by cause. Thread-safe. */
public final class WaitTimes {
  /** What a request can wait for. */
  public enum Cause {
    /** Its thread and its admission. */
    QUEUE,
    COMMIT_LOG,
    VIEWS,
    SOURCES,
    AUDIT;

    private final String label = name().toLowerCase(Locale.ROOT);

    public String getLabel() {
      return label;
    }
  }

  private static final Cause[] CAUSES = Cause.values();

  private final long[] totalNanos = new long[CAUSES.length];
  private long longestWaitNanos;
  private @Nullable Supplier<String> slowestShardName;

  /** Records a wait from {@code startNanos}, a value of {@link System#nanoTime}, until now. */
  public synchronized void recordWait(Cause cause, long startNanos) {
    totalNanos[cause.ordinal()] += System.nanoTime() - startNanos;
  }

  /** Records a wait that the response of the shard {@code shardName} has ended. */
  public synchronized void recordWait(Cause cause, long startNanos, Supplier<String> shardName) {
    long waitNanos = System.nanoTime() - startNanos;
    totalNanos[cause.ordinal()] += waitNanos;
    if (waitNanos > longestWaitNanos) {
      longestWaitNanos = waitNanos;
      slowestShardName = shardName;
    }
  }

  public synchronized long getTotalNanos(Cause cause) {
    return totalNanos[cause.ordinal()];
  }

  /** Returns the shard that ended the longest wait, or null if the request waited for none. */
  public synchronized @Nullable String findSlowestShardName() {
    return slowestShardName == null ? null : slowestShardName.get();
  }
}

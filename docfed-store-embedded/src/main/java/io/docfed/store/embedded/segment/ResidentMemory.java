package io.docfed.store.embedded.segment;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The budget of a process for {@link ResidentChunks}. When it is full, a new copy replaces the
 * oldest. A chunk that is still read often soon requests its copy again. Thread-safe.
 */
public final class ResidentMemory {
  /** The system property for the budget, in MiB. 0 turns the copies off. */
  public static final String BUDGET_PROPERTY = "docfed.store.resident_mib";

  /** The default budget is this fraction of the machine's memory. */
  public static final int DEFAULT_BUDGET_DIVISOR = 16;

  /** Half of Linux's default limit on the mappings of a process, at two for each copy. */
  private static final int MAX_COPY_COUNT = 16_384;

  private static final int MAX_QUEUED_REQUEST_COUNT = 64;

  static final ResidentMemory SHARED =
      new ResidentMemory(readBudgetBytes(), Duration.ofMinutes(5), createExecutor());

  private record Copy(ResidentChunks owner, int chunk, long startNanos) {}

  private final int maxCopyCount;
  private final Duration minLifetime;
  private final Executor executor;

  /** Oldest first. */
  private final Deque<Copy> copies = new ArrayDeque<>();

  /**
   * Creates an empty budget.
   *
   * @param minLifetime bounds the rate of replacements
   * @param executor runs one task at a time, and may drop tasks
   */
  ResidentMemory(long budgetBytes, Duration minLifetime, Executor executor) {
    maxCopyCount = Math.clamp(budgetBytes / ResidentChunks.CHUNK_BYTES, 0, MAX_COPY_COUNT);
    this.minLifetime = minLifetime;
    this.executor = executor;
  }

  private static long readBudgetBytes() {
    Long mib = Long.getLong(BUDGET_PROPERTY);
    return mib != null
        ? mib << 20
        : ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
            / DEFAULT_BUDGET_DIVISOR;
  }

  private static Executor createExecutor() {
    return new ThreadPoolExecutor(
        0,
        1,
        1,
        TimeUnit.MINUTES,
        new ArrayBlockingQueue<>(MAX_QUEUED_REQUEST_COUNT),
        Thread.ofPlatform().name("resident-copies").daemon().factory(),
        new ThreadPoolExecutor.DiscardPolicy());
  }

  void requestCopy(ResidentChunks owner, int chunk) {
    if (hasCapacity() || hasExpiredCopy()) {
      executor.execute(() -> addCopy(owner, chunk));
    }
  }

  private synchronized boolean hasCapacity() {
    return copies.size() < maxCopyCount;
  }

  private synchronized boolean hasExpiredCopy() {
    return !copies.isEmpty()
        && System.nanoTime() - copies.getFirst().startNanos() >= minLifetime.toNanos();
  }

  private void addCopy(ResidentChunks owner, int chunk) {
    if (!hasCapacity()) {
      evictOldestCopy();
    }
    if (hasCapacity() && owner.tryLoadChunk(chunk)) {
      recordCopy(owner, chunk);
    }
  }

  private void evictOldestCopy() {
    Copy oldest;
    synchronized (this) {
      if (!hasExpiredCopy()) {
        return;
      }
      oldest = copies.removeFirst();
    }
    if (!oldest.owner().tryEvictChunk(oldest.chunk())) {
      recordCopy(oldest.owner(), oldest.chunk());
    }
  }

  /** If the owner has just been closed, the entry occupies the budget until it is the oldest. */
  private synchronized void recordCopy(ResidentChunks owner, int chunk) {
    copies.addLast(new Copy(owner, chunk, System.nanoTime()));
  }

  synchronized void removeCopies(ResidentChunks owner) {
    copies.removeIf(copy -> copy.owner().equals(owner));
  }

  synchronized int getCopyCount() {
    return copies.size();
  }
}

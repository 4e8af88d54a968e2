package io.docfed.model;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Timed waits that need no timer of their own until they are about to expire. A virtual thread's
 * timed wait wakes the JDK's timer thread twice, to schedule and to cancel. See
 * journal/search-cpu.md.
 */
public final class CoarseTimer {
  private static final Duration TICK = Duration.ofMillis(100);

  /** A wait with less remaining time is timed exactly. */
  private static final long EXACT_NANOS = TICK.toNanos() * 3 / 2;

  private record Wait(CompletableFuture<Boolean> wakeUp, long expiryNanos) {}

  private CoarseTimer() {}

  /** Behaves as {@link CompletableFuture#get(long, TimeUnit)}. */
  public static <T extends @Nullable Object> T getResult(
      CompletableFuture<T> future, long timeoutNanos)
      throws InterruptedException, ExecutionException, TimeoutException {
    if (future.isDone() || timeoutNanos <= EXACT_NANOS || !Thread.currentThread().isVirtual()) {
      return future.get(timeoutNanos, TimeUnit.NANOSECONDS);
    }
    long expiryNanos = System.nanoTime() + timeoutNanos;
    CompletableFuture<Boolean> wakeUp = new CompletableFuture<>();
    var _ = future.handle((_, _) -> wakeUp.complete(true));
    Wait wait = new Wait(wakeUp, expiryNanos);
    Ticker.WAITS.add(wait);
    try {
      wakeUp.get();
    } finally {
      Ticker.WAITS.remove(wait);
    }
    return future.get(expiryNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  /** Its thread starts on first use. */
  private static final class Ticker {
    static final Set<Wait> WAITS = ConcurrentHashMap.newKeySet(1024);

    static {
      Thread.ofPlatform().daemon().name("coarse-timer").start(Ticker::runTicks);
    }

    private static void runTicks() {
      while (true) {
        Uninterruptibles.sleepUninterruptibly(TICK);
        long nowNanos = System.nanoTime();
        for (Wait wait : WAITS) {
          if (wait.expiryNanos() - nowNanos <= EXACT_NANOS) {
            wait.wakeUp().complete(true);
          }
        }
      }
    }
  }
}

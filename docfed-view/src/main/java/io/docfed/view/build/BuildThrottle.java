package io.docfed.view.build;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** Leaves two thirds of the cores to searches while this process serves any. Thread-safe. */
public final class BuildThrottle {
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long CHECK_MILLIS = 100;

  private final int sharedThreadCount = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 3);
  private final Queue<Thread> waiters = new ArrayDeque<>();
  private volatile long lastSearchNanos = System.nanoTime() - IDLE_NANOS;
  private int activeCount;

  public void recordSearch() {
    long now = System.nanoTime();
    // Most searches skip the write, which would move the cache line between their cores.
    if (now - lastSearchNanos > IDLE_NANOS / 4) {
      lastSearchNanos = now;
    }
  }

  /** Runs one step of a build. Waiting steps run in arrival order. */
  void runStep(Runnable step) throws InterruptedException {
    acquirePermit();
    try {
      step.run();
    } finally {
      releasePermit();
    }
  }

  private synchronized void acquirePermit() throws InterruptedException {
    Thread current = Thread.currentThread();
    waiters.add(current);
    try {
      while (System.nanoTime() - lastSearchNanos < IDLE_NANOS
          && (activeCount >= sharedThreadCount || !current.equals(waiters.peek()))) {
        wait(CHECK_MILLIS);
      }
      activeCount++;
    } finally {
      waiters.remove(current);
      notifyAll();
    }
  }

  private synchronized void releasePermit() {
    activeCount--;
    notifyAll();
  }
}

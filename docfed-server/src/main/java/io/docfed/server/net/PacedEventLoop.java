package io.docfed.server.net;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;

/**
 * An event loop that polls at intervals while many requests run, as a network card moderates its
 * interrupts. A thread that wakes runs with cold caches, and each pass then handles several
 * requests and responses. See journal/search-cpu.md.
 */
final class PacedEventLoop extends SingleThreadIoEventLoop {
  static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** So few clients that each wait for an answer would only be slowed. */
  private static final int MIN_PACED_REQUEST_COUNT = 8;

  private static final int FULLY_PACED_REQUEST_COUNT = 24;

  /** Below this many events a second in one loop, an interval would hold at most one. */
  private static final double MIN_PACED_RATE = 700;

  private static final double FULLY_PACED_RATE = 1500;
  private static final long RATE_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final IntSupplier requestCount;
  private long windowStartNanos = System.nanoTime();
  private long lastPollNanos = windowStartNanos;
  private long windowEventCount;
  private long windowRequestSum;
  private long windowPollCount;
  private long intervalNanos;

  PacedEventLoop(
      IoEventLoopGroup parent,
      Executor executor,
      IoHandlerFactory factory,
      IntSupplier requestCount) {
    super(parent, executor, factory);
    this.requestCount = requestCount;
  }

  static long computeIntervalNanos(double eventRate, double meanRequestCount) {
    double fraction =
        Math.min(
            (eventRate - MIN_PACED_RATE) / (FULLY_PACED_RATE - MIN_PACED_RATE),
            (meanRequestCount - MIN_PACED_REQUEST_COUNT)
                / (FULLY_PACED_REQUEST_COUNT - MIN_PACED_REQUEST_COUNT));
    return (long) (MAX_INTERVAL_NANOS * Math.clamp(fraction, 0, 1));
  }

  @Override
  protected int runIo() {
    if (intervalNanos > 0 && !hasTasks()) {
      // Other threads see the loop as awake, so they submit their tasks without a system call.
      LockSupport.parkNanos(lastPollNanos + intervalNanos - System.nanoTime());
    }
    int eventCount = super.runIo();
    lastPollNanos = System.nanoTime();
    windowEventCount += eventCount;
    windowRequestSum += requestCount.getAsInt();
    windowPollCount++;
    long elapsedNanos = lastPollNanos - windowStartNanos;
    if (elapsedNanos >= RATE_WINDOW_NANOS) {
      intervalNanos =
          computeIntervalNanos(
              1e9 * windowEventCount / elapsedNanos, (double) windowRequestSum / windowPollCount);
      windowStartNanos = lastPollNanos;
      windowEventCount = 0;
      windowRequestSum = 0;
      windowPollCount = 0;
    }
    return eventCount;
  }
}

package io.docfed.rpc;

import io.netty.channel.EventLoop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one event loop writes the frames that other threads have submitted.
 *
 * <p>Waking a peer and being woken by its answer costs far more than a small call does. So under
 * load a paced outbox writes at fixed ticks: the calls of many queries to one peer share a system
 * call at each end, and no caller has to wake the loop. At low rates it writes immediately.
 * journal/rpc-batching.md has the measurements.
 */
final class Outbox {
  /** Below the first of these calls per second of a whole transport, there is little to save. */
  private static final double MIN_PACED_RATE = 10_000;

  private static final double FULLY_PACED_RATE = 30_000;

  /** A tick that is shorter than the gap between the calls to one peer only adds latency. */
  private static final double MIN_PACED_PEER_RATE = 300;

  private static final double FULLY_PACED_PEER_RATE = 1200;

  private static final long MAX_TICK_NANOS = 2_000_000;
  private static final long RATE_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The totals of all paced outboxes of one transport. */
  record Load(LongAdder callCount, AtomicInteger peerCount) {}

  private final EventLoop eventLoop;
  private final @Nullable Load load;
  private final Queue<FramedConnection> pending = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean scheduled = new AtomicBoolean();
  private final Runnable drainTask = this::drain;
  private long windowStartNanos = System.nanoTime();
  private long windowStartCount;
  private long tickNanos;

  /** Creates an outbox that is paced by {@code load}, or never if it is null. */
  Outbox(EventLoop eventLoop, @Nullable Load load) {
    this.eventLoop = eventLoop;
    this.load = load;
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  void countCall() {
    if (load != null) {
      load.callCount().increment();
    }
  }

  /** Arranges for the connection's tasks to run. */
  void add(FramedConnection connection) {
    pending.add(connection);
    if (!scheduled.get() && scheduled.compareAndSet(false, true)) {
      try {
        eventLoop.execute(drainTask);
      } catch (RejectedExecutionException transportClosed) {
        stopPacing();
      }
    }
  }

  /** Runs the pending tasks on this thread. Only for an event loop that has terminated. */
  synchronized void stopPacing() {
    scheduled.set(false);
    drainConnections();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A tick is never cancelled.
  private void drain() {
    if (!pending.isEmpty() && updateTick() > 0 && !eventLoop.isShuttingDown()) {
      eventLoop.schedule(drainTask, tickNanos, TimeUnit.NANOSECONDS);
    } else {
      scheduled.set(false);
    }
    drainConnections();
  }

  /**
   * Leaves connections that are added meanwhile to the next drain, so that reads get their turn.
   */
  private void drainConnections() {
    for (int remaining = pending.size(); remaining > 0; remaining--) {
      FramedConnection connection = pending.poll();
      if (connection != null) {
        connection.drainTasks();
      }
    }
  }

  private long updateTick() {
    if (load == null) {
      return 0;
    }
    long elapsedNanos = System.nanoTime() - windowStartNanos;
    if (elapsedNanos >= RATE_WINDOW_NANOS) {
      long count = load.callCount().sum();
      double rate = 1e9 * (count - windowStartCount) / elapsedNanos;
      double peerRate = rate / Math.max(1, load.peerCount().get());
      double fraction =
          Math.min(
              (rate - MIN_PACED_RATE) / (FULLY_PACED_RATE - MIN_PACED_RATE),
              (peerRate - MIN_PACED_PEER_RATE) / (FULLY_PACED_PEER_RATE - MIN_PACED_PEER_RATE));
      tickNanos = (long) (MAX_TICK_NANOS * Math.clamp(fraction, 0, 1));
      windowStartCount = count;
      windowStartNanos += elapsedNanos;
    }
    return tickNanos;
  }
}

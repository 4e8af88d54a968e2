package io.docfed.commitlog.raft;

import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.entity.Task;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Passes proposals to Raft in bursts, once they are frequent. Each burst costs three fsyncs and a
 * dozen thread wake-ups, whatever its size, and its followers get its commits in one message. See
 * journal/group-commit.md and journal/amendment-round-trips.md.
 */
final class GroupCommit {
  /** Up to this many proposals a second, waiting would add latency and gather few of them. */
  private static final double MIN_PACED_RATE = 300;

  private static final double FULLY_PACED_RATE = 500;
  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long RATE_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final Node node;
  private final ScheduledExecutorService timer;
  private List<Task> waiting = new ArrayList<>();
  private long lastBurstNanos = System.nanoTime();
  private long windowStartNanos = lastBurstNanos;
  private int windowProposalCount;
  private long intervalNanos;

  GroupCommit(Node node, ScheduledExecutorService timer) {
    this.timer = timer;
    this.node = node;
  }

  void submit(Task task) {
    synchronized (this) {
      waiting.add(task);
      long nowNanos = System.nanoTime();
      updateInterval(nowNanos);
      if (waiting.size() > 1) {
        return;
      }
      long delayNanos = lastBurstNanos + intervalNanos - nowNanos;
      if (delayNanos > 0) {
        Future<?> _ = timer.schedule(this::sendBurst, delayNanos, TimeUnit.NANOSECONDS);
        return;
      }
    }
    sendBurst();
  }

  private void updateInterval(long nowNanos) {
    windowProposalCount++;
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= RATE_WINDOW_NANOS) {
      double rate = 1e9 * windowProposalCount / elapsedNanos;
      double fraction = (rate - MIN_PACED_RATE) / (FULLY_PACED_RATE - MIN_PACED_RATE);
      intervalNanos = (long) (MAX_INTERVAL_NANOS * Math.clamp(fraction, 0, 1));
      windowStartNanos = nowNanos;
      windowProposalCount = 0;
    }
  }

  private void sendBurst() {
    List<Task> burst;
    synchronized (this) {
      burst = waiting;
      waiting = new ArrayList<>();
      lastBurstNanos = System.nanoTime();
    }
    burst.forEach(node::apply);
  }
}

package io.docfed.commitlog.raft;

import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.entity.Task;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Passes proposals to Raft in bursts. Each burst costs three fsyncs and a dozen thread wake-ups,
 * whatever its size. A proposal that finds the log idle goes at once. See journal/group-commit.md.
 */
final class GroupCommit {
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  /**
   * The interval while proposals overlap. Followers then get several commits at once too. A client
   * that waits for each commit before its next would only be slowed by it.
   */
  private static final long BUSY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final long BUSY_MEMORY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final Node node;
  private final ScheduledExecutorService timer;
  private List<Task> waiting = new ArrayList<>();
  private long lastBurstNanos = System.nanoTime();
  private long busyUntilNanos = lastBurstNanos;

  GroupCommit(Node node, ScheduledExecutorService timer) {
    this.timer = timer;
    this.node = node;
  }

  void submit(Task task) {
    synchronized (this) {
      waiting.add(task);
      long nowNanos = System.nanoTime();
      if (waiting.size() > 1) {
        busyUntilNanos = nowNanos + BUSY_MEMORY_NANOS;
        return;
      }
      long intervalNanos = busyUntilNanos - nowNanos > 0 ? BUSY_INTERVAL_NANOS : MIN_INTERVAL_NANOS;
      long delayNanos = lastBurstNanos + intervalNanos - nowNanos;
      if (delayNanos > 0) {
        Future<?> _ = timer.schedule(this::sendBurst, delayNanos, TimeUnit.NANOSECONDS);
        return;
      }
    }
    sendBurst();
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

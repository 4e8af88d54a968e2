package io.docfed.source.node.apply;

import io.docfed.model.Deadline;
import io.docfed.source.node.lifecycle.NodeState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Requests that wait for a commit to be applied. One thread releases them in commit order. If each
 * had its own thread, every commit would wake all of them, which would increase the lag of a
 * lagging node. Thread-safe.
 */
public final class CommitWaiters {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The thread ends after this many checks without a waiter. */
  private static final int MAX_EMPTY_CHECK_COUNT = 100;

  /**
   * A commit that exists and has not even begun to arrive after this many checks is out of reach.
   */
  private static final int MAX_IDLE_CHECK_COUNT = 60;

  private final NodeState state;
  private final PriorityQueue<Waiter> waiters =
      new PriorityQueue<>(Comparator.comparingLong(Waiter::commit));
  private boolean isRunning;

  /** Waiters that can run although their commit is not applied. */
  private final List<Waiter> earlyWaiters = new ArrayList<>();

  public record Waiter(
      long commit,
      boolean isRead,
      Deadline deadline,
      BooleanSupplier canRunEarly,
      Runnable action,
      Consumer<Throwable> onFailure) {}

  public CommitWaiters(NodeState state) {
    this.state = state;
  }

  public synchronized void add(Waiter waiter) {
    if (waiter.canRunEarly().getAsBoolean()) {
      earlyWaiters.add(waiter);
    } else {
      waiters.add(waiter);
    }
    if (isRunning) {
      signalProgress();
      return;
    }
    isRunning = true;
    Thread.ofPlatform().daemon().name("commit-waiters").start(this::run);
  }

  public synchronized void signalPendingCommits() {
    waiters.removeIf(waiter -> waiter.canRunEarly().getAsBoolean() && earlyWaiters.add(waiter));
    signalProgress();
  }

  public synchronized void signalProgress() {
    if (isFirstReleasable() || !earlyWaiters.isEmpty()) {
      notifyAll();
    }
  }

  private boolean isFirstReleasable() {
    return !waiters.isEmpty() && waiters.element().commit() <= state.getAppliedCommit();
  }

  private void run() {
    long checkNanos = System.nanoTime() + CHECK_INTERVAL_NANOS;
    long checkedCommit = state.getAppliedCommit();
    int idleCheckCount = 0;
    int emptyCheckCount = 0;
    while (true) {
      for (Waiter waiter : takeReleasable(checkNanos)) {
        emptyCheckCount = 0;
        try {
          waiter.action().run();
        } catch (RuntimeException | Error e) {
          waiter.onFailure().accept(e);
        }
      }
      if (System.nanoTime() - checkNanos < 0) {
        continue;
      }
      checkNanos = System.nanoTime() + CHECK_INTERVAL_NANOS;
      boolean isEmpty;
      synchronized (this) {
        isEmpty = waiters.isEmpty() && earlyWaiters.isEmpty();
        emptyCheckCount = isEmpty ? emptyCheckCount + 1 : 0;
        if (emptyCheckCount > MAX_EMPTY_CHECK_COUNT) {
          isRunning = false;
          return;
        }
      }
      idleCheckCount =
          isEmpty || state.isApplying() || state.getAppliedCommit() != checkedCommit
              ? 0
              : idleCheckCount + 1;
      checkedCommit = state.getAppliedCommit();
      failUnsatisfiableWaiters(idleCheckCount == MAX_IDLE_CHECK_COUNT);
      idleCheckCount %= MAX_IDLE_CHECK_COUNT;
    }
  }

  /** Waits until some waiter's commit is applied, or until the next check is due. */
  private synchronized List<Waiter> takeReleasable(long checkNanos) {
    try {
      while (!isFirstReleasable() && earlyWaiters.isEmpty() && checkNanos - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, checkNanos - System.nanoTime());
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException("the private thread of CommitWaiters was interrupted", e);
    }
    List<Waiter> releasable = new ArrayList<>(earlyWaiters);
    earlyWaiters.clear();
    while (isFirstReleasable()) {
      releasable.add(waiters.remove());
    }
    return releasable;
  }

  private void failUnsatisfiableWaiters(boolean isStalled) {
    NodeState.Progress progress = state.getProgress();
    boolean failsAll = isStalled || !state.isReady() || progress == NodeState.Progress.STALLED;
    Predicate<Waiter> isRefused =
        waiter -> failsAll || (waiter.isRead() && progress == NodeState.Progress.LAGGING);
    List<Waiter> failed = new ArrayList<>();
    synchronized (this) {
      waiters.removeIf(
          waiter ->
              (isRefused.test(waiter) || waiter.deadline().isExpired()) && failed.add(waiter));
    }
    for (Waiter waiter : failed) {
      waiter
          .onFailure()
          .accept(
              isRefused.test(waiter)
                  ? state.explainMissingCommit(waiter.commit())
                  : waiter.deadline().toException());
    }
  }
}

package io.docfed.store.mongodb;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.mongodb.event.ClusterDescriptionChangedEvent;
import com.mongodb.event.ClusterListener;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Bounds the reads and loads that use the pool concurrently, and ends all operations when the
 * server is lost.
 *
 * <p>The driver does neither. It reports a wait for a busy pool like a failed server selection, and
 * lets an operation on a paused or partitioned server wait for its whole timeout. Thread-safe.
 */
final class OperationGate implements ClusterListener {
  private final String sourceName;
  private final Semaphore permits;
  private final Set<Thread> threads = ConcurrentHashMap.newKeySet();

  OperationGate(String sourceName, int permitCount) {
    this.sourceName = sourceName;
    permits = new Semaphore(permitCount, true);
  }

  /** Like {@link #callInterruptibly}, after a wait for one of the permits. */
  @CanIgnoreReturnValue
  <T> T call(Deadline deadline, Supplier<T> operation) {
    return callInterruptibly(
        () -> {
          acquirePermit(deadline);
          try {
            return operation.get();
          } finally {
            permits.release();
          }
        });
  }

  /**
   * Runs the operation on a virtual thread, because interrupting one closes its socket. So it must
   * need no lock that the caller holds.
   */
  @CanIgnoreReturnValue
  <T> T callInterruptibly(Supplier<T> operation) {
    if (threads.contains(Thread.currentThread())) {
      return operation.get();
    }
    FutureTask<T> task = new FutureTask<>(operation::get);
    Thread thread = Thread.ofVirtual().unstarted(task);
    threads.add(thread);
    try {
      thread.start();
      return Uninterruptibles.getUninterruptibly(task);
    } catch (ExecutionException e) {
      Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
      throw new IllegalStateException(e);
    } finally {
      threads.remove(thread);
    }
  }

  private void acquirePermit(Deadline deadline) {
    try {
      if (!permits.tryAcquire(deadline.getRemainingNanos(), TimeUnit.NANOSECONDS)) {
        throw deadline.toException();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw DocfedException.createSourceUnreachable(
          List.of(sourceName), "its MongoDB server does not answer");
    }
  }

  void interruptAll() {
    threads.forEach(Thread::interrupt);
  }

  @Override
  public void clusterDescriptionChanged(ClusterDescriptionChangedEvent event) {
    if (event.getPreviousDescription().hasWritableServer()
        && !event.getNewDescription().hasWritableServer()) {
      interruptAll();
    }
  }
}

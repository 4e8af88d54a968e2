package io.docfed.mediator.admission;

import io.docfed.model.Deadline;
import java.util.concurrent.TimeUnit;

/**
 * Waits for a lock or a permit until a deadline expires or is cancelled, without losing its
 * position in a fair queue.
 */
public final class CancellableWait {
  /** A method such as {@code Lock.tryLock} or {@code Semaphore.tryAcquire}. */
  public interface Acquisition {
    boolean tryAcquire(long timeout, TimeUnit unit) throws InterruptedException;
  }

  private final Thread thread = Thread.currentThread();
  private boolean isFinished;
  private boolean hasInterrupted;

  private CancellableWait() {}

  /** Returns false after timeoutNanos, and throws TIMEOUT if the deadline ends first. */
  public static boolean tryAcquire(Acquisition acquisition, long timeoutNanos, Deadline deadline) {
    CancellableWait wait = new CancellableWait();
    Runnable canceller = wait::interruptThread;
    deadline.addCancelListener(canceller);
    try {
      if (acquisition.tryAcquire(
          Math.min(timeoutNanos, deadline.getRemainingNanos()), TimeUnit.NANOSECONDS)) {
        return true;
      }
      deadline.check();
      return false;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw deadline.toException();
    } finally {
      deadline.removeCancelListener(canceller);
      wait.finishWait();
    }
  }

  private synchronized void interruptThread() {
    if (!isFinished) {
      hasInterrupted = true;
      thread.interrupt();
    }
  }

  private synchronized void finishWait() {
    isFinished = true;
    if (hasInterrupted) {
      var _ = Thread.interrupted();
    }
  }
}

package io.docfed.model;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The time limit and cancellation signal of one request. Thread-safe; uses the monotonic clock. */
public final class Deadline {
  private static final long MAX_TIMEOUT_NANOS = Long.MAX_VALUE / 4;

  private final long expiryNanos;
  private final Set<Runnable> listeners = new HashSet<>();
  private volatile boolean cancelled;

  private Deadline(long timeoutNanos) {
    expiryNanos = System.nanoTime() + Math.min(timeoutNanos, MAX_TIMEOUT_NANOS);
  }

  public static Deadline after(Duration timeout) {
    return new Deadline(TimeUnit.NANOSECONDS.convert(timeout));
  }

  public static Deadline afterMillis(long timeoutMillis) {
    return new Deadline(TimeUnit.MILLISECONDS.toNanos(timeoutMillis));
  }

  /** Returns a deadline that only cancellation ends. */
  public static Deadline createUnlimited() {
    return new Deadline(MAX_TIMEOUT_NANOS);
  }

  public long getRemainingNanos() {
    return cancelled ? 0 : Math.max(0, expiryNanos - System.nanoTime());
  }

  public boolean isExpired() {
    return getRemainingNanos() == 0;
  }

  /** Tests the condition every millisecond, until it holds or this deadline ends. */
  public void pollUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean() && !isExpired()) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
    }
  }

  public boolean isCancelled() {
    return cancelled;
  }

  /** Throws TIMEOUT if the request has expired or was cancelled. */
  public void check() {
    if (isExpired()) {
      throw toException();
    }
  }

  public DocfedException toException() {
    return new DocfedException(
        ErrorCode.TIMEOUT,
        cancelled ? "the request was cancelled" : "the request exceeded its timeout");
  }

  public void cancel() {
    List<Runnable> pending;
    synchronized (listeners) {
      cancelled = true;
      pending = List.copyOf(listeners);
      listeners.clear();
    }
    pending.forEach(Runnable::run);
  }

  /** Runs the listener on {@link #cancel}, or now if that has happened. Expiry does not run it. */
  public void addCancelListener(Runnable listener) {
    synchronized (listeners) {
      if (!cancelled) {
        listeners.add(listener);
        return;
      }
    }
    listener.run();
  }

  public void removeCancelListener(Runnable listener) {
    synchronized (listeners) {
      listeners.remove(listener);
    }
  }

  /**
   * Waits for the future and rethrows its failure. Cancels the future if this deadline ends first.
   */
  public <T extends @Nullable Object> T await(CompletableFuture<T> future) {
    Runnable canceller = () -> future.cancel(false);
    boolean pending = !future.isDone();
    if (pending) {
      addCancelListener(canceller);
    }
    try {
      return CoarseTimer.getResult(future, getRemainingNanos());
    } catch (ExecutionException e) {
      throw e.getCause() instanceof DocfedException failure
          ? failure
          : new DocfedException(ErrorCode.INTERNAL, "internal error", e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      canceller.run();
      throw toException();
    } catch (TimeoutException | CancellationException e) {
      canceller.run();
      throw toException();
    } finally {
      if (pending) {
        removeCancelListener(canceller);
      }
    }
  }
}

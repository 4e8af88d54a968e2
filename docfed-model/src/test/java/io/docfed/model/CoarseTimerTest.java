package io.docfed.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CoarseTimerTest {
  private final CompletableFuture<String> future = new CompletableFuture<>();
  private final FutureTask<String> longWait = createWait(TimeUnit.DAYS.toNanos(1));

  @Test
  void returnsTheResultThatArrivesDuringTheWait() throws Exception {
    startUntilBlocked(longWait);
    future.complete("result");
    assertThat(longWait.get()).isEqualTo("result");
  }

  @Test
  void rethrowsFailure() {
    startUntilBlocked(longWait);
    future.completeExceptionally(new IllegalStateException("failure"));
    assertThatThrownBy(longWait::get)
        .hasCauseInstanceOf(ExecutionException.class)
        .hasRootCauseMessage("failure");
  }

  @Test
  void endsOnCancellation() {
    startUntilBlocked(longWait);
    future.cancel(false);
    assertThatThrownBy(longWait::get).hasCauseInstanceOf(CancellationException.class);
  }

  @Test
  void endsOnInterrupt() {
    startUntilBlocked(longWait).interrupt();
    assertThatThrownBy(longWait::get).hasCauseInstanceOf(InterruptedException.class);
  }

  @Test
  void timesOutNoSoonerThanTheTimeoutAndLeavesTheFuturePending() {
    long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(400);
    FutureTask<String> wait = createWait(timeoutNanos);
    long startNanos = System.nanoTime();
    Thread.startVirtualThread(wait);

    assertThatThrownBy(wait::get).hasCauseInstanceOf(TimeoutException.class);
    assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(timeoutNanos);
    assertThat(future).isNotDone();
  }

  private FutureTask<String> createWait(long timeoutNanos) {
    return new FutureTask<>(() -> CoarseTimer.getResult(future, timeoutNanos));
  }

  @CanIgnoreReturnValue
  private static Thread startUntilBlocked(Runnable task) {
    Thread thread = Thread.startVirtualThread(task);
    while (thread.getState() != Thread.State.WAITING) {
      Thread.onSpinWait();
    }
    return thread;
  }
}

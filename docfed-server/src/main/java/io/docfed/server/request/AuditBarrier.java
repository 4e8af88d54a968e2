package io.docfed.server.request;

import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.model.CoarseTimer;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Delays one request's output until its STARTED record is durable. A failure is final. */
final class AuditBarrier {
  private final CompletableFuture<Boolean> sync;
  private final boolean requestExpiresFirst;
  private final long expiryNanos;
  private volatile @Nullable DocfedException failure;

  AuditBarrier(CompletableFuture<Boolean> sync, Duration requestTimeout) {
    this.sync = sync;
    requestExpiresFirst = requestTimeout.compareTo(AuditFile.SYNC_TIMEOUT) < 0;
    expiryNanos =
        System.nanoTime()
            + (requestExpiresFirst ? requestTimeout : AuditFile.SYNC_TIMEOUT).toNanos();
  }

  boolean isPending() {
    return failure == null && !sync.isDone();
  }

  /** Returns null once the record is durable, or else the error that replaces the answer. */
  @Nullable DocfedException awaitOutcome() {
    try {
      if (failure == null && !awaitSync()) {
        failure = createUnavailable();
      }
    } catch (TimeoutException e) {
      failure =
          requestExpiresFirst
              ? new DocfedException(
                  ErrorCode.TIMEOUT, "the request timed out before its audit record was synced")
              : createUnavailable();
    } catch (ExecutionException e) {
      failure = createUnavailable();
    }
    return failure;
  }

  private boolean awaitSync() throws ExecutionException, TimeoutException {
    try {
      return CoarseTimer.getResult(sync, expiryNanos - System.nanoTime());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return Uninterruptibles.getUninterruptibly(
          sync, expiryNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
  }

  private static DocfedException createUnavailable() {
    return new DocfedException(
        ErrorCode.AUDIT_LOG_UNAVAILABLE, "this mediator cannot write its audit log");
  }
}

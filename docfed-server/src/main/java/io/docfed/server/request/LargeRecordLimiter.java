package io.docfed.server.request;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Makes large audit records wait before they are encoded, so that they take only a part of the
 * file's buffer, and each user only a share of that part. Thread-safe.
 */
final class LargeRecordLimiter {
  /** Above the longest URL, because an event loop records refusals and must not wait. */
  private static final int MAX_SMALL_RECORD_CHARS = 16 << 10;

  /** JSON escapes a character to at most 6 bytes. */
  private static final int MAX_UNSYNCED_CHARS = 3 << 20;

  private static final int MAX_UNSYNCED_CHARS_PER_USER = 1 << 20;

  private final Semaphore totalPermits = new Semaphore(MAX_UNSYNCED_CHARS, true);
  private final LoadingCache<String, Semaphore> permitsByUser =
      Caffeine.newBuilder()
          .weakValues()
          .build(_ -> new Semaphore(MAX_UNSYNCED_CHARS_PER_USER, true));

  /** Returns the result of the writer, or false if the request's turn did not come in time. */
  CompletableFuture<Boolean> writeInTurn(
      ActiveRequest request, Supplier<CompletableFuture<Boolean>> writer) {
    long charCount = request.getText().length();
    for (Object parameter : request.getParameters()) {
      charCount += String.valueOf(parameter).length() + 1;
    }
    if (charCount <= MAX_SMALL_RECORD_CHARS) {
      return writer.get();
    }
    int permitCount = (int) Math.min(charCount, MAX_UNSYNCED_CHARS_PER_USER);
    Semaphore userPermits = permitsByUser.get(request.getPrincipal().name());
    CompletableFuture<Boolean> sync = CompletableFuture.completedFuture(false);
    if (acquirePermits(userPermits, permitCount, request)) {
      boolean isAcquired = acquirePermits(totalPermits, permitCount, request);
      try {
        sync = isAcquired ? writer.get() : sync;
      } finally {
        var _ =
            sync.whenComplete(
                (_, _) -> {
                  totalPermits.release(isAcquired ? permitCount : 0);
                  userPermits.release(permitCount);
                });
      }
    }
    return sync;
  }

  private static boolean acquirePermits(Semaphore permits, int permitCount, ActiveRequest request) {
    if (Uninterruptibles.tryAcquireUninterruptibly(permits, permitCount, Duration.ZERO)) {
      return true;
    }
    request.suspendForAudit();
    return Uninterruptibles.tryAcquireUninterruptibly(permits, permitCount, AuditFile.SYNC_TIMEOUT);
  }
}

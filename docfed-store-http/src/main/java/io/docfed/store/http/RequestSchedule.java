package io.docfed.store.http;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Source;
import java.time.Duration;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Spaces requests evenly, and delays all of them while the service has asked for a pause. Unlike a
 * token bucket it allows no burst above the rate. Thread-safe.
 */
final class RequestSchedule {
  private static final int TOO_MANY_REQUESTS = 429;
  private static final Duration MAX_PAUSE = Duration.ofMinutes(5);

  private final Source source;
  private final long intervalNanos;
  private long nextSlotNanos = System.nanoTime();
  private long resumeNanos = nextSlotNanos;

  /** The status of the response that asked for the pause. */
  private int pauseStatus;

  RequestSchedule(Source source, int requestsPerSecond) {
    this.source = source;
    intervalNanos = Math.ceilDiv(TimeUnit.SECONDS.toNanos(1), requestsPerSecond);
  }

  static void sleep(long nanos, Deadline deadline) {
    if (nanos > 0) {
      var _ =
          deadline.await(
              new CompletableFuture<Boolean>()
                  .completeOnTimeout(true, nanos, TimeUnit.NANOSECONDS));
    }
  }

  /** Takes another turn if a pause began during the wait. */
  void awaitSlot(Deadline deadline) {
    do {
      sleep(reserveSlot(deadline), deadline);
    } while (isPaused());
  }

  /**
   * Returns how many nanoseconds the request must wait. Throws immediately if that outlasts the
   * deadline.
   */
  synchronized long reserveSlot(Deadline deadline) {
    deadline.check();
    long now = System.nanoTime();
    if (resumeNanos - now > deadline.getRemainingNanos()) {
      throw createRefusal(
          pauseStatus,
          "its service asked for a pause that outlasts the timeout: %d ms remain"
              .formatted(TimeUnit.NANOSECONDS.toMillis(resumeNanos - now)));
    }
    long waitNanos = Math.max(0, Math.max(nextSlotNanos - now, resumeNanos - now));
    if (waitNanos > deadline.getRemainingNanos()) {
      throw createRefusal(
          TOO_MANY_REQUESTS,
          "requests_per_second allows no request before the timeout: the next slot is in %d ms"
              .formatted(TimeUnit.NANOSECONDS.toMillis(waitNanos)));
    }
    nextSlotNanos = now + waitNanos + intervalNanos;
    return waitNanos;
  }

  /**
   * Applies a Retry-After header, which is a number of seconds or a date. Ignores an invalid one.
   */
  synchronized void pause(String retryAfter, int status) {
    Duration pause;
    try {
      pause =
          retryAfter.matches("\\d{1,9}")
              ? Duration.ofSeconds(Long.parseLong(retryAfter))
              : Duration.between(
                  Instant.now(),
                  ZonedDateTime.parse(retryAfter, DateTimeFormatter.RFC_1123_DATE_TIME));
    } catch (DateTimeParseException e) {
      return;
    }
    long endNanos =
        System.nanoTime() + Math.clamp(TimeUnit.NANOSECONDS.convert(pause), 0, MAX_PAUSE.toNanos());
    if (endNanos - resumeNanos > 0) {
      resumeNanos = endNanos;
      pauseStatus = status;
    }
  }

  /**
   * Returns OVERLOADED for the status 429, and otherwise SOURCE_UNREACHABLE, which a partial answer
   * can skip.
   */
  DocfedException createRefusal(int status, String reason) {
    return status == TOO_MANY_REQUESTS
        ? new DocfedException(ErrorCode.OVERLOADED, "source " + source + ": " + reason)
        : DocfedException.createSourceUnreachable(List.of(source.name()), reason);
  }

  private synchronized boolean isPaused() {
    return resumeNanos - System.nanoTime() > 0;
  }
}

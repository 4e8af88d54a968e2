package io.docfed.mediator.amendment;

import io.docfed.commitlog.LogHead;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A request in its document's queue. Only that document's worker changes it. */
final class PendingAmendment {
  /** How an attempt ended, before the log was asked about earlier ones with the same id. */
  sealed interface Result {}

  /** This request committed. */
  record Accepted(long number) implements Result {}

  /** The id has committed, through this request or another. */
  record Duplicate() implements Result {}

  /** The id was aborted after this request began. */
  record Fenced() implements Result {}

  /** No copy of this request can commit. */
  record Refused(DocfedException error) implements Result {}

  /** A commit was sent, and the log did not answer. */
  record Unknown() implements Result {}

  /** After this time in the queue or in retries, a request is refused as overloaded. */
  static final Duration RETRY_TIMEOUT = Duration.ofSeconds(20);

  /** For how long a request is retried while an owner's locks or changes are in its way. */
  private static final Duration LIVE_RETRY_TIMEOUT = Duration.ofSeconds(3);

  final AmendmentRequest request;
  final PolicyGuard guard;
  final LogHead startHead;
  final long epoch;

  final CompletableFuture<Result> result = new CompletableFuture<>();

  /** Halved after a batch failed for a reason that may concern only some of its members. */
  int maxBatchSize = Integer.MAX_VALUE;

  Deadline retryDeadline = Deadline.after(RETRY_TIMEOUT);

  /** Whether the mediator holds the document's lease for this request. */
  boolean hasLease;

  private @Nullable SourceReader earlyReader;
  private @Nullable Deadline liveRetryDeadline;

  /** {@code earlyReader} began to read the document after the request arrived. */
  PendingAmendment(
      AmendmentRequest request,
      PolicyGuard guard,
      LogHead startHead,
      long epoch,
      @Nullable SourceReader earlyReader) {
    this.earlyReader = earlyReader;
    this.request = request;
    this.guard = guard;
    this.startHead = startHead;
    this.epoch = epoch;
  }

  /** Returns the early reader once, so that a retry does not see its failures again. */
  @Nullable SourceReader takeEarlyReader() {
    SourceReader reader = earlyReader;
    earlyReader = null;
    return reader;
  }

  /** The first lease restarts the timeout, which one slow attempt may have used up. */
  void recordLease() {
    if (!hasLease) {
      hasLease = true;
      retryDeadline = Deadline.after(RETRY_TIMEOUT);
    }
  }

  /** Refuses the request if such conflicts have lasted too long, and this one was its own. */
  void recordLiveConflict(DocfedException conflict, boolean isAlone) {
    if (liveRetryDeadline == null) {
      liveRetryDeadline = Deadline.after(LIVE_RETRY_TIMEOUT);
    } else if (isAlone && liveRetryDeadline.isExpired()) {
      refuse(conflict);
    }
  }

  boolean isDone() {
    return result.isDone();
  }

  void refuse(DocfedException error) {
    result.complete(new Refused(error));
  }
}

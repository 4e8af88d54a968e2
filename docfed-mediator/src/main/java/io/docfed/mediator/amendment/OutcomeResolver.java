package io.docfed.mediator.amendment;

import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns the result of an attempt into an outcome that is final, by asking the log. Thread-safe. */
record OutcomeResolver(CommitLog log, AmendmentWriter writer) {
  private static final String INCOMPARABLE_BODIES =
      "its amendment_id has committed, but the bodies cannot be compared";

  /**
   * What distinguishes a resend from a reused id.
   *
   * @param isBodyOf tests the commit that has the id. It throws a DocfedException if it cannot
   */
  record Request(String amendmentId, Predicate<Commit.Amendment> isBodyOf) {
    static Request of(AmendmentInfo info) {
      return new Request(
          info.amendmentId(), commit -> commit.info().bodyHash().equals(info.bodyHash()));
    }
  }

  AmendmentOutcome resolveResult(Request request, PendingAmendment.Result result) {
    String amendmentId = request.amendmentId();
    return switch (result) {
      case PendingAmendment.Accepted(long number) -> new AmendmentOutcome.Committed(number);
      case PendingAmendment.Unknown() -> new AmendmentOutcome.Pending();
      case PendingAmendment.Refused(DocfedException error) -> refuseRequest(request, error);
      case PendingAmendment.Duplicate _, PendingAmendment.Fenced _ ->
          resolveOutcome(
              request,
              () -> log.findAmendment(amendmentId, Deadline.createUnlimited()),
              new DocfedException(
                  ErrorCode.COMMIT_LOG_UNAVAILABLE,
                  "a status query or a refused copy aborted this attempt: send it again"));
    };
  }

  /**
   * An earlier attempt may have committed, or may still be running: the abort determines the
   * outcome in both cases.
   */
  AmendmentOutcome refuseRequest(Request request, DocfedException error) {
    if (error.getCode() == ErrorCode.COMMIT_LOG_UNAVAILABLE) {
      return new AmendmentOutcome.Pending();
    }
    return resolveOutcome(request, () -> writer.abortUnlessCommitted(request.amendmentId()), error);
  }

  /** A statement may find nothing to change because an earlier run of it has committed. */
  AmendmentOutcome resolveEmpty(Request request) {
    return resolveOutcome(request, () -> writer.abortUnlessCommitted(request.amendmentId()), null);
  }

  private static AmendmentOutcome resolveOutcome(
      Request request,
      Supplier<Commit.@Nullable Amendment> lookup,
      @Nullable DocfedException errorIfAbsent) {
    Commit.Amendment commit;
    try {
      commit = lookup.get();
    } catch (DocfedException _) {
      return new AmendmentOutcome.Pending();
    }
    if (commit == null) {
      return new AmendmentOutcome.Aborted(errorIfAbsent);
    }
    try {
      return request.isBodyOf().test(commit)
          ? new AmendmentOutcome.Committed(commit.getNumber())
          : ResendCheck.refuseReusedId(request.amendmentId());
    } catch (DocfedException e) {
      return createInconclusiveRefusal(e, INCOMPARABLE_BODIES);
    }
  }

  /**
   * A mediator with more memory may have committed the same body, so the refusal is final only once
   * the log has aborted the id. Otherwise it is OVERLOADED, which says nothing about other
   * attempts.
   */
  AmendmentOutcome refuseOversizedBody(@Nullable String amendmentId, DocfedException error) {
    String reason = "amendment_id was not read before the limit: send it as the first field";
    if (amendmentId != null) {
      AmendmentOutcome status = getStatus(amendmentId);
      if (status instanceof AmendmentOutcome.Aborted) {
        return new AmendmentOutcome.Aborted(error);
      }
      reason =
          status instanceof AmendmentOutcome.Committed
              ? INCOMPARABLE_BODIES
              : "the outcome of its amendment_id is unknown: retry later";
    }
    return createInconclusiveRefusal(error, reason);
  }

  private static AmendmentOutcome createInconclusiveRefusal(DocfedException error, String reason) {
    return new AmendmentOutcome.Aborted(
        new DocfedException(ErrorCode.OVERLOADED, error.getMessage() + "; " + reason, error));
  }

  AmendmentOutcome getStatus(String amendmentId) {
    RequestParser.checkAmendmentId(amendmentId);
    try {
      Commit.Amendment commit = writer.abortUnlessCommitted(amendmentId);
      return commit == null
          ? new AmendmentOutcome.Aborted(null)
          : new AmendmentOutcome.Committed(commit.getNumber());
    } catch (DocfedException _) {
      return new AmendmentOutcome.Pending();
    }
  }
}

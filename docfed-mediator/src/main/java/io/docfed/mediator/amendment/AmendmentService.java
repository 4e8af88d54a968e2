package io.docfed.mediator.amendment;

import io.docfed.mediator.access.Principal;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.Deadline;
import io.docfed.model.id.DocumentId;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.function.LongConsumer;

/**
 * Amends documents. Methods block and are thread-safe. The caller has checked the principal's role;
 * the service enforces its policy.
 */
public interface AmendmentService extends AutoCloseable {
  /**
   * The largest request body. Only a {@code create} may come near it, and it is never in memory.
   */
  long MAX_BODY_BYTES = 1L << 30;

  /**
   * Is notified of a valid amendment before it runs, and refuses it by throwing a DocfedException.
   */
  interface StartListener {
    void onStart(String amendmentId, DocumentId documentId);
  }

  /**
   * Runs the amendment in a JSON request body. Every refusal, also of malformed JSON, is an
   * outcome. The service applies its own timeout, because a disconnect must not leave an outcome
   * undecided.
   *
   * @param memoryBudget receives each change in the bytes that the request holds, and may throw for
   *     an increase
   * @throws IOException if body cannot be read, in which case nothing has changed
   * @throws OutdatedAmendmentException if this service's definition is no longer active
   */
  AmendmentOutcome amend(
      InputStream body, Principal principal, StartListener listener, LongConsumer memoryBudget)
      throws IOException;

  /** Like {@link #amend}, for an amendment that the service of an earlier definition began. */
  AmendmentOutcome resume(
      OutdatedAmendmentException outdated,
      Principal principal,
      StartListener listener,
      LongConsumer memoryBudget)
      throws IOException;

  /** Runs an amendment without a memory budget. */
  default AmendmentOutcome amend(InputStream body, Principal principal, StartListener listener)
      throws IOException {
    return amend(body, principal, listener, _ -> {});
  }

  /** Returns the final outcome of amendmentId, or Pending while the commit log is unavailable. */
  AmendmentOutcome getStatus(String amendmentId);

  /**
   * Writes what {@link #amend} would change, as {@code {"snapshot", "version", "changes":
   * [{"collection", "key", "sources", "before", "after"}], "unmapped_data"}}, and changes nothing.
   *
   * @throws DocfedException the error with which the amendment would be refused
   */
  void writePreview(
      InputStream body,
      ChangeFormat format,
      Principal principal,
      StartListener listener,
      OutputStream output,
      QueryContext limits)
      throws IOException;

  /** Writes a preview without a deadline or a memory budget. */
  default void writePreview(
      InputStream body,
      ChangeFormat format,
      Principal principal,
      StartListener listener,
      OutputStream output)
      throws IOException {
    writePreview(
        body,
        format,
        principal,
        listener,
        output,
        QueryContext.createUnlimited(Deadline.createUnlimited()));
  }

  /**
   * Writes a page of a document's amendments, newest first, as {@code {"amendments": [{"version",
   * "amendment_id", "user", "time", "reason", "operation", "changes"}], "next_before"}}.
   */
  void writeHistory(
      HistoryRequest request, Principal principal, OutputStream output, QueryContext limits)
      throws IOException;

  /** Writes a history without a deadline or a memory budget. */
  default void writeHistory(
      DocumentId id,
      long beforeVersion,
      int limit,
      ChangeFormat format,
      Principal principal,
      OutputStream output)
      throws IOException {
    writeHistory(
        new HistoryRequest(id, beforeVersion, limit, format),
        principal,
        output,
        QueryContext.createUnlimited(Deadline.createUnlimited()));
  }

  @Override
  void close();
}

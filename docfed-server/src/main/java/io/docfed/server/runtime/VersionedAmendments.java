package io.docfed.server.runtime;

import io.docfed.mediator.access.Principal;
import io.docfed.mediator.amendment.AmendmentOutcome;
import io.docfed.mediator.amendment.AmendmentService;
import io.docfed.mediator.amendment.ChangeFormat;
import io.docfed.mediator.amendment.HistoryRequest;
import io.docfed.mediator.amendment.OutdatedAmendmentException;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.Deadline;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;

/**
 * Runs each amendment on the current runtime, and continues it on the next one if the definition
 * changes before it commits.
 */
public final class VersionedAmendments implements AmendmentService {
  /** The largest body of a preview that is kept for a retry. */
  private static final int MAX_RETRIED_BODY_BYTES = 64 << 10;

  private final RuntimeHolder runtimes;

  public VersionedAmendments(RuntimeHolder runtimes) {
    this.runtimes = runtimes;
  }

  @Override
  public AmendmentOutcome amend(
      InputStream body, Principal principal, StartListener listener, LongConsumer memoryBudget)
      throws IOException {
    MediatorRuntime runtime = runtimes.getCurrent();
    StartListener singleListener = callOnce(listener);
    try {
      return getService(runtime).amend(body, principal, singleListener, memoryBudget);
    } catch (OutdatedAmendmentException e) {
      return resumeAfter(runtime, e, principal, singleListener, memoryBudget);
    }
  }

  @Override
  public AmendmentOutcome resume(
      OutdatedAmendmentException outdated,
      Principal principal,
      StartListener listener,
      LongConsumer memoryBudget)
      throws IOException {
    return getService(runtimes.getCurrent()).resume(outdated, principal, listener, memoryBudget);
  }

  private AmendmentOutcome resumeAfter(
      MediatorRuntime previous,
      OutdatedAmendmentException outdated,
      Principal principal,
      StartListener listener,
      LongConsumer memoryBudget)
      throws IOException {
    MediatorRuntime runtime = runtimes.awaitSuccessor(previous, Deadline.createUnlimited());
    if (runtime == null) {
      // Only the commit log can state that the id is aborted.
      return new AmendmentOutcome.Pending();
    }
    try {
      return getService(runtime).resume(outdated, principal, listener, memoryBudget);
    } catch (OutdatedAmendmentException e) {
      return resumeAfter(runtime, e, principal, listener, memoryBudget);
    }
  }

  @Override
  public AmendmentOutcome getStatus(String amendmentId) {
    MediatorRuntime runtime = runtimes.findCurrent();
    return runtime == null
        ? new AmendmentOutcome.Pending()
        : getService(runtime).getStatus(amendmentId);
  }

  @Override
  public void writePreview(
      InputStream body,
      ChangeFormat format,
      Principal principal,
      StartListener listener,
      OutputStream output,
      QueryContext limits)
      throws IOException {
    byte[] start = body.readNBytes(MAX_RETRIED_BODY_BYTES);
    StartListener singleListener = callOnce(listener);
    boolean isWhole = start.length < MAX_RETRIED_BODY_BYTES;
    runtimes.writeWithRetry(
        output,
        limits.getDeadline(),
        isWhole,
        (runtime, target) -> {
          InputStream input = new ByteArrayInputStream(start);
          getService(runtime)
              .writePreview(
                  isWhole ? input : new SequenceInputStream(input, body),
                  format,
                  principal,
                  singleListener,
                  target,
                  limits);
        });
  }

  @Override
  public void writeHistory(
      HistoryRequest request, Principal principal, OutputStream output, QueryContext limits)
      throws IOException {
    runtimes.writeWithRetry(
        output,
        limits.getDeadline(),
        true,
        (runtime, target) -> getService(runtime).writeHistory(request, principal, target, limits));
  }

  private static AmendmentService getService(MediatorRuntime runtime) {
    return runtime.mediator().getAmendments();
  }

  private static StartListener callOnce(StartListener listener) {
    AtomicBoolean isCalled = new AtomicBoolean();
    return (amendmentId, documentId) -> {
      if (!isCalled.getAndSet(true)) {
        listener.onStart(amendmentId, documentId);
      }
    };
  }

  /** Each runtime closes its own service. */
  @Override
  public void close() {}
}

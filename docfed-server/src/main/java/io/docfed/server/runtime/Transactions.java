package io.docfed.server.runtime;

import static java.util.Objects.requireNonNull;

import io.docfed.commitlog.LogIndex;
import io.docfed.mediator.amendment.AmendmentOutcome;
import io.docfed.mediator.amendment.TransactionPlan;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.server.request.ActiveRequest;

/** Commits each transaction on the current runtime, or on the next if the definition changes. */
public record Transactions(RuntimeHolder runtimes) {
  /** The request must have started, and its start must be audited. */
  public AmendmentOutcome commitPlan(TransactionPlan plan, ActiveRequest request) {
    QueryContext limits = requireNonNull(request.findContext());
    try {
      return runtimes.callWithRetry(
          limits.getDeadline(),
          runtime ->
              runtime
                  .mediator()
                  .getTransactions()
                  .commitPlan(plan, request.getPrincipal(), limits));
    } catch (RuntimeException | VirtualMachineError | AssertionError e) {
      // The commit may have been sent, so the answer must not say "aborted".
      request.recordFailure(e);
      return new AmendmentOutcome.Pending();
    }
  }

  /** See {@link io.docfed.mediator.amendment.TransactionCoordinator#refuseOversizedBody}. */
  public AmendmentOutcome refuseOversizedBody(byte[] start, DocfedException error) {
    return runtimes.getCurrent().mediator().getTransactions().refuseOversizedBody(start, error);
  }

  /** Fails as the log does. */
  public boolean hasCommitted(String amendmentId) {
    return runtimes
            .getCurrent()
            .mediator()
            .commitLog()
            .findAmendment(amendmentId, Deadline.createUnlimited())
        != null;
  }

  /** See {@link io.docfed.commitlog.LogIndex#readTransaction}. */
  public LogIndex.ChangedDocuments readTransaction(long number) {
    return runtimes
        .getCurrent()
        .mediator()
        .commitLog()
        .getIndex()
        .readTransaction(number, Deadline.createUnlimited());
  }
}

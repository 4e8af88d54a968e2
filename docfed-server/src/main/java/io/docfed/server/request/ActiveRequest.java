package io.docfed.server.request;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.admission.Ticket;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.rpc.QueryId;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.MDC;

/** One request from its arrival until its last byte is written. Thread-safe. */
public final class ActiveRequest {
  private final RequestTracker tracker;
  private final long id;
  private final Operation operation;
  private final Principal principal;
  private final Client client;
  private final Ticket ticket;
  private final long startNanos = System.nanoTime();
  private volatile String text;
  private volatile List<?> parameters = List.of();
  private volatile @Nullable QueryContext context;
  private volatile @Nullable ErrorCode failureCode;
  private volatile long rowCount = -1;
  private volatile long snapshot = -1;
  private volatile @Nullable String token;
  private volatile boolean descriptionAudited;
  private volatile @Nullable AuditBarrier auditBarrier;
  private boolean cancelled;
  private boolean finished;

  ActiveRequest(
      RequestTracker tracker,
      long id,
      Operation operation,
      Principal principal,
      Client client,
      Ticket ticket) {
    this.tracker = tracker;
    this.id = id;
    this.operation = operation;
    this.principal = principal;
    this.client = client;
    this.ticket = ticket;
    this.text = operation.getLabel();
  }

  /** Sets what the audit log and the list of running queries show. */
  public void describe(String text, List<?> parameters) {
    this.text = text;
    this.parameters = parameters;
    descriptionAudited = false;
  }

  /** Names the token whose revocation cancels this request. */
  public void setToken(@Nullable String token) {
    this.token = token;
  }

  /** Returns once the STARTED record is durable, or throws. For requests without {@link #start}. */
  public void auditStart() {
    auditStart(AuditFile.SYNC_TIMEOUT);
  }

  private void auditStart(Duration timeout) {
    AuditBarrier barrier = new AuditBarrier(tracker.recordStarted(this), timeout);
    if (barrier.isPending() && operation.isCancellable()) {
      auditBarrier = barrier;
    } else {
      throwIfPresent(barrier.awaitOutcome());
    }
    descriptionAudited = true;
  }

  /**
   * Returns once the STARTED record is durable, or throws. A read must call this before it sends
   * any output. If it has to wait, it frees its slot.
   */
  public void awaitAudit() {
    throwIfPresent(findAuditFailure());
  }

  private static void throwIfPresent(@Nullable DocfedException failure) {
    if (failure != null) {
      throw failure;
    }
  }

  /** Like {@link #awaitAudit}, but returns the failure, or null. */
  public @Nullable DocfedException findAuditFailure() {
    AuditBarrier barrier = auditBarrier;
    if (barrier == null) {
      return null;
    }
    if (barrier.isPending()) {
      ticket.suspend();
    }
    return barrier.awaitOutcome();
  }

  /**
   * Waits for the request's turn, audits its start, and returns a context that expires
   * timeoutMillis after arrival. A cancellable read then runs while its record is synced; for any
   * other operation the record is durable on return.
   */
  @CanIgnoreReturnValue
  public QueryContext start(long timeoutMillis) {
    Deadline deadline =
        Deadline.after(Duration.ofMillis(timeoutMillis).minusNanos(getElapsedNanos()));
    QueryContext started = new QueryContext(id, deadline, ticket);
    synchronized (this) {
      context = started;
      if (cancelled) {
        deadline.cancel();
      }
    }
    if (operation.isAdmissionControlled()) {
      ticket.awaitFirstTurn(deadline);
    }
    deadline.check();
    auditStart(Duration.ofMillis(timeoutMillis).minusNanos(getElapsedNanos()));
    return started;
  }

  /** Runs work whose subqueries and log lines carry this request's id. */
  public void runInScope(Runnable work) {
    try (MDC.MDCCloseable _ = MDC.putCloseable("query_id", QueryId.format(id))) {
      ScopedValue.where(QueryId.CURRENT, id).run(work);
    }
  }

  /** Cancels the work, including the subqueries at the sources. */
  public void cancel() {
    synchronized (this) {
      cancelled = true;
    }
    QueryContext started = context;
    if (started != null) {
      started.deadline().cancel();
    }
  }

  public void recordResult(long rowCount, long snapshot) {
    this.rowCount = rowCount;
    this.snapshot = snapshot;
  }

  /**
   * Records the failure and returns it in a form that is safe to send to the client. An error such
   * as NOT_FOUND discloses data, so a started request waits for its audit record here too.
   */
  @CanIgnoreReturnValue
  public DocfedException recordFailure(Throwable failure) {
    DocfedException safe =
        Objects.requireNonNullElse(findAuditFailure(), RequestTracker.toClientError(failure, id));
    failureCode = safe.code();
    return safe;
  }

  /** Frees the request's resources, and audits and measures it. Idempotent. */
  public void finish() {
    synchronized (this) {
      if (finished) {
        return;
      }
      finished = true;
    }
    ticket.close();
    tracker.recordFinished(this);
  }

  public long id() {
    return id;
  }

  public Operation operation() {
    return operation;
  }

  public Principal principal() {
    return principal;
  }

  public Client client() {
    return client;
  }

  public Ticket ticket() {
    return ticket;
  }

  public String getText() {
    return text;
  }

  public List<?> getParameters() {
    return parameters;
  }

  /** Returns the context, or null before {@link #start}. */
  public @Nullable QueryContext findContext() {
    return context;
  }

  public long getStartNanos() {
    return startNanos;
  }

  public long getElapsedNanos() {
    return System.nanoTime() - startNanos;
  }

  @Nullable ErrorCode getFailureCode() {
    return failureCode;
  }

  @Nullable String findToken() {
    return token;
  }

  boolean isDescriptionAudited() {
    return descriptionAudited;
  }

  long getRowCount() {
    return rowCount;
  }

  long getSnapshot() {
    return snapshot;
  }
}

package io.docfed.server.request;

import com.google.common.collect.Comparators;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.admission.Ticket;
import io.docfed.mediator.read.Freshness;
import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.WaitTimes;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.rpc.QueryId;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.MDC;

/** One request from its arrival until its last byte is written. Thread-safe. */
public final class ActiveRequest {
  /** How long the refusal of a request that has timed out still waits for its record. */
  private static final Duration MIN_REFUSAL_SYNC_TIMEOUT = Duration.ofMillis(100);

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
  private volatile boolean refusalAudited;
  private volatile boolean outcomeAudited;
  private volatile boolean suspendedForAudit;
  private volatile @Nullable Duration timeout;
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
  }

  /** Names the token whose revocation cancels this request. */
  public void setToken(@Nullable String token) {
    this.token = token;
  }

  /** Returns once the STARTED record is durable, or throws. For requests without {@link #start}. */
  public void auditStart() {
    auditStart(AuditFile.SYNC_TIMEOUT);
  }

  private void auditStart(Duration syncTimeout) {
    AuditBarrier barrier = new AuditBarrier(tracker.recordStarted(this), syncTimeout);
    if (barrier.isPending() && operation.isCancellable()) {
      auditBarrier = barrier;
    } else {
      throwIfPresent(barrier.awaitOutcome());
    }
    descriptionAudited = true;
    QueryContext started = context;
    if (suspendedForAudit && started != null && operation.isAdmissionControlled()) {
      ticket.resume(started.getDeadline());
    }
  }

  /** Frees the slot until the STARTED record is queued. */
  void suspendForAudit() {
    suspendedForAudit = true;
    ticket.suspend();
  }

  /**
   * Returns once the STARTED record is durable and the user is known to have access, or throws. A
   * read must call this before it sends any output. If it waits for the record, it frees its slot.
   */
  public void awaitAudit() {
    if (context != null && !descriptionAudited && !refusalAudited) {
      auditStart(getRemainingTime());
    }
    throwIfPresent(findAuditFailure());
    QueryContext started = context;
    if (started != null && operation.isCancellable() && tracker.isRevoked(this)) {
      cancel();
      started.getDeadline().check();
    }
  }

  /**
   * Waits until the outcome of a started change is durable, so that no crash loses the record of an
   * acknowledged one. If the log is not writable, the record stays queued and the outcome stands.
   */
  public void auditOutcomeOfChange() {
    if (operation.makesChanges() && descriptionAudited && !outcomeAudited) {
      outcomeAudited = true;
      ticket.suspend();
      var _ = new AuditBarrier(tracker.recordOutcome(this), AuditFile.SYNC_TIMEOUT).awaitOutcome();
    }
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
    long waitStartNanos = System.nanoTime();
    DocfedException failure = barrier.awaitOutcome();
    QueryContext started = context;
    if (started != null) {
      started.getWaitTimes().recordWait(WaitTimes.Cause.AUDIT, waitStartNanos);
    }
    return failure;
  }

  /**
   * Waits for the request's turn, audits its start, and returns a context that expires
   * timeoutMillis after arrival. A cancellable read runs while its record is synced. A query or a
   * document read is audited once its snapshot is known. The caller must audit an amendment or a
   * preview once it is parsed. For any other operation the record is durable on return.
   */
  @CanIgnoreReturnValue
  public QueryContext start(long timeoutMillis) {
    timeout = Duration.ofMillis(timeoutMillis);
    Deadline deadline = Deadline.after(getRemainingTime());
    QueryContext started = new QueryContext(id, deadline, ticket, this::auditSnapshot);
    synchronized (this) {
      context = started;
      if (cancelled) {
        deadline.cancel();
      }
    }
    if (operation.isAdmissionControlled()) {
      ticket.awaitAdmission(deadline);
    }
    started.getWaitTimes().recordWait(WaitTimes.Cause.QUEUE, startNanos);
    deadline.check();
    if (!operation.defersAudit()) {
      auditStart(getRemainingTime());
    }
    return started;
  }

  private void auditSnapshot(long number) {
    snapshot = number;
    auditStart(getRemainingTime());
  }

  private Duration getRemainingTime() {
    Duration limit = timeout;
    return limit == null ? AuditFile.SYNC_TIMEOUT : limit.minusNanos(getElapsedNanos());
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
      started.getDeadline().cancel();
    }
  }

  public void recordResult(long rowCount, long snapshot) {
    this.rowCount = rowCount;
    this.snapshot = snapshot;
  }

  /**
   * Records the failure and returns it in a form that is safe to send to the client, once the
   * request's first audit record is durable.
   */
  @CanIgnoreReturnValue
  public DocfedException recordFailure(Throwable failure) {
    return awaitFailureAudit(enqueueFailure(failure));
  }

  /** The part of {@link #recordFailure} that never blocks. {@link #awaitFailureAudit} follows. */
  public DocfedException enqueueFailure(Throwable failure) {
    DocfedException safe = tracker.toClientError(failure, id, principal);
    failureCode = safe.getCode();
    if (!descriptionAudited && !refusalAudited) {
      refusalAudited = true;
      auditBarrier =
          new AuditBarrier(
              tracker.recordRefused(this),
              Comparators.max(getRemainingTime(), MIN_REFUSAL_SYNC_TIMEOUT));
    }
    return safe;
  }

  /** Returns whether {@link #awaitFailureAudit} would block. */
  public boolean isAuditPending() {
    AuditBarrier barrier = auditBarrier;
    return barrier != null && barrier.isPending();
  }

  /** Returns the error once its audit record is durable, or else the error that replaces it. */
  public DocfedException awaitFailureAudit(DocfedException error) {
    DocfedException auditFailure = findAuditFailure();
    if (auditFailure == null) {
      return error;
    }
    failureCode = auditFailure.getCode();
    // A 503 would claim that no earlier attempt of the amendment can commit either.
    return operation == Operation.AMENDMENT
        ? new DocfedException(ErrorCode.OVERLOADED, auditFailure.getMessage())
        : auditFailure;
  }

  /** Frees the request's resources, and audits and measures it. Idempotent. */
  public void finish() {
    // On every call: a refusal that is sent after a disconnect reserves memory again.
    ticket.close();
    synchronized (this) {
      if (finished) {
        return;
      }
      finished = true;
    }
    tracker.recordFinished(this);
  }

  public long getId() {
    return id;
  }

  public Operation getOperation() {
    return operation;
  }

  public Principal getPrincipal() {
    return principal;
  }

  public Client getClient() {
    return client;
  }

  public Ticket getTicket() {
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

  /** See {@link Freshness#getTimesBySource}. */
  public Map<String, Instant> getFreshnessBySource() {
    QueryContext started = context;
    return started == null ? Map.of() : started.getFreshness().getTimesBySource();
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

  public @Nullable String findToken() {
    return token;
  }

  boolean isDescriptionAudited() {
    return descriptionAudited;
  }

  /** Returns whether the request's last record has been written. */
  boolean isEndAudited() {
    return refusalAudited || outcomeAudited;
  }

  long getRowCount() {
    return rowCount;
  }

  long getSnapshot() {
    return snapshot;
  }
}

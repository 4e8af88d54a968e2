package io.docfed.server.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.util.concurrent.RateLimiter;
import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.access.Role;
import io.docfed.mediator.admission.AdmissionController;
import io.docfed.mediator.admission.Ticket;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.rpc.QueryId;
import io.docfed.server.json.Json;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates requests and knows the running ones. Thread-safe. */
public final class RequestTracker {
  /** Represents the caller of a request that has no valid token. */
  public static final Principal ANONYMOUS =
      new Principal("", Role.ANALYST, new AccessPolicy("FALSE", Set.of()));

  private static final int MAX_LOGGED_SQL_LENGTH = 16_384;
  private static final Logger LOG = LoggerFactory.getLogger(RequestTracker.class);
  private static final Logger SLOW_QUERY_LOG = LoggerFactory.getLogger("io.docfed.slow_query");

  private final AdmissionController admission;
  private final ServerMetrics metrics;
  private final @Nullable AuditLog auditLog;
  private final long slowQueryNanos;
  private final Map<Long, ActiveRequest> requestsById = new ConcurrentHashMap<>();
  private final RateLimiter slowQueryLimiter = RateLimiter.create(10);
  private volatile boolean draining;
  private volatile @Nullable QueryTracer tracer;
  private volatile Predicate<ActiveRequest> revocationCheck = _ -> false;

  public RequestTracker(
      AdmissionController admission,
      ServerMetrics metrics,
      @Nullable AuditLog auditLog,
      Duration slowQueryThreshold) {
    this.admission = admission;
    this.metrics = metrics;
    this.auditLog = auditLog;
    this.slowQueryNanos = slowQueryThreshold.toNanos();
  }

  /** See {@link AdmissionController#getConnectionTicket}. */
  public Ticket getConnectionTicket(Principal principal) {
    return admission.getConnectionTicket(principal.name());
  }

  /** Registers a request, on which the caller must call {@link ActiveRequest#finish}. */
  public ActiveRequest begin(Operation operation, Principal principal, Client client) {
    return begin(operation, principal, client, null);
  }

  /** {@code traceParent} is the client's W3C header, or null. */
  public ActiveRequest begin(
      Operation operation, Principal principal, Client client, @Nullable String traceParent) {
    Ticket ticket =
        operation.usesAmendmentLane()
            ? admission.createAmendmentTicket(principal.name())
            : admission.createQueryTicket(principal.name());
    long id = ThreadLocalRandom.current().nextLong(1L << 60, Long.MAX_VALUE);
    ActiveRequest request = new ActiveRequest(this, id, operation, principal, client, ticket);
    requestsById.put(id, request);
    QueryTracer current = tracer;
    if (current != null && operation.isAdmissionControlled() && !principal.equals(ANONYMOUS)) {
      current.beginTrace(request, traceParent);
    }
    return request;
  }

  /** Returns the requests that the viewer may see and cancel: all for an administrator. */
  public List<ActiveRequest> listRequests(Principal viewer) {
    return requestsById.values().stream()
        .filter(
            request ->
                viewer.role() == Role.ADMINISTRATOR
                    || request.getPrincipal().name().equals(viewer.name()))
        .toList();
  }

  /**
   * Returns whether a request that began before that {@link System#nanoTime} may still use a
   * runtime.
   */
  public boolean hasRequestBefore(long nanos) {
    return requestsById.values().stream()
        .filter(request -> request.getOperation() != Operation.ALERTS)
        .anyMatch(request -> request.getStartNanos() - nanos < 0);
  }

  public void setTracer(@Nullable QueryTracer newTracer) {
    tracer = newTracer;
  }

  public int getActiveCount() {
    return requestsById.size();
  }

  /** Makes the protocols close each connection after its current request. */
  public void startDraining() {
    draining = true;
  }

  public boolean isDraining() {
    return draining;
  }

  /**
   * Hides an unexpected failure, or a source's error that the user may not see, from the client,
   * and logs it under the query id instead.
   */
  DocfedException toClientError(Throwable failure, long queryId, Principal user) {
    if (failure instanceof DocfedException known && known.getCode() != ErrorCode.INTERNAL) {
      // A recovering node's reason can quote ids and values. The cluster's status keeps it.
      if (known.getCode() == ErrorCode.SOURCE_UNREACHABLE && !user.policy().isUnrestricted()) {
        return DocfedException.createSourceUnreachable(
            known.getUnreachableSources(), "the request needs a source that cannot serve it now");
      }
      return known;
    }
    LOG.error("internal error in query_id={}", QueryId.format(queryId), failure);
    return new DocfedException(
        ErrorCode.INTERNAL,
        "internal error; the mediator's log has the details under query_id="
            + QueryId.format(queryId));
  }

  /** Returns false while requests are refused because they cannot be audited. */
  public boolean canAudit() {
    return auditLog == null || auditLog.isWritable();
  }

  CompletableFuture<Boolean> recordStarted(ActiveRequest request) {
    return auditLog == null
        ? CompletableFuture.completedFuture(true)
        : auditLog.recordStart(request);
  }

  CompletableFuture<Boolean> recordRefused(ActiveRequest request) {
    return auditLog == null
        ? CompletableFuture.completedFuture(true)
        : auditLog.recordRefusal(request);
  }

  CompletableFuture<Boolean> recordOutcome(ActiveRequest request) {
    return auditLog == null
        ? CompletableFuture.completedFuture(true)
        : auditLog.recordOutcome(request);
  }

  void setRevocationCheck(Predicate<ActiveRequest> check) {
    revocationCheck = check;
  }

  /** Blocks while the accounts are too old to decide, and throws the failure to read them. */
  boolean isRevoked(ActiveRequest request) {
    return revocationCheck.test(request);
  }

  void recordFinished(ActiveRequest request) {
    long elapsedNanos = request.getElapsedNanos();
    metrics.recordRequest(request, elapsedNanos);
    QueryTracer current = tracer;
    if (current != null) {
      current.endTrace(request);
    }
    if (auditLog != null) {
      auditLog.recordEnd(request, elapsedNanos);
    }
    QueryContext context = request.findContext();
    if (context != null
        && elapsedNanos >= slowQueryNanos
        && request.getOperation() == Operation.QUERY
        && slowQueryLimiter.tryAcquire()) {
      SLOW_QUERY_LOG.warn(
          "slow query query_id={} user={} elapsed_ms={} subquery_count={} bytes_from_sources={} sql={}",
          QueryId.format(request.getId()),
          new String(Json.encode(request.getPrincipal().name()), UTF_8),
          TimeUnit.NANOSECONDS.toMillis(elapsedNanos),
          context.getSubqueryCount(),
          context.getBytesFromSources(),
          new String(
              Json.encode(Ascii.truncate(request.getText(), MAX_LOGGED_SQL_LENGTH, "...")), UTF_8));
    }
    requestsById.remove(request.getId());
  }
}

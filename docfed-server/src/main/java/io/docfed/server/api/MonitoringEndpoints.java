package io.docfed.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.base.Ascii;
import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.commitlog.CommitLog;
import io.docfed.mediator.access.Role;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.rpc.QueryId;
import io.docfed.server.http.Exchange;
import io.docfed.server.http.Route;
import io.docfed.server.json.Json;
import io.docfed.server.request.ActiveRequest;
import io.docfed.server.request.Operation;
import io.docfed.server.request.RequestTracker;
import io.docfed.server.request.ServerMetrics;
import io.docfed.server.runtime.MediatorRuntime;
import io.docfed.server.runtime.RuntimeHolder;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Health, metrics, and the list and cancellation of running queries. */
public final class MonitoringEndpoints {
  private static final String READY = "ready";
  private static final String WARMING_UP = "warming up";
  private static final Duration START_POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration HEALTH_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_LISTED_QUERIES = 1000;
  private static final int MAX_LISTED_TEXT_LENGTH = 4096;

  /** The fields of a listed query that depend on data that a policy can hide. */
  private static final List<String> DATA_DEPENDENT_FIELDS =
      List.of("lane", "subquery_count", "bytes_from_sources");

  /** Lets all callers share one probe, because the health endpoint needs no token. */
  private final Supplier<String> logStatus;

  private final RuntimeHolder runtimes;
  private volatile boolean isWarm;
  private final RequestTracker tracker;
  private final ServerMetrics metrics;

  public MonitoringEndpoints(
      CommitLog commitLog, RuntimeHolder runtimes, RequestTracker tracker, ServerMetrics metrics) {
    this.runtimes = runtimes;
    this.tracker = tracker;
    this.metrics = metrics;
    LoadingCache<CommitLog, String> probes =
        Caffeine.newBuilder()
            .expireAfterWrite(Duration.ofMillis(100))
            .build(MonitoringEndpoints::probeLog);
    logStatus = () -> probes.get(commitLog);
  }

  private static String probeLog(CommitLog commitLog) {
    try {
      commitLog.readHead(Deadline.after(HEALTH_TIMEOUT));
      return READY;
    } catch (DocfedException _) {
      return "commit log unavailable";
    }
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.get("/health", null, Operation.STATUS, this::reportHealth),
        Route.get("/v1/metrics", Role.ANALYST, Operation.STATUS, this::writeMetrics),
        Route.get("/v1/queries", Role.ANALYST, Operation.STATUS, this::listQueries),
        Route.of(
            HttpMethod.DELETE,
            "/v1/queries/{query_id}",
            Role.ANALYST,
            Operation.CANCEL,
            this::cancelQuery));
  }

  /** Returns whether the mediator can answer queries and is not stopping. */
  public boolean isHealthy() {
    return getStatus().equals(READY);
  }

  /** Runs the warm-up as soon as only that keeps the mediator from being healthy. Blocks. */
  public void warmUpWhenReady(LongSupplier warmUp) {
    while (!tracker.isDraining() && !getStatus().equals(WARMING_UP)) {
      Uninterruptibles.sleepUninterruptibly(START_POLL_INTERVAL);
    }
    try {
      if (!tracker.isDraining()) {
        var _ = warmUp.getAsLong();
      }
    } finally {
      isWarm = true;
    }
  }

  private String getStatus() {
    if (tracker.isDraining()) {
      return "draining";
    }
    String status = tracker.canAudit() ? logStatus.get() : "audit log unavailable";
    // A later definition opens its views while the mediator serves.
    if (!status.equals(READY) || isWarm) {
      return status;
    }
    MediatorRuntime runtime = runtimes.findCurrent();
    if (runtime == null) {
      return "reading the cluster definition";
    }
    return runtime.views().isReady() ? WARMING_UP : "opening views";
  }

  private void reportHealth(Exchange exchange) {
    String status = getStatus();
    if (!status.equals(READY)) {
      exchange.setStatus(HttpResponseStatus.SERVICE_UNAVAILABLE.code());
    }
    exchange.writeJson(Map.of("status", status));
  }

  private void writeMetrics(Exchange exchange) {
    if (exchange.getPrincipal().hidesCounters(runtimes.getCurrent().getFederation())) {
      throw new DocfedException(
          ErrorCode.FORBIDDEN,
          "you cannot read metrics, because they depend on data that your policy hides");
    }
    exchange.setHeader(HttpHeaderNames.CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8");
    exchange.getBuffer().writeBytes(metrics.scrape().getBytes(UTF_8));
  }

  private Stream<ActiveRequest> findQueries(Exchange exchange) {
    return tracker.listRequests(exchange.getPrincipal()).stream()
        .filter(
            request ->
                request.getOperation().isCancellable()
                    && request.getOperation() != Operation.ALERTS);
  }

  private void listQueries(Exchange exchange) {
    List<ObjectNode> queries =
        findQueries(exchange)
            .sorted(Comparator.comparingLong(ActiveRequest::getStartNanos))
            .limit(MAX_LISTED_QUERIES)
            .map(MonitoringEndpoints::describeQuery)
            .toList();
    if (exchange.getPrincipal().hidesCounters(runtimes.getCurrent().getFederation())) {
      queries.forEach(query -> query.remove(DATA_DEPENDENT_FIELDS));
    }
    exchange.writeJson(Map.of("queries", queries));
  }

  private void cancelQuery(Exchange exchange) {
    // A query that fills the disk must remain cancellable.
    if (tracker.canAudit()) {
      exchange.request().auditStart();
    }
    String queryId = exchange.getPathParameter(0);
    findQueries(exchange)
        .filter(request -> QueryId.format(request.getId()).equals(queryId))
        .findFirst()
        .orElseThrow(
            () ->
                new DocfedException(
                    ErrorCode.NOT_FOUND,
                    "no query with the id " + queryId + " runs on this mediator"))
        .cancel();
    exchange.writeJson(Map.of("status", "cancelled"));
  }

  private static ObjectNode describeQuery(ActiveRequest request) {
    QueryContext context = request.findContext();
    return Json.createObject()
        .put("query_id", QueryId.format(request.getId()))
        .put("user", request.getPrincipal().name())
        .put("address", request.getClient().address())
        .put("protocol", request.getClient().protocol())
        .put("operation", request.getOperation().getLabel())
        .put("text", Ascii.truncate(request.getText(), MAX_LISTED_TEXT_LENGTH, "..."))
        .put("lane", request.getTicket().isBulk() ? "bulk" : "interactive")
        .put("state", request.getTicket().isQueued() ? "queued" : "running")
        .put("elapsed_ms", TimeUnit.NANOSECONDS.toMillis(request.getElapsedNanos()))
        .put("subquery_count", context == null ? 0 : context.getSubqueryCount())
        .put("bytes_from_sources", context == null ? 0 : context.getBytesFromSources());
  }
}

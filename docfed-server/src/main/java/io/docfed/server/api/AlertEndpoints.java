package io.docfed.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import io.docfed.commitlog.RecordStore;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.access.Role;
import io.docfed.mediator.alert.Alert;
import io.docfed.mediator.alert.CommitMatcher;
import io.docfed.mediator.alert.Inbox;
import io.docfed.mediator.alert.InboxWatcher;
import io.docfed.mediator.alert.Owner;
import io.docfed.mediator.alert.SavedSearch;
import io.docfed.mediator.alert.SavedSearches;
import io.docfed.mediator.query.QueryRequest;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.id.DocumentId;
import io.docfed.server.auth.AccountDirectory;
import io.docfed.server.auth.AccountOwners;
import io.docfed.server.http.Exchange;
import io.docfed.server.http.Route;
import io.docfed.server.json.Json;
import io.docfed.server.json.JsonFields;
import io.docfed.server.request.Operation;
import io.docfed.server.request.RequestTracker;
import io.docfed.server.runtime.RuntimeHolder;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A user's saved searches, and their alerts as pages or as server-sent events. */
public final class AlertEndpoints {
  private static final int MAX_NAME_LENGTH = 200;
  private static final int MAX_PAGE_ALERTS = 1000;
  private static final Duration MAX_STREAM_TIME = Duration.ofHours(1);

  /** Proxies close a connection that is silent for long. */
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(15);

  private static final Duration DRAIN_CHECK_INTERVAL = Duration.ofSeconds(1);

  private final RuntimeHolder runtimes;
  private final RecordStore records;
  private final AccountDirectory accounts;
  private final InboxWatcher watcher;
  private final RequestTracker tracker;
  private final SavedSearches searches;

  public AlertEndpoints(
      RuntimeHolder runtimes,
      RecordStore records,
      AccountDirectory accounts,
      InboxWatcher watcher,
      RequestTracker tracker) {
    this.runtimes = runtimes;
    this.records = records;
    this.accounts = accounts;
    this.watcher = watcher;
    this.tracker = tracker;
    searches = new SavedSearches(records, AlertEndpoints::generateId);
  }

  private static String generateId() {
    return UUID.randomUUID().toString();
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.of(
            HttpMethod.POST,
            "/v1/saved-searches",
            Role.ANALYST,
            Operation.SAVED_SEARCHES,
            this::saveSearch),
        Route.get("/v1/saved-searches", Role.ANALYST, Operation.SAVED_SEARCHES, this::listSearches),
        Route.of(
            HttpMethod.DELETE,
            "/v1/saved-searches/{id}",
            Role.ANALYST,
            Operation.SAVED_SEARCHES,
            this::deleteSearch),
        Route.get("/v1/alerts", Role.ANALYST, Operation.ALERTS, this::readAlerts),
        Route.get("/v1/alerts/stream", Role.ANALYST, Operation.ALERTS, this::streamAlerts));
  }

  /** The token is checked after the read, because the name may have passed to another user. */
  private Owner findOwner(Exchange exchange) {
    Owner owner = new AccountOwners(accounts.readLatest()).getOwner(exchange.getPrincipal().name());
    exchange.checkAccess();
    return owner;
  }

  private void saveSearch(Exchange exchange) {
    exchange.checkOrdinaryBodySize();
    JsonFields fields =
        new JsonFields(exchange.getBody(), List.of("name", "sql", "parameters", "time_zone"));
    String name = fields.getString("name").strip();
    if (name.isEmpty() || name.length() > MAX_NAME_LENGTH) {
      throw JsonFields.createInvalid("name", "must have 1 to " + MAX_NAME_LENGTH + " characters");
    }
    QueryRequest query = QueryEndpoints.parseQuery(fields);
    exchange.request().describe(query.sql(), query.parameters());
    Deadline deadline =
        exchange.request().start(QueryEndpoints.DEFAULT_TIMEOUT_MILLIS).getDeadline();
    Principal user = exchange.getPrincipal();
    runtimes.callWithRetry(
        deadline,
        runtime -> {
          runtime.mediator().createMatcher().checkSearch(query, user.policy());
          return true;
        });
    SavedSearch search =
        new SavedSearch(
            generateId(),
            findOwner(exchange),
            user,
            name,
            query,
            readSnapshot(deadline),
            Instant.now());
    searches.updateRole(search.owner(), user.role(), deadline);
    searches.saveSearch(search, deadline);
    exchange.setStatus(HttpResponseStatus.CREATED.code());
    exchange.writeJson(describeSearch(search, query).put("snapshot", readSnapshot(deadline)));
  }

  private long readSnapshot(Deadline deadline) {
    return runtimes.callWithRetry(
        deadline, runtime -> runtime.mediator().commitLog().readSnapshot(deadline).number());
  }

  private static ObjectNode describeSearch(SavedSearch search, QueryRequest query) {
    return Json.createObject()
        .put("id", search.id())
        .put("name", search.name())
        .put("sql", query.sql())
        .putPOJO("parameters", query.parameters())
        .put("time_zone", query.time().zone().getId())
        .put("time", search.time().toString());
  }

  private void listSearches(Exchange exchange) {
    Deadline deadline =
        exchange.request().start(QueryEndpoints.DEFAULT_TIMEOUT_MILLIS).getDeadline();
    ObjectNode body = Json.createObject();
    ArrayNode list = body.putArray("saved_searches");
    CommitMatcher matcher = runtimes.getCurrent().mediator().createMatcher();
    Owner owner = findOwner(exchange);
    searches.updateRole(owner, exchange.getPrincipal().role(), deadline);
    for (SavedSearch search : searches.listSearches(owner, deadline)) {
      deadline.check();
      QueryRequest query = search.decodeQuery();
      exchange
          .request()
          .getTicket()
          .reserveMemory(
              SqlValues.estimateBytes(query.sql()) + SqlValues.estimateBytes(query.parameters()));
      ObjectNode description = describeSearch(search, query).putNull("error");
      try {
        matcher.checkSearch(query, exchange.getPrincipal().policy());
      } catch (DocfedException e) {
        description.put("error", e.getMessage());
      }
      list.add(description);
    }
    exchange.writeJson(body);
  }

  private void deleteSearch(Exchange exchange) {
    String id = exchange.getPathParameter(0);
    Deadline deadline =
        exchange.request().start(QueryEndpoints.DEFAULT_TIMEOUT_MILLIS).getDeadline();
    if (!searches.deleteSearch(findOwner(exchange), id, deadline)) {
      throw new DocfedException(
          ErrorCode.NOT_FOUND, "you have no saved search with the id " + SqlValues.quote(id));
    }
    exchange.writeJson(Map.of("status", "deleted"));
  }

  private void readAlerts(Exchange exchange) {
    JsonFields parameters =
        exchange.getQueryParameters("after", "limit", "wait_ms", "numbers_as_strings");
    int limit = (int) parameters.getLong("limit", 1, MAX_PAGE_ALERTS, MAX_PAGE_ALERTS);
    long waitMillis = parameters.getLong("wait_ms", 0, FeedEndpoints.MAX_WAIT_MILLIS, 0);
    boolean numbersAsStrings = parameters.getBoolean("numbers_as_strings", false);
    Deadline deadline =
        exchange.request().start(QueryEndpoints.DEFAULT_TIMEOUT_MILLIS).getDeadline();
    Inbox inbox = openInbox(exchange, deadline);
    Inbox.Page page =
        inbox.readPage(
            findPosition(inbox, parameters.findString("after"), deadline), limit, deadline);
    if (page.deliveries().isEmpty()) {
      page = awaitNextPage(inbox, page, limit, Duration.ofMillis(waitMillis), deadline);
    }
    ObjectNode body = Json.createObject();
    body.putArray("alerts")
        .addAll(
            Lists.transform(
                page.deliveries(), delivery -> describeAlert(delivery, numbersAsStrings)));
    exchange.request().recordResult(page.deliveries().size(), -1);
    exchange.writeJson(
        body.put("next_after", page.end().toString()).put("has_more", page.hasMore()));
  }

  /** Frees the request's slot, because from now on it mostly waits. */
  private Inbox openInbox(Exchange exchange, Deadline deadline) {
    Owner owner = findOwner(exchange);
    Inbox inbox = new Inbox(records, owner, exchange.getPrincipal().policy());
    if (inbox.isEvaluatedUnderOtherPolicy(deadline)) {
      searches.updateRole(owner, exchange.getPrincipal().role(), deadline);
    }
    exchange.request().getTicket().suspend();
    return inbox;
  }

  /** Returns an empty page after the timeout, or once the mediator drains. */
  private Inbox.Page awaitNextPage(
      Inbox inbox, Inbox.Page previous, int limit, Duration timeout, Deadline deadline) {
    Deadline wait = Deadline.after(timeout);
    Inbox.Position after = previous.end();
    long lastSequence = previous.lastSequence();
    while (lastSequence <= after.sequence() && !wait.isExpired() && !tracker.isDraining()) {
      Duration step =
          Comparators.min(DRAIN_CHECK_INTERVAL, Duration.ofNanos(wait.getRemainingNanos()));
      lastSequence = watcher.awaitAlert(inbox, after, step, deadline);
    }
    return lastSequence > after.sequence()
        ? inbox.readPage(after, lastSequence, limit, deadline)
        : new Inbox.Page(List.of(), after, after.sequence());
  }

  /** Ends when the mediator drains, and the client then reconnects with its last event's id. */
  private void streamAlerts(Exchange exchange) {
    JsonFields parameters =
        exchange.getQueryParameters("after", "duration_ms", "numbers_as_strings");
    String lastEventId = exchange.findRequestHeader("last-event-id");
    String after = lastEventId != null ? lastEventId : parameters.findString("after");
    boolean numbersAsStrings = parameters.getBoolean("numbers_as_strings", false);
    Deadline streamEnd =
        Deadline.afterMillis(
            parameters.getLong(
                "duration_ms", 0, MAX_STREAM_TIME.toMillis(), MAX_STREAM_TIME.toMillis()));
    Deadline deadline =
        exchange.request().start(MAX_STREAM_TIME.multipliedBy(2).toMillis()).getDeadline();
    Inbox inbox = openInbox(exchange, deadline);
    exchange.setHeader(HttpHeaderNames.CONTENT_TYPE, "text/event-stream");
    Inbox.Page page =
        inbox.readPage(findPosition(inbox, after, deadline), MAX_PAGE_ALERTS, deadline);
    while (true) {
      // An event without data only sets the position from which its client reconnects.
      StringBuilder events =
          new StringBuilder(page.deliveries().isEmpty() ? "id: " + page.end() + "\n\n" : "");
      for (Inbox.Delivery delivery : page.deliveries()) {
        events.append(
            "id: %s\ndata: %s\n\n"
                .formatted(delivery.position(), describeAlert(delivery, numbersAsStrings)));
      }
      exchange.sendNow(events.toString().getBytes(UTF_8));
      if (streamEnd.isExpired() || tracker.isDraining()) {
        return;
      }
      Duration timeout =
          Comparators.min(HEARTBEAT_INTERVAL, Duration.ofNanos(streamEnd.getRemainingNanos()));
      page = awaitNextPage(inbox, page, MAX_PAGE_ALERTS, timeout, deadline);
    }
  }

  private static Inbox.Position findPosition(
      Inbox inbox, @Nullable String text, Deadline deadline) {
    if (text == null) {
      return Inbox.Position.START;
    }
    return text.equals("latest") ? inbox.readEnd(deadline) : Inbox.Position.parse(text);
  }

  private static ObjectNode describeAlert(Inbox.Delivery delivery, boolean numbersAsStrings) {
    Alert alert = delivery.alert();
    DocumentId id = alert.documentId();
    return Json.createObject()
        .put("position", delivery.position().toString())
        .put("key", alert.getKey())
        .put("event", Ascii.toLowerCase(alert.event().name()))
        .put("search_id", Strings.emptyToNull(alert.searchId()))
        .putPOJO(
            "id",
            id == null
                ? null
                : numbersAsStrings ? id.getStoredValue().toString() : id.getStoredValue())
        .put("snapshot", alert.snapshot())
        .put("time", alert.time().toString())
        .put("reason", Strings.emptyToNull(alert.reason()));
  }
}

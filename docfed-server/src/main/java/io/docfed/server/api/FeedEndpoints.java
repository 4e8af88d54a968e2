package io.docfed.server.api;

import io.docfed.commitlog.CommitLog;
import io.docfed.mediator.Mediator;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.access.Role;
import io.docfed.mediator.amendment.ChangeFormat;
import io.docfed.mediator.feed.ChangeFeed;
import io.docfed.mediator.feed.CommitBatch;
import io.docfed.mediator.feed.TimeTravel;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.DocfedException;
import io.docfed.model.expression.TimeZones;
import io.docfed.model.id.DocumentId;
import io.docfed.model.json.JsonSink;
import io.docfed.model.schema.DataType;
import io.docfed.server.http.Exchange;
import io.docfed.server.http.Route;
import io.docfed.server.json.JsonFields;
import io.docfed.server.request.ActiveRequest;
import io.docfed.server.request.Operation;
import io.docfed.server.runtime.RuntimeHolder;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** The change feed, and documents as of an earlier time. */
public final class FeedEndpoints {
  static final long MAX_WAIT_MILLIS = 20_000;
  private static final int MAX_PAGE_DOCUMENTS = 10_000;

  private final RuntimeHolder runtimes;

  public FeedEndpoints(RuntimeHolder runtimes) {
    this.runtimes = runtimes;
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.get("/v1/changes", Role.ANALYST, Operation.CHANGES, this::readChanges),
        Route.get(
            "/v1/documents/{type}/{id}/as-of",
            Role.ANALYST,
            Operation.DOCUMENT,
            this::readPastDocument));
  }

  private void readChanges(Exchange exchange) throws IOException {
    JsonFields parameters =
        exchange.getQueryParameters(
            "after", "limit", "wait_ms", "max_changes", "numbers_as_strings");
    ChangeFeed.Request page =
        new ChangeFeed.Request(
            parameters.findLong("after", 0, Long.MAX_VALUE),
            (int) parameters.getLong("limit", 1, MAX_PAGE_DOCUMENTS, 1000),
            Duration.ofMillis(parameters.getLong("wait_ms", 0, MAX_WAIT_MILLIS, 0)));
    ChangeFormat format = AmendmentEndpoints.parseFormat(parameters);
    Principal user = exchange.getPrincipal();
    ActiveRequest request = exchange.request();
    request.describe(request.getText(), Collections.singletonList(page.after()));
    QueryContext context = request.start(CommitLog.SNAPSHOT_RETENTION.toMillis());
    ChangeFeed.Waiter waiter =
        read -> {
          request.getTicket().suspend();
          CommitBatch batch = read.get();
          request.getTicket().resume(context.getDeadline());
          return batch;
        };
    runtimes.writeWithRetry(
        exchange.asOutputStream(),
        context.getDeadline(),
        true,
        (runtime, output) -> {
          Mediator mediator = runtime.mediator();
          long position =
              new ChangeFeed(mediator.getFeedContext())
                  .writePage(
                      page,
                      user.policy(),
                      mediator.createChangeWriter(user, format, context),
                      waiter,
                      output,
                      context);
          request.recordResult(-1, position);
        });
  }

  private void readPastDocument(Exchange exchange) {
    DocumentId id = QueryEndpoints.parseDocumentPath(runtimes.getCurrent().getSchema(), exchange);
    JsonFields parameters = exchange.getQueryParameters("snapshot", "time", "numbers_as_strings");
    if (parameters.has("snapshot") == parameters.has("time")) {
      throw JsonFields.createInvalid("snapshot", "or \"time\" is required, but not both");
    }
    Long number = parameters.findLong("snapshot", 0, Long.MAX_VALUE);
    Instant time = number == null ? parseTime(parameters.getString("time")) : Instant.EPOCH;
    boolean numbersAsStrings = parameters.getBoolean("numbers_as_strings", false);
    QueryContext context = exchange.request().start(CommitLog.SNAPSHOT_RETENTION.toMillis());
    Consumer<JsonSink> writer =
        runtimes.callWithRetry(
            context.getDeadline(),
            runtime -> {
              Mediator mediator = runtime.mediator();
              long snapshot =
                  number != null
                      ? number
                      : mediator.commitLog().getIndex().findSnapshotAt(time, context.getDeadline());
              exchange.setHeader("docfed-snapshot", Long.toString(snapshot));
              return new TimeTravel(mediator.getFeedContext(), mediator.getQueries())
                  .readDocument(id, snapshot, exchange.getPrincipal(), numbersAsStrings, context);
            });
    QueryEndpoints.setUnversionedHeader(exchange, context);
    writer.accept(exchange);
  }

  private static Instant parseTime(String text) {
    try {
      // A plus sign that was not escaped arrives as a space.
      String offsetText = text.replaceFirst("(?<=:\\d\\d|\\.\\d{1,9}) (?=\\d\\d(:?\\d\\d)?$)", "+");
      return ((LocalDateTime) TimeZones.cast(offsetText, DataType.TIMESTAMPTZ, ZoneOffset.UTC))
          .toInstant(ZoneOffset.UTC);
    } catch (DocfedException e) {
      throw JsonFields.createInvalid(
          "time", "must be a time such as 2027-01-07T13:58:17Z: " + e.getMessage());
    }
  }
}

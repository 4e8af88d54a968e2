package io.docfed.server.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.mediator.access.Role;
import io.docfed.mediator.amendment.AmendmentOutcome;
import io.docfed.mediator.amendment.AmendmentService;
import io.docfed.mediator.amendment.ChangeFormat;
import io.docfed.mediator.amendment.HistoryRequest;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Schema;
import io.docfed.server.http.Exchange;
import io.docfed.server.http.Route;
import io.docfed.server.json.Json;
import io.docfed.server.json.JsonFields;
import io.docfed.server.request.ActiveRequest;
import io.docfed.server.request.Operation;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;

/** Amendments, their status and preview, and the history of a document. */
public final class AmendmentEndpoints {
  private static final long QUEUE_TIMEOUT_MILLIS = 30_000;

  /** Includes the upload of a body of up to 1 GiB. */
  private static final long PREVIEW_TIMEOUT_MILLIS = 600_000;

  private static final int MAX_HISTORY_PAGE = 1000;

  private final Supplier<Schema> schema;
  private final AmendmentService amendments;

  public AmendmentEndpoints(Supplier<Schema> schema, AmendmentService amendments) {
    this.schema = schema;
    this.amendments = amendments;
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.createStreaming("/v1/amendments", Role.OFFICER, Operation.AMENDMENT, this::amend),
        Route.get(
            "/v1/amendments/{amendment_id}",
            Role.OFFICER,
            Operation.AMENDMENT_STATUS,
            this::getStatus),
        Route.createStreaming(
            "/v1/amendment-previews", Role.OFFICER, Operation.PREVIEW, this::preview),
        Route.get(
            "/v1/documents/{type}/{id}/history",
            Role.ANALYST,
            Operation.HISTORY,
            this::readHistory));
  }

  private void amend(Exchange exchange) throws IOException {
    ActiveRequest request = exchange.request();
    runBeforeAmendment(() -> request.start(QUEUE_TIMEOUT_MILLIS));
    AmendmentService.StartListener auditor =
        (amendmentId, documentId) -> {
          request.describe(request.getText(), List.of(amendmentId, documentId.getStoredValue()));
          runBeforeAmendment(request::auditStart);
          exchange.checkAccess();
        };
    AmendmentOutcome outcome;
    try {
      outcome =
          amendments.amend(
              exchange.getBodyStream(),
              exchange.getPrincipal(),
              auditor,
              request.getTicket()::changeMemory);
    } catch (RuntimeException | VirtualMachineError | AssertionError e) {
      // The commit may have been sent, so the answer must not say "aborted".
      exchange.request().recordFailure(e);
      outcome = new AmendmentOutcome.Pending();
    }
    writeOutcome(exchange, outcome);
  }

  /** An amendment never gets 504: one that did not start has had no effect. */
  static void runBeforeAmendment(Runnable step) {
    try {
      step.run();
    } catch (DocfedException e) {
      boolean isDenied =
          e.getCode() == ErrorCode.UNAUTHENTICATED || e.getCode() == ErrorCode.FORBIDDEN;
      throw isDenied ? e : new DocfedException(ErrorCode.OVERLOADED, e.getMessage(), e);
    }
  }

  private void getStatus(Exchange exchange) {
    exchange.request().start(QUEUE_TIMEOUT_MILLIS);
    writeOutcome(exchange, amendments.getStatus(exchange.getPathParameter(0)));
  }

  static void writeOutcome(Exchange exchange, AmendmentOutcome outcome) {
    ObjectNode body = Json.createObject();
    switch (outcome) {
      case AmendmentOutcome.Committed(long number) -> {
        exchange.request().recordResult(1, number);
        body.put("status", "committed").put("version", number).put("snapshot", number);
      }
      case AmendmentOutcome.Pending _ -> {
        exchange.setStatus(HttpResponseStatus.ACCEPTED.code());
        body.put("status", "pending");
      }
      case AmendmentOutcome.Aborted aborted -> {
        if (aborted.error() != null) {
          exchange.confirmAbort();
          throw aborted.error();
        }
        body.put("status", "aborted");
      }
    }
    exchange.writeJson(body);
  }

  private void preview(Exchange exchange) throws IOException {
    ChangeFormat format =
        parseFormat(exchange.getQueryParameters("max_changes", "numbers_as_strings"));
    ActiveRequest request = exchange.request();
    QueryContext limits = request.start(PREVIEW_TIMEOUT_MILLIS);
    if (exchange.hasStreamedBody()) {
      request.getTicket().suspend();
    }
    AmendmentService.StartListener auditor =
        (amendmentId, documentId) -> {
          request.describe(request.getText(), List.of(amendmentId, documentId.getStoredValue()));
          request.auditStart();
          request.getTicket().resume(limits.getDeadline());
          exchange.checkAccess();
        };
    amendments.writePreview(
        exchange.getBodyStream(),
        format,
        exchange.getPrincipal(),
        auditor,
        exchange.asOutputStream(),
        limits);
  }

  private void readHistory(Exchange exchange) throws IOException {
    DocumentId id = QueryEndpoints.parseDocumentPath(schema.get(), exchange);
    JsonFields parameters =
        exchange.getQueryParameters(
            "before", "limit", "change_offset", "max_changes", "numbers_as_strings");
    long before = parameters.getLong("before", 0, Long.MAX_VALUE, Long.MAX_VALUE);
    int limit = (int) parameters.getLong("limit", 1, MAX_HISTORY_PAGE, 100);
    QueryContext limits = exchange.request().start(QueryEndpoints.DEFAULT_TIMEOUT_MILLIS);
    amendments.writeHistory(
        new HistoryRequest(id, before, limit, parseFormat(parameters)),
        exchange.getPrincipal(),
        exchange.asOutputStream(),
        limits);
  }

  static ChangeFormat parseFormat(JsonFields parameters) {
    return new ChangeFormat(
        parameters.getLong("change_offset", 0, Long.MAX_VALUE, 0),
        parameters.getLong("max_changes", 0, Long.MAX_VALUE, ChangeFormat.DEFAULT.maxChangeCount()),
        parameters.getBoolean("numbers_as_strings", false));
  }
}

package io.docfed.server.api;

import io.docfed.mediator.access.Role;
import io.docfed.mediator.load.Importer;
import io.docfed.mediator.load.RereadableInput;
import io.docfed.model.Deadline;
import io.docfed.model.DefinitionRetries;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.rpc.QueryId;
import io.docfed.server.http.Exchange;
import io.docfed.server.http.Route;
import io.docfed.server.json.Json;
import io.docfed.server.request.Operation;
import io.docfed.server.runtime.RuntimeHolder;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Imports a JSON Lines body of any size, all or nothing. */
public final class ImportEndpoint {
  private static final Logger LOG = LoggerFactory.getLogger(ImportEndpoint.class);

  private final RuntimeHolder runtimes;

  /**
   * An import bounds its own memory, outside the budget of requests. Small ones pass a large one.
   */
  private static final int MAX_IMPORT_COUNT = 2;

  private final Semaphore permit = new Semaphore(MAX_IMPORT_COUNT);

  public ImportEndpoint(RuntimeHolder runtimes) {
    this.runtimes = runtimes;
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.createStreaming(
            "/v1/imports", Role.ADMINISTRATOR, Operation.IMPORT, this::importBody));
  }

  private void importBody(Exchange exchange) throws IOException {
    if (!permit.tryAcquire()) {
      throw new DocfedException(
          ErrorCode.OVERLOADED,
          MAX_IMPORT_COUNT + " imports already run on this mediator; retry later");
    }
    try {
      Deadline deadline = exchange.request().start(Duration.ofDays(7).toMillis()).getDeadline();
      String queryId = QueryId.format(exchange.request().getId());
      Importer.Result result;
      try (RereadableInput body =
          runtimes.getCurrent().mediator().createImportInput(openCheckedBody(exchange))) {
        result =
            DefinitionRetries.runAttempts(
                body::canReread,
                () ->
                    runtimes
                        .awaitActive(deadline)
                        .mediator()
                        .createImporter(
                            deadline,
                            progress -> LOG.debug("import query_id={}: {}", queryId, progress))
                        .importJsonLines("the request body", body.openStream()));
      }
      exchange.request().recordResult(result.documentCount(), result.snapshot());
      exchange.writeJson(
          Json.createObject()
              .put("document_count", result.documentCount())
              .put("snapshot", result.snapshot()));
    } finally {
      permit.release();
    }
  }

  /** Returns the body, at whose end the user's access is checked again. */
  private static InputStream openCheckedBody(Exchange exchange) {
    return new FilterInputStream(exchange.getBodyStream()) {
      @Override
      public int read(byte[] target, int offset, int length) throws IOException {
        int byteCount = in.read(target, offset, length);
        checkIfAtEnd(byteCount < 0);
        return byteCount;
      }

      /** A body has no available bytes only at its end, where a decompressor stops reading. */
      @Override
      public int available() throws IOException {
        int byteCount = in.available();
        checkIfAtEnd(byteCount == 0);
        return byteCount;
      }

      private void checkIfAtEnd(boolean isAtEnd) {
        if (isAtEnd) {
          exchange.checkAccess();
        }
      }
    };
  }
}

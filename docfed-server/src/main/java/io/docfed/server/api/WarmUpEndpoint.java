package io.docfed.server.api;

import io.docfed.mediator.access.Role;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.server.http.Exchange;
import io.docfed.server.http.Route;
import io.docfed.server.request.Operation;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;

/** Runs the mediator's warm-up on request, and answers when it has ended. */
public final class WarmUpEndpoint {
  private final LongSupplier warmUp;
  private final Semaphore permit = new Semaphore(1);

  /** Takes the warm-up, which returns how many statements it ran. */
  public WarmUpEndpoint(LongSupplier warmUp) {
    this.warmUp = warmUp;
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.of(
            HttpMethod.POST,
            "/v1/warm-up",
            Role.ADMINISTRATOR,
            Operation.WARM_UP,
            this::runWarmUp));
  }

  private void runWarmUp(Exchange exchange) {
    if (!permit.tryAcquire()) {
      throw new DocfedException(
          ErrorCode.OVERLOADED, "another warm-up runs on this mediator; retry later");
    }
    try {
      exchange.request().auditStart();
      exchange.writeJson(Map.of("statement_count", warmUp.getAsLong()));
    } finally {
      permit.release();
    }
  }
}

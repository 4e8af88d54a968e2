package io.docfed.server.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.mediator.access.Role;
import io.docfed.rpc.Topology;
import io.docfed.server.http.Exchange;
import io.docfed.server.http.Route;
import io.docfed.server.json.Json;
import io.docfed.server.request.Operation;
import io.docfed.server.request.ServerMetrics;
import io.docfed.server.runtime.MediatorRuntime;
import io.docfed.view.node.ViewMonitor;
import io.docfed.view.node.ViewStatus;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** The state of the materialized views, over HTTP and as metrics. */
public final class ViewEndpoint {
  private static final Map<String, ToDoubleFunction<ViewStatus>> GAUGES =
      Map.of(
          "coverage", ViewStatus::coverage,
          "documents", ViewStatus::documentCount,
          "bytes", ViewStatus::byteCount,
          "lag", ViewStatus::lag,
          "uncovered.ids", ViewStatus::uncoveredIdCount);

  private final Supplier<MediatorRuntime> runtimes;

  public ViewEndpoint(Supplier<MediatorRuntime> runtimes) {
    this.runtimes = runtimes;
  }

  public List<Route> listRoutes() {
    return List.of(Route.get("/v1/views", Role.ANALYST, Operation.STATUS, this::listViews));
  }

  /** A replica that does not answer has the coverage 0, and its other values are unknown. */
  public static void registerGauges(ViewMonitor monitor, ServerMetrics metrics) {
    for (ViewMonitor.Replica replica : monitor.listReplicas()) {
      GAUGES.forEach(
          (name, gauge) ->
              metrics.registerViewGauge(
                  name,
                  replica.node(),
                  replica.viewName(),
                  () -> {
                    ViewStatus status = replica.status().get();
                    return status != null
                        ? gauge.applyAsDouble(status)
                        : name.equals("coverage") ? 0 : Double.NaN;
                  }));
    }
  }

  /** Counts depend on data that a policy hides, and a problem can quote an id. */
  private void listViews(Exchange exchange) {
    ObjectNode body = Json.createObject();
    ArrayNode entries = body.putArray("views");
    MediatorRuntime runtime = runtimes.get();
    for (ViewMonitor.Replica replica : runtime.views().listReplicas()) {
      ObjectNode entry = entries.addObject();
      describeReplica(entry, replica.viewName(), replica.node(), replica.status().get());
      if (exchange.getPrincipal().hidesCounters(runtime.getFederation())) {
        entry.retain("name", "node", "shard", "state");
      } else if (!exchange.getPrincipal().role().includes(Role.ADMINISTRATOR)) {
        entry.remove("problem");
      }
    }
    exchange.writeJson(body);
  }

  /** Fills one element of {@code views}. */
  public static void describeReplica(
      ObjectNode entry, String viewName, Topology.Node node, @Nullable ViewStatus status) {
    entry
        .put("name", viewName)
        .put("node", node.name())
        .put("shard", node.shardIndex())
        .put("state", status == null ? "down" : status.state().getLabel());
    if (status != null) {
      entry
          .put("coverage", status.coverage())
          .put("document_count", status.documentCount())
          .put("byte_count", status.byteCount())
          .put("lag", status.lag())
          .put("uncovered_id_count", status.uncoveredIdCount());
      if (status.problem() != null) {
        entry.put("problem", status.problem());
      }
    }
  }
}

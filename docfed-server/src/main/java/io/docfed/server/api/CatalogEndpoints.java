package io.docfed.server.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.mediator.access.Role;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.planner.sql.DocumentAccess;
import io.docfed.server.http.Exchange;
import io.docfed.server.http.Route;
import io.docfed.server.json.Json;
import io.docfed.server.request.Operation;
import io.docfed.server.runtime.ClusterMonitor;
import io.docfed.server.runtime.DefinitionStatus;
import io.docfed.server.runtime.MediatorRuntime;
import java.util.List;
import java.util.function.Supplier;

/** The schema with the sources of its parts, and the state of those sources. */
public final class CatalogEndpoints {
  private final Supplier<MediatorRuntime> runtimes;

  public CatalogEndpoints(Supplier<MediatorRuntime> runtimes) {
    this.runtimes = runtimes;
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.get("/v1/schema", Role.ANALYST, Operation.STATUS, this::describeSchema),
        Route.get("/v1/cluster", Role.ANALYST, Operation.STATUS, this::describeCluster));
  }

  private void describeCluster(Exchange exchange) {
    MediatorRuntime runtime = runtimes.get();
    Federation federation = runtime.getFederation();
    ClusterMonitor.State state = runtime.cluster().get();
    if (exchange.getPrincipal().hidesCounters(federation)) {
      state = state.withoutCounters();
    }
    boolean isAdministrator = exchange.getPrincipal().role().includes(Role.ADMINISTRATOR);
    ObjectNode body = Json.MAPPER.valueToTree(isAdministrator ? state : state.withoutReasons());
    DefinitionStatus definition = runtime.definition().get();
    body.putPOJO("definition", isAdministrator ? definition : definition.withoutSteps());
    exchange.writeJson(body);
  }

  private void describeSchema(Exchange exchange) {
    Federation federation = runtimes.get().getFederation();
    Schema schema = federation.getSchema();
    DocumentAccess access = exchange.getPrincipal().policy().compile(schema);
    ObjectNode body = Json.createObject().put("type", schema.name());
    body.putObject("identity")
        .put("name", schema.identityName())
        .put("type", schema.identityType().toString());
    ArrayNode fragments = body.putArray("fragments");
    for (Fragment fragment : schema.fragments()) {
      if (!access.isVisible(fragment)) {
        continue;
      }
      ObjectNode node =
          fragments
              .addObject()
              .put("name", fragment.name())
              .put("kind", fragment.isHeader() ? "header" : "collection");
      ArrayNode fieldNodes = node.putArray("fields");
      fragment.getDeclaredFields().stream()
          .filter(access::isVisible)
          .forEach(field -> describeField(fieldNodes.addObject(), field, federation));
      ArrayNode views = node.putArray("views");
      for (Source source : federation.getSources()) {
        FragmentView view = source.findView(fragment);
        if (view != null) {
          describeView(views.addObject(), source, view, access);
        }
      }
    }
    exchange.writeJson(body);
  }

  private static void describeField(ObjectNode node, Field field, Federation federation) {
    node.put("name", field.name())
        .put("type", field.type().toString())
        .put("nullable", field.nullable());
    if (federation.hasTextIndex(field)) {
      node.put("text_indexed", true);
    }
  }

  /**
   * Lists the value sets that select a source, from which a client can determine which source holds
   * a part.
   */
  private static void describeView(
      ObjectNode node, Source source, FragmentView view, DocumentAccess access) {
    node.put("source", source.name()).put("read_only", source.readOnly());
    ArrayNode fields = node.putArray("fields");
    view.fragment().getDeclaredFields().stream()
        .filter(field -> view.fields().contains(field) && access.isVisible(field))
        .forEach(field -> fields.add(field.name()));
    describeSelection(node.putObject("header_values"), source.getHeaderSelection(), access);
    describeSelection(
        node.putObject("item_values"),
        view.fragment().isHeader() ? List.of() : view.selection(),
        access);
  }

  private static void describeSelection(
      ObjectNode node, List<FieldFilter> selection, DocumentAccess access) {
    for (FieldFilter filter : selection) {
      if (filter instanceof FieldFilter.In in && access.isVisible(in.field())) {
        ArrayNode values = node.putArray(in.field().name());
        in.values()
            .forEach(value -> values.add(String.valueOf(in.field().type().toSqlValue(value))));
      }
    }
  }
}

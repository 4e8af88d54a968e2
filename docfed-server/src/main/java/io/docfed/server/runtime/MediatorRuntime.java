package io.docfed.server.runtime;

import io.docfed.mediator.Mediator;
import io.docfed.model.catalog.Federation;
import io.docfed.model.schema.Schema;
import io.docfed.view.node.ViewMonitor;
import java.util.function.Supplier;

/** All parts of a mediator that depend on the cluster definition, for one version of it. */
public record MediatorRuntime(
    Mediator mediator,
    ClusterMonitor cluster,
    NodeGauges nodes,
    ViewMonitor views,
    Supplier<DefinitionStatus> definition) {
  public Federation getFederation() {
    return mediator.getFederation();
  }

  public Schema getSchema() {
    return getFederation().getSchema();
  }
}

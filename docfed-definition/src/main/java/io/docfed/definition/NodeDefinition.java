package io.docfed.definition;

import io.docfed.model.catalog.Federation;
import io.docfed.rpc.Topology;

/**
 * A version of the definition as one process uses it.
 *
 * @param federation with this machine's own connection options
 * @param topology with the commit log's nodes, and this machine's own addresses
 */
public record NodeDefinition(
    ClusterDefinition definition, Federation federation, Topology topology) {
  public long getVersion() {
    return definition.version();
  }

  /** Returns whether the node is in the definition, or is this process and a learner. */
  public boolean runsNode(String name) {
    return topology.nodes().stream().anyMatch(node -> node.name().equals(name));
  }
}

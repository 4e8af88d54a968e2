package io.docfed.definition;

import io.docfed.model.catalog.Federation;
import io.docfed.rpc.Topology;

/**
 * A version of the definition as one process uses it.
 *
 * @param federation with this machine's own connection options
 * @param topology with the commit log's nodes, and this machine's own addresses
 * @param changesOnlyReplicas whether it has the previous version's federation, so that a runtime of
 *     that version can adopt it in place
 */
public record NodeDefinition(
    ClusterDefinition definition,
    Federation federation,
    Topology topology,
    boolean changesOnlyReplicas) {
  public NodeDefinition(ClusterDefinition definition, Federation federation, Topology topology) {
    this(definition, federation, topology, false);
  }

  /** Returns whether the runtime of {@code runningVersion} needs only this version's topology. */
  public boolean canAdvanceFrom(long runningVersion) {
    return changesOnlyReplicas && runningVersion == getVersion() - 1;
  }

  public long getVersion() {
    return definition.version();
  }

  /** Returns whether the node is in the definition, or is this process and a learner. */
  public boolean runsNode(String name) {
    return topology.nodes().stream().anyMatch(node -> node.name().equals(name));
  }
}

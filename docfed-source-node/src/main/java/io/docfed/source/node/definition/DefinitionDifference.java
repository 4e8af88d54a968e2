package io.docfed.source.node.definition;

import io.docfed.definition.NodeDefinition;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.rpc.Topology;
import io.docfed.source.node.SourceNode;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What has changed for a source node between the version under which it opened its store, and a
 * later one.
 */
record DefinitionDifference(NodeDefinition opened, NodeDefinition next, Topology.Node node) {
  /** {@code boundVersion} is the last one that the node has followed. */
  boolean needsReopen(long boundVersion, boolean isReady) {
    Shard before = SourceNode.getShard(opened.federation(), node);
    Shard shard = SourceNode.getShard(next.federation(), node);
    Source source = shard.source();
    boolean isExternal = source.store().getProperties().hasExternalDatabase();
    boolean comparesIds = isExternal && (source.readOnly() || !isReady);
    // The skipped versions may have added and dropped a part, which their commits have.
    boolean mayMeetDroppedPart =
        next.getVersion() > boundVersion + 1 && next.federation().getSchema().hasDroppedParts();
    return mayMeetDroppedPart
        // Another shard's split, or a range after the next one, does not concern this shard.
        || !before
            .source()
            .withPlacement(source.ranges(), source.replicaCount())
            .hasSameDefinition(source)
        || !before.getIdRange().equals(shard.getIdRange())
        || (isExternal && !listReplicas(opened, shard).equals(listReplicas(next, shard)))
        || !Objects.equals(findRebaseline(opened, source), findRebaseline(next, source))
        || (comparesIds && !listPartitions(opened).equals(listPartitions(next)));
  }

  private static @Nullable Long findRebaseline(NodeDefinition definition, Source source) {
    return definition.definition().history().rebaselineSnapshotsBySource().get(source.name());
  }

  /** Returns the other partitions' nodes, with the capabilities that an id check plans with. */
  private List<Object> listPartitions(NodeDefinition definition) {
    Federation federation = definition.federation();
    return federation.listOtherPartitions(SourceNode.getShard(federation, node).source()).stream()
        .<Object>map(
            other ->
                List.of(
                    listReplicas(definition, other),
                    other.source().mode(),
                    other.source().capabilities().maxBoundIds()))
        .toList();
  }

  private static List<Topology.Node> listReplicas(NodeDefinition definition, Shard shard) {
    return definition.topology().getReplicas(shard.source().name(), shard.number());
  }
}

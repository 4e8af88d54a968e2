package io.docfed.definition.placement;

import io.docfed.model.catalog.ShardLineage;
import io.docfed.rpc.Topology;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The key that the nodes share which can take over each other's work. */
public record NodeGroup(Topology.Role role, @Nullable String source, int shardIndex) {
  public static NodeGroup of(Topology.Node node) {
    return new NodeGroup(node.role(), node.source(), node.shardIndex());
  }

  /** Returns the shard that this one was split from, or null. */
  public @Nullable NodeGroup findParent() {
    return ShardLineage.isRoot(shardIndex)
        ? null
        : new NodeGroup(role, source, ShardLineage.getParent(shardIndex));
  }

  /** Returns whether the node is in this group, or in a shard that descends from it. */
  boolean isInheritedBy(Topology.Node node) {
    return node.role() == role
        && Objects.equals(node.source(), source)
        && ShardLineage.inherits(node.shardIndex(), shardIndex);
  }

  public boolean contains(Topology.Node node) {
    return node.role() == role
        && node.shardIndex() == shardIndex
        && Objects.equals(node.source(), source);
  }

  @Override
  public String toString() {
    return switch (role) {
      case SOURCE -> "shard " + shardIndex + " of " + source;
      case VIEW -> "view shard " + shardIndex;
      case MEDIATOR -> "the mediators";
      case COMMIT_LOG -> "the commit log";
      case AGENT -> "the agents";
    };
  }
}

package io.docfed.definition.placement;

import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.ShardLineage;
import io.docfed.model.catalog.ShardRange;
import io.docfed.model.config.FederationLoader;
import io.docfed.rpc.Topology;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The replacement of a source's ranges, in one version of the definition: the split of a shard, or
 * a rollover, which appends an empty range. See journal/shard-splits.md.
 *
 * @param baseRanges those of the definition when it began
 * @param learners all replicas of the new shards
 * @param replaced the members of the shard that it splits, as of the version before
 *     promotionVersion
 * @param promotionVersion as in a {@link Move}
 */
public record Reshard(
    String source,
    List<ShardRange> baseRanges,
    List<ShardRange> ranges,
    List<Topology.Node> learners,
    List<Topology.Node> replaced,
    long promotionVersion) {
  /** Returns the shard that it splits, or null for a rollover. */
  public @Nullable NodeGroup findParent() {
    return NodeGroup.of(learners.getFirst()).findParent();
  }

  Reshard withPromotion(long version, List<Topology.Node> members) {
    return new Reshard(source, baseRanges, ranges, learners, members, version);
  }

  /** Returns whether {@code nodes} show its result. Only its own version adds a learner. */
  public boolean isAppliedIn(List<Topology.Node> nodes) {
    return learners.stream().anyMatch(nodes::contains);
  }

  public Federation applyTo(Federation federation) {
    return FederationLoader.applyPlacement(
        federation,
        other ->
            other.name().equals(source)
                ? other.withPlacement(ranges, other.replicaCount())
                : other);
  }

  public String describe() {
    NodeGroup parent = findParent();
    return (parent == null
            ? "roll " + source + " over at id " + ranges.getLast().startId()
            : "split " + ShardLineage.formatName(source, ranges, parent.shardIndex()))
        + learners.stream()
            .map(learner -> learner.name() + " on " + learner.host())
            .collect(Collectors.joining(", ", " to ", ""));
  }
}

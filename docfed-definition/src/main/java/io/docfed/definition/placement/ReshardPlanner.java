package io.docfed.definition.placement;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import io.docfed.definition.Release;
import io.docfed.model.catalog.ShardLineage;
import io.docfed.model.catalog.ShardRange;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.ConfigException;
import io.docfed.model.config.FederationLoader;
import io.docfed.rpc.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Starts splits and rollovers: those of operators, and one at a time for the shards that have grown
 * too large.
 */
public final class ReshardPlanner {
  /** The newest range rolls over at this share of the size at which its shards would be split. */
  private static final double ROLLOVER_SHARE = 0.75;

  /**
   * The new range starts this share of the newest range's ids ahead, so that its nodes are ready
   * first.
   */
  private static final int MARGIN_DIVISOR = 8;

  private static final long MIN_MARGIN = 16L << Source.STRIPE_BITS;

  private final ClusterState cluster;
  private final PlacementState.Builder next;
  private final LearnerPlacer placer;

  ReshardPlanner(ClusterState cluster, PlacementState.Builder next, LearnerPlacer placer) {
    this.cluster = cluster;
    this.next = next;
    this.placer = placer;
  }

  /** Returns whether a decision about the source depends on {@link SourceState#largestId}. */
  public static boolean needsLargestId(ClusterState cluster, String sourceName) {
    return isRolloverDue(cluster, sourceName)
        || cluster.placement().reshards().stream()
            .anyMatch(
                reshard -> reshard.source().equals(sourceName) && reshard.findParent() == null);
  }

  private static boolean isRolloverDue(ClusterState cluster, String sourceName) {
    SourceState source = requireNonNull(cluster.sourcesByName().get(sourceName));
    return source.canRollOver()
        && ShardRange.listShardNumbers(List.of(source.ranges().getLast())).stream()
            .anyMatch(
                number ->
                    getShardBytes(cluster, new NodeGroup(Topology.Role.SOURCE, sourceName, number))
                        >= ROLLOVER_SHARE * cluster.placement().repair().getMaxShardBytes());
  }

  /**
   * Takes the smallest current replica, because a merge or a copy doubles a directory for a while.
   */
  private static long getShardBytes(ClusterState cluster, NodeGroup group) {
    return cluster.listMembers(group).stream()
        .filter(node -> cluster.getHealth(node).isCurrent())
        .flatMap(node -> Stream.ofNullable(cluster.findLocalNode(node)))
        .mapToLong(AgentReport.LocalNode::byteCount)
        .min()
        .orElse(0);
  }

  /** Returns why the reshards that are due cannot start. */
  List<String> startReshard() {
    List<String> problems = new ArrayList<>();
    for (String sourceName : new TreeSet<>(cluster.sourcesByName().keySet())) {
      SourceState source = requireNonNull(cluster.sourcesByName().get(sourceName));
      if (source.largestId() != null && isRolloverDue(cluster, sourceName)) {
        tryStart(() -> addRollover(sourceName, source), problems);
      }
    }
    cluster.nodes().stream()
        .filter(node -> node.source() != null)
        .map(NodeGroup::of)
        .distinct()
        .filter(
            group ->
                cluster.isCopyable(group)
                    && getShardBytes(cluster, group)
                        >= cluster.placement().repair().getMaxShardBytes())
        .sorted(Comparator.comparingLong(group -> -getShardBytes(cluster, group)))
        .forEach(group -> tryStart(() -> addSplit(group), problems));
    return problems;
  }

  private void tryStart(Runnable start, List<String> problems) {
    try {
      if (next.reshards.isEmpty() && !next.rollout.running()) {
        start.run();
      }
    } catch (ConfigException e) {
      problems.add(e.getMessage());
    }
  }

  /** Throws a ConfigException with the reason if the shard cannot be split now. */
  void addSplit(NodeGroup group) {
    String action = group + " cannot be split";
    if (group.source() == null || !cluster.isCopyable(group)) {
      throw new ConfigException(
          action + ": only a shard of an embedded source or a live mirror can");
    }
    if (ShardLineage.getDepth(group.shardIndex()) >= ShardLineage.MAX_DEPTH) {
      throw new ConfigException(
          action + ": it results from " + ShardLineage.MAX_DEPTH + " splits, which is the limit");
    }
    List<Topology.Node> members = cluster.listMembers(group);
    if (cluster.countCurrent(members) == 0) {
      throw new ConfigException(action + ": none of its replicas is current");
    }
    List<ShardRange> ranges = requireNonNull(cluster.sourcesByName().get(group.source())).ranges();
    addReshard(
        action, group.source(), ShardRange.splitShard(ranges, group.shardIndex()), members.size());
  }

  private void addRollover(String sourceName, SourceState source) {
    String action = "source " + sourceName + " cannot get another range";
    ShardRange last = source.ranges().getLast();
    long largestId = Math.max(requireNonNull(source.largestId()), last.startId());
    long startId =
        LongMath.saturatedAdd(
            largestId, Math.max(MIN_MARGIN, (largestId - last.startId()) / MARGIN_DIVISOR));
    if (startId == Long.MAX_VALUE
        || last.getEndShardNumber() + last.shardCount() > FederationLoader.MAX_SHARDS) {
      throw new ConfigException(action + ": it has no ids or shard numbers left");
    }
    ShardRange added =
        new ShardRange(
            startId >> Source.STRIPE_BITS << Source.STRIPE_BITS,
            last.getEndShardNumber(),
            last.shardCount(),
            last.replicaCount());
    addReshard(
        action,
        sourceName,
        Stream.concat(source.ranges().stream(), Stream.of(added)).toList(),
        cluster
            .listMembers(new NodeGroup(Topology.Role.SOURCE, sourceName, last.getFirstLeafNumber()))
            .size());
  }

  private void addReshard(
      String action, String sourceName, List<ShardRange> ranges, int replicaCount) {
    if (next.rollout.featureLevel() < Release.RESHARD_LEVEL) {
      throw new ConfigException(
          action + ": some node or agent has an earlier release; run `docfed cluster upgrade`");
    }
    for (Reshard running : next.reshards) {
      if (running.source().equals(sourceName)) {
        throw new ConfigException(action + " before this has ended: " + running.describe());
      }
    }
    try {
      placer.addReshard(
          sourceName,
          requireNonNull(cluster.sourcesByName().get(sourceName)).ranges(),
          ranges,
          replicaCount);
    } catch (ConfigException e) {
      throw new ConfigException(action + ": " + e.getMessage());
    }
  }
}

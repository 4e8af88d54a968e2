package io.docfed.definition.placement;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.docfed.definition.Release;
import io.docfed.model.Suggestions;
import io.docfed.model.config.ConfigException;
import io.docfed.model.config.FederationLoader;
import io.docfed.rpc.Topology;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns an operator's request into the next placement, without I/O. Every refusal is a
 * ConfigException with the reason. Used for one request.
 */
public final class PlacementRequests {
  private final ClusterState cluster;
  private final PlacementState.Builder next;
  private final PortAssigner ports;

  public PlacementRequests(ClusterState cluster, PortAssigner ports) {
    this.cluster = cluster;
    this.ports = ports;
    next = cluster.placement().toBuilder();
  }

  /** Registers a machine, or changes the description of a registered one. */
  public PlacementState joinHost(Host host) {
    Host other =
        next.hosts.stream()
            .filter(known -> !known.name().equals(host.name()))
            .findFirst()
            .orElse(host);
    if (other.site().isEmpty() != host.site().isEmpty()) {
      throw new ConfigException(
          host.site().isEmpty()
              ? "the cluster's hosts have sites, so " + host.name() + " needs one"
              : "the cluster's hosts have no sites");
    }
    for (String source : host.sources()) {
      if (next.hosts.stream().noneMatch(known -> known.sources().contains(source))
          && cluster.nodes().stream().anyMatch(node -> source.equals(node.source()))) {
        throw new ConfigException(
            "source " + source + " runs on the shared hosts, so no host can be reserved for it");
      }
    }
    if (cluster.placement().findHost(host.name()) == null) {
      next.hosts.add(host);
    }
    next.updateHost(host.name(), _ -> host);
    return next.build();
  }

  /** Null keeps a setting. */
  public PlacementState setRepair(
      @Nullable Duration timeout, @Nullable Integer maxCopyCount, @Nullable Integer maxShardMib) {
    if (maxShardMib != null && next.rollout.featureLevel() < Release.RESHARD_LEVEL) {
      throw new ConfigException(
          "some node or agent has an earlier release, which splits no shard; run `docfed cluster upgrade`");
    }
    PlacementState.RepairSettings old = cluster.placement().repair();
    return next.setRepair(
            new PlacementState.RepairSettings(
                timeout == null ? old.timeoutMillis() : timeout.toMillis(),
                Objects.requireNonNullElse(maxCopyCount, old.maxCopyCount()),
                maxShardMib == null ? old.maxShardMib() : maxShardMib))
        .build();
  }

  public PlacementState startRebalance() {
    next.rebalancing = true;
    return next.build();
  }

  /** Adds a replica of the shard that {@code nodeName} holds. A null host is chosen here. */
  public PlacementState addReplica(String nodeName, @Nullable String hostName) {
    NodeGroup group = NodeGroup.of(getIdleNode(nodeName));
    if (group.role() == Topology.Role.COMMIT_LOG) {
      throw new ConfigException(describeUncopyable(group));
    }
    if (cluster.listMembers(group).size() >= FederationLoader.MAX_REPLICAS) {
      throw new ConfigException(
          group + " has " + FederationLoader.MAX_REPLICAS + " replicas, which is the limit");
    }
    return addLearner(group, null, hostName);
  }

  public PlacementState moveReplica(String nodeName, @Nullable String hostName) {
    Topology.Node node = getIdleNode(nodeName);
    return addLearner(NodeGroup.of(node), node, hostName);
  }

  private PlacementState addLearner(
      NodeGroup group, Topology.@Nullable Node replaced, @Nullable String hostName) {
    if (!cluster.isCopyable(group)) {
      throw new ConfigException(describeUncopyable(group));
    }
    LearnerPlacer placer = new LearnerPlacer(cluster, next, ports);
    Host host =
        hostName != null
            ? getHost(hostName)
            : Iterables.getFirst(placer.listCandidates(group, replaced), null);
    if (host == null) {
      throw new ConfigException(placer.describeShortage(group));
    }
    String refusal = placer.findRefusal(group, host);
    if (refusal == null
        && replaced != null
        && placer.countInSite(group, replaced, host.site())
            > placer.countInSite(group, replaced, cluster.getSite(replaced))) {
      refusal = "its site " + host.site() + " has another replica, and would be lost with both";
    }
    if (refusal != null) {
      throw new ConfigException(
          "host " + host.name() + " cannot take a node of " + group + ": " + refusal);
    }
    placer.addMove(group, replaced, host, Move.Reason.REQUEST);
    return next.build();
  }

  public PlacementState retireReplica(String nodeName) {
    Topology.Node node = getIdleNode(nodeName);
    String refusal =
        node.role() == Topology.Role.COMMIT_LOG
            ? describeUncopyable(NodeGroup.of(node))
            : cluster.findRetirementRefusal(node);
    if (refusal != null) {
      throw new ConfigException(nodeName + " cannot be retired: " + refusal);
    }
    next.moves.add(new Move(null, node, Move.Reason.REQUEST, 0));
    return next.build();
  }

  /** Splits the shard that {@code nodeName} holds. */
  public PlacementState splitShard(String nodeName) {
    new ReshardPlanner(cluster, next, new LearnerPlacer(cluster, next, ports))
        .addSplit(NodeGroup.of(getIdleNode(nodeName)));
    return next.build();
  }

  /** Cancels the move or the reshard that adds the node, or the move that replaces it. */
  public PlacementState cancelMove(String nodeName) {
    for (Reshard reshard : cluster.placement().reshards()) {
      if (Lists.transform(reshard.learners(), Topology.Node::name).contains(nodeName)) {
        checkCancellable(reshard.promotionVersion(), reshard.describe());
        next.reshards.remove(reshard);
        reshard.learners().forEach(new MoveLifecycle(cluster, next)::cancelLearner);
        return next.build();
      }
    }
    Move move =
        next.moves.stream()
            .filter(
                candidate ->
                    Stream.of(candidate.learner(), candidate.replaced())
                        .anyMatch(node -> node != null && node.name().equals(nodeName)))
            .findFirst()
            .orElseThrow(
                () -> new ConfigException("no running move adds or replaces a node " + nodeName));
    checkCancellable(move.promotionVersion(), move.describe());
    next.moves.remove(move);
    new MoveLifecycle(cluster, next).cancelLearner(move.learner());
    return next.build();
  }

  private static void checkCancellable(long promotionVersion, String description) {
    if (promotionVersion != 0) {
      throw new ConfigException(
          "the move is being activated, and can no longer be cancelled: " + description);
    }
  }

  /** Refuses unless every node of the host has somewhere to go. */
  public PlacementState drainHost(String hostName) {
    next.updateHost(getHost(hostName).name(), host -> host.withDraining(true));
    PlacementState drained = next.build();
    // These moves only test the capacity. The controller starts its own, at its bounded rate.
    LearnerPlacer placer = new LearnerPlacer(cluster, next, ports);
    for (Topology.Node node : cluster.listNodesOnHost(hostName)) {
      String refusal = findDrainRefusal(node, placer);
      if (refusal != null) {
        throw new ConfigException(
            hostName + " cannot be drained, because it runs " + node.name() + ": " + refusal);
      }
    }
    return drained;
  }

  private @Nullable String findDrainRefusal(Topology.Node node, LearnerPlacer placer) {
    NodeGroup group = NodeGroup.of(node);
    if (next.moves.stream().anyMatch(move -> node.equals(move.replaced()))) {
      return null;
    }
    if (node.role() == Topology.Role.MEDIATOR) {
      return cluster.findRetirementRefusal(node);
    }
    if (!cluster.isCopyable(group)) {
      return describeUncopyable(group);
    }
    List<Host> candidates = placer.listCandidates(group, node);
    if (candidates.isEmpty()) {
      return placer.describeShortage(group);
    }
    String site = candidates.getFirst().site();
    if (placer.givesSiteMostOfTheLog(node, site)) {
      return "site " + site + " would have most of the commit log's members";
    }
    placer.addMove(group, node, candidates.getFirst(), Move.Reason.DRAIN);
    return null;
  }

  public PlacementState cancelDrain(String hostName) {
    next.updateHost(getHost(hostName).name(), host -> host.withDraining(false));
    return next.build();
  }

  public PlacementState removeHost(String hostName) {
    Host host = getHost(hostName);
    for (Topology.Node node :
        Iterables.concat(cluster.nodes(), cluster.placement().listLearners())) {
      if (node.host().equals(hostName)) {
        throw new ConfigException(hostName + " still runs " + node.name());
      }
    }
    next.hosts.remove(host);
    return next.build();
  }

  /** Starts a rollout, unless one is running. */
  public PlacementState startRollout(boolean allowsDowntime) {
    for (Topology.Node node : cluster.nodes()) {
      if (!allowsDowntime
          && node.role() != Topology.Role.VIEW
          && cluster.listPeers(node).isEmpty()) {
        throw new ConfigException(
            node.name()
                + " is the only node of "
                + NodeGroup.of(node)
                + ", so requests would fail while it restarts; add another, or pass --allow-downtime");
      }
      if (cluster.placement().findHost(node.host()) == null) {
        throw new ConfigException(
            node.name()
                + " runs on "
                + node.host()
                + ", which has not joined, and so has no agent");
      }
    }
    if (!next.rollout.running()) {
      next.rollout =
          new PlacementState.Rollout(
              next.rollout.number() + 1, true, List.of(), next.rollout.featureLevel());
    }
    return next.build();
  }

  public PlacementState cancelRollout() {
    next.rollout =
        new PlacementState.Rollout(
            next.rollout.number(), false, List.of(), next.rollout.featureLevel());
    return next.build();
  }

  private static String describeUncopyable(NodeGroup group) {
    return switch (group.role()) {
      case SOURCE ->
          "a node of "
              + group
              + " needs its external database, so only `docfed cluster apply` can place it";
      case COMMIT_LOG ->
          "only `docfed cluster apply` changes the number of the commit log's members";
      default -> "a host with the role mediator gets one when it joins";
    };
  }

  private Host getHost(String name) {
    Host host = cluster.placement().findHost(name);
    if (host == null) {
      throw new ConfigException(
          "the cluster has no host "
              + name
              + Suggestions.suggestName(name, Lists.transform(next.hosts, Host::name)));
    }
    return host;
  }

  /** A group has one move at a time, so that each is judged against the members that remain. */
  private Topology.Node getIdleNode(String name) {
    Topology.Node node =
        cluster.nodes().stream()
            .filter(candidate -> candidate.name().equals(name))
            .findFirst()
            .orElseThrow(
                () ->
                    new ConfigException(
                        "the cluster has no node "
                            + name
                            + Suggestions.suggestName(
                                name, Lists.transform(cluster.nodes(), Topology.Node::name))));
    for (Move move : next.moves) {
      if (move.getGroup().contains(node)) {
        throw new ConfigException(move.getGroup() + " has a move in progress: " + move.describe());
      }
    }
    return node;
  }
}

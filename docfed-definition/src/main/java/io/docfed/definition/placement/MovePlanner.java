package io.docfed.definition.placement;

import static java.util.Objects.requireNonNull;

import io.docfed.rpc.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts the moves that the cluster needs, the most urgent first, within its limit of copies. */
final class MovePlanner {
  /**
   * A move must lower the fuller host's utilization by this share, so that moves come to an end.
   */
  private static final double MIN_REBALANCE_GAIN = 0.05;

  /** A node that should leave its host. */
  private record Need(Topology.Node node, Move.Reason reason) {}

  private final ClusterState cluster;
  private final PlacementState.Builder next;
  private final LearnerPlacer placer;
  private final List<String> problems = new ArrayList<>();

  MovePlanner(ClusterState cluster, PlacementState.Builder next, PortAssigner ports) {
    this.cluster = cluster;
    this.next = next;
    placer = new LearnerPlacer(cluster, next, ports);
  }

  /** Returns the needs that it cannot meet. */
  List<String> startMoves() {
    if (2 * cluster.reportsByHost().size() < next.hosts.size()) {
      return List.of("fewer than half of the agents answer, so no replica is moved");
    }
    // Under a new, empty log, an empty learner would count as current, and replace a full replica.
    Topology.Node diverged = cluster.findDivergedNode();
    if (diverged != null) {
      return List.of(
          diverged.name()
              + " has commits that the commit log lacks, so the controller starts no move and deletes no replica; restore the log or that node, or discard the node with `docfed cluster replica move`");
    }
    next.retiredNodes.stream()
        .map(retired -> NodeGroup.of(retired.node()))
        .distinct()
        .filter(group -> !cluster.listMembers(group).isEmpty())
        .toList()
        .forEach(this::reinstateLastCopy);
    List<Need> needs =
        cluster.nodes().stream()
            .flatMap(node -> Stream.ofNullable(findNeed(node)))
            .sorted(Comparator.comparing(Need::reason).thenComparingLong(this::rankUrgency))
            .toList();
    needs.forEach(this::startMove);
    List.copyOf(next.hosts).stream()
        .filter(host -> host.joining() && cluster.reportsByHost().containsKey(host.name()))
        .forEach(this::fillHost);
    if (next.rebalancing
        && next.moves.stream().allMatch(move -> move.reason() == Move.Reason.REBALANCE)) {
      rebalance();
    }
    if (next.moves.isEmpty() && hasFreeCopy()) {
      problems.addAll(new ReshardPlanner(cluster, next, placer).startReshard());
    }
    return problems;
  }

  /** Returns the oldest retired node with files, if no member of its shard has the data. */
  private PlacementState.@Nullable RetiredNode findLastCopy(NodeGroup group) {
    List<Topology.Node> members = cluster.listMembers(group);
    long timeoutMillis = cluster.placement().repair().timeoutMillis();
    boolean lacksData =
        group.role() == Topology.Role.SOURCE
            && cluster.isCopyable(group)
            && members.stream()
                .map(cluster::getHealth)
                .allMatch(
                    health ->
                        health.condition() == NodeHealth.Condition.BLOCKED
                            || health.hasFailedFor(timeoutMillis));
    return next.retiredNodes.stream()
        .filter(retired -> lacksData && !retired.deletable() && group.contains(retired.node()))
        .filter(retired -> !members.contains(retired.node()))
        .filter(retired -> cluster.reportsByHost().containsKey(retired.node().host()))
        .filter(cluster.placement().retiredNodes()::contains)
        .findFirst()
        .orElse(null);
  }

  /** Makes a retired node a learner again, which replaces a member as in any repair. */
  private void reinstateLastCopy(NodeGroup group) {
    PlacementState.RetiredNode retired = findLastCopy(group);
    Host host = retired == null ? null : cluster.placement().findHost(retired.node().host());
    if (retired == null
        || host == null
        || placer.hasMove(group)
        || !hasFreeCopy()
        || placer.isCopyingTo(host)) {
      return;
    }
    List<Topology.Node> members = cluster.listMembers(group);
    Topology.Node replaced =
        members.stream()
            .filter(member -> member.host().equals(host.name()))
            .findFirst()
            .orElse(members.getFirst());
    next.retiredNodes.remove(retired);
    next.moves.add(new Move(retired.node(), replaced, Move.Reason.REPAIR, 0));
  }

  /** A shard without a current replica comes last, because only the log might rebuild it. */
  private long rankUrgency(Need need) {
    long currentCount = cluster.countCurrent(cluster.listPeers(need.node()));
    return currentCount == 0 ? Long.MAX_VALUE : currentCount;
  }

  private @Nullable Need findNeed(Topology.Node node) {
    NodeGroup group = NodeGroup.of(node);
    Host host = cluster.placement().findHost(node.host());
    NodeHealth health = cluster.getHealth(node);
    if ((cluster.isCopyable(group) || node.role() == Topology.Role.MEDIATOR)
        && health.hasFailedFor(cluster.placement().repair().timeoutMillis())
        && (health.condition() == NodeHealth.Condition.DOWN
            || cluster.countCurrent(cluster.listPeers(node)) > 0)) {
      return new Need(node, Move.Reason.REPAIR);
    }
    if (host != null
        && host.draining()
        && (cluster.isCopyable(group) || node.role() == Topology.Role.MEDIATOR)) {
      return new Need(node, Move.Reason.DRAIN);
    }
    boolean isMisplaced =
        host != null
            && cluster.isCopyable(group)
            && (placer.findAuthorityRefusal(group, host) != null
                || (!host.site().isEmpty() && placer.countInSite(group, node, host.site()) > 0));
    return isMisplaced && isHealthy(group) ? new Need(node, Move.Reason.MISPLACEMENT) : null;
  }

  private boolean isHealthy(NodeGroup group) {
    List<Topology.Node> members = cluster.listMembers(group);
    return cluster.countCurrent(members) == members.size();
  }

  private void startMove(Need need) {
    Topology.Node node = need.node();
    NodeGroup group = NodeGroup.of(node);
    if (placer.hasMove(group) || findLastCopy(group) != null) {
      return;
    }
    if (node.role() == Topology.Role.MEDIATOR && need.reason() == Move.Reason.DRAIN) {
      String refusal = cluster.findRetirementRefusal(node);
      if (refusal == null) {
        next.moves.add(new Move(null, node, need.reason(), 0));
      } else {
        problems.add(node.name() + " cannot be retired: " + refusal);
      }
      return;
    }
    List<Host> candidates = placer.listCandidates(group, node);
    if (need.reason() == Move.Reason.MISPLACEMENT
        && placer.findAuthorityRefusal(
                group, requireNonNull(cluster.placement().findHost(node.host())))
            == null) {
      long ownCount = placer.countInSite(group, node, cluster.getSite(node));
      candidates =
          candidates.stream()
              .filter(host -> placer.countInSite(group, node, host.site()) < ownCount)
              .toList();
    } else if (candidates.isEmpty()) {
      problems.add(node.name() + " cannot be replaced: " + placer.describeShortage(group));
    }
    if (need.reason() == Move.Reason.DRAIN
        && !candidates.isEmpty()
        && placer.givesSiteMostOfTheLog(node, candidates.getFirst().site())) {
      problems.add(
          node.name() + " waits for a host in another site than " + candidates.getFirst().site());
      return;
    }
    if (candidates.isEmpty() || !hasFreeCopy()) {
      return;
    }
    // A busy host in the best site is worth the wait, because a copy to another site is repeated.
    long bestCount = placer.countInSite(group, node, candidates.getFirst().site());
    candidates.stream()
        .filter(
            host ->
                placer.countInSite(group, node, host.site()) == bestCount
                    && !placer.isCopyingTo(host))
        .findFirst()
        .ifPresent(host -> placer.addMove(group, node, host, need.reason()));
  }

  /** Gives a new host a mediator, a view replica and a share of the sources, as its roles allow. */
  private void fillHost(Host host) {
    // Shard 0 has the newest ids, which get the most searches.
    Optional<NodeGroup> viewShard =
        cluster.nodes().stream()
            .filter(node -> node.role() == Topology.Role.VIEW)
            .map(NodeGroup::of)
            .min(
                Comparator.<NodeGroup>comparingInt(group -> cluster.listMembers(group).size())
                    .thenComparingInt(NodeGroup::shardIndex));
    List<NodeGroup> groups =
        Stream.concat(Stream.of(new NodeGroup(Topology.Role.MEDIATOR, null, 0)), viewShard.stream())
            .filter(group -> placer.findRefusal(group, host) == null)
            .toList();
    if (groups.isEmpty() || (hasFreeCopy() && groups.stream().noneMatch(placer::hasMove))) {
      groups.forEach(group -> placer.addMove(group, null, host, Move.Reason.REQUEST));
      next.rebalancing |= host.roles().contains(Topology.Role.SOURCE);
      next.updateHost(host.name(), Host::finishJoining);
    }
  }

  private boolean hasFreeCopy() {
    return placer.countCopies() < cluster.placement().repair().maxCopyCount();
  }

  /** Moves one replica of the fullest host that can give one up. */
  private void rebalance() {
    List<Host> origins =
        next.hosts.stream()
            .sorted(Comparator.comparingDouble(host -> -placer.getUtilization(host, 0)))
            .toList();
    for (Host origin : origins) {
      List<Topology.Node> nodes =
          cluster.listNodesOnHost(origin.name()).stream()
              .filter(node -> node.source() != null && cluster.isCopyable(NodeGroup.of(node)))
              .sorted(Comparator.comparingDouble(node -> -placer.getWeight(NodeGroup.of(node))))
              .toList();
      for (Topology.Node node : nodes) {
        Host target = findEmptierHost(node, origin);
        if (target != null) {
          if (hasFreeCopy() && !placer.isCopyingTo(target)) {
            placer.addMove(NodeGroup.of(node), node, target, Move.Reason.REBALANCE);
          }
          return;
        }
      }
    }
    next.rebalancing = !next.moves.isEmpty();
  }

  private @Nullable Host findEmptierHost(Topology.Node node, Host origin) {
    NodeGroup group = NodeGroup.of(node);
    double limit = (1 - MIN_REBALANCE_GAIN) * placer.getUtilization(origin, 0);
    if (placer.hasMove(group)
        || !isHealthy(group)
        || placer.getUtilization(origin, -placer.getWeight(group)) >= limit) {
      return null;
    }
    long ownCount = placer.countInSite(group, node, origin.site());
    return placer.listCandidates(group, node).stream()
        .filter(host -> !host.spare() && placer.countInSite(group, node, host.site()) <= ownCount)
        .filter(host -> placer.getUtilization(host, placer.getWeight(group)) < limit)
        .findFirst()
        .orElse(null);
  }
}

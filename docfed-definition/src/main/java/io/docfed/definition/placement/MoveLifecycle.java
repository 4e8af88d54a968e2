package io.docfed.definition.placement;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.docfed.rpc.Topology;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Advances the running moves.
 *
 * <pre>
 * copying   -> promoting   the learner is current, or the remaining replicas are
 * copying   -> cancelled   its reason has ended, or its learner has failed. The learner is retired
 * promoting -> applied     the definition shows its result. The replaced node is retired
 * promoting -> copying     the promotion's version went to another change
 * retired   -> deletable   enough members are current under a definition without it
 * retired   -> copying     no member of its shard has the data. See {@link MovePlanner}
 * deletable -> forgotten   its agent has deleted it, or its host was removed
 * </pre>
 */
record MoveLifecycle(ClusterState cluster, PlacementState.Builder next) {
  /** Each version of the definition pauses requests briefly, so learners wait to share one. */
  private static final long BATCH_DELAY_MILLIS = 10_000;

  /** A learner on a machine that runs gets at least this long to start. */
  private static final long MIN_LEARNER_TIMEOUT_MILLIS = 60_000;

  void advanceMoves() {
    updateRetiredNodes();
    boolean isBatchDue = isBatchDue();
    List<Move> moves = List.copyOf(next.moves);
    next.moves.clear();
    for (Move move : moves) {
      if (move.getGroup().role() == Topology.Role.COMMIT_LOG) {
        advanceLogMove(move);
      } else if (move.promotionVersion() > cluster.version()) {
        next.moves.add(move);
      } else if (move.isAppliedIn(cluster.nodes())) {
        retire(move.replaced());
      } else if (isObsolete(move)) {
        cancelLearner(move.learner());
      } else {
        next.moves.add(
            move.withPromotionVersion(
                isBatchDue && isPromotable(move) ? cluster.version() + 1 : 0));
      }
    }
  }

  /**
   * The log changes its members by its own protocol, which survives a learner that is deleted while
   * it is being added, as it does any one lost disk. So only a failed learner ends a promotion.
   */
  private void advanceLogMove(Move move) {
    Topology.Node learner = requireNonNull(move.learner());
    boolean isPromoting = move.promotionVersion() != 0;
    Topology.Node deadMember = findDeadMember(move);
    // A joint membership has one node more than three or five.
    if (cluster.nodes().contains(learner)
        && (move.isAppliedIn(cluster.nodes())
            || cluster.listMembers(move.getGroup()).size() % 2 == 1)) {
      // The log may have completed the move as it was before a dead member took it over.
      Stream.concat(next.logMoves.stream(), Stream.of(move))
          .filter(
              started -> learner.equals(started.learner()) && started.isAppliedIn(cluster.nodes()))
          .map(Move::replaced)
          .distinct()
          .forEach(this::retire);
    } else if (deadMember != null && !cluster.nodes().contains(learner) && !hasFailed(learner)) {
      next.moves.add(new Move(learner, deadMember, Move.Reason.REPAIR, move.promotionVersion()));
      next.logMoves.add(next.moves.getLast());
    } else if (!cluster.nodes().contains(learner)
        && (isPromoting
            ? hasFailed(learner) || !cluster.nodes().contains(move.replaced())
            : isObsolete(move))) {
      cancelLearner(move.learner());
    } else {
      next.moves.add(isPromotable(move) ? move.withPromotionVersion(Move.LOG_PROMOTION) : move);
    }
  }

  /**
   * The log gives up no responsive member while another is dead, so the learner must replace that
   * one.
   */
  private Topology.@Nullable Node findDeadMember(Move move) {
    Topology.Node replaced = requireNonNull(move.replaced());
    return cluster.getHealth(replaced).condition() == NodeHealth.Condition.DOWN
        ? null
        : cluster.listPeers(replaced).stream()
            .filter(
                peer ->
                    cluster
                        .getHealth(peer)
                        .hasFailedFor(cluster.placement().repair().timeoutMillis()))
            .findFirst()
            .orElse(null);
  }

  void cancelLearner(Topology.@Nullable Node learner) {
    retire(learner);
    if (learner != null && hasFailed(learner)) {
      next.updateHost(learner.host(), Host::addFailedCopy);
    }
  }

  boolean isPromotable(Move move) {
    Topology.Node learner = move.learner();
    Topology.Node replaced = move.replaced();
    if (replaced != null && !cluster.nodes().contains(replaced)) {
      return false;
    }
    return learner == null
        ? cluster.findRetirementRefusal(requireNonNull(replaced)) == null
        : cluster.getHealth(learner).isCurrent() && !cluster.listMembers(move.getGroup()).isEmpty();
  }

  boolean isObsolete(Move move) {
    Topology.Node learner = move.learner();
    Topology.Node replaced = move.replaced();
    if (learner == null) {
      return !isPromotable(move);
    }
    if (isUnusable(learner) || cluster.listMembers(move.getGroup()).isEmpty()) {
      return true;
    }
    if (replaced == null) {
      return false;
    }
    Host origin = cluster.placement().findHost(replaced.host());
    return !cluster.nodes().contains(replaced)
        || (move.reason() == Move.Reason.REPAIR && cluster.getHealth(replaced).isCurrent())
        || (move.reason() == Move.Reason.DRAIN && (origin == null || !origin.draining()));
  }

  /** A draining host keeps a learner that may have the only copy of its shard's data. */
  boolean isUnusable(Topology.Node learner) {
    Host target = cluster.placement().findHost(learner.host());
    return target == null
        || (target.draining()
            && (learner.role() != Topology.Role.SOURCE || !hasOnlyOutdatedPeers(learner)))
        || hasFailed(learner);
  }

  private boolean hasOnlyOutdatedPeers(Topology.Node learner) {
    List<Topology.Node> peers = cluster.listPeers(learner);
    return !peers.isEmpty() && cluster.countCurrent(peers) == 0;
  }

  /** A blocked learner is not at fault while no member could send it the data. */
  private boolean hasFailed(Topology.Node learner) {
    long timeoutMillis = cluster.placement().repair().timeoutMillis();
    NodeHealth health = cluster.getHealth(learner);
    if (!cluster.getHostHealth(learner.host()).hasFailedFor(timeoutMillis)) {
      timeoutMillis = Math.max(timeoutMillis, MIN_LEARNER_TIMEOUT_MILLIS);
    }
    return health.hasFailedFor(timeoutMillis)
        && (health.condition() == NodeHealth.Condition.DOWN
            || cluster.countCurrent(cluster.listOrigins(learner)) > 0);
  }

  private boolean isBatchDue() {
    List<NodeHealth> learners =
        Lists.transform(cluster.placement().listLearners(), cluster::getHealth);
    return learners.stream().allMatch(NodeHealth::isCurrent)
        || learners.stream().anyMatch(health -> health.currentMillis() >= BATCH_DELAY_MILLIS)
        || next.moves.stream().anyMatch(move -> move.learner() == null);
  }

  void retire(Topology.@Nullable Node node) {
    if (node != null
        && next.retiredNodes.stream().noneMatch(retired -> retired.node().equals(node))) {
      next.retiredNodes.add(new PlacementState.RetiredNode(node, false));
    }
  }

  private void updateRetiredNodes() {
    cluster.reportsByHost().values().stream()
        .flatMap(report -> report.strayNodes().stream())
        .filter(node -> !next.listLearners().contains(node))
        .forEach(this::retire);
    next.retiredNodes.removeIf(this::canBeForgotten);
    next.retiredNodes.replaceAll(
        retired ->
            isRedundant(retired.node())
                ? new PlacementState.RetiredNode(retired.node(), true)
                : retired);
  }

  /** An operator may also have added the node again, through the cluster file. */
  private boolean canBeForgotten(PlacementState.RetiredNode retired) {
    Topology.Node node = retired.node();
    AgentReport report = cluster.reportsByHost().get(node.host());
    return cluster.nodes().contains(node)
        || cluster.placement().findHost(node.host()) == null
        || (retired.deletable() && report != null && report.deletedNames().contains(node.name()));
  }

  /** The successors of a split shard's node are in all the shards that descend from it. */
  private boolean isRedundant(Topology.Node retired) {
    Collection<List<Topology.Node>> successors =
        cluster.nodes().stream()
            .filter(NodeGroup.of(retired)::isInheritedBy)
            .collect(Collectors.groupingBy(NodeGroup::of))
            .values();
    return retired.role() != Topology.Role.SOURCE
        || (cluster.findDivergedNode() == null
            && successors.stream()
                .allMatch(members -> cluster.countCurrent(members) >= Math.min(2, members.size())));
  }
}

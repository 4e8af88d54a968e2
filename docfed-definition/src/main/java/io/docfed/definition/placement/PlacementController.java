package io.docfed.definition.placement;

import static java.util.Objects.requireNonNull;

import io.docfed.rpc.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides the next step from one observation, without I/O, a clock or a state of its own. Each step
 * is a compare-and-set, so several controllers with outdated observations endanger nothing.
 */
public final class PlacementController {
  /**
   * What to do.
   *
   * @param placement to store, unless it is the observed one
   * @param promotion to commit, or null. Its moves are marked in the observed placement
   * @param problems what the cluster needs, and cannot get now
   */
  public record Decision(
      PlacementState placement, @Nullable Promotion promotion, List<String> problems) {}

  /**
   * The next version of the definition.
   *
   * @param nodes without the commit log's
   * @param reshard the one that it applies, or null
   * @param voterNames the source nodes that must confirm that they hold every import
   */
  public record Promotion(
      List<Topology.Node> nodes,
      @Nullable Reshard reshard,
      List<String> steps,
      List<String> voterNames) {}

  private PlacementController() {}

  public static Decision decide(ClusterState cluster, PortAssigner ports) {
    PlacementState.Builder next = cluster.placement().toBuilder();
    MoveLifecycle lifecycle = new MoveLifecycle(cluster, next);
    ReshardLifecycle reshards = new ReshardLifecycle(lifecycle);
    Promotion promotion = findPromotion(cluster, lifecycle);
    if (promotion == null) {
      promotion = reshards.findPromotion();
    }
    lifecycle.advanceMoves();
    reshards.advanceReshards();
    List<String> problems = new ArrayList<>(new MovePlanner(cluster, next, ports).startMoves());
    problems.addAll(new RolloutPlanner(cluster, next).advanceRollout());
    return new Decision(next.build(), promotion, problems);
  }

  /** A version without a change ends a promotion that can no longer succeed. */
  private static @Nullable Promotion findPromotion(ClusterState cluster, MoveLifecycle lifecycle) {
    List<Topology.Node> nodes = new ArrayList<>(cluster.nodes());
    nodes.removeIf(node -> node.role() == Topology.Role.COMMIT_LOG);
    List<String> steps = new ArrayList<>();
    List<String> voterNames = new ArrayList<>();
    for (Move move : cluster.placement().moves()) {
      if (move.promotionVersion() != cluster.version() + 1) {
        continue;
      }
      if (lifecycle.isObsolete(move)) {
        steps.add("cancel: " + move.describe());
      } else if (lifecycle.isPromotable(move)) {
        Stream.ofNullable(move.replaced()).forEach(nodes::remove);
        Stream.ofNullable(move.learner()).forEach(nodes::add);
        steps.add(move.describe());
        listVoters(cluster, move).forEach(voter -> voterNames.add(voter.name()));
      }
    }
    return steps.isEmpty() ? null : new Promotion(nodes, null, steps, voterNames);
  }

  private static List<Topology.Node> listVoters(ClusterState cluster, Move move) {
    if (move.getGroup().role() != Topology.Role.SOURCE) {
      return List.of();
    }
    Topology.Node learner = move.learner();
    return learner != null
        ? List.of(learner)
        : cluster.listPeers(requireNonNull(move.replaced())).stream()
            .filter(peer -> cluster.getHealth(peer).isCurrent())
            .toList();
  }
}

package io.docfed.definition.placement;

import com.google.common.collect.Lists;
import io.docfed.rpc.Topology;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Advances the running reshards through the states of a {@link MoveLifecycle move}, with all their
 * learners at once.
 */
record ReshardLifecycle(MoveLifecycle moves) {
  void advanceReshards() {
    ClusterState cluster = moves.cluster();
    List<Reshard> running = moves.next().reshards;
    List<Reshard> reshards = List.copyOf(running);
    running.clear();
    for (Reshard reshard : reshards) {
      if (reshard.promotionVersion() > cluster.version()) {
        running.add(reshard);
      } else if (reshard.isAppliedIn(cluster.nodes())) {
        reshard.replaced().forEach(moves::retire);
      } else if (isObsolete(reshard)) {
        reshard.learners().forEach(moves::cancelLearner);
      } else if (isPromotable(reshard)) {
        NodeGroup parent = reshard.findParent();
        running.add(
            reshard.withPromotion(
                cluster.version() + 1, parent == null ? List.of() : cluster.listMembers(parent)));
      } else {
        running.add(reshard.withPromotion(0, List.of()));
      }
    }
  }

  /**
   * Returns the next version if a reshard is marked with it and decided. It has no other change.
   */
  PlacementController.@Nullable Promotion findPromotion() {
    ClusterState cluster = moves.cluster();
    List<Topology.Node> nodes = new ArrayList<>(cluster.nodes());
    nodes.removeIf(node -> node.role() == Topology.Role.COMMIT_LOG);
    for (Reshard reshard : cluster.placement().reshards()) {
      if (reshard.promotionVersion() != cluster.version() + 1) {
        continue;
      }
      if (isObsolete(reshard)) {
        return new PlacementController.Promotion(
            nodes, null, List.of("cancel: " + reshard.describe()), List.of());
      }
      if (isPromotable(reshard)) {
        nodes.removeAll(reshard.replaced());
        nodes.addAll(reshard.learners());
        return new PlacementController.Promotion(
            nodes,
            reshard,
            List.of(reshard.describe()),
            Lists.transform(reshard.learners(), Topology.Node::name));
      }
    }
    return null;
  }

  private boolean isPromotable(Reshard reshard) {
    return moves.cluster().countCurrent(reshard.learners()) == reshard.learners().size();
  }

  private boolean isObsolete(Reshard reshard) {
    SourceState source = moves.cluster().sourcesByName().get(reshard.source());
    return source == null
        || !source.ranges().equals(reshard.baseRanges())
        || reshard.learners().stream().anyMatch(moves::isUnusable)
        || (reshard.findParent() == null
            && source.largestId() != null
            && source.largestId() >= reshard.ranges().getLast().startId());
  }
}

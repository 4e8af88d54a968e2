package io.docfed.definition.placement;

import com.google.common.collect.Iterables;
import io.docfed.rpc.Topology;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Restarts the nodes of one host at a time, each while the rest of its group is current. It stops
 * at a node that does not come back. Then it raises the feature level to what all nodes support.
 */
record RolloutPlanner(ClusterState cluster, PlacementState.Builder next) {
  /** How long mediators warm a restarted replica before it takes its peer's calls. */
  private static final long WARM_UP_MILLIS = 10_000;

  /** Returns what the rollout waits for. */
  List<String> advanceRollout() {
    PlacementState.Rollout rollout = next.rollout;
    if (!rollout.running()) {
      raiseFeatureLevel();
      return List.of();
    }
    for (Topology.Node node : cluster.nodes()) {
      if (rollout.restartingNames().contains(node.name())
          && (cluster.isOutdated(node) || !cluster.getHealth(node).isCurrent())) {
        return List.of(
            "the rollout waits for the restart of "
                + node.name()
                + ": "
                + cluster.getHealth(node).detail());
      }
    }
    List<String> blockers = new ArrayList<>();
    List<String> names = List.of();
    for (Host host : next.hosts) {
      names = selectNodes(host, blockers);
      if (!names.isEmpty()) {
        break;
      }
    }
    next.rollout =
        new PlacementState.Rollout(
            rollout.number(),
            !names.isEmpty() || !blockers.isEmpty(),
            names,
            rollout.featureLevel());
    return names.isEmpty() ? blockers : List.of();
  }

  private List<String> selectNodes(Host host, List<String> blockers) {
    AgentReport report = cluster.reportsByHost().get(host.name());
    List<Topology.Node> nodes = cluster.listNodesOnHost(host.name());
    if (report == null ? !nodes.isEmpty() : report.rolloutNumber() < next.rollout.number()) {
      blockers.add("the rollout waits for the agent of " + host.name());
      return List.of();
    }
    Set<NodeGroup> groups = new HashSet<>();
    List<String> names = new ArrayList<>();
    for (Topology.Node node : Iterables.concat(nodes, cluster.placement().listLearners())) {
      if (!node.host().equals(host.name()) || !cluster.isOutdated(node)) {
        continue;
      }
      Topology.Node unready = findUnreadyPeer(node);
      if (unready != null) {
        blockers.add(
            "the rollout waits for " + unready.name() + " before it restarts " + node.name());
      } else if (groups.add(NodeGroup.of(node))) {
        names.add(node.name());
      }
    }
    // Clients use a mediator as soon as it listens, so it must not share the cores with other
    // starts.
    List<String> others =
        names.stream()
            .filter(
                name ->
                    nodes.stream()
                        .noneMatch(
                            node ->
                                node.name().equals(name) && node.role() == Topology.Role.MEDIATOR))
            .toList();
    return others.isEmpty() ? names : others;
  }

  /** A node that does not serve anyway can be restarted at any time. */
  private Topology.@Nullable Node findUnreadyPeer(Topology.Node node) {
    if (!cluster.nodes().contains(node)
        || cluster.getHealth(node).condition() == NodeHealth.Condition.DOWN) {
      return null;
    }
    return cluster.listPeers(node).stream()
        .filter(peer -> cluster.getHealth(peer).currentMillis() < WARM_UP_MILLIS)
        .findFirst()
        .orElse(null);
  }

  /** A machine that does not answer may still run the previous release. */
  private void raiseFeatureLevel() {
    int level = Integer.MAX_VALUE;
    for (Host host : next.hosts) {
      AgentReport report = cluster.reportsByHost().get(host.name());
      level = Math.min(level, report == null ? 0 : report.featureLevel());
    }
    for (Topology.Node node :
        Iterables.concat(cluster.nodes(), cluster.placement().listLearners())) {
      AgentReport.LocalNode local = cluster.findLocalNode(node);
      level = Math.min(level, local == null ? 0 : local.featureLevel());
    }
    if (level > next.rollout.featureLevel()) {
      next.rollout = new PlacementState.Rollout(next.rollout.number(), false, List.of(), level);
    }
  }
}

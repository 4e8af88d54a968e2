package io.docfed.cli.cluster;

import io.docfed.cli.io.Progress;
import io.docfed.cli.node.NodeConfig;
import io.docfed.model.Deadline;
import io.docfed.rpc.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Restarts nodes one at a time, each once the rest of its group is ready. */
final class RollingRestart {
  /** How long mediators warm a restarted source replica before it takes its peer's calls. */
  private static final Duration REPLICA_WARM_UP_TIME = Duration.ofSeconds(10);

  private RollingRestart() {}

  /** Mediators come last, so that they warm up on nodes that keep running. */
  static void restartNodes(LocalCluster cluster, List<NodeConfig> nodes)
      throws IOException, InterruptedException {
    cluster.getProcesses().checkNotSupervised(nodes);
    Map<NodeConfig, Deadline> warmUpEnds = new HashMap<>();
    // A mediator that is not ready may need its own restart to become so.
    List<NodeConfig> unreadyMediators = listUnreadyMediators(cluster, nodes);
    // Taking the first replica of every shard before any second one overlaps their warm-ups.
    Comparator<NodeConfig> order =
        Comparator.<NodeConfig, Boolean>comparing(node -> node.getRole() == Topology.Role.MEDIATOR)
            .thenComparing(node -> node.getRole() == Topology.Role.VIEW)
            .thenComparing(node -> !unreadyMediators.contains(node))
            .thenComparingInt(node -> cluster.getConfig().listGroup(node).indexOf(node));
    for (NodeConfig node : nodes.stream().sorted(order).toList()) {
      Progress progress = new Progress("Restarting " + node.getName());
      List<NodeConfig> peers =
          cluster.getConfig().listGroup(node).stream().filter(peer -> !peer.equals(node)).toList();
      for (NodeConfig peer : peers) {
        Deadline warmUpEnd = warmUpEnds.get(peer);
        if (warmUpEnd != null && !warmUpEnd.isExpired()) {
          progress.update("waiting for " + peer.getName() + " to warm up");
          Thread.sleep(Duration.ofNanos(warmUpEnd.getRemainingNanos()));
        }
      }
      if (!unreadyMediators.contains(node)) {
        cluster.waitUntilReady(peers, progress);
      }
      cluster.getProcesses().stopNodes(List.of(node));
      cluster.getProcesses().startNodes(List.of(node), false);
      cluster.waitUntilReady(List.of(node), progress);
      if (node.getRole() == Topology.Role.SOURCE) {
        warmUpEnds.put(node, Deadline.after(REPLICA_WARM_UP_TIME));
      }
      progress.finish("ready");
    }
  }

  private static List<NodeConfig> listUnreadyMediators(LocalCluster cluster, List<NodeConfig> nodes)
      throws InterruptedException {
    List<NodeConfig> mediators =
        nodes.stream().filter(node -> node.getRole() == Topology.Role.MEDIATOR).toList();
    return cluster.fetchStatuses(mediators).stream()
        .filter(status -> !status.isReady())
        .map(NodeStatus::node)
        .toList();
  }
}

package io.docfed.cli.cluster;

import io.docfed.cli.node.NodeConfig;
import io.docfed.cli.node.PlacementFile;
import io.docfed.model.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Watches new processes through their startup, in which a wrong setting ends them. It does not wait
 * for readiness, which can depend on nodes that are down.
 */
final class NodeStartWatch {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** A node opens its store after its port, and may exit then. */
  private static final Duration TIME_AFTER_FIRST_ANSWER = Duration.ofSeconds(3);

  private NodeStartWatch() {}

  /** Throws, with the end of its log, if one of the nodes exits. */
  static void awaitStartup(LocalCluster cluster, List<NodeConfig> nodes)
      throws IOException, InterruptedException {
    Deadline deadline = Deadline.after(TIMEOUT);
    Map<NodeConfig, Deadline> deadlinesByNode = new HashMap<>();
    List<NodeConfig> starting = new ArrayList<>(nodes);
    while (!starting.isEmpty() && !deadline.isExpired()) {
      Thread.sleep(POLL_INTERVAL);
      for (NodeStatus status : cluster.fetchStatuses(starting)) {
        NodeConfig node = status.node();
        // The agent stops the nodes that were replaced while this machine was down.
        boolean isRetired =
            PlacementFile.read(cluster.getDirectory().path()).removed().contains(node.node());
        if (status.pid() == null && !isRetired) {
          throw cluster.getProcesses().createExitError(node.getName());
        }
        if (isRetired
            || status.isReady()
            || (status.code() != null
                && deadlinesByNode
                    .computeIfAbsent(node, _ -> Deadline.after(TIME_AFTER_FIRST_ANSWER))
                    .isExpired())) {
          starting.remove(node);
        }
      }
    }
  }
}

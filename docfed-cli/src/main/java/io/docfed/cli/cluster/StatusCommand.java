package io.docfed.cli.cluster;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.cli.io.MediatorClient;
import io.docfed.cli.io.Progress;
import io.docfed.cli.node.NodeConfig;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code docfed cluster status}. */
@Command(name = "status", description = "Show the state of each node.")
final class StatusCommand implements Callable<Integer> {
  @Mixin private DataDirectoryOption dataDirectory = new DataDirectoryOption();

  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  @Option(names = "--wait", description = "First wait until all nodes are ready.")
  private boolean shouldWait;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (LocalCluster cluster = LocalCluster.openAsWritten(dataDirectory.getPath())) {
      if (shouldWait) {
        cluster.waitUntilReady(cluster.getConfig().nodes(), new Progress("Waiting"));
      }
      List<NodeStatus> statuses = cluster.fetchStatuses(cluster.getConfig().nodes());
      System.out.println(
          json ? formatJson(cluster.getDirectory(), statuses) : formatTable(statuses));
    }
    return 0;
  }

  private static String formatJson(ClusterDirectory directory, List<NodeStatus> statuses) {
    ObjectNode root = MediatorClient.createObject();
    ArrayNode entries = root.putArray("nodes");
    for (NodeStatus status : statuses) {
      NodeConfig node = status.node();
      entries
          .addObject()
          .put("name", node.getName())
          .put("role", node.getRoleName())
          .put("source", node.node().source())
          .put("pid", status.pid())
          .put("address", Objects.requireNonNullElse(node.http(), node.getAddress()).toString())
          .put("data_dir", directory.getNodeDirectory(node.getName()).toString())
          .put("state", status.state())
          .put("detail", status.detail());
    }
    return root.toPrettyString();
  }

  private static String formatTable(List<NodeStatus> statuses) {
    String format = "%-20s %-11s %-22s %-8s %s";
    return statuses.stream()
        .map(
            status ->
                format.formatted(
                    status.node().getName(),
                    status.node().getRoleName(),
                    Objects.requireNonNullElse(status.node().http(), status.node().getAddress()),
                    Objects.toString(status.pid(), "-"),
                    status.state() + (status.detail() == null ? "" : " (" + status.detail() + ")")))
        .collect(
            Collectors.joining(
                "\n", format.formatted("NAME", "ROLE", "ADDRESS", "PID", "STATE") + "\n", ""));
  }
}

package io.docfed.cli.cluster;

import io.docfed.cli.io.Progress;
import io.docfed.cli.node.NodeConfig;
import io.docfed.cli.placement.DrainCommand;
import io.docfed.cli.placement.HostsCommand;
import io.docfed.cli.placement.JoinCommand;
import io.docfed.cli.placement.RebalanceCommand;
import io.docfed.cli.placement.RenewCertificatesCommand;
import io.docfed.cli.placement.RepairCommand;
import io.docfed.cli.placement.ReplicaCommand;
import io.docfed.cli.placement.SplitCommand;
import io.docfed.cli.placement.UpgradeCommand;
import io.docfed.cli.plan.PlanCommand;
import io.docfed.rpc.Topology;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code docfed cluster}, with its short subcommands. */
@Command(
    name = "cluster",
    description = "Start, inspect, change and stop a cluster.",
    subcommands = {
      UpCommand.class,
      ApplyCommand.class,
      ScaleCommand.class,
      VersionsCommand.class,
      StatusCommand.class,
      HostsCommand.class,
      JoinCommand.class,
      ReplicaCommand.class,
      DrainCommand.class,
      RebalanceCommand.class,
      SplitCommand.class,
      RepairCommand.class,
      UpgradeCommand.class,
      RenewCertificatesCommand.class,
      ProfileCommand.class,
      PlanCommand.class
    })
public final class ClusterCommand {
  @Command(
      name = "start",
      description =
          "Start stopped nodes, and return once their processes run. Fails if one exits at its start.")
  void startNodes(
      @Mixin DataDirectoryOption dataDirectory,
      @Option(
              names = "--unless-stopped",
              description = "Omit the nodes that `cluster stop` has stopped, and do not wait.")
          boolean omitsStoppedNodes,
      @Parameters(paramLabel = "NODE", description = "Default: every node of this machine.")
          @Nullable List<String> names)
      throws IOException, InterruptedException {
    if (omitsStoppedNodes) {
      try (LocalCluster cluster = LocalCluster.openAsWritten(dataDirectory.getPath())) {
        for (NodeConfig node : selectNodes(cluster, names)) {
          if (cluster.getProcesses().tryRestart(node)) {
            System.out.println(node.getName() + " started");
          }
        }
      }
      return;
    }
    try (LocalCluster cluster = LocalCluster.open(dataDirectory.getPath())) {
      List<NodeConfig> nodes = selectNodes(cluster, names);
      if (nodes.stream().anyMatch(node -> node.getRole() == Topology.Role.COMMIT_LOG)) {
        cluster.startOutgoingLogNodes();
      }
      List<NodeConfig> started = cluster.startNodes(nodes);
      nodes.forEach(
          node ->
              System.out.println(
                  node.getName() + (started.contains(node) ? " started" : " is already running")));
    }
  }

  @Command(name = "stop", description = "Drain and stop some nodes.")
  void stopNodes(
      @Mixin DataDirectoryOption dataDirectory,
      @Parameters(paramLabel = "NODE", arity = "1..*") List<String> names)
      throws IOException, InterruptedException {
    try (LocalCluster cluster = LocalCluster.openAsWritten(dataDirectory.getPath())) {
      List<NodeConfig> nodes = selectNodes(cluster, names);
      cluster.getProcesses().markStopped(nodes);
      cluster.getProcesses().stopNodes(nodes);
      cluster.getProcesses().checkNotSupervised(nodes);
    }
  }

  @Command(
      name = "restart",
      description = "Restart nodes one at a time, each once the rest of its group is ready.")
  void restartNodes(
      @Mixin DataDirectoryOption dataDirectory,
      @Parameters(paramLabel = "NODE", description = "Default: every node of this machine.")
          @Nullable List<String> names)
      throws IOException, InterruptedException {
    try (LocalCluster cluster = LocalCluster.open(dataDirectory.getPath())) {
      RollingRestart.restartNodes(cluster, selectNodes(cluster, names));
    }
  }

  @Command(
      name = "warm-up",
      description = "Wait until all views are built, then have every mediator compile its code.")
  void warmUpMediators(@Mixin DataDirectoryOption dataDirectory)
      throws IOException, InterruptedException {
    try (LocalCluster cluster = LocalCluster.openActive(dataDirectory.getPath())) {
      new ClusterViews(cluster).awaitOrWarn();
      ClusterWarmUp.warmUpMediators(cluster);
    }
  }

  @Command(name = "down", description = "Stop all nodes of this machine. Their data stays.")
  void stopCluster(@Mixin DataDirectoryOption dataDirectory)
      throws IOException, InterruptedException {
    try (LocalCluster cluster = LocalCluster.openAsWritten(dataDirectory.getPath())) {
      Progress progress = new Progress("Stopping");
      cluster.stopAllNodes();
      cluster.getProcesses().checkNotSupervised(cluster.getLocalNodes());
      progress.finish(cluster.getLocalNodes().size() + " nodes down");
    }
  }

  private static List<NodeConfig> selectNodes(LocalCluster cluster, @Nullable List<String> names)
      throws IOException {
    List<NodeConfig> all = cluster.listLocalNodesAndAgent();
    return names == null
        ? all
        : names.stream()
            .map(
                name ->
                    all.stream()
                        .filter(node -> node.getName().equals(name))
                        .findFirst()
                        .orElseGet(() -> cluster.getLocalNode(name)))
            .toList();
  }
}

package io.docfed.cli.cluster;

import com.google.common.collect.Lists;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.io.Progress;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.NodeConfig;
import io.docfed.definition.ClusterDefinition;
import io.docfed.rpc.Topology;
import io.docfed.view.node.ViewLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code docfed cluster scale}. */
@Command(
    name = "scale",
    description =
        "Start or retire nodes of a running cluster on one machine, and return once the new ones are current.")
final class ScaleCommand implements Callable<Integer> {
  @Mixin private DataDirectoryOption dataDirectory = new DataDirectoryOption();

  @Option(names = "--mediators", paramLabel = "M", description = "The number of mediators.")
  private @Nullable Integer mediatorCount;

  @Option(
      names = "--replicas",
      paramLabel = "R",
      description = "Copies of each embedded source and live mirror.")
  private @Nullable Integer replicaCount;

  @Option(
      names = "--view-nodes",
      paramLabel = "V",
      description = "Nodes for the materialized views. 0 keeps them in each mediator.")
  private @Nullable Integer viewNodeCount;

  @Option(
      names = "--view-replicas",
      paramLabel = "R",
      description =
          "Copies of each id range among the view nodes. Default: as before, or 1 if that does not divide V.")
  private @Nullable Integer viewReplicaCount;

  @Option(names = "--log-nodes", paramLabel = "3|5", description = "The members of the commit log.")
  private @Nullable Integer logNodeCount;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (Stream.of(mediatorCount, replicaCount, viewNodeCount, viewReplicaCount, logNodeCount)
        .allMatch(Objects::isNull)) {
      throw new CommandException("nothing to scale: pass a count, such as --replicas 2");
    }
    ClusterDirectory directory = ClusterDirectory.open(dataDirectory.getPath());
    if (Files.exists(directory.getHostFile())) {
      throw new CommandException(
          directory.path()
              + " belongs to a cluster of several machines; use `docfed cluster join`, `replica` and `drain`");
    }
    if (directory.isFederationEdited()) {
      throw new CommandException(
          directory.getFederationFile()
              + " has an edit that is not applied; run `docfed cluster apply` first");
    }
    if (logNodeCount != null) {
      LocalLayout.checkLogNodeCount(logNodeCount);
      new LogMemberChange(directory).scaleTo(logNodeCount);
    }
    ClusterConfig previous = directory.loadWrittenConfig();
    try (DefinitionUpdate update = new DefinitionUpdate(directory, directory.getFederationFile())) {
      ClusterDefinition active = update.getChange().getActive();
      DefinitionUpdate.Target target = update.createTarget(active, createLayout(previous));
      if (!target.plan().steps().isEmpty()) {
        DefinitionUpdate.printPlan(target.plan(), System.out);
      }
      update.apply(target, false);
      awaitAddedNodes(directory, active, previous);
    }
    return 0;
  }

  private LocalLayout createLayout(ClusterConfig previous) {
    int shardCount = ViewLayout.countShards(previous.getTopology());
    boolean changesViewReplicas =
        viewNodeCount != null
            && shardCount > 0
            && viewNodeCount % (previous.getNodes(Topology.Role.VIEW).size() / shardCount) != 0;
    return new LocalLayout(
        LocalLayout.choosePort(null, previous),
        mediatorCount,
        replicaCount,
        null,
        null,
        viewNodeCount,
        viewReplicaCount == null && changesViewReplicas ? Integer.valueOf(1) : viewReplicaCount,
        null);
  }

  /** Also completes an earlier command that was interrupted after its activation. */
  private static void awaitAddedNodes(
      ClusterDirectory directory, ClusterDefinition before, ClusterConfig previous)
      throws IOException, InterruptedException {
    try (LocalCluster cluster = LocalCluster.open(directory.path())) {
      List<NodeConfig> awaited =
          cluster.getLocalNodes().stream()
              .filter(node -> node.getRole() != Topology.Role.COMMIT_LOG)
              .filter(
                  node ->
                      before.findNode(node.getName()) == null
                          || cluster.getProcesses().findProcess(node.getName()).isPresent())
              .toList();
      Progress progress = new Progress("Scaling");
      cluster.waitUntilReady(awaited, progress);
      progress.finish(cluster.getLocalNodes().size() + " nodes");
      new ClusterViews(cluster).awaitOrWarn();
      deleteRetiredNodes(cluster, previous);
    }
  }

  /** A replica's files go only after every replica that remains has been seen ready. */
  private static void deleteRetiredNodes(LocalCluster cluster, ClusterConfig previous)
      throws IOException, InterruptedException {
    List<String> names = Lists.transform(cluster.getLocalNodes(), NodeConfig::getName);
    for (NodeConfig node : previous.nodes()) {
      if (node.getRole() != Topology.Role.COMMIT_LOG
          && !names.contains(node.getName())
          && cluster.getProcesses().findAnyProcess(node.getName()).isEmpty()
          && cluster.fetchStatuses(cluster.getConfig().listGroup(node)).stream()
              .allMatch(NodeStatus::isReady)) {
        cluster.getProcesses().deleteNode(node.getName());
      }
    }
  }
}

package io.docfed.cli.cluster;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.cli.io.Progress;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.NodeConfig;
import io.docfed.cli.node.PlacementFile;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.commitlog.client.LogMembers;
import io.docfed.commitlog.protocol.Membership;
import io.docfed.definition.placement.Move;
import io.docfed.definition.placement.PlacementLog;
import io.docfed.definition.placement.PlacementState;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.rpc.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Changes the members of the running commit log, together with this machine's cluster file and
 * processes. The file has every member at all times, so that a restart of the cluster can recover.
 */
record LogMemberChange(ClusterDirectory directory) {
  /** An added member copies the whole archive. */
  private static final Duration CHANGE_TIMEOUT = Duration.ofHours(12);

  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(30);

  /** Makes the cluster file's commit-log nodes the members. Returns false if they already are. */
  @CanIgnoreReturnValue
  boolean applyClusterFile(boolean isDryRun) throws IOException, InterruptedException {
    try (LocalCluster cluster = LocalCluster.openAsWritten(directory)) {
      boolean hasChanged = changeMembers(cluster, selectTarget(cluster), isDryRun);
      if (hasChanged && !isDryRun) {
        directory.tryRefreshPlacement();
      }
      return hasChanged;
    }
  }

  /**
   * The configuration has every member that the controller has placed. A file that lists fewer
   * members, by their own names or by their predecessors', removes the others.
   */
  private List<NodeConfig> selectTarget(LocalCluster cluster) throws IOException {
    List<NodeConfig> configured = cluster.getConfig().getNodes(Topology.Role.COMMIT_LOG);
    List<NodeConfig> listed =
        ClusterConfig.readListedNodes(directory.getClusterFile()).stream()
            .filter(node -> node.getRole() == Topology.Role.COMMIT_LOG)
            .toList();
    if (listed.size() >= configured.size()) {
      return configured;
    }
    PlacementState placement;
    try (CommitLog log =
        CommitLogs.connectWithoutFederation(
            cluster.getConfig().getTopology(), cluster.getConnection().getTransport())) {
      placement = new PlacementLog(log).findState(Deadline.after(ATTEMPT_TIMEOUT));
    }
    List<Move> moves = placement == null ? List.of() : placement.logMoves();
    Set<String> configuredNames = Set.copyOf(Lists.transform(configured, NodeConfig::getName));
    List<String> keptNames =
        listed.stream()
            .map(node -> PlacementFile.findLogSuccessor(node.getName(), moves, configuredNames))
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    return keptNames.size() == listed.size()
        ? configured.stream().filter(node -> keptNames.contains(node.getName())).toList()
        : configured;
  }

  /** Adds or removes members of a cluster on one machine. Those that are down are removed first. */
  void scaleTo(int memberCount) throws IOException, InterruptedException {
    List<NodeConfig> current;
    List<NodeConfig> target;
    try (LocalCluster cluster = LocalCluster.openAsWritten(directory)) {
      current = cluster.getConfig().getNodes(Topology.Role.COMMIT_LOG);
      if (memberCount >= current.size()) {
        target =
            LocalLayout.keepNodes(cluster.getConfig())
                .withLogNodeCount(memberCount)
                .createLogNodes(cluster.getConfig());
        LocalCluster.checkPortsAreFree(target.subList(current.size(), target.size()));
      } else {
        target =
            cluster.fetchStatuses(current).stream()
                .sorted(Comparator.comparing(status -> !status.isReady()))
                .limit(memberCount)
                .map(NodeStatus::node)
                .sorted(Comparator.comparing(current::indexOf))
                .toList();
        changeMembers(cluster, target, false);
      }
      directory.writeLogNodes(cluster.getConfig(), target);
    }
    applyClusterFile(false);
  }

  @CanIgnoreReturnValue
  private boolean changeMembers(LocalCluster cluster, List<NodeConfig> target, boolean isDryRun)
      throws IOException, InterruptedException {
    List<Topology.Node> targetNodes = Lists.transform(target, NodeConfig::node);
    try (LogMembers members =
        LogMembers.connect(
            cluster.getConfig().getTopology(), cluster.getConnection().getTransport())) {
      Membership current = members.readMembers(Deadline.createUnlimited()).membership();
      Set<String> targetNames = Set.copyOf(Lists.transform(target, NodeConfig::getName));
      if (current.equals(Membership.of(targetNames))) {
        return false;
      }
      List<NodeConfig> added =
          target.stream().filter(node -> !current.voters().contains(node.getName())).toList();
      Set<String> removedNames = Sets.difference(current.listNames(), targetNames);
      System.out.println("Plan for the commit log:");
      added.forEach(
          node ->
              System.out.println("  add member " + node.getName() + " at " + node.getAddress()));
      removedNames.forEach(name -> System.out.println("  remove member " + name));
      if (isDryRun) {
        return true;
      }
      NodeProcesses processes = cluster.getProcesses();
      List<NodeConfig> started =
          processes.startNodes(
              added.stream().filter(cluster.getLocalNodes()::contains).toList(), false);
      Progress progress = new Progress("Changing the commit log's members");
      Deadline deadline = Deadline.after(CHANGE_TIMEOUT);
      while (!tryChangeMembers(members, targetNodes, deadline, progress)) {
        processes.checkRunning(started);
      }
      cluster.waitUntilReady(added, progress);
      processes.stopProcesses(removedNames);
      for (String name : removedNames) {
        if (processes.findAnyProcess(name).isEmpty()) {
          processes.deleteNode(name);
        }
      }
      progress.finish(target.size() + " members");
      return true;
    }
  }

  /** The leader goes on with a change whose caller has timed out. */
  private static boolean tryChangeMembers(
      LogMembers members, List<Topology.Node> target, Deadline deadline, Progress progress) {
    try {
      members.changeMembers(target, Deadline.after(ATTEMPT_TIMEOUT));
      return true;
    } catch (DocfedException e) {
      if (e.getCode() != ErrorCode.TIMEOUT || deadline.isExpired()) {
        throw e;
      }
      progress.update(String.valueOf(e.getMessage()));
      return false;
    }
  }
}

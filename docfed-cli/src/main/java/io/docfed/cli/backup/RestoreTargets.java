package io.docfed.cli.backup;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.cli.cluster.ClusterDirectory;
import io.docfed.cli.cluster.LocalCluster;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.io.Progress;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.NodeConfig;
import io.docfed.cli.node.NodeDirectory;
import io.docfed.cli.node.PlacementFile;
import io.docfed.commitlog.raft.CommitLogBackup;
import io.docfed.model.catalog.Shard;
import io.docfed.rpc.Topology;
import io.docfed.server.auth.Accounts;
import io.docfed.source.node.SourceNode;
import io.docfed.storage.DurableFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The locked directories of stopped nodes. Each directory that is filled is marked until all are,
 * so that no node starts from a part of a restore, and the command can be repeated.
 */
final class RestoreTargets implements AutoCloseable {
  static final int THREAD_COUNT = 4;
  private static final int CONNECT_TIMEOUT_MILLIS = 2000;

  private final LocalCluster cluster;
  private final Map<NodeConfig, NodeDirectory> directories = new LinkedHashMap<>();

  RestoreTargets(LocalCluster cluster, List<NodeConfig> nodes) throws IOException {
    this.cluster = cluster;
    cluster.getDirectory().checkRestoreTargets(Lists.transform(nodes, NodeConfig::getName));
    try {
      for (NodeConfig node : nodes) {
        Path path = cluster.getDirectory().getNodeDirectory(node.getName());
        directories.put(node, NodeDirectory.open(path, cluster.getConfig(), node));
      }
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Returns this machine's commit-log nodes and nodes of amendable sources. */
  static List<NodeConfig> listLocalNodes(LocalCluster cluster) {
    return cluster.getLocalNodes().stream()
        .filter(
            node ->
                node.getRole() == Topology.Role.COMMIT_LOG
                    || isAmendableSource(cluster.getConfig(), node))
        .toList();
  }

  static boolean isAmendableSource(ClusterConfig config, NodeConfig node) {
    return node.getRole() == Topology.Role.SOURCE && !getShard(config, node).source().readOnly();
  }

  static Shard getShard(ClusterConfig config, NodeConfig node) {
    return SourceNode.getShard(config.federation(), node.node());
  }

  /**
   * A running node would keep the attached rows from before the restore, and an agent would start
   * nodes during it.
   */
  static void checkClusterIsStopped(
      ClusterDirectory directory, ClusterConfig config, String commandName) throws IOException {
    for (NodeConfig member :
        Iterables.concat(
            directory.addAuxiliaryNodes(config).nodes(), directory.listAgents(config))) {
      if (isListening(member.node())) {
        throw new CommandException(
            "%s is running; %s needs the whole cluster stopped, also on %s"
                .formatted(member.getName(), commandName, member.node().host()));
      }
    }
  }

  /**
   * The restored log has the shards and the replicas as they were at its end, so those are to be
   * filled.
   */
  static void restorePlacement(
      ClusterDirectory directory, PlacementFile placement, String commandName) throws IOException {
    if (!placement.equals(PlacementFile.read(directory.path()))) {
      checkClusterIsStopped(directory, directory.loadConfig(), commandName);
      placement.write(directory.path());
    }
  }

  /** Unlike a status request, this also finds a node that is paused or waits for the commit log. */
  private static boolean isListening(Topology.Node node) {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(node.host(), node.port()), CONNECT_TIMEOUT_MILLIS);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  NodeDirectory getDirectory(NodeConfig node) {
    return Objects.requireNonNull(directories.get(node));
  }

  List<NodeConfig> listNodes(Topology.Role role) {
    return directories.keySet().stream().filter(node -> node.getRole() == role).toList();
  }

  /** Returns a path on the nodes' disk, for temporary files. */
  Path getScratchDirectory() {
    return directories.values().stream()
        .findFirst()
        .map(NodeDirectory::getScratchDirectory)
        .orElse(cluster.getDirectory().getRunDirectory().resolve("scratch"));
  }

  /** Throws if a commit-log node has run in its directory, or another restore has completed. */
  void checkLogDirectories() throws IOException {
    List<NodeDirectory> logDirectories =
        Lists.transform(listNodes(Topology.Role.COMMIT_LOG), this::getDirectory);
    boolean isRepeated =
        logDirectories.stream()
            .anyMatch(
                directory ->
                    directory.isRestoring()
                        || CommitLogBackup.isPartlyRestored(directory.getDataDirectory()));
    for (NodeDirectory directory : logDirectories) {
      Path path = directory.getDataDirectory();
      if (Files.exists(path)
          && !MoreFiles.listFiles(path).isEmpty()
          && !(isRepeated && CommitLogBackup.hasNeverStarted(path))) {
        throw new CommandException(
            path
                + " holds a commit log, which may have newer commits than the backup; move it away to discard them");
      }
    }
  }

  /**
   * Marks the directories of this machine's commit-log nodes, so that none starts as a new, empty
   * log. Call it before the backup is opened, and again once the placement is restored.
   *
   * @return the nodes, for {@link #releaseFormerMembers}
   */
  @CanIgnoreReturnValue
  static List<NodeConfig> claimLogDirectories(LocalCluster cluster) throws IOException {
    List<NodeConfig> nodes =
        cluster.getLocalNodes().stream()
            .filter(node -> node.getRole() == Topology.Role.COMMIT_LOG)
            .toList();
    try (RestoreTargets targets = new RestoreTargets(cluster, nodes)) {
      targets.checkLogDirectories();
      for (NodeConfig node : nodes) {
        targets.getDirectory(node).beginRestore();
      }
    }
    return nodes;
  }

  /** Unmarks those of the claimed nodes that the restored placement lacks. */
  static void releaseFormerMembers(LocalCluster cluster, List<NodeConfig> claimedNodes)
      throws IOException {
    List<String> names = Lists.transform(cluster.getLocalNodes(), NodeConfig::getName);
    List<NodeConfig> nodes =
        claimedNodes.stream().filter(node -> !names.contains(node.getName())).toList();
    try (RestoreTargets targets = new RestoreTargets(cluster, nodes)) {
      for (NodeConfig node : nodes) {
        targets.getDirectory(node).endRestore();
      }
    }
  }

  /**
   * Fills the commit-log nodes, and then the shards.
   *
   * @param log null for an empty log
   * @return the count of filled nodes
   */
  int fillNodes(@Nullable RestoredLog log, List<ShardRestore> shards, Progress progress)
      throws IOException, InterruptedException {
    List<NodeConfig> logNodes = listNodes(Topology.Role.COMMIT_LOG);
    List<NodeConfig> nodes = new ArrayList<>(logNodes);
    shards.forEach(shard -> nodes.add(shard.getNode()));
    AtomicInteger filledCount = new AtomicInteger();

    ParallelTasks.runAll(
        logNodes,
        THREAD_COUNT,
        node -> {
          fillLogNode(node, log);
          progress.update(filledCount.incrementAndGet(), nodes.size());
        });
    ParallelTasks.runAll(
        shards,
        THREAD_COUNT,
        shard -> {
          shard.fillStore();
          progress.update(filledCount.incrementAndGet(), nodes.size());
        });
    for (NodeConfig node : nodes) {
      getDirectory(node).endRestore();
    }
    return nodes.size();
  }

  private void fillLogNode(NodeConfig node, @Nullable RestoredLog log) throws IOException {
    Path path = getDirectory(node).getDataDirectory();
    DurableFiles.deleteDirectory(path);
    CommitLogBackup.restore(
        log == null ? null : log.file(),
        cluster.getConfig().getTopology(),
        node.getName(),
        path,
        log == null ? Accounts::suspendAccess : log.createMetadataEditor());
  }

  @Override
  public void close() throws IOException {
    for (NodeDirectory directory : directories.values()) {
      directory.close();
    }
  }
}

package io.docfed.cli.backup;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import io.docfed.cli.cluster.DataDirectoryOption;
import io.docfed.cli.cluster.LocalCluster;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.io.Progress;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.NodeConfig;
import io.docfed.cli.node.NodeDirectory;
import io.docfed.commitlog.raft.CommitLogBackup;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.FederationChange;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.schema.Schema;
import io.docfed.rpc.Topology;
import io.docfed.server.auth.Accounts;
import io.docfed.source.backup.ShardBackup;
import io.docfed.source.node.SourceNode;
import io.docfed.source.node.baseline.MappingChange;
import io.docfed.source.node.storage.ShardStorage;
import io.docfed.source.store.StoreProvider;
import io.docfed.source.wire.SourceDefinition;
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
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * {@code docfed restore}. The backup and all targets are checked before the first change to a
 * node's data. Each target is marked until all are restored, so that the command can be repeated.
 */
@Command(
    name = "restore",
    description =
        "Fill stopped nodes from a backup. A source node then replays later commits from the log.")
public final class RestoreCommand implements Callable<Integer> {
  private static final int THREAD_COUNT = 4;
  private static final int CONNECT_TIMEOUT_MILLIS = 2000;

  @Mixin private DataDirectoryOption dataDirectory = new DataDirectoryOption();

  @Option(
      names = "--from",
      required = true,
      paramLabel = "BACKUP",
      description = "The backup's directory.")
  private Path backupPath = Path.of("");

  @Option(
      names = "--all",
      description =
          "Restore all source and commit-log nodes of this machine, after the loss of the commit log.")
  private boolean restoresAllNodes;

  @Option(
      names = "--except",
      split = ",",
      paramLabel = "NODE",
      description =
          "With --all: source nodes to leave as they are, such as those whose database has its own backup.")
  private List<String> excludedNames = new ArrayList<>();

  @Option(
      names = "--mapped-fields-only",
      description =
          "Accept that the unmapped columns and properties of managed databases are not restored.")
  private boolean mappedFieldsOnly;

  @Parameters(paramLabel = "NODE", description = "The source nodes to restore.")
  private List<String> nodeNames = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (restoresAllNodes != nodeNames.isEmpty()) {
      throw new CommandException("give either the names of source nodes or --all");
    }
    if (!restoresAllNodes && !excludedNames.isEmpty()) {
      throw new CommandException("--except needs --all");
    }
    BackupDirectory backup = new BackupDirectory(backupPath);
    String snapshot = backup.readSnapshot();
    Map<NodeConfig, NodeDirectory> directories = new LinkedHashMap<>();
    try (LocalCluster cluster = LocalCluster.open(dataDirectory.getPath())) {
      ClusterConfig config = cluster.getConfig();
      Federation backedUp = FederationLoader.load(backup.getFederationFile());
      FederationChange.checkCompatible(backedUp, FederationLoader.parse(config.federationText()));
      List<NodeConfig> nodes =
          new ArrayList<>(
              restoresAllNodes ? listAllNodes(cluster) : listNamedNodes(cluster, nodeNames));
      nodes.removeAll(listNamedNodes(cluster, excludedNames));
      cluster.getDirectory().checkRestoreTargets(Lists.transform(nodes, NodeConfig::getName));
      for (NodeConfig node : nodes) {
        directories.put(
            node,
            NodeDirectory.open(
                cluster.getDirectory().getNodeDirectory(node.getName()), config, node));
      }
      Function<NodeConfig, NodeDirectory> getDirectory =
          node -> Objects.requireNonNull(directories.get(node));
      claimLogDirectories(
          filterByRole(nodes, Topology.Role.COMMIT_LOG).stream().map(getDirectory).toList());
      ParallelTasks.runAll(
          filterByRole(nodes, Topology.Role.SOURCE),
          THREAD_COUNT,
          node -> checkSourceNode(config, node, backup, getDirectory.apply(node)));
      if (restoresAllNodes) {
        cluster
            .getDirectory()
            .deleteDefinitionFiles(Lists.transform(cluster.getLocalNodes(), NodeConfig::getName));
      }
      Progress progress = new Progress("restore");
      AtomicInteger restoredCount = new AtomicInteger();
      // The log comes first: its file is only verified as it is read.
      for (Topology.Role role : List.of(Topology.Role.COMMIT_LOG, Topology.Role.SOURCE)) {
        ParallelTasks.runAll(
            filterByRole(nodes, role),
            THREAD_COUNT,
            node -> {
              restoreNode(config, node, backup, backedUp, getDirectory.apply(node));
              progress.update(restoredCount.incrementAndGet(), nodes.size());
            });
      }
      for (NodeDirectory directory : directories.values()) {
        directory.endRestore();
      }
      progress.finish(nodes.size() + " nodes at snapshot " + snapshot + "; start them now");
      if (restoresAllNodes) {
        System.err.println(
            "Only admin.token grants access now. Check docfed user list, run docfed user confirm, and issue new tokens.");
      }
    } finally {
      for (NodeDirectory directory : directories.values()) {
        directory.close();
      }
    }
    return 0;
  }

  private static List<NodeConfig> listNamedNodes(LocalCluster cluster, List<String> names) {
    List<NodeConfig> nodes = names.stream().distinct().map(cluster::getLocalNode).toList();
    for (NodeConfig node : nodes) {
      if (!isAmendableSource(cluster.getConfig(), node)) {
        throw new CommandException(
            node.getName()
                + " is not a node of an amendable source; one commit-log node recovers from the others unaided");
      }
    }
    return nodes;
  }

  private static List<NodeConfig> listAllNodes(LocalCluster cluster) {
    ClusterConfig config = cluster.getConfig();
    // A running node would keep the accounts or the attached rows from before the restore.
    for (NodeConfig member : config.nodes()) {
      if (isListening(member.node())) {
        throw new CommandException(
            member.getName() + " is running; --all needs the whole cluster stopped");
      }
    }
    return cluster.getLocalNodes().stream()
        .filter(
            node ->
                node.getRole() == Topology.Role.COMMIT_LOG
                    || isAmendableSource(cluster.getConfig(), node))
        .toList();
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

  private static boolean isAmendableSource(ClusterConfig config, NodeConfig node) {
    return node.getRole() == Topology.Role.SOURCE
        && !SourceNode.getShard(config.federation(), node.node()).source().readOnly();
  }

  private static List<NodeConfig> filterByRole(List<NodeConfig> nodes, Topology.Role role) {
    return nodes.stream().filter(node -> node.getRole() == role).toList();
  }

  /** Marks the directories before anything can fail, so that none starts as a new, empty log. */
  private static void claimLogDirectories(List<NodeDirectory> directories) throws IOException {
    boolean isRepeated =
        directories.stream()
            .anyMatch(
                directory ->
                    directory.isRestoring()
                        || CommitLogBackup.isPartlyRestored(directory.getDataDirectory()));
    for (NodeDirectory directory : directories) {
      Path path = directory.getDataDirectory();
      if (Files.exists(path)
          && !MoreFiles.listFiles(path).isEmpty()
          && !(isRepeated && CommitLogBackup.hasNeverStarted(path))) {
        throw new CommandException(
            path
                + " holds a commit log, which may have newer commits than the backup; move it away to discard them");
      }
    }
    for (NodeDirectory directory : directories) {
      directory.beginRestore();
    }
  }

  private void checkSourceNode(
      ClusterConfig config, NodeConfig node, BackupDirectory backup, NodeDirectory directory)
      throws IOException {
    Shard shard = SourceNode.getShard(config.federation(), node.node());
    Path shardFile = backup.getShardFile(shard);
    if (!Files.exists(shardFile)) {
      throw new CommandException(
          ("%s does not exist; if the backup is older than the source %s, restore it into a new"
                  + " cluster created from %s")
              .formatted(shardFile, shard.source().name(), backup.getFederationFile()));
    }
    checkUnmappedData(config.federation().getSchema(), shard, backup);
    // An interrupted restore has found the database empty, and may have filled it.
    if (!directory.isRestoring()) {
      ShardStorage.checkCopyTarget(config.federation().getSchema(), shard);
    }
    ShardBackup.verify(shardFile, shard);
  }

  private void checkUnmappedData(Schema schema, Shard shard, BackupDirectory backup)
      throws IOException {
    String names = backup.readUnmappedNames(shard);
    boolean isComplete =
        names == null
            ? !StoreProvider.forSource(shard.source()).canHoldUnmappedData(schema, shard)
            : names.isEmpty();
    if (isComplete) {
      return;
    }
    String message =
        names == null
            ? "the backup holds only the mapped fields of %s, and does not record whether its database had other data"
                .formatted(shard)
            : "the backup lacks the unmapped data of %s (%s)".formatted(shard, names);
    if (!mappedFieldsOnly) {
      throw new CommandException(
          message
              + "; restore that database with its own tools and omit its node (--except), or pass --mapped-fields-only");
    }
    System.err.println("warning: " + message);
  }

  /**
   * Fills an embedded store under the backup's schema. It then opens with the backup's federation
   * file and with every later one, but a store cannot go back to an earlier file.
   */
  private static boolean tryRestoreEarlier(
      Path file, Federation backedUp, Schema schema, Shard shard, Path path) throws IOException {
    Source earlier = backedUp.findSource(shard.source().name());
    if (earlier == null) {
      return false;
    }
    if (earlier.store().getProperties().hasExternalDatabase()) {
      return tryRestoreEarlierMapping(
          file, SourceDefinition.of(backedUp.getSchema(), earlier), schema, shard, path);
    }
    Source placed = earlier.withPlacement(shard.source().ranges(), shard.source().replicaCount());
    try {
      ShardBackup.restore(
          file, backedUp.getSchema(), new Shard(shard.index(), placed, shard.number()), path);
      return true;
    } catch (DocfedException e) {
      if (e.getCode() != ErrorCode.SOURCE_ERROR) {
        throw e;
      }
      // An earlier release could store an outdated federation file in a backup.
      return false;
    }
  }

  /**
   * Fills a database under the backup's mapping, which the restored commit log has recorded.
   * Returns false if the current mapping is equal, or only follows renamed tables and columns.
   */
  private static boolean tryRestoreEarlierMapping(
      Path file, SourceDefinition earlier, Schema schema, Shard shard, Path path)
      throws IOException {
    if (!MappingChange.exists(earlier, SourceDefinition.of(schema, shard.source()))) {
      return false;
    }
    MappingChange change = new MappingChange(earlier, schema, shard, Deadline.createUnlimited());
    Shard earlierShard = change.createRecordedShard();
    try {
      var _ =
          StoreProvider.forSource(shard.source())
              .checkSource(earlier.schema(), earlierShard, false);
    } catch (DocfedException e) {
      if (e.getCode() != ErrorCode.SOURCE_ERROR || change.findDifference() != null) {
        throw e;
      }
      return false;
    }
    ShardBackup.restore(file, earlier.schema(), earlierShard, path);
    return true;
  }

  private void restoreNode(
      ClusterConfig config,
      NodeConfig node,
      BackupDirectory backup,
      Federation backedUp,
      NodeDirectory directory)
      throws IOException {
    Path path = directory.getDataDirectory();
    if (node.getRole() == Topology.Role.SOURCE) {
      directory.beginRestore();
      Shard shard = SourceNode.getShard(config.federation(), node.node());
      Path file = backup.getShardFile(shard);
      if (!restoresAllNodes
          || !tryRestoreEarlier(file, backedUp, config.federation().getSchema(), shard, path)) {
        ShardBackup.restore(file, config.federation().getSchema(), shard, path);
      }
    } else {
      DurableFiles.deleteDirectory(path);
      CommitLogBackup.restore(
          backup.getLogFile(), config.getTopology(), node.getName(), path, Accounts::suspendAccess);
    }
  }
}

package io.docfed.cli.backup;

import io.docfed.cli.cluster.ClusterDirectory;
import io.docfed.cli.cluster.DataDirectoryOption;
import io.docfed.cli.cluster.LocalCluster;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.io.Progress;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.NodeConfig;
import io.docfed.cli.node.NodeDirectory;
import io.docfed.commitlog.LogPosition;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.schema.Schema;
import io.docfed.rpc.Topology;
import io.docfed.source.node.recovery.SurvivingDatabase;
import io.docfed.source.node.storage.ShardData;
import io.docfed.source.store.StoreProvider;
import io.docfed.storage.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * {@code docfed restore}. The backup and all targets are checked before the first change to a
 * node's data.
 */
@Command(
    name = "restore",
    description =
        "Fill stopped nodes from a backup. A source node then replays later commits from the log.")
public final class RestoreCommand implements Callable<Integer> {
  static final String ACCOUNT_NOTICE =
      "Only admin.token grants access now. Check docfed user list, run docfed user confirm, and issue new tokens.";

  @Mixin private DataDirectoryOption dataDirectory = new DataDirectoryOption();

  @Option(
      names = "--from",
      required = true,
      paramLabel = "BACKUP",
      description = "The directory or s3:// location of a backup, or of a series.")
  private String backupLocation = "";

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
      names = "--until",
      paramLabel = "SNAPSHOT|TIMESTAMP",
      description = "Like --all, and omit the backup's incremental commits after that point.")
  private @Nullable String until;

  @Option(
      names = "--print",
      paramLabel = "NAME",
      description = "Only print that file of the backup, such as federation.yaml.")
  private @Nullable String printedName;

  @Mixin private RestoreOptions options = new RestoreOptions();
  @Mixin private StorageOptions storage = new StorageOptions();

  @Parameters(paramLabel = "NODE", description = "The source nodes to restore.")
  private List<String> nodeNames = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    RestorePoint point = RestorePoint.parse(until);
    restoresAllNodes |= until != null;
    if (printedName == null && restoresAllNodes != nodeNames.isEmpty()) {
      throw new CommandException("give either the names of source nodes or --all");
    }
    if (!restoresAllNodes && !excludedNames.isEmpty()) {
      throw new CommandException("--except needs --all");
    }
    try (BackupLocation location = new BackupLocation(storage.createSettings(backupLocation))) {
      BackupDirectory backup = location.openBackup(point);
      if (printedName == null) {
        restoreNodes(backup, point);
      } else {
        try (InputStream content = backup.getFile(printedName).openInput()) {
          content.transferTo(System.out);
        }
      }
    }
    return 0;
  }

  private void restoreNodes(BackupDirectory backup, RestorePoint point)
      throws IOException, InterruptedException {
    String snapshot = backup.readSnapshot();
    if (restoresAllNodes) {
      RestoreTargets.restorePlacement(
          ClusterDirectory.open(dataDirectory.getPath()), backup, "--all");
    }
    try (LocalCluster cluster = LocalCluster.open(dataDirectory.getPath())) {
      ClusterConfig config = cluster.getConfig();
      ShardRestore.Context context =
          new ShardRestore.Context(
              config, backup, backup.loadFederation(config), options, restoresAllNodes);
      if (restoresAllNodes) {
        RestoreTargets.checkClusterIsStopped(cluster.getDirectory(), config, "--all");
      }
      List<NodeConfig> keptNodes = new ArrayList<>(listNamedNodes(cluster, excludedNames));
      List<NodeConfig> nodes =
          new ArrayList<>(
              restoresAllNodes
                  ? RestoreTargets.listLocalNodes(cluster)
                  : listNamedNodes(cluster, nodeNames));
      nodes.removeAll(keptNodes);
      Path scratchDirectory = cluster.getDirectory().getRunDirectory().resolve("restored-log");
      try (Closeable _ =
          restoresAllNodes ? () -> DurableFiles.deleteDirectory(scratchDirectory) : null) {
        RestorePoint.RestoredLog restoredLog =
            restoresAllNodes ? point.createLog(backup, scratchDirectory) : null;
        try (RestoreTargets targets = new RestoreTargets(cluster, nodes);
            RunningLogCheck logCheck = restoresAllNodes ? null : RunningLogCheck.connect(cluster)) {
          targets.claimLogDirectories();
          Path logFile =
              restoredLog != null
                  ? restoredLog.file()
                  : restoresAllNodes ? backup.fetchLogFile(scratchDirectory) : null;
          List<ShardRestore> shards = selectShards(context, targets, keptNodes);
          ParallelTasks.runAll(shards, RestoreTargets.THREAD_COUNT, ShardRestore::checkTarget);
          if (logFile != null) {
            checkKeptNodes(cluster, backup, logFile, targets, keptNodes);
          }
          if (logCheck != null) {
            logCheck.checkPositions(shards);
          }

          Progress progress = new Progress("restore");
          int nodeCount = targets.fillNodes(logFile, shards, progress);
          if (logCheck != null) {
            logCheck.checkBaselines(shards);
          }
          progress.finish(
              nodeCount
                  + " nodes at snapshot "
                  + (restoredLog == null ? snapshot : restoredLog.snapshot())
                  + "; start them now");
          if (restoresAllNodes) {
            warnOfLiveAmendments(config);
          }
        }
      }
    }
    if (restoresAllNodes) {
      System.err.println(ACCOUNT_NOTICE);
    }
  }

  private static void warnOfLiveAmendments(ClusterConfig config) {
    List<String> names =
        config.federation().listLiveSources().stream()
            .filter(Source::hasPreparedWrites)
            .map(Source::name)
            .toList();
    if (!names.isEmpty()) {
      System.err.printf(
          "warning: the databases of %s keep their parts of all amendments after this snapshot, and the other sources have lost theirs. Such a source is diverged until you decide with `docfed source reconcile`, which lists the documents%n",
          String.join(", ", names));
    }
  }

  private static List<NodeConfig> listNamedNodes(LocalCluster cluster, List<String> names) {
    List<NodeConfig> nodes = names.stream().distinct().map(cluster::getLocalNode).toList();
    for (NodeConfig node : nodes) {
      if (!RestoreTargets.isAmendableSource(cluster.getConfig(), node)) {
        throw new CommandException(
            node.getName()
                + " is not a node of an amendable source; one commit-log node recovers from the others unaided");
      }
    }
    return nodes;
  }

  /** Adds to keptNodes those whose databases have rows that the backup may lack. */
  private List<ShardRestore> selectShards(
      ShardRestore.Context context, RestoreTargets targets, List<NodeConfig> keptNodes)
      throws IOException, InterruptedException {
    List<ShardRestore> shards = new ArrayList<>();
    for (NodeConfig node : targets.listNodes(Topology.Role.SOURCE)) {
      shards.add(new ShardRestore(context, node, targets.getDirectory(node)));
    }
    ParallelTasks.runAll(shards, RestoreTargets.THREAD_COUNT, ShardRestore::verifyFile);
    Schema schema = context.config().federation().getSchema();
    for (ShardRestore shard : List.copyOf(shards)) {
      NodeConfig node = shard.getNode();
      if (restoresAllNodes
          && shard.databaseHasOmittedItems()
          && SurvivingDatabase.isManaged(schema, RestoreTargets.getShard(context.config(), node))) {
        System.err.println(
            node.getName() + " keeps its database, which may have items that the backup lacks");
        shards.remove(shard);
        keptNodes.add(node);
      }
    }
    return shards;
  }

  /** A node never becomes ready with a commit that the restored log lacks. */
  private static void checkKeptNodes(
      LocalCluster cluster,
      BackupDirectory backup,
      Path logFile,
      RestoreTargets targets,
      List<NodeConfig> nodes)
      throws IOException {
    if (nodes.isEmpty()) {
      return;
    }
    try (BackupLog log = new BackupLog(logFile, targets.getScratchDirectory())) {
      List<String> newerStores = new ArrayList<>();
      for (NodeConfig node : nodes) {
        Path directory = cluster.getDirectory().getNodeDirectory(node.getName());
        LogPosition position =
            findPosition(cluster.getConfig(), node, NodeDirectory.resolveDataDirectory(directory));
        if (position != null && !log.containsPosition(position)) {
          newerStores.add(node.getName() + " holds commit " + position.number());
        }
      }
      if (!newerStores.isEmpty()) {
        throw new CommandException(
            "the backup's commit log ends at commit %d, but %s. To keep the databases, run `docfed recover --from %s`. To return to the backup, give those nodes older dumps"
                .formatted(log.getHeadNumber(), String.join(", ", newerStores), backup));
      }
    }
  }

  /** Returns null if the node has no store yet, or its database cannot be read yet. */
  private static @Nullable LogPosition findPosition(
      ClusterConfig config, NodeConfig node, Path directory) {
    Schema schema = config.federation().getSchema();
    Shard shard = RestoreTargets.getShard(config, node);
    try {
      if (shard.source().store().getProperties().hasExternalDatabase()) {
        return ShardData.readLogPosition(StoreProvider.forSource(shard.source()), schema, shard);
      }
      if (Files.notExists(directory)) {
        return null;
      }
      try (SurvivingDatabase store = new SurvivingDatabase(schema, shard, directory)) {
        return store.readState().position();
      }
    } catch (DocfedException e) {
      System.err.printf(
          "warning: %s becomes ready only with a store that is no newer than the backup, which cannot be checked now: %s%n",
          node.getName(), e.getMessage());
      return null;
    }
  }
}

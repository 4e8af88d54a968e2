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
import io.docfed.storage.StoredObject;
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
    List<NodeConfig> claimedNodes =
        restoresAllNodes && printedName == null ? claimLogDirectories() : List.of();
    try (BackupLocation location = new BackupLocation(storage.createSettings(backupLocation))) {
      if (printedName != null) {
        try (InputStream content = location.openBackup(point).getFile(printedName).openInput()) {
          content.transferTo(System.out);
        }
      } else if (restoresAllNodes) {
        BackupDirectory backup = location.openBackup(point);
        if (until == null) {
          new CoverageRecord(dataDirectory.getPath(), location).checkReached(backup);
        }
        restoreCluster(backup, point, claimedNodes);
      } else {
        restoreNamedNodes(location.openNewestBackup());
      }
    }
    return 0;
  }

  private List<NodeConfig> claimLogDirectories() throws IOException {
    try (LocalCluster cluster = LocalCluster.open(dataDirectory.getPath())) {
      RestoreTargets.checkClusterIsStopped(cluster.getDirectory(), cluster.getConfig(), "--all");
      cluster
          .getDirectory()
          .checkRestoreTargets(
              RestoreTargets.listLocalNodes(cluster).stream()
                  .map(NodeConfig::getName)
                  .filter(name -> !excludedNames.contains(name))
                  .toList());
      return RestoreTargets.claimLogDirectories(cluster);
    }
  }

  private void restoreNamedNodes(BackupDirectory backup) throws IOException, InterruptedException {
    String snapshot = backup.readSnapshot();
    try (LocalCluster cluster = LocalCluster.open(dataDirectory.getPath())) {
      ShardRestore.Context context = createContext(cluster, new RestoredDefinition(backup));
      try (RestoreTargets targets =
              new RestoreTargets(cluster, listNamedNodes(cluster, nodeNames));
          RunningLogCheck logCheck = RunningLogCheck.connect(cluster)) {
        List<ShardRestore> shards = selectShards(context, targets, new ArrayList<>());
        if (logCheck != null) {
          logCheck.checkPositions(shards);
          logCheck.checkImports(cluster, shards);
        }

        Progress progress = new Progress("restore");
        int nodeCount = targets.fillNodes(null, shards, progress);
        if (logCheck != null) {
          logCheck.checkBaselines(shards);
        }
        progress.finish(formatResult(nodeCount, snapshot));
      }
    }
  }

  private void restoreCluster(
      BackupDirectory backup, RestorePoint point, List<NodeConfig> claimedNodes)
      throws IOException, InterruptedException {
    ClusterDirectory directory = ClusterDirectory.open(dataDirectory.getPath());
    Path scratchDirectory = directory.getRunDirectory().resolve("restored-log");
    try (Closeable _ = () -> DurableFiles.deleteDirectory(scratchDirectory)) {
      RestoredLog log = new LogReplay(backup, point, false).createLog(scratchDirectory);
      RestoreTargets.restorePlacement(directory, log.placement(), "--all");
      try (LocalCluster cluster = LocalCluster.open(directory.path())) {
        RestoreTargets.checkClusterIsStopped(directory, cluster.getConfig(), "--all");
        RestoreTargets.claimLogDirectories(cluster);
        fillCluster(cluster, backup, log);
        RestoreTargets.releaseFormerMembers(cluster, claimedNodes);
        System.err.println("The cluster lacks what was committed after " + log.time() + ".");
        warnOfLiveAmendments(cluster.getConfig());
        StoredObject federationFile = log.definition().federationFile();
        if (!federationFile.readString().equals(cluster.getConfig().federationText())) {
          System.err.printf(
              "The restored definition is that of %s, from which %s differs. `docfed cluster start` keeps the restored one.%n",
              federationFile, directory.getFederationFile());
        }
      }
    }
    System.err.println(ACCOUNT_NOTICE);
  }

  private void fillCluster(LocalCluster cluster, BackupDirectory backup, RestoredLog log)
      throws IOException, InterruptedException {
    ShardRestore.Context context = createContext(cluster, log.definition());
    List<NodeConfig> keptNodes = new ArrayList<>(listNamedNodes(cluster, excludedNames));
    List<NodeConfig> nodes = new ArrayList<>(RestoreTargets.listLocalNodes(cluster));
    nodes.removeAll(keptNodes);
    for (NodeConfig node : nodes) {
      if (node.getRole() == Topology.Role.SOURCE) {
        Shard shard = RestoreTargets.getShard(cluster.getConfig(), node);
        checkRowsAreSaved(log, node, shard);
        if (log.definition().followsBackup(shard, context.backedUp())) {
          keptNodes.add(node);
        }
      }
    }
    nodes.removeAll(keptNodes);
    try (RestoreTargets targets = new RestoreTargets(cluster, nodes)) {
      List<ShardRestore> shards = selectShards(context, targets, keptNodes);
      checkKeptNodes(cluster, backup, log.file(), targets, keptNodes);
      Progress progress = new Progress("restore");
      progress.finish(
          formatResult(targets.fillNodes(log, shards, progress), Long.toString(log.lastNumber())));
    }
  }

  private static void checkRowsAreSaved(RestoredLog log, NodeConfig node, Shard shard) {
    UnloggedRows rows = log.findUnloggedRows(shard);
    if (rows != null) {
      throw new CommandException(
          "the backup cannot restore %s to snapshot %d, because %s. %s --until %d on every machine, which discards all commits from that one on"
              .formatted(
                  node.getName(),
                  log.lastNumber(),
                  rows.describe(),
                  rows.isImport()
                      ? "If its store has survived, pass --except %s. Otherwise pass"
                          .formatted(node.getName())
                      : "Pass --except %s, and give it that database from a later dump, or any other and run `docfed source rebaseline`. Or pass"
                          .formatted(node.getName()),
                  rows.number() - 1));
    }
  }

  private ShardRestore.Context createContext(LocalCluster cluster, RestoredDefinition definition)
      throws IOException {
    definition.checkFits(cluster.getConfig());
    BackupDirectory backup = definition.backup();
    return new ShardRestore.Context(
        cluster.getConfig(), backup, backup.readFederation(), options, restoresAllNodes);
  }

  private static String formatResult(int nodeCount, String snapshot) {
    return nodeCount + " nodes at snapshot " + snapshot + "; start them now";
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

  /**
   * Checks the files and the targets. Adds to keptNodes those whose databases have rows that the
   * backup may lack.
   */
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
    ParallelTasks.runAll(shards, RestoreTargets.THREAD_COUNT, ShardRestore::checkTarget);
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

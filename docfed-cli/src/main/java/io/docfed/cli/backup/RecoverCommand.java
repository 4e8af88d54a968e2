package io.docfed.cli.backup;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.cli.cluster.ClusterDirectory;
import io.docfed.cli.cluster.DataDirectoryOption;
import io.docfed.cli.cluster.LocalCluster;
import io.docfed.cli.cluster.LocalLayout;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.io.Progress;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.NodeConfig;
import io.docfed.model.config.ConfigNode;
import io.docfed.model.config.FederationLoader;
import io.docfed.source.node.recovery.SurvivingLog;
import io.docfed.storage.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * {@code docfed recover}. While the cluster is stopped, it compares the databases and fills the
 * nodes' directories. {@link PendingRecovery} does the rest.
 */
@Command(
    name = "recover",
    description = {
      "After the loss of the commit log, start the cluster on its databases as they stand.",
      "Reports the last commit of each, and refuses unless it can prove that they agree."
    })
public final class RecoverCommand implements Callable<Integer> {
  @Mixin private DataDirectoryOption dataDirectory = new DataDirectoryOption();

  @Option(
      names = "--from",
      paramLabel = "BACKUP",
      description = "The latest backup, for the history, the users and the embedded sources.")
  private @Nullable String backupLocation;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The federation file, if DIR is lost too. Default: the backup's.")
  private @Nullable Path federationFile;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "As in `docfed cluster up`, if DIR is lost too.")
  private @Nullable Integer port;

  @Option(
      names = "--accept-doubts",
      description = "Continue although the documents in doubt may have parts of amendments.")
  private boolean acceptsDoubts;

  @Option(
      names = "--undecided",
      paramLabel = "commit|rollback",
      description = "End the prepared transactions of live databases whose outcome is unknown.")
  private LiveSurvey.@Nullable Decision decision;

  @Option(names = "--dry-run", description = "Only report.")
  private boolean isDryRun;

  @Option(
      names = "--no-start",
      description =
          "Start no node. On many machines, run this on each, and then repeat it without.")
  private boolean skipsStart;

  @Mixin private RestoreOptions options = new RestoreOptions();
  @Mixin private StorageOptions storage = new StorageOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterDirectory directory = new ClusterDirectory(dataDirectory.getPath());
    boolean isRepeated = false;
    List<NodeConfig> claimedNodes = List.of();
    if (directory.holdsCluster()) {
      if (federationFile != null
          && Files.mismatch(federationFile, directory.getFederationFile()) >= 0) {
        throw new CommandException(
            "--config differs from %s, which the cluster uses"
                .formatted(directory.getFederationFile()));
      }
      try (LocalCluster cluster = LocalCluster.open(directory.path())) {
        isRepeated = new PendingRecovery(cluster, "").exists();
        claimedNodes = isRepeated ? List.of() : claimLogDirectories(cluster);
      }
    }
    String backupId;
    try (BackupLocation location =
        backupLocation == null
            ? null
            : new BackupLocation(storage.createSettings(backupLocation))) {
      BackupDirectory backup = location == null ? null : location.openBackup(RestorePoint.END);
      backupId = backup == null ? "" : backup.readId();
      if (!isRepeated) {
        if (location != null && backup != null) {
          new CoverageRecord(directory.path(), location).checkReached(backup);
        }
        prepareCluster(directory, backup, backupId, claimedNodes);
      }
    }
    try (LocalCluster cluster = LocalCluster.open(directory.path())) {
      PendingRecovery pending = new PendingRecovery(cluster, backupId);
      if (isRepeated) {
        pending.checkBackup();
        System.out.println("An earlier run has compared the databases and filled the directories.");
      }
      if (!isDryRun && !skipsStart) {
        pending.startCluster();
        System.err.println(RestoreCommand.ACCOUNT_NOTICE);
        System.out.println("The cluster has recovered. Take a new backup.");
      }
    }
    return 0;
  }

  /** Returns the claimed nodes, which a dry run has none of. */
  @CanIgnoreReturnValue
  private List<NodeConfig> claimLogDirectories(LocalCluster cluster) throws IOException {
    if (RestoreTargets.listLocalNodes(cluster).isEmpty()) {
      // This machine has nothing to fill, and the others may have begun to start their nodes.
      return List.of();
    }
    RestoreTargets.checkClusterIsStopped(cluster.getDirectory(), cluster.getConfig(), "recover");
    return isDryRun ? List.of() : RestoreTargets.claimLogDirectories(cluster);
  }

  private void prepareCluster(
      ClusterDirectory directory,
      @Nullable BackupDirectory backup,
      String backupId,
      List<NodeConfig> claimedNodes)
      throws IOException, InterruptedException {
    Path scratchDirectory = directory.getRunDirectory().resolve("restored-log");
    try (Closeable _ = () -> DurableFiles.deleteDirectory(scratchDirectory)) {
      RestoredLog log =
          backup == null
              ? null
              : new LogReplay(backup, RestorePoint.END, true).createLog(scratchDirectory);
      try (LocalCluster cluster = openCluster(directory, log)) {
        claimLogDirectories(cluster);
        prepareNodes(cluster, log, new PendingRecovery(cluster, backupId));
        RestoreTargets.releaseFormerMembers(cluster, claimedNodes);
      }
    }
  }

  private LocalCluster openCluster(ClusterDirectory directory, @Nullable RestoredLog log)
      throws IOException {
    if (directory.holdsCluster()) {
      if (log != null && !isDryRun) {
        RestoreTargets.restorePlacement(directory, log.placement(), "recover");
      }
      return LocalCluster.open(directory.path());
    }
    String text;
    if (federationFile != null) {
      text = ConfigNode.readText(federationFile);
    } else if (log != null) {
      text = log.definition().federationFile().readString();
    } else {
      throw new CommandException(
          directory.path() + " holds no cluster, so pass --config or --from");
    }
    FederationLoader.parse(Objects.toString(federationFile, BackupDirectory.FEDERATION_NAME), text);
    LocalLayout layout = LocalLayout.onPort(port == null ? LocalLayout.DEFAULT_PORT : port);
    LocalCluster cluster = LocalCluster.create(directory.path(), text, layout);
    directory.getStartMarker().delete();
    return cluster;
  }

  private void prepareNodes(
      LocalCluster cluster, @Nullable RestoredLog log, PendingRecovery pending)
      throws IOException, InterruptedException {
    ClusterConfig config = cluster.getConfig();
    if (log != null) {
      log.definition().checkSameSources(config);
      log.definition().checkFits(config);
    }
    List<NodeConfig> nodes = RestoreTargets.listLocalNodes(cluster);
    if (nodes.isEmpty()) {
      return;
    }
    try (RestoreTargets targets = new RestoreTargets(cluster, nodes)) {
      targets.checkLogDirectories();
      DatabaseSurvey.Result survey = surveyDatabases(cluster, log, targets);
      printSurvey(survey);
      List<ShardRestore> shards =
          log == null ? List.of() : listRestores(config, log, survey, targets);
      ParallelTasks.runAll(shards, RestoreTargets.THREAD_COUNT, ShardRestore::verifyFile);
      ParallelTasks.runAll(shards, RestoreTargets.THREAD_COUNT, ShardRestore::checkTarget);
      if (isDryRun) {
        return;
      }
      Progress progress = new Progress("recover");
      int nodeCount = targets.fillNodes(log, shards, progress);
      // An interrupted run may have filled a database, which this run has kept.
      for (NodeConfig node : nodes) {
        targets.getDirectory(node).endRestore();
      }
      pending.save(survey.rebaselinedNodes(), survey.otherReplicas(), survey.keptAmendments());
      progress.finish(nodeCount + " directories filled");
    }
  }

  private List<ShardRestore> listRestores(
      ClusterConfig config, RestoredLog log, DatabaseSurvey.Result survey, RestoreTargets targets)
      throws IOException {
    BackupDirectory backup = log.definition().backup();
    ShardRestore.Context context =
        new ShardRestore.Context(config, backup, backup.readFederation(), options, true);
    List<ShardRestore> shards = new ArrayList<>();
    for (NodeConfig node : survey.restoredNodes()) {
      if (!log.definition()
          .followsBackup(RestoreTargets.getShard(config, node), context.backedUp())) {
        shards.add(new ShardRestore(context, node, targets.getDirectory(node)));
      }
    }
    return shards;
  }

  private DatabaseSurvey.Result surveyDatabases(
      LocalCluster cluster, @Nullable RestoredLog restored, RestoreTargets targets)
      throws IOException {
    Path scratch = targets.getScratchDirectory();
    try (BackupLog log = restored == null ? null : new BackupLog(restored.file(), scratch)) {
      return DatabaseSurvey.run(
          cluster,
          log == null ? SurvivingLog.EMPTY : log,
          restored,
          log == null ? scratch : scratch.resolve("stores"),
          new LiveSurvey.Options(isDryRun, acceptsDoubts, decision));
    }
  }

  private void printSurvey(DatabaseSurvey.Result survey) {
    survey.findings().forEach(System.out::println);
    if (survey.doubts().isEmpty() && survey.undecidedLines().isEmpty()) {
      System.out.println("The sources agree: each amendment is at all of its sources or at none.");
      return;
    }
    System.out.println("In doubt:");
    Iterables.concat(survey.doubts(), survey.undecidedLines())
        .forEach(doubt -> System.out.println("  " + doubt));
    if (!survey.undecidedLines().isEmpty()) {
      throw new CommandException(
          "prepared transactions hold locks in live databases, so nothing was recovered. Unless another cluster is using them, pass `--undecided commit`, which names the documents that then have a part of an amendment, or `--undecided rollback`, which may lose acknowledged amendments");
    }
    if (!acceptsDoubts) {
      throw new CommandException(
          "cannot prove that the sources agree, so nothing was recovered. Provide later copies of what lacks commits, or return to a backup with `docfed restore --all`. Or pass --accept-doubts, and correct those documents with amendments before you admit users");
    }
  }
}

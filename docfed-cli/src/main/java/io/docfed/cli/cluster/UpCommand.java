package io.docfed.cli.cluster;

import io.docfed.cli.change.ClusterChange;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.NodeConfig;
import io.docfed.mediator.load.CsvOptions;
import io.docfed.model.config.FederationLoader;
import io.docfed.rpc.Topology;
import java.io.IOException;
import java.nio.channels.FileChannel;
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

/** {@code docfed cluster up}. */
@Command(
    name = "up",
    description = "Start every node as a background process, and return once all are ready.")
final class UpCommand implements Callable<Integer> {
  @Mixin private DataDirectoryOption dataDirectory = new DataDirectoryOption();

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The federation file. Default: the one that DIR last ran.")
  private @Nullable Path federationFile;

  @Option(
      names = "--port",
      paramLabel = "P",
      description =
          "HTTP on P, P+1, ..., PostgreSQL on P+20, ..., all others below P+500. Default: "
              + LocalLayout.DEFAULT_PORT
              + ".")
  private @Nullable Integer port;

  @Option(names = "--mediators", paramLabel = "M", description = "Default: 1.")
  private @Nullable Integer mediatorCount;

  @Option(
      names = "--replicas",
      paramLabel = "R",
      description = "Copies of each source. Default: as in FILE, or 1.")
  private @Nullable Integer replicaCount;

  @Option(
      names = "--view-nodes",
      paramLabel = "V",
      description =
          "Nodes for the materialized views. Default: 0, which keeps them in each mediator.")
  private @Nullable Integer viewNodeCount;

  @Option(
      names = "--view-replicas",
      paramLabel = "R",
      description = "Copies of each id range among the V view nodes. Default: 1.")
  private @Nullable Integer viewReplicaCount;

  @Option(
      names = "--log-nodes",
      paramLabel = "3|5",
      description = "The members of the commit log. Default: 3.")
  private @Nullable Integer logNodeCount;

  @Option(
      names = "--import",
      paramLabel = "FILE",
      arity = "1..*",
      description = "JSON Lines or CSV files to load into a new cluster.")
  private List<Path> importFiles = new ArrayList<>();

  @Option(
      names = "--generate",
      paramLabel = "N",
      description = "Load N generated customs dossiers into a new cluster.")
  private @Nullable Long dossierCount;

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "The seed of --generate. Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Mixin private HeapOptions heaps = new HeapOptions();

  @Option(
      names = {"--no-wait-for-views", "--no-warm-up"},
      description = "Return while the materialized views are still being built.")
  private boolean skipsViewWait;

  @Override
  @SuppressWarnings("try") // The lock is only held.
  public Integer call() throws IOException, InterruptedException {
    ClusterDirectory directory = new ClusterDirectory(dataDirectory.getPath());
    ClusterConfig previous = directory.findConfig();
    checkOptions(directory, previous == null);
    Path file = Objects.requireNonNullElse(federationFile, directory.getFederationFile());
    FederationLoader.load(file);
    LocalLayout layout =
        new LocalLayout(
            LocalLayout.choosePort(port, previous),
            mediatorCount,
            replicaCount,
            heaps.getMediatorHeap(),
            heaps.getSourceHeap(),
            viewNodeCount,
            viewReplicaCount,
            logNodeCount);
    try (LocalCluster initial =
            previous == null
                ? LocalCluster.create(directory.path(), Files.readString(file), layout)
                : LocalCluster.openOnPort(directory.path(), layout.port());
        FileChannel _ = loadsDocuments() ? directory.lockFirstImport() : null;
        ClusterStartup startup = new ClusterStartup(initial)) {
      if (previous != null) {
        startup.startLog(initial);
        if (logNodeCount != null) {
          new LogMemberChange(directory).scaleTo(logNodeCount);
        }
        applyEdit(directory, file, layout);
      }
      try (LocalCluster cluster = LocalCluster.open(directory.path())) {
        startCluster(cluster, startup, previous == null);
      }
    }
    return 0;
  }

  /** Changes the definition to the file and the options, unless the file is merely outdated. */
  private void applyEdit(ClusterDirectory directory, Path file, LocalLayout layout)
      throws IOException, InterruptedException {
    try (DefinitionUpdate update = new DefinitionUpdate(directory, file)) {
      ClusterChange change = update.getChange();
      String text = Files.readString(file);
      boolean isOutdated =
          federationFile == null
              && !text.equals(change.getActive().federationText())
              && !directory.isFederationEdited()
              && change.listVersions().stream()
                  .anyMatch(version -> version.federationText().equals(text));
      DefinitionUpdate.Target target =
          isOutdated
              ? update.createTarget(change.getActive(), layout)
              : update.createTarget(file, layout);
      if (!target.plan().steps().isEmpty()) {
        DefinitionUpdate.printPlan(target.plan(), System.err);
      }
      if (target.plan().discardsData()) {
        throw new CommandException(
            "the edit discards data, which only `docfed cluster apply` does; start the cluster with its previous file first");
      }
      update.apply(target, true);
    }
  }

  private void startCluster(LocalCluster cluster, ClusterStartup startup, boolean isNew)
      throws IOException, InterruptedException {
    ClusterDirectory directory = cluster.getDirectory();
    List<NodeConfig> outdated = cluster.getProcesses().listOutdatedNodes(cluster.getLocalNodes());
    startup.startNodes(
        cluster,
        cluster.getLocalNodes().stream().filter(node -> !outdated.contains(node)).toList(),
        false);
    ClusterImport firstImport = new ClusterImport(cluster, directory.getStartMarker());
    if (!importFiles.isEmpty()) {
      firstImport.importFiles(importFiles, CsvOptions.DEFAULT);
    } else if (dossierCount != null) {
      firstImport.importGenerated(seed, dossierCount);
    }
    startup.disableRollback();
    RollingRestart.restartNodes(cluster, outdated);

    if (!skipsViewWait) {
      new ClusterViews(cluster).awaitOrWarn();
      // The mediators of a new cluster started without data to warm up on.
      if (isNew || loadsDocuments()) {
        ClusterWarmUp.warmUpMediators(cluster);
      }
    }
    for (NodeStatus status :
        cluster.fetchStatuses(cluster.getConfig().getNodes(Topology.Role.SOURCE))) {
      if (status.isReady() && status.detail() != null) {
        System.err.println(
            "docfed: node " + status.node().getName() + " is ready, but " + status.detail());
      }
    }
    directory.getStartMarker().delete();

    for (NodeConfig mediator : cluster.getConfig().getNodes(Topology.Role.MEDIATOR)) {
      System.out.println(
          mediator.getName()
              + ": "
              + cluster.getConfig().getUrl(mediator)
              + ", postgresql://"
              + mediator.postgres()
              + "/docfed");
    }
    System.out.println("Token: " + directory.getAdminTokenFile());
  }

  private boolean loadsDocuments() {
    return !importFiles.isEmpty() || dossierCount != null;
  }

  private void checkOptions(ClusterDirectory directory, boolean isNew) throws IOException {
    if (isNew && federationFile == null) {
      throw new CommandException("a new cluster needs --config");
    }
    if (!importFiles.isEmpty() && dossierCount != null) {
      throw new CommandException("pass --import or --generate, not both");
    }
    if (!isNew && loadsDocuments()) {
      if (!directory.getStartMarker().exists()) {
        throw directory.getStartMarker().createRefusal("a cluster");
      }
      // Refuses a concurrent command before it changes the configuration.
      directory.lockFirstImport().close();
    }
    for (Path file : importFiles) {
      if (!Files.isReadable(file) && !file.toString().equals("-")) {
        throw new CommandException("cannot read " + file);
      }
    }
  }
}

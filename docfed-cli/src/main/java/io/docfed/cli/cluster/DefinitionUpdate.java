package io.docfed.cli.cluster;

import io.docfed.cli.change.ChangeAbortedException;
import io.docfed.cli.change.ClusterChange;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.io.Progress;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.NodeConfig;
import io.docfed.cli.node.PlacementFile;
import io.docfed.definition.ClusterDefinition;
import io.docfed.definition.plan.DefinitionPlan;
import io.docfed.definition.plan.Step;
import io.docfed.model.config.ConfigException;
import io.docfed.model.config.ConfigNode;
import io.docfed.model.config.FederationLoader;
import io.docfed.rpc.Topology;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * A change of the definition together with this machine's files and processes. The files follow the
 * commit log: they are written early only for added nodes, and an abort restores them.
 */
final class DefinitionUpdate implements AutoCloseable {
  private static final Duration UNREACHABLE_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  private final ClusterDirectory directory;
  private final ClusterConfig previous;
  private final ClusterChange change;

  /** The files that a plan leads to. */
  record Target(String clusterText, ClusterConfig config, DefinitionPlan plan) {}

  /**
   * Needs a running commit log.
   *
   * @param file becomes the first definition if an earlier release's log contradicts the
   *     directory's
   */
  DefinitionUpdate(ClusterDirectory directory, Path file) throws IOException {
    this.directory = directory;
    change = connect(directory.loadWrittenConfig(), file);
    // The plan must not take the controller's changes for the operator's.
    PlacementFile.update(
        directory.path(), change.listVersions(), PlacementFile.read(directory.path()).learners());
    previous = directory.loadWrittenConfig();
  }

  private ClusterChange connect(ClusterConfig written, Path file) throws IOException {
    try {
      return new ClusterChange(written);
    } catch (ConfigException _) {
      String text = ConfigNode.readText(file);
      String clusterText =
          formatClusterFile(written, file.toString(), text, LocalLayout.keepNodes(written));
      return new ClusterChange(
          ClusterConfig.parse(directory.getClusterFile(), clusterText, file.toString(), text));
    }
  }

  ClusterChange getChange() {
    return change;
  }

  /** Plans the change to a federation file, with the nodes of {@code layout} on one machine. */
  Target createTarget(Path file, LocalLayout layout) throws IOException {
    String text = change.getPlanner().continueLayout(file.toString(), ConfigNode.readText(file));
    return createTarget(file.toString(), text, layout);
  }

  /** Plans the change to the federation file of a version, which may be the active one. */
  Target createTarget(ClusterDefinition version, LocalLayout layout) throws IOException {
    return createTarget(
        "version " + version.version(), change.getPlanner().continueLayout(version), layout);
  }

  private Target createTarget(String fileName, String federationText, LocalLayout layout)
      throws IOException {
    String clusterText = formatClusterFile(previous, fileName, federationText, layout);
    ClusterConfig config =
        ClusterConfig.parse(directory.getClusterFile(), clusterText, fileName, federationText);
    return new Target(clusterText, config, change.createPlan(fileName, config));
  }

  /** The operator places the nodes of a planned cluster. */
  private String formatClusterFile(
      ClusterConfig written, String fileName, String federationText, LocalLayout layout)
      throws IOException {
    return Files.exists(directory.getHostFile())
        ? Files.readString(directory.getClusterFile())
        : directory.formatClusterFile(
            written, FederationLoader.parse(fileName, federationText), layout);
  }

  static void printPlan(DefinitionPlan plan, PrintStream output) {
    long version = plan.proposed().version();
    output.println("Plan from version " + (version - 1) + " to " + version + ":");
    for (Step step : plan.steps()) {
      output.println(
          "  "
              + step.description()
              + (step.effect() == Step.Effect.DISCARDS_DATA ? " (DISCARDS DATA)" : ""));
    }
  }

  /** Asks on standard input. Throws unless the plan discards nothing, or the operator agrees. */
  static void confirm(DefinitionPlan plan) throws IOException {
    if (!plan.discardsData()) {
      return;
    }
    System.out.print("This discards data. Type yes to continue: ");
    System.out.flush();
    String answer =
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).readLine();
    if (answer == null || !Set.of("y", "yes").contains(answer.strip().toLowerCase(Locale.ROOT))) {
      System.out.println();
      throw new CommandException(
          "the change discards data, and was not confirmed; --yes confirms it");
    }
  }

  /**
   * Brings the cluster and the files to the target.
   *
   * @param startsAllNodes whether to start every stopped node, and not only the added ones
   */
  @SuppressWarnings("try") // The lock is only held.
  void apply(Target target, boolean startsAllNodes) throws IOException, InterruptedException {
    // The files and the added nodes of one command would replace or stop those of another.
    try (FileChannel _ = directory.lockChange()) {
      applyLocked(target, startsAllNodes);
    }
  }

  private void applyLocked(Target target, boolean startsAllNodes)
      throws IOException, InterruptedException {
    NodeProcesses processes = new NodeProcesses(directory, target.config());
    List<NodeConfig> localNodes = directory.listLocalNodes(target.config());
    List<NodeConfig> added =
        localNodes.stream()
            .filter(
                node ->
                    node.getRole() != Topology.Role.COMMIT_LOG
                        && change.getActive().findNode(node.getName()) == null)
            .toList();
    List<NodeConfig> started = startsAllNodes ? localNodes : added;
    checkRunningNodesStay(target.config(), processes);
    LocalCluster.checkPortsAreFree(
        started.stream()
            .filter(node -> processes.findAnyProcess(node.getName()).isEmpty())
            .toList());

    if (!target.plan().steps().isEmpty()) {
      activate(target, processes, started, added);
    }
    directory.installFiles(target.clusterText(), target.config().federationText());
    new NodeProcesses(directory, directory.addAuxiliaryNodes(target.config())).stopOtherNodes();
  }

  private void checkRunningNodesStay(ClusterConfig config, NodeProcesses processes) {
    for (NodeConfig node : previous.nodes()) {
      boolean isMoved =
          config.nodes().stream()
              .anyMatch(
                  next ->
                      next.getName().equals(node.getName()) && !next.node().equals(node.node()));
      if (isMoved && processes.findProcess(node.getName()).isPresent()) {
        throw new CommandException(
            "these options move the running node "
                + node.getName()
                + "; run `docfed cluster down` first");
      }
    }
  }

  private void activate(
      Target target, NodeProcesses processes, List<NodeConfig> started, List<NodeConfig> added)
      throws IOException, InterruptedException {
    ClusterDirectory.SavedFiles savedFiles = directory.saveFiles();
    List<NodeConfig> newProcesses = new ArrayList<>();
    Progress progress = new Progress("Applying version " + target.plan().proposed().version());
    ClusterChange.Listener listener =
        new ClusterChange.Listener() {
          @Override
          public void onAnnounced() throws IOException {
            if (!started.isEmpty()) {
              directory.installFiles(target.clusterText(), target.config().federationText());
              newProcesses.addAll(processes.startNodes(started, false));
            }
          }

          @Override
          public void onProgress(String status) {
            progress.update(status);
            processes.checkRunning(newProcesses);
          }
        };

    try {
      // Nodes that start here, or that the operator starts elsewhere, need their time.
      boolean awaitsStarts =
          !started.isEmpty()
              || target.plan().proposed().nodes().stream()
                  .anyMatch(node -> change.getActive().findNode(node.name()) == null);
      List<String> lateNames =
          change.activate(
              target.plan(),
              target.config(),
              awaitsStarts ? START_TIMEOUT : UNREACHABLE_TIMEOUT,
              listener);
      lateNames =
          lateNames.stream()
              .filter(name -> newProcesses.stream().noneMatch(node -> node.getName().equals(name)))
              .toList();
      progress.finish(
          lateNames.isEmpty()
              ? "active"
              : "active; " + String.join(", ", lateNames) + " will switch once running");
    } catch (ChangeAbortedException e) {
      processes.stopNodes(added.stream().filter(newProcesses::contains).toList());
      savedFiles.restore();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    change.close();
  }
}

package io.docfed.cli.backup;

import com.google.common.collect.Lists;
import io.docfed.cli.cluster.LocalCluster;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.io.Progress;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.NodeConfig;
import io.docfed.cli.node.NodeDirectory;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.model.catalog.Shard;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.Codecs;
import io.docfed.rpc.Topology;
import io.docfed.source.node.rebaseline.Rebaseline;
import io.docfed.source.wire.AmendmentRecord;
import io.docfed.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/**
 * The part of a recovery that needs the commit log running. A file in each node's directory holds
 * the node's next {@link Step}, so that the command continues after an interruption.
 */
final class PendingRecovery {
  private enum Step {
    REBASELINE,
    START,
    /** A replica whose database was not compared may never become ready. */
    START_WITHOUT_WAIT
  }

  private final LocalCluster cluster;
  private final List<NodeConfig> nodes;
  private final String backupId;

  /** backupId is empty without a backup. */
  PendingRecovery(LocalCluster cluster, String backupId) {
    this.backupId = backupId;
    this.cluster = cluster;
    nodes = RestoreTargets.listLocalNodes(cluster);
  }

  boolean exists() {
    return !nodes.isEmpty() && nodes.stream().allMatch(node -> Files.exists(getStepFile(node)));
  }

  /** Throws if this run names a backup from which the directories were not filled. */
  void checkBackup() throws IOException {
    if (!backupId.isEmpty() && !Files.readString(getBackupIdFile()).equals(backupId)) {
      throw new CommandException(
          "an earlier run has filled the nodes' directories without this backup; to use it, stop the cluster, move those directories away, and run the command again");
    }
  }

  void save(
      List<NodeConfig> rebaselinedNodes,
      List<NodeConfig> otherReplicas,
      List<AmendmentRecord> keptAmendments)
      throws IOException {
    Files.write(
        getAmendmentFile(),
        Codecs.encode(output -> Codecs.writeList(output, keptAmendments, AmendmentRecord::write)),
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
    DurableFiles.writeString(getBackupIdFile(), backupId);
    for (NodeConfig node : nodes) {
      writeStep(
          node,
          rebaselinedNodes.contains(node)
              ? Step.REBASELINE
              : otherReplicas.contains(node) ? Step.START_WITHOUT_WAIT : Step.START);
    }
  }

  /** Returns once this machine's nodes are ready. The other machines must do the same meanwhile. */
  void startCluster() throws IOException, InterruptedException {
    Progress progress = new Progress("Starting");
    List<NodeConfig> logNodes = cluster.getConfig().getNodes(Topology.Role.COMMIT_LOG);
    cluster.getProcesses().startNodes(logNodes.stream().filter(nodes::contains).toList(), false);
    cluster.waitUntilReady(logNodes, progress);
    List<NodeConfig> rebaselinedNodes = listNodes(Step.REBASELINE);
    cluster.getProcesses().stopNodes(rebaselinedNodes);
    for (NodeConfig node : rebaselinedNodes) {
      progress.update("making the database of " + node.getName() + " its baseline");
      acceptDatabase(node);
      writeStep(node, Step.START);
    }
    if (!cluster.getConfig().federation().listLiveSources().isEmpty()) {
      recoverLiveSources(progress);
    }
    waitForOtherDatabases(progress);
    cluster.getProcesses().startNodes(cluster.getLocalNodes(), false);
    List<NodeConfig> awaitedNodes = new ArrayList<>(cluster.getLocalNodes());
    for (NodeConfig node : listNodes(Step.START_WITHOUT_WAIT)) {
      System.out.println(
          "If " + node.getName() + " stays recovering, give it an empty database and directory.");
      awaitedNodes.remove(node);
    }
    cluster.waitUntilReady(awaitedNodes, progress);
    // An agent starts every node of its machine, so it comes last.
    NodeConfig agent = cluster.getDirectory().findAgent(cluster.getConfig());
    if (agent != null) {
      cluster.startNodes(List.of(agent));
    }
    for (NodeConfig node : nodes) {
      Files.delete(getStepFile(node));
    }
    if (!nodes.isEmpty()) {
      Files.delete(getBackupIdFile());
      Files.delete(getAmendmentFile());
    }
    progress.finish(awaitedNodes.size() + " nodes ready");
  }

  /**
   * A kept database's node starts once its amendments' ids are in the log. Before that, a mediator
   * would report them as aborted.
   */
  private void waitForOtherDatabases(Progress progress) throws IOException, InterruptedException {
    ClusterConfig config = cluster.getConfig();
    List<NodeConfig> otherNodes =
        config.federation().getShards().stream()
            .filter(shard -> shard.source().isManaged() && shard.source().hasOwnerRows())
            .map(
                shard ->
                    config
                        .getTopology()
                        .getReplicas(shard.source().name(), shard.number())
                        .getFirst())
            .map(node -> config.getNode(node.name()))
            .filter(node -> !nodes.contains(node))
            .toList();
    if (!otherNodes.isEmpty()) {
      cluster
          .getProcesses()
          .startNodes(
              cluster.getLocalNodes().stream()
                  .filter(node -> node.getRole() == Topology.Role.SOURCE)
                  .toList(),
              false);
      System.out.println(
          "Waiting until the other machines have recovered "
              + String.join(", ", Lists.transform(otherNodes, NodeConfig::getName)));
      cluster.waitUntilReady(otherNodes, progress);
    }
  }

  /** No mediator runs yet: it would serve the backup's mirrors beside the newer databases. */
  private void recoverLiveSources(Progress progress) throws IOException, InterruptedException {
    LiveRecovery.run(cluster, readKeptAmendments(), progress);
  }

  private List<AmendmentRecord> readKeptAmendments() throws IOException {
    return nodes.isEmpty()
        ? List.of()
        : Codecs.readList(
            new ByteReader(Files.readAllBytes(getAmendmentFile())), AmendmentRecord::read);
  }

  private Path getAmendmentFile() {
    return getNodeDirectory(nodes.getFirst()).resolve("recovery-amendments");
  }

  private void acceptDatabase(NodeConfig node) throws IOException {
    ClusterConfig config = cluster.getConfig();
    Shard shard = RestoreTargets.getShard(config, node);
    try (NodeDirectory directory = NodeDirectory.open(getNodeDirectory(node), config, node);
        CommitLog log =
            CommitLogs.connect(
                config.federation(),
                config.getTopology(),
                cluster.getConnection().getTransport())) {
      new Rebaseline(config.getFiles(), shard, directory.getDataDirectory(), log)
          .accept(
              Rebaseline.RequestSink.NONE,
              report -> {
                if (!report.missingCommits().isEmpty()) {
                  throw new CommandException(
                      "the database of %s lacks commits of the backup. Run `docfed source rebaseline %s`, which lists them, and then this command again"
                          .formatted(node.getName(), shard.source().name()));
                }
              },
              readKeptAmendments());
    }
  }

  private List<NodeConfig> listNodes(Step step) throws IOException {
    List<NodeConfig> selected = new ArrayList<>();
    for (NodeConfig node : nodes) {
      if (Files.readString(getStepFile(node)).strip().equals(step.name())) {
        selected.add(node);
      }
    }
    return selected;
  }

  private void writeStep(NodeConfig node, Step step) throws IOException {
    DurableFiles.writeString(getStepFile(node), step + "\n");
  }

  private Path getBackupIdFile() {
    return getNodeDirectory(nodes.getFirst()).resolve("recovery-backup");
  }

  private Path getStepFile(NodeConfig node) {
    return getNodeDirectory(node).resolve("recovery-step");
  }

  private Path getNodeDirectory(NodeConfig node) {
    return cluster.getDirectory().getNodeDirectory(node.getName());
  }
}

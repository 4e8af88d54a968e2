package io.docfed.cli.source;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import io.docfed.cli.cluster.DataDirectoryOption;
import io.docfed.cli.cluster.LocalCluster;
import io.docfed.cli.cluster.NodeProcesses;
import io.docfed.cli.cluster.NodeStatus;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.node.NodeConfig;
import io.docfed.cli.node.NodeDirectory;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.model.Deadline;
import io.docfed.model.Suggestions;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.rpc.Topology;
import io.docfed.source.node.SourceNode;
import io.docfed.source.node.rebaseline.Rebaseline;
import io.docfed.source.node.rebaseline.RebaselineReport;
import io.docfed.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code docfed source rebaseline}. It changes nothing until every shard has been compared. */
@Command(
    name = "rebaseline",
    description = {
      "Accept a managed source's database as it stands. Never writes to the owner's tables.",
      "Lists the acknowledged amendments that the database lacks, and then needs --export or --discard."
    })
public final class RebaselineCommand implements Callable<Integer> {
  @Mixin private DataDirectoryOption dataDirectory = new DataDirectoryOption();

  @Parameters(paramLabel = "SOURCE", description = "The source's name in the federation file.")
  private String sourceName = "";

  @Option(
      names = "--node",
      split = ",",
      paramLabel = "NODE",
      description =
          "The nodes whose databases are accepted, one for each shard. Default: the source's nodes on this machine, if they have no replicas.")
  private List<String> nodeNames = new ArrayList<>();

  @Option(
      names = "--export",
      paramLabel = "DIR",
      description =
          "Write what the database lacks into this new directory, as requests for `docfed amend`.")
  private @Nullable Path exportDirectory;

  @Option(
      names = "--discard",
      description = "Continue without what the database lacks, apart from what --export keeps.")
  private boolean discardsMissingCommits;

  @Option(
      names = "--keep-newer",
      description = "Accept a database that is newer than the restored commit log.")
  private boolean keepsNewerDatabase;

  @Option(names = "--dry-run", description = "List, and export if asked, but change nothing.")
  private boolean isDryRun;

  private long requestCount;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (exportDirectory != null
        && Files.exists(exportDirectory)
        && !(Files.isDirectory(exportDirectory)
            && MoreFiles.listFiles(exportDirectory).isEmpty())) {
      throw new CommandException(
          "--export: "
              + exportDirectory
              + " is not an empty directory. Name another, and keep this one: if an earlier run wrote it, no later run exports those requests again");
    }
    try (LocalCluster cluster = LocalCluster.open(dataDirectory.getPath());
        CommitLog log =
            CommitLogs.connect(
                cluster.getConfig().federation(),
                cluster.getConfig().getTopology(),
                cluster.getConnection().getTransport())) {
      Map<NodeConfig, Rebaseline> rebaselines = new LinkedHashMap<>();
      for (NodeConfig node : selectNodes(cluster)) {
        rebaselines.put(
            node,
            new Rebaseline(
                cluster.getConfig().getFiles(),
                getShard(cluster, node),
                NodeDirectory.resolveDataDirectory(
                    cluster.getDirectory().getNodeDirectory(node.getName())),
                log));
      }
      if (isDryRun) {
        for (Map.Entry<NodeConfig, Rebaseline> entry : rebaselines.entrySet()) {
          printReport(entry.getKey(), entry.getValue().compare(this::exportRequest));
        }
      } else {
        runWithStoppedNodes(cluster, log, rebaselines);
      }
    }
    if (requestCount > 0) {
      System.out.printf(
          "%s has %d requests. Check them, and send each with `docfed amend FILE`, in the order of their names.%n",
          exportDirectory, requestCount);
    }
    return 0;
  }

  private List<NodeConfig> selectNodes(LocalCluster cluster) {
    List<NodeConfig> sourceNodes = listSourceNodes(cluster);
    if (sourceNodes.isEmpty()) {
      List<String> names =
          Lists.transform(cluster.getConfig().federation().getSources(), Source::name);
      throw new CommandException(
          "the federation has no source \"%s\"%s"
              .formatted(sourceName, Suggestions.suggestName(sourceName, names)));
    }
    List<NodeConfig> nodes =
        nodeNames.isEmpty()
            ? sourceNodes.stream().filter(cluster.getLocalNodes()::contains).toList()
            : nodeNames.stream().distinct().map(cluster::getLocalNode).toList();
    if (nodes.isEmpty()) {
      throw new CommandException("no node of source " + sourceName + " runs on this machine");
    }
    for (NodeConfig node : nodes) {
      if (!sourceNodes.contains(node)) {
        throw new CommandException(node.getName() + " is not a node of source " + sourceName);
      }
      List<NodeConfig> replicas =
          (nodeNames.isEmpty() ? sourceNodes : nodes)
              .stream()
                  .filter(other -> other.node().shardIndex() == node.node().shardIndex())
                  .toList();
      if (replicas.size() > 1) {
        throw new CommandException(
            "%s are replicas of one shard; name the one whose database is accepted with --node"
                .formatted(joinNames(replicas)));
      }
    }
    return nodes;
  }

  private List<NodeConfig> listSourceNodes(LocalCluster cluster) {
    return cluster.getConfig().getNodes(Topology.Role.SOURCE).stream()
        .filter(node -> sourceName.equals(node.node().source()))
        .toList();
  }

  /** Stops the nodes that must not run meanwhile, and starts them again whatever the outcome. */
  private void runWithStoppedNodes(
      LocalCluster cluster, CommitLog log, Map<NodeConfig, Rebaseline> rebaselines)
      throws IOException, InterruptedException {
    boolean replacesMapping = rebaselines.values().iterator().next().replacesMapping();
    List<NodeConfig> affected =
        replacesMapping ? listSourceNodes(cluster) : List.copyOf(rebaselines.keySet());
    List<NodeStatus> statuses = cluster.fetchStatuses(affected);
    List<NodeConfig> readyNodes =
        statuses.stream().filter(NodeStatus::isReady).map(NodeStatus::node).toList();
    List<NodeConfig> running =
        statuses.stream()
            .filter(status -> !status.state().equals("down"))
            .map(NodeStatus::node)
            .toList();
    NodeProcesses processes = cluster.getProcesses();
    List<NodeConfig> unstoppable =
        running.stream().filter(node -> processes.findProcess(node.getName()).isEmpty()).toList();
    if (!unstoppable.isEmpty()) {
      throw new CommandException(
          "stop %s first; this command stops only the nodes that `docfed cluster` has started here"
              .formatted(joinNames(unstoppable)));
    }
    // A refusal leaves the nodes running. Each accepted database is compared again under its guard.
    Map<NodeConfig, RebaselineReport> undecided = new LinkedHashMap<>();
    for (Map.Entry<NodeConfig, Rebaseline> entry : rebaselines.entrySet()) {
      RebaselineReport report = entry.getValue().compare(Rebaseline.RequestSink.NONE);
      if (findRefusal(report) != null) {
        undecided.put(entry.getKey(), report);
      }
    }
    undecided.forEach(RebaselineCommand::printReport);
    undecided.values().forEach(this::checkDecided);
    processes.stopNodes(running);
    try {
      // No write that a stopped node has prepared can commit after the fence.
      var _ = log.commitFence(Deadline.createUnlimited());
      for (NodeConfig node : readyNodes) {
        if (rebaselines.containsKey(node)) {
          checkNothingIsPending(node, requireNonNull(rebaselines.get(node)));
        }
      }
      for (Map.Entry<NodeConfig, Rebaseline> entry : rebaselines.entrySet()) {
        acceptDatabase(cluster, entry.getKey(), entry.getValue());
      }
    } finally {
      processes.startNodes(running, false);
    }
    List<NodeConfig> stopped =
        rebaselines.keySet().stream().filter(node -> !running.contains(node)).toList();
    if (!stopped.isEmpty()) {
      System.out.println("Start " + joinNames(stopped) + " now.");
    }
    System.out.println(
        "Give each other replica the same rows or an empty database, and take a new backup.");
  }

  /** A node that was serving may have stopped before it applied an amendment of the last moment. */
  private static void checkNothingIsPending(NodeConfig node, Rebaseline rebaseline) {
    if (rebaseline.hasUnappliedCommits()) {
      throw new CommandException(
          node.getName()
              + " was accepting amendments, and stopped before it had applied the last one; nothing has changed, so pause the amendments and run the command again");
    }
  }

  @SuppressWarnings("try") // The directory is only locked.
  private void acceptDatabase(LocalCluster cluster, NodeConfig node, Rebaseline rebaseline)
      throws IOException {
    Path path = cluster.getDirectory().getNodeDirectory(node.getName());
    try (NodeDirectory _ = NodeDirectory.open(path, cluster.getConfig(), node)) {
      rebaseline.accept(
          this::exportRequest,
          report -> {
            printReport(node, report);
            checkDecided(report);
          });
    }
    System.out.println(node.getName() + ": its database is the shard's new baseline");
  }

  private void checkDecided(RebaselineReport report) {
    String refusal = findRefusal(report);
    if (refusal != null) {
      throw new CommandException(refusal);
    }
  }

  private @Nullable String findRefusal(RebaselineReport report) {
    if (report.lostCommit() != 0 && !keepsNewerDatabase) {
      return "the database is newer than the commit log. Other sources that were restored from the backup lack their parts of its later amendments. Restore an older dump of it, or pass --keep-newer";
    }
    if (discardsMissingCommits) {
      return null;
    }
    if (!report.missingRowLines().isEmpty()) {
      return "the database may lack rows that the commit log does not hold, so no request can restore them. Provide a complete database, or pass --discard to continue without them"
          + (report.missingCommits().isEmpty()
              ? ""
              : ", and --export DIR to keep the acknowledged commits as requests");
    }
    return report.missingCommits().isEmpty() || exportDirectory != null
        ? null
        : "the database lacks acknowledged commits. Pass --export DIR to keep them as requests that you can send again, or --discard to continue without them";
  }

  private static void printReport(NodeConfig node, RebaselineReport report) {
    if (report.lostCommit() != 0) {
      System.out.printf(
          "%s: its database has applied commit %d, which the commit log lacks%n",
          node.getName(), report.lostCommit());
    }
    System.out.printf(
        "%s: its database lacks %d acknowledged commits%n",
        node.getName(), report.missingCommits().size());
    for (RebaselineReport.MissingCommit missing : report.missingCommits()) {
      String line =
          "commit %d, %s: document %s: %s%s%s"
              .formatted(
                  missing.number(),
                  missing.origin(),
                  missing.id(),
                  missing.description(),
                  missing.documentCount() > 1
                      ? " (%d documents differ)".formatted(missing.documentCount())
                      : "",
                  missing.isRepairable() ? "" : " (no request can restore this)");
      // Ids, keys and user names are users' text.
      System.out.println("  " + line.replaceAll("\\p{Cc}", " "));
    }
    report.missingRowLines().forEach(line -> System.out.println("  " + line));
    for (long number : report.uncomparedImports()) {
      System.out.printf(
          "  commit %d is an import whose documents the log does not hold, and was not compared%n",
          number);
    }
  }

  private void exportRequest(long commitNumber, String json) throws IOException {
    if (exportDirectory != null) {
      DurableFiles.createPrivateDirectory(exportDirectory);
      DurableFiles.writeString(
          exportDirectory.resolve("%019d-%09d.json".formatted(commitNumber, ++requestCount)),
          json + "\n");
    }
  }

  private static Shard getShard(LocalCluster cluster, NodeConfig node) {
    return SourceNode.getShard(cluster.getConfig().federation(), node.node());
  }

  private static String joinNames(List<NodeConfig> nodes) {
    return String.join(", ", Lists.transform(nodes, NodeConfig::getName));
  }
}

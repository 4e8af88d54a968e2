package io.docfed.cli.cluster;

import com.google.common.collect.Lists;
import io.docfed.cli.io.Progress;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.NodeConfig;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.CommitPage;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.commitlog.raft.MemberFile;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.rpc.Topology;
import io.docfed.server.auth.Accounts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Starts a cluster's stopped nodes. Unless {@link #disableRollback} was called, {@link #close} or
 * an interrupt stops every node that did not run before, also those that another command has added.
 */
public final class ClusterStartup implements AutoCloseable {

  private static final Duration LOG_TIMEOUT = Duration.ofSeconds(30);

  private final LocalCluster cluster;
  private final Set<String> initiallyRunningNames;
  private boolean isNew;

  private boolean isClosed;

  /**
   * A failure before {@link #markLoaded} also deletes a new cluster that is proven to be empty, so
   * that the command can be repeated.
   */
  public ClusterStartup(LocalCluster cluster) {
    this.cluster = cluster;
    isNew = cluster.isNew();
    initiallyRunningNames =
        cluster.getLocalNodes().stream()
            .map(NodeConfig::getName)
            .filter(name -> cluster.getProcesses().findProcess(name).isPresent())
            .collect(Collectors.toSet());
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  /**
   * Starts the nodes and waits until they are ready. Attached nodes exit when this process does.
   *
   * @param current the same directory, whose files may have changed since this object was created
   */
  public void startNodes(LocalCluster current, List<NodeConfig> nodes, boolean attached)
      throws IOException, InterruptedException {
    Progress progress = new Progress("Starting");
    if (JvmOptions.isOversubscribed(nodes.size())) {
      // All others wait for the log, and would take its share of the cores meanwhile.
      List<NodeConfig> logNodes =
          nodes.stream().filter(node -> node.getRole() == Topology.Role.COMMIT_LOG).toList();
      startProcesses(current, logNodes, attached);
      current.waitUntilReady(logNodes, progress);
    }
    startProcesses(current, nodes, attached);
    current.waitUntilReady(nodes, progress);
    new ClusterLiveSources(current).waitUntilStreaming(progress);
    progress.finish(nodes.size() + " nodes ready");
  }

  /** Starts the commit log, which knows the definition that the other nodes will run. */
  void startLog(LocalCluster current) throws IOException, InterruptedException {
    List<NodeConfig> logNodes = current.getConfig().getNodes(Topology.Role.COMMIT_LOG);
    current.startOutgoingLogNodes();
    startProcesses(current, logNodes, false);
    Progress progress = new Progress("Starting");
    List<String> memberNames =
        Lists.transform(
            MemberFile.locate(current.getDirectory().path()).readNodes(), Topology.Node::name);
    NodeConfig member =
        logNodes.stream()
            .filter(node -> memberNames.contains(node.getName()))
            .findFirst()
            .orElse(logNodes.getFirst());
    current.waitUntilReady(List.of(member), progress);
    // An interrupted command may have left nodes in the file that are not members yet.
    new LogMemberChange(current.getDirectory()).applyClusterFile(false);
    current.waitUntilReady(logNodes, progress);
  }

  private synchronized void startProcesses(
      LocalCluster current, List<NodeConfig> nodes, boolean attached)
      throws IOException, InterruptedException {
    if (isClosed) {
      throw new InterruptedException();
    }
    current.getProcesses().startNodes(nodes, attached);
  }

  public synchronized void markLoaded() {
    isNew = false;
  }

  public synchronized void disableRollback() {
    isClosed = true;
  }

  @Override
  public synchronized void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    try {
      ClusterDirectory directory = cluster.getDirectory();
      boolean isDisposable = isNew && stopWritersAndCheckEmpty();
      cluster
          .getProcesses()
          .stopNodes(
              directory.listLocalNodes(directory.loadWrittenConfig()).stream()
                  .filter(node -> !initiallyRunningNames.contains(node.getName()))
                  .toList());
      if (isDisposable) {
        cluster.deleteCreatedFiles();
      } else if (isNew) {
        System.err.println(
            "docfed: "
                + directory.path()
                + " is kept, because it may hold committed data; start it with `docfed cluster up`, or delete it");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Stops all nodes but the log's. Returns true only on proof that nothing was acknowledged. */
  private boolean stopWritersAndCheckEmpty() throws InterruptedException {
    ClusterConfig config = cluster.getConfig();
    List<NodeConfig> logNodes = config.getNodes(Topology.Role.COMMIT_LOG);
    List<NodeConfig> otherNodes =
        config.nodes().stream().filter(node -> !logNodes.contains(node)).toList();
    cluster.getProcesses().stopNodes(config.getNodes(Topology.Role.MEDIATOR));
    cluster.getProcesses().stopNodes(otherNodes);
    // Every write needs a mediator or a source node, and the commit log.
    if (!hasAnyStarted(otherNodes) || !hasAnyStarted(logNodes)) {
      return true;
    }
    Deadline deadline = Deadline.after(LOG_TIMEOUT);
    try (CommitLog log =
        CommitLogs.connectAsFollower(
            config.federation(), config.getTopology(), cluster.getConnection().getTransport())) {
      while (true) {
        try {
          return trySealEmptyLog(log, deadline);
        } catch (DocfedException e) {
          // The log may still be electing its first leader.
          if (e.getCode() != ErrorCode.COMMIT_LOG_UNAVAILABLE
              || deadline.isExpired()
              || !logNodes.stream().allMatch(this::isRunning)) {
            return false;
          }
        }
      }
    }
  }

  /**
   * Takes the next commit, so that an import that is already staged cannot commit after the check.
   * An earlier commit without a shard, such as that of an adoption, has stored nothing.
   */
  private static boolean trySealEmptyLog(CommitLog log, Deadline deadline) {
    long head = log.readSnapshot(deadline).number();
    for (LogPosition position = LogPosition.START; position.number() < head; ) {
      CommitPage page = log.readCommits(null, position, deadline);
      for (Commit commit : page.commits()) {
        if (!(commit instanceof Commit.Fence
            || commit instanceof Commit.DefinitionChange
            || (commit instanceof Commit.Import empty && empty.manifestsByShard().isEmpty()))) {
          return false;
        }
      }
      position = page.position();
    }
    return Accounts.decode(log.readMetadata(deadline)).usersByName().isEmpty()
        && log.commitImport("discard", head, Map.of(), _ -> true, deadline) == head + 1;
  }

  private boolean hasAnyStarted(List<NodeConfig> nodes) {
    return nodes.stream()
        .anyMatch(
            node ->
                isRunning(node)
                    || !Files.notExists(cluster.getDirectory().getNodeDirectory(node.getName())));
  }

  private boolean isRunning(NodeConfig node) {
    return cluster.getProcesses().findProcess(node.getName()).isPresent();
  }
}

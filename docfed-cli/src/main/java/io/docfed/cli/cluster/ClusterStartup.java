package io.docfed.cli.cluster;

import io.docfed.cli.io.Progress;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.NodeConfig;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.rpc.Topology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Starts a cluster's stopped nodes. Unless {@link #disableRollback} was called, {@link #close} or
 * an interrupt stops every node that did not run before, also those that another command has added.
 */
public final class ClusterStartup implements AutoCloseable {

  private final LocalCluster cluster;
  private final Set<String> initiallyRunningNames;
  private boolean isNew;
  private volatile boolean wasReady;
  private boolean isClosed;

  /**
   * A failure before {@link #markLoaded} also deletes a new cluster that has no commit, so that the
   * command can be repeated.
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
   */
  public void startNodes(List<NodeConfig> nodes, boolean attached)
      throws IOException, InterruptedException {
    Progress progress = new Progress("Starting");
    if (JvmOptions.isOversubscribed(nodes.size())) {
      // All others wait for the log, and would take its share of the cores meanwhile.
      List<NodeConfig> logNodes =
          nodes.stream().filter(node -> node.getRole() == Topology.Role.COMMIT_LOG).toList();
      startProcesses(logNodes, attached);
      cluster.waitUntilReady(logNodes, progress);
    }
    startProcesses(nodes, attached);
    cluster.waitUntilReady(nodes, progress);
    wasReady = true;
    progress.finish(nodes.size() + " nodes ready");
  }

  private synchronized void startProcesses(List<NodeConfig> nodes, boolean attached)
      throws IOException, InterruptedException {
    if (isClosed) {
      throw new InterruptedException();
    }
    cluster.getProcesses().startNodes(nodes, attached);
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
      boolean isDisposable = isNew && stopMediatorsAndCheckEmpty();
      cluster
          .getProcesses()
          .stopNodes(
              directory.listLocalNodes(directory.loadConfig()).stream()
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

  /** Returns whether the log has no commit. Mediators accept amendments during an import. */
  private boolean stopMediatorsAndCheckEmpty() throws InterruptedException {
    ClusterConfig config = cluster.getConfig();
    cluster.getProcesses().stopNodes(config.getNodes(Topology.Role.MEDIATOR));
    try (CommitLog log =
        CommitLogs.connectAsFollower(
            config.federation(), config.getTopology(), cluster.getConnection().getTransport())) {
      return log.readSnapshot(Deadline.createUnlimited()).number() == 0;
    } catch (DocfedException _) {
      // The log is unavailable. That is expected only if the start itself failed.
      return !wasReady;
    }
  }
}

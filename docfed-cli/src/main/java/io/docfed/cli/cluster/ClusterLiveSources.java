package io.docfed.cli.cluster;

import io.docfed.cli.io.Progress;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.mediator.live.LiveSourceStatus;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.rpc.Transport;
import io.docfed.source.retention.LogRetention;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The live sources of a running cluster, as its commit log reports them. */
record ClusterLiveSources(LocalCluster cluster) {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** How long a source may stay disconnected, or lag after its load, before a wait for it ends. */
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(20);

  /** Returns none while the commit log is unavailable, which the nodes' states show. */
  List<LiveSourceStatus> fetchStatuses() throws IOException {
    ClusterConfig config = cluster.getConfig();
    if (config.federation().listLiveSources().isEmpty()) {
      return List.of();
    }
    try (CommitLog log =
        CommitLogs.connectAsFollower(
            config.federation(), config.getTopology(), cluster.getConnection().getTransport())) {
      return LiveSourceStatus.readAll(config.federation(), log, Deadline.after(READ_TIMEOUT));
    } catch (DocfedException _) {
      return List.of();
    }
  }

  /** Returns null without a live source, and while the commit log is unavailable. */
  LogRetention.@Nullable Plan fetchRetention() {
    ClusterConfig config = cluster.getConfig();
    if (config.federation().listLiveSources().isEmpty()) {
      return null;
    }
    Transport transport = cluster.getConnection().getTransport();
    try (CommitLog log =
        CommitLogs.connectAsFollower(config.federation(), config.getTopology(), transport)) {
      return new LogRetention(config.federation(), config.getTopology(), log, transport)
          .createPlan(Deadline.after(READ_TIMEOUT));
    } catch (DocfedException _) {
      return null;
    }
  }

  /** Waits for the sources that are loading, and warns of those that do not stream then. */
  void waitUntilStreaming(Progress progress) throws IOException, InterruptedException {
    Deadline deadline = Deadline.after(RECOVERY_TIMEOUT);
    while (true) {
      List<LiveSourceStatus> pending =
          fetchStatuses().stream().filter(status -> !status.state().equals("streaming")).toList();
      if (pending.stream()
          .anyMatch(status -> status.state().equals("loading") && status.reason().isEmpty())) {
        deadline = Deadline.after(RECOVERY_TIMEOUT);
      }
      if (pending.stream().allMatch(status -> status.state().equals("diverged"))
          || deadline.isExpired()) {
        pending.forEach(
            status ->
                System.err.printf(
                    "warning: the live source %s is %s. %s%n",
                    status.source(), status.state(), status.reason()));
        return;
      }
      progress.update(pending.size() + " live sources are not yet streaming");
      Thread.sleep(POLL_INTERVAL);
    }
  }
}

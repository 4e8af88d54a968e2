package io.docfed.cli.backup;

import static java.util.Objects.requireNonNull;

import io.docfed.cli.cluster.LocalCluster;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.io.Progress;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.mediator.live.LiveSourceStatus;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.source.client.RemoteSources;
import io.docfed.source.node.recovery.AmendmentIds;
import io.docfed.source.wire.AmendmentRecord;
import io.docfed.source.wire.OwnerCall;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** Makes the mirrors follow their databases as they stand, while the commit log runs. */
final class LiveRecovery {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(10);

  /** How long a source may neither stream nor read its tables. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);

  private LiveRecovery() {}

  static boolean hasLocalNode(LocalCluster cluster, Source source) {
    return cluster.getLocalNodes().stream()
        .filter(cluster.getConfig().getNodes(Topology.Role.SOURCE)::contains)
        .anyMatch(
            node -> RestoreTargets.getShard(cluster.getConfig(), node).source().equals(source));
  }

  /**
   * Commits the ids of the kept amendments, starts the source nodes, and returns once the live
   * sources with amendments stream. Can be repeated.
   */
  static void run(LocalCluster cluster, List<AmendmentRecord> keptAmendments, Progress progress)
      throws IOException, InterruptedException {
    ClusterConfig config = cluster.getConfig();
    Federation federation = config.federation();
    Transport transport = cluster.getConnection().getTransport();
    try (CommitLog log = CommitLogs.connect(federation, config.getTopology(), transport);
        RemoteSources sources = new RemoteSources(federation, config.getTopology(), transport)) {
      Deadline unlimited = Deadline.createUnlimited();
      keptAmendments.stream()
          .mapToLong(AmendmentRecord::number)
          .max()
          .ifPresent(number -> log.skipCommitNumbers(number, unlimited));
      AmendmentIds.commitIds(keptAmendments, log, unlimited);
      cluster
          .getProcesses()
          .startNodes(
              config.getNodes(Topology.Role.SOURCE).stream()
                  .filter(cluster.getLocalNodes()::contains)
                  .toList(),
              false);
      waitUntilStreaming(federation, log, sources, progress);
    }
  }

  private static void waitUntilStreaming(
      Federation federation, CommitLog log, RemoteSources sources, Progress progress)
      throws InterruptedException {
    for (Deadline stall = Deadline.after(STALL_TIMEOUT); ; Thread.sleep(POLL_INTERVAL)) {
      List<LiveSourceStatus> pending =
          LiveSourceStatus.readAll(federation, log, Deadline.after(CALL_TIMEOUT)).stream()
              .filter(status -> !status.state().equals("streaming"))
              .filter(status -> getSource(federation, status).hasPreparedWrites())
              .toList();
      if (pending.isEmpty()) {
        return;
      }
      for (LiveSourceStatus status : pending) {
        if (status.state().equals("diverged")) {
          keepNewerAmendments(sources, getSource(federation, status));
        } else if (isScanning(status)) {
          stall = Deadline.after(STALL_TIMEOUT);
        }
      }
      if (stall.isExpired()) {
        LiveSourceStatus first = pending.getFirst();
        throw new CommandException(
            "the live source %s is %s: %s. Correct that, and run this command again"
                .formatted(first.source(), first.state(), first.reason()));
      }
      progress.update(pending.size() + " live sources are not yet streaming");
    }
  }

  private static boolean isScanning(LiveSourceStatus status) {
    return Set.of("loading", "resynchronizing").contains(status.state());
  }

  private static Source getSource(Federation federation, LiveSourceStatus status) {
    return requireNonNull(federation.findSource(status.source()));
  }

  /** The survey has compared those amendments, and the operator has accepted its doubts. */
  private static void keepNewerAmendments(RemoteSources sources, Source source) {
    Deadline deadline = Deadline.after(CALL_TIMEOUT);
    OwnerCall.Reconcile decision =
        new OwnerCall.Reconcile(OwnerCall.Reconcile.Action.NONE, List.of(), false, true);
    OwnerCall.Reconcile.Report report =
        deadline.await(sources.callOwnerDatabase(source, decision, deadline));
    if (!report.lostLines().isEmpty() || !report.newerLines().isEmpty()) {
      throw new CommandException(
          "the database of %1$s and the backup have other amendments. Run `docfed source reconcile %1$s`, which lists them, and then this command again"
              .formatted(source));
    }
  }
}

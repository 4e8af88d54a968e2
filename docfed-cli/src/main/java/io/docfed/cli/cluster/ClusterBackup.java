package io.docfed.cli.cluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.rpc.Topology;
import io.docfed.source.backup.BackupStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The continuous backup of a running cluster, as {@code docfed cluster status} shows it. */
final class ClusterBackup {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);

  private ClusterBackup() {}

  /** Returns null without such a backup, and while the commit log is unavailable. */
  static @Nullable BackupStatus fetchStatus(LocalCluster cluster, List<NodeStatus> statuses) {
    if (statuses.stream()
        .noneMatch(
            status -> status.isReady() && status.node().getRole() == Topology.Role.COMMIT_LOG)) {
      return null;
    }
    try (CommitLog log =
        CommitLogs.connectWithoutFederation(
            cluster.getConfig().getTopology(), cluster.getConnection().getTransport())) {
      return BackupStatus.find(log, Deadline.after(READ_TIMEOUT));
    } catch (DocfedException _) {
      return null;
    }
  }

  static String formatText(@Nullable BackupStatus status) {
    if (status == null) {
      return "";
    }
    String gap = status.findGap(System.currentTimeMillis());
    return gap != null
        ? "\n\nwarning: the continuous backup has a gap, because " + gap
        : "\n\nThe continuous backup reaches snapshot %d, at %s"
            .formatted(status.lastNumber(), Instant.ofEpochMilli(status.coveredMillis()));
  }

  static void addJson(ObjectNode root, @Nullable BackupStatus status) {
    if (status != null) {
      root.putObject("backup")
          .put("snapshot", status.lastNumber())
          .put("covered_until", Instant.ofEpochMilli(status.coveredMillis()).toString())
          .put("gap", status.findGap(System.currentTimeMillis()));
    }
  }
}

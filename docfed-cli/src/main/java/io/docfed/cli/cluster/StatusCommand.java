package io.docfed.cli.cluster;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import com.google.common.util.concurrent.RateLimiter;
import io.docfed.cli.io.MediatorClient;
import io.docfed.cli.io.Progress;
import io.docfed.cli.node.ClusterConnection;
import io.docfed.cli.node.NodeConfig;
import io.docfed.cli.node.PlacementFile;
import io.docfed.mediator.live.LiveSourceStatus;
import io.docfed.rpc.DiskUsage;
import io.docfed.source.backup.BackupStatus;
import io.docfed.source.retention.LogRetention;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code docfed cluster status}. */
@Command(name = "status", description = "Show the state of each node.")
final class StatusCommand implements Callable<Integer> {
  private static final double REFRESHES_PER_SECOND = 0.1;

  @Mixin private DataDirectoryOption dataDirectory = new DataDirectoryOption();

  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  @Option(names = "--wait", description = "First wait until all nodes are ready.")
  private boolean shouldWait;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterDirectory directory = ClusterDirectory.open(dataDirectory.getPath());
    directory.tryRefreshPlacement();
    if (shouldWait) {
      waitUntilReady(directory);
    }
    try (LocalCluster cluster = LocalCluster.openAsWritten(directory.path())) {
      List<NodeStatus> statuses = new ArrayList<>();
      for (NodeStatus status : cluster.fetchStatuses(cluster.getConfig().nodes())) {
        statuses.add(addExitReason(cluster, status));
      }
      List<LiveSourceStatus> liveSources = new ClusterLiveSources(cluster).fetchStatuses();
      LogRetention.Plan retention =
          liveSources.isEmpty() ? null : new ClusterLiveSources(cluster).fetchRetention();
      Map<String, DiskUsage> disks =
          DiskUsage.fetchAll(
              statuses.stream()
                  .filter(status -> status.code() != null)
                  .map(status -> cluster.getConnection().getPeer(status.node()))
                  .toList());
      BackupStatus backup = ClusterBackup.fetchStatus(cluster, statuses);
      System.out.println(
          json
              ? formatJson(cluster.getDirectory(), statuses, disks, liveSources, retention, backup)
              : formatTable(statuses)
                  + formatLiveSources(liveSources)
                  + formatRetention(retention)
                  + ClusterBackup.formatText(backup)
                  + formatLowDisks(disks));
    }
    return 0;
  }

  private static String formatLowDisks(Map<String, DiskUsage> disks) {
    String lines =
        disks.entrySet().stream()
            .filter(entry -> entry.getValue().isLow())
            .sorted(Map.Entry.comparingByKey())
            .map(
                entry ->
                    String.format(
                        Locale.ROOT,
                        "%nwarning: the disk of %s has only %,d of %,d MiB free",
                        entry.getKey(),
                        entry.getValue().freeBytes() >> 20,
                        entry.getValue().totalBytes() >> 20))
            .collect(Collectors.joining());
    return lines.isEmpty() ? "" : "\n" + lines;
  }

  private static String formatRetention(LogRetention.@Nullable Plan plan) {
    return plan == null || plan.limit().obstacle().isEmpty()
        ? ""
        : "\n\nThe commit log keeps changes beyond history_retention, because "
            + plan.limit().obstacle();
  }

  /** Begins again whenever the controller has replaced a node, which may be the awaited one. */
  private static void waitUntilReady(ClusterDirectory directory)
      throws IOException, InterruptedException {
    Progress progress = new Progress("Waiting");
    RateLimiter refreshLimiter = RateLimiter.create(REFRESHES_PER_SECOND);
    while (true) {
      PlacementFile known = PlacementFile.read(directory.path());
      try (LocalCluster cluster = LocalCluster.openAsWritten(directory.path())) {
        if (cluster.waitUntilReady(
            cluster.getConfig().nodes(),
            progress,
            () -> refreshLimiter.tryAcquire() && !refreshPlacement(directory).equals(known))) {
          return;
        }
      }
    }
  }

  private static PlacementFile refreshPlacement(ClusterDirectory directory) {
    try {
      directory.tryRefreshPlacement();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return PlacementFile.read(directory.path());
  }

  private static String formatLiveSources(List<LiveSourceStatus> sources) {
    String format = "%n%-20s %-10s %-16s %-13s %s";
    StringBuilder table = new StringBuilder();
    if (!sources.isEmpty()) {
      table
          .append("\n")
          .append(
              format.formatted("LIVE SOURCE", "LAG MS", "RETAINED WAL", "INVALID ROWS", "STATE"));
    }
    for (LiveSourceStatus source : sources) {
      table.append(
          format.formatted(
              source.source(),
              Objects.toString(source.lagMs(), "-"),
              source.retainedWalBytes(),
              source.invalidRowCount(),
              source.state() + (source.reason().isEmpty() ? "" : " (" + source.reason() + ")")));
    }
    return table.toString();
  }

  private static NodeStatus addExitReason(LocalCluster cluster, NodeStatus status)
      throws IOException {
    return status.pid() != null || !cluster.getLocalNodes().contains(status.node())
        ? status
        : cluster
            .getProcesses()
            .findExitReason(status.node().getName())
            .map(reason -> status.withDetail("exited: " + reason))
            .orElse(status);
  }

  private static String formatJson(
      ClusterDirectory directory,
      List<NodeStatus> statuses,
      Map<String, DiskUsage> disks,
      List<LiveSourceStatus> liveSources,
      LogRetention.@Nullable Plan retention,
      @Nullable BackupStatus backup) {
    ObjectNode root = MediatorClient.createObject();
    ClusterBackup.addJson(root, backup);
    if (retention != null) {
      root.putObject("log_retention")
          .put("expired_through", retention.expiredNumber())
          .put("held_back_by", Strings.emptyToNull(retention.limit().obstacle()));
    }
    ArrayNode entries = root.putArray("nodes");
    for (NodeStatus status : statuses) {
      NodeConfig node = status.node();
      DiskUsage disk = disks.get(node.getName());
      entries
          .addObject()
          .put("name", node.getName())
          .put("role", node.getRoleName())
          .put("source", node.node().source())
          .put("pid", status.pid())
          .put("address", Objects.requireNonNullElse(node.http(), node.getAddress()).toString())
          .put("data_dir", directory.getNodeDirectory(node.getName()).toString())
          .put("state", status.state())
          .put("detail", status.detail())
          .put("disk_free_bytes", disk == null ? null : disk.freeBytes())
          .put("disk_size_bytes", disk == null ? null : disk.totalBytes())
          .put("disk_is_low", disk != null && disk.isLow());
      if (ClusterConnection.LEADER_DETAIL.equals(status.detail())) {
        root.put("log_leader", node.getName());
      }
    }
    for (LiveSourceStatus source : liveSources) {
      root.withArrayProperty("live_sources")
          .addObject()
          .put("source", source.source())
          .put("state", source.state())
          .put("reason", source.reason())
          .put("node", source.node())
          .put("lag_ms", source.lagMs())
          .put("retained_wal_bytes", source.retainedWalBytes())
          .put("invalid_row_count", source.invalidRowCount());
    }
    return root.toPrettyString();
  }

  private static String formatTable(List<NodeStatus> statuses) {
    String format = "%-20s %-11s %-22s %-8s %s";
    return statuses.stream()
        .map(
            status ->
                format.formatted(
                    status.node().getName(),
                    status.node().getRoleName(),
                    Objects.requireNonNullElse(status.node().http(), status.node().getAddress()),
                    Objects.toString(status.pid(), "-"),
                    status.state() + (status.detail() == null ? "" : " (" + status.detail() + ")")))
        .collect(
            Collectors.joining(
                "\n", format.formatted("NAME", "ROLE", "ADDRESS", "PID", "STATE") + "\n", ""));
  }
}

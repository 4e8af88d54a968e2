package io.docfed.cli.backup;

import io.docfed.cli.cluster.LocalCluster;
import io.docfed.cli.cluster.NodeStatus;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Shard;
import io.docfed.rpc.Topology;
import io.docfed.source.node.apply.ShardCommits;
import io.docfed.source.node.rebaseline.ReplacedRows;
import io.docfed.source.node.storage.ShardStorage;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Asks a running commit log whether it can continue from the restored shards. */
final class RunningLogCheck implements AutoCloseable {
  private static final Duration LOG_TIMEOUT = Duration.ofSeconds(30);

  private final CommitLog log;

  private RunningLogCheck(CommitLog log) {
    this.log = log;
  }

  /** Returns null unless all commit-log nodes are ready. Each source node checks the same later. */
  static @Nullable RunningLogCheck connect(LocalCluster cluster) throws InterruptedException {
    ClusterConfig config = cluster.getConfig();
    if (!cluster.fetchStatuses(config.getNodes(Topology.Role.COMMIT_LOG)).stream()
        .allMatch(NodeStatus::isReady)) {
      return null;
    }
    return new RunningLogCheck(
        CommitLogs.connectAsFollower(
            config.federation(), config.getTopology(), cluster.getConnection().getTransport()));
  }

  /** Call this before the stores are filled. */
  void checkPositions(List<ShardRestore> shards) throws IOException {
    for (ShardRestore shard : shards) {
      LogPosition position = shard.readPosition();
      if (!log.containsPosition(position, Deadline.after(LOG_TIMEOUT))) {
        throw new CommandException(
            "the commit log lacks the backup's commit %d, so the backup is from another cluster, or from commits that a restore has discarded"
                .formatted(position.number()));
      }
      // Throws if the changes after the backup have expired.
      if (shard.getShard().source().isLive()) {
        var _ = log.readCommits(shard.getShard().getName(), position, Deadline.after(LOG_TIMEOUT));
      }
    }
  }

  /**
   * Call this before the stores are filled. Only a replica has the documents of an import that the
   * log does not hold, and a live source loads its mirror again.
   */
  void checkImports(LocalCluster cluster, List<ShardRestore> shards)
      throws IOException, InterruptedException {
    for (ShardRestore restore : shards) {
      Shard shard = restore.getShard();
      if (shard.source().isLive()
          || cluster.fetchStatuses(cluster.getConfig().listGroup(restore.getNode())).stream()
              .anyMatch(NodeStatus::isReady)) {
        continue;
      }
      long lastCommit = log.readSnapshot(Deadline.after(LOG_TIMEOUT)).getLastCommit(shard);
      for (Commit commit :
          new ShardCommits(
              log, shard, restore.readPosition(), lastCommit, Deadline.createUnlimited())) {
        if (commit instanceof Commit.Import imported
            && imported.manifestsByShard().values().stream()
                .anyMatch(manifest -> manifest.length == 0)) {
          throw new CommandException(
              "the commit log cannot continue %s from this backup, because %s. Start a replica that has them, or restore a later backup"
                  .formatted(
                      restore.getNode().getName(),
                      new UnloggedRows(commit.getNumber(), Set.of(shard.getName()), true)
                          .describe()));
        }
      }
    }
  }

  /** Call this afterwards: rows that a rebaseline has replaced are still the best ones left. */
  void checkBaselines(List<ShardRestore> shards) throws IOException {
    for (ShardRestore restore : shards) {
      Shard shard = restore.getShard();
      Commit.Baseline baseline;
      try (ShardStorage storage = restore.createStorage()) {
        baseline = ReplacedRows.findUnmatchedBaseline(log, storage, restore.readPosition());
      }
      if (baseline != null) {
        throw new CommandException(
            "%s now has the backup's rows, but cannot become ready with them, because commit %d has replaced them. Empty its database and restore a later backup, or run `docfed source rebaseline %s`"
                .formatted(
                    restore.getNode().getName(), baseline.getNumber(), shard.source().name()));
      }
    }
  }

  @Override
  public void close() {
    log.close();
  }
}

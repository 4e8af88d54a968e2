package io.docfed.cli.backup;

import io.docfed.cli.cluster.LocalCluster;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.LogDivergedException;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.commitlog.raft.CommitArchiver;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.rpc.Transport;
import io.docfed.source.backup.ShardBackup;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Adds the commits of a running cluster to its backup. */
record IncrementalBackup(LocalCluster cluster, BackupDirectory backup) {
  /** With an interval, repeats until the process is stopped, and waits out the log's outages. */
  void addCommits(@Nullable Duration interval) throws IOException, InterruptedException {
    ClusterConfig config = cluster.getConfig();
    if (!config.federation().listLiveSources().isEmpty()) {
      throw new CommandException(
          "a federation with live sources needs full backups; omit --incremental");
    }
    LogPosition start = readPosition(config);
    Transport transport = cluster.getConnection().getTransport();
    try (CommitLog log = CommitLogs.connectWithoutFederation(config.getTopology(), transport)) {
      CommitArchiver archiver =
          new CommitArchiver(log, config.getTopology(), transport, backup.getSegments());
      System.out.printf(
          "%s reaches snapshot %d%n", backup.path(), archiver.archiveCommits(start).number());
      while (interval != null) {
        Thread.sleep(interval);
        try {
          var _ = archiver.archiveCommits(start);
        } catch (DocfedException e) {
          if (e.getCode() != ErrorCode.COMMIT_LOG_UNAVAILABLE
              || e instanceof LogDivergedException) {
            throw e;
          }
          System.err.println("warning: " + e.getMessage());
        }
      }
    }
  }

  /** Only a shard's file has the position's checksum. */
  private LogPosition readPosition(ClusterConfig config) throws IOException {
    var _ = backup.readSnapshot();
    for (Shard shard : config.federation().getShards()) {
      if (Files.exists(backup.getShardFile(shard))) {
        return ShardBackup.readPosition(backup.getShardFile(shard), shard);
      }
    }
    throw new CommandException(backup.path() + " holds no shard of this cluster");
  }
}

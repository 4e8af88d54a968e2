package io.docfed.cli.backup;

import com.google.common.io.Closer;
import io.docfed.cli.cluster.ClusterDirectory;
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
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Adds the commits of a running cluster to its backup. */
final class IncrementalBackup implements AutoCloseable {
  private final Path dataDirectory;
  private final BackupDirectory backup;
  private Closer connection = Closer.create();
  private @Nullable CommitArchiver archiver;

  IncrementalBackup(Path dataDirectory, BackupDirectory backup) {
    this.dataDirectory = dataDirectory;
    this.backup = backup;
  }

  /** Reports the first increment of each connection. */
  void addCommits() throws IOException {
    if (archiver == null) {
      archiver = connectArchiver();
      System.out.printf("%s reaches snapshot %d%n", backup, archiver.archiveCommits().number());
    } else {
      var _ = archiver.archiveCommits();
    }
  }

  /** Only warns during an outage of the commit log or the storage. */
  void addCommitsUnlessUnavailable() throws IOException {
    try {
      addCommits();
    } catch (IOException | DocfedException e) {
      if (e instanceof LogDivergedException
          || (e instanceof DocfedException failure
              && failure.getCode() == ErrorCode.INVALID_REQUEST)) {
        throw e;
      }
      System.err.printf("warning: no increment at %s: %s%n", Instant.now(), e.getMessage());
      // The log's members may have changed.
      close();
    }
  }

  private CommitArchiver connectArchiver() throws IOException {
    ClusterDirectory.open(dataDirectory).tryRefreshPlacement();
    LocalCluster cluster = LocalCluster.openAsWritten(dataDirectory);
    connection.register(cluster::close);
    ClusterConfig config = cluster.getConfig();
    Transport transport = cluster.getConnection().getTransport();
    CommitLog log = CommitLogs.connectWithoutFederation(config.getTopology(), transport);
    connection.register(log::close);
    return new CommitArchiver(
        log, config.getTopology(), transport, backup.getSegments(), readPosition(config));
  }

  /** The manifests of earlier releases lack the position's checksum, which a shard's file has. */
  private LogPosition readPosition(ClusterConfig config) throws IOException {
    LogPosition position = backup.findPosition();
    if (position != null) {
      return position;
    }
    for (Shard shard : config.federation().getShards()) {
      if (backup.getShardFile(shard).exists()) {
        return ShardBackup.readPosition(backup.getShardFile(shard), shard);
      }
    }
    throw new CommandException(backup + " holds no shard of this cluster");
  }

  @Override
  public void close() throws IOException {
    connection.close();
    connection = Closer.create();
    archiver = null;
  }
}

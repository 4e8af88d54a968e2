package io.docfed.cli.backup;

import com.google.common.io.Closer;
import io.docfed.cli.cluster.ClusterDirectory;
import io.docfed.cli.cluster.LocalCluster;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.LogDivergedException;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.commitlog.raft.CommitArchiver;
import io.docfed.definition.DefinitionLog;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.rpc.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Adds the commits of a running cluster to its backup. */
final class IncrementalBackup implements AutoCloseable {
  private final Path dataDirectory;
  private final BackupDirectory backup;
  private Closer connection = Closer.create();
  private @Nullable Archivers archivers;
  private long comparedVersion;
  private boolean hasLaterFederation;

  private record Archivers(CommitArchiver commits, DefinitionArchiver definitions) {}

  IncrementalBackup(Path dataDirectory, BackupDirectory backup) {
    this.dataDirectory = dataDirectory;
    this.backup = backup;
  }

  /** Reports the first increment of each connection. */
  void addCommits() throws IOException {
    boolean isFirst = archivers == null;
    if (archivers == null) {
      archivers = connectArchivers();
    }
    DefinitionArchiver definitions = archivers.definitions();
    // Read first, so that the increment holds it.
    long version = definitions.readActiveVersion();
    long lastNumber = archivers.commits().archiveCommits().number();
    definitions.savePlacementIfChanged(version);
    if (version != comparedVersion) {
      hasLaterFederation =
          !definitions.readFederationText(version).equals(backup.getFederationFile().readString());
      comparedVersion = version;
    }
    if (isFirst) {
      System.out.printf("%s reaches snapshot %d%n", backup, lastNumber);
    }
  }

  /** Returns whether the increments end under another federation file than the backup's. */
  boolean hasLaterFederation() {
    return hasLaterFederation;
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

  private Archivers connectArchivers() throws IOException {
    ClusterDirectory.open(dataDirectory).tryRefreshPlacement();
    LocalCluster cluster = LocalCluster.openAsWritten(dataDirectory);
    connection.register(cluster::close);
    ClusterConfig config = cluster.getConfig();
    Transport transport = cluster.getConnection().getTransport();
    CommitLog log = CommitLogs.connectWithoutFederation(config.getTopology(), transport);
    connection.register(log::close);
    DefinitionArchiver definitions =
        new DefinitionArchiver(cluster.getDirectory(), new DefinitionLog(log), backup);
    return new Archivers(
        new CommitArchiver(
            log,
            definitions,
            config.getTopology(),
            transport,
            backup.getSegments(),
            backup.readPosition(config.federation())),
        definitions);
  }

  @Override
  public void close() throws IOException {
    connection.close();
    connection = Closer.create();
    archivers = null;
  }
}

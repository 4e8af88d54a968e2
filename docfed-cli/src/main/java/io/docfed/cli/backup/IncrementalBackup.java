package io.docfed.cli.backup;

import com.google.common.io.Closer;
import io.docfed.cli.cluster.ClusterDirectory;
import io.docfed.cli.cluster.LocalCluster;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.LogDivergedException;
import io.docfed.commitlog.LogHead;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.commitlog.raft.CommitArchiver;
import io.docfed.commitlog.raft.CommitSegments;
import io.docfed.commitlog.state.ArchiveItem;
import io.docfed.definition.DefinitionLog;
import io.docfed.mediator.alert.SearchRecords;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.storage.StoredObject;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Adds the commits, the metadata and the saved searches of a running cluster to its backup. */
final class IncrementalBackup implements AutoCloseable {
  private static final Duration LOG_TIMEOUT = Duration.ofSeconds(30);

  private final Path dataDirectory;
  private final BackupDirectory backup;
  private final @Nullable LogPosition pendingPosition;
  private Closer connection = Closer.create();
  private @Nullable Archivers archivers;
  private long coveredNumber;
  private long comparedVersion;
  private boolean hasLaterFederation;
  private @Nullable String fullBackupReason;
  private @Nullable String gapReason;
  private @Nullable Map<String, byte[]> savedMetadata;
  private @Nullable Map<String, byte[]> savedSearchVersions;

  private record Archivers(CommitLog log, CommitArchiver commits, DefinitionArchiver definitions) {}

  /** pendingPosition is that of the backup's shards if it has no manifest yet, or else null. */
  IncrementalBackup(
      Path dataDirectory, BackupDirectory backup, @Nullable LogPosition pendingPosition) {
    this.dataDirectory = dataDirectory;
    this.backup = backup;
    this.pendingPosition = pendingPosition;
  }

  BackupDirectory getBackup() {
    return backup;
  }

  /** Reports the first increment of each connection. */
  CommitSegments.Coverage addCommits() throws IOException {
    if (archivers != null && hasLostFiles()) {
      System.err.println("warning: " + backup + " has lost increments, which are added again");
      close();
      savedMetadata = null;
      savedSearchVersions = null;
    }
    boolean isFirst = archivers == null;
    if (archivers == null) {
      archivers = connectArchivers();
    }
    CommitLog log = archivers.log();
    DefinitionArchiver definitions = archivers.definitions();
    Instant time = Instant.now();
    // All of these are read first, so that they refer to no commit that the increment lacks.
    LogHead head = log.readHead(Deadline.after(LOG_TIMEOUT));
    Map<String, byte[]> metadata = log.readMetadata(Deadline.after(LOG_TIMEOUT));
    Map<String, byte[]> searchVersions =
        SearchRecords.readVersions(
            log.getRecords(), head.position().number(), Deadline.after(LOG_TIMEOUT));
    Map<String, byte[]> searches =
        haveSameEntries(searchVersions, savedSearchVersions)
            ? null
            : SearchRecords.readSearches(
                log.getRecords(), head.position().number(), Deadline.after(LOG_TIMEOUT));
    Instant readTime = Instant.now();
    long lastNumber = archivers.commits().archiveCommits().number();
    if (!haveSameEntries(metadata, savedMetadata)) {
      backup.getMetadataVersions().writeVersion(lastNumber, readTime, metadata);
      savedMetadata = metadata;
    }
    if (searches != null) {
      backup.getSearchVersions().writeVersion(lastNumber, readTime, searches);
      savedSearchVersions = searchVersions;
    }
    long version = head.definitionVersion();
    definitions.savePlacementIfChanged(version);
    if (version != comparedVersion) {
      hasLaterFederation =
          !definitions.readFederationText(version).equals(backup.getFederationFile().readString());
      comparedVersion = version;
    }
    CommitSegments.Coverage coverage = new CommitSegments.Coverage(time, lastNumber);
    backup.getSegments().writeCoverage(coverage);
    coveredNumber = lastNumber;
    if (isFirst) {
      System.out.printf("%s reaches snapshot %d%n", backup, lastNumber);
    }
    return coverage;
  }

  /** Further files would follow a hole, which no restore passes. */
  private boolean hasLostFiles() throws IOException {
    CommitSegments.Coverage stored = backup.getSegments().readCoverage();
    return (stored == null ? 0 : stored.lastNumber()) < coveredNumber;
  }

  private static boolean haveSameEntries(
      Map<String, byte[]> current, @Nullable Map<String, byte[]> saved) {
    return saved != null
        && current.size() == saved.size()
        && current.entrySet().stream()
            .allMatch(entry -> Arrays.equals(entry.getValue(), saved.get(entry.getKey())));
  }

  /** Returns whether the increments end under another federation file than the backup's. */
  boolean hasLaterFederation() {
    return hasLaterFederation;
  }

  /** Returns whether they hold a commit after which the backup cannot restore every single node. */
  boolean needsFullBackup() {
    return fullBackupReason != null;
  }

  /** Returns which rows a restore of the whole cluster would lack, or "". */
  String getGapReason() {
    return gapReason == null ? "" : gapReason + ", until a full backup is complete";
  }

  /** Only warns during an outage of the commit log or the storage, and then returns null. */
  CommitSegments.@Nullable Coverage addCommitsUnlessUnavailable() throws IOException {
    try {
      return addCommits();
    } catch (IOException | DocfedException e) {
      if (e instanceof LogDivergedException) {
        throw new CommitArchiver.OtherHistoryException(backup.getSegments().readEnd(readStart()));
      }
      if (e instanceof DocfedException failure && failure.getCode() == ErrorCode.INVALID_REQUEST) {
        throw e;
      }
      System.err.printf("warning: no increment at %s: %s%n", Instant.now(), e.getMessage());
      // The log's members may have changed.
      close();
      return null;
    }
  }

  private LogPosition readStart() throws IOException {
    return pendingPosition != null
        ? pendingPosition
        : backup.readPosition(
            ClusterDirectory.open(dataDirectory).loadWrittenConfig().federation());
  }

  private Archivers connectArchivers() throws IOException {
    fullBackupReason = findText(backup.getFullBackupReasonFile());
    gapReason = findText(backup.getGapReasonFile());
    ClusterDirectory.open(dataDirectory).tryRefreshPlacement();
    LocalCluster cluster = LocalCluster.openAsWritten(dataDirectory);
    connection.register(cluster::close);
    Topology topology = cluster.getConfig().getTopology();
    Transport transport = cluster.getConnection().getTransport();
    CommitLog log = CommitLogs.connectWithoutFederation(topology, transport);
    connection.register(log::close);
    DefinitionArchiver definitions =
        new DefinitionArchiver(cluster.getDirectory(), new DefinitionLog(log), backup);
    return new Archivers(
        log,
        new CommitArchiver(
            log,
            commit -> prepareCommit(commit, definitions),
            topology,
            transport,
            backup.getSegments(),
            readStart()),
        definitions);
  }

  private static @Nullable String findText(StoredObject file) throws IOException {
    return file.exists() ? file.readString().strip() : null;
  }

  private @Nullable String prepareCommit(
      ArchiveItem.Committed commit, DefinitionArchiver definitions) throws IOException {
    long number = commit.record().position().number();
    UnloggedRows rows = UnloggedRows.find(commit);
    if (commit.record().body() instanceof CommitRecord.DefinitionChange change) {
      if (pendingPosition == null && backup.findPosition() == null) {
        return "has changed the definition of an earlier release's backup";
      }
      definitions.writeVersion(change.version());
      rows = definitions.findAdoptedRows(change.version(), number);
      String reason = definitions.findFullBackupReason(change.version());
      if (reason != null) {
        requestFullBackup("commit " + number + " " + reason);
      }
    } else if (commit.record().body() instanceof CommitRecord.Import
        && !commit.liveSourceName().isEmpty()) {
      requestFullBackup(
          "commit %d has loaded the live source %s".formatted(number, commit.liveSourceName()));
    }
    if (rows != null && gapReason == null) {
      requestFullBackup(rows.describe());
      backup.getGapReasonFile().writeString(rows.describe() + "\n");
      gapReason = rows.describe();
    }
    return null;
  }

  /** The file precedes the commit's, so that a restarted command knows the reason too. */
  private void requestFullBackup(String reason) throws IOException {
    if (fullBackupReason == null) {
      backup.getFullBackupReasonFile().writeString(reason + "\n");
      fullBackupReason = reason;
      System.err.println(
          "a new full backup is needed, because " + reason + ". The increments continue");
    }
  }

  @Override
  public void close() throws IOException {
    connection.close();
    connection = Closer.create();
    archivers = null;
  }
}

package io.docfed.cli.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import io.docfed.cli.cluster.LocalCluster;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.io.Progress;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.ClusterConnection;
import io.docfed.cli.node.PlacementFile;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.CommitPage;
import io.docfed.commitlog.LogHead;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.commitlog.raft.CommitArchiver;
import io.docfed.commitlog.raft.CommitLogBackup;
import io.docfed.model.Deadline;
import io.docfed.model.DefinitionChangedException;
import io.docfed.model.DefinitionRetries;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Topology;
import io.docfed.source.backup.ShardBackup;
import io.docfed.source.client.ShardExport;
import io.docfed.source.wire.DocumentDecoder;
import io.docfed.storage.StoredObject;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes every amendable shard at one snapshot, and the commit log just after it.
 *
 * @param predecessor the backup that the new one supersedes, and that the log must continue, or
 *     null
 */
record FullBackup(
    Path dataDirectory, boolean mappedFieldsOnly, @Nullable BackupDirectory predecessor) {
  private static final Duration LOG_TIMEOUT = Duration.ofSeconds(30);

  private static final int MAX_EXPORT_ATTEMPT_COUNT = 50;

  /** The shards' snapshot, and a commit that is not before the end of the log's copy. */
  private record Export(LogHead head, BackupDirectory.LogEnd logEnd) {}

  /** A backup that has all of its files but the manifest. */
  record Pending(
      Path dataDirectory,
      BackupDirectory backup,
      LogPosition position,
      BackupDirectory.LogEnd logEnd,
      Federation federation,
      Map<Shard, String> unmappedNamesByShard,
      Progress progress) {
    /** Can be repeated. */
    void completeBackup() throws IOException {
      backup.writeManifest(position, logEnd, federation, unmappedNamesByShard);
      if (!federation.listLiveSources().isEmpty()) {
        // The backup is complete, so a later definition must not fail it.
        try (LocalCluster cluster = LocalCluster.openAsWritten(dataDirectory);
            CommitLog log =
                CommitLogs.connectWithoutFederation(
                    cluster.getConfig().getTopology(), cluster.getConnection().getTransport())) {
          backup.createRecord().writeTo(log, Deadline.after(LOG_TIMEOUT));
        }
      }
      progress.finish(
          "%d shards at snapshot %d in %s"
              .formatted(unmappedNamesByShard.size(), position.number(), backup));
    }
  }

  private static final class UnloggedRowsException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** Creates the backup's directory, once the cluster has passed the checks. */
  interface DirectoryClaim {
    BackupDirectory claimDirectory() throws IOException;
  }

  FullBackup withPredecessor(BackupDirectory backup) {
    return new FullBackup(dataDirectory, mappedFieldsOnly, backup);
  }

  /** A failure deletes the files, if their storage is reachable. */
  BackupDirectory writeBackup(DirectoryClaim claim) throws IOException, InterruptedException {
    Pending pending = writeWithoutManifest(claim);
    try {
      pending.completeBackup();
      return pending.backup();
    } catch (IOException | RuntimeException e) {
      deleteIfIncomplete(pending.backup(), e);
      throw e;
    }
  }

  /** A failure deletes the files, if their storage is reachable. */
  Pending writeWithoutManifest(DirectoryClaim claim) throws IOException, InterruptedException {
    return DefinitionRetries.runAttempts(() -> true, () -> runAttempt(claim));
  }

  private Pending runAttempt(DirectoryClaim claim) throws IOException, InterruptedException {
    try (LocalCluster cluster = LocalCluster.openActive(dataDirectory);
        CommitLog log =
            CommitLogs.connect(
                cluster.getConfig().federation(),
                cluster.getConfig().getTopology(),
                cluster.getConnection().getTransport())) {
      long version = cluster.getConnection().getTransport().getBinding().getVersion();
      try {
        return writeUnderOneVersion(cluster, log, claim);
      } catch (IOException | DocfedException | CommandException e) {
        checkVersionIsActive(log, version, e);
        throw e;
      }
    }
  }

  /** A split or a move stops the nodes that the attempt has been reading. */
  private static void checkVersionIsActive(CommitLog log, long version, Exception failure) {
    DefinitionChangedException change = null;
    try {
      long activeVersion = log.readHead(Deadline.after(LOG_TIMEOUT)).definitionVersion();
      if (activeVersion != version) {
        change = new DefinitionChangedException(version, activeVersion);
      }
    } catch (DefinitionChangedException e) {
      change = e;
    } catch (DocfedException e) {
      failure.addSuppressed(e);
    }
    if (change != null) {
      System.err.println(
          "warning: the cluster definition has changed, so this attempt has failed: "
              + failure.getMessage());
      throw change;
    }
  }

  private Pending writeUnderOneVersion(LocalCluster cluster, CommitLog log, DirectoryClaim claim)
      throws IOException, InterruptedException {
    checkLogContinuesPredecessor(log, cluster.getConfig());
    List<Shard> shards =
        cluster.getConfig().federation().getShards().stream()
            .filter(shard -> !shard.source().readOnly())
            .toList();
    Map<Shard, String> unmappedNamesByShard = checkUnmappedData(cluster.getConnection(), shards);
    BackupDirectory backup = claim.claimDirectory();
    try {
      return writeFiles(cluster, log, shards, unmappedNamesByShard, backup);
    } catch (IOException | RuntimeException e) {
      deleteIfIncomplete(backup, e);
      throw e;
    }
  }

  private static void deleteIfIncomplete(BackupDirectory backup, Exception failure) {
    try {
      backup.deleteIfIncomplete();
    } catch (IOException deletionFailure) {
      failure.addSuppressed(deletionFailure);
    }
  }

  /** After the loss of all disks, the cluster may have started empty. */
  private void checkLogContinuesPredecessor(CommitLog log, ClusterConfig config)
      throws IOException {
    if (predecessor != null) {
      CommitArchiver.checkLogContains(
          log, predecessor.getSegments().readEnd(predecessor.readPosition(config.federation())));
    }
  }

  private Pending writeFiles(
      LocalCluster cluster,
      CommitLog log,
      List<Shard> shards,
      Map<Shard, String> unmappedNamesByShard,
      BackupDirectory backup)
      throws IOException, InterruptedException {
    ClusterConfig config = cluster.getConfig();
    ClusterConnection connection = cluster.getConnection();
    Progress progress = new Progress("backup");
    AtomicLong byteCount = new AtomicLong();
    IntConsumer chunkListener =
        length -> progress.update((byteCount.addAndGet(length) >> 20) + " MiB read");
    Export export = null;
    for (int attemptCount = 1; export == null; attemptCount++) {
      try {
        export = exportData(connection, log, shards, backup, chunkListener);
      } catch (UnloggedRowsException e) {
        if (attemptCount == MAX_EXPORT_ATTEMPT_COUNT) {
          throw new CommandException(
              "an import that the log does not hold committed at the start of each of %d attempts; pause the imports while the backup starts"
                  .formatted(attemptCount));
        }
      }
    }
    LogHead head = export.head();
    // Fails if another definition version became active during the export.
    log.readHead(Deadline.after(LOG_TIMEOUT));
    checkLogContinuesPredecessor(log, config);
    backup.getFederationFile().writeString(config.federationText());
    PlacementFile.read(cluster.getDirectory().path()).write(backup.getPlacementFile());
    if (log.getExpiry().readProgress(Duration.ZERO, Deadline.after(LOG_TIMEOUT)).expiredNumber()
        > head.position().number()) {
      throw new CommandException(
          "the backup took longer than the live sources' history_retention; raise that, and run it again");
    }
    return new Pending(
        dataDirectory,
        backup,
        head.position(),
        export.logEnd(),
        config.federation(),
        unmappedNamesByShard,
        progress);
  }

  /**
   * Returns the columns and properties whose data each shard's file will lack, if that is allowed.
   */
  private Map<Shard, String> checkUnmappedData(ClusterConnection connection, List<Shard> shards)
      throws IOException, InterruptedException {
    Map<Shard, String> namesByShard = new ConcurrentHashMap<>();
    ParallelTasks.runAll(
        shards,
        Math.max(1, shards.size()),
        shard -> namesByShard.put(shard, String.join(", ", listUnmappedData(connection, shard))));
    List<String> omissions =
        namesByShard.entrySet().stream()
            .filter(entry -> !entry.getValue().isEmpty())
            .map(entry -> "%s (%s)".formatted(entry.getKey(), entry.getValue()))
            .sorted()
            .toList();
    if (!omissions.isEmpty()) {
      String message = "a backup lacks the unmapped data of " + String.join(", ", omissions);
      if (!mappedFieldsOnly) {
        throw new CommandException(
            message
                + "; back up each such database with its own tools, and pass --mapped-fields-only");
      }
      System.err.println(
          "warning: "
              + message
              + ". A restore fills them with their defaults, which each NOT NULL column then needs");
    }
    return namesByShard;
  }

  /** Asks every ready replica, because each has its own database. */
  private static Set<String> listUnmappedData(ClusterConnection connection, Shard shard) {
    if (!shard.source().store().getProperties().hasExternalDatabase()) {
      return Set.of();
    }
    ClusterConfig config = connection.getConfig();
    List<Topology.Node> replicas =
        config.getTopology().getReplicas(shard.source().name(), shard.number());
    Set<String> names = new TreeSet<>();
    List<String> failures = new ArrayList<>();
    for (Topology.Node replica : replicas) {
      try {
        names.addAll(
            ShardExport.listUnmappedData(connection.getPeer(config.getNode(replica.name()))));
      } catch (DocfedException e) {
        failures.add(e.getMessage());
      }
    }
    if (failures.size() == replicas.size()) {
      throw createNoReplicaError(shard, failures);
    }
    return names;
  }

  /** The shards' exports wait for the log's checkpoint, so a refused one costs no transfer. */
  private static Export exportData(
      ClusterConnection connection,
      CommitLog log,
      List<Shard> shards,
      BackupDirectory backup,
      IntConsumer chunkListener)
      throws IOException, InterruptedException {
    ClusterConfig config = connection.getConfig();
    LogHead head = log.readHead(Deadline.after(LOG_TIMEOUT));
    AtomicReference<BackupDirectory.LogEnd> logEnd = new AtomicReference<>();
    CompletableFuture<Boolean> isCheckpointUsable = new CompletableFuture<>();
    List<ParallelTasks.Task<BackupDirectory>> tasks = new ArrayList<>();
    tasks.add(
        _ -> {
          try {
            CommitLogBackup.write(
                config.federation(),
                config.getTopology(),
                connection.getTransport(),
                backup.getLogFile(),
                () -> {
                  logEnd.set(
                      new BackupDirectory.LogEnd(checkLaterCommits(log, head), Instant.now()));
                  isCheckpointUsable.complete(true);
                });
          } finally {
            isCheckpointUsable.complete(false);
          }
        });
    for (Shard shard : shards) {
      tasks.add(
          _ -> {
            if (isCheckpointUsable.join()) {
              backUpShard(connection, shard, head, backup.getShardFile(shard), chunkListener);
            }
          });
    }
    // All exports start concurrently, because a node keeps the snapshot only for one that has
    // started.
    ParallelTasks.runAll(tasks, tasks.size(), task -> task.run(backup));
    return new Export(head, requireNonNull(logEnd.get()));
  }

  /**
   * The log's copy ends after the shards' snapshot, and replaying it must need no rows that only
   * the replicas hold. Returns the last commit that was checked.
   */
  private static long checkLaterCommits(CommitLog log, LogHead head) {
    long endNumber = log.readHead(Deadline.after(LOG_TIMEOUT)).position().number();
    for (LogPosition position = head.position(); position.number() < endNumber; ) {
      CommitPage page = log.readCommits(null, position, Deadline.after(LOG_TIMEOUT));
      if (page.commits().stream().anyMatch(FullBackup::hasUnloggedRows)) {
        throw new UnloggedRowsException();
      }
      position = page.position();
    }
    return endNumber;
  }

  private static boolean hasUnloggedRows(Commit commit) {
    return commit instanceof Commit.Baseline
        || (commit instanceof Commit.Import imported
            && imported.manifestsByShard().values().stream()
                .anyMatch(manifest -> manifest.length == 0));
  }

  private static void backUpShard(
      ClusterConnection connection,
      Shard shard,
      LogHead head,
      StoredObject file,
      IntConsumer chunkListener)
      throws IOException {
    ClusterConfig config = connection.getConfig();
    List<String> failures = new ArrayList<>();
    for (Topology.Node replica :
        config.getTopology().getReplicas(shard.source().name(), shard.number())) {
      Peer peer = connection.getPeer(config.getNode(replica.name()));
      try (ShardExport export = ShardExport.open(peer, shard, head.snapshot())) {
        ShardBackup.write(
            file,
            shard,
            head.position(),
            Iterators.transform(
                export,
                chunk -> {
                  DocumentDecoder.checkChunk(
                      config.federation().getSchema(), shard.source(), chunk);
                  chunkListener.accept(chunk.length);
                  return chunk;
                }));
        return;
      } catch (DocfedException e) {
        failures.add(e.getMessage());
      }
    }
    throw createNoReplicaError(shard, failures);
  }

  private static CommandException createNoReplicaError(Shard shard, List<String> failures) {
    return new CommandException(
        "no replica of " + shard + " could send its data: " + String.join("; ", failures));
  }
}

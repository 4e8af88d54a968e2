package io.docfed.cli.backup;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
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
import io.docfed.commitlog.raft.CommitLogBackup;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Shard;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Topology;
import io.docfed.source.backup.ShardBackup;
import io.docfed.source.client.ShardExport;
import io.docfed.source.retention.LastBackup;
import io.docfed.source.wire.DocumentDecoder;
import io.docfed.storage.StoredObject;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;

/** Writes every amendable shard at one snapshot, and the commit log just after it. */
record FullBackup(Path dataDirectory, boolean mappedFieldsOnly) {
  private static final Duration LOG_TIMEOUT = Duration.ofSeconds(30);

  /** Creates the backup's directory, once the cluster has passed the checks. */
  interface DirectoryClaim {
    BackupDirectory claimDirectory() throws IOException;
  }

  /** A failure deletes the files, if their storage is reachable. */
  BackupDirectory writeBackup(DirectoryClaim claim) throws IOException, InterruptedException {
    try (LocalCluster cluster = LocalCluster.openActive(dataDirectory);
        CommitLog log =
            CommitLogs.connect(
                cluster.getConfig().federation(),
                cluster.getConfig().getTopology(),
                cluster.getConnection().getTransport())) {
      ClusterConfig config = cluster.getConfig();
      ClusterConnection connection = cluster.getConnection();
      List<Shard> shards =
          config.federation().getShards().stream()
              .filter(shard -> !shard.source().readOnly())
              .toList();
      Map<Shard, String> unmappedNamesByShard = checkUnmappedData(connection, shards);
      BackupDirectory backup = claim.claimDirectory();
      try {
        writeFiles(cluster, log, shards, unmappedNamesByShard, backup);
        return backup;
      } catch (IOException | RuntimeException e) {
        try {
          backup.deleteIfIncomplete();
        } catch (IOException deletionFailure) {
          e.addSuppressed(deletionFailure);
        }
        throw e;
      }
    }
  }

  private static void writeFiles(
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
    AtomicLong maxLogNumber = new AtomicLong();
    LogHead head = log.readHead(Deadline.after(LOG_TIMEOUT));
    List<ParallelTasks.Task<BackupDirectory>> tasks = new ArrayList<>();
    tasks.add(_ -> maxLogNumber.set(backUpLog(connection, log, head, backup)));
    for (Shard shard : shards) {
      tasks.add(
          _ -> backUpShard(connection, shard, head, backup.getShardFile(shard), chunkListener));
    }
    // All exports start concurrently, because a node keeps the snapshot only for one that has
    // started.
    ParallelTasks.runAll(tasks, tasks.size(), task -> task.run(backup));
    // Fails if another definition version became active during the export.
    log.readHead(Deadline.after(LOG_TIMEOUT));
    backup.getFederationFile().writeString(config.federationText());
    PlacementFile.read(cluster.getDirectory().path()).write(backup.getPlacementFile());
    LastBackup record =
        new LastBackup(
            head.snapshot().number(), Set.copyOf(Lists.transform(shards, Shard::getName)));
    if (log.getExpiry().readProgress(Duration.ZERO, Deadline.after(LOG_TIMEOUT)).expiredNumber()
        > record.snapshot()) {
      throw new CommandException(
          "the backup took longer than the live sources' history_retention; raise that, and run it again");
    }
    backup.writeManifest(
        head.position(), maxLogNumber.get(), config.federation(), unmappedNamesByShard);
    if (!config.federation().listLiveSources().isEmpty()) {
      record.writeTo(log, Deadline.after(LOG_TIMEOUT));
    }
    progress.finish(
        "%d shards at snapshot %d in %s".formatted(shards.size(), record.snapshot(), backup));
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

  /**
   * The log's copy ends after the snapshot, and replaying it must need no imported file. Returns a
   * commit that is not before its end.
   */
  private static long backUpLog(
      ClusterConnection connection, CommitLog log, LogHead head, BackupDirectory backup)
      throws IOException {
    ClusterConfig config = connection.getConfig();
    CommitLogBackup.write(
        config.federation(), config.getTopology(), connection.getTransport(), backup.getLogFile());
    long endNumber = log.readHead(Deadline.after(LOG_TIMEOUT)).position().number();
    for (LogPosition position = head.position(); position.number() < endNumber; ) {
      CommitPage page = log.readCommits(null, position, Deadline.after(LOG_TIMEOUT));
      if (page.commits().stream()
          .anyMatch(
              commit -> commit instanceof Commit.Import || commit instanceof Commit.Baseline)) {
        throw new CommandException("an import committed during the backup; run the backup again");
      }
      position = page.position();
    }
    return endNumber;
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

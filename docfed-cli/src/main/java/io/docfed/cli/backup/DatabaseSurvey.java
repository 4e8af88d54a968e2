package io.docfed.cli.backup;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.docfed.cli.cluster.LocalCluster;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.NodeConfig;
import io.docfed.cli.node.NodeDirectory;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Schema;
import io.docfed.rpc.Topology;
import io.docfed.source.node.definition.StoredMapping;
import io.docfed.source.node.recovery.AgreementCheck;
import io.docfed.source.node.recovery.DatabaseState;
import io.docfed.source.node.recovery.Doubt;
import io.docfed.source.node.recovery.LaterCommits;
import io.docfed.source.node.recovery.LiveAgreementCheck;
import io.docfed.source.node.recovery.SurvivingDatabase;
import io.docfed.source.node.recovery.SurvivingLog;
import io.docfed.source.store.StoreProvider;
import io.docfed.source.wire.AmendmentRecord;
import io.docfed.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads what each amendable shard has left after the loss of the commit log, and compares that. */
final class DatabaseSurvey {
  private static final int MAX_LISTED_ID_COUNT = 1000;

  /**
   * @param findings a line about each shard
   * @param doubts lines about all that keeps the recovered sources from being proven whole
   * @param restoredNodes the local nodes to fill from the backup
   * @param rebaselinedNodes the local nodes whose databases the commit log cannot continue
   * @param otherReplicas the local nodes whose databases were not read
   * @param undecidedLines lines about the prepared transactions that remain in live databases
   * @param keptAmendments of those that the log lacks, each that a live database holds, and each
   *     transaction whose documents are in several databases
   */
  record Result(
      List<String> findings,
      List<String> doubts,
      List<NodeConfig> restoredNodes,
      List<NodeConfig> rebaselinedNodes,
      List<NodeConfig> otherReplicas,
      List<String> undecidedLines,
      List<AmendmentRecord> keptAmendments) {}

  private final LocalCluster cluster;
  private final ClusterConfig config;
  private final Schema schema;
  private final SurvivingLog log;
  private final @Nullable RestoredLog restored;
  private final boolean hasBackup;
  private final Path scratchDirectory;
  private final LiveSurvey liveSurvey;
  private final LaterCommits laterCommits;
  private final Result result =
      new Result(
          new ArrayList<>(),
          new ArrayList<>(),
          new ArrayList<>(),
          new ArrayList<>(),
          new ArrayList<>(),
          new ArrayList<>(),
          new ArrayList<>());
  private final List<String> comparedNames = new ArrayList<>();
  private final List<DatabaseState> states = new ArrayList<>();
  private final Map<String, NodeConfig> localNodesByShard = new LinkedHashMap<>();
  private final Map<String, SurvivingDatabase> databasesByShard = new LinkedHashMap<>();
  private final List<String> lostShardNames = new ArrayList<>();
  private boolean hasRecordOfSources;

  private DatabaseSurvey(
      LocalCluster cluster,
      SurvivingLog log,
      @Nullable RestoredLog restored,
      Path scratchDirectory,
      LiveSurvey.Options liveOptions) {
    this.cluster = cluster;
    this.log = log;
    this.restored = restored;
    hasBackup = restored != null;
    this.scratchDirectory = scratchDirectory;
    config = cluster.getConfig();
    schema = config.federation().getSchema();
    laterCommits = new LaterCommits(log);
    liveSurvey = new LiveSurvey(config.federation(), log, liveOptions);
  }

  /** Throws if the database of a local node is unreachable. Deletes scratchDirectory. */
  static Result run(
      LocalCluster cluster,
      SurvivingLog log,
      @Nullable RestoredLog restored,
      Path scratchDirectory,
      LiveSurvey.Options liveOptions)
      throws IOException {
    DatabaseSurvey survey =
        new DatabaseSurvey(cluster, log, restored, scratchDirectory, liveOptions);
    try {
      for (Shard shard : cluster.getConfig().federation().getShards()) {
        if (!shard.source().readOnly()) {
          survey.addShard(shard);
        }
      }
      survey.compareDatabases();
      survey.compareLiveDatabases();
      survey.checkSourcesAreRecorded();
      survey.reportLostPeriod();
      survey.result.keptAmendments().addAll(survey.laterCommits.listSharedTransactions());
      survey.liveSurvey.rollBackUndecided(survey.result.doubts().isEmpty());
      survey.result.findings().addAll(survey.liveSurvey.getFindings());
      return survey.result;
    } finally {
      survey.liveSurvey.close();
      survey.databasesByShard.values().forEach(SurvivingDatabase::close);
      DurableFiles.deleteDirectory(scratchDirectory);
    }
  }

  private void addShard(Shard shard) {
    List<NodeConfig> replicas =
        config.getTopology().getReplicas(shard.source().name(), shard.number()).stream()
            .map(Topology.Node::name)
            .map(config::getNode)
            .toList();
    List<NodeConfig> localReplicas =
        replicas.stream().filter(cluster.getLocalNodes()::contains).toList();
    if (shard.source().isLive()) {
      result.findings().add(shard.getName() + ": its mirror follows its owner's database again");
      if (hasBackup) {
        result.restoredNodes().addAll(localReplicas);
      } else {
        localReplicas.forEach(replica -> checkEmbeddedStore(shard, replica));
      }
      return;
    }
    if (!shard.source().store().getProperties().hasExternalDatabase()) {
      localReplicas.forEach(replica -> checkEmbeddedStore(shard, replica));
      addLostStore(shard, localReplicas, "its embedded store is lost");
      return;
    }
    NodeConfig node = replicas.getFirst();
    boolean isLocal = localReplicas.contains(node);
    if (replicas.size() > 1) {
      // Replicas share their URL, so only its own machine can tell which database a node has.
      result.otherReplicas().addAll(localReplicas);
      result.otherReplicas().remove(node);
      addDoubt(
          shard.getName(),
          "only the database of %s is kept, which its own machine compares. Another replica may have later commits"
              .formatted(node.getName()));
      if (!isLocal) {
        return;
      }
    }
    try {
      addDatabase(shard, isLocal ? List.of(node) : List.of());
    } catch (DocfedException e) {
      if (isLocal) {
        throw e;
      }
      addDoubt(shard.getName(), "this machine cannot read its database: " + e.getMessage());
    }
  }

  /** The log cannot continue a newer embedded store, which may be the only copy of its commits. */
  private void checkEmbeddedStore(Shard shard, NodeConfig node) {
    Path path =
        NodeDirectory.resolveDataDirectory(cluster.getDirectory().getNodeDirectory(node.getName()));
    if (Files.notExists(path)) {
      return;
    }
    String problem;
    try (SurvivingDatabase store = new SurvivingDatabase(schema, shard, path)) {
      DatabaseState state = store.readState();
      if (!state.isNewerThan(log)) {
        return;
      }
      problem =
          "has commit %d, which %s lacks"
              .formatted(
                  Math.max(state.position().number(), state.partialCommit()),
                  hasBackup ? "the backup" : "a new commit log");
    } catch (DocfedException e) {
      problem = "cannot be read (" + e.getMessage() + ")";
    }
    throw new CommandException(
        "the embedded store in %s %s, so no recovery can keep it; move it away to continue without its later commits"
            .formatted(path, problem));
  }

  private void addLostStore(Shard shard, List<NodeConfig> localNodes, String cause) {
    if (hasBackup) {
      result
          .findings()
          .add(
              "%s: %s, so it returns to the backup's commit %d"
                  .formatted(shard.getName(), cause, log.getHeadNumber()));
      result.restoredNodes().addAll(localNodes);
      comparedNames.add(shard.getName());
      lostShardNames.add(shard.getName());
      checkRowsAreSaved(shard);
    } else {
      addDoubt(
          shard.getName(), cause + ", and without a backup all documents lack their rows there");
    }
  }

  private void checkRowsAreSaved(Shard shard) {
    UnloggedRows rows = restored == null ? null : restored.findUnloggedRows(shard);
    if (rows != null) {
      addDoubt(
          shard.getName(),
          "the backup cannot fill it, because %s; it stays recovering until `docfed source rebaseline`"
              .formatted(rows.describe()));
    }
  }

  /** No database has a record of a commit that has changed only the lost stores. */
  private void reportLostPeriod() {
    if (restored == null) {
      return;
    }
    if (restored.omittedImport() != null) {
      addDoubt(
          "the backup",
          "its increments are used only up to commit %d, because %s"
              .formatted(log.getHeadNumber(), restored.omittedImport().describe()));
    }
    if (lostShardNames.isEmpty()) {
      return;
    }
    String names = String.join(", ", lostShardNames);
    result
        .findings()
        .add(
            "Any amendment after %s that changed only %s is lost, and reads as aborted."
                .formatted(restored.time(), names));
    // A live source's captures take commit numbers without a record.
    long unrecordedCount =
        config.federation().listLiveSources().isEmpty() ? laterCommits.countUnrecordedCommits() : 0;
    if (unrecordedCount > 0) {
      // This proves no loss, because the restart of a node also takes a number.
      result
          .findings()
          .add(
              "No database has an amendment for %d of the commit numbers after %d, which may be such amendments."
                  .formatted(unrecordedCount, log.getHeadNumber()));
    }
  }

  private void addDatabase(Shard shard, List<NodeConfig> localNodes) {
    String name = shard.getName();
    boolean isEmpty = StoreProvider.forSource(shard.source()).isDatabaseEmpty(schema, shard);
    if (!SurvivingDatabase.isManaged(schema, shard)) {
      if (isEmpty) {
        addLostStore(shard, localNodes, "its database is empty");
      } else {
        addDoubt(name, "its database has rows, but no record of the commits that it holds");
        // A new log has no earlier rows to compare, so the node adopts these.
        result.rebaselinedNodes().addAll(hasBackup ? localNodes : List.of());
      }
      return;
    }
    SurvivingDatabase database;
    try {
      database = new SurvivingDatabase(schema, shard, scratchDirectory.resolve(name));
    } catch (DocfedException e) {
      addDoubt(name, "its database does not pass its node's checks: " + e.getMessage());
      result.rebaselinedNodes().addAll(localNodes);
      return;
    }
    databasesByShard.put(name, database);
    localNodes.forEach(node -> localNodesByShard.put(name, node));
    DatabaseState state = database.readState();
    states.add(state);
    checkSharedShardsExist(state);
    comparedNames.add(name);
    boolean isNewer = state.isNewerThan(log);
    if (isNewer && StoredMapping.differsFromDatabase(schema, shard)) {
      addDoubt(
          name,
          "its database was written with another mapping than the federation file has, so all its values may read differently; use the latest mapping");
    }
    checkKnownSources(name, database.listKnownSources());
    liveSurvey.addManagedDatabase(shard, database);
    if (isNewer) {
      checkAmendmentIds(name, database.readAmendmentIdStart());
      laterCommits.addDatabase(database);
      result.rebaselinedNodes().addAll(localNodes);
    } else if (isEmpty && hasBackup) {
      // The log holds no adopted rows.
      result.restoredNodes().addAll(localNodes);
    }
    result
        .findings()
        .add(
            "%s: the last commit in its database is %d%s"
                .formatted(
                    name,
                    state.position().number(),
                    !hasBackup
                        ? ""
                        : isNewer ? ", which the backup lacks" : ", which the backup has"));
  }

  /** A directory in which nodes have run has the federation file of the last applied edit. */
  private void checkSourcesAreRecorded() {
    if (!hasRecordOfSources && !cluster.getDirectory().hasNodeLogs()) {
      addDoubt(
          BackupDirectory.FEDERATION_NAME,
          "no database has a record of the federation's sources, so answers would lack any source that was added after this file was written; if one was, accept this, and apply the edit again");
    }
  }

  private void checkKnownSources(String shardName, List<String> sourceNames) {
    hasRecordOfSources |= !sourceNames.isEmpty();
    for (String sourceName : sourceNames) {
      if (config.federation().findSource(sourceName) == null) {
        addDoubt(
            shardName,
            "its federation had the source %s, which the federation file lacks; if that was added after the backup, accept this, release its database, and apply the edit again"
                .formatted(sourceName));
      }
    }
  }

  private void checkAmendmentIds(String shardName, long startNumber) {
    if (startNumber > log.getHeadNumber()) {
      addDoubt(
          shardName,
          "it has no record of the amendment ids of commits %d to %d, so their status is unknown: they will read as aborted, and must not be sent again"
              .formatted(log.getHeadNumber() + 1, startNumber));
    }
  }

  private void checkSharedShardsExist(DatabaseState state) {
    List<String> shardNames = Lists.transform(config.federation().getShards(), Shard::getName);
    state
        .sharedCommits()
        .forEach(
            (otherName, position) -> {
              if (!shardNames.contains(otherName) && !log.containsPosition(position)) {
                addDoubt(
                    state.shardName(),
                    "it has changed in commit %d together with %s, which the federation file lacks; if that source was added after the backup, accept this, release its database, and apply the edit again"
                        .formatted(position.number(), otherName));
              }
            });
  }

  private void compareDatabases() throws IOException {
    Map<String, Long> afterNumbersByShard = new TreeMap<>();
    for (Doubt doubt : AgreementCheck.listDoubts(log, comparedNames, states)) {
      addDoubt(doubt.shardName(), describeDoubt(doubt));
      if (doubt instanceof Doubt.PreparedAmendments) {
        savePreparedChanges(doubt.shardName());
      }
      if (doubt instanceof Doubt.LaterChanges later) {
        afterNumbersByShard.merge(doubt.shardName(), later.afterNumber(), Math::min);
      }
    }
    afterNumbersByShard.forEach(
        (name, afterNumber) -> {
          List<DocumentId> ids =
              Objects.requireNonNull(databasesByShard.get(name))
                  .listChangedIds(afterNumber, MAX_LISTED_ID_COUNT + 1)
                  .toList();
          if (!ids.isEmpty()) {
            addDoubt(
                name,
                "the commits after %d have changed at least %s"
                    .formatted(afterNumber, formatIds(ids)));
          }
        });
  }

  private void compareLiveDatabases() {
    for (Source source : config.federation().listLiveSources()) {
      if (source.hasPreparedWrites()) {
        addLiveDatabase(source);
      }
    }
    for (LiveAgreementCheck.MissingParts parts : liveSurvey.compareDatabases()) {
      addDoubt(
          parts.holderName(),
          "it holds amendments whose parts %s lacks, of %s"
              .formatted(parts.otherName(), formatIds(parts.ids())));
    }

    result.undecidedLines().addAll(liveSurvey.getUndecidedLines());
    result.keptAmendments().addAll(liveSurvey.listKeptAmendments());
  }

  private void addLiveDatabase(Source source) {
    try {
      LiveSurvey.LedgerSummary ledger = liveSurvey.addLiveSource(source);
      if (ledger.knownSources().isEmpty()) {
        addDoubt(
            source.name(),
            "its database has no ledger, as after `docfed source release`, so it may hold parts of amendments that the other sources lack. Those read as aborted, and must not be sent again");
      }
      checkKnownSources(source.name(), ledger.knownSources());
      checkAmendmentIds(source.name(), ledger.expiredNumber());
    } catch (DocfedException e) {
      if (LiveRecovery.hasLocalNode(cluster, source)) {
        throw e;
      }
      addDoubt(source.name(), "this machine cannot read its database: " + e.getMessage());
    }
  }

  /** They may be the only copy of an acknowledged amendment, and the rebaseline deletes them. */
  private void savePreparedChanges(String shardName) throws IOException {
    NodeConfig node = localNodesByShard.get(shardName);
    if (node != null) {
      Path file =
          cluster.getDirectory().getNodeDirectory(node.getName()).resolve("prepared-changes.jsonl");
      DurableFiles.writeString(
          file, Objects.requireNonNull(databasesByShard.get(shardName)).formatPreparedChanges());
      addDoubt(shardName, "the rows of those amendments are in " + file);
    }
  }

  private String describeDoubt(Doubt doubt) {
    return switch (doubt) {
      case Doubt.MissingPart part ->
          "it holds commit %d, but %s lacks its part of that, and of any other commit after %d"
              .formatted(part.number(), part.otherShardName(), part.afterNumber());
      case Doubt.UnrecordedCommits unrecorded ->
          "it has no record of whether its commits up to %d have changed %s, which has none after %d"
              .formatted(
                  unrecorded.number(), unrecorded.otherShardName(), unrecorded.afterNumber());
      case Doubt.PartialCommit partial -> "it holds only a part of commit " + partial.number();
      case Doubt.OtherHistory other ->
          "its commit %d is from another restore of the cluster than the backup, so it may lack commits of the backup"
              .formatted(other.number());
      case Doubt.PreparedAmendments prepared ->
          "it has not applied amendments that were either acknowledged or aborted, of "
              + formatIds(prepared.ids());
    };
  }

  private String formatIds(List<DocumentId> ids) {
    return schema.identityName()
        + " "
        + Iterables.toString(Iterables.limit(ids, MAX_LISTED_ID_COUNT))
        + (ids.size() > MAX_LISTED_ID_COUNT ? " and more" : "");
  }

  private void addDoubt(String shardName, String description) {
    // Ids are users' text.
    result.doubts().add(shardName + ": " + description.replaceAll("\\p{Cc}", " "));
  }
}

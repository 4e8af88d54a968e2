package io.docfed.source.node.rebaseline;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.LogPosition;
import io.docfed.definition.ClusterFiles;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Schema;
import io.docfed.source.node.baseline.RowCounts;
import io.docfed.source.node.baseline.ValueChecksum;
import io.docfed.source.node.definition.StoredMapping;
import io.docfed.source.node.migration.UpgradeRecord;
import io.docfed.source.node.recovery.AmendmentIds;
import io.docfed.source.node.storage.ShardData;
import io.docfed.source.node.storage.ShardStorage;
import io.docfed.source.store.Store;
import io.docfed.source.store.StoreProvider;
import io.docfed.source.store.StoreReader;
import io.docfed.source.wire.AmendmentRecord;
import io.docfed.source.wire.SourceViews;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Makes the rows that a managed shard's database holds now the state from which the log continues.
 * It writes to docfed's side tables and to the log, and never to the owner's rows. The shard's node
 * must be stopped during {@link #accept}; the commit log must run.
 *
 * <p>Nothing has taken effect until the {@link Commit.Baseline} commits, so an interrupted run can
 * be repeated. Each replica then passes that commit through {@link ReplacedRows}.
 */
public final class Rebaseline {
  /** Receives the requests that restore what the database lacks. */
  public interface RequestSink {
    RequestSink NONE = (_, _) -> {};

    /**
     * Must store the request durably. One document's requests come in the order of their sending.
     *
     * @param commitNumber the last commit that the request's document lacks
     * @param json a body for {@code POST /v1/amendments}
     */
    void accept(long commitNumber, String json) throws IOException;
  }

  /** The journal record that keeps {@link RebaselineReport#lostCommit} across an interruption. */
  static final String LOST_COMMIT_KEY = "lost-commit";

  private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(2);

  private final Federation federation;
  private final Schema schema;
  private final Shard shard;
  private final Path directory;
  private final CommitLog log;
  private final StoreProvider provider;
  private final MappingReplacement mapping;
  private final Deadline deadline = Deadline.createUnlimited();

  /**
   * Throws unless the federation file fits the definition in effect, apart from the mapping.
   *
   * @param directory the data directory of the node whose database is accepted
   */
  public Rebaseline(ClusterFiles files, Shard shard, Path directory, CommitLog log) {
    if (!StoredMapping.hasManagedDatabase(shard)) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST,
          "source %s is not a managed external database, so it has no baseline"
              .formatted(shard.source()));
    }
    federation = files.federation();
    this.shard = shard;
    this.directory = directory;
    this.log = log;
    schema = federation.getSchema();
    provider = StoreProvider.forSource(shard.source());
    mapping = new MappingReplacement(files, shard.source(), log);
    mapping.checkOnlyMappingDiffers(deadline);
  }

  /** Returns whether the mapping is not the recorded one, so that all shards need a rebaseline. */
  public boolean replacesMapping() {
    return mapping.isPending(deadline);
  }

  /** Compares the database with the log, and changes nothing. */
  public RebaselineReport compare(RequestSink requestSink) throws IOException {
    long lostCommit = findLostCommit();
    long lastCommit = log.readSnapshot(deadline).getLastCommit(shard);
    waitUntilApplied(lastCommit);
    try (StoreReader store = provider.openReadOnly(schema, shard)) {
      return new LogComparison(federation, shard, log, store, lostCommit, requestSink)
          .createReport(lastCommit);
    }
  }

  /** Returns whether the database's position is below the shard's last commit. */
  public boolean hasUnappliedCommits() {
    return ShardData.readLogPosition(provider, schema, shard).number()
        < log.readSnapshot(deadline).getLastCommit(shard);
  }

  /** Gives a running node a moment to apply a commit that has just been acknowledged. */
  private void waitUntilApplied(long commitNumber) {
    for (Deadline timeout = Deadline.after(APPLY_TIMEOUT); !timeout.isExpired(); ) {
      long position = ShardData.readLogPosition(provider, schema, shard).number();
      if (position == 0 || position >= commitNumber) {
        return;
      }
      Uninterruptibles.sleepUninterruptibly(APPLY_TIMEOUT.dividedBy(20));
    }
  }

  private long findLostCommit() {
    LogPosition position = ShardData.readLogPosition(provider, schema, shard);
    if (position.number() != 0) {
      return log.containsPosition(position, deadline) ? 0 : position.number();
    }
    byte[] number = provider.readJournalRecord(schema, shard, LOST_COMMIT_KEY);
    return number == null ? 0 : Longs.fromByteArray(number);
  }

  /**
   * Guards the database, compares it again, and commits its baseline.
   *
   * @param decision receives the final report, and throws unless the operator has decided on it
   * @throws DocfedException VERSION_CONFLICT if another replica has accepted a write meanwhile
   */
  public void accept(RequestSink requestSink, Consumer<RebaselineReport> decision)
      throws IOException {
    accept(requestSink, decision, List.of());
  }

  /** See {@link AmendmentIds#commitMissingIds} for otherRecords. */
  public void accept(
      RequestSink requestSink,
      Consumer<RebaselineReport> decision,
      List<AmendmentRecord> otherRecords)
      throws IOException {
    long lostCommit = findLostCommit();
    try (ShardStorage storage = new ShardStorage(schema, shard, directory)) {
      provider.resetSideState(
          schema,
          shard,
          Map.of(
              LOST_COMMIT_KEY,
              Longs.toByteArray(lostCommit),
              ReplayGuard.RESET_KEY,
              Long.toString(log.readSnapshot(deadline).getLastCommit(shard)).getBytes(UTF_8)));
      storage.deleteStore();
      storage.reopen();
      Store store = storage.call(data -> data.store);
      RebaselineReport report =
          new LogComparison(federation, shard, log, store, lostCommit, requestSink).createReport();
      decision.accept(report);
      if (lostCommit != 0) {
        log.skipCommitNumbers(lostCommit, deadline);
        AmendmentIds.commitMissingIds(store, otherRecords, log, deadline);
      }
      mapping.activate(deadline);
      storage.recordMapping();
      store.sync();
      commitBaseline(store, report);
      UpgradeRecord.markRecorded(shard, log, deadline);
    }
  }

  private void commitBaseline(Store store, RebaselineReport report) {
    RebaselineManifest manifest =
        new RebaselineManifest(
            ValueChecksum.computeForRows(store, shard.source().views(), deadline),
            SourceViews.of(shard.source()).encode(),
            report.fingerprints());

    String baselineId = RebaselineManifest.createBaselineId(shard);
    RowCounts.countRows(store, shard.source(), deadline).writeTo(log, baselineId, deadline);
    Snapshot snapshot = log.readSnapshot(deadline);
    if (snapshot.getLastCommit(shard) != report.lastCommit()) {
      throw new DocfedException(
          ErrorCode.VERSION_CONFLICT,
          "another replica of %s has accepted commit %d during the rebaseline; stop it, and run the command again"
              .formatted(shard, snapshot.getLastCommit(shard)));
    }
    var _ =
        log.commitBaseline(
            baselineId,
            snapshot.number(),
            shard.getName(),
            manifest.encode(),
            IdRange.ALL,
            _ -> false,
            deadline);
  }
}

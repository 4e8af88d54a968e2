package io.docfed.source.node.rebaseline;

import com.google.common.collect.Iterables;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.capture.CaptureState;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Shard;
import io.docfed.model.schema.Schema;
import io.docfed.source.client.VersionFloor;
import io.docfed.source.node.apply.ShardCommits;
import io.docfed.source.node.baseline.AdoptedVersions;
import io.docfed.source.node.baseline.Adoption;
import io.docfed.source.node.baseline.ValueChecksum;
import io.docfed.source.node.definition.StoredMapping;
import io.docfed.source.node.lifecycle.ReplicaContext;
import io.docfed.source.node.migration.ForcedAdoptions;
import io.docfed.source.node.migration.SourceRecords;
import io.docfed.source.node.storage.ShardData;
import io.docfed.source.node.storage.ShardStorage;
import io.docfed.source.store.Store;
import io.docfed.source.wire.SourceViews;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Takes a replica past the baselines that have replaced all its shard's rows. The log does not hold
 * those rows, and the commits before such a baseline do not lead to them. So a store below it
 * applies no commit: it advances to the last such baseline if it has its rows, and else needs a
 * copy. Used by one thread.
 */
public final class ReplacedRows {
  /** Precedes a shard's name and the version for which it has raised the floor. */
  private static final String FLOOR_PREFIX = CommitLog.WRITE_ONCE_PREFIX + "raised-version-floor/";

  /** An open store that lacks a baseline's rows. Each retry would otherwise scan it again. */
  private record Mismatch(ShardData data, long commitNumber) {}

  private final Shard shard;
  private final CommitLog log;
  private final ShardStorage storage;
  private final AdoptedVersions versions;
  private final Deadline lifetime;
  private final long rebaselineSnapshot;

  /** The log has been searched from searchStart to searchEnd, with lastBaseline as the result. */
  private long searchStart = Long.MAX_VALUE;

  private LogPosition searchEnd = LogPosition.START;
  private Commit.@Nullable Baseline lastBaseline;
  private @Nullable Mismatch mismatch;

  public ReplacedRows(ReplicaContext context, AdoptedVersions versions) {
    log = context.log();
    storage = context.storage();
    this.versions = versions;
    lifetime = context.lifetime();
    rebaselineSnapshot = context.state().getHistory().rebaselineSnapshot();
    shard = storage.getShard();
  }

  /**
   * Returns the shard's last replacing baseline after position, unless the closed store has its
   * rows.
   */
  public static Commit.@Nullable Baseline findUnmatchedBaseline(
      CommitLog log, ShardStorage storage, LogPosition position) {
    Shard shard = storage.getShard();
    if (!StoredMapping.hasManagedDatabase(shard)) {
      return null;
    }
    Deadline deadline = Deadline.createUnlimited();
    long lastCommit = log.readSnapshot(deadline).getLastCommit(shard);
    Commit.Baseline last =
        (Commit.Baseline)
            Iterables.getLast(
                Iterables.filter(
                    new ShardCommits(log, shard, position, lastCommit, deadline),
                    commit -> replacesRows(shard, commit)),
                null);
    if (last == null) {
      return null;
    }
    storage.reopen();
    return storage.call(data -> hasRows(storage, data.store, last, deadline)) ? null : last;
  }

  public boolean replacesRows(Commit commit) {
    return shard.source().isLive()
        ? commit instanceof Commit.Import imported && CaptureState.isReset(imported.importId())
        : replacesRows(shard, commit);
  }

  public static boolean replacesRows(Shard shard, Commit commit) {
    return RebaselineManifest.find(commit) != null || ForcedAdoptions.findFence(shard, commit) != 0;
  }

  /** Returns the last baseline that {@link #replacesRows} after position and up to lastCommit. */
  public Commit.@Nullable Baseline findLastBaseline(LogPosition position, long lastCommit) {
    if (!StoredMapping.hasManagedDatabase(shard)) {
      return null;
    }
    if (position.number() < searchStart || position.number() > searchEnd.number()) {
      searchStart = position.number();
      searchEnd = position;
      lastBaseline = null;
    }
    for (Commit commit : new ShardCommits(log, shard, searchEnd, lastCommit, lifetime)) {
      if (replacesRows(commit)) {
        lastBaseline = (Commit.Baseline) commit;
      }
      searchEnd = commit.position();
    }
    return lastBaseline != null && lastBaseline.getNumber() > position.number()
        ? lastBaseline
        : null;
  }

  /** Returns the commit above appliedCommit after which the shard needs a baseline, or 0. */
  public long findReplacementFence(long appliedCommit, long lastCommit) {
    if (!StoredMapping.hasManagedDatabase(shard)) {
      return 0;
    }
    Map<String, byte[]> metadata = log.readMetadata(lifetime);
    long fence = Math.max(rebaselineSnapshot, ForcedAdoptions.findLastFence(shard, metadata));
    return appliedCommit < fence && !wasUnattached(fence, lastCommit, metadata) ? fence : 0;
  }

  /** No query has seen the rows of a shard before an earlier release attached it. */
  private boolean wasUnattached(long fence, long lastCommit, Map<String, byte[]> metadata) {
    if (!SourceRecords.wasAdded(shard.source(), metadata) || fence == rebaselineSnapshot) {
      return false;
    }
    Commit first =
        Iterables.getFirst(
            new ShardCommits(log, shard, LogPosition.START, lastCommit, lifetime), null);
    return first == null || first.getNumber() > fence;
  }

  /**
   * Advances the store to the baseline, or returns false if it has other rows.
   *
   * @param scanListener runs before a scan of all rows
   */
  public boolean tryAdvanceTo(Commit.Baseline baseline, Runnable scanListener) {
    return storage.call(
        data -> {
          Mismatch candidate = new Mismatch(data, baseline.getNumber());
          if (candidate.equals(mismatch) || data.versions.getPartialCommit() != 0) {
            return false;
          }
          scanListener.run();
          if (!hasRows(storage, data.store, baseline, lifetime)) {
            mismatch = candidate;
            return false;
          }
          advanceTo(data, baseline);
          return true;
        });
  }

  private static boolean hasRows(
      ShardStorage storage, Store store, Commit.Baseline baseline, Deadline lifetime) {
    RebaselineManifest manifest = RebaselineManifest.find(baseline);
    if (manifest == null) {
      return ForcedAdoptions.hasValues(
          store, storage.getSchema(), storage.getShard().source(), baseline, lifetime);
    }
    SourceViews views = SourceViews.decode(storage.getSchema(), manifest.encodedViews());
    return views != null
        && ValueChecksum.computeForRows(store, views.views(), lifetime) == manifest.checksum();
  }

  /** The position comes last, so that a crash repeats every step. */
  private void advanceTo(ShardData data, Commit.Baseline baseline) {
    long forcedFence = ForcedAdoptions.findFence(shard, baseline);
    long version = forcedFence != 0 ? forcedFence : baseline.getNumber();
    storage.recordMapping();
    expireSnapshots(data, baseline.getNumber(), version);
    versions.raiseVersions(data, version, lifetime);
    data.versions.apply(
        baseline.getNumber(),
        List.of(),
        Adoption.addCopyMarker(
            ShardData.advanceTo(
                baseline.position(), List.of(Rebaseline.LOST_COMMIT_KEY, ReplayGuard.RESET_KEY))));
    data.store.sync();
  }

  /** Also expires those in which a mediator would still report a version up to replacedVersion. */
  public void expireSnapshots(ShardData data, long oldestSnapshot, long replacedVersion) {
    long oldest = Math.max(oldestSnapshot, raiseFloorOnce(replacedVersion));
    if (data.versions.getOldestSnapshot() < oldest) {
      data.versions.applyWithoutCommit(List.of(), oldest);
    }
  }

  /**
   * Returns the first snapshot that shows no document with a version up to replacedVersion, or 0 if
   * the source stores the versions itself.
   */
  private long raiseFloorOnce(long replacedVersion) {
    if (shard.source().views().stream()
        .anyMatch(view -> view.fields().contains(Schema.VERSION_FIELD))) {
      return 0;
    }
    String key = FLOOR_PREFIX + shard.getName() + "/" + replacedVersion;
    if (!log.readMetadata(lifetime).containsKey(key)) {
      VersionFloor.raise(log, lifetime);
      log.putMetadata(key, new byte[1], lifetime);
    }
    return VersionFloor.findNext(log.readMetadata(lifetime), replacedVersion);
  }
}

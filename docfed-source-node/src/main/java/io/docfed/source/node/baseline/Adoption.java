package io.docfed.source.node.baseline;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.Snapshot;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.Selection;
import io.docfed.source.client.VersionFloor;
import io.docfed.source.client.ViewRegistry;
import io.docfed.source.node.definition.DefinitionCheck;
import io.docfed.source.node.lifecycle.NodeState;
import io.docfed.source.node.storage.ShardData;
import io.docfed.source.node.storage.ShardStorage;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.version.JournalUpdate;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Makes all databases of an external shard begin with the same rows. The log's metadata records the
 * checksum of the first node to become ready. A store's journal keeps the checksum that it has
 * matched, so a restart scans nothing. {@link AdoptionCommits} covers the rows that join later.
 * Used by one thread.
 */
public final class Adoption {
  public static final String JOURNAL_KEY = "adopted-checksum";
  private static final String EMPTY_CHECKSUM = "empty";

  /** The journal's value after a copy, which continues from the recorded rows. */
  private static final String COPY_MARKER = "copy";

  /** Precedes a shard's name in the key of the log's head at its last forced adoption. */
  private static final String FORCED_PREFIX = "forced-adoption/";

  /** Precedes a shard's name and the snapshot of a forced adoption that has raised the floor. */
  private static final String FLOOR_PREFIX = CommitLog.WRITE_ONCE_PREFIX + "raised-version-floor/";

  public enum Result {
    ACCEPTED,
    NEEDS_COPY,
    AWAITS_ATTACHMENT,
    DIFFERENT
  }

  /** The log's latest entry. Generation 0 has no checksum. */
  private record Entry(int generation, @Nullable String checksum, Map<String, byte[]> metadata) {}

  private final Shard shard;
  private final boolean isOnlyReplica;
  private final CommitLog log;
  private final NodeState state;
  private final ShardStorage storage;
  private final Deadline lifetime;
  private final Path overrideFile;
  private final AdoptionCommits commits;

  private int acceptedGeneration;

  /** The log's head at the last forced adoption, or -1. */
  private long forcedSnapshot = -1;

  /** The log's head when force-adoption last replaced the rows or the mapping, or -1. */
  private long changedSnapshot = -1;

  private boolean isForcedAdoptionPending;
  private boolean isUpgradePending;
  private @Nullable ForcedReplay forcedReplay;

  public Adoption(
      Shard shard,
      boolean isOnlyReplica,
      CommitLog log,
      NodeState state,
      ShardStorage storage,
      AdoptionCommits commits,
      Deadline lifetime) {
    this.commits = commits;
    this.shard = shard;
    this.isOnlyReplica = isOnlyReplica;
    this.log = log;
    this.state = state;
    this.storage = storage;
    this.lifetime = lifetime;
    overrideFile = storage.getDirectory().resolve("force-adoption");
  }

  /**
   * Compares the store's initial rows with the recorded ones.
   *
   * @param recordsIfAbsent whether to record the store's checksum if the log has none
   */
  public Result compareRows(long lastCommit, boolean recordsIfAbsent) throws IOException {
    if (!shard.source().store().getProperties().hasExternalDatabase()) {
      return Result.ACCEPTED;
    }
    Entry entry = readLatestEntry();
    storage.recordMapping(entry.metadata());
    // A source that was attached as read-only has a commit before its adoption.
    if (entry.checksum() == null
        && !recordsIfAbsent
        && !(lastCommit > 0
            && storage.call(data -> hasNoCommit(data) && data.hasDocuments(lifetime)))) {
      return Result.ACCEPTED;
    }
    if (storage.call(this::hasUnfinishedCopy)) {
      return Result.DIFFERENT;
    }
    String ownChecksum = storage.call(this::resolveChecksum);
    if (!ownChecksum.equals(COPY_MARKER)
        && !ownChecksum.equals(entry.checksum())
        && !matchesInEarlierViews(entry)) {
      if (entry.checksum() == null || mayReplaceEntry(lastCommit)) {
        entry = replaceEntry(entry, ownChecksum);
      }
      if (!ownChecksum.equals(entry.checksum())) {
        return classifyMismatch(ownChecksum, lastCommit);
      }
    } else if (entry.checksum() != null
        && Files.exists(overrideFile)
        && storage.call(data -> hasNoCommit(data) && data.readJournalText(JOURNAL_KEY) == null)) {
      // The replay may restore amendments that the released database had lost. A new generation
      // rebuilds the materialized views.
      String checksum = entry.checksum();
      entry = appendEntry(entry, checksum);
      if (!checksum.equals(entry.checksum())) {
        return Result.DIFFERENT;
      }
    }
    isUpgradePending = entry.checksum() != null && !commits.isUpgraded(entry.metadata());
    forcedSnapshot = findForcedSnapshot(shard, entry.metadata());
    // The store may have been reopened at an earlier position.
    forcedReplay = null;
    changedSnapshot =
        Math.max(
            forcedSnapshot, DefinitionCheck.findForcedSnapshot(shard.source(), entry.metadata()));
    isForcedAdoptionPending =
        changedSnapshot >= 0
            && !commits.isForcedAdoptionRecorded(changedSnapshot, entry.metadata());
    if (isForcedAdoptionPending
        && changedSnapshot == forcedSnapshot
        && ownChecksum.equals(COPY_MARKER)) {
      return Result.DIFFERENT;
    }
    if (entry.checksum() != null) {
      saveChecksum(entry.checksum());
    }
    acceptedGeneration = entry.generation();
    return Result.ACCEPTED;
  }

  /**
   * The rows that were recorded before an edit appended fields or collections have none of those.
   */
  private boolean matchesInEarlierViews(Entry entry) {
    return entry.checksum() != null
        && storage.call(
            data ->
                hasNoCommit(data)
                    && data.readJournalText(JOURNAL_KEY) == null
                    && commits.listEarlierViews(entry.metadata()).stream()
                        .anyMatch(
                            views -> data.computeInitialChecksum(views).equals(entry.checksum())));
  }

  private Entry replaceEntry(Entry entry, String checksum) {
    if (entry.checksum() == null) {
      commits.markUpgraded(lifetime);
    } else if (Files.exists(overrideFile)) {
      // The fence keeps the amendments that the earlier rows accepted from committing.
      log.putMetadata(
          FORCED_PREFIX + shard.getName(), Longs.toByteArray(log.commitFence(lifetime)), lifetime);
    }
    return appendEntry(entry, checksum);
  }

  /** Returns the latest entry, which another replica may have written first. */
  private Entry appendEntry(Entry entry, String checksum) {
    log.putMetadata(createKey(entry.generation() + 1), checksum.getBytes(UTF_8), lifetime);
    return readLatestEntry();
  }

  /** Returns the log's head when force-adoption last replaced the rows or the mapping, or -1. */
  public long getChangedSnapshot() {
    return changedSnapshot;
  }

  /** Returns the log's head at the shard's last forced adoption, or -1. */
  public static long findForcedSnapshot(Shard shard, Map<String, byte[]> metadata) {
    byte[] snapshot = metadata.get(FORCED_PREFIX + shard.getName());
    return snapshot == null ? -1 : Longs.fromByteArray(snapshot);
  }

  public boolean precedesForcedAdoption(Commit commit) {
    return commit.getNumber() <= forcedSnapshot;
  }

  /** Applies an amendment that {@link #precedesForcedAdoption}. */
  public void replayAmendment(ShardData data, Commit.Amendment amendment) {
    if (forcedReplay == null) {
      forcedReplay = new ForcedReplay(storage, log, forcedSnapshot, lifetime);
    }
    forcedReplay.applyAmendment(data, amendment);
  }

  /** Writes the applied amendments to the columns and tables that a forced mapping has named. */
  public void rewriteRemappedFields(ShardData data) {
    if (changedSnapshot < 0) {
      return;
    }
    RemappedFields fields = new RemappedFields(data, shard.source(), lifetime);
    if (!fields.isEmpty()) {
      new ForcedReplay(storage, log, data.versions.getPosition(), lifetime)
          .rewriteFields(data, fields);
      fields.checkValues();
      fields.markWritten();
    }
  }

  public boolean isForceRequested() {
    return shard.source().store().getProperties().hasExternalDatabase()
        && Files.exists(overrideFile);
  }

  /** Adopts a store that lacks the rows of a commit, if the operator has asked for that. */
  public boolean tryForce() {
    if (!isForceRequested()) {
      return false;
    }
    // The rows with which the store began are no longer known, and equal no other store's.
    String checksum = "forced-" + UUID.randomUUID();
    var _ = replaceEntry(readLatestEntry(), checksum);
    saveChecksum(checksum);
    return true;
  }

  /**
   * Ends the adoption of a store that has applied every commit. Returns false if it must first
   * apply another, or wait until the node has read its views.
   */
  public boolean tryComplete(long lastCommit) throws IOException {
    storage.run(this::rewriteRemappedFields);
    // A commit would make the rows of an unattached shard visible.
    if (isForcedAdoptionPending && !state.hidesRows(lastCommit)) {
      if (state.showsRows(lastCommit)) {
        commits.recordForcedAdoption(changedSnapshot, lifetime);
      }
      return false;
    }
    if (isUpgradePending) {
      if (changedSnapshot >= 0 || state.hidesRows(lastCommit)) {
        commits.markUpgraded(lifetime);
      } else if (state.showsRows(lastCommit)) {
        commits.recordUpgrade(acceptedGeneration > 1, lifetime);
      }
      return false;
    }
    storage.run(
        data -> {
          // No before-images lead back to the rows that the earlier snapshots had.
          if (data.versions.getOldestSnapshot() < changedSnapshot) {
            data.versions.applyWithoutCommit(List.of(), changedSnapshot);
          }
        });
    if (changedSnapshot >= 0 && !isForcedAdoptionPending) {
      raiseVersionFloorOnce();
    }
    Files.deleteIfExists(overrideFile);
    return true;
  }

  /** A source that stores versions raises those instead, in {@link AdoptedVersions}. */
  private void raiseVersionFloorOnce() {
    String key = FLOOR_PREFIX + shard.getName() + "/" + changedSnapshot;
    if (shard.source().readOnly()
        || shard.source().views().stream()
            .anyMatch(view -> view.fields().contains(Schema.VERSION_FIELD))) {
      return;
    }
    if (!log.readMetadata(lifetime).containsKey(key)) {
      VersionFloor.raise(log, lifetime);
      log.putMetadata(key, new byte[1], lifetime);
    }
    state.setMinSnapshot(VersionFloor.findNext(log.readMetadata(lifetime), changedSnapshot));
  }

  public String describeMissingValues(long commitNumber) {
    return appendForceInstructions(
        "its database lacks the values that shard %s adopted at commit %d; restore a later dump or backup"
            .formatted(shard, commitNumber));
  }

  public String appendForceInstructions(String refusal) {
    return "%s. To adopt this database instead, stop the mediators and the shard's nodes, and create the file %s"
        .formatted(refusal, overrideFile);
  }

  public boolean isUpgradePending() {
    return isUpgradePending;
  }

  /** Returns whether another replica has recorded its rows since this node's were accepted. */
  public boolean isSuperseded() {
    return shard.source().store().getProperties().hasExternalDatabase()
        && !isOnlyReplica
        && readLatestEntry().generation() != acceptedGeneration;
  }

  public String describeDifference() {
    return appendForceInstructions(
        "its database did not begin with the rows that shard %s adopted; stop the node, empty its directory, and give it a copy of the adopted database or an empty one"
            .formatted(shard));
  }

  /**
   * Makes commit 1 an empty import, unless it exists. Adopted documents may have {@code _version}
   * 1, so an amendment with that number would leave its document's version unchanged.
   */
  public void reserveFirstCommit(Snapshot head) {
    if (head.number() == 0 && storage.call(data -> data.hasDocuments(lifetime))) {
      try {
        var _ = log.commitImport("adoption", 0, Map.of(), _ -> true, lifetime);
      } catch (DocfedException e) {
        RowAttachment.throwUnlessRejection(e);
      }
    }
  }

  public static JournalUpdate addCopyMarker(JournalUpdate update, long position) {
    Map<String, byte[]> puts = new HashMap<>(update.puts());
    puts.put(JOURNAL_KEY, COPY_MARKER.getBytes(UTF_8));
    ReplicaComparison.putCopyPosition(puts, position);
    return new JournalUpdate(puts, update.deletes());
  }

  /** No query has seen the rows of an unattached shard, so its only replica may change them. */
  private boolean mayReplaceEntry(long lastCommit) {
    return Files.exists(overrideFile) || (isOnlyReplica && state.hidesRows(lastCommit));
  }

  private Result classifyMismatch(String ownChecksum, long lastCommit) {
    if (!ownChecksum.equals(EMPTY_CHECKSUM) || !storage.call(this::hasNoCommit)) {
      return Result.DIFFERENT;
    }
    return state.showsRows(lastCommit) ? Result.NEEDS_COPY : Result.AWAITS_ATTACHMENT;
  }

  private boolean hasNoCommit(ShardData data) {
    return state.getAppliedCommit() == 0 && data.versions.getPartialCommit() == 0;
  }

  /** A node saves its checksum before the first commit, and a copy does so with its last write. */
  private boolean hasUnfinishedCopy(ShardData data) {
    return state.getAppliedCommit() == 0
        && data.store.getPendingImportPosition() != 0
        && data.readJournalText(JOURNAL_KEY) == null;
  }

  private String resolveChecksum(ShardData data) {
    String saved = data.readJournalText(JOURNAL_KEY);
    if (!hasNoCommit(data)) {
      // A source that was attached as read-only can apply a commit before it saves a checksum. The
      // initial rows are then unknown.
      return saved == null ? COPY_MARKER : saved;
    }
    if (!data.hasDocuments(lifetime) || (EMPTY_CHECKSUM.equals(saved) && lacksHeaders(data))) {
      return EMPTY_CHECKSUM;
    }
    return saved == null || saved.equals(EMPTY_CHECKSUM)
        ? data.computeInitialChecksum(shard.source().views())
        : saved;
  }

  /** Earlier releases recorded a database as empty if it had only rows without a header. */
  private boolean lacksHeaders(ShardData data) {
    Fragment first = shard.source().views().getFirst().fragment();
    return first.isHeader()
        && !data.hasMatch(Selection.of(Atom.of(first)), ReadOptions.createLatest(lifetime));
  }

  private void saveChecksum(String checksum) {
    storage.run(
        data -> {
          String saved = data.readJournalText(JOURNAL_KEY);
          if (!checksum.equals(saved)) {
            Map<String, byte[]> puts = new HashMap<>(Map.of(JOURNAL_KEY, checksum.getBytes(UTF_8)));
            // The scan for this checksum has included the rows without a header.
            if (saved == null && hasNoCommit(data)) {
              ReplicaComparison.putVerifiedMarker(puts);
            }
            data.versions.writeJournal(new JournalUpdate(puts, List.of()));
            data.store.sync();
          }
        });
  }

  private Entry readLatestEntry() {
    Map<String, byte[]> metadata = log.readMetadata(lifetime);
    int generation = 0;
    while (metadata.containsKey(createKey(generation + 1))) {
      generation++;
    }
    byte[] checksum = metadata.get(createKey(generation));
    return new Entry(generation, checksum == null ? null : new String(checksum, UTF_8), metadata);
  }

  /** Each generation is write-once, so the log decides between concurrent replicas. */
  private String createKey(int generation) {
    return ViewRegistry.formatAdoptionKey(shard, generation);
  }
}

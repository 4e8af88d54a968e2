package io.docfed.source.node.baseline;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.Snapshot;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.Selection;
import io.docfed.source.client.InitialRows;
import io.docfed.source.node.lifecycle.NodeState;
import io.docfed.source.node.migration.UpgradeRecord;
import io.docfed.source.node.storage.ShardData;
import io.docfed.source.node.storage.ShardStorage;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.version.JournalUpdate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  public enum Result {
    ACCEPTED,
    NEEDS_COPY,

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

  private final AdoptionCommits commits;

  private int acceptedGeneration;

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
  }

  /**
   * Compares the store's initial rows with the recorded ones.
   *
   * @param recordsIfAbsent whether to record the store's checksum if the log has none
   */
  public Result compareRows(long lastCommit, boolean recordsIfAbsent) {
    if (!shard.source().store().getProperties().hasExternalDatabase()) {
      return Result.ACCEPTED;
    }
    Entry entry = readLatestEntry(shard, log, lifetime);
    storage.recordMapping();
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
      if (entry.checksum() == null || mayReplaceEntry()) {
        if (!ownChecksum.equals(EMPTY_CHECKSUM)) {
          storage
              .call(data -> RowCounts.countRows(data.store, shard.source(), lifetime))
              .writeTo(log, RowCounts.formatInitialName(shard, ownChecksum), lifetime);
        }
        entry = replaceEntry(shard, log, entry, ownChecksum, lifetime);
      }
      if (!ownChecksum.equals(entry.checksum())) {
        return classifyMismatch(ownChecksum);
      }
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

  /** Returns the latest entry, which another replica may have written first. */
  private static Entry replaceEntry(
      Shard shard, CommitLog log, Entry entry, String checksum, Deadline deadline) {
    if (entry.checksum() == null) {
      UpgradeRecord.markRecorded(shard, log, deadline);
    }
    log.putMetadata(
        InitialRows.formatKey(shard, entry.generation() + 1), checksum.getBytes(UTF_8), deadline);
    return readLatestEntry(shard, log, deadline);
  }

  /** Returns whether the shard has adopted no rows at its first start. */
  public static boolean beganEmpty(Shard shard, CommitLog log, Deadline deadline) {
    String checksum = readLatestEntry(shard, log, deadline).checksum();
    return checksum == null || checksum.equals(EMPTY_CHECKSUM);
  }

  /** Returns whether the metadata records that the shard has adopted no rows at its first start. */
  public static boolean recordsEmptyStart(Shard shard, Map<String, byte[]> metadata) {
    return Arrays.equals(
        metadata.get(InitialRows.formatKey(shard, InitialRows.getGeneration(shard, metadata))),
        EMPTY_CHECKSUM.getBytes(UTF_8));
  }

  public String describeMissingValues(long commitNumber) {
    return appendRemedy(
        "its database lacks the values that shard %s adopted at commit %d; restore a later dump or backup"
            .formatted(shard, commitNumber));
  }

  public String describeMissingRows(long commitNumber) {
    return appendRemedy(
        "its database lacks the rows that shard %s accepted at commit %d; restore a later dump or backup, or give it an empty database and directory to copy a replica"
            .formatted(shard, commitNumber));
  }

  public String appendRemedy(String refusal) {
    return "%s. To accept this database as it stands, run `docfed source rebaseline %s`"
        .formatted(refusal, shard.source());
  }

  /** Returns whether another replica has recorded its rows since this node's were accepted. */
  public boolean isSuperseded() {
    return shard.source().store().getProperties().hasExternalDatabase()
        && !isOnlyReplica
        && readLatestEntry(shard, log, lifetime).generation() != acceptedGeneration;
  }

  /** Returns whether the store has rows and no commit. Thread-safe. */
  boolean hasInitialRows() {
    return storage.call(data -> data.versions.getPosition() == 0 && data.hasDocuments(lifetime));
  }

  public String describeDifference() {
    return appendRemedy(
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
        // Another commit has taken the number.
        if (e.getCode() != ErrorCode.ALREADY_EXISTS && e.getCode() != ErrorCode.VERSION_CONFLICT) {
          throw e;
        }
      }
    }
  }

  /** Marks a store that a copy has filled, or that has matched the checksum of all its rows. */
  public static JournalUpdate addCopyMarker(JournalUpdate update) {
    Map<String, byte[]> puts = new HashMap<>(update.puts());
    puts.put(JOURNAL_KEY, COPY_MARKER.getBytes(UTF_8));
    return new JournalUpdate(puts, update.deletes());
  }

  /** No query has seen the rows of a proposed shard, so its only replica may change them. */
  private boolean mayReplaceEntry() {
    return isOnlyReplica && state.isProposed();
  }

  private Result classifyMismatch(String ownChecksum) {
    return ownChecksum.equals(EMPTY_CHECKSUM) && storage.call(this::hasNoCommit)
        ? Result.NEEDS_COPY
        : Result.DIFFERENT;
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
            data.versions.writeJournal(
                new JournalUpdate(Map.of(JOURNAL_KEY, checksum.getBytes(UTF_8)), List.of()));
            data.store.sync();
          }
        });
  }

  /** Each generation is write-once, so the log decides between concurrent replicas. */
  private static Entry readLatestEntry(Shard shard, CommitLog log, Deadline deadline) {
    Map<String, byte[]> metadata = log.readMetadata(deadline);
    int generation = InitialRows.getGeneration(shard, metadata);
    byte[] checksum = metadata.get(InitialRows.formatKey(shard, generation));
    return new Entry(generation, checksum == null ? null : new String(checksum, UTF_8), metadata);
  }
}

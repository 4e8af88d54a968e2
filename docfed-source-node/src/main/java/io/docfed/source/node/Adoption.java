package io.docfed.source.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.Snapshot;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.Selection;
import io.docfed.source.client.ViewRegistry;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.version.JournalUpdate;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Makes all databases of an external shard begin with the same rows. The log's metadata records the
 * checksum of the first node to become ready. A store's journal keeps the checksum that it has
 * matched, so a restart scans nothing. Used by one thread.
 */
final class Adoption {
  private static final String JOURNAL_KEY = "adopted-checksum";
  private static final String EMPTY_CHECKSUM = "empty";

  /** The journal's value after a copy, which continues from the recorded rows. */
  private static final String COPY_MARKER = "copy";

  enum Result {
    ACCEPTED,
    NEEDS_COPY,
    AWAITS_ATTACHMENT,
    DIFFERENT
  }

  /** The log's latest entry. Generation 0 has no checksum. */
  private record Entry(int generation, @Nullable String checksum) {}

  private final Shard shard;
  private final CommitLog log;
  private final NodeState state;
  private final ShardStorage storage;
  private final Deadline lifetime;
  private final Path overrideFile;
  private int acceptedGeneration;

  Adoption(Shard shard, CommitLog log, NodeState state, ShardStorage storage, Deadline lifetime) {
    this.shard = shard;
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
  Result compareRows(long lastCommit, boolean recordsIfAbsent) throws IOException {
    if (!shard.source().store().getProperties().hasExternalDatabase()) {
      return Result.ACCEPTED;
    }
    Entry entry = readLatestEntry();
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
    if (!ownChecksum.equals(COPY_MARKER) && !ownChecksum.equals(entry.checksum())) {
      if (entry.checksum() == null || mayReplaceEntry(lastCommit)) {
        log.putMetadata(createKey(entry.generation() + 1), ownChecksum.getBytes(UTF_8), lifetime);
        entry = readLatestEntry();
      }
      if (!ownChecksum.equals(entry.checksum())) {
        return classifyMismatch(ownChecksum, lastCommit);
      }
    }
    Files.deleteIfExists(overrideFile);
    if (entry.checksum() != null) {
      saveChecksum(entry.checksum());
    }
    acceptedGeneration = entry.generation();
    return Result.ACCEPTED;
  }

  /** Returns whether another replica has recorded its rows since this node's were accepted. */
  boolean isSuperseded() {
    return shard.source().store().getProperties().hasExternalDatabase()
        && shard.source().replicaCount() > 1
        && readLatestEntry().generation() != acceptedGeneration;
  }

  String describeDifference() {
    return "its database did not begin with the rows that shard %s adopted; stop the node, empty its directory, and give it a copy of the adopted database or an empty one. To adopt this database instead, stop the mediators and the shard's nodes, and create the file %s"
        .formatted(shard, overrideFile);
  }

  /**
   * Makes commit 1 an empty import, unless it exists. Adopted documents may have {@code _version}
   * 1, so an amendment with that number would leave its document's version unchanged.
   */
  void reserveFirstCommit(Snapshot head) {
    if (head.number() == 0 && storage.call(data -> data.hasDocuments(lifetime))) {
      try {
        var _ = log.commitImport("adoption", 0, Map.of(), _ -> true, lifetime);
      } catch (DocfedException e) {
        RowAttachment.throwUnlessRejection(e);
      }
    }
  }

  static JournalUpdate addCopyMarker(JournalUpdate update) {
    Map<String, byte[]> puts = new HashMap<>(update.puts());
    puts.put(JOURNAL_KEY, COPY_MARKER.getBytes(UTF_8));
    return new JournalUpdate(puts, update.deletes());
  }

  /** No query has seen the rows of an unattached shard, so its only replica may change them. */
  private boolean mayReplaceEntry(long lastCommit) {
    return Files.exists(overrideFile)
        || (shard.source().replicaCount() == 1 && state.hidesRows(lastCommit));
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
    return saved == null || saved.equals(EMPTY_CHECKSUM) ? data.initialChecksum.get() : saved;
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
          if (!checksum.equals(data.readJournalText(JOURNAL_KEY))) {
            data.versions.writeJournal(
                new JournalUpdate(Map.of(JOURNAL_KEY, checksum.getBytes(UTF_8)), List.of()));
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
    return new Entry(generation, checksum == null ? null : new String(checksum, UTF_8));
  }

  /** Each generation is write-once, so the log decides between concurrent replicas. */
  private String createKey(int generation) {
    return ViewRegistry.formatAdoptionKey(shard, generation);
  }
}

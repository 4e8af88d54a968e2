package io.docfed.source.node.baseline;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.CommitPage;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.ShardChange;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.id.DocumentId;
import io.docfed.source.node.apply.ReplayBatch;
import io.docfed.source.node.definition.DefinitionCheck;
import io.docfed.source.node.storage.ShardData;
import io.docfed.source.node.storage.ShardStorage;
import io.docfed.source.version.JournalUpdate;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replays the amendments that precede a forced adoption or mapping. The database usually holds
 * their results already, with which their intermediate values can conflict. So a document gets its
 * final values as soon as the store accepts them, and its original changes only until then. It
 * omits the changes that conflict with {@link OwnerChanges}. Used by one thread.
 */
final class ForcedReplay {
  private static final Logger LOG = LoggerFactory.getLogger(ForcedReplay.class);
  private static final int MAX_CACHED_ID_COUNT = 100_000;

  /**
   * The journal record with the number of the amendment that is being applied as a merged change of
   * several parts. After a failure, the store must continue with the same parts.
   */
  private static final String MERGING_KEY = "merging-commit";

  private final ShardStorage storage;
  private final Shard shard;
  private final CommitLog log;
  private final long forcedSnapshot;
  private final long mappingSnapshot;
  private final long adoptionSnapshot;
  private final Deadline deadline;
  private final ReimportedIds reimportedIds;

  /**
   * The last amendment of each document that has its final values, or Long.MAX_VALUE if its
   * original changes must be skipped too.
   */
  private final Cache<DocumentId, Long> lastNumbersById =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_ID_COUNT).build();

  ForcedReplay(ShardStorage storage, CommitLog log, long forcedSnapshot, Deadline deadline) {
    this.storage = storage;
    this.log = log;
    this.forcedSnapshot = forcedSnapshot;
    this.deadline = deadline;
    shard = storage.getShard();
    Map<String, byte[]> metadata = log.readMetadata(deadline);
    mappingSnapshot = DefinitionCheck.findForcedSnapshot(shard.source(), metadata);
    adoptionSnapshot = Adoption.findForcedSnapshot(shard, metadata);
    reimportedIds =
        ReimportedIds.collect(storage.getSchema(), shard, log, forcedSnapshot, deadline);
  }

  void applyAmendment(ShardData data, Commit.Amendment amendment) {
    boolean isMerging =
        Long.toString(amendment.getNumber()).equals(data.readJournalText(MERGING_KEY));
    if ((data.versions.getPartialCommit() != 0 && !isMerging)
        || !tryReplaceChanges(data, amendment, isMerging)) {
      ReplayBatch.collectPrefix(
              List.of(
                  new Commit.Transaction(
                      amendment.position(), amendment.time(), List.of(amendment))))
          .applyTo(data);
    }
  }

  private boolean tryReplaceChanges(ShardData data, Commit.Amendment amendment, boolean isMerging) {
    DocumentId id = amendment.documentId();
    Long lastNumber = lastNumbersById.getIfPresent(id);
    if (reimportedIds.precedesReuse(amendment)
        || (lastNumber != null && amendment.getNumber() < lastNumber)) {
      applyChanges(data, amendment, List.of());
      return true;
    }
    if (lastNumber != null) {
      return false;
    }
    try (MergedHistory history =
        new MergedHistory(storage.getSchema(), shard.source(), id, storage.getDirectory())) {
      OwnerChanges owner =
          new OwnerChanges(data.store, shard, id, history, mappingSnapshot, deadline);
      long mergedNumber = readHistory(id, history, owner);
      if (!isMerging
          && (reimportedIds.precedesReuse(amendment) || trySkipDocument(id, history, owner))) {
        applyChanges(data, amendment, List.of());
        return true;
      }
      int reusedCount = history.omitRows(owner.createReusedKeyTest());
      int deletedCount = 0;
      List<DocumentChange> parts = history.listParts();
      if (findRefusal(data, parts) != null) {
        if (!isMerging && acceptsOriginalChanges(data, amendment)) {
          return false;
        }
        deletedCount = history.omitRows(owner.createDeletedRowTest());
        if (!isMerging && (deletedCount == 0 || findRefusal(data, parts) != null)) {
          return false;
        }
      }
      if (parts.size() > 1) {
        byte[] number = Long.toString(amendment.getNumber()).getBytes(StandardCharsets.UTF_8);
        data.versions.writeJournal(new JournalUpdate(Map.of(MERGING_KEY, number), List.of()));
      }
      boolean omitsRows = reusedCount + deletedCount > 0;
      if (omitsRows) {
        LOG.warn(
            "The forced adoption keeps {} items of document {} that reuse deleted keys, and omits {} amended rows that the database lacks and refuses",
            reusedCount,
            id,
            deletedCount);
      }
      applyChanges(data, amendment, parts);
      lastNumbersById.put(id, omitsRows ? Long.MAX_VALUE : mergedNumber);
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean trySkipDocument(DocumentId id, MergedHistory history, OwnerChanges owner)
      throws IOException {
    boolean isDeleted = owner.isDocumentDeleted();
    if (!isDeleted && !owner.isIdReused(history.listHeaderChanges())) {
      return false;
    }
    LOG.warn(
        "The forced adoption skips the amendments of document {}: {}",
        id,
        isDeleted ? "the database lacks it" : "the stored document is not the dropped one");
    lastNumbersById.put(id, Long.MAX_VALUE);
    return true;
  }

  private static boolean acceptsOriginalChanges(ShardData data, Commit.Amendment amendment) {
    return Iterables.all(
        amendment.changes(), part -> findRefusal(data, List.of(part.change())) == null);
  }

  /** Writes the last values of the fields to a store whose position is the forced snapshot. */
  void rewriteFields(ShardData data, RemappedFields fields) {
    Map<DocumentId, String> refusalsById = new LinkedHashMap<>();
    for (LogPosition position = LogPosition.START; position.number() < forcedSnapshot; ) {
      CommitPage page = log.readCommits(shard.getName(), position, deadline);
      for (Commit.Amendment amendment : page.listAmendments()) {
        if (amendment.getNumber() <= forcedSnapshot
            && !reimportedIds.precedesReuse(amendment)
            && lastNumbersById.getIfPresent(amendment.documentId()) == null
            && !tryRewriteDocument(data, fields, amendment.documentId(), refusalsById)) {
          writeIntermediateValues(data, fields, amendment);
        }
      }
      position = page.position();
    }
    while (!refusalsById.isEmpty()) {
      List<DocumentId> ids = List.copyOf(refusalsById.keySet());
      boolean hasProgress = false;
      for (DocumentId id : ids) {
        hasProgress |= tryRewriteDocument(data, fields, id, refusalsById);
      }
      if (!hasProgress) {
        throw new DocfedException(
            ErrorCode.SOURCE_UNREACHABLE,
            "it cannot write the amended values of document %s with its forced mapping: %s; correct the database, or force the earlier mapping"
                .formatted(ids.getFirst(), refusalsById.get(ids.getFirst())));
      }
    }
  }

  private boolean tryRewriteDocument(
      ShardData data, RemappedFields fields, DocumentId id, Map<DocumentId, String> refusalsById) {
    try (MergedHistory history =
        new MergedHistory(storage.getSchema(), shard.source(), id, storage.getDirectory())) {
      OwnerChanges owner =
          new OwnerChanges(data.store, shard, id, history, forcedSnapshot, deadline);
      long mergedNumber = readHistory(id, history, owner);
      // A new table gets every amended header, except those that a forced adoption has skipped.
      if (mergedNumber <= adoptionSnapshot && trySkipDocument(id, history, owner)) {
        refusalsById.remove(id);
        return true;
      }
      List<DocumentChange> parts = Lists.transform(history.listParts(), fields::restrictChange);
      String refusal = findRefusal(data, parts);
      if (refusal != null) {
        refusalsById.put(id, refusal);
        return false;
      }
      parts.forEach(part -> writeWithoutCommit(data, part));
      refusalsById.remove(id);
      lastNumbersById.put(id, mergedNumber);
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Frees unique values for other documents. Omits deletes, which may cascade to other tables. */
  private void writeIntermediateValues(
      ShardData data, RemappedFields fields, Commit.Amendment amendment) {
    for (ShardChange part : amendment.changes()) {
      DocumentChange change =
          fields.restrictChange(
              new DocumentChange(
                  amendment.documentId(),
                  part.change().rows().stream().filter(row -> row.after() != null).toList()));
      if (findRefusal(data, List.of(change)) == null) {
        writeWithoutCommit(data, change);
      }
    }
  }

  private void writeWithoutCommit(ShardData data, DocumentChange change) {
    if (!change.rows().isEmpty()) {
      data.versions.applyWithoutCommit(List.of(change), forcedSnapshot);
    }
  }

  private static @Nullable String findRefusal(ShardData data, List<DocumentChange> changes) {
    try {
      var _ = data.store.checkChanges(changes);
      return null;
    } catch (DocfedException e) {
      if (e.getCode() != ErrorCode.INVALID_REQUEST) {
        throw e;
      }
      return String.valueOf(e.getMessage());
    }
  }

  private static void applyChanges(
      ShardData data, Commit.Amendment amendment, List<DocumentChange> changes) {
    List<String> deletedKeys =
        new ArrayList<>(data.intents.removeDecided(amendment.documentId(), amendment.getNumber()));
    deletedKeys.add(MERGING_KEY);
    data.versions.apply(
        amendment.getNumber(), changes, ShardData.advanceTo(amendment.position(), deletedKeys));
  }

  /**
   * Adds the id's changes to history, those before its last reuse as a predecessor's. Returns the
   * number of the shard's last amendment since that reuse.
   */
  private long readHistory(DocumentId id, MergedHistory history, OwnerChanges owner)
      throws IOException {
    long lastNumber = 0;
    for (long before = forcedSnapshot + 1; before > 0; ) {
      List<Commit.Amendment> page = log.readHistory(id, before, 256, deadline);
      before = page.isEmpty() ? 0 : page.getLast().getNumber();
      for (Commit.Amendment amendment : page) {
        if (!reimportedIds.precedesReuse(amendment) && !owner.tryAddEarlierAmendment(amendment)) {
          reimportedIds.recordReuse(amendment);
        }
        for (ShardChange part : amendment.changes()) {
          if (!part.shardName().equals(shard.getName())) {
            continue;
          }
          if (reimportedIds.precedesReuse(amendment)) {
            history.addPredecessorChange(part.change());
          } else {
            lastNumber = Math.max(lastNumber, amendment.getNumber());
            history.addEarlierChange(part.change());
          }
        }
      }
    }
    return lastNumber;
  }
}

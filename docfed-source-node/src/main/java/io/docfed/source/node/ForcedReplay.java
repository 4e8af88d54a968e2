package io.docfed.source.node;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.ShardChange;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.id.DocumentId;
import io.docfed.source.version.JournalUpdate;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Replays the amendments that precede a forced adoption. The database usually holds their results
 * already, with which their intermediate values can conflict. So a document gets its final values
 * as soon as the store accepts them, and its original changes only until then. Used by one thread.
 */
final class ForcedReplay {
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
  private final Deadline deadline;
  private final Map<DocumentId, Long> importNumbersById;

  /** The last amendment of each document that has its final values. */
  private final Cache<DocumentId, Long> lastNumbersById =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_ID_COUNT).build();

  ForcedReplay(ShardStorage storage, CommitLog log, long forcedSnapshot, Deadline deadline) {
    this.storage = storage;
    this.log = log;
    this.forcedSnapshot = forcedSnapshot;
    this.deadline = deadline;
    shard = storage.getShard();
    importNumbersById =
        ReimportedIds.collect(storage.getSchema(), shard, log, forcedSnapshot, deadline);
  }

  void applyAmendment(ShardData data, Commit.Amendment amendment) {
    boolean isMerging =
        Long.toString(amendment.getNumber()).equals(data.readJournalText(MERGING_KEY));
    if ((data.versions.getPartialCommit() != 0 && !isMerging)
        || !tryReplaceChanges(data, amendment, isMerging)) {
      ReplayBatch.collectPrefix(List.of(amendment)).applyTo(data);
    }
  }

  private boolean tryReplaceChanges(ShardData data, Commit.Amendment amendment, boolean isMerging) {
    DocumentId id = amendment.documentId();
    long importNumber = importNumbersById.getOrDefault(id, 0L);
    Long lastNumber = lastNumbersById.getIfPresent(id);
    if (amendment.getNumber() < importNumber
        || (lastNumber != null && amendment.getNumber() < lastNumber)) {
      applyChanges(data, amendment, List.of());
      return true;
    }
    if (lastNumber != null) {
      return false;
    }
    try (MergedHistory history =
        new MergedHistory(storage.getSchema(), shard.source(), id, storage.getDirectory())) {
      long mergedNumber = readHistory(id, importNumber, history);
      List<DocumentChange> parts = history.listParts();
      if (!isMerging && !isAccepted(data, parts)) {
        return false;
      }
      if (parts.size() > 1) {
        byte[] number = Long.toString(amendment.getNumber()).getBytes(StandardCharsets.UTF_8);
        data.versions.writeJournal(new JournalUpdate(Map.of(MERGING_KEY, number), List.of()));
      }
      applyChanges(data, amendment, parts);
      lastNumbersById.put(id, mergedNumber);
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isAccepted(ShardData data, List<DocumentChange> changes) {
    try {
      var _ = data.store.checkChanges(changes);
      return true;
    } catch (DocfedException e) {
      if (e.getCode() != ErrorCode.INVALID_REQUEST) {
        throw e;
      }
      return false;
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

  /** Adds the shard's changes after importNumber, and returns the number of the last one. */
  private long readHistory(DocumentId id, long importNumber, MergedHistory history)
      throws IOException {
    long lastNumber = 0;
    for (long before = forcedSnapshot + 1; before > importNumber; ) {
      List<Commit.Amendment> page = log.readHistory(id, before, 256, deadline);
      before = page.isEmpty() ? 0 : page.getLast().getNumber();
      for (Commit.Amendment amendment : page) {
        if (amendment.getNumber() < importNumber) {
          break;
        }
        for (ShardChange part : amendment.changes()) {
          if (part.shardName().equals(shard.getName())) {
            lastNumber = Math.max(lastNumber, amendment.getNumber());
            history.addEarlierChange(part.change());
          }
        }
      }
    }
    return lastNumber;
  }
}

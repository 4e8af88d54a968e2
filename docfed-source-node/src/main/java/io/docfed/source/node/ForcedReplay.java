package io.docfed.source.node;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.ShardChange;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Replays the amendments that precede a forced adoption. The database usually holds their results
 * already, with which their intermediate values can conflict. So a document gets its final values
 * as soon as the store accepts them, and its original changes only until then. Used by one thread.
 */
final class ForcedReplay {
  private static final long MAX_MERGED_BYTES = 4 << 20;
  private static final int MAX_CACHED_ID_COUNT = 100_000;

  private record RowKey(int fragmentIndex, @Nullable Object key) {}

  /** The combined effect of a document's amendments, of which lastNumber is the shard's last. */
  private record MergedChange(DocumentChange change, long lastNumber) {}

  private final Shard shard;
  private final CommitLog log;
  private final long forcedSnapshot;
  private final Deadline deadline;
  private final Map<DocumentId, Long> importNumbersById;

  /** The last amendment of each document that has its final values, or 0 if it is too large. */
  private final Cache<DocumentId, Long> lastNumbersById =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_ID_COUNT).build();

  ForcedReplay(Schema schema, Shard shard, CommitLog log, long forcedSnapshot, Deadline deadline) {
    this.shard = shard;
    this.log = log;
    this.forcedSnapshot = forcedSnapshot;
    this.deadline = deadline;
    importNumbersById = ReimportedIds.collect(schema, shard, log, forcedSnapshot, deadline);
  }

  void applyAmendment(ShardData data, Commit.Amendment amendment) {
    if (data.versions.getPartialCommit() != 0 || !tryReplaceChanges(data, amendment)) {
      ReplayBatch.collectPrefix(List.of(amendment)).applyTo(data);
    }
  }

  private boolean tryReplaceChanges(ShardData data, Commit.Amendment amendment) {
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
    MergedChange merged = mergeHistory(id, importNumber);
    if (merged == null) {
      lastNumbersById.put(id, 0L);
      return false;
    }
    List<DocumentChange> changes = List.of(merged.change());
    try {
      var _ = data.store.checkChanges(changes);
    } catch (DocfedException e) {
      if (e.getCode() != ErrorCode.INVALID_REQUEST) {
        throw e;
      }
      return false;
    }
    applyChanges(data, amendment, changes);
    lastNumbersById.put(id, merged.lastNumber());
    return true;
  }

  private static void applyChanges(
      ShardData data, Commit.Amendment amendment, List<DocumentChange> changes) {
    data.versions.apply(
        amendment.getNumber(),
        changes,
        ShardData.advanceTo(
            amendment.position(),
            data.intents.removeDecided(amendment.documentId(), amendment.getNumber())));
  }

  /** Merges the amendments after importNumber. Returns null if the result is too large. */
  private @Nullable MergedChange mergeHistory(DocumentId id, long importNumber) {
    Map<RowKey, RowChange> rowsByKey = new LinkedHashMap<>();
    long lastNumber = 0;
    long byteCount = 0;
    for (long before = forcedSnapshot + 1; before > importNumber; ) {
      List<Commit.Amendment> page = log.readHistory(id, before, 256, deadline);
      before = page.isEmpty() ? 0 : page.getLast().getNumber();
      for (Commit.Amendment amendment : page) {
        if (amendment.getNumber() < importNumber) {
          break;
        }
        for (ShardChange part : amendment.changes()) {
          if (!part.shardName().equals(shard.getName())) {
            continue;
          }
          lastNumber = Math.max(lastNumber, amendment.getNumber());
          for (RowChange row : part.change().rows()) {
            RowKey key =
                new RowKey(
                    row.fragmentIndex(),
                    row.fragmentIndex() == Schema.HEADER_INDEX ? null : row.getKey());
            byteCount += rowsByKey.containsKey(key) ? 0 : row.estimateBytes();
            rowsByKey.merge(key, row, this::mergeRow);
          }
          if (byteCount > MAX_MERGED_BYTES) {
            return null;
          }
        }
      }
    }
    List<RowChange> rows = new ArrayList<>(rowsByKey.values());
    rows.sort(
        Comparator.comparingInt(RowChange::fragmentIndex)
            .thenComparing(RowChange::getKey, Values::compare));
    return new MergedChange(new DocumentChange(id, rows), lastNumber);
  }

  /** Returns a change with the result of later, which sets every field that either one sets. */
  private RowChange mergeRow(RowChange later, RowChange earlier) {
    Row before = later.before();
    if (before == null || later.after() == null) {
      return later;
    }
    Row earlierBefore = earlier.before();
    if (earlierBefore == null) {
      return new RowChange(later.fragmentIndex(), null, later.after());
    }
    for (FragmentView view : shard.source().views()) {
      for (Field field : view.fields()) {
        if (field.fragmentIndex() == later.fragmentIndex()
            && before.hasField(field)
            && earlier.setsField(field)
            && !later.setsField(field)) {
          before = before.with(field, earlierBefore.get(field));
        }
      }
    }
    return new RowChange(later.fragmentIndex(), before, later.after());
  }
}

package io.docfed.commitlog.state;

import io.docfed.commitlog.DocumentWrite;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The newest small commits, decoded. Followers and snapshot reads ask almost only for these, and
 * then need no access to the store. One thread adds, and any may read.
 */
final class RecentCommits {
  static final int MAX_COMMIT_COUNT = 4096;
  private static final int MAX_RECORD_BYTES = 8 << 10;

  private static final int MAX_EXACT_ID_COUNT = 2048;

  /** The record is null if it is too large to keep. */
  private record Entry(
      long number,
      Set<String> shardNames,
      IdRange idBounds,
      @Nullable IdList ids,
      @Nullable CommitRecord record) {}

  private final AtomicReferenceArray<@Nullable Entry> entries =
      new AtomicReferenceArray<>(MAX_COMMIT_COUNT);

  void add(CommitRecord record, Set<String> shardNames, int byteCount) {
    long number = record.position().number();
    entries.set(
        Math.floorMod(number, MAX_COMMIT_COUNT),
        new Entry(
            number,
            shardNames,
            record.body().idBounds(),
            findExactIds(record.body()),
            byteCount <= MAX_RECORD_BYTES ? record : null));
  }

  @Nullable CommitRecord findRecord(long number) {
    Entry entry = findEntry(number);
    return entry == null ? null : entry.record();
  }

  /** Returns the first limit commits in firstNumber..lastNumber at a shard, or null if unknown. */
  @Nullable List<Long> listCommits(String shardName, long firstNumber, long lastNumber, int limit) {
    List<Long> numbers = new ArrayList<>();
    for (long number = firstNumber; number <= lastNumber && numbers.size() < limit; number++) {
      Entry entry = findEntry(number);
      if (entry == null) {
        return null;
      }
      if (entry.shardNames().contains(shardName)) {
        numbers.add(number);
      }
    }
    return numbers;
  }

  @Nullable IdRange findIdBounds(long number) {
    Entry entry = findEntry(number);
    return entry == null ? null : entry.idBounds();
  }

  private static @Nullable IdList findExactIds(CommitRecord.Body body) {
    return body instanceof CommitRecord.DocumentChanges changes
            && changes.writes().size() > 1
            && changes.writes().size() <= MAX_EXACT_ID_COUNT
        ? IdList.copyOf(changes.writes().stream().map(DocumentWrite::documentId).toList())
        : null;
  }

  /**
   * Returns the ids of the commits of several documents, for the mediators' caches. Returns none if
   * they are too many, as for a client that reads the head rarely.
   */
  Map<Long, IdList> listExactIds(long firstNumber, long lastNumber) {
    Map<Long, IdList> idsByCommit = new HashMap<>();
    int idCount = 0;
    for (long number = firstNumber; number <= lastNumber; number++) {
      Entry entry = findEntry(number);
      IdList ids = entry == null ? null : entry.ids();
      if (ids != null) {
        idsByCommit.put(number, ids);
        idCount += ids.size();
      }
    }
    return idCount <= MAX_EXACT_ID_COUNT ? idsByCommit : Map.of();
  }

  private @Nullable Entry findEntry(long number) {
    Entry entry = entries.get(Math.floorMod(number, MAX_COMMIT_COUNT));
    return entry != null && entry.number() == number ? entry : null;
  }
}

package io.docfed.commitlog.raft;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Estimates the bytes on both sides of a truncation of the Raft log. Thread-safe.
 *
 * <p>A truncation's tombstone is flushed with the newest entries, so its file overlaps all others,
 * and RocksDB rewrites every entry that remains. The truncation must free the room for that.
 */
final class RaftLogSizes {
  private static final long SAMPLE_BYTES = 1 << 20;

  /** Less than the free space at which uploads are refused. */
  private static final long MAX_EXCESS_BYTES = 32 << 20;

  /** The bytes of the entries up to each index, since the previous one. */
  private final NavigableMap<Long, Long> bytesByLastIndex = new TreeMap<>();

  private long unsampledBytes;

  synchronized void recordAppend(long lastIndex, long byteCount) {
    unsampledBytes += byteCount;
    if (unsampledBytes >= SAMPLE_BYTES) {
      bytesByLastIndex.put(lastIndex, unsampledBytes);
      unsampledBytes = 0;
    }
  }

  /** Returns false if the truncation would rewrite much more than it frees. */
  synchronized boolean tryRecordTruncation(long firstIndexKept, long lastIndex) {
    Map<Long, Long> freed = bytesByLastIndex.headMap(firstIndexKept);
    if (firstIndexKept <= lastIndex
        && sumBytes(bytesByLastIndex.tailMap(firstIndexKept))
            > sumBytes(freed) + MAX_EXCESS_BYTES) {
      return false;
    }
    freed.clear();
    return true;
  }

  private static long sumBytes(Map<Long, Long> samples) {
    return samples.values().stream().mapToLong(Long::longValue).sum();
  }
}

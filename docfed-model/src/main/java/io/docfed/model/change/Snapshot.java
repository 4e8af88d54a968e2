package io.docfed.model.change;

import io.docfed.model.catalog.Shard;
import io.docfed.model.id.IdRange;

/**
 * The state after exactly the commits numbered up to number.
 *
 * @param lastCommitByShard by {@link io.docfed.model.catalog.Shard#index}: the last commit up to
 *     number that touched the shard, which a replica must have applied before it answers
 */
public record Snapshot(long number, long[] lastCommitByShard, RecentChanges recentChanges) {
  public Snapshot(long number, long[] lastCommitByShard) {
    this(number, lastCommitByShard, RecentChanges.NONE);
  }

  public long getLastCommit(Shard shard) {
    return lastCommitByShard[shard.index()];
  }

  /** Returns a commit up to number after which no commit up to number changed an id in range. */
  public long getLastCommit(IdRange range) {
    return recentChanges.findLastCommit(range, 0, number);
  }

  /** Returns true only if no commit after {@code earlierNumber} changed an id in {@code range}. */
  public boolean isUnchangedSince(long earlierNumber, IdRange range) {
    return recentChanges.findLastCommit(range, earlierNumber, number) == earlierNumber;
  }
}

package io.docfed.commitlog;

import java.util.List;

/**
 * The commits in a range of the log that match a follower's shard, in order.
 *
 * @param position the end of the range, where the next read continues. It advances over the commits
 *     of other shards
 * @param horizon as in {@link LogHead}: before-images up to it and intents prepared below it may be
 *     deleted. It can exceed the position of a follower that lags
 * @param headNumber the last commit that the answering node knew
 */
public record CommitPage(
    List<Commit> commits, LogPosition position, long horizon, long headNumber) {
  /** Returns the changed documents of all commits, in order. */
  public List<Commit.Amendment> listAmendments() {
    return commits.stream().flatMap(commit -> commit.amendments().stream()).toList();
  }
}

package io.docfed.source.node.recovery;

import io.docfed.commitlog.LogPosition;
import io.docfed.model.id.DocumentId;
import java.util.Map;

/**
 * What a managed database records about the commits that it holds.
 *
 * @param position the last commit that it has applied
 * @param partialCommit a later commit of which it holds a part, or 0
 * @param startNumber the commit above which sharedCommits is complete
 * @param sharedCommits by the name of another shard, the last applied commit that changed both
 * @param preparedSnapshots for each document with an undecided amendment, the snapshot that the
 *     newest one has read
 */
public record DatabaseState(
    String shardName,
    LogPosition position,
    long partialCommit,
    long startNumber,
    Map<String, LogPosition> sharedCommits,
    Map<DocumentId, Long> preparedSnapshots) {
  /** Returns whether the database holds something of a commit that the log lacks. */
  public boolean isNewerThan(SurvivingLog log) {
    return !log.containsPosition(position)
        || !log.containsPosition(LogPosition.createUnverified(partialCommit));
  }
}

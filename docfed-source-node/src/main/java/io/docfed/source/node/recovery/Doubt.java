package io.docfed.source.node.recovery;

import io.docfed.model.id.DocumentId;
import java.util.List;

/** A reason why the recovered sources may hold only a part of a commit, or lack a whole one. */
public sealed interface Doubt {
  /** Returns the shard whose database gives the reason. */
  String shardName();

  /** A doubt about the documents that the shard has changed after a commit. */
  sealed interface LaterChanges extends Doubt {
    long afterNumber();
  }

  /** The shard holds commit number, and the other shard provably lacks its own part of it. */
  record MissingPart(String shardName, String otherShardName, long number, long afterNumber)
      implements LaterChanges {}

  /** The shard has no record of which of its commits up to number also changed the other shard. */
  record UnrecordedCommits(String shardName, String otherShardName, long number, long afterNumber)
      implements LaterChanges {}

  /** The shard has applied only some transactions of commit number. */
  record PartialCommit(String shardName, long number, long afterNumber) implements LaterChanges {}

  /** The shard's commits need not follow the backup's, so it may lack some of those. */
  record OtherHistory(String shardName, long number) implements Doubt {}

  /** Amendments of the documents may have been acknowledged, and the shard has not applied them. */
  record PreparedAmendments(String shardName, List<DocumentId> ids) implements Doubt {}
}

package io.docfed.source.node.lifecycle;

import io.docfed.source.client.StatusReason;

/** What the work of a {@link ReplicaState} has found. */
public sealed interface ReplicaEvent {
  /** The store has opened, matched, passed a check, or been replaced by a copy. */
  record Succeeded() implements ReplicaEvent {}

  /**
   * The log contains the store's position.
   *
   * @param lastCommit the shard's, according to a quorum
   * @param lastBaseline the last commit up to it that has replaced all rows, if the store has not
   *     applied that, or else 0
   * @param replacementFence the shard needs such a baseline after this commit, or 0
   */
  record HeadRead(long lastCommit, long lastBaseline, long replacementFence)
      implements ReplicaEvent {}

  /** The store has applied the commits of one page, if it had any. */
  record Applied() implements ReplicaEvent {}

  /** The store lacks rows that the log does not hold, and can take a replica's copy. */
  record CopyNeeded(long minCommit, String origin) implements ReplicaEvent {}

  /**
   * No replica has sent a copy.
   *
   * @param isStoreReplaced whether an attempt has closed or changed the store
   */
  record CopyFailed(String problem, boolean isStoreReplaced) implements ReplicaEvent {}

  /** The store may not answer until something outside this node changes. */
  record Refused(StatusReason reason) implements ReplicaEvent {}

  /** The verified head no longer suffices, such as after a commit that the node itself has made. */
  record HeadOutdated(StatusReason reason) implements ReplicaEvent {}

  /** The store has a commit that the log lacks. */
  record LogDiverged(String message) implements ReplicaEvent {}

  /** No quorum has answered. The step has had no effect that its repetition would not have. */
  record LogUnavailable() implements ReplicaEvent {}

  /** A call to the store has failed, and may or may not have written. */
  record StoreFailed(String message) implements ReplicaEvent {}

  record StopRequested() implements ReplicaEvent {}
}

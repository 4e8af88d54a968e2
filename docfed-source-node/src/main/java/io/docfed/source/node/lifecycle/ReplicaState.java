package io.docfed.source.node.lifecycle;

/**
 * A step in the life of one replica of a shard. {@link ReplicaStateMachine} lists the transitions.
 * A managed replica answers only in {@link Ready}.
 */
sealed interface ReplicaState {
  /** The store is closed, or the outcome of its last write is unknown. */
  record Closed() implements ReplicaState {}

  /** The store is open, and must be compared with a head that a quorum confirms from now on. */
  record VerifyingPosition() implements ReplicaState {}

  /** A baseline ahead of the store has replaced all the shard's rows. */
  record MatchingBaseline(long commitNumber) implements ReplicaState {}

  /**
   * The store must have begun with the rows from which the log continues.
   *
   * @param targetCommit the shard's last commit in the verified head
   */
  record MatchingInitialRows(long targetCommit) implements ReplicaState {}

  /**
   * The store needs a replica's rows as of minCommit or later.
   *
   * @param origin completes "the documents ..." in a message
   */
  record Copying(long minCommit, String origin) implements ReplicaState {}

  record CatchingUp(long targetCommit) implements ReplicaState {}

  /** The store has applied the verified head, and passed the checks before this one. */
  record Validating(ReadinessCheck check) implements ReplicaState {}

  /** The replica answers, and applies each new commit. */
  record Ready() implements ReplicaState {}

  /** The store of a read-only source is open. It follows no log. */
  record ReadOnly() implements ReplicaState {}

  record Stopped() implements ReplicaState {}
}

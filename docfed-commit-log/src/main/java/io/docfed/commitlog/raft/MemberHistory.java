package io.docfed.commitlog.raft;

import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.state.LogIdentity;

/**
 * Says which history a member's directory belongs to. Raft compares only terms and indexes, which
 * unrelated histories share.
 *
 * @param hasRaftEntries whether the Raft log has an entry, which {@code restore} does not write
 */
record MemberHistory(
    LogIdentity identity, LogPosition position, boolean hasRaftEntries, RaftLogSummary raftLog) {
  boolean hasId() {
    return identity.id() != 0;
  }

  /** Returns whether the member has followed a leader since its creation or restore. */
  boolean hasJoined() {
    return hasId() || hasRaftEntries;
  }

  boolean isNewlyRestored() {
    return !hasJoined() && identity.origin() != 0;
  }

  /** Returns whether the identities or the Raft logs prove that the two histories differ. */
  boolean contradicts(MemberHistory other) {
    return !isEmpty()
        && !other.isEmpty()
        && (identity.origin() != other.identity.origin()
            || (hasId() && other.hasId() && identity.id() != other.identity.id())
            || contradictsWithoutId(other)
            || other.contradictsWithoutId(this));
  }

  /** A member with an id has applied every commit that precedes the id. */
  private boolean contradictsWithoutId(MemberHistory other) {
    return !hasId()
        && (raftLog.contradicts(other.raftLog, other.hasId())
            || (other.hasId() && position.number() > other.position.number()));
  }

  /** Returns whether only the first command identifies the history, which may still have users. */
  boolean isIdentifiedOnlyByFirstCommand() {
    return !hasId() && position.number() == 0 && raftLog.startsWithoutId();
  }

  /** Returns whether the member has commits, and a snapshot has replaced its first command. */
  boolean hasCompactedCommits() {
    return position.number() > 0 && raftLog.firstCommandHash() == 0;
  }

  /** Returns whether no id, first command or commit can be compared with the other's. */
  boolean lacksCommonIdentifier(MemberHistory other) {
    return !hasId()
        && (raftLog.startsWithoutId() || raftLog.isCompacted())
        && (raftLog.isCompacted() || other.raftLog.isCompacted())
        && (position.number() == 0 || other.position.number() == 0);
  }

  /** Returns whether the other's snapshot could replace this history without any comparison. */
  boolean precedesUnidentifiedSnapshot(MemberHistory other) {
    return lacksCommonIdentifier(other)
        && other.raftLog.isCompacted()
        && raftLog.logEnd().index() < other.raftLog.appliedIndex();
  }

  private boolean isEmpty() {
    return !hasJoined() && identity.origin() == 0 && position.number() == 0;
  }
}

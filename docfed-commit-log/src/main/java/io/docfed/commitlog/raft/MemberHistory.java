package io.docfed.commitlog.raft;

import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.state.Archive;
import io.docfed.commitlog.state.LogIdentity;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;

/**
 * Says which history a member's directory belongs to. Raft compares only terms and indexes, which
 * unrelated histories share.
 *
 * @param hasRaftEntries whether the Raft log has an entry, which {@code restore} does not write
 */
record MemberHistory(LogIdentity identity, LogPosition position, boolean hasRaftEntries) {
  static MemberHistory of(Archive archive, boolean hasRaftEntries) {
    return new MemberHistory(
        archive.getState().getIdentity(), archive.getState().getPosition(), hasRaftEntries);
  }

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

  /** Returns whether the identities prove that the two members hold different histories. */
  boolean contradicts(MemberHistory other) {
    return !isEmpty()
        && !other.isEmpty()
        && (identity.origin() != other.identity.origin()
            || (hasId() && other.hasId() && identity.id() != other.identity.id()));
  }

  private boolean isEmpty() {
    return !hasJoined() && identity.origin() == 0 && position.number() == 0;
  }

  void write(ByteWriter output) {
    identity.write(output);
    position.write(output);
    output.writeBoolean(hasRaftEntries);
  }

  static MemberHistory read(ByteReader input) {
    return new MemberHistory(LogIdentity.read(input), LogPosition.read(input), input.readBoolean());
  }
}

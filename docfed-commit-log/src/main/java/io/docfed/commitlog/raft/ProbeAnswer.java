package io.docfed.commitlog.raft;

import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.state.LogIdentity;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;

/**
 * What a member tells a recovering one.
 *
 * @param hasDiverged whether the member has passed the asker's position, and does not contain it
 */
record ProbeAnswer(RecoveryGate.Probe probe, MemberHistory history, boolean hasDiverged) {
  byte[] encode() {
    ByteWriter output = new ByteWriter();
    output.writeByteArray(probe.encode());
    history.identity().write(output);
    history.position().write(output);
    output.writeBoolean(history.hasRaftEntries());
    output.writeBoolean(hasDiverged);
    history.raftLog().write(output);
    return output.toByteArray();
  }

  static ProbeAnswer decode(byte[] bytes) {
    ByteReader input = new ByteReader(bytes);
    RecoveryGate.Probe probe = RecoveryGate.Probe.decode(input.readByteArray());
    LogIdentity identity = LogIdentity.read(input);
    LogPosition position = LogPosition.read(input);
    boolean hasRaftEntries = input.readBoolean();
    boolean hasDiverged = input.readBoolean();
    // A member that has not been upgraded yet sends no summary.
    RaftLogSummary raftLog =
        input.getRemaining() > 0 ? RaftLogSummary.read(input) : RaftLogSummary.UNKNOWN;
    return new ProbeAnswer(
        probe, new MemberHistory(identity, position, hasRaftEntries, raftLog), hasDiverged);
  }
}

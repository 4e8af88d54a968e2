package io.docfed.commitlog.raft;

import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.protocol.Membership;
import io.docfed.commitlog.state.LogIdentity;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;

/**
 * What a member tells a recovering one.
 *
 * @param hasDiverged whether the member has passed the asker's position, and does not contain it
 */
record ProbeAnswer(RecoveryProtocol.Answer state, MemberHistory history, boolean hasDiverged) {
  byte[] encode() {
    ByteWriter output = new ByteWriter();
    output.writeByteArray(state.probe().encode());
    state.membership().write(output);
    output.writeByte(state.leadership().ordinal());
    history.identity().write(output);
    history.position().write(output);
    output.writeBoolean(history.hasRaftEntries());
    history.raftLog().write(output);
    output.writeBoolean(hasDiverged);
    return output.toByteArray();
  }

  static ProbeAnswer decode(byte[] bytes) {
    ByteReader input = new ByteReader(bytes);
    RecoveryGate.Probe probe = RecoveryGate.Probe.decode(input.readByteArray());
    Membership membership = Membership.read(input);
    RecoveryProtocol.Leadership leadership = RecoveryProtocol.Leadership.values()[input.readByte()];
    MemberHistory history =
        new MemberHistory(
            LogIdentity.read(input),
            LogPosition.read(input),
            input.readBoolean(),
            RaftLogSummary.read(input));
    return new ProbeAnswer(
        new RecoveryProtocol.Answer(probe, membership, leadership, history.hasJoined()),
        history,
        input.readBoolean());
  }
}

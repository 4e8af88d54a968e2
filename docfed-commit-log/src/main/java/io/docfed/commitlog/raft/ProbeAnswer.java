package io.docfed.commitlog.raft;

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
    history.write(output);
    output.writeBoolean(hasDiverged);
    return output.toByteArray();
  }

  static ProbeAnswer decode(byte[] bytes) {
    ByteReader input = new ByteReader(bytes);
    return new ProbeAnswer(
        RecoveryGate.Probe.decode(input.readByteArray()),
        MemberHistory.read(input),
        input.readBoolean());
  }
}

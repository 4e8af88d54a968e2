package io.docfed.commitlog.protocol;

import io.docfed.commitlog.LogPosition;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;

/**
 * What a client already has when it starts a quorum read.
 *
 * @param membershipFingerprint see {@link Membership#computeFingerprint}. 0 asks for the members
 */
public record HeadRequest(LogPosition position, long membershipFingerprint) {
  public byte[] encode() {
    ByteWriter output = new ByteWriter(32);
    position.write(output);
    output.writeVarLong(membershipFingerprint);
    return output.toByteArray();
  }

  public static HeadRequest decode(byte[] bytes) {
    ByteReader input = new ByteReader(bytes);
    return new HeadRequest(LogPosition.read(input), input.readVarLong());
  }
}

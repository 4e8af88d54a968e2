package io.docfed.commitlog.protocol;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import java.util.Set;

/**
 * A request to replace the voters, if they are still expectedVoters. A delayed copy therefore
 * cannot undo a later change.
 */
public record MemberChange(Membership expectedVoters, MemberList target) {
  /** An even count tolerates no more failures than the odd count below it. */
  public static final Set<Integer> MEMBER_COUNTS = Set.of(3, 5);

  public byte[] encode() {
    ByteWriter output = new ByteWriter();
    expectedVoters.write(output);
    target.write(output);
    return output.toByteArray();
  }

  public static MemberChange decode(byte[] bytes) {
    ByteReader input = new ByteReader(bytes);
    return new MemberChange(Membership.read(input), MemberList.read(input));
  }
}

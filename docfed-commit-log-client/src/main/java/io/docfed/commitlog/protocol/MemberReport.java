package io.docfed.commitlog.protocol;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * One member's answer to a quorum read.
 *
 * @param term an upper bound of every term in which the member has voted
 * @param head set only by the leader of that term, once it has applied the entries of earlier terms
 */
public record MemberReport(long term, @Nullable HeadUpdate head) {
  public byte[] encode() {
    ByteWriter output = new ByteWriter();
    output.writeVarLong(term);
    output.writeBoolean(head != null);
    if (head != null) {
      head.write(output);
    }
    return output.toByteArray();
  }

  public static MemberReport decode(byte[] bytes) {
    ByteReader input = new ByteReader(bytes);
    return new MemberReport(
        input.readVarLong(), input.readBoolean() ? HeadUpdate.read(input) : null);
  }
}

package io.docfed.commitlog.protocol;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * One member's answer to a quorum read.
 *
 * @param term an upper bound of every term in which the member has voted
 * @param head set only by the leader of that term, once it has applied the entries of earlier terms
 * @param members set if the member's own membership differs from the request's
 */
public record MemberReport(long term, @Nullable HeadUpdate head, @Nullable MemberList members) {
  public byte[] encode() {
    ByteWriter output = new ByteWriter();
    output.writeVarLong(term);
    output.writeBoolean(head != null);
    if (head != null) {
      head.write(output);
    }
    output.writeBoolean(members != null);
    if (members != null) {
      members.write(output);
    }
    output.writeVarLong(head == null ? 0 : head.historyId());
    return output.toByteArray();
  }

  public static MemberReport decode(byte[] bytes) {
    ByteReader input = new ByteReader(bytes);
    long term = input.readVarLong();
    HeadUpdate head = input.readBoolean() ? HeadUpdate.read(input) : null;
    MemberList members = input.readBoolean() ? MemberList.read(input) : null;
    long historyId = input.getRemaining() > 0 ? input.readVarLong() : 0;
    return new MemberReport(term, head == null ? null : head.withHistoryId(historyId), members);
  }
}

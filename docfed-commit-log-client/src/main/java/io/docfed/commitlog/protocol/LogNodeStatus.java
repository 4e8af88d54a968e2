package io.docfed.commitlog.protocol;

import io.docfed.model.Deadline;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.rpc.Peer;
import io.docfed.rpc.TrafficClass;
import java.util.stream.LongStream;

/**
 * What a commit-log node reports about itself.
 *
 * @param ready whether it has caught up since its start and knows a leader
 * @param raftEntryCount the entries in its Raft log, which compaction bounds
 * @param reason why it is not ready, if it knows a cause, or else empty
 */
public record LogNodeStatus(
    boolean ready,
    boolean leader,
    long term,
    long commitNumber,
    long raftEntryCount,
    String reason) {
  public LogNodeStatus(
      boolean ready, boolean leader, long term, long commitNumber, long raftEntryCount) {
    this(ready, leader, term, commitNumber, raftEntryCount, "");
  }

  public static LogNodeStatus fetch(Peer peer, Deadline deadline) {
    ByteReader input =
        new ByteReader(peer.call(TrafficClass.INTERACTIVE, Methods.STATUS, new byte[0], deadline));
    return new LogNodeStatus(
        input.readBoolean(),
        input.readBoolean(),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong(),
        input.readString());
  }

  public byte[] encode() {
    ByteWriter output = new ByteWriter();
    output.writeBoolean(ready);
    output.writeBoolean(leader);
    LongStream.of(term, commitNumber, raftEntryCount).forEach(output::writeVarLong);
    output.writeString(reason);
    return output.toByteArray();
  }
}

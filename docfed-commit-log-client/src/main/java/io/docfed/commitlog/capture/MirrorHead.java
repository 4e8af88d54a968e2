package io.docfed.commitlog.capture;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;

/**
 * A mirror at one snapshot.
 *
 * @param freshAsOf it holds every transaction that its owner had committed by then
 * @param lastCommit its last commit, or that of a later definition, up to the snapshot
 * @param conditionCommit the commit that set its {@link MirrorCondition}, or 0 before its first
 *     load
 */
public record MirrorHead(LeaderTime freshAsOf, long lastCommit, long conditionCommit) {
  public static final MirrorHead NOT_LOADED = new MirrorHead(LeaderTime.UNKNOWN, 0, 0);

  public void write(ByteWriter output) {
    freshAsOf.write(output);
    output.writeVarLong(lastCommit);
    output.writeVarLong(conditionCommit);
  }

  public static MirrorHead read(ByteReader input) {
    return new MirrorHead(LeaderTime.read(input), input.readVarLong(), input.readVarLong());
  }
}

package io.docfed.commitlog.capture;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import java.util.Map;

/** All mirrors at the head of the log, and the time at which the leader reported them. */
public record MirrorHeads(LeaderTime time, Map<String, MirrorHead> headsBySource) {
  public static final MirrorHeads NONE = new MirrorHeads(LeaderTime.UNKNOWN, Map.of());

  public MirrorHead getHead(String sourceName) {
    return headsBySource.getOrDefault(sourceName, MirrorHead.NOT_LOADED);
  }

  /** Returns an upper bound of the mirror's lag, or Long.MAX_VALUE if none is known. */
  public long getLagMillis(String sourceName) {
    return time.getMillisSince(getHead(sourceName).freshAsOf());
  }

  public void write(ByteWriter output) {
    time.write(output);
    Codecs.writeMap(output, headsBySource, (writer, head) -> head.write(writer));
  }

  public static MirrorHeads read(ByteReader input) {
    return new MirrorHeads(LeaderTime.read(input), Codecs.readMap(input, MirrorHead::read));
  }
}

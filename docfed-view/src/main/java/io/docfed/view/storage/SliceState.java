package io.docfed.view.storage;

import io.docfed.commitlog.LogPosition;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * How far a slice has followed the log, and which of its documents are unknown. Immutable.
 *
 * <p>A slice's store counts in versions. Commit c is version 1024 c, and the versions up to the
 * next commit are for writes that belong to no commit: a document that was fetched, or evicted.
 *
 * @param position every commit up to it has been applied
 * @param version the position's version, or that of a later write
 * @param openGaps the documents that are unknown now
 * @param closedGaps the documents that are unknown at some readable version, by ascending end
 */
public record SliceState(
    LogPosition position, long version, Map<DocumentId, Gap> openGaps, List<Gap> closedGaps) {
  private static final int VERSIONS_PER_COMMIT = MaterializedView.POSITIONS_PER_COMMIT;

  /** A document that the store lacks in the versions from start, inclusive, to end, exclusive. */
  public record Gap(DocumentId id, long start, long end) {
    public static final long OPEN = Long.MAX_VALUE;

    void write(ByteWriter output) {
      id.write(output);
      output.writeVarLong(start);
      output.writeVarLong(end);
    }

    static Gap read(ByteReader input) {
      return new Gap(DocumentId.read(input), input.readVarLong(), input.readVarLong());
    }
  }

  public static long toVersion(long commitNumber) {
    return commitNumber * VERSIONS_PER_COMMIT;
  }

  /** Returns the version that shows the snapshot, if no commit up to it remains to be applied. */
  long getReadVersion(long snapshot) {
    return Math.min(toVersion(snapshot + 1) - 1, version);
  }

  /** Returns the version for a write between two commits, or -1 if all have been used. */
  public long findUnusedVersion() {
    return version + 1 < toVersion(position.number() + 1) ? version + 1 : -1;
  }

  IdList listUnknownIds(long readVersion, IdRange range) {
    if (openGaps.isEmpty() && (closedGaps.isEmpty() || closedGaps.getLast().end() <= readVersion)) {
      return IdList.EMPTY;
    }
    return IdList.copyOf(
        Stream.concat(
                openGaps.values().stream(),
                closedGaps.reversed().stream().takeWhile(gap -> gap.end() > readVersion))
            .filter(gap -> gap.start() <= readVersion && range.contains(gap.id()))
            .map(Gap::id)
            .toList());
  }

  /** Returns the state after a write that opened or closed {@code gaps}. */
  SliceState advance(LogPosition newPosition, long newVersion, Collection<Gap> gaps) {
    long lastVersion = Math.max(newVersion, toVersion(newPosition.number()));
    if (gaps.isEmpty()) {
      return new SliceState(newPosition, lastVersion, openGaps, closedGaps);
    }
    Map<DocumentId, Gap> open = new HashMap<>(openGaps);
    List<Gap> closed = closedGaps;
    for (Gap gap : gaps) {
      if (gap.end() == Gap.OPEN) {
        open.put(gap.id(), gap);
      } else {
        open.remove(gap.id());
        closed = GapList.append(closed, gap);
      }
    }
    return new SliceState(newPosition, lastVersion, open, closed);
  }
}

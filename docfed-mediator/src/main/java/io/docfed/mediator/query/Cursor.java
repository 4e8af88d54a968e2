package io.docfed.mediator.query;

import io.docfed.commitlog.LogPosition;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All that any mediator needs to compute a query's next page.
 *
 * @param request with the first page's snapshot
 * @param unreachableSources what the earlier pages lack, since later pages are then partial too
 * @param logPosition identifies the snapshot's history, because a restored log reuses its number
 */
record Cursor(
    QueryRequest request,
    Position position,
    List<String> unreachableSources,
    LogPosition logPosition) {
  /**
   * The end of the previous page. Sort keys are unique, so the next page is the rows after that
   * key, and stays free of duplicates even if a source has failed or returned in between.
   */
  record Position(long rowCount, @Nullable Object[] lastSortKey) {}

  void write(ByteWriter output) {
    QueryRequestCodec.write(output, request);
    output.writeVarLong(Objects.requireNonNull(request.snapshot()));
    output.writeVarLong(position.rowCount());
    Tuples.write(output, position.lastSortKey());
    Tuples.write(output, unreachableSources.toArray());
    logPosition.write(output);
  }

  static Cursor read(ByteReader input) {
    return new Cursor(
        QueryRequestCodec.read(input).withSnapshot(input.readVarLong()),
        new Position(input.readVarLong(), Tuples.read(input)),
        Tuples.readStrings(input),
        LogPosition.read(input));
  }
}

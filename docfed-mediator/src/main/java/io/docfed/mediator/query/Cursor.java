package io.docfed.mediator.query;

import io.docfed.commitlog.LogPosition;
import io.docfed.model.expression.SqlValueCodec;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All that any mediator needs to compute a query's next page.
 *
 * @param request with the first page's snapshot and current time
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
   *
   * @param lastSortKey null if it is too large to keep, so that the next page skips rowCount rows
   */
  record Position(long rowCount, @Nullable Object @Nullable [] lastSortKey) {
    private static final int MAX_KEY_BYTES = 128 << 10;

    static Position create(long rowCount, @Nullable Object[] lastSortKey) {
      return new Position(
          rowCount, SqlValues.estimateTupleBytes(lastSortKey) > MAX_KEY_BYTES ? null : lastSortKey);
    }
  }

  void write(ByteWriter output) {
    QueryRequestCodec.write(output, request);
    output.writeVarLong(Objects.requireNonNull(request.snapshot()));
    output.writeSignedVarLong(
        ChronoUnit.MICROS.between(Instant.EPOCH, Objects.requireNonNull(request.time().now())));
    output.writeVarLong(position.rowCount());
    SqlValueCodec.write(
        output, position.lastSortKey() == null ? null : Arrays.asList(position.lastSortKey()));
    SqlValueCodec.writeAll(output, unreachableSources.toArray());
    logPosition.write(output);
  }

  static Cursor read(ByteReader input) {
    return new Cursor(
        QueryRequestCodec.read(input)
            .withSnapshot(input.readVarLong())
            .withCurrentTime(Instant.EPOCH.plus(input.readSignedVarLong(), ChronoUnit.MICROS)),
        new Position(
            input.readVarLong(),
            SqlValueCodec.read(input) instanceof List<?> key ? key.toArray() : null),
        SqlValueCodec.readStrings(input),
        LogPosition.read(input));
  }
}

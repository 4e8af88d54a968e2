package io.docfed.mediator.query;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.docfed.commitlog.LogPosition;
import io.docfed.model.expression.SqlValueCodec;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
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
 * @param excludedShards those that later pages must not read, because earlier rows would change
 * @param staleSources the live sources that were stale for the first page, which may not have
 *     needed them
 * @param schemaHash identifies the schema, because an added or renamed field can rebind a name
 * @param logPosition identifies the snapshot's history, because a restored log reuses its number
 */
record Cursor(
    QueryRequest request,
    Position position,
    List<String> unreachableSources,
    List<String> excludedShards,
    List<String> staleSources,
    int schemaHash,
    LogPosition logPosition) {

  static int hashSchema(Schema schema) {
    Hasher hasher =
        Hashing.farmHashFingerprint64().newHasher().putUnencodedChars(schema.identityName());
    for (Fragment fragment : schema.fragments()) {
      fragment
          .fields()
          .forEach(
              field ->
                  hasher
                      .putUnencodedChars("," + fragment + "." + field + " " + field.type())
                      .putInt(field.index()));
    }
    return hasher.hash().asInt() & Integer.MAX_VALUE;
  }

  /**
   * The end of the previous page. Sort keys are unique, so the next page is the rows after that
   * key.
   *
   * @param lastSortKey null if it is too large to keep, or depends on which sources answer. The
   *     next page then skips rowCount rows
   * @param rowsHash of the rows of all pages so far, if a later page may have to verify them. If a
   *     read-only source can change the order, the {@link RowChecksum} of those and the planned
   *     rows
   * @param plannedOrder if not null, the next pages show its rows, and lastSortKey follows them
   */
  record Position(
      long rowCount,
      @Nullable Object @Nullable [] lastSortKey,
      long rowsHash,
      @Nullable PlannedOrder plannedOrder) {
    private static final int MAX_KEY_BYTES = 128 << 10;

    static boolean canKeep(@Nullable Object[] sortKey) {
      return SqlValues.estimateTupleBytes(sortKey) <= MAX_KEY_BYTES;
    }
  }

  void write(ByteWriter output) {
    QueryRequestCodec.write(output, request);
    output.writeVarLong(Objects.requireNonNull(request.snapshot()));
    output.writeSignedVarLong(request.time().getEpochMicroseconds());
    output.writeVarLong(position.rowCount());
    SqlValueCodec.write(
        output, position.lastSortKey() == null ? null : Arrays.asList(position.lastSortKey()));
    output.writeSignedVarLong(position.rowsHash());
    PlannedOrder plannedOrder = position.plannedOrder();
    output.writeBoolean(plannedOrder != null);
    if (plannedOrder != null) {
      plannedOrder.write(output);
    }
    SqlValueCodec.writeAll(output, unreachableSources.toArray());
    SqlValueCodec.writeAll(output, excludedShards.toArray());
    SqlValueCodec.writeAll(output, staleSources.toArray());
    output.writeVarLong(schemaHash);
    logPosition.write(output);
  }

  static Cursor read(ByteReader input) {
    return new Cursor(
        QueryRequestCodec.read(input)
            .withSnapshot(input.readVarLong())
            .withCurrentTime(Instant.EPOCH.plus(input.readSignedVarLong(), ChronoUnit.MICROS)),
        new Position(
            input.readVarLong(),
            SqlValueCodec.read(input) instanceof List<?> key ? key.toArray() : null,
            input.readSignedVarLong(),
            input.readBoolean() ? PlannedOrder.read(input) : null),
        SqlValueCodec.readStrings(input),
        SqlValueCodec.readStrings(input),
        SqlValueCodec.readStrings(input),
        input.readVarInt(),
        LogPosition.read(input));
  }
}

package io.docfed.view.node;

import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.value.Values;
import java.util.Locale;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One replica of one view.
 *
 * @param range the ids that the replica is to hold
 * @param coverage the estimated share of the range's documents that are built. It is 1 only if all
 *     of the range is
 * @param position every slice has applied the commits up to it
 * @param lag the commits between that position and the newest that the node knows
 * @param uncoveredIdCount the documents that have entered the view and are not yet fetched
 * @param problem why the build does not advance, or null
 */
public record ViewStatus(
    String name,
    State state,
    long fingerprint,
    IdRange range,
    double coverage,
    int sliceCount,
    long documentCount,
    long byteCount,
    long position,
    long lag,
    int uncoveredIdCount,
    @Nullable String problem) {

  /** Whether the replica has all of its range. */
  public enum State {
    BUILDING,
    /** The build has failed repeatedly, or has reached a limit. It continues once it can. */
    BLOCKED,
    READY;

    public String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  void write(ByteWriter output) {
    output.writeString(name);
    output.writeByte(state.ordinal());
    output.writeSignedVarLong(fingerprint);
    range.write(output);
    output.writeSignedVarLong(Double.doubleToLongBits(coverage));
    LongStream.of(sliceCount, documentCount, byteCount, position, lag, uncoveredIdCount)
        .forEach(output::writeVarLong);
    Values.write(output, problem);
  }

  static ViewStatus read(ByteReader input) {
    return new ViewStatus(
        input.readString(),
        State.values()[input.readByte()],
        input.readSignedVarLong(),
        IdRange.read(input),
        Double.longBitsToDouble(input.readSignedVarLong()),
        input.readVarInt(),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarInt(),
        (String) Values.read(input));
  }
}

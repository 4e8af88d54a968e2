package io.docfed.commitlog.capture;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import java.util.List;

/**
 * What a reader must know of a mirror besides its rows.
 *
 * @param isAvailable false until the first load is complete, and its ids are known to be distinct
 *     from those of the other partitions
 * @param invalidRows in key order, at most {@link #MAX_INVALID_ROWS}
 * @param hasUnlistedRows whether further rows may be invalid
 */
public record MirrorCondition(
    boolean isAvailable, List<InvalidRow> invalidRows, boolean hasUnlistedRows) {
  public static final int MAX_INVALID_ROWS = 1000;
  public static final MirrorCondition NOT_LOADED = new MirrorCondition(false, List.of(), false);

  public MirrorCondition withAvailability(boolean available) {
    return new MirrorCondition(available, invalidRows, hasUnlistedRows);
  }

  public void write(ByteWriter output) {
    output.writeBoolean(isAvailable);
    Codecs.writeList(output, invalidRows, InvalidRow::write);
    output.writeBoolean(hasUnlistedRows);
  }

  public static MirrorCondition read(ByteReader input) {
    return new MirrorCondition(
        input.readBoolean(), Codecs.readList(input, InvalidRow::read), input.readBoolean());
  }
}

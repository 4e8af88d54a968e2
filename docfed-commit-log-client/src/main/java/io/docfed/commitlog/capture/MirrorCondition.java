package io.docfed.commitlog.capture;

import io.docfed.model.change.RowKey;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import io.docfed.model.value.Row;
import java.util.ArrayList;
import java.util.List;

/**
 * What a reader must know of a mirror besides its rows.
 *
 * @param isAvailable false until the first load is complete, and its ids are known to be distinct
 *     from those of the other partitions
 * @param invalidRows in key order, at most {@link #MAX_INVALID_ROWS}
 * @param unlistedRows where further rows may be invalid, with one element for each such fragment
 */
public record MirrorCondition(
    boolean isAvailable, List<InvalidRow> invalidRows, List<UnlistedRows> unlistedRows) {
  /** Every change of a condition writes it whole. */
  public static final int MAX_INVALID_ROWS = 10_000;

  /** The limit of data format 3, which has only a flag for further rows. */
  public static final int MAX_FORMAT_3_ROWS = 1000;

  public static final MirrorCondition NOT_LOADED = new MirrorCondition(false, List.of(), List.of());

  /** Replaces that flag if further rows and the bounds of the unlisted ones follow. */
  private static final int EXTENSION_TAG = 2;

  public MirrorCondition withAvailability(boolean available) {
    return new MirrorCondition(available, invalidRows, unlistedRows);
  }

  public boolean hasUnlistedRows() {
    return !unlistedRows.isEmpty();
  }

  public boolean mayHaveUnlistedRow(DocumentId id) {
    return unlistedRows.stream().anyMatch(rows -> rows.mayHaveId(id));
  }

  /** Returns whether nodes of feature level 2 can read it. */
  public boolean fitsFormat3() {
    return invalidRows.size() <= MAX_FORMAT_3_ROWS
        && (unlistedRows.isEmpty() || unlistedRows.equals(List.of(UnlistedRows.ANY)));
  }

  /** Returns a less exact condition that {@link #fitsFormat3}. */
  public MirrorCondition reduceToFormat3() {
    return fitsFormat3()
        ? this
        : new MirrorCondition(isAvailable, listFirstRows(), List.of(UnlistedRows.ANY));
  }

  private List<InvalidRow> listFirstRows() {
    return List.copyOf(invalidRows.subList(0, Math.min(invalidRows.size(), MAX_FORMAT_3_ROWS)));
  }

  public void write(ByteWriter output) {
    output.writeBoolean(isAvailable);
    List<InvalidRow> firstRows = listFirstRows();
    Codecs.writeList(output, firstRows, InvalidRow::write);
    if (fitsFormat3()) {
      output.writeBoolean(hasUnlistedRows());
      return;
    }
    output.writeByte(EXTENSION_TAG);
    output.writeVarLong(invalidRows.size() - firstRows.size());
    for (int index = firstRows.size(); index < invalidRows.size(); index++) {
      InvalidRow row = invalidRows.get(index);
      boolean hasPreviousProblem =
          row.equals(invalidRows.get(index - 1).withRow(row.key(), row.values()));
      output.writeBoolean(hasPreviousProblem);
      if (hasPreviousProblem) {
        row.key().write(output);
        row.values().write(output);
      } else {
        row.write(output);
      }
    }
    Codecs.writeList(output, unlistedRows, UnlistedRows::write);
  }

  public static MirrorCondition read(ByteReader input) {
    boolean isAvailable = input.readBoolean();
    List<InvalidRow> rows = new ArrayList<>(Codecs.readList(input, InvalidRow::read));
    int tag = input.readByte();
    if (tag != EXTENSION_TAG) {
      return new MirrorCondition(
          isAvailable, rows, tag == 0 ? List.of() : List.of(UnlistedRows.ANY));
    }
    for (int remainingCount = input.readLength(); remainingCount > 0; remainingCount--) {
      rows.add(
          input.readBoolean()
              ? rows.getLast().withRow(RowKey.read(input), Row.read(input))
              : InvalidRow.read(input));
    }
    return new MirrorCondition(isAvailable, rows, Codecs.readList(input, UnlistedRows::read));
  }
}

package io.docfed.model.change;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.Field;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One row at one source, before and after an amendment, with the fields that the source holds. A
 * null before is an insert, and a null after is a delete.
 */
public record RowChange(int fragmentIndex, @Nullable Row before, @Nullable Row after) {
  /** Replaces the boolean before an after-image that is encoded as a difference. */
  private static final int DIFFERENCE_TAG = 2;

  /**
   * Returns the change that deletes all rows of a fragment without listing them. It has no
   * before-image, so it never enters the commit log: a source's wrapper gives it to a store.
   */
  public static RowChange deleteAll(int fragmentIndex) {
    return new RowChange(fragmentIndex, null, null);
  }

  public boolean isDeleteAll() {
    return before == null && after == null;
  }

  /** Returns whether this insert or update sets the field, of which a store keeps all others. */
  public boolean setsField(Field field) {
    return after != null
        && after.hasField(field)
        && (before == null || !Objects.equals(before.get(field), after.get(field)));
  }

  /** Returns the key of the changed item. Only for collections. */
  public Object getKey() {
    return Objects.requireNonNull(after != null ? after : before).getKey();
  }

  /** Returns an upper estimate of the heap size. */
  public long estimateBytes() {
    return (before == null ? 0 : before.estimateBytes())
        + (after == null ? 0 : after.estimateBytes());
  }

  public void write(ByteWriter output) {
    output.writeVarLong(fragmentIndex);
    output.writeBoolean(before != null);
    if (before != null) {
      before.write(output);
    }
    if (before != null && after != null) {
      output.writeByte(DIFFERENCE_TAG);
      after.writeDifference(output, before);
      return;
    }
    output.writeBoolean(after != null);
    if (after != null) {
      after.write(output);
    }
  }

  public static RowChange read(ByteReader input) {
    int fragmentIndex = input.readVarInt();
    Row before = input.readBoolean() ? Row.read(input) : null;
    Row after =
        switch (input.readByte()) {
          case 0 -> null;
          case DIFFERENCE_TAG -> Row.readDifference(input, Objects.requireNonNull(before));
          default -> Row.read(input);
        };
    return new RowChange(fragmentIndex, before, after);
  }

  /** Skips one encoded change, and gives the listener the byte range of each value before it. */
  public static void scanBeforeValues(
      ByteReader input, BiConsumer<Integer, Integer> rangeListener) {
    int start = input.getPosition();
    ByteReader row = new ByteReader(input.getArray(), start, input.getRemaining());
    var _ = read(input);
    var _ = row.readVarInt();
    for (int remainingCount = row.readBoolean() ? row.readLength() : 0;
        remainingCount > 0;
        remainingCount--) {
      int valueStart = row.getPosition();
      var _ = Values.read(row);
      rangeListener.accept(valueStart, row.getPosition());
    }
  }
}

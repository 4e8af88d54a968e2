package io.docfed.model.value;

import io.docfed.model.expression.SqlValues;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The stored values of a header or an item, by field index. Fields that were not read or are not
 * held are null. Never modified.
 */
public final class Row {
  private final @Nullable Object[] values;

  /** Takes ownership of the array. */
  public Row(@Nullable Object[] values) {
    this.values = values;
  }

  public static Row of(@Nullable Object... values) {
    return new Row(values);
  }

  /** Returns null for a field that was added to the schema after this row was written. */
  public @Nullable Object get(Field field) {
    return get(field.index());
  }

  public @Nullable Object get(int fieldIndex) {
    return fieldIndex < values.length ? values[fieldIndex] : null;
  }

  /**
   * Returns false for a field that was added to the schema after this row was written. An external
   * database may have had a value for it all the same.
   */
  public boolean hasField(Field field) {
    return field.index() < values.length;
  }

  /** Returns the index after that of the last field that the row has. */
  public int size() {
    return values.length;
  }

  public long getLong(Field field) {
    return (Long) Objects.requireNonNull(get(field), field.name());
  }

  public String getString(Field field) {
    return (String) Objects.requireNonNull(get(field), field.name());
  }

  /** Returns an item's key. */
  public Object getKey() {
    return Objects.requireNonNull(values[0]);
  }

  public Row with(Field field, @Nullable Object value) {
    return with(field.index(), value);
  }

  public Row with(int fieldIndex, @Nullable Object value) {
    @Nullable Object[] copy = Arrays.copyOf(values, Math.max(values.length, fieldIndex + 1));
    copy[fieldIndex] = value;
    return new Row(copy);
  }

  /** Returns a row in which only the given fields are set. */
  public Row project(List<Field> fields) {
    @Nullable Object[] copy = new Object[values.length];
    for (Field field : fields) {
      if (field.index() < copy.length) {
        copy[field.index()] = values[field.index()];
      }
    }
    return new Row(copy);
  }

  /** Returns this row, which an earlier version may have written, without its dropped fields. */
  public Row removeDroppedValues(Fragment fragment) {
    if (!fragment.hasDroppedFields()) {
      return this;
    }
    @Nullable Object[] copy = values.clone();
    for (int i = 0; i < Math.min(copy.length, fragment.rowWidth()); i++) {
      copy[i] = fragment.findField(i) == null ? null : copy[i];
    }
    return new Row(copy);
  }

  /** Returns an upper estimate of the heap size. */
  public long estimateBytes() {
    return SqlValues.estimateTupleBytes(values);
  }

  /** Returns a row whose texts have at most {@code maxLength} characters and whole code points. */
  public Row truncateTexts(int maxLength) {
    @Nullable Object[] copy = values.clone();
    for (int i = 0; i < copy.length; i++) {
      if (copy[i] instanceof String text && text.length() > maxLength) {
        copy[i] =
            text.substring(
                0, maxLength - (Character.isLowSurrogate(text.charAt(maxLength)) ? 1 : 0));
      }
    }
    return new Row(copy);
  }

  /** Writes the self-describing encoding, which stays readable when fields are added. */
  public void write(ByteWriter output) {
    output.writeVarLong(values.length);
    for (Object value : values) {
      Values.write(output, value);
    }
  }

  public static Row read(ByteReader input) {
    @Nullable Object[] values = new Object[input.readLength()];
    for (int i = 0; i < values.length; i++) {
      values[i] = Values.read(input);
    }
    return new Row(values);
  }

  /** Writes a flag for each value, and only the values that differ from those of base. */
  public void writeDifference(ByteWriter output, Row base) {
    output.writeVarLong(values.length);
    for (int i = 0; i < values.length; i++) {
      boolean isChanged = !Objects.equals(values[i], base.get(i));
      output.writeBoolean(isChanged);
      if (isChanged) {
        Values.write(output, values[i]);
      }
    }
  }

  public static Row readDifference(ByteReader input, Row base) {
    @Nullable Object[] values = new Object[input.readLength()];
    for (int i = 0; i < values.length; i++) {
      values[i] = input.readBoolean() ? Values.read(input) : base.get(i);
    }
    return new Row(values);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Row row
        && Arrays.equals(values, 0, getSetLength(), row.values, 0, row.getSetLength());
  }

  @Override
  public int hashCode() {
    return Arrays.asList(values).subList(0, getSetLength()).hashCode();
  }

  @Override
  public String toString() {
    return Arrays.toString(values);
  }

  private int getSetLength() {
    int length = values.length;
    while (length > 0 && values[length - 1] == null) {
      length--;
    }
    return length;
  }
}

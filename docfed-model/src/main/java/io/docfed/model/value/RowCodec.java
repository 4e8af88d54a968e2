package io.docfed.model.value;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The compact encoding of fetched rows, for a field list that both sides know.
 *
 * <p>A row is its fields in list order. A stored text is the varint of its UTF-8 length plus one (0
 * for null), then its bytes. Any other value is a signed varint, after a presence byte if the field
 * is nullable.
 */
public final class RowCodec {
  private RowCodec() {}

  public static void write(ByteWriter output, List<Field> fields, Row row) {
    for (Field field : fields) {
      writeValue(output, field, row.get(field));
    }
  }

  public static void writeValue(ByteWriter output, Field field, @Nullable Object storedValue) {
    switch (storedValue) {
      case Long number -> writeLong(output, field, number);
      case String text -> writeUtf8(output, text.getBytes(StandardCharsets.UTF_8));
      case null, default -> writeNull(output, field);
    }
  }

  public static void writeUtf8(ByteWriter output, byte[] bytes) {
    output.writeVarLong(bytes.length + 1L);
    output.writeBytes(bytes);
  }

  public static void writeLong(ByteWriter output, Field field, long value) {
    if (field.nullable()) {
      output.writeByte(1);
    }
    output.writeSignedVarLong(value);
  }

  public static void writeNull(ByteWriter output, Field field) {
    if (!field.nullable()) {
      throw new IllegalArgumentException("null in required field " + field.name());
    }
    output.writeByte(0);
  }

  public static Row read(ByteReader input, Fragment fragment, List<Field> fields) {
    @Nullable Object[] values = new Object[fragment.rowWidth()];
    readInto(input, fields, values);
    return new Row(values);
  }

  /** Reads one row into values, by field index. */
  public static void readInto(ByteReader input, List<Field> fields, @Nullable Object[] values) {
    for (Field field : fields) {
      values[field.index()] = readValue(input, field);
    }
  }

  public static @Nullable Object readValue(ByteReader input, Field field) {
    if (field.type().isStoredAsText()) {
      int length = input.readVarInt();
      return length == 0 ? null : input.readUtf8(length - 1);
    }
    return field.nullable() && !input.readBoolean() ? null : input.readSignedVarLong();
  }

  public static void skip(ByteReader input, List<Field> fields) {
    for (Field field : fields) {
      if (field.type().isStoredAsText()) {
        input.skip(Math.max(0, input.readVarInt() - 1));
      } else if (!field.nullable() || input.readBoolean()) {
        input.readVarLong();
      }
    }
  }
}

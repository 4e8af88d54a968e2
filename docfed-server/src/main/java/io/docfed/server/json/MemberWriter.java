package io.docfed.server.json;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.json.JsonValues;
import io.docfed.model.schema.DataType;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Appends the members of a JSON object to a buffer, for the few objects that every request writes.
 * {@link Json#MAPPER} costs more, and writes only the unusual values.
 */
public final class MemberWriter {
  private static final DataType THOUSANDTHS = DataType.decimal(DataType.MAX_STORED_PRECISION, 3);

  private final ByteWriter output;
  private char separator;

  /** The separator precedes the first member: an opening brace, or a comma within an object. */
  public MemberWriter(ByteWriter output, char separator) {
    this.output = output;
    this.separator = separator;
  }

  @CanIgnoreReturnValue
  public MemberWriter addString(String name, @Nullable String value) {
    writeName(name);
    writeString(value);
    return this;
  }

  /** Each element that is not null is written as its string. */
  @CanIgnoreReturnValue
  public MemberWriter addStrings(String name, List<?> values) {
    writeName(name);
    output.writeByte('[');
    for (int index = 0; index < values.size(); index++) {
      if (index > 0) {
        output.writeByte(',');
      }
      Object value = values.get(index);
      writeString(value == null ? null : value.toString());
    }
    output.writeByte(']');
    return this;
  }

  @CanIgnoreReturnValue
  public MemberWriter addLong(String name, long value) {
    return addStoredLong(name, DataType.BIGINT, value);
  }

  @CanIgnoreReturnValue
  public MemberWriter addBoolean(String name, boolean value) {
    return addStoredLong(name, DataType.BOOLEAN, value ? 1 : 0);
  }

  /** Writes the time in UTC, to the microsecond. */
  @CanIgnoreReturnValue
  public MemberWriter addTime(String name, Instant time) {
    return addStoredLong(name, DataType.TIMESTAMP, ChronoUnit.MICROS.between(Instant.EPOCH, time));
  }

  /** Writes a duration as milliseconds with three decimals. */
  @CanIgnoreReturnValue
  public MemberWriter addMillis(String name, long nanos) {
    return addStoredLong(name, THOUSANDTHS, nanos / 1000);
  }

  @CanIgnoreReturnValue
  public MemberWriter addValue(String name, Object value) {
    writeName(name);
    output.writeBytes(Json.encode(value));
    return this;
  }

  /** Returns the writer of a nested object, which must end before this one continues. */
  public MemberWriter beginObject(String name) {
    writeName(name);
    return new MemberWriter(output, '{');
  }

  /** The object must have a member. */
  public void endObject() {
    output.writeByte('}');
  }

  private MemberWriter addStoredLong(String name, DataType type, long value) {
    writeName(name);
    JsonValues.writeStoredLong(output, type, value, false);
    return this;
  }

  private void writeName(String name) {
    output.writeByte(separator);
    separator = ',';
    writeString(name);
    output.writeByte(':');
  }

  private void writeString(@Nullable String value) {
    if (value == null) {
      JsonValues.writeNull(output);
    } else if (!tryWritePlainAscii(value)) {
      output.writeBytes(Json.encode(value));
    }
  }

  private boolean tryWritePlainAscii(String value) {
    int length = value.length();
    byte[] target = output.reserve(length + 2);
    int start = output.size() + 1;
    for (int index = 0; index < length; index++) {
      char next = value.charAt(index);
      if (next < ' ' || next > '~' || next == '"' || next == '\\') {
        return false;
      }
      target[start + index] = (byte) next;
    }
    target[start - 1] = '"';
    target[start + length] = '"';
    output.setSize(start + length + 1);
    return true;
  }
}

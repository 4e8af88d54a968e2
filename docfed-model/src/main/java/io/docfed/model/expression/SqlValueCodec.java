package io.docfed.model.expression;

import io.docfed.model.SqlState;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.value.JsonbValue;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The self-describing binary encoding of SQL values. */
public final class SqlValueCodec {
  private static final int NULL = 0;
  private static final int INTEGER = 1;
  private static final int TEXT = 2;
  private static final int DECIMAL = 3;
  private static final int BOOLEAN = 4;
  private static final int DATE = 5;
  private static final int TIMESTAMP = 6;
  private static final int UNKNOWN = 7;
  private static final int REAL = 8;
  private static final int DOUBLE = 9;
  private static final int INTERVAL = 10;
  private static final int ARRAY = 11;
  private static final int ROW = 12;
  private static final int FAILED = 13;
  private static final int JSON = 14;

  private SqlValueCodec() {}

  public static void writeAll(ByteWriter output, @Nullable Object[] values) {
    output.writeVarLong(values.length);
    for (Object value : values) {
      write(output, value);
    }
  }

  public static @Nullable Object[] readAll(ByteReader input) {
    @Nullable Object[] values = new Object[input.readLength()];
    for (int i = 0; i < values.length; i++) {
      values[i] = read(input);
    }
    return values;
  }

  /** Reads what {@link #writeAll} wrote for strings. */
  public static List<String> readStrings(ByteReader input) {
    return Arrays.stream(readAll(input))
        .map(value -> (String) Objects.requireNonNull(value))
        .toList();
  }

  public static void write(ByteWriter output, @Nullable Object value) {
    switch (value) {
      case null -> output.writeByte(NULL);
      case Long integer -> writeLong(output, INTEGER, integer);
      case String text -> {
        output.writeByte(TEXT);
        output.writeString(text);
      }
      case BigDecimal number -> {
        writeLong(output, DECIMAL, number.scale());
        output.writeByteArray(number.unscaledValue().toByteArray());
      }
      case JsonbValue json -> {
        output.writeByte(JSON);
        output.writeString(json.toString());
      }
      case Boolean flag -> writeLong(output, BOOLEAN, flag ? 1 : 0);
      case LocalDate date -> writeLong(output, DATE, date.toEpochDay());
      case LocalDateTime time -> {
        writeLong(output, TIMESTAMP, time.toEpochSecond(ZoneOffset.UTC));
        output.writeVarLong(time.get(ChronoField.NANO_OF_SECOND));
      }
      case Float number -> writeLong(output, REAL, Float.floatToIntBits(number));
      case Double number -> writeLong(output, DOUBLE, Double.doubleToLongBits(number));
      case Interval interval -> {
        writeLong(output, INTERVAL, interval.months());
        output.writeSignedVarLong(interval.days());
        output.writeSignedVarLong(interval.microseconds());
      }
      case List<?> elements -> {
        output.writeByte(ARRAY);
        writeAll(output, elements.toArray());
      }
      case RowValue row -> {
        output.writeByte(ROW);
        writeAll(output, row.values().toArray());
        output.writeSignedVarLong(row.directions());
      }
      case UnknownValue unknown -> {
        output.writeByte(UNKNOWN);
        writeAll(output, unknown.sources().toArray());
      }
      case FailedValue(SqlState state, String message) -> {
        output.writeByte(FAILED);
        write(output, state == null ? null : state.name());
        output.writeString(message);
      }
      default -> throw new IllegalArgumentException("not a SQL value: " + value.getClass());
    }
  }

  public static @Nullable Object read(ByteReader input) {
    int tag = input.readByte();
    return switch (tag) {
      case NULL -> null;
      case INTEGER -> input.readSignedVarLong();
      case TEXT -> input.readString();
      case JSON -> JsonbValue.fromStoredValue(input.readString());
      case DECIMAL -> {
        int scale = readInt(input);
        yield new BigDecimal(new BigInteger(input.readByteArray()), scale);
      }
      case BOOLEAN -> input.readSignedVarLong() != 0;
      case DATE -> LocalDate.ofEpochDay(input.readSignedVarLong());
      case TIMESTAMP ->
          LocalDateTime.ofEpochSecond(
              input.readSignedVarLong(), input.readVarInt(), ZoneOffset.UTC);
      case REAL -> Float.intBitsToFloat(readInt(input));
      case DOUBLE -> Double.longBitsToDouble(input.readSignedVarLong());
      case INTERVAL -> new Interval(readInt(input), readInt(input), input.readSignedVarLong());
      case ARRAY -> Arrays.asList(readAll(input));
      case ROW -> new RowValue(Arrays.asList(readAll(input)), input.readSignedVarLong());
      case UNKNOWN -> new UnknownValue(readStrings(input));
      case FAILED ->
          new FailedValue(
              read(input) instanceof String name ? SqlState.valueOf(name) : null,
              input.readString());
      default -> throw new IllegalArgumentException("unknown value tag " + tag);
    };
  }

  private static void writeLong(ByteWriter output, int tag, long value) {
    output.writeByte(tag);
    output.writeSignedVarLong(value);
  }

  private static int readInt(ByteReader input) {
    return Math.toIntExact(input.readSignedVarLong());
  }
}

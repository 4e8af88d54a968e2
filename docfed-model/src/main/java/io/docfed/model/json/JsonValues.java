package io.docfed.model.json;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.core.io.NumberOutput;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import io.docfed.model.schema.DataType;
import io.docfed.model.value.StoredArrays;
import io.docfed.model.value.StoredDoubles;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Writes stored values as JSON, directly into a byte buffer. */
public final class JsonValues {
  private static final byte[] NULL = "null".getBytes(StandardCharsets.UTF_8);
  static final byte[] TRUE = "true".getBytes(StandardCharsets.UTF_8);
  private static final byte[] FALSE = "false".getBytes(StandardCharsets.UTF_8);

  /**
   * Bounds what {@link #formatLong} writes, including the bytes that it overwrites after its end.
   */
  static final int MAX_NUMBER_BYTES = 64;

  private static final long MICROS_PER_DAY = 86_400 * DataType.MICROS_PER_SECOND;
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10).limit(DataType.MAX_STORED_PRECISION + 1).toArray();

  private JsonValues() {}

  /** Returns the quoted name followed by a colon. */
  public static byte[] encodeKey(String name) {
    ByteWriter output = new ByteWriter();
    writeString(output, name);
    output.writeByte(':');
    return output.toByteArray();
  }

  /** Returns a stored value as JSON. */
  public static String formatStoredValue(DataType type, @Nullable Object value) {
    return new String(
        Codecs.encode(output -> writeStoredValue(output, type, value, false)),
        StandardCharsets.UTF_8);
  }

  public static void writeNull(ByteWriter output) {
    output.writeBytes(NULL);
  }

  public static void writeStoredValue(
      ByteWriter output, DataType type, @Nullable Object value, boolean numbersAsStrings) {
    if (value == null) {
      writeNull(output);
    } else if (value instanceof Long number) {
      writeStoredLong(output, type, number, numbersAsStrings);
    } else if (!type.isStructured()) {
      writeString(output, (String) value);
    } else if (numbersAsStrings && type.isArray() && type.elementType().isNumeric()) {
      StoredArrays.write(
          output, type.elementType(), StoredArrays.decode(type, (String) value), true);
    } else {
      output.writeBytes(((String) value).getBytes(StandardCharsets.UTF_8));
    }
  }

  public static void writeString(ByteWriter output, String value) {
    output.writeByte('"');
    output.writeBytes(JsonStringEncoder.getInstance().quoteAsUTF8(value));
    output.writeByte('"');
  }

  public static void writeStoredLong(
      ByteWriter output, DataType type, long value, boolean numbersAsStrings) {
    output.setSize(
        formatLong(output.reserve(MAX_NUMBER_BYTES), output.size(), type, value, numbersAsStrings));
  }

  /** Returns the end offset. */
  static int formatLong(
      byte[] target, int start, DataType type, long value, boolean numbersAsStrings) {
    if (type.kind() == DataType.Kind.BOOLEAN) {
      return copyLiteral(target, start, value != 0 ? TRUE : FALSE);
    }
    // JSON has no number for NaN and the infinities.
    boolean quoted =
        numbersAsStrings
            || !type.isNumeric()
            || (type.isFloatingPoint() && !Double.isFinite(StoredDoubles.decode(value)));
    int position = start;
    if (quoted) {
      target[position++] = '"';
    }
    position =
        switch (type.kind()) {
          case DATE -> formatDate(target, position, value);
          case TIMESTAMP -> formatTimestamp(target, position, value);
          case DOUBLE ->
              copyLiteral(
                  target,
                  position,
                  SqlValues.format(StoredDoubles.decode(value))
                      .getBytes(StandardCharsets.US_ASCII));
          default -> formatDecimal(target, position, value, type.scale());
        };
    if (quoted) {
      target[position++] = '"';
    }
    return position;
  }

  static int formatNull(byte[] target, int start) {
    return copyLiteral(target, start, NULL);
  }

  private static int copyLiteral(byte[] target, int start, byte[] literal) {
    System.arraycopy(literal, 0, target, start, literal.length);
    return start + literal.length;
  }

  /** Returns the end offset. */
  static int formatDecimal(byte[] target, int start, long unscaled, int scale) {
    return unscaled >= 0 && unscaled < DigitWords.LIMIT && scale < DigitWords.DIGIT_COUNT
        ? DigitWords.formatDecimal(target, start, unscaled, scale)
        : formatLongDecimal(target, start, unscaled, scale);
  }

  private static int formatLongDecimal(byte[] target, int start, long unscaled, int scale) {
    if (scale == 0) {
      return NumberOutput.outputLong(unscaled, target, start);
    }
    int position = start;
    if (unscaled < 0) {
      target[position++] = '-';
    }
    // Division by a constant is a multiplication, and most decimals are amounts of money.
    long integerPart = Math.abs(scale == 2 ? unscaled / 100 : unscaled / POWERS_OF_TEN[scale]);
    position = NumberOutput.outputLong(integerPart, target, position);
    return formatDigits(
        target, position, '.', Math.abs(unscaled) - integerPart * POWERS_OF_TEN[scale], scale);
  }

  private static int formatDate(byte[] target, int start, long epochDay) {
    LocalDate date = LocalDate.ofEpochDay(epochDay);
    int year = date.getYear();
    int position =
        year >= 0 && year <= 9999
            ? DigitWords.formatPadded(target, start, year, 4)
            : NumberOutput.outputInt(year, target, start);
    position = formatDigits(target, position, '-', date.getMonthValue(), 2);
    return formatDigits(target, position, '-', date.getDayOfMonth(), 2);
  }

  private static int formatTimestamp(byte[] target, int start, long epochMicros) {
    long microOfDay = Math.floorMod(epochMicros, MICROS_PER_DAY);
    long secondOfDay = microOfDay / DataType.MICROS_PER_SECOND;
    long fraction = microOfDay % DataType.MICROS_PER_SECOND;
    int position = formatDate(target, start, Math.floorDiv(epochMicros, MICROS_PER_DAY));
    position = formatDigits(target, position, 'T', secondOfDay / 3600, 2);
    position = formatDigits(target, position, ':', secondOfDay / 60 % 60, 2);
    position = formatDigits(target, position, ':', secondOfDay % 60, 2);
    if (fraction != 0) {
      position = formatDigits(target, position, '.', fraction, 6);
    }
    target[position++] = 'Z';
    return position;
  }

  /** Writes the separator, then the value padded with zeros to digitCount digits. */
  private static int formatDigits(
      byte[] target, int start, char separator, long value, int digitCount) {
    target[start] = (byte) separator;
    if (digitCount <= DigitWords.DIGIT_COUNT) {
      return DigitWords.formatPadded(target, start + 1, value, digitCount);
    }
    long remaining = value;
    for (int i = digitCount; i > 0; i--) {
      target[start + i] = (byte) ('0' + remaining % 10);
      remaining /= 10;
    }
    return start + digitCount + 1;
  }
}

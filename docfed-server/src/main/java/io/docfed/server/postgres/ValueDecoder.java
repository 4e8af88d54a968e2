package io.docfed.server.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import io.docfed.model.expression.ArrayText;
import io.docfed.model.expression.Interval;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.expression.TimeZones;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Converts parameters from PostgreSQL's text and binary formats to SQL values.
 *
 * @param zone the session's TimeZone, for a timestamptz without an offset
 */
record ValueDecoder(ZoneId zone) {
  /** Text stays a String, which the engine converts where it is used. An array is a List. */
  Object decodeText(PostgresType type, byte[] bytes) {
    String text = decodeString(bytes);
    if (!type.isArray()) {
      return parseScalar(type, text);
    }
    List<@Nullable Object> elements = new ArrayList<>();
    for (String element : ArrayText.parse(text)) {
      elements.add(element == null ? null : parseScalar(type.getScalarType(), element));
    }
    return elements;
  }

  private Object parseScalar(PostgresType type, String text) {
    return switch (type) {
      case UUID -> normalizeUuid(text);
      case BPCHAR -> trimPadding(text);
      case TIMESTAMPTZ -> TimeZones.cast(text, type.getDataType(), zone);
      default -> SqlValues.cast(text, type.getDataType());
    };
  }

  static Object decodeBinary(PostgresType type, byte[] bytes) {
    if (type.getDataType().isText() && type != PostgresType.UUID && !type.isArray()) {
      String text = decodeString(bytes);
      return type == PostgresType.BPCHAR ? trimPadding(text) : text;
    }
    ByteBuffer input = ByteBuffer.wrap(bytes);
    try {
      Object value =
          type.isArray() ? readArray(type.getScalarType(), input) : readScalar(type, input);
      if (input.hasRemaining()) {
        throw new IllegalArgumentException(input.remaining() + " trailing bytes");
      }
      return value;
    } catch (BufferUnderflowException | IllegalArgumentException | DateTimeException e) {
      throw new PostgresException(
          PostgresException.INVALID_BINARY_REPRESENTATION,
          "invalid binary value of type " + type.format(-1));
    }
  }

  private static Object readScalar(PostgresType type, ByteBuffer input) {
    Object value =
        switch (type) {
          case BOOL -> input.get() != 0;
          case INT2 -> (long) input.getShort();
          case INT4 -> (long) input.getInt();
          case INT8 -> input.getLong();
          case UUID -> new UUID(input.getLong(), input.getLong()).toString();
          case FLOAT4 -> input.getFloat();
          case FLOAT8 -> input.getDouble();
          case JSON, JSONB -> {
            if (type == PostgresType.JSONB && input.get() != ValueEncoder.JSONB_VERSION) {
              throw new IllegalArgumentException("unknown version of jsonb");
            }
            byte[] text = new byte[input.remaining()];
            input.get(text);
            yield decodeString(text);
          }
          case INTERVAL -> {
            long microseconds = input.getLong();
            int days = input.getInt();
            yield new Interval(input.getInt(), days, microseconds);
          }
          case NUMERIC -> BinaryNumerics.decodeNumeric(input);
          case DATE -> ValueEncoder.EPOCH.toLocalDate().plusDays(input.getInt());
          case TIMESTAMP, TIMESTAMPTZ ->
              ValueEncoder.EPOCH.plus(input.getLong(), ChronoUnit.MICROS);
          default -> Integer.toUnsignedLong(input.getInt());
        };
    // The text form passes the same range checks as a literal.
    return SqlValues.cast(SqlValues.format(value), type.getDataType());
  }

  private static List<@Nullable Object> readArray(PostgresType elementType, ByteBuffer input) {
    int dimensionCount = input.getInt();
    int flags = input.getInt();
    int elementOid = input.getInt();
    if (elementOid != elementType.getOid() || dimensionCount < 0 || flags >>> 1 != 0) {
      throw new IllegalArgumentException(
          "invalid array header: %d dimensions, flags %d, element type %d"
              .formatted(dimensionCount, flags, elementOid));
    } else if (dimensionCount > 1) {
      throw PostgresException.createUnsupported("an array of more than one dimension");
    }
    int elementCount = dimensionCount == 0 ? 0 : input.getInt();
    if (dimensionCount == 1 && input.getInt() != 1 && elementCount > 0) {
      throw PostgresException.createUnsupported("an array whose first index is not 1");
    }
    List<@Nullable Object> elements = new ArrayList<>();
    while (elements.size() != elementCount) {
      int length = input.getInt();
      if (length < ValueEncoder.NULL_LENGTH || length > input.remaining()) {
        throw new IllegalArgumentException("invalid element length " + length);
      }
      byte[] bytes = new byte[Math.max(0, length)];
      input.get(bytes);
      elements.add(length == ValueEncoder.NULL_LENGTH ? null : decodeBinary(elementType, bytes));
    }
    return elements;
  }

  /** PostgreSQL drops the trailing spaces of a character(n) value when it converts it to text. */
  private static String trimPadding(String text) {
    return CharMatcher.is(' ').trimTrailingFrom(text);
  }

  /** Returns the lowercase form with four hyphens, of any form that PostgreSQL accepts. */
  private static String normalizeUuid(String text) {
    String digits = CharMatcher.anyOf("{}-").removeFrom(text);
    if (!digits.matches("\\p{XDigit}{32}")) {
      throw new PostgresException(
          PostgresException.INVALID_PARAMETER_VALUE, "invalid uuid " + SqlValues.quote(text));
    }
    return new UUID(
            HexFormat.fromHexDigitsToLong(digits, 0, 16),
            HexFormat.fromHexDigitsToLong(digits, 16, 32))
        .toString();
  }

  static String decodeString(byte[] bytes) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw new PostgresException("22021", "invalid byte sequence for encoding UTF8");
    }
  }
}

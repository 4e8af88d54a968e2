package io.docfed.server.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.common.primitives.Shorts;
import io.docfed.model.expression.ArrayText;
import io.docfed.model.expression.Interval;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.expression.TimeZones;
import io.docfed.model.io.ByteWriter;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;

/**
 * Converts SQL values to PostgreSQL's text and binary formats.
 *
 * @param zone the session's TimeZone
 */
record ValueEncoder(ZoneId zone) {
  static final LocalDateTime EPOCH = LocalDateTime.of(2000, 1, 1, 0, 0);
  static final int NULL_LENGTH = -1;
  static final byte JSONB_VERSION = 1;

  byte[] encodeText(PostgresType type, Object value) {
    return formatText(type, value).getBytes(UTF_8);
  }

  private String formatText(PostgresType type, Object value) {
    return switch (value) {
      case Boolean flag -> flag ? "t" : "f";
      case LocalDateTime time when type == PostgresType.TIMESTAMPTZ -> TimeZones.format(time, zone);
      case List<?> elements ->
          ArrayText.format(elements, element -> formatText(type.getScalarType(), element));
      default -> SqlValues.format(value);
    };
  }

  byte[] encodeBinary(PostgresType type, Object value) {
    return switch (type) {
      case BOOL -> new byte[] {(byte) ((Boolean) value ? 1 : 0)};
      case INT2 -> Shorts.toByteArray(Shorts.checkedCast((Long) value));
      case INT4 -> Ints.toByteArray(Math.toIntExact((Long) value));
      case OID -> Ints.toByteArray(((Long) value).intValue());
      case JSONB -> Bytes.concat(new byte[] {JSONB_VERSION}, encodeText(type, value));
      case INT8 -> Longs.toByteArray((Long) value);
      case FLOAT4 -> Ints.toByteArray(Float.floatToIntBits(((Number) value).floatValue()));
      case FLOAT8 -> Longs.toByteArray(Double.doubleToLongBits(((Number) value).doubleValue()));
      case INTERVAL -> {
        Interval interval = (Interval) value;
        yield ByteBuffer.allocate(type.getLength())
            .putLong(interval.microseconds())
            .putInt(interval.days())
            .putInt(interval.months())
            .array();
      }
      case NUMERIC ->
          BinaryNumerics.encodeNumeric(
              value instanceof Long integer ? BigDecimal.valueOf(integer) : (BigDecimal) value);
      case DATE ->
          Ints.toByteArray((int) ChronoUnit.DAYS.between(EPOCH.toLocalDate(), (LocalDate) value));
      case TIMESTAMP, TIMESTAMPTZ ->
          Longs.toByteArray(ChronoUnit.MICROS.between(EPOCH, (LocalDateTime) value));
      default ->
          type.isArray()
              ? encodeArray(type.getScalarType(), (List<?>) value)
              : encodeText(type, value);
    };
  }

  private byte[] encodeArray(PostgresType elementType, List<?> elements) {
    ByteWriter output = new ByteWriter();
    output.writeBytes(Ints.toByteArray(elements.isEmpty() ? 0 : 1));
    output.writeBytes(Ints.toByteArray(elements.stream().anyMatch(Objects::isNull) ? 1 : 0));
    output.writeBytes(Ints.toByteArray(elementType.getOid()));
    if (!elements.isEmpty()) {
      output.writeBytes(Ints.toByteArray(elements.size()));
      output.writeBytes(Ints.toByteArray(1));
    }
    for (Object element : elements) {
      byte[] bytes = element == null ? new byte[0] : encodeBinary(elementType, element);
      output.writeBytes(Ints.toByteArray(element == null ? NULL_LENGTH : bytes.length));
      output.writeBytes(bytes);
    }
    return output.toByteArray();
  }
}

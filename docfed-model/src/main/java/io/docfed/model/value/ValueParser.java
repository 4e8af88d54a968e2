package io.docfed.model.value;

import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Schema;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Converts text to stored values without rounding. A value that does not fit its type throws
 * INVALID_REQUEST with a message that starts with the given name.
 */
public final class ValueParser {
  /** The longest VARCHAR identity in UTF-8 bytes. */
  public static final int MAX_ID_BYTES = 256;

  private static final int MAX_NUMBER_LENGTH = 100;
  private static final int MAX_QUOTED_LENGTH = 60;

  private ValueParser() {}

  /** Parses a value of the type. A TIMESTAMP without an offset is in UTC. */
  public static Object parse(String name, DataType type, String text) {
    return switch (type.kind()) {
      case VARCHAR -> checkText(name, text, Values.MAX_STRING_BYTES);
      case BOOLEAN -> parseBoolean(name, text.strip());
      case INTEGER, BIGINT, DECIMAL -> parseNumber(name, type, text.strip());
      case DATE, TIMESTAMP -> parseDateTime(name, type, text.strip());
      case DOUBLE -> parseDouble(name, text.strip());
      case JSON -> parseJson(name, text);
      case ARRAY ->
          parseArray(name, type, text, element -> parse(name, type.elementType(), element));
      default -> throw type.createNotStoredError();
    };
  }

  /** Parses a JSON array or PostgreSQL's form. The function gives an element's stored value. */
  public static String parseArray(
      String name, DataType type, String text, Function<String, @Nullable Object> elementParser) {
    try {
      return StoredArrays.encode(
          type, StoredArrays.splitElements(type.elementType(), text), elementParser);
    } catch (IllegalArgumentException e) {
      throw createError(name, text, String.valueOf(e.getMessage()));
    }
  }

  private static String parseJson(String name, String text) {
    try {
      return checkText(name, JsonbValue.parse(text).toString(), Values.MAX_STRING_BYTES);
    } catch (IllegalArgumentException e) {
      throw createError(name, text, String.valueOf(e.getMessage()));
    }
  }

  /** Rounds to the nearest double, but neither to zero nor to an infinity. */
  private static long parseDouble(String name, String text) {
    try {
      return StoredDoubles.encode((Double) SqlValues.cast(text, DataType.DOUBLE));
    } catch (DocfedException _) {
      throw createError(
          name,
          text,
          "is not a DOUBLE; expected a form such as 1.5, 2e-7, NaN or -Infinity, between 5e-324 and 1.79e308");
    }
  }

  /** Returns whether the text is a timestamp with a UTC offset, such as Z or +01:00. */
  public static boolean hasUtcOffset(String text) {
    try {
      TimestampText parsed = TimestampText.parse(text.strip());
      return parsed != null && parsed.offset() != null;
    } catch (DateTimeException _) {
      return false;
    }
  }

  public static DocumentId parseId(Schema schema, String text) {
    String name = schema.identityName();
    if (schema.identityType().isText()) {
      if (text.isEmpty()) {
        throw createError(name, text, "is empty");
      }
      return DocumentId.of(checkText(name, text, MAX_ID_BYTES));
    }
    long value = parseNumber(name, DataType.BIGINT, text.strip());
    if (value < 0) {
      throw createError(name, text, "is negative");
    }
    return DocumentId.of(value);
  }

  /** Returns whether a stored value is within the range of a numeric type. */
  public static boolean isInRange(DataType type, long value) {
    return switch (type.kind()) {
      case INTEGER -> (int) value == value;
      case BOOLEAN -> value == 0 || value == 1;
      case DECIMAL -> BigDecimal.valueOf(value).precision() <= type.precision();
      default -> true;
    };
  }

  /** Returns the text. Throws if it is too long, or PostgreSQL could not store it. */
  @CanIgnoreReturnValue
  public static String checkText(String name, String text, int maxBytes) {
    if (text.indexOf(0) >= 0) {
      throw createError(name, text.replace("\0", "\\u0000"), "contains U+0000");
    }
    int byteCount;
    try {
      byteCount = Utf8.encodedLength(text);
    } catch (IllegalArgumentException e) {
      throw createError(name, text, "contains an unpaired surrogate");
    }
    if (byteCount > maxBytes) {
      throw createError(name, text, "has " + byteCount + " bytes, and the limit is " + maxBytes);
    }
    return text;
  }

  private static long parseBoolean(String name, String text) {
    return switch (Ascii.toLowerCase(text)) {
      case "true", "t", "yes", "1" -> 1;
      case "false", "f", "no", "0" -> 0;
      default -> throw createError(name, text, "is not true or false");
    };
  }

  private static long parseNumber(String name, DataType type, String text) {
    if (text.length() > MAX_NUMBER_LENGTH) {
      throw createError(name, text, "is longer than " + MAX_NUMBER_LENGTH + " characters");
    }
    try {
      BigDecimal scaled = new BigDecimal(text).scaleByPowerOfTen(type.scale());
      if (scaled.scale() > 0 && scaled.stripTrailingZeros().scale() > 0) {
        throw createError(name, text, "has more decimal digits than " + type + " holds");
      }
      long value = scaled.longValueExact();
      if (!isInRange(type, value)) {
        throw new ArithmeticException();
      }
      return value;
    } catch (NumberFormatException e) {
      throw createError(name, text, "is not a number; expected a form such as 1234 or 1234.50");
    } catch (ArithmeticException e) {
      throw createError(name, text, "is out of range for " + type);
    }
  }

  private static long parseDateTime(String name, DataType type, String text) {
    boolean isDate = type.kind() == DataType.Kind.DATE;
    try {
      TimestampText parsed = TimestampText.parse(text);
      if (parsed == null || parsed.exceedsMicroseconds()) {
        throw createError(
            name,
            text,
            "is not a "
                + type
                + "; expected the year first, as in "
                + (isDate
                    ? "2026-03-01"
                    : "2026-03-01T08:30:00Z, with at most 6 fractional digits"));
      }
      if (!isDate) {
        LocalDateTime time = parsed.toUtc();
        if (time.getYear() < 1 || time.getYear() > 9999) {
          throw createError(name, text, "is outside the years 1 to 9999 in UTC");
        }
        return type.toStoredScale(time).longValueExact();
      }
      if (parsed.localTime().toLocalTime().toSecondOfDay() != 0
          || parsed.fraction().signum() != 0) {
        throw createError(name, text, "has a time of day, which a DATE cannot hold");
      }
      return parsed.localTime().toLocalDate().toEpochDay();
    } catch (DateTimeException e) {
      throw createError(name, text, "is not a valid " + type + ": " + e.getMessage());
    }
  }

  private static DocfedException createError(String name, String text, String problem) {
    return new DocfedException(
        ErrorCode.INVALID_REQUEST,
        name + ": \"" + Ascii.truncate(text, MAX_QUOTED_LENGTH, "...") + "\" " + problem);
  }
}

package io.docfed.model.expression;

import com.google.common.base.Ascii;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.SqlState;
import io.docfed.model.StatementException;
import io.docfed.model.schema.DataType;
import io.docfed.model.value.JsonbValue;
import io.docfed.model.value.Values;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Ordering, casts and text forms of SQL values. */
public final class SqlValues {
  private static final DateTimeFormatter BC_DATE = DateTimeFormatter.ofPattern("yyyy-MM-dd");
  private static final int MAX_QUOTED_LENGTH = 80;
  private static final Pattern INTEGER = Pattern.compile("[+-]?[0-9]{1,1000}");
  private static final Pattern DECIMAL =
      Pattern.compile(
          "[+-]?([0-9]{1,1000}(\\.[0-9]{0,1000})?|\\.[0-9]{1,1000})([eE][+-]?[0-9]{1,4})?");

  private SqlValues() {}

  /** Compares two numbers, two points in time, or two values of one type. Null is the largest. */
  public static int compare(@Nullable Object left, @Nullable Object right) {
    if (left == null || right == null) {
      return Boolean.compare(left == null, right == null);
    }
    return switch (left) {
      case String text -> Values.compareStrings(text, (String) right);
      case Long integer when right instanceof Long other -> integer.compareTo(other);
      case Number number ->
          FloatingPoint.isInstance(left) || FloatingPoint.isInstance(right)
              ? FloatingPoint.compare(number.doubleValue(), ((Number) right).doubleValue())
              : Arithmetic.toDecimal(left).compareTo(Arithmetic.toDecimal(right));
      case JsonbValue json -> JsonbFunctions.compare(json, (JsonbValue) right);
      case Interval interval -> interval.compareTo((Interval) right);
      case RowValue row -> row.compareTo((RowValue) right);
      case Boolean value -> value.compareTo((Boolean) right);
      case List<?> elements -> ArrayFunctions.compare(elements, (List<?>) right);
      default -> toTimestamp(left).compareTo(toTimestamp(right));
    };
  }

  /** Returns an object that equals that of another value of its type if the two compare equal. */
  public static @Nullable Object toHashKey(@Nullable Object value) {
    return switch (value) {
      case BigDecimal number -> number.stripTrailingZeros();
      // Adding zero turns -0 into 0.
      case Double number -> number + 0.0;
      case Float number -> number + 0.0f;
      case Interval interval -> interval.getSpan();
      case JsonbValue json -> JsonbFunctions.toHashKey(json.getRoot());
      case RowValue row -> row.values().stream().map(SqlValues::toHashKey).toList();
      case List<?> elements -> elements.stream().map(SqlValues::toHashKey).toList();
      case null, default -> value;
    };
  }

  /** Returns the heap size of a value, with the reference to it. */
  public static long estimateBytes(@Nullable Object value) {
    return switch (value) {
      case null -> 4;
      case String text -> 48 + 2L * text.length();
      case Long _ -> 24;
      // The text and its tree.
      case JsonbValue json -> 96 + 16L * json.toString().length();
      case BigDecimal number -> 48 + number.precision();
      case RowValue row -> 72 + estimateTupleBytes(row.values().toArray());
      case List<?> elements -> 32 + estimateTupleBytes(elements.toArray());
      default -> 76;
    };
  }

  public static long estimateTupleBytes(@Nullable Object[] tuple) {
    long byteCount = 24;
    for (Object value : tuple) {
      byteCount += estimateBytes(value);
    }
    return byteCount;
  }

  /**
   * Converts a value as CAST does in UTC. Throws INVALID_QUERY if the value does not fit the type.
   */
  public static Object cast(Object value, DataType type) {
    if (type.isText()) {
      String formatted = format(value);
      if (value instanceof List) {
        TextFunctions.checkLength(formatted.length());
      }
      return formatted;
    }
    if (value instanceof String text) {
      Object parsed = parse(text.strip(), type);
      if (parsed == null) {
        throw createInputError(getInputState(type), text, type);
      }
      return parsed;
    }
    return switch (value) {
      case Number _ when type.isNumeric() -> Arithmetic.convert(value, type);
      case Long integer when type.equals(DataType.BOOLEAN) -> integer != 0;
      case Boolean flag when type.equals(DataType.BOOLEAN) -> flag;
      case Boolean flag when type.equals(DataType.INTEGER) -> flag ? 1L : 0L;
      case LocalDate _, LocalDateTime _ when type.equals(DataType.DATE) ->
          toTimestamp(value).toLocalDate();
      case LocalDate _, LocalDateTime _ when type.isTimestamp() -> toTimestamp(value);
      case Interval _ when type.equals(DataType.INTERVAL) -> value;
      case JsonbValue json -> JsonbFunctions.cast(json, type);
      case List<?> elements when type.kind() == DataType.Kind.ARRAY ->
          ArrayFunctions.cast(elements, type);
      default ->
          throw createDataError(
              SqlState.CANNOT_COERCE, "cannot convert " + formatLiteral(value) + " to " + type);
    };
  }

  /** Returns the value as CAST to VARCHAR does. */
  public static String format(Object value) {
    return switch (value) {
      case BigDecimal number -> number.toPlainString();
      case Double _, Float _ -> FloatingPoint.format((Number) value);
      case LocalDate date -> formatDate(date, "");
      case LocalDateTime time ->
          formatDate(time.toLocalDate(), " " + DateTimeFormatter.ISO_LOCAL_TIME.format(time));
      case List<?> elements -> ArrayText.format(elements, ArrayFunctions::formatElement);
      default -> value.toString();
    };
  }

  /** As in PostgreSQL, a year has no sign, and ISO 8601's year 0 is 1 BC. */
  private static String formatDate(LocalDate date, String suffix) {
    if (date.getYear() < 1) {
      return BC_DATE.format(date) + suffix + " BC";
    }
    String text = date.toString();
    return (text.startsWith("+") ? text.substring(1) : text) + suffix;
  }

  /** Returns the value as a SQL literal. */
  public static String formatLiteral(@Nullable Object value) {
    return switch (value) {
      case null -> "NULL";
      case String text -> "'" + text.replace("'", "''") + "'";
      case LocalDate _ -> "DATE '" + format(value) + "'";
      case LocalDateTime _ -> "TIMESTAMP '" + format(value) + "'";
      case Interval _ -> "INTERVAL '" + format(value) + "'";
      case RowValue row ->
          "("
              + String.join(", ", row.values().stream().map(SqlValues::formatLiteral).toList())
              + ")";
      case List<?> _ -> "an array";
      case JsonbValue json -> "JSONB " + formatLiteral(json.toString());
      case UnknownValue _ -> "unknown";
      default -> format(value).toUpperCase(Locale.ROOT);
    };
  }

  /** Returns a bounded prefix of user input in double quotes, for an error message. */
  public static String quote(String text) {
    return '"' + Ascii.truncate(text, MAX_QUOTED_LENGTH, "...") + '"';
  }

  static DocfedException createDataError(SqlState state, String message) {
    return new StatementException(ErrorCode.INVALID_QUERY, state, message);
  }

  static DocfedException createInputError(SqlState state, String text, DataType type) {
    return createDataError(state, "invalid input for type " + type + ": " + quote(text));
  }

  private static SqlState getInputState(DataType type) {
    return type.isNumeric() || type.equals(DataType.BOOLEAN)
        ? SqlState.INVALID_TEXT_REPRESENTATION
        : SqlState.INVALID_DATETIME_FORMAT;
  }

  static DocfedException createUnsupportedError(String construct) {
    return new DocfedException(ErrorCode.UNSUPPORTED_QUERY, "not supported: " + construct);
  }

  private static @Nullable Object parse(String text, DataType type) {
    return switch (type.kind()) {
      case VARCHAR -> text;
      case DATE, TIMESTAMP, TIMESTAMPTZ -> TimeFunctions.parse(text, type);
      case INTERVAL -> IntervalText.parse(text);
      case ARRAY -> ArrayFunctions.cast(ArrayText.parse(text), type);
      case ROW -> null;
      case JSON -> JsonbFunctions.parse(text);
      case REAL, DOUBLE -> {
        Number number =
            DECIMAL.matcher(text).matches()
                ? new BigDecimal(text)
                : FloatingPoint.parseNonFinite(text);
        if (number instanceof BigDecimal exact && exact.signum() == 0 && text.startsWith("-")) {
          number = -0.0;
        }
        yield number == null ? null : FloatingPoint.convert(number, type);
      }
      case INTEGER, BIGINT, DECIMAL ->
          (type.kind() == DataType.Kind.DECIMAL ? DECIMAL : INTEGER).matcher(text).matches()
              ? Arithmetic.convert(Arithmetic.checkDigits(new BigDecimal(text)), type)
              : null;
      case BOOLEAN ->
          switch (text.toLowerCase(Locale.ROOT)) {
            case "t", "true", "y", "yes", "on", "1" -> true;
            case "f", "false", "n", "no", "off", "0" -> false;
            default -> null;
          };
    };
  }

  private static LocalDateTime toTimestamp(Object value) {
    return value instanceof LocalDate date ? date.atStartOfDay() : (LocalDateTime) value;
  }
}

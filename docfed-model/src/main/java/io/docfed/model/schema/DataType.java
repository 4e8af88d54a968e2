package io.docfed.model.schema;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import org.jspecify.annotations.Nullable;

/**
 * A SQL type. Each has two Java representations.
 *
 * <ul>
 *   <li>The <em>stored value</em>, in rows, filters and stores: String for VARCHAR, otherwise Long
 *       (0 or 1, the unscaled decimal, epoch days, epoch microseconds).
 *   <li>The <em>SQL value</em>, in expressions: Boolean, Long, BigDecimal, String, LocalDate, or
 *       LocalDateTime in UTC.
 * </ul>
 *
 * <p>The kinds after TIMESTAMP occur only in expressions, and have no stored value. Their SQL
 * values are LocalDateTime in UTC, Interval, Float, Double, List and RowValue.
 *
 * @param precision the digit count of a DECIMAL, or 0 for other kinds and for a computed DECIMAL
 * @param scale the fractional digit count of a DECIMAL, or the element kind of an ARRAY
 */
public record DataType(Kind kind, int precision, int scale) {
  /** The largest precision of a DECIMAL field: its unscaled value fits a long. */
  public static final int MAX_STORED_PRECISION = 18;

  public static final long MICROS_PER_SECOND = 1_000_000;
  public static final DataType BOOLEAN = new DataType(Kind.BOOLEAN, 0, 0);
  public static final DataType INTEGER = new DataType(Kind.INTEGER, 0, 0);
  public static final DataType BIGINT = new DataType(Kind.BIGINT, 0, 0);
  public static final DataType NUMERIC = new DataType(Kind.DECIMAL, 0, 0);
  public static final DataType VARCHAR = new DataType(Kind.VARCHAR, 0, 0);
  public static final DataType DATE = new DataType(Kind.DATE, 0, 0);
  public static final DataType TIMESTAMP = new DataType(Kind.TIMESTAMP, 0, 0);
  public static final DataType TIMESTAMPTZ = new DataType(Kind.TIMESTAMPTZ, 0, 0);
  public static final DataType INTERVAL = new DataType(Kind.INTERVAL, 0, 0);
  public static final DataType REAL = new DataType(Kind.REAL, 0, 0);
  public static final DataType DOUBLE = new DataType(Kind.DOUBLE, 0, 0);
  public static final DataType ROW = new DataType(Kind.ROW, 0, 0);

  /** A type without its precision and scale. Comparable kinds go from narrow to wide. */
  public enum Kind {
    BOOLEAN,
    INTEGER,
    BIGINT,
    DECIMAL,
    VARCHAR,
    DATE,
    TIMESTAMP,
    TIMESTAMPTZ,
    INTERVAL,
    REAL,
    DOUBLE,
    ARRAY,
    ROW
  }

  public static DataType decimal(int precision, int scale) {
    return new DataType(Kind.DECIMAL, precision, scale);
  }

  @SuppressWarnings("EnumOrdinal") // An ARRAY type is never stored.
  public static DataType arrayOf(DataType elementType) {
    return new DataType(Kind.ARRAY, 0, elementType.kind.ordinal());
  }

  /** Returns the type of an ARRAY's elements. */
  @SuppressWarnings("EnumOrdinal") // An ARRAY type is never stored.
  public DataType elementType() {
    return new DataType(Kind.values()[scale], 0, 0);
  }

  public boolean isFloatingPoint() {
    return kind == Kind.REAL || kind == Kind.DOUBLE;
  }

  public boolean isTimestamp() {
    return kind == Kind.TIMESTAMP || kind == Kind.TIMESTAMPTZ;
  }

  /** Returns whether every stored value of this type is the same value of {@code wider}. */
  public boolean widensTo(DataType wider) {
    return (kind == Kind.INTEGER && wider.kind == Kind.BIGINT)
        || (kind == wider.kind && scale == wider.scale && precision <= wider.precision);
  }

  public boolean isText() {
    return kind == Kind.VARCHAR;
  }

  public boolean isNumeric() {
    return kind == Kind.INTEGER || kind == Kind.BIGINT || kind == Kind.DECIMAL || isFloatingPoint();
  }

  public @Nullable Object toSqlValue(@Nullable Object storedValue) {
    if (!(storedValue instanceof Long number)) {
      return storedValue;
    }
    return switch (kind) {
      case INTEGER, BIGINT, VARCHAR -> number;
      case BOOLEAN -> number != 0;
      case DECIMAL -> BigDecimal.valueOf(number, scale);
      case DATE -> LocalDate.ofEpochDay(number);
      case INTERVAL, REAL, DOUBLE, ARRAY, ROW -> throw createNotStoredError();
      case TIMESTAMP, TIMESTAMPTZ ->
          LocalDateTime.ofEpochSecond(
              Math.floorDiv(number, MICROS_PER_SECOND),
              (int) Math.floorMod(number, MICROS_PER_SECOND) * 1000,
              ZoneOffset.UTC);
    };
  }

  /** Returns the failure of code that handles stored values, but was given this type. */
  public IllegalArgumentException createNotStoredError() {
    return new IllegalArgumentException("no field has the type " + this);
  }

  /** Converts a SQL value of this type. Throws ArithmeticException if digits would be lost. */
  public @Nullable Object toStoredValue(@Nullable Object sqlValue) {
    return sqlValue == null || sqlValue instanceof String
        ? sqlValue
        : toStoredScale(sqlValue).longValueExact();
  }

  /**
   * Returns the exact position of a non-text SQL value on the scale of this type's stored values.
   */
  public BigDecimal toStoredScale(Object sqlValue) {
    return switch (sqlValue) {
      case Boolean value -> value ? BigDecimal.ONE : BigDecimal.ZERO;
      case Long value -> BigDecimal.valueOf(value).scaleByPowerOfTen(scale);
      case BigDecimal value -> value.scaleByPowerOfTen(scale);
      // Exact for fields of at most 15 digits, whose values are distinct as doubles.
      case Double value ->
          BigDecimal.valueOf(
                  value.isNaN()
                      ? Double.MAX_VALUE
                      : Math.clamp(value, -Double.MAX_VALUE, Double.MAX_VALUE))
              .scaleByPowerOfTen(scale);
      case LocalDate value ->
          kind == Kind.DATE
              ? BigDecimal.valueOf(value.toEpochDay())
              : toStoredScale(value.atStartOfDay());
      case LocalDateTime value when kind == Kind.DATE ->
          // Any time after midnight lies strictly between two dates.
          BigDecimal.valueOf(
              value.toLocalDate().toEpochDay() * 10
                  + (value.toLocalTime().toNanoOfDay() == 0 ? 0 : 5),
              1);
      case LocalDateTime value ->
          BigDecimal.valueOf(value.toEpochSecond(ZoneOffset.UTC), -6)
              .add(BigDecimal.valueOf(value.get(ChronoField.NANO_OF_SECOND), 3));
      default -> throw new IllegalArgumentException(sqlValue + " is not a value of type " + this);
    };
  }

  @Override
  public String toString() {
    if (kind == Kind.ARRAY) {
      return elementType() + "[]";
    }
    return precision > 0 ? "DECIMAL(" + precision + "," + scale + ")" : kind.name();
  }
}

package io.docfed.model.schema;

import io.docfed.model.value.JsonbValue;
import io.docfed.model.value.StoredArrays;
import io.docfed.model.value.StoredDoubles;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A SQL type. Each has two Java representations.
 *
 * <ul>
 *   <li>The <em>stored value</em>, in rows, filters and stores: String for VARCHAR, for JSON and
 *       for {@link StoredArrays arrays}, otherwise Long (0 or 1, the unscaled decimal, epoch days,
 *       epoch microseconds, a {@link StoredDoubles double}).
 *   <li>The <em>SQL value</em>, in expressions: Boolean, Long, BigDecimal, Double, String,
 *       LocalDate, LocalDateTime in UTC, {@link JsonbValue}, or a List of elements.
 * </ul>
 *
 * <p>TIMESTAMPTZ, INTERVAL, REAL and ROW occur only in expressions, and have no stored value. Their
 * SQL values are LocalDateTime in UTC, Interval, Float and RowValue.
 *
 * @param precision the digit count of a DECIMAL, or 0 for other kinds and for a computed DECIMAL.
 *     That of an ARRAY field packs its elements' precision and scale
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
  public static final DataType JSON = new DataType(Kind.JSON, 0, 0);

  /** Exceeds the scale of every field. */
  private static final int ELEMENT_PRECISION_FACTOR = 100;

  /**
   * A type without its precision and scale. Comparable kinds go from narrow to wide. Array types
   * are stored with their elements' ordinal, so new kinds go last.
   */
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
    ROW,
    JSON
  }

  public static DataType decimal(int precision, int scale) {
    return new DataType(Kind.DECIMAL, precision, scale);
  }

  @SuppressWarnings("EnumOrdinal") // See Kind.
  public static DataType arrayOf(DataType elementType) {
    return new DataType(Kind.ARRAY, 0, elementType.kind.ordinal());
  }

  /** Unlike {@link #arrayOf}, keeps the precision and scale of a DECIMAL field's type. */
  public static DataType storedArrayOf(DataType elementType) {
    return new DataType(
        Kind.ARRAY,
        elementType.precision * ELEMENT_PRECISION_FACTOR + elementType.scale,
        arrayOf(elementType).scale);
  }

  /** Returns the type of an ARRAY's elements. */
  @SuppressWarnings("EnumOrdinal") // See Kind.
  public DataType elementType() {
    return new DataType(
        Kind.values()[scale],
        precision / ELEMENT_PRECISION_FACTOR,
        precision % ELEMENT_PRECISION_FACTOR);
  }

  public boolean isFloatingPoint() {
    return kind == Kind.REAL || kind == Kind.DOUBLE;
  }

  public boolean isTimestamp() {
    return kind == Kind.TIMESTAMP || kind == Kind.TIMESTAMPTZ;
  }

  /** Returns whether every stored value of this type is the same value of {@code wider}. */
  public boolean widensTo(DataType wider) {
    if (isArray() && wider.isArray()) {
      return elementType().widensTo(wider.elementType());
    }
    return (kind == Kind.INTEGER && wider.kind == Kind.BIGINT)
        || (kind == wider.kind && scale == wider.scale && precision <= wider.precision);
  }

  public boolean isText() {
    return kind == Kind.VARCHAR;
  }

  public boolean isArray() {
    return kind == Kind.ARRAY;
  }

  /**
   * Returns whether the stored value is JSON text, whose equality and order are not those of SQL.
   */
  public boolean isStructured() {
    return kind == Kind.JSON || kind == Kind.ARRAY;
  }

  /** Returns whether the stored value is a String. */
  public boolean isStoredAsText() {
    return isText() || isStructured();
  }

  /** Returns whether two values are equal in SQL only if their stored values are. */
  public boolean hasStoredEquality() {
    return !isStructured() && !isFloatingPoint();
  }

  public boolean isNumeric() {
    return isExactNumeric() || isFloatingPoint();
  }

  /** Returns whether stored values are numbers that can be added. */
  public boolean isExactNumeric() {
    return kind == Kind.INTEGER || kind == Kind.BIGINT || kind == Kind.DECIMAL;
  }

  public @Nullable Object toSqlValue(@Nullable Object storedValue) {
    if (!(storedValue instanceof Long number)) {
      return storedValue instanceof String text && isStructured()
          ? decodeStructure(text)
          : storedValue;
    }
    return switch (kind) {
      case INTEGER, BIGINT, VARCHAR -> number;
      case BOOLEAN -> number != 0;
      case DECIMAL -> BigDecimal.valueOf(number, scale);
      case DATE -> LocalDate.ofEpochDay(number);
      case DOUBLE -> StoredDoubles.decode(number);
      case INTERVAL, REAL, ARRAY, ROW, JSON -> throw createNotStoredError();
      case TIMESTAMP, TIMESTAMPTZ ->
          LocalDateTime.ofEpochSecond(
              Math.floorDiv(number, MICROS_PER_SECOND),
              (int) Math.floorMod(number, MICROS_PER_SECOND) * 1000,
              ZoneOffset.UTC);
    };
  }

  private Object decodeStructure(String storedValue) {
    return isArray()
        ? StoredArrays.convertAll(StoredArrays.decode(this, storedValue), elementType()::toSqlValue)
        : JsonbValue.fromStoredValue(storedValue);
  }

  /** Returns the failure of code that handles stored values, but was given this type. */
  public IllegalArgumentException createNotStoredError() {
    return new IllegalArgumentException("no field has the type " + this);
  }

  /** Converts a SQL value of this type. Throws ArithmeticException if digits would be lost. */
  public @Nullable Object toStoredValue(@Nullable Object sqlValue) {
    return switch (sqlValue) {
      case null -> null;
      case String text -> text;
      case JsonbValue json -> json.toString();
      case List<?> elements ->
          StoredArrays.<Object>encode(this, elements, elementType()::toStoredValue);
      case Number number when kind == Kind.DOUBLE -> StoredDoubles.encode(number.doubleValue());
      default -> toStoredScale(sqlValue).longValueExact();
    };
  }

  /**
   * Returns the exact position of a non-text SQL value on the scale of this type's stored values.
   * The type must not be DOUBLE.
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

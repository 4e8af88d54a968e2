package io.docfed.store.postgresql.table;

import com.google.common.math.LongMath;
import io.docfed.model.schema.DataType;
import io.docfed.model.value.ValueParser;
import io.docfed.source.mapping.FieldMapping;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An integer, numeric or floating-point column. No constant is rounded to the column's type, and no
 * value passes through a double. A floating-point value is the shortest decimal that converts back
 * to it.
 */
class NumberColumn extends MappedColumn {
  private static final int REAL_DIGIT_COUNT = 6;
  private static final int DOUBLE_DIGIT_COUNT = 15;
  private static final BigDecimal MAX_LONG = BigDecimal.valueOf(Long.MAX_VALUE);

  private final boolean isInteger;
  private final boolean isFloat;
  private final boolean holdsStoredValues;

  /** Converts the column's number to the stored value. */
  private final BigDecimal factor;

  NumberColumn(FieldMapping mapping, CatalogColumn column) {
    super(mapping, column);
    isInteger = column.isInteger();
    isFloat = column.hasType("float4", "float8");
    factor = mapping.getUnit().scaleByPowerOfTen(mapping.getField().type().scale());
    holdsStoredValues = isInteger && factor.compareTo(BigDecimal.ONE) == 0;
  }

  @Override
  public String getValue(String alias) {
    return formatNumber(column, getReference(alias));
  }

  private static String formatNumber(CatalogColumn column, String reference) {
    if (!column.hasType("float4", "float8")) {
      return column.hasType("money") ? reference + "::numeric" : reference;
    }
    // The cast to numeric rounds to 6 or 15 digits. The text form has enough digits, but is never
    // halfway between two floats, so 9e9 prints as 8.999999e9. Above 1e38, where no field has
    // values, the cast back could overflow.
    return ("(CASE WHEN %1$s IS NULL OR abs(%1$s) > 1e38 THEN %1$s::numeric WHEN %1$s::numeric::%2$s = %1$s THEN %1$s::numeric"
            + " WHEN current_setting('extra_float_digits')::int > 0 THEN %1$s::text::numeric ELSE %3$s END)")
        .formatted(reference, column.typeName(), formatShortestDecimal(column, reference));
  }

  /**
   * Computes the value of a float's full text form, which a session with a low extra_float_digits
   * does not print. As in {@link #findShortestDecimal}, the second candidate of each length is the
   * next decimal above, and the factors exclude one that is halfway to another float.
   */
  private static String formatShortestDecimal(CatalogColumn column, String reference) {
    int digitCount = column.hasType("float4") ? REAL_DIGIT_COUNT : DOUBLE_DIGIT_COUNT;
    return """
        (SELECT sign(%1$s)::numeric * docfed_decimal FROM generate_series(%3$d, %3$d + 2) docfed_scale,
          to_char(abs(%1$s), '9.' || repeat('9', docfed_scale) || 'EEEE') docfed_text, generate_series(0, 1) docfed_step,
          trim_scale(docfed_text::numeric
            + concat(docfed_step, 'e', split_part(docfed_text, 'e', 2)::int - docfed_scale)::numeric) docfed_decimal
          WHERE (docfed_decimal * (1 - 1e-60))::%2$s = abs(%1$s) AND (docfed_decimal * (1 + 1e-60))::%2$s = abs(%1$s)
          ORDER BY docfed_scale, docfed_step LIMIT 1)"""
        .formatted(reference, column.typeName(), digitCount);
  }

  @Override
  public Sql getCanonicalValue(String alias, @Nullable ZoneId timeZone, boolean isLocal) {
    return formatCanonicalNumber(column, getReference(alias));
  }

  static Sql formatCanonicalNumber(CatalogColumn column, String reference) {
    return Sql.of(column.isInteger() ? "{}" : "trim_scale({})", formatNumber(column, reference));
  }

  @Override
  public String getValueType() {
    return isInteger ? "bigint" : "numeric";
  }

  @Override
  @Nullable String findLiteral(Object storedValue) {
    if (mapping.findExternalValue(storedValue) == null) {
      return null;
    }
    BigDecimal value =
        mapping.toExternalBound((Long) storedValue, RoundingMode.FLOOR).stripTrailingZeros();
    boolean fits =
        switch (column.typeName()) {
          case "int2" -> hasBitCount(value, Short.SIZE);
          case "int4" -> hasBitCount(value, Integer.SIZE);
          case "int8" -> hasBitCount(value, Long.SIZE);
          case "float4" -> value.precision() <= REAL_DIGIT_COUNT || isShortestReal(value);
          case "float8" -> value.precision() <= DOUBLE_DIGIT_COUNT || isShortestDouble(value);
          default ->
              column.modifier() < 0
                  || value.signum() == 0
                  || (value.scale() <= column.getScale()
                      && value.precision() - value.scale()
                          <= column.getPrecision() - column.getScale());
        };
    return fits ? value.toPlainString() : null;
  }

  private static boolean isShortestReal(BigDecimal value) {
    float number = value.abs().floatValue();
    return number < Float.MAX_VALUE
        && roundDigits(number, REAL_DIGIT_COUNT, RoundingMode.HALF_EVEN).floatValue() != number
        && findShortestDecimal(Math.nextDown(number), number, Math.nextUp(number))
                .compareTo(value.abs())
            == 0;
  }

  private static boolean isShortestDouble(BigDecimal value) {
    double number = value.abs().doubleValue();
    return roundDigits(number, DOUBLE_DIGIT_COUNT, RoundingMode.HALF_EVEN).doubleValue() != number
        && findShortestDecimal(Math.nextDown(number), number, Math.nextUp(number))
                .compareTo(value.abs())
            == 0;
  }

  /**
   * Returns PostgreSQL's text form of a positive number, given the adjacent floats. {@link
   * Double#toString} differs: it may return a decimal that is halfway to one of them.
   */
  private static BigDecimal findShortestDecimal(double previous, double number, double next) {
    BigDecimal lower = new BigDecimal(previous).add(new BigDecimal(number)).divide(BigDecimal.TWO);
    BigDecimal upper = new BigDecimal(next).add(new BigDecimal(number)).divide(BigDecimal.TWO);
    for (int digitCount = 1; ; digitCount++) {
      // At a power of two the interval is wider above the number than below it.
      for (RoundingMode rounding : List.of(RoundingMode.HALF_EVEN, RoundingMode.UP)) {
        BigDecimal candidate = roundDigits(number, digitCount, rounding);
        if (candidate.compareTo(lower) > 0 && candidate.compareTo(upper) < 0) {
          return candidate;
        }
      }
    }
  }

  private static BigDecimal roundDigits(double number, int digitCount, RoundingMode rounding) {
    return new BigDecimal(number, new MathContext(digitCount, rounding));
  }

  private static boolean hasBitCount(BigDecimal value, int bitCount) {
    return value.scale() <= 0 && value.toBigInteger().bitLength() < bitCount;
  }

  /**
   * The range reaches to just after the stored value before it. A value with too many digits near a
   * bound is then selected and reported, not omitted.
   */
  @Override
  public Sql matchRange(String alias, @Nullable Object start, @Nullable Object end) {
    BigDecimal lower =
        start == null || (Long) start == Long.MIN_VALUE
            ? null
            : mapping.toExternalBound((Long) start - 1, RoundingMode.CEILING);
    BigDecimal upper = end == null ? null : mapping.toExternalBound((Long) end, RoundingMode.FLOOR);
    return compareBounds(
        getValue(alias),
        ">",
        bindBound(lower, RoundingMode.FLOOR),
        "<",
        bindBound(upper, RoundingMode.CEILING));
  }

  /** An index on an integer column serves only integer bounds. */
  private @Nullable Sql bindBound(@Nullable BigDecimal bound, RoundingMode rounding) {
    if (bound == null) {
      return null;
    }
    return isInteger && bound.abs().compareTo(MAX_LONG) <= 0
        ? Sql.bindLong(bound.setScale(0, rounding).longValueExact())
        : Sql.bind(bound.toPlainString(), "numeric");
  }

  @Override
  public Sql getSum(String alias, Sql condition) {
    Sql isInvalid =
        Sql.or(
            List.of(
                mayOmitValue() ? matchNull(alias) : Sql.FALSE,
                fitsDeclaredRange() ? Sql.FALSE : matchOutOfRange(alias),
                matchInexactValue(alias)));
    // One NaN makes the sum NaN, which is cheaper than counting the values.
    Sql value =
        isInvalid.equals(Sql.FALSE)
            ? Sql.of("{}", getValue(alias))
            : Sql.of("CASE WHEN {} THEN 'NaN'::numeric ELSE {} END", isInvalid, getValue(alias));
    return Sql.of(
        "{}::numeric * {}", Sql.of("sum({})", value).filterRows(condition), factor.toPlainString());
  }

  /**
   * Returns whether the precision of a numeric column excludes all but NaN from being too large.
   */
  private boolean fitsDeclaredRange() {
    return column.hasType("numeric")
        && column.modifier() >= 0
        && BigDecimal.TEN
                .pow(column.getPrecision())
                .subtract(BigDecimal.ONE)
                .scaleByPowerOfTen(-column.getScale())
                .multiply(factor.abs())
                .compareTo(BigDecimal.valueOf(getMaxStoredValue()))
            <= 0;
  }

  private long getMaxStoredValue() {
    DataType type = mapping.getField().type();
    return switch (type.kind()) {
      case INTEGER -> Integer.MAX_VALUE;
      case DECIMAL -> LongMath.pow(10, type.precision()) - 1;
      default -> Long.MAX_VALUE;
    };
  }

  /** PostgreSQL orders NaN above all numbers. */
  @Override
  public Sql matchOutOfRange(String alias) {
    DataType type = mapping.getField().type();
    long max = getMaxStoredValue();
    BigDecimal lower =
        mapping.toExternalBound(type.precision() > 0 ? -max : -max - 1, RoundingMode.CEILING);
    BigDecimal upper = mapping.toExternalBound(max, RoundingMode.FLOOR);
    long columnMax =
        column.hasType("int2")
            ? Short.MAX_VALUE
            : column.hasType("int4") ? Integer.MAX_VALUE : Long.MAX_VALUE;
    if (isInteger
        && lower.compareTo(BigDecimal.valueOf(-columnMax - 1)) <= 0
        && upper.compareTo(BigDecimal.valueOf(columnMax)) >= 0) {
      return Sql.FALSE;
    }
    return Sql.of(
        "{} < {} OR {} > {}",
        getValue(alias),
        Objects.requireNonNull(bindBound(lower, RoundingMode.CEILING)),
        getValue(alias),
        Objects.requireNonNull(bindBound(upper, RoundingMode.FLOOR)));
  }

  @Override
  public Sql matchUnorderedValue(String alias) {
    return isInteger ? Sql.FALSE : Sql.of("{} = 'NaN'", getReference(alias));
  }

  @Override
  public Sql matchInexactValue(String alias) {
    boolean hasScale = isInteger || (!isFloat && column.modifier() >= 0);
    return hasScale
            && factor
                    .scaleByPowerOfTen(isInteger ? 0 : -column.getScale())
                    .stripTrailingZeros()
                    .scale()
                <= 0
        ? Sql.FALSE
        : Sql.of("mod({}::numeric * {}, 1) <> 0", getValue(alias), factor.toPlainString());
  }

  @Override
  @Nullable Object readExternalValue(ResultSet row, int index) throws SQLException {
    // The driver returns NaN and the infinities of a numeric column as a Double.
    return row.getObject(index);
  }

  @Override
  public @Nullable Object readValue(ResultSet row, int index) throws SQLException {
    if (holdsStoredValues) {
      long value = row.getLong(index);
      if (!row.wasNull() && ValueParser.isInRange(mapping.getField().type(), value)) {
        return value;
      }
    }
    return super.readValue(row, index);
  }
}

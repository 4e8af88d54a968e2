package io.docfed.model.expression;

import io.docfed.model.DocfedException;
import io.docfed.model.SqlState;
import io.docfed.model.schema.DataType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDateTime;

/** Arithmetic on numbers and intervals, with PostgreSQL's result scales and overflow checks. */
final class Arithmetic {
  /** The most digits of a DECIMAL value on either side of its point. */
  static final int MAX_DIGITS = 1000;

  static final int MIN_SIGNIFICANT_DIGITS = 16;
  private static final int DIGITS_PER_GROUP = 4;

  private Arithmetic() {}

  static Object apply(ScalarFunction operator, Object left, Object right, DataType type) {
    if ((operator == ScalarFunction.DIVIDE || operator == ScalarFunction.MODULO)
        && SqlValues.compare(right, 0L) == 0) {
      throw SqlValues.createDataError(SqlState.DIVISION_BY_ZERO, "division by zero");
    }
    if (type.kind() == DataType.Kind.DECIMAL) {
      return checkDigits(applyToDecimals(operator, toDecimal(left), toDecimal(right)));
    }
    try {
      return switch (type.kind()) {
        case REAL, DOUBLE ->
            FloatingPoint.apply(
                operator, ((Number) left).doubleValue(), ((Number) right).doubleValue(), type);
        case INTERVAL -> applyToIntervals(operator, left, right);
        default -> checkRange(applyToIntegers(operator, (Long) left, (Long) right), type);
      };
    } catch (ArithmeticException _) {
      throw createRangeError(type);
    }
  }

  static Object negate(Object value, DataType type) {
    return type.isFloatingPoint()
        ? FloatingPoint.convert(-((Number) value).doubleValue(), type)
        : apply(
            ScalarFunction.SUBTRACT,
            value instanceof Interval ? Interval.ZERO : (Object) 0L,
            value,
            type);
  }

  static BigDecimal toDecimal(Object number) {
    return number instanceof BigDecimal exact
        ? exact
        : number instanceof Long integer
            ? BigDecimal.valueOf(integer)
            : FloatingPoint.toDecimal((Number) number);
  }

  static BigDecimal round(Object number, long scale, RoundingMode mode) {
    return checkDigits(
        toDecimal(number).setScale(Math.clamp(scale, -MAX_DIGITS, MAX_DIGITS), mode));
  }

  /** Converts a number to a numeric type, rounding exact ties away from zero. */
  static Object convert(Object number, DataType type) {
    if (type.isFloatingPoint()) {
      return FloatingPoint.convert((Number) number, type);
    }
    if (type.kind() != DataType.Kind.DECIMAL && FloatingPoint.isInstance(number)) {
      double rounded = Math.rint(((Number) number).doubleValue());
      if (!(rounded >= -0x1p63 && rounded < 0x1p63)) {
        throw createRangeError(type);
      }
      return checkRange((long) rounded, type);
    }
    if (type.kind() != DataType.Kind.DECIMAL) {
      try {
        return checkRange(
            number instanceof Long integer
                ? integer
                : round(number, 0, RoundingMode.HALF_UP).longValueExact(),
            type);
      } catch (ArithmeticException _) {
        throw createRangeError(type);
      }
    }
    BigDecimal value = checkDigits(toDecimal(number));
    if (type.precision() == 0) {
      return value;
    }
    BigDecimal rounded = value.setScale(type.scale(), RoundingMode.HALF_UP);
    if (rounded.precision() > type.precision()) {
      throw createRangeError(type);
    }
    return rounded;
  }

  /** Returns the value with a scale that is not negative, or throws if it has too many digits. */
  static BigDecimal checkDigits(BigDecimal value) {
    if (value.scale() > MAX_DIGITS || (long) value.precision() - value.scale() > MAX_DIGITS) {
      throw SqlValues.createDataError(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "a DECIMAL value exceeds " + MAX_DIGITS + " digits before or after its point");
    }
    return value.scale() < 0 ? value.setScale(0) : value;
  }

  /** Subtracts two times, adds or subtracts two intervals, or scales an interval by a number. */
  private static Interval applyToIntervals(ScalarFunction operator, Object left, Object right) {
    if (left instanceof LocalDateTime end) {
      return Interval.between((LocalDateTime) right, end);
    }
    if (right instanceof Interval other) {
      return ((Interval) left).plus(operator == ScalarFunction.ADD ? other : other.negate());
    }
    double factor = ((Number) right).doubleValue();
    return ((Interval) left)
        .scale(value -> operator == ScalarFunction.MULTIPLY ? value * factor : value / factor);
  }

  private static long applyToIntegers(ScalarFunction operator, long left, long right) {
    return switch (operator) {
      case ADD -> Math.addExact(left, right);
      case SUBTRACT -> Math.subtractExact(left, right);
      case MULTIPLY -> Math.multiplyExact(left, right);
      case DIVIDE -> Math.divideExact(left, right);
      case MODULO -> left % right;
      default -> throw new IllegalArgumentException(operator + " is not an arithmetic operator");
    };
  }

  private static BigDecimal applyToDecimals(
      ScalarFunction operator, BigDecimal left, BigDecimal right) {
    return switch (operator) {
      case ADD -> left.add(right);
      case SUBTRACT -> left.subtract(right);
      case MULTIPLY -> left.multiply(right);
      case DIVIDE -> left.divide(right, chooseQuotientScale(left, right), RoundingMode.HALF_UP);
      case MODULO -> left.remainder(right).setScale(Math.max(left.scale(), right.scale()));
      default -> throw new IllegalArgumentException(operator + " is not an arithmetic operator");
    };
  }

  /**
   * PostgreSQL gives a quotient at least 16 significant digits and at least its operands' scales.
   * It estimates the quotient's magnitude from their leading groups of four digits.
   */
  private static int chooseQuotientScale(BigDecimal dividend, BigDecimal divisor) {
    int weight = getWeight(dividend) - getWeight(divisor);
    if (getLeadingGroup(dividend) <= getLeadingGroup(divisor)) {
      weight--;
    }
    return Math.max(
        chooseScale(MIN_SIGNIFICANT_DIGITS - (long) weight * DIGITS_PER_GROUP, dividend),
        Math.min(divisor.scale(), MAX_DIGITS));
  }

  /** Returns the preferred scale of a result, raised to at least that of its operand. */
  static int chooseScale(long preferredScale, BigDecimal operand) {
    return Math.clamp(Math.max(preferredScale, operand.scale()), 0, MAX_DIGITS);
  }

  /** Returns the exponent of the leading digit in base 10,000. */
  static int getWeight(BigDecimal value) {
    return value.signum() == 0
        ? 0
        : Math.floorDiv(value.precision() - value.scale() - 1, DIGITS_PER_GROUP);
  }

  private static int getLeadingGroup(BigDecimal value) {
    return value.abs().scaleByPowerOfTen(-getWeight(value) * DIGITS_PER_GROUP).intValue();
  }

  private static long checkRange(long value, DataType type) {
    if (type.kind() == DataType.Kind.INTEGER && value != (int) value) {
      throw createRangeError(type);
    }
    return value;
  }

  static DocfedException createRangeError(DataType type) {
    return SqlValues.createDataError(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range for type " + type);
  }
}

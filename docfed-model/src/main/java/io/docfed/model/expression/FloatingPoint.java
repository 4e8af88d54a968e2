package io.docfed.model.expression;

import com.google.common.base.Ascii;
import io.docfed.model.SqlState;
import io.docfed.model.schema.DataType;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** REAL and DOUBLE values. NaN equals itself and is the largest, and an overflow is an error. */
final class FloatingPoint {
  /** The decimal digits that each type always preserves. */
  private static final int REAL_DIGITS = 6;

  private static final int DOUBLE_DIGITS = 15;

  private FloatingPoint() {}

  static boolean isInstance(Object value) {
    return value instanceof Double || value instanceof Float;
  }

  static int compare(double left, double right) {
    return left == right ? 0 : Double.compare(left, right);
  }

  static Object apply(ScalarFunction operator, double left, double right, DataType type) {
    double result =
        switch (operator) {
          case ADD -> left + right;
          case SUBTRACT -> left - right;
          case MULTIPLY -> left * right;
          case DIVIDE -> left / right;
          case POWER ->
              left == 1 || (left == -1 && Double.isInfinite(right)) ? 1 : Math.pow(left, right);
          default -> throw new IllegalArgumentException(operator + " is not defined for " + type);
        };
    boolean isFinite = Double.isFinite(left) && Double.isFinite(right);
    boolean isAdditive = operator == ScalarFunction.ADD || operator == ScalarFunction.SUBTRACT;
    return narrow(result, isFinite, isFinite && !isAdditive && left != 0 && right != 0, type);
  }

  /** Converts any number to a floating-point type. */
  static Object convert(Number number, DataType type) {
    boolean isFinite = !isInstance(number) || Double.isFinite(number.doubleValue());
    return narrow(
        type.equals(DataType.REAL) ? number.floatValue() : number.doubleValue(),
        isFinite,
        SqlValues.compare(number, 0L) != 0,
        type);
  }

  /** Rounds to the digits that the value's type preserves, as a cast to DECIMAL does. */
  static BigDecimal toDecimal(Number number) {
    if (!Double.isFinite(number.doubleValue())) {
      throw SqlValues.createDataError(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "cannot convert " + number + " to an exact number");
    }
    return new BigDecimal(number.doubleValue())
        .round(new MathContext(getDigitCount(number), RoundingMode.HALF_EVEN))
        .stripTrailingZeros();
  }

  /** Returns NaN or an infinity for its name, or else null. */
  static @Nullable Double parseNonFinite(String text) {
    return switch (Ascii.toLowerCase(text)) {
      case "nan" -> Double.NaN;
      case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
      case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
      default -> null;
    };
  }

  /** Returns the shortest text that reads back as the same value. */
  static String format(Number number) {
    double value = number.doubleValue();
    if (!Double.isFinite(value) || value == 0) {
      return number.toString().replace(".0", "");
    }
    BigDecimal digits = findShortestDecimal(number).stripTrailingZeros();
    int exponent = digits.precision() - digits.scale() - 1;
    return exponent >= -4 && exponent < getDigitCount(number)
        ? digits.toPlainString()
        : String.format(
            Locale.ROOT, "%se%+03d", digits.scaleByPowerOfTen(-exponent).toPlainString(), exponent);
  }

  /**
   * Unlike Java, PostgreSQL never writes the midpoint of two adjacent values, which can be shortest
   * only if it is an integer. It also writes a subnormal value with a single digit if that
   * suffices.
   */
  private static BigDecimal findShortestDecimal(Number number) {
    boolean isReal = number instanceof Float;
    double value = number.doubleValue();
    double magnitude = Math.abs(value);
    double outerGap = isReal ? Math.ulp((float) value) : Math.ulp(value);
    if (outerGap < 2 && magnitude >= (isReal ? Float.MIN_NORMAL : Double.MIN_NORMAL)) {
      return new BigDecimal(number.toString());
    }
    double innerGap =
        magnitude - (isReal ? Math.nextDown((float) magnitude) : Math.nextDown(magnitude));
    BigDecimal exact = new BigDecimal(value);
    BigDecimal lowerBound = exact.abs().subtract(new BigDecimal(innerGap).divide(BigDecimal.TWO));
    BigDecimal upperBound = exact.abs().add(new BigDecimal(outerGap).divide(BigDecimal.TWO));
    int javaPrecision = new BigDecimal(number.toString()).stripTrailingZeros().precision();
    for (int precision = Math.max(1, javaPrecision - 1); ; precision++) {
      // At a power of two, the nearest decimal can be out of bounds while the next larger is not.
      for (RoundingMode mode : List.of(RoundingMode.HALF_EVEN, RoundingMode.UP)) {
        BigDecimal rounded = exact.round(new MathContext(precision, mode));
        if (rounded.abs().compareTo(lowerBound) > 0 && rounded.abs().compareTo(upperBound) < 0) {
          return rounded;
        }
      }
    }
  }

  private static int getDigitCount(Number number) {
    return number instanceof Float ? REAL_DIGITS : DOUBLE_DIGITS;
  }

  /** Throws if a result that should be finite, or should not be zero, is not so in the type. */
  private static Object narrow(double exact, boolean isFinite, boolean isNonZero, DataType type) {
    Number result = type.equals(DataType.REAL) ? (Number) (float) exact : (Number) exact;
    if ((isFinite && Double.isInfinite(result.doubleValue()))
        || (isNonZero && result.doubleValue() == 0)) {
      throw Arithmetic.createRangeError(type);
    }
    return result;
  }
}

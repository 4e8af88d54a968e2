package io.docfed.model.expression;

import ch.obermuhlner.math.big.BigDecimalMath;
import io.docfed.model.SqlState;
import io.docfed.model.schema.DataType;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/** Rounding, roots and powers, with the result scales of PostgreSQL 15. */
final class MathFunctions {
  private static final int GUARD_DIGITS = 10;
  private static final int MAX_INTEGER_EXPONENT = 999_999_999;
  private static final long WORK_PER_SQUARED_DIGIT = 100;

  private MathFunctions() {}

  /** A DOUBLE is rounded to an integer, and its ties go to the even one. */
  static Object round(Object number, long scale, RoundingMode mode) {
    if (!(number instanceof Double value)) {
      return Arithmetic.round(number, scale, mode);
    }
    return switch (mode) {
      case FLOOR -> Math.floor(value);
      case CEILING -> Math.ceil(value);
      case DOWN -> value < 0 ? Math.ceil(value) : Math.floor(value);
      default -> Math.rint(value);
    };
  }

  static Object computeSquareRoot(Object number) {
    if (SqlValues.compare(number, 0L) < 0) {
      throw SqlValues.createDataError(
          SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
          "cannot take the square root of a negative number");
    }
    if (number instanceof Double value) {
      return Math.sqrt(value);
    }
    BigDecimal value = Arithmetic.toDecimal(number);
    int rootDigits = 2 * Arithmetic.getWeight(value) + 1;
    return computeSquareRoot(
        value, Arithmetic.chooseScale(Arithmetic.MIN_SIGNIFICANT_DIGITS - rootDigits, value));
  }

  static BigDecimal computeSquareRoot(BigDecimal value, int scale) {
    int integerDigits = Math.max(0, value.precision() - value.scale()) / 2 + 1;
    return value
        .sqrt(new MathContext(integerDigits + scale + GUARD_DIGITS, RoundingMode.DOWN))
        .setScale(scale, RoundingMode.HALF_UP);
  }

  static Object computePower(Object base, Object exponent, WorkMeter meter) {
    int baseSign = SqlValues.compare(base, 0L);
    if (baseSign == 0 && SqlValues.compare(exponent, 0L) < 0) {
      throw SqlValues.createDataError(
          SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
          "zero raised to a negative power is undefined");
    }
    if (baseSign < 0 && SqlValues.compare(exponent, round(exponent, 0, RoundingMode.FLOOR)) != 0) {
      throw SqlValues.createDataError(
          SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
          "a negative number raised to a fraction is not real");
    }
    return base instanceof Double value
        ? FloatingPoint.apply(ScalarFunction.POWER, value, (Double) exponent, DataType.DOUBLE)
        : computePower(Arithmetic.toDecimal(base), Arithmetic.toDecimal(exponent), meter);
  }

  private static BigDecimal computePower(BigDecimal base, BigDecimal exponent, WorkMeter meter) {
    int minDigits = Arithmetic.MIN_SIGNIFICANT_DIGITS;
    if (base.signum() == 0) {
      return (exponent.signum() == 0 ? BigDecimal.ONE : base).setScale(minDigits);
    }
    double weight = estimateLogarithm(base.abs()) * exponent.doubleValue();
    if (!(weight <= Arithmetic.MAX_DIGITS)
        || exponent.abs().compareTo(BigDecimal.valueOf(MAX_INTEGER_EXPONENT)) > 0) {
      throw Arithmetic.createRangeError(DataType.NUMERIC);
    }
    boolean isInteger = exponent.stripTrailingZeros().scale() <= 0;
    int scale =
        isInteger
            ? Arithmetic.chooseScale(minDigits, base)
            : Math.max(Arithmetic.chooseScale(minDigits - (long) weight, base), exponent.scale());
    if (weight < -scale - 2) {
      return BigDecimal.ZERO.setScale(scale);
    }
    int digitCount = (int) weight + scale + 2 * GUARD_DIGITS;
    meter.addWork(WORK_PER_SQUARED_DIGIT * digitCount * digitCount);
    MathContext precision = new MathContext(digitCount);
    BigDecimal result =
        isInteger
            ? base.pow(exponent.intValueExact(), precision)
            : BigDecimalMath.pow(base, exponent, precision);
    return Arithmetic.checkDigits(result.setScale(scale, RoundingMode.HALF_UP));
  }

  static Object computeLogarithm(Object number, WorkMeter meter) {
    if (SqlValues.compare(number, 0L) <= 0) {
      throw SqlValues.createDataError(
          SqlState.INVALID_ARGUMENT_FOR_LOGARITHM,
          "cannot take the logarithm of " + SqlValues.format(number) + ", which is not positive");
    }
    if (number instanceof Double value) {
      return Math.log(value);
    }
    BigDecimal value = Arithmetic.toDecimal(number);
    BigDecimal excess = value.subtract(BigDecimal.ONE).abs();
    // Near 1, the logarithm is about the distance from it.
    int weight =
        excess.signum() == 0
            ? 0
            : excess.scaleByPowerOfTen(1).compareTo(BigDecimal.ONE) <= 0
                ? excess.precision() - excess.scale() - 1
                : (int) Math.log10(Math.abs(estimateLogarithm(value) * Math.log(10)));
    int scale = Arithmetic.chooseScale(Arithmetic.MIN_SIGNIFICANT_DIGITS - weight, value);
    int digitCount = scale + 2 * GUARD_DIGITS;
    meter.addWork(WORK_PER_SQUARED_DIGIT * digitCount * digitCount);
    return BigDecimalMath.log(value, new MathContext(digitCount))
        .setScale(scale, RoundingMode.HALF_UP);
  }

  /**
   * Returns the number of the value's bucket: 0 before the start, and bucketCount + 1 from the end.
   */
  static Long findBucket(Object value, Object start, Object end, long bucketCount) {
    int direction = Integer.signum(SqlValues.compare(end, start));
    boolean isDefined =
        !(value instanceof Double number)
            || (!number.isNaN()
                && Double.isFinite((Double) start)
                && Double.isFinite((Double) end));
    if (bucketCount <= 0 || direction == 0 || !isDefined) {
      throw SqlValues.createDataError(
          SqlState.INVALID_ARGUMENT_FOR_WIDTH_BUCKET,
          "width_bucket needs a number, two different finite bounds, and a positive count");
    }
    if (direction * Integer.signum(SqlValues.compare(value, start)) < 0) {
      return 0L;
    }
    if (direction * Integer.signum(SqlValues.compare(value, end)) >= 0) {
      return (Long) Arithmetic.convert(bucketCount + 1, DataType.INTEGER);
    }
    if (value instanceof Double number) {
      return findDoubleBucket(number, (Double) start, (Double) end, bucketCount);
    }
    BigDecimal origin = Arithmetic.toDecimal(start);
    return 1
        + Arithmetic.toDecimal(value)
            .subtract(origin)
            .multiply(BigDecimal.valueOf(bucketCount))
            .divide(Arithmetic.toDecimal(end).subtract(origin), 0, RoundingMode.FLOOR)
            .longValueExact();
  }

  /** The value lies between the bounds. Rounding must not move it beyond the last bucket. */
  private static long findDoubleBucket(double value, double start, double end, long bucketCount) {
    double scaledOffset = (double) bucketCount * (value - start);
    double bucketIndex =
        Double.isFinite(scaledOffset) && Double.isFinite(end - start)
            ? scaledOffset / (end - start)
            : (double) bucketCount * ((value / 2 - start / 2) / (end / 2 - start / 2));
    return Math.min((long) (bucketIndex + 1), bucketCount);
  }

  /** Returns the decimal logarithm of a positive number, which may be beyond a double's range. */
  private static double estimateLogarithm(BigDecimal value) {
    int exponent = value.precision() - value.scale() - 1;
    return exponent + Math.log10(value.scaleByPowerOfTen(-exponent).doubleValue());
  }
}

package io.docfed.model.value;

/**
 * The stored values of DOUBLE fields: consecutive longs in PostgreSQL's order, so that ranges,
 * indexes and zone maps need no other code than for integers. NaN is the largest. Unlike in SQL, -0
 * and 0 are two values.
 */
public final class StoredDoubles {
  public static final long NEGATIVE_ZERO = -1;
  public static final long POSITIVE_ZERO = 0;
  public static final long NAN = Double.doubleToLongBits(Double.POSITIVE_INFINITY) + 1;

  /** The stored value of -Infinity. */
  public static final long MIN_VALUE = -NAN;

  private StoredDoubles() {}

  public static long encode(double value) {
    return Double.isNaN(value) ? NAN : invertIfNegative(Double.doubleToLongBits(value));
  }

  /** A long beyond the stored values gives the nearest of them. */
  public static double decode(long storedValue) {
    return storedValue >= NAN
        ? Double.NaN
        : Double.longBitsToDouble(invertIfNegative(Math.max(storedValue, MIN_VALUE)));
  }

  /** Returns the smallest stored value that equals the value in SQL. */
  public static long encodeFirstEqual(double value) {
    return value == 0 ? NEGATIVE_ZERO : encode(value);
  }

  /** Returns the largest stored value that equals the value in SQL. */
  public static long encodeLastEqual(double value) {
    return value == 0 ? POSITIVE_ZERO : encode(value);
  }

  private static long invertIfNegative(long bits) {
    return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
  }
}

package io.docfed.model.expression;

import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.function.DoubleUnaryOperator;

/**
 * An INTERVAL value. Months and days are separate, because their lengths depend on the date. In
 * comparisons and fractions, a month has 30 days and a day has 24 hours. Operations throw
 * ArithmeticException if a component overflows.
 */
public record Interval(int months, int days, long microseconds) implements Comparable<Interval> {
  static final Interval ZERO = new Interval(0, 0, 0);
  static final long MICROS_PER_MINUTE = 60_000_000L;
  static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;
  static final long MICROS_PER_DAY = 24 * MICROS_PER_HOUR;
  static final int DAYS_PER_MONTH = 30;
  private static final int SECONDS_PER_DAY = 86_400;

  /** Returns end minus start, as whole days and a remainder. */
  static Interval between(LocalDateTime start, LocalDateTime end) {
    long total = ChronoUnit.MICROS.between(start, end);
    return new Interval(0, (int) (total / MICROS_PER_DAY), total % MICROS_PER_DAY);
  }

  Interval plus(Interval other) {
    return new Interval(
        Math.addExact(months, other.months),
        Math.addExact(days, other.days),
        Math.addExact(microseconds, other.microseconds));
  }

  Interval negate() {
    return new Interval(
        Math.negateExact(months), Math.negateExact(days), Math.negateExact(microseconds));
  }

  /** Multiplies or divides each component, and carries fractions to the smaller components. */
  Interval scale(DoubleUnaryOperator scaling) {
    double exactMonths = scaling.applyAsDouble(months);
    double exactDays = scaling.applyAsDouble(days);
    double carriedDays = roundToMicros(exactMonths % 1 * DAYS_PER_MONTH);
    double carriedSeconds = roundToMicros((exactDays % 1 + carriedDays % 1) * SECONDS_PER_DAY);
    double time =
        scaling.applyAsDouble((double) microseconds) + carriedSeconds % SECONDS_PER_DAY * 1e6;
    return new Interval(
        Math.toIntExact(truncate(exactMonths)),
        Math.toIntExact(
            truncate(exactDays)
                + truncate(carriedDays)
                + truncate(carriedSeconds / SECONDS_PER_DAY)),
        truncate(Math.rint(time)));
  }

  /** Returns the length in microseconds by which intervals compare. */
  BigDecimal getSpan() {
    return BigDecimal.valueOf((long) months * DAYS_PER_MONTH + days)
        .multiply(BigDecimal.valueOf(MICROS_PER_DAY))
        .add(BigDecimal.valueOf(microseconds));
  }

  /** Returns the length in seconds, with 365.25 days for each whole year. */
  BigDecimal getEpochSeconds() {
    long quarterDays = 1461L * (months / 12) + 4L * DAYS_PER_MONTH * (months % 12) + 4L * days;
    return BigDecimal.valueOf(quarterDays * (SECONDS_PER_DAY / 4))
        .add(BigDecimal.valueOf(microseconds, 6));
  }

  @Override
  public int compareTo(Interval other) {
    return getSpan().compareTo(other.getSpan());
  }

  @Override
  public String toString() {
    return IntervalText.format(this);
  }

  private static double roundToMicros(double value) {
    return Math.rint(value * 1e6) / 1e6;
  }

  private static long truncate(double value) {
    if (!(Math.abs(value) < 0x1p63)) {
      throw new ArithmeticException("interval component out of range: " + value);
    }
    return (long) value;
  }
}

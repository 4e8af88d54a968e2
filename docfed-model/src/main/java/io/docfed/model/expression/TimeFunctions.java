package io.docfed.model.expression;

import io.docfed.model.DocfedException;
import io.docfed.model.SqlState;
import io.docfed.model.schema.DataType;
import io.docfed.model.value.TimestampText;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Functions of DATE and TIMESTAMP values, in UTC and for the years 1 to 9999. */
final class TimeFunctions {
  private static final int MAX_YEAR = 9999;
  private static final double MAX_EPOCH_SECONDS = 1e12;

  private TimeFunctions() {}

  /**
   * Parses ISO 8601 text as a DATE or TIMESTAMP. An offset converts a TIMESTAMP to UTC, and a DATE
   * ignores the time of day. Returns null for text of another form.
   */
  static @Nullable Object parse(String text, DataType type) {
    try {
      TimestampText parsed = TimestampText.parse(text);
      if (parsed == null) {
        return null;
      }
      return type.kind() == DataType.Kind.DATE
          ? parsed.localTime().toLocalDate()
          : checkYear(parsed.toUtc());
    } catch (DateTimeException _) {
      throw SqlValues.createInputError(SqlState.DATETIME_FIELD_OVERFLOW, text, type);
    }
  }

  static LocalDateTime fromEpochSeconds(double seconds) {
    if (!(Math.abs(seconds) < MAX_EPOCH_SECONDS)) {
      throw createYearError();
    }
    // PostgreSQL rounds relative to 2000, which decides the last digit.
    LocalDateTime origin = LocalDate.of(2000, 1, 1).atStartOfDay();
    double microseconds =
        Math.rint((seconds - (double) origin.toEpochSecond(ZoneOffset.UTC)) * 1e6);
    return checkYear(origin.plus((long) microseconds, ChronoUnit.MICROS));
  }

  /** Adds days to a date, subtracts days from it, or subtracts two dates. */
  static Object applyToDate(ScalarFunction operator, Object left, Object right) {
    if (!(left instanceof LocalDate date)) {
      return applyToDate(operator, right, left);
    }
    if (right instanceof LocalDate other) {
      return date.toEpochDay() - other.toEpochDay();
    }
    long dayCount = operator == ScalarFunction.ADD ? (Long) right : -(Long) right;
    return checkYear(date.plusDays(dayCount).atStartOfDay()).toLocalDate();
  }

  static LocalDate makeDate(long year, long month, long day) {
    try {
      return checkYear(LocalDate.of((int) year, (int) month, (int) day).atStartOfDay())
          .toLocalDate();
    } catch (DateTimeException _) {
      throw SqlValues.createInputError(
          SqlState.DATETIME_FIELD_OVERFLOW, year + "-" + month + "-" + day, DataType.DATE);
    }
  }

  /** A borrowed month has the length of the earlier time's. */
  static Interval computeAge(LocalDateTime end, LocalDateTime start) {
    if (end.isBefore(start)) {
      return computeAge(start, end).negate();
    }
    long microseconds = ChronoUnit.MICROS.between(start.toLocalTime(), end.toLocalTime());
    int days = end.getDayOfMonth() - start.getDayOfMonth() - (microseconds < 0 ? 1 : 0);
    int months =
        12 * (end.getYear() - start.getYear())
            + end.getMonthValue()
            - start.getMonthValue()
            - (days < 0 ? 1 : 0);
    return new Interval(
        months,
        days < 0 ? days + start.toLocalDate().lengthOfMonth() : days,
        Math.floorMod(microseconds, Interval.MICROS_PER_DAY));
  }

  static LocalDateTime addInterval(LocalDateTime time, Interval interval) {
    return checkYear(
        time.plusMonths(interval.months())
            .plusDays(interval.days())
            .plus(interval.microseconds(), ChronoUnit.MICROS));
  }

  static LocalDateTime truncate(String unit, LocalDateTime time) {
    LocalDateTime day = time.truncatedTo(ChronoUnit.DAYS);
    int year = time.getYear();
    return checkYear(
        switch (normalizeUnit(unit)) {
          case "microsecond" -> time;
          case "millisecond" -> time.truncatedTo(ChronoUnit.MILLIS);
          case "second" -> time.truncatedTo(ChronoUnit.SECONDS);
          case "minute" -> time.truncatedTo(ChronoUnit.MINUTES);
          case "hour" -> time.truncatedTo(ChronoUnit.HOURS);
          case "day" -> day;
          case "week" -> day.with(DayOfWeek.MONDAY);
          case "month" -> day.withDayOfMonth(1);
          case "quarter" -> day.with(IsoFields.DAY_OF_QUARTER, 1);
          case "year" -> day.withDayOfYear(1);
          case "decade" -> day.withDayOfYear(1).minusYears(year % 10);
          case "century" -> day.withDayOfYear(1).minusYears((year - 1) % 100);
          case "millennium" -> day.withDayOfYear(1).minusYears((year - 1) % 1000);
          default -> throw createUnitError("date_trunc", unit);
        });
  }

  static BigDecimal extract(String unit, LocalDateTime time) {
    BigDecimal fraction = BigDecimal.valueOf(time.getNano() / 1000, 6);
    return switch (normalizeUnit(unit)) {
      case "epoch" -> BigDecimal.valueOf(time.toEpochSecond(ZoneOffset.UTC)).add(fraction);
      case "second" -> BigDecimal.valueOf(time.getSecond()).add(fraction);
      case "minute" -> BigDecimal.valueOf(time.getMinute());
      case "hour" -> BigDecimal.valueOf(time.getHour());
      case "day" -> BigDecimal.valueOf(time.getDayOfMonth());
      case "dow" -> BigDecimal.valueOf(time.getDayOfWeek().getValue() % 7);
      case "isodow" -> BigDecimal.valueOf(time.getDayOfWeek().getValue());
      case "doy" -> BigDecimal.valueOf(time.getDayOfYear());
      case "week" -> BigDecimal.valueOf(time.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR));
      case "month" -> BigDecimal.valueOf(time.getMonthValue());
      case "quarter" -> BigDecimal.valueOf(time.get(IsoFields.QUARTER_OF_YEAR));
      case "year" -> skipYearZero(time.getYear());
      case "isoyear" -> skipYearZero(time.get(IsoFields.WEEK_BASED_YEAR));
      default -> throw createUnitError("extract", unit);
    };
  }

  private static BigDecimal skipYearZero(int isoYear) {
    return BigDecimal.valueOf(isoYear < 1 ? isoYear - 1 : isoYear);
  }

  static BigDecimal extract(String unit, Interval interval) {
    long time = interval.microseconds();
    return switch (normalizeUnit(unit)) {
      case "epoch" -> interval.getEpochSeconds();
      case "second" -> BigDecimal.valueOf(time % Interval.MICROS_PER_MINUTE, 6);
      case "minute" -> BigDecimal.valueOf(time / Interval.MICROS_PER_MINUTE % 60);
      case "hour" -> BigDecimal.valueOf(time / Interval.MICROS_PER_HOUR);
      case "day" -> BigDecimal.valueOf(interval.days());
      case "month" -> BigDecimal.valueOf(interval.months() % 12);
      case "year" -> BigDecimal.valueOf(interval.months() / 12);
      default -> throw createUnitError("extract from an INTERVAL", unit);
    };
  }

  private static String normalizeUnit(String unit) {
    String name = unit.toLowerCase(Locale.ROOT);
    return name.endsWith("s") ? name.substring(0, name.length() - 1) : name;
  }

  private static DocfedException createUnitError(String function, String unit) {
    return SqlValues.createDataError(
        SqlState.INVALID_PARAMETER_VALUE,
        function + " does not support the unit " + SqlValues.quote(unit));
  }

  static LocalDateTime checkYear(LocalDateTime time) {
    if (time.getYear() < 1 || time.getYear() > MAX_YEAR) {
      throw createYearError();
    }
    return time;
  }

  private static DocfedException createYearError() {
    return SqlValues.createDataError(
        SqlState.DATETIME_FIELD_OVERFLOW, "date out of range: the year must be in 1.." + MAX_YEAR);
  }
}

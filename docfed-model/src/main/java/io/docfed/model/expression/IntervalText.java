package io.docfed.model.expression;

import static io.docfed.model.expression.Interval.DAYS_PER_MONTH;
import static io.docfed.model.expression.Interval.MICROS_PER_DAY;
import static io.docfed.model.expression.Interval.MICROS_PER_HOUR;
import static io.docfed.model.expression.Interval.MICROS_PER_MINUTE;

import com.google.common.base.Ascii;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses intervals in PostgreSQL's and ISO 8601's notation, and formats them in PostgreSQL's. */
final class IntervalText {
  private static final int MAX_LENGTH = 200;
  private static final String NUMBER = "[+-]?(?:\\d+\\.?\\d*|\\.\\d+)";

  /** A time of day, or an amount with its unit. A last amount without a unit is in seconds. */
  private static final Pattern PART =
      Pattern.compile(
          "\\G\\s*(?:(?<sign>[+-]?)(?<hours>\\d+):(?<minutes>[0-5]?\\d)"
              + "(?::(?<seconds>[0-5]?\\d(?:\\.\\d*)?))?(?![\\d.:])"
              + "|(?<amount>"
              + NUMBER
              + ")(?:\\s*(?<unit>[a-z]+)|$)),?");

  private static final List<String> ISO_UNITS = List.of("y", "mon", "w", "d", "h", "min", "s");
  private static final Pattern ISO =
      Pattern.compile(
          "p(?=.)(?:(#)y)?(?:(#)m)?(?:(#)w)?(?:(#)d)?(?:t(?:(#)h)?(?:(#)m)?(?:(#)s)?)?"
              .replace("#", NUMBER));

  private IntervalText() {}

  /** Returns null if the text is not an interval, or is out of range. */
  static @Nullable Interval parse(String text) {
    if (text.length() > MAX_LENGTH) {
      return null;
    }
    String lowerCase = Ascii.toLowerCase(text);
    try {
      Matcher iso = ISO.matcher(lowerCase);
      if (iso.matches()) {
        return parseIso(iso);
      }
      Interval result = parseParts(lowerCase.replaceAll("^@|\\s+ago$", ""));
      return result != null && lowerCase.endsWith("ago") ? result.negate() : result;
    } catch (ArithmeticException _) {
      return null;
    }
  }

  static String format(Interval interval) {
    List<String> parts = new ArrayList<>();
    int[] amounts = {interval.months() / 12, interval.months() % 12, interval.days()};
    List<String> units = List.of(" year", " mon", " day");
    // A positive component shows its sign if it follows a negative one.
    String plusSign = "";
    for (int i = 0; i < amounts.length; i++) {
      int amount = amounts[i];
      if (amount != 0) {
        parts.add((amount > 0 ? plusSign : "") + amount + units.get(i) + (amount == 1 ? "" : "s"));
        plusSign = amount < 0 ? "+" : "";
      }
    }
    long time = interval.microseconds();
    if (time != 0 || parts.isEmpty()) {
      BigDecimal seconds = BigDecimal.valueOf(Math.abs(time % MICROS_PER_MINUTE), 6);
      parts.add(
          String.format(
              Locale.ROOT,
              "%s%02d:%02d:%s%s",
              time < 0 ? "-" : plusSign,
              Math.abs(time / MICROS_PER_HOUR),
              Math.abs(time % MICROS_PER_HOUR / MICROS_PER_MINUTE),
              seconds.intValue() < 10 ? "0" : "",
              seconds.stripTrailingZeros().toPlainString()));
    }
    return String.join(" ", parts);
  }

  private static @Nullable Interval parseIso(Matcher match) {
    StringBuilder parts = new StringBuilder();
    for (int i = 0; i < ISO_UNITS.size(); i++) {
      if (match.group(i + 1) != null) {
        parts.append(' ').append(match.group(i + 1)).append(ISO_UNITS.get(i));
      }
    }
    return parseParts(parts.toString());
  }

  private static @Nullable Interval parseParts(String text) {
    Interval total = Interval.ZERO;
    Matcher part = PART.matcher(text);
    int end = 0;
    while (part.find()) {
      Interval value =
          part.group("amount") == null
              ? parseTime(part)
              : convert(new BigDecimal(part.group("amount")), part.group("unit"));
      if (value == null) {
        return null;
      }
      total = total.plus(value);
      end = part.end();
    }
    return end > 0 && end == text.length() ? total : null;
  }

  private static Interval parseTime(Matcher part) {
    String seconds = part.group("seconds");
    Interval time =
        fromMicros(new BigDecimal(part.group("hours")), MICROS_PER_HOUR)
            .plus(fromMicros(new BigDecimal(part.group("minutes")), MICROS_PER_MINUTE))
            .plus(fromMicros(new BigDecimal(seconds == null ? "0" : seconds), 1_000_000));
    return part.group("sign").equals("-") ? time.negate() : time;
  }

  private static @Nullable Interval convert(BigDecimal amount, @Nullable String unit) {
    return switch (unit) {
      case "us", "usec", "usecs", "microsecond", "microseconds" -> fromMicros(amount, 1);
      case "ms", "msec", "msecs", "millisecond", "milliseconds" -> fromMicros(amount, 1000);
      case null -> fromMicros(amount, 1_000_000);
      case "s", "sec", "secs", "second", "seconds" -> fromMicros(amount, 1_000_000);
      case "m", "min", "mins", "minute", "minutes" -> fromMicros(amount, MICROS_PER_MINUTE);
      case "h", "hr", "hrs", "hour", "hours" -> fromMicros(amount, MICROS_PER_HOUR);
      case "d", "day", "days" -> fromDays(amount, 1);
      case "w", "week", "weeks" -> fromDays(amount, 7);
      case "mon", "mons", "month", "months" ->
          new Interval(amount.toBigInteger().intValueExact(), 0, 0)
              .plus(fromDays(amount.remainder(BigDecimal.ONE), DAYS_PER_MONTH));
      case "y", "yr", "yrs", "year", "years" -> fromMonths(amount, 12);
      case "decade", "decades" -> fromMonths(amount, 120);
      case "century", "centuries" -> fromMonths(amount, 1200);
      default -> null;
    };
  }

  private static Interval fromMonths(BigDecimal amount, long monthsPerUnit) {
    return new Interval(Math.toIntExact(multiplyAndRound(amount, monthsPerUnit)), 0, 0);
  }

  private static Interval fromDays(BigDecimal amount, long daysPerUnit) {
    BigDecimal days = amount.multiply(BigDecimal.valueOf(daysPerUnit));
    return new Interval(
        0,
        days.toBigInteger().intValueExact(),
        multiplyAndRound(days.remainder(BigDecimal.ONE), MICROS_PER_DAY));
  }

  private static Interval fromMicros(BigDecimal amount, long microsPerUnit) {
    return new Interval(0, 0, multiplyAndRound(amount, microsPerUnit));
  }

  private static long multiplyAndRound(BigDecimal amount, long factor) {
    return amount
        .multiply(BigDecimal.valueOf(factor))
        .setScale(0, RoundingMode.HALF_EVEN)
        .longValueExact();
  }
}

package io.docfed.model.value;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A date with an optional time of day and UTC offset, written with the year first. Literals,
 * parameters of every protocol, amendments and imports all use this one syntax.
 *
 * @param localTime the time as written, without its fraction of a second
 * @param fraction the fraction of a second, as written
 * @param offset null if the text has none
 */
public record TimestampText(
    LocalDateTime localTime, BigDecimal fraction, @Nullable ZoneOffset offset) {
  private static final int MICROSECOND_DIGITS = 6;

  /** What programs send, possibly without the zone or the time. It is read without SYNTAX. */
  private static final String COMMON_FORM = "0000-00-00T00:00:00Z";

  private static final int DATE_LENGTH = COMMON_FORM.indexOf('T');
  private static final Pattern SYNTAX =
      Pattern.compile(
          "(?<year>\\d{4})(?:[-/.](?<month>\\d\\d?)[-/.](?<day>\\d\\d?)"
              + "|(?<compactMonth>\\d\\d)(?<compactDay>\\d\\d))(?!-)"
              + "(?:(?:T| +)(?<hour>\\d\\d?):(?<minute>\\d\\d)"
              + "(?::(?<second>\\d\\d)(?:[.,](?<fraction>\\d{1,12})0*+)?)?)?"
              + " *(?:(?<utc>Z|UTC)|(?<offset>[+-]\\d\\d(?::?\\d\\d){0,2}))?",
          Pattern.CASE_INSENSITIVE);

  /**
   * Returns null if the text has another syntax or the year 0.
   *
   * @throws java.time.DateTimeException if a field is out of range
   */
  public static @Nullable TimestampText parse(String text) {
    if (hasCommonForm(text)) {
      return parseCommonForm(text);
    }
    Matcher match = SYNTAX.matcher(text);
    if (!match.matches() || getNumber(match, "year") == 0) {
      return null;
    }
    LocalDate date =
        LocalDate.of(
            getNumber(match, "year"),
            getNumber(match, "month") + getNumber(match, "compactMonth"),
            getNumber(match, "day") + getNumber(match, "compactDay"));
    String fraction = match.group("fraction");
    String offset = match.group("utc") != null ? "Z" : match.group("offset");
    return new TimestampText(
        date.atTime(
            getNumber(match, "hour"), getNumber(match, "minute"), getNumber(match, "second")),
        fraction == null ? BigDecimal.ZERO : new BigDecimal("0." + fraction),
        offset == null ? null : ZoneOffset.of(offset));
  }

  private static boolean hasCommonForm(String text) {
    int length = text.length();
    if (length != DATE_LENGTH
        && length != COMMON_FORM.length() - 1
        && length != COMMON_FORM.length()) {
      return false;
    }
    for (int index = 0; index < length; index++) {
      char actual = text.charAt(index);
      char expected = COMMON_FORM.charAt(index);
      if (expected == '0'
          ? actual < '0' || actual > '9'
          : actual != expected && (expected != 'T' || actual != ' ')) {
        return false;
      }
    }
    return !text.startsWith("0000");
  }

  private static TimestampText parseCommonForm(String text) {
    LocalDate date =
        LocalDate.of(100 * getPair(text, 0) + getPair(text, 2), getPair(text, 5), getPair(text, 8));
    return new TimestampText(
        text.length() == DATE_LENGTH
            ? date.atStartOfDay()
            : date.atTime(getPair(text, 11), getPair(text, 14), getPair(text, 17)),
        BigDecimal.ZERO,
        text.length() == COMMON_FORM.length() ? ZoneOffset.UTC : null);
  }

  private static int getPair(String digits, int start) {
    return 10 * (digits.charAt(start) - '0') + digits.charAt(start + 1) - '0';
  }

  /** Returns whether {@link #toUtc} rounds the fraction. */
  public boolean exceedsMicroseconds() {
    return fraction.stripTrailingZeros().scale() > MICROSECOND_DIGITS;
  }

  /** Returns the time in UTC, rounded to microseconds. Text without an offset is in UTC. */
  public LocalDateTime toUtc() {
    long micros =
        fraction.setScale(MICROSECOND_DIGITS, RoundingMode.HALF_EVEN).unscaledValue().longValue();
    return localTime
        .plus(micros, ChronoUnit.MICROS)
        .minusSeconds(offset == null ? 0 : offset.getTotalSeconds());
  }

  private static int getNumber(Matcher match, String group) {
    String digits = match.group(group);
    return digits == null ? 0 : Integer.parseInt(digits);
  }
}

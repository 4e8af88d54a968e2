package io.docfed.source.mapping;

import com.google.common.base.Ascii;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A fixed-width spelling of dates, such as YYYYMMDD or DD/MM/YYYY. */
public final class DateFormat {
  private static final Pattern SYNTAX =
      Pattern.compile("(YYYY|MM|DD)[-./ ]?(YYYY|MM|DD)[-./ ]?(YYYY|MM|DD)");

  /** The parts, from the most significant one. */
  public static final List<String> PARTS = List.of("YYYY", "MM", "DD");

  private final String pattern;
  private final DateTimeFormatter formatter;

  private DateFormat(String pattern) {
    this.pattern = pattern;
    formatter =
        new DateTimeFormatterBuilder()
            .appendPattern(pattern.replace("YYYY", "uuuu").replace("DD", "dd"))
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);
  }

  /** Reads the key {@code format}, in any letter case. Returns null if it is absent. */
  static @Nullable DateFormat read(StoreOptions entry) {
    String pattern = entry.findString("format").map(Ascii::toUpperCase).orElse(null);
    if (pattern != null
        && !(SYNTAX.matcher(pattern).matches() && PARTS.stream().allMatch(pattern::contains))) {
      throw entry.createError(
          "format",
          "expected YYYY, MM and DD in any order, with at most one of - . / or a space between them");
    }
    return pattern == null ? null : new DateFormat(pattern);
  }

  public String getPattern() {
    return pattern;
  }

  /** Returns whether the texts sort like their dates. */
  public boolean preservesOrder() {
    return pattern.startsWith("YYYY") && pattern.endsWith("DD");
  }

  /** Returns a regular expression, without anchors, for the dates of the years 1 to 9999. */
  public String toRegex() {
    String year = "(?!0000)[0-9]{4}";
    String multipleOfFour = "(?:0[48]|[2468][048]|[13579][26])";
    String leapYear = "(?:[0-9]{2}" + multipleOfFour + "|" + multipleOfFour + "00)";
    return String.join(
        "|",
        formatRegex(year, "(?:0[1-9]|1[0-2])", "(?:0[1-9]|1[0-9]|2[0-8])"),
        formatRegex(year, "(?:0[13-9]|1[0-2])", "(?:29|30)"),
        formatRegex(year, "(?:0[13578]|1[02])", "31"),
        formatRegex(leapYear, "02", "29"));
  }

  private String formatRegex(String year, String month, String day) {
    return pattern
        .replace(".", "[.]")
        .replace("YYYY", year)
        .replace("MM", month)
        .replace("DD", day);
  }

  /** Throws DateTimeException for text that is no date of the years 1 to 9999. */
  LocalDate parseDate(String text) {
    LocalDate date = LocalDate.parse(text, formatter);
    if (text.length() != pattern.length() || date.getYear() < 1) {
      throw new DateTimeException("the year is not in 1..9999");
    }
    return date;
  }

  /** Returns the text of the nearest date in the years 1 to 9999. */
  public String formatDate(long epochDay) {
    return formatter.format(
        LocalDate.ofEpochDay(
            Math.clamp(
                epochDay,
                LocalDate.of(1, 1, 1).toEpochDay(),
                LocalDate.of(9999, 12, 31).toEpochDay())));
  }
}

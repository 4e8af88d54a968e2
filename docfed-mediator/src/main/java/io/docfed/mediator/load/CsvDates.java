package io.docfed.mediator.load;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.value.TimestampText;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a cell's date with the year first. The user's pattern has priority, and a built-in form
 * applies only if its order of day and month cannot contradict that pattern.
 */
public final class CsvDates {
  private static final Pattern YEAR_FIRST = Pattern.compile("\\d{4}\\D");
  private static final Pattern LITERAL = Pattern.compile("'[^']*'");
  private static final Pattern LITERAL_OR_YEAR = Pattern.compile(LITERAL + "|y");
  private static final Pattern REPEATED_FIELD = Pattern.compile("([dMHhms])(?!\\1).*\\1");
  private static final Pattern TWO_DIGIT_YEAR = Pattern.compile("(?<!u)uu(?!u)");

  /** The start of a pattern that has the date before the time. */
  private static final Pattern DATE_PART =
      Pattern.compile(
          "[^\\p{Alpha}'\\[]*+([dDMLuE]++[^\\p{Alpha}'\\[]*+)*?[dDMLu]++(?=[^dDMLu]*+$)");

  private static final CharMatcher TIME_LETTERS = CharMatcher.anyOf("aBhKkHmsSAnN");
  private static final ZonedDateTime PROBE =
      ZonedDateTime.of(2026, 11, 23, 14, 35, 47, 0, ZoneId.of("Europe/Paris"));

  /** As in {@code to_date}, the two-digit years 70 to 99 are 1970 to 1999. */
  private static final int LAST_TWO_DIGIT_YEAR = 2069;

  private static final DateTimeFormatter COMPACT = createFormatter("uuuuMMdd");
  private static final DateTimeFormatter DAY_FIRST = createFormatter("d.M.uuuu");
  private static final List<DateTimeFormatter> MONTH_NAMES =
      Stream.of("d-MMM-uuuu", "d MMM uuuu", "d MMMM uuuu", "MMM d, uuuu", "MMMM d, uuuu")
          .map(CsvDates::createFormatter)
          .toList();

  /** Reads only the forms that need no pattern. */
  public static final CsvDates UNAMBIGUOUS = new CsvDates(null, null, "dMu", false);

  private final @Nullable DateTimeFormatter userFormat;

  /** The user's pattern without its time of day, for a cell that has none. */
  private final @Nullable DateTimeFormatter userDateFormat;

  private final boolean hasTwoDigitYear;
  private final boolean acceptsYearMonthDay;
  private final List<DateTimeFormatter> builtInFormats = new ArrayList<>(MONTH_NAMES);

  /** {@code fieldOrder} has the letters d, M and u in the order of the user's pattern. */
  private CsvDates(
      @Nullable DateTimeFormatter userFormat,
      @Nullable DateTimeFormatter userDateFormat,
      String fieldOrder,
      boolean hasTwoDigitYear) {
    this.userDateFormat = userDateFormat;
    this.userFormat = userFormat;
    this.hasTwoDigitYear = hasTwoDigitYear;
    acceptsYearMonthDay = !fieldOrder.equals("udM");
    if (acceptsYearMonthDay) {
      builtInFormats.addFirst(COMPACT);
    }
    if (fieldOrder.equals("dMu")) {
      builtInFormats.addFirst(DAY_FIRST);
    }
  }

  /** Throws INVALID_REQUEST unless every field of the {@link DateTimeFormatter} pattern is used. */
  public static CsvDates fromPattern(String pattern) {
    // In strict mode y is the year of an era, which needs the era too.
    String strictPattern =
        LITERAL_OR_YEAR
            .matcher(pattern)
            .replaceAll(
                match -> match.group().equals("y") ? "u" : Matcher.quoteReplacement(match.group()));
    String letters = LITERAL.matcher(strictPattern).replaceAll(" ").replace('L', 'M');
    DateTimeFormatter format;
    TemporalAccessor parsed;
    try {
      format = createFormatter(strictPattern);
      parsed = format.parse(format.format(PROBE));
    } catch (IllegalArgumentException | DateTimeException e) {
      throw createPatternError(pattern, String.valueOf(e.getMessage()));
    }
    if (parsed.query(TemporalQueries.localDate()) == null
        || (letters.contains("D") && letters.contains("M"))) {
      throw createPatternError(pattern, "it needs a day, a month and a year");
    }
    if (TIME_LETTERS.matchesAnyOf(letters) && parsed.query(TemporalQueries.localTime()) == null) {
      throw createPatternError(pattern, "its time of day is incomplete");
    }
    if (REPEATED_FIELD.matcher(letters).find()) {
      throw createPatternError(pattern, "it has one field twice");
    }
    Matcher datePart = DATE_PART.matcher(strictPattern);
    return new CsvDates(
        format,
        datePart.lookingAt() ? createFormatter(datePart.group()) : null,
        CharMatcher.anyOf("dMu").retainFrom(letters).replaceAll("(.)\\1+", "$1"),
        TWO_DIGIT_YEAR.matcher(letters).find());
  }

  /** Returns text for {@code ValueParser}, with any time of day and offset that the cell has. */
  String normalizeDate(String name, String cell) {
    boolean isYearMonthDay = acceptsYearMonthDay && YEAR_FIRST.matcher(cell).lookingAt();
    try {
      String text =
          userFormat == null ? null : rewriteDate(name, userFormat, cell, hasTwoDigitYear);
      if (text == null && userDateFormat != null && matchesWholeCell(userDateFormat, cell)) {
        text = rewriteDate(name, userDateFormat, cell, hasTwoDigitYear);
      }
      for (int i = 0; text == null && !isYearMonthDay && i < builtInFormats.size(); i++) {
        text = rewriteDate(name, builtInFormats.get(i), cell, false);
      }
      if (text != null) {
        return text;
      }
    } catch (DateTimeException e) {
      if (!isYearMonthDay) {
        throw new DocfedException(ErrorCode.INVALID_REQUEST, name + ": " + e.getMessage());
      }
    }
    if (isYearMonthDay) {
      return cell;
    }
    String quoted = "\"" + Ascii.truncate(cell, 60, "...") + "\"";
    throw new DocfedException(
        ErrorCode.INVALID_REQUEST,
        userFormat == null
            ? "%s: cannot tell the day, month and year of %s; write it as 2026-03-01, or pass a date format such as d/M/uuuu"
                .formatted(name, quoted)
            : "%s: %s does not match the date format".formatted(name, quoted));
  }

  /** Returns the result of {@link #normalizeDate}, with the zone's offset unless it has one. */
  static String applyZone(String name, String text, ZoneId zone) {
    TimestampText parsed;
    try {
      parsed = TimestampText.parse(text);
    } catch (DateTimeException _) {
      // ValueParser reports it.
      return text;
    }
    if (parsed == null || parsed.offset() != null) {
      return text;
    }
    return DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(parsed.localTime())
        + parsed.fraction().toPlainString().substring(1)
        + getValidOffset(name, text, parsed.localTime(), zone);
  }

  private static boolean matchesWholeCell(DateTimeFormatter format, String cell) {
    ParsePosition position = new ParsePosition(0);
    return format.parseUnresolved(cell, position) != null && position.getIndex() == cell.length();
  }

  /** Returns null if the format does not match. A format without a time may match a prefix. */
  private static @Nullable String rewriteDate(
      String name, DateTimeFormatter format, String cell, boolean hasTwoDigitYear) {
    ParsePosition position = new ParsePosition(0);
    if (format.parseUnresolved(cell, position) == null) {
      return null;
    }
    String rest = cell.substring(position.getIndex());
    TemporalAccessor parsed = format.parse(cell.substring(0, position.getIndex()));
    LocalDate date = LocalDate.from(parsed);
    if (hasTwoDigitYear && date.getYear() > LAST_TWO_DIGIT_YEAR) {
      date = date.minusYears(100);
    } else if (date.getYear() < 1000 && !cell.contains(date.toString().substring(0, 4))) {
      throw new DateTimeException(
          "the year of \"" + cell + "\" has fewer than four digits; use yy for two-digit years");
    }
    LocalTime time = parsed.query(TemporalQueries.localTime());
    ZoneId zone = parsed.query(TemporalQueries.zone());
    if (time == null && zone == null) {
      return date + rest;
    }
    if (!rest.isEmpty()) {
      return null;
    }
    LocalDateTime localTime = date.atTime(time == null ? LocalTime.MIDNIGHT : time);
    if (zone == null) {
      return localTime.toString();
    }
    ZoneOffset offset = parsed.query(TemporalQueries.offset());
    return localTime
        .atOffset(offset != null ? offset : getOnlyOffset(name, cell, localTime, zone))
        .toString();
  }

  /**
   * Java parses a zone name such as IST to an arbitrary region that uses it, and gives CET a summer
   * time, so only a zone whose own id is in the cell determines the offset.
   */
  private static ZoneOffset getOnlyOffset(
      String name, String cell, LocalDateTime localTime, ZoneId zone) {
    if (zone instanceof ZoneOffset offset) {
      return offset;
    }
    if (!Ascii.toUpperCase(cell).contains(Ascii.toUpperCase(zone.getId()))
        || !(zone.getId().contains("/") || zone.getRules().isFixedOffset())) {
      throw createOffsetError(
          name, cell, "does not give the offset, because zone names are ambiguous");
    }
    return getValidOffset(name, cell, localTime, zone);
  }

  private static ZoneOffset getValidOffset(
      String name, String cell, LocalDateTime localTime, ZoneId zone) {
    List<ZoneOffset> offsets = zone.getRules().getValidOffsets(localTime);
    if (offsets.size() != 1) {
      throw createOffsetError(
          name, cell, (offsets.isEmpty() ? "does not exist in " : "occurs twice in ") + zone);
    }
    return offsets.getFirst();
  }

  private static DocfedException createOffsetError(String name, String cell, String problem) {
    return new DocfedException(
        ErrorCode.INVALID_REQUEST,
        "%s: \"%s\" %s; write an offset such as +01:00, with XXX in --date-format"
            .formatted(name, cell, problem));
  }

  private static DateTimeFormatter createFormatter(String pattern) {
    return new DateTimeFormatterBuilder()
        .parseCaseInsensitive()
        .appendPattern(pattern)
        .toFormatter(Locale.ENGLISH)
        .withResolverStyle(ResolverStyle.STRICT);
  }

  private static DocfedException createPatternError(String pattern, String problem) {
    return new DocfedException(
        ErrorCode.INVALID_REQUEST,
        "--date-format %s: %s; write d for the day, M for the month, yyyy for the year, and H:mm:ss or h:mm:ss a for the time"
            .formatted(pattern, problem));
  }
}

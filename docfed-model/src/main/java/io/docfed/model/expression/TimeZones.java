package io.docfed.model.expression;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.docfed.model.SqlState;
import io.docfed.model.schema.DataType;
import io.docfed.model.value.ValueParser;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names of time zones, and conversions between TIMESTAMPTZ values and local time. */
public final class TimeZones {
  private static final ImmutableMap<String, String> IDS_BY_UPPER_CASE =
      Maps.uniqueIndex(ZoneId.getAvailableZoneIds(), Ascii::toUpperCase);

  /** An offset in POSIX notation, where positive is west of Greenwich. */
  private static final Pattern POSIX_OFFSET =
      Pattern.compile("(?:[A-Z]{3,6})?(?<sign>[+-]?)(?<hours>\\d\\d?)(?::(?<minutes>\\d\\d))?");

  private static final ImmutableMap<String, Integer> OFFSET_HOURS_BY_ABBREVIATION =
      ImmutableMap.ofEntries(
          Map.entry("Z", 0),
          Map.entry("WET", 0),
          Map.entry("BST", 1),
          Map.entry("CET", 1),
          Map.entry("MET", 1),
          Map.entry("CEST", 2),
          Map.entry("EET", 2),
          Map.entry("EEST", 3),
          Map.entry("JST", 9),
          Map.entry("EDT", -4),
          Map.entry("EST", -5),
          Map.entry("CDT", -5),
          Map.entry("CST", -6),
          Map.entry("MDT", -6),
          Map.entry("MST", -7),
          Map.entry("PDT", -7),
          Map.entry("PST", -8),
          Map.entry("HST", -10));

  private static final DateTimeFormatter OFFSET = DateTimeFormatter.ofPattern("xxxxx", Locale.ROOT);

  private TimeZones() {}

  /**
   * Returns the zone with an IANA name, a common abbreviation or a POSIX offset such as {@code
   * GMT-02:00}, in any letter case. Throws INVALID_QUERY for any other name.
   */
  public static ZoneId parse(String name) {
    String upperCase = Ascii.toUpperCase(name);
    String id = IDS_BY_UPPER_CASE.get(upperCase);
    Integer hours = OFFSET_HOURS_BY_ABBREVIATION.get(upperCase);
    Matcher offset = POSIX_OFFSET.matcher(upperCase);
    try {
      if (id != null) {
        return ZoneId.of(id);
      } else if (hours != null) {
        return ZoneOffset.ofHours(hours);
      } else if (offset.matches()) {
        int sign = offset.group("sign").equals("-") ? 1 : -1;
        return ZoneOffset.ofHoursMinutes(
            sign * Integer.parseInt(offset.group("hours")),
            offset.group("minutes") == null ? 0 : sign * Integer.parseInt(offset.group("minutes")));
      }
    } catch (DateTimeException _) {
      // An offset beyond 18 hours is reported as an unknown zone.
    }
    throw SqlValues.createDataError(
        SqlState.INVALID_PARAMETER_VALUE,
        "the time zone " + SqlValues.quote(name) + " is not known; use a name like Europe/Berlin");
  }

  /** Returns a TIMESTAMPTZ value as text: the local time and its offset. */
  public static String format(LocalDateTime instant, ZoneId zone) {
    String offset = OFFSET.format(zone.getRules().getOffset(instant.toInstant(ZoneOffset.UTC)));
    return SqlValues.format(toLocal(instant, zone))
        + (offset.length() == 6 && offset.endsWith(":00") ? offset.substring(0, 3) : offset);
  }

  /**
   * Converts text or a local time to TIMESTAMPTZ if that is the type, and otherwise converts a
   * TIMESTAMPTZ value to the type.
   */
  public static Object cast(Object value, DataType type, ZoneId zone) {
    if (!type.equals(DataType.TIMESTAMPTZ)) {
      return type.isText()
          ? format((LocalDateTime) value, zone)
          : SqlValues.cast(toLocal((LocalDateTime) value, zone), type);
    }
    LocalDateTime time = (LocalDateTime) SqlValues.cast(value, type);
    return value instanceof String text && ValueParser.hasUtcOffset(text)
        ? time
        : toInstant(time, zone);
  }

  /** Like {@link #parse}, but CET and the like are fixed offsets, as in AT TIME ZONE. */
  static String resolveId(String name) {
    Integer hours = OFFSET_HOURS_BY_ABBREVIATION.get(Ascii.toUpperCase(name));
    return (hours == null ? parse(name) : ZoneOffset.ofHours(hours)).getId();
  }

  /**
   * Returns midnight of the date that starts at the instant, or else noon of the last date that
   * starts before it. The local time would not do where midnight is skipped or repeated.
   */
  static LocalDateTime toDateOrder(LocalDateTime instant, ZoneId zone) {
    for (LocalDate date = toLocal(instant, zone).toLocalDate().plusDays(1);
        ;
        date = date.minusDays(1)) {
      int order =
          date.atStartOfDay()
              .atZone(zone)
              .withLaterOffsetAtOverlap()
              .toInstant()
              .compareTo(instant.toInstant(ZoneOffset.UTC));
      if (order <= 0) {
        return date.atTime(order == 0 ? 0 : 12, 0);
      }
    }
  }

  /** Months and days are added in local time, and the rest as elapsed time. */
  static LocalDateTime addInterval(LocalDateTime instant, Interval interval, ZoneId zone) {
    LocalDateTime result = instant;
    if (interval.months() != 0) {
      result = addLocal(result, new Interval(interval.months(), 0, 0), zone);
    }
    if (interval.days() != 0) {
      result = addLocal(result, new Interval(0, interval.days(), 0), zone);
    }
    return TimeFunctions.addInterval(result, new Interval(0, 0, interval.microseconds()));
  }

  /** Units below a day keep the offset, so that an hour that occurs twice stays distinct. */
  static LocalDateTime truncate(String unit, LocalDateTime instant, ZoneId zone) {
    LocalDateTime local = toLocal(instant, zone);
    LocalDateTime truncated = TimeFunctions.truncate(unit, local);
    LocalDateTime noon = LocalDate.EPOCH.atTime(12, 0);
    return TimeFunctions.truncate(unit, noon).equals(noon)
        ? TimeFunctions.addInterval(instant, Interval.between(local, truncated))
        : toInstant(truncated, zone);
  }

  private static LocalDateTime addLocal(LocalDateTime instant, Interval interval, ZoneId zone) {
    return toInstant(TimeFunctions.addInterval(toLocal(instant, zone), interval), zone);
  }

  private static LocalDateTime toLocal(LocalDateTime instant, ZoneId zone) {
    return TimeFunctions.checkYear(
        LocalDateTime.ofInstant(instant.toInstant(ZoneOffset.UTC), zone));
  }

  /** As in PostgreSQL, a local time that occurs twice is the later instant. */
  private static LocalDateTime toInstant(LocalDateTime local, ZoneId zone) {
    return TimeFunctions.checkYear(
        LocalDateTime.ofInstant(
            local.atZone(zone).withLaterOffsetAtOverlap().toInstant(), ZoneOffset.UTC));
  }
}

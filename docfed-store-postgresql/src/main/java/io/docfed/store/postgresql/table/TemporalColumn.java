package io.docfed.store.postgresql.table;

import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.schema.DataType;
import io.docfed.source.mapping.FieldMapping;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A date, timestamp or timestamptz column. No conversion depends on a session's settings.
 *
 * <p>A timestamp column holds local times of the configured zone. One that occurs twice is the
 * later instant, as in PostgreSQL, so the column's order is that of the instants.
 */
final class TemporalColumn extends MappedColumn {
  private static final int MAX_FRACTION_DIGIT_COUNT = 6;
  private static final LocalDateTime BINARY_EPOCH = LocalDateTime.of(2000, 1, 1, 0, 0);
  private static final LocalDate FIRST_DATE = LocalDate.of(0, 12, 30);
  private static final LocalDate LAST_DATE = LocalDate.of(10_000, 1, 3);

  /** PostgreSQL reads these names as fixed offsets, and the tz database links them to regions. */
  private static final Map<String, String> REGIONS_BY_ABBREVIATION =
      Map.of(
          "CET",
          "Europe/Brussels",
          "MET",
          "Europe/Brussels",
          "EET",
          "Europe/Athens",
          "WET",
          "Europe/Lisbon");

  private final DataType type;
  private final ZoneId zone;
  private final long minValue;
  private final long maxValue;

  TemporalColumn(FieldMapping mapping, CatalogColumn column) {
    super(mapping, column);
    type = mapping.getField().type();
    zone = column.hasType("timestamp") ? mapping.requireTimeZone().normalized() : ZoneOffset.UTC;
    minValue = type.toStoredScale(FIRST_DATE).longValueExact();
    maxValue = type.toStoredScale(LAST_DATE).longValueExact();
  }

  /** ISO 8601 has a year 0 and a sign before the year 10000, and PostgreSQL has neither. */
  private static String formatLiteral(String isoText) {
    return isoText.startsWith("0000")
        ? "0001" + isoText.substring(4) + " BC"
        : isoText.substring(isoText.startsWith("+") ? 1 : 0);
  }

  @Override
  @Nullable String findLiteral(Object storedValue) {
    long value = (Long) storedValue;
    boolean fits =
        minValue <= value
            && value <= maxValue
            && (column.modifier() < 0
                || value % LongMath.pow(10, MAX_FRACTION_DIGIT_COUNT - column.modifier()) == 0)
            && (column.hasType("date") || findOverlap(value) == null);
    return fits ? formatBound(value) : null;
  }

  /** Returns the transition, if the instant is the earlier of two with one local time. */
  private @Nullable ZoneOffsetTransition findOverlap(long epochMicros) {
    LocalDateTime utc = toUtc(epochMicros);
    ZoneOffset offset = zone.getRules().getOffset(utc.toInstant(ZoneOffset.UTC));
    ZoneOffsetTransition transition =
        zone.getRules().getTransition(utc.plusSeconds(offset.getTotalSeconds()));
    return transition != null && offset.equals(transition.getOffsetBefore()) ? transition : null;
  }

  private LocalDateTime toUtc(long epochMicros) {
    return (LocalDateTime) Objects.requireNonNull(type.toSqlValue(epochMicros));
  }

  /** Returns the first value of the column that is not before storedValue. */
  private String formatBound(long storedValue) {
    long value = Math.clamp(storedValue, minValue, maxValue);
    if (column.hasType("date")) {
      return formatLiteral(LocalDate.ofEpochDay(value).toString());
    }
    // A timestamp without time zone ignores the literal's offset.
    LocalDateTime time = toUtc(value);
    if (!zone.equals(ZoneOffset.UTC)) {
      ZoneOffsetTransition overlap = findOverlap(value);
      time =
          overlap != null
              ? overlap.getDateTimeAfter()
              : LocalDateTime.ofInstant(time.toInstant(ZoneOffset.UTC), zone);
    }
    return formatLiteral(time.toLocalDate() + " " + time.toLocalTime() + "+00");
  }

  @Override
  public Sql matchRange(String alias, @Nullable Object start, @Nullable Object end) {
    return compareBounds(getValue(alias), ">=", bindBound(start), "<", bindBound(end));
  }

  private @Nullable Sql bindBound(@Nullable Object storedValue) {
    return storedValue == null ? null : Sql.bind(formatBound((Long) storedValue), column.sqlType());
  }

  @Override
  public Sql matchOutOfRange(String alias) {
    return Sql.of("{} OR {}", matchRange(alias, null, minValue), matchRange(alias, maxValue, null));
  }

  /**
   * Implements {@link MappedColumn#formatCanonicalValue}. The text is that of the DateStyle ISO in
   * UTC, which JSON has too, except for the separator and the offset.
   */
  static Sql formatCanonicalTime(
      CatalogColumn column, String reference, @Nullable ZoneId zone, boolean isLocal) {
    if (column.hasType("date")) {
      return Sql.of("btrim(to_json({})::text, '\"')", reference);
    }
    Sql time = Sql.of("{}", reference);
    if (column.hasType("timestamp") && !isLocal && zone != null) {
      time = convertTime(convertTime(time, zone), ZoneOffset.UTC);
    } else if (column.hasType("timestamptz")) {
      time = convertTime(time, isLocal && zone != null ? zone : ZoneOffset.UTC);
    }
    return Sql.of(
        "replace(translate(to_json({})::text, 'T\"', ' ') || '+00', ' BC+00', '+00 BC')", time);
  }

  /** Converts a local time to an instant, or an instant to a local time. */
  private static Sql convertTime(Sql time, ZoneId zone) {
    return Sql.of(
        "{} AT TIME ZONE {}",
        time,
        zone.normalized() instanceof ZoneOffset offset
            ? Sql.bind(offset.getTotalSeconds() + " seconds", "interval")
            : Sql.bind(zone.getId(), "text"));
  }

  @Override
  public Sql getCanonicalValue(String alias, @Nullable ZoneId timeZone, boolean isLocal) {
    return formatCanonicalTime(
        column, getValue(alias), timeZone == null ? zone : timeZone, isLocal);
  }

  @Override
  public boolean dependsOnZoneRules() {
    return !(zone instanceof ZoneOffset);
  }

  /** Matches a local time that a transition of the zone skips. */
  @Override
  public Sql matchInexactValue(String alias) {
    if (zone instanceof ZoneOffset) {
      return Sql.FALSE;
    }
    Sql zoneName =
        Sql.bind(REGIONS_BY_ABBREVIATION.getOrDefault(zone.getId(), zone.getId()), "text");
    return Sql.of(
        "{} AT TIME ZONE {} AT TIME ZONE {} <> {}",
        getValue(alias),
        zoneName,
        zoneName,
        getValue(alias));
  }

  /** The binary format depends on neither DateStyle nor TimeZone. */
  @Override
  public String formatResult(String value) {
    return column.typeName() + "_send(" + value + ")";
  }

  @Override
  @Nullable Object readExternalValue(ResultSet row, int index) throws SQLException {
    byte[] bytes = row.getBytes(index);
    if (bytes == null) {
      return null;
    }
    // The infinities are the extreme numbers.
    if (column.hasType("date")) {
      return checkDate(BINARY_EPOCH.toLocalDate().plusDays(Ints.fromByteArray(bytes)));
    }
    LocalDateTime time = BINARY_EPOCH.plus(Longs.fromByteArray(bytes), ChronoUnit.MICROS);
    checkDate(time.toLocalDate());
    return mapping.toInstant(time, zone);
  }

  @CanIgnoreReturnValue
  private LocalDate checkDate(LocalDate date) {
    if (date.isBefore(FIRST_DATE) || !date.isBefore(LAST_DATE)) {
      throw mapping.createValueError(date, "is infinite, or outside the years 1 to 9999");
    }
    return date;
  }
}

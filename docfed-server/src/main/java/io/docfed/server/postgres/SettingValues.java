package io.docfed.server.postgres;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.expression.TimeZones;
import io.docfed.model.schema.DataType;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The values of a session's parameters at one moment, by their defined names. It is immutable, so
 * transactions, savepoints and portals keep one without copying.
 *
 * @param sessionValues a value for every parameter
 * @param localValues those that override them until the transaction ends
 */
record SettingValues(Map<String, String> sessionValues, Map<String, String> localValues) {
  static final Pattern DURATION = Pattern.compile("(\\d{1,9}) ?(ms|s|min|h)?");
  private static final int MAX_OFFSET_HOURS = 18;
  private static final Map<String, Long> MILLIS_BY_UNIT =
      Map.of("ms", 1L, "s", 1000L, "min", 60_000L, "h", 3_600_000L);

  String getValue(String name) {
    String value = localValues.get(name);
    if (value == null && name.equals(SessionSettings.TRANSACTION_ISOLATION)) {
      return getValue(SessionSettings.DEFAULT_ISOLATION);
    }
    return value != null ? value : requireNonNull(sessionValues.get(name), name);
  }

  SettingValues withValue(String name, String value, boolean local) {
    Map<String, String> session = new HashMap<>(sessionValues);
    Map<String, String> overrides = new HashMap<>(localValues);
    overrides.remove(name);
    (local ? overrides : session).put(name, value);
    return new SettingValues(Map.copyOf(session), Map.copyOf(overrides));
  }

  SettingValues dropLocalValues() {
    return localValues.isEmpty() ? this : new SettingValues(sessionValues, Map.of());
  }

  boolean isEnabled(String name) {
    return (Boolean) SqlValues.cast(getValue(name), DataType.BOOLEAN);
  }

  String getIsolationLevel() {
    return Ascii.toLowerCase(getValue(SessionSettings.TRANSACTION_ISOLATION));
  }

  /** As in PostgreSQL, a plain number is hours east of Greenwich. Throws if the zone is unknown. */
  ZoneId getTimeZone() {
    String name = getValue(SessionSettings.TIME_ZONE);
    Double hours = Character.isLetter(name.charAt(0)) ? null : Doubles.tryParse(name);
    return hours != null && Math.abs(hours) <= MAX_OFFSET_HOURS
        ? ZoneOffset.ofTotalSeconds((int) (hours * 3600))
        : TimeZones.parse(name);
  }

  int getMaxCollectionSize() {
    return requireNonNullElse(
        Ints.tryParse(getValue(SessionSettings.MAX_COLLECTION_SIZE)), Integer.MAX_VALUE);
  }

  @Nullable Long findSnapshot() {
    return Longs.tryParse(getValue(SessionSettings.SNAPSHOT));
  }

  long getTimeoutMillis() {
    Matcher duration =
        DURATION.matcher(Ascii.toLowerCase(getValue(SessionSettings.STATEMENT_TIMEOUT)));
    long amount = duration.matches() ? Long.parseLong(duration.group(1)) : 0;
    return amount == 0
        ? Integer.MAX_VALUE
        : amount * requireNonNull(MILLIS_BY_UNIT.get(requireNonNullElse(duration.group(2), "ms")));
  }
}

package io.docfed.server.postgres;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import io.docfed.model.Suggestions;
import io.docfed.model.expression.SqlValues;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The run-time parameters of a session, as SET, RESET and SHOW see them. */
final class SessionSettings {
  static final String ALLOW_PARTIAL = "allow_partial";
  static final String USE_VIEWS = "use_views";
  static final String FRESHNESS = "freshness";
  static final String MAX_COLLECTION_SIZE = "max_collection_size";
  static final String STATEMENT_TIMEOUT = "statement_timeout";
  static final String SNAPSHOT = "snapshot";
  static final String AMENDMENT_ID = "amendment_id";
  static final String REASON = "reason";
  static final String DEFAULT_READ_ONLY = "default_transaction_read_only";
  static final String READ_ONLY = "transaction_read_only";
  static final String TIME_ZONE = "TimeZone";
  static final String DEFAULT_ISOLATION = "default_transaction_isolation";
  static final String TRANSACTION_ISOLATION = "transaction_isolation";
  private static final String BOOLEAN = "on|off|true|false|yes|no|1|0";
  private static final String ISOLATION_LEVEL = "read (un)?committed|repeatable read|serializable";

  /**
   * One parameter.
   *
   * @param accepted the values that SET accepts, in any letter case
   * @param fixed whether the value stays the default, whichever accepted value is set
   * @param reported whether its value is reported to the client
   */
  private record Definition(
      String name, String defaultValue, Pattern accepted, boolean fixed, boolean reported) {}

  private static final Map<String, Definition> DEFINITIONS =
      Maps.uniqueIndex(
          List.of(
              define(ALLOW_PARTIAL, "off", BOOLEAN, false),
              define(USE_VIEWS, "on", BOOLEAN, false),
              define(FRESHNESS, "bounded", "bounded|current", false),
              define(MAX_COLLECTION_SIZE, "unlimited", "unlimited|\\d{1,9}", false),
              define(STATEMENT_TIMEOUT, "10min", SettingValues.DURATION.pattern(), false),
              define(SNAPSHOT, "latest", "latest|\\d{1,18}", false),
              define(DEFAULT_ISOLATION, "read committed", ISOLATION_LEVEL, false),
              define(TRANSACTION_ISOLATION, "read committed", ISOLATION_LEVEL, false),
              define(AMENDMENT_ID, "", ".{0,256}", false),
              define(REASON, "", "(?s).{0,500}", false),
              define(DEFAULT_READ_ONLY, "off", BOOLEAN, true),
              define(READ_ONLY, "off", BOOLEAN, false),
              define(TIME_ZONE, "UTC", ".{1,64}", true),
              // Drivers and tools set or read the parameters below, which change no result.
              define("application_name", "", ".{0,256}", true),
              define("extra_float_digits", "1", "-?\\d{1,2}", false),
              define("client_min_messages", "notice", "\\w{1,16}", false),
              define("search_path", "public", ".{0,256}", false),
              define("bytea_output", "hex", "hex|escape", false),
              define("jit", "off", BOOLEAN, false),
              define("lock_timeout", "0", SettingValues.DURATION.pattern(), false),
              defineFixed("idle_in_transaction_session_timeout", "0", "0", false),
              // PostgreSQL ignores all but the letters and digits of an encoding's name.
              defineFixed("client_encoding", "UTF8", "'?(utf[-_]?8|unicode|sql_ascii)'?", true),
              defineFixed("IntervalStyle", "postgres", "\\w{1,16}", true),
              defineFixed("DateStyle", "ISO, MDY", "iso(, ?[dmy]{3})?", true),
              defineFixed("standard_conforming_strings", "on", "on|true", true),
              defineFixed("integer_datetimes", "on", "on", true),
              defineFixed("is_superuser", "off", "off", true),
              defineFixed("lc_collate", "C", "c", false),
              defineFixed("max_identifier_length", "63", "63", false),
              defineFixed("max_index_keys", "32", "32", false),
              defineFixed("server_encoding", "UTF8", "utf8", true),
              defineFixed("server_version", PostgresProtocol.SERVER_VERSION, "15\\.0", true),
              defineFixed("server_version_num", "150000", "150000", true)),
          definition -> Ascii.toLowerCase(definition.name()));

  private static final SettingValues DEFAULTS =
      new SettingValues(
          DEFINITIONS.values().stream()
              .collect(Collectors.toUnmodifiableMap(Definition::name, Definition::defaultValue)),
          Map.of());

  private final BiConsumer<String, String> reporter;
  private SettingValues values = DEFAULTS;
  private SettingValues initialValues = DEFAULTS;

  /** The reporter receives the name and value of each change that clients track. */
  SessionSettings(BiConsumer<String, String> reporter) {
    this.reporter = reporter;
  }

  private static Definition define(
      String name, String defaultValue, String accepted, boolean reported) {
    return new Definition(
        name, defaultValue, Pattern.compile(accepted, Pattern.CASE_INSENSITIVE), false, reported);
  }

  private static Definition defineFixed(
      String name, String value, String accepted, boolean reported) {
    return new Definition(
        name, value, Pattern.compile(accepted, Pattern.CASE_INSENSITIVE), true, reported);
  }

  /** Applies the parameters of the startup message, to which RESET returns, and reports all. */
  void initialize(Map<String, String> parameters) {
    parameters.forEach((name, value) -> values = applyValue(getDefinition(name), value, false));
    initialValues = values;
    DEFINITIONS.values().stream().filter(Definition::reported).forEach(this::report);
  }

  SettingValues getValues() {
    return values;
  }

  static List<String> listNames() {
    return DEFINITIONS.values().stream().map(Definition::name).toList();
  }

  /** Returns a parameter's name in its defined letter case. Throws if it is unknown. */
  static String resolveName(String name) {
    return getDefinition(name).name();
  }

  String getValue(String name) {
    return values.getValue(resolveName(name));
  }

  /** Sets a parameter, or resets it if the value is null. */
  void setValue(String name, @Nullable String value, boolean local) {
    Definition definition = getDefinition(name);
    restore(
        applyValue(
            definition, value != null ? value : initialValues.getValue(definition.name()), local));
  }

  /** Resets all but the isolation level of the current transaction. */
  void resetAll() {
    restore(initialValues.withValue(TRANSACTION_ISOLATION, values.getIsolationLevel(), true));
  }

  void restore(SettingValues restored) {
    SettingValues previous = values;
    values = restored;
    if (!restored.equals(previous)) {
      DEFINITIONS.values().stream()
          .filter(Definition::reported)
          .filter(
              definition ->
                  !previous
                      .getValue(definition.name())
                      .equals(restored.getValue(definition.name())))
          .forEach(this::report);
    }
  }

  private SettingValues applyValue(Definition definition, String value, boolean local) {
    if (!definition.accepted().matcher(value).matches()) {
      throw new PostgresException(
          PostgresException.INVALID_PARAMETER_VALUE,
          "invalid value for parameter \"%s\": %s; expected %s"
              .formatted(definition.name(), SqlValues.quote(value), definition.accepted()));
    }
    SettingValues changed =
        definition.fixed() ? values : values.withValue(definition.name(), value, local);
    var _ = changed.getTimeZone(); // Refuses an unknown zone.
    return changed;
  }

  private void report(Definition definition) {
    reporter.accept(definition.name(), values.getValue(definition.name()));
  }

  private static Definition getDefinition(String name) {
    Definition definition = DEFINITIONS.get(Ascii.toLowerCase(name));
    if (definition == null) {
      throw new PostgresException(
          PostgresException.UNDEFINED_OBJECT,
          "unrecognized configuration parameter "
              + SqlValues.quote(name)
              + Suggestions.suggestName(name, DEFINITIONS.keySet()));
    }
    return definition;
  }
}

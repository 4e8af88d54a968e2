package io.docfed.source.mapping;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.Suggestions;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.StoreConfig;
import io.docfed.model.schema.DataType;
import io.docfed.model.value.ValueParser;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/**
 * A mapping within a source's {@code store.options}. Every accessor throws SOURCE_ERROR with the
 * source's name and the key's path.
 */
public final class StoreOptions {
  private final Source source;
  private final String path;
  private final Map<?, ?> values;
  private final Set<?> nullKeys;

  private StoreOptions(Source source, String path, Map<?, ?> values) {
    this.source = source;
    this.path = path;
    this.values = Maps.filterValues(values, value -> value != StoreConfig.Null.VALUE);
    nullKeys = Sets.difference(values.keySet(), this.values.keySet());
  }

  public static StoreOptions of(Source source) {
    return new StoreOptions(source, "store.options", source.store().options());
  }

  static StoreOptions createEmpty(Source source) {
    return new StoreOptions(source, "store.options", Map.of());
  }

  /** Returns the keys that are set to null. Every other accessor treats them as absent. */
  public List<String> listNullKeys() {
    return nullKeys.stream().map(String::valueOf).toList();
  }

  public List<String> listKeys() {
    return values.keySet().stream().map(String::valueOf).toList();
  }

  /** Rejects any key that is not listed. */
  @CanIgnoreReturnValue
  public StoreOptions checkKeys(List<String> allowedKeys) {
    for (String key : listKeys()) {
      if (!allowedKeys.contains(key)) {
        String suggestion = Suggestions.suggestName(key, allowedKeys);
        throw createError(
            key,
            "unknown key"
                + (suggestion.isEmpty() ? "; expected one of " + allowedKeys : suggestion));
      }
    }
    return this;
  }

  public boolean isMap(String key) {
    return values.get(key) instanceof Map;
  }

  /** Returns the mapping under key, which is empty if the key is absent. */
  public StoreOptions getMap(String key) {
    return switch (values.get(key)) {
      case null -> new StoreOptions(source, path + "." + key, Map.of());
      case Map<?, ?> map -> new StoreOptions(source, path + "." + key, map);
      default -> throw createError(key, "expected a mapping of keys to values");
    };
  }

  public Optional<String> findString(String key) {
    Object value = values.get(key);
    if (value instanceof Map || value instanceof List) {
      throw createError(key, "expected a single value");
    }
    return Optional.ofNullable(value)
        .map(
            scalar ->
                scalar instanceof BigDecimal number ? number.toPlainString() : scalar.toString());
  }

  public String getString(String key) {
    return findString(key).orElseThrow(() -> createError(key, "is required"));
  }

  /** Returns an empty list if the key is absent. */
  public List<String> getStringList(String key) {
    Object value = values.get(key);
    if (value == null) {
      return List.of();
    }
    if (value instanceof List<?> list && list.stream().allMatch(String.class::isInstance)) {
      return list.stream().map(String.class::cast).toList();
    }
    throw createError(key, "expected a list of names");
  }

  /** Returns all entries, each of which must be a single value. */
  public Map<String, String> toStringMap() {
    return Maps.toMap(listKeys(), this::getString);
  }

  /** Returns the stored value that the scalar under key spells. */
  public Optional<Object> findValue(String key, DataType type) {
    Optional<String> text = findString(key);
    if (type.equals(DataType.TIMESTAMP)
        && text.isPresent()
        && !ValueParser.hasUtcOffset(text.get())) {
      throw createError(key, "a TIMESTAMP needs a UTC offset, as in 2026-03-01T08:30:00Z");
    }
    try {
      return text.map(value -> ValueParser.parse("invalid value", type, value));
    } catch (DocfedException e) {
      throw createError(key, e.getMessage());
    }
  }

  /** Returns {@code time_zone}, the zone of the stored timestamps that have no UTC offset. */
  public Optional<ZoneId> findTimeZone() {
    try {
      return findString("time_zone").map(ZoneId::of);
    } catch (DateTimeException e) {
      throw createError(
          "time_zone", getString("time_zone") + " is not a time zone such as Europe/Paris");
    }
  }

  public boolean getBoolean(String key, boolean defaultValue) {
    return findValue(key, DataType.BOOLEAN).map(value -> (Long) value != 0).orElse(defaultValue);
  }

  public int getInt(String key, int defaultValue, int min, int max) {
    long value = findValue(key, DataType.BIGINT).map(Long.class::cast).orElse((long) defaultValue);
    if (value < min || value > max) {
      throw createError(key, value + " is not in " + min + ".." + max);
    }
    return (int) value;
  }

  /**
   * Reads a secret from the file that {@code NAME_file} names, or from the environment variable
   * that {@code NAME_env} names. The federation file is copied to every node, so it holds none.
   */
  public Optional<String> findSecret(String name) {
    if (values.containsKey(name)) {
      throw createError(
          name,
          "a secret does not belong in this file; use %s_file or %s_env".formatted(name, name));
    }
    Optional<String> file = findString(name + "_file");
    if (file.isPresent()) {
      try {
        return Optional.of(readSecretFile(Path.of(file.get())));
      } catch (IOException e) {
        throw createError(name + "_file", "cannot read the file: " + e);
      }
    }
    return findString(name + "_env")
        .map(
            variable ->
                Optional.ofNullable(System.getenv(variable))
                    .orElseThrow(
                        () ->
                            createError(
                                name + "_env", "the variable " + variable + " is not set")));
  }

  /**
   * Like {@link #findSecret}, but each call of the supplier reads the secret again, so that it can
   * be rotated. While its file is unreadable, the supplier returns the last value.
   */
  public Optional<Supplier<String>> findSecretSupplier(String name) {
    return findSecret(name)
        .map(
            initialValue -> {
              AtomicReference<String> lastValue = new AtomicReference<>(initialValue);
              return () -> {
                try {
                  String value = findSecret(name).orElseThrow();
                  lastValue.set(value);
                  return value;
                } catch (DocfedException _) {
                  return requireNonNull(lastValue.get());
                }
              };
            });
  }

  /** Returns the file's first line. */
  public static String readSecretFile(Path file) throws IOException {
    return Files.readString(file).lines().findFirst().orElse("");
  }

  public DocfedException createError(String key, String problem) {
    return new DocfedException(
        ErrorCode.SOURCE_ERROR, "source %s: %s.%s: %s".formatted(source, path, key, problem));
  }
}

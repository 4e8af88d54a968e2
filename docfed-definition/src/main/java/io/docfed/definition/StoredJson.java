package io.docfed.definition;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The JSON encoding of the records that describe a cluster. */
public final class StoredJson {
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
          .build();

  private StoredJson() {}

  public static byte[] encode(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Refuses an unknown key, which a later release writes only after every node has upgraded. */
  public static <T> T decode(byte[] encoded, Class<T> type) {
    try {
      return MAPPER.readValue(encoded, type);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "a stored " + type.getSimpleName() + " has an unknown format", e);
    }
  }
}

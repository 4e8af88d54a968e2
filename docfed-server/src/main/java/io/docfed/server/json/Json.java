package io.docfed.server.json;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;

/** The server's JSON mapper: exact numbers, snake_case names, no duplicate keys. */
public final class Json {
  public static final int MAX_NESTING_DEPTH = 32;

  public static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNestingDepth(MAX_NESTING_DEPTH).build())
                  .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                  // The default pool is thread-local, and each request has a new thread.
                  .recyclerPool(
                      JsonRecyclerPools.newBoundedPool(
                          4 * Runtime.getRuntime().availableProcessors()))
                  .build())
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .addModule(new SimpleModule().addSerializer(Instant.class, ToStringSerializer.instance))
          .build();

  private Json() {}

  /** Parses a request body. Throws INVALID_REQUEST with the position of a syntax error. */
  public static JsonNode parse(byte[] body) {
    try {
      return MAPPER.readTree(body);
    } catch (StreamConstraintsException e) {
      throw new DocfedException(
          ErrorCode.LIMIT_EXCEEDED,
          "the JSON body is nested deeper than %d levels, or has an overlong number, name or string"
              .formatted(MAX_NESTING_DEPTH));
    } catch (JsonProcessingException e) {
      JsonLocation location = requireNonNullElse(e.getLocation(), JsonLocation.NA);
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST,
          "invalid JSON at line %d, column %d: %s"
              .formatted(location.getLineNr(), location.getColumnNr(), e.getOriginalMessage()));
    } catch (IOException | NumberFormatException e) {
      throw new DocfedException(ErrorCode.INVALID_REQUEST, "invalid JSON: " + e.getMessage());
    }
  }

  public static byte[] encode(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static ObjectNode createObject() {
    return MAPPER.createObjectNode();
  }
}

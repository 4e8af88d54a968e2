package io.docfed.model.json;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.docfed.model.schema.DataType;

/** The JSON settings for input from clients. */
public final class JsonInput {
  /** Keeps decimals exact, and rejects duplicate keys and trailing content. */
  public static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  private JsonInput() {}

  /** Returns whether the token can spell a value of a type that is neither JSON nor an array. */
  public static boolean isScalarOf(DataType type, JsonToken token) {
    return token == JsonToken.VALUE_STRING
        || (token.isNumeric() && type.isNumeric())
        || (token.isBoolean() && type.kind() == DataType.Kind.BOOLEAN);
  }
}

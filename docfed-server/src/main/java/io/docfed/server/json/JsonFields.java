package io.docfed.server.json;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Longs;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a request's JSON object. A wrong name or type is INVALID_REQUEST; null is absent.
 */
public final class JsonFields {
  private final JsonNode object;

  /** Parses a body that may have only the given fields. */
  public JsonFields(byte[] body, List<String> knownNames) {
    this(Json.parse(body), knownNames);
  }

  public JsonFields(JsonNode object, List<String> knownNames) {
    this.object = object;
    if (!object.isObject()) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST,
          "the body must be a JSON object, but its type is " + object.getNodeType());
    }
    for (Map.Entry<String, JsonNode> field : object.properties()) {
      if (!knownNames.contains(field.getKey())) {
        throw createInvalid(
            field.getKey(), "is unknown; the fields are " + String.join(", ", knownNames));
      }
    }
  }

  public boolean has(String name) {
    return object.hasNonNull(name);
  }

  /** Returns whether the field is omitted, as opposed to null. */
  public boolean isOmitted(String name) {
    return !object.has(name);
  }

  public @Nullable String findString(String name) {
    return has(name) ? getString(name) : null;
  }

  public String getString(String name) {
    if (!object.path(name).isTextual()) {
      throw createInvalid(name, has(name) ? "must be a string" : "is required");
    }
    return object.path(name).textValue();
  }

  public boolean getBoolean(String name, boolean defaultValue) {
    if (has(name) && !object.path(name).isBoolean()) {
      throw createInvalid(name, "must be true or false");
    }
    return has(name) ? object.path(name).booleanValue() : defaultValue;
  }

  /** Returns an integer in min..max, which may be written as a string. */
  public @Nullable Long findLong(String name, long min, long max) {
    return has(name) ? parseLong(name, object.path(name).asText(), min, max) : null;
  }

  public long getLong(String name, long min, long max, long defaultValue) {
    return requireNonNullElse(findLong(name, min, max), defaultValue);
  }

  /** Returns the elements of an array, or none if the field is absent. */
  public List<JsonNode> getArray(String name) {
    if (has(name) && !object.path(name).isArray()) {
      throw createInvalid(name, "must be an array");
    }
    return object.path(name).valueStream().toList();
  }

  public static long parseLong(String name, String text, long min, long max) {
    Long value = Longs.tryParse(text);
    if (value == null || value < min || value > max) {
      throw createInvalid(name, "must be an integer in " + min + ".." + max);
    }
    return value;
  }

  public static DocfedException createInvalid(String name, String problem) {
    return new DocfedException(ErrorCode.INVALID_REQUEST, "\"" + name + "\" " + problem);
  }
}

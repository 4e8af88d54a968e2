package io.docfed.store.http;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import io.docfed.source.mapping.StoreOptions;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Where responses hold a version, which the operator asserts to change with the data and never to
 * recur. Exactly one of path and headerName is set.
 *
 * @param optionName names the option in errors
 */
record VersionLocation(String optionName, @Nullable JsonPointer path, @Nullable String headerName) {
  /** Reads the option key, or the option key_header. Returns null if neither is set. */
  static @Nullable VersionLocation read(StoreOptions options, String key) {
    String headerKey = key + "_header";
    Optional<String> path = options.findString(key);
    Optional<String> headerName = options.findString(headerKey);
    if (path.isPresent() && headerName.isPresent()) {
      throw options.createError(headerKey, "cannot be combined with " + key);
    }
    return path.map(text -> new VersionLocation(key, Endpoint.toPointer(text), null))
        .or(() -> headerName.map(name -> new VersionLocation(headerKey, null, name)))
        .orElse(null);
  }

  /** The path is relative to the object. Throws SOURCE_ERROR if the version is absent. */
  String readVersion(ServiceClient client, ServiceClient.Page response, JsonNode object) {
    String version;
    if (headerName != null) {
      version = response.headers().firstValue(headerName).orElse("");
    } else {
      JsonNode value = object.at(Objects.requireNonNull(path));
      version = value.isTextual() || value.isNumber() ? ServiceClient.formatScalar(value) : "";
    }
    if (version.isEmpty()) {
      throw client.createError(
          "a response has no value at %s (%s)"
              .formatted(optionName, headerName == null ? path : headerName));
    }
    return version;
  }
}

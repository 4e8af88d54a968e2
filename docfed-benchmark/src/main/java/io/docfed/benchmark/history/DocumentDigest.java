package io.docfed.benchmark.history;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A dossier reduced to one hash for each {@link Part}, which keeps a history small and lets the
 * checker identify which version each part came from.
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record DocumentDigest(long id, long version, int[] hashes) {
  /** The hash of a collection that is null and named in {@code _missing}. */
  static final int MISSING = 0;

  static DocumentDigest of(JsonNode document) {
    int[] hashes = new int[Part.values().length];
    hashes[Part.HEADER.ordinal()] = computeHash(document);
    for (Part part : Part.COLLECTIONS) {
      JsonNode items = document.path(part.field);
      boolean isMissing = items.isNull() && document.path("_missing").has(part.field);
      hashes[part.ordinal()] = isMissing ? MISSING : computeHash(items);
    }
    return new DocumentDigest(
        document.path("dossier_id").asLong(),
        document.path("_version").asLong(Event.ABSENT),
        hashes);
  }

  int getHash(Part part) {
    return hashes[part.ordinal()];
  }

  /** Returns whether every part that this digest has is equal to that part of {@code expected}. */
  boolean hasContentOf(DocumentDigest expected) {
    return Arrays.stream(Part.values())
        .allMatch(part -> getHash(part) == MISSING || getHash(part) == expected.getHash(part));
  }

  private static int computeHash(JsonNode node) {
    StringBuilder text = new StringBuilder(node.getNodeType().name());
    for (JsonNode row : node.isArray() ? node : List.of(node)) {
      Map<String, String> fields = new TreeMap<>();
      for (Map.Entry<String, JsonNode> field : row.properties()) {
        JsonNode value = field.getValue();
        if (value.isNumber()) {
          fields.put(field.getKey(), value.decimalValue().stripTrailingZeros().toPlainString());
        } else if (value.isTextual()) {
          fields.put(field.getKey(), value.textValue());
        }
      }
      fields.remove("_version");
      text.append(fields);
    }
    return Hashing.murmur3_32_fixed().hashString(text, StandardCharsets.UTF_8).asInt() | 1;
  }
}

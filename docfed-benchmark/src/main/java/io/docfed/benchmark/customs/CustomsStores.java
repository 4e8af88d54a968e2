package io.docfed.benchmark.customs;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Moves the sources of a federation file to other stores, and keeps their capabilities. */
public final class CustomsStores {
  private static final YAMLMapper MAPPER = new YAMLMapper();

  /** A store's type and its options. */
  public record Assignment(String type, Map<String, Object> options, boolean isLive) {
    public Assignment(String type, Map<String, Object> options) {
      this(type, options, false);
    }
  }

  private CustomsStores() {}

  /** Returns the edited file. A source whose name maps to null keeps its store. */
  public static String assignStores(
      String federationText, Function<String, @Nullable Assignment> assignments)
      throws IOException {
    JsonNode federation = MAPPER.readTree(federationText);
    federation
        .path("sources")
        .forEachEntry(
            (name, source) -> {
              Assignment assignment = assignments.apply(name);
              if (assignment != null) {
                JsonNode inherited =
                    federation
                        .path("templates")
                        .path(source.path("template").asText())
                        .path("store");
                if (!source.has("store") && inherited.isObject()) {
                  ((ObjectNode) source).set("store", inherited.deepCopy());
                }
                source
                    .withObjectProperty("store")
                    .put("type", assignment.type())
                    .set("options", MAPPER.valueToTree(assignment.options()));
                if (assignment.isLive()) {
                  ((ObjectNode) source).put("mode", "live").put("amendments", true);
                }
              }
            });
    return MAPPER.writeValueAsString(federation);
  }
}

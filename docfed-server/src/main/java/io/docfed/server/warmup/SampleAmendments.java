package io.docfed.server.warmup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.ViewGroup;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.server.json.Json;
import java.util.List;

/** Derives amendments from sample documents, for a service that writes nothing. */
final class SampleAmendments {
  /** One in this many amendments creates a document. */
  private static final int CREATE_INTERVAL = 4;

  private final Schema schema;
  private final List<ViewGroup> writableGroups;
  private final List<JsonNode> documents;

  /** {@code documents} are in descending order, from the largest id. */
  SampleAmendments(Federation federation, List<JsonNode> documents) {
    schema = federation.getSchema();
    writableGroups =
        federation.getGroups().stream()
            .filter(group -> group.sources().stream().allMatch(Source::isManaged))
            .toList();
    this.documents = documents;
  }

  boolean isEmpty() {
    return writableGroups.isEmpty();
  }

  /** Returns an amendment that copies a document, or sets its header and first items again. */
  ObjectNode createAmendment(int index) {
    JsonNode document = documents.get(index % documents.size());
    ObjectNode amendment =
        Json.createObject().put("amendment_id", "warm-up-" + index).put("type", schema.name());
    boolean isCreate = index % CREATE_INTERVAL == 0 && writableGroups.getFirst().isRoot();
    if (isCreate) {
      putUnusedId(amendment);
    } else {
      amendment.set("id", document.get(schema.identityName()));
    }
    ObjectNode header = amendment.putObject(isCreate ? "create" : "set");
    for (ViewGroup group : writableGroups) {
      String name = group.fragment().name();
      if (group.fragment().isHeader()) {
        for (Field field : group.fields()) {
          if (!field.equals(Schema.VERSION_FIELD)) {
            header.set(field.name(), document.get(field.name()));
          }
        }
      } else if (document.path(name).has(0)) {
        (isCreate ? header : amendment.withObjectProperty("upsert"))
            .putArray(name)
            .add(document.get(name).get(0));
      }
    }
    return amendment;
  }

  private void putUnusedId(ObjectNode amendment) {
    JsonNode largestId = documents.getFirst().get(schema.identityName());
    if (largestId.isNumber()) {
      amendment.put("id", largestId.asLong() + 1);
    } else {
      amendment.put("id", largestId.asText() + "0");
    }
  }
}

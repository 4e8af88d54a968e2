package io.docfed.store.http;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.source.mapping.FieldMapping;
import io.docfed.source.mapping.FragmentMapping;
import io.docfed.source.mapping.StoreOptions;
import io.docfed.source.scan.ScannedRow;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Where a service offers one fragment, and how its responses hold the rows. */
final class Endpoint {
  static final String ID_PLACEHOLDER = "{id}";
  private static final List<String> KEYS =
      List.of(
          "path",
          "query",
          "records",
          "items",
          "id_parameter",
          "id_separator",
          "max_ids",
          "not_found_is_empty",
          "filters",
          "paging",
          "estimated_rows");

  private final FragmentMapping mapping;
  private final RequestPlanner planner;
  private final Paging paging;
  private final JsonPointer records;
  private final @Nullable JsonPointer items;
  private final boolean hasIdInPath;
  private final boolean notFoundIsEmpty;
  private final int estimatedRowCount;

  /** For each field that was read so far, whether any record had its property. */
  private final Map<FieldMapping, Boolean> presenceByField = new ConcurrentHashMap<>();

  Endpoint(Source source, FragmentMapping mapping, StoreOptions options) {
    this.mapping = mapping;
    options.checkKeys(KEYS);
    planner = new RequestPlanner(source, mapping, options);
    paging = Paging.read(options.getMap("paging"));
    records = options.findString("records").map(Endpoint::toPointer).orElse(JsonPointer.empty());
    items = options.findString("items").map(Endpoint::toPointer).orElse(null);
    hasIdInPath = options.getString("path").contains(ID_PLACEHOLDER);
    notFoundIsEmpty = options.getBoolean("not_found_is_empty", false);
    estimatedRowCount = options.getInt("estimated_rows", 1_000_000, 0, Integer.MAX_VALUE);
    if (items != null && mapping.getFragment().isHeader()) {
      throw options.createError("items", "applies only to a collection");
    }
  }

  /** Accepts a JSON Pointer, or property names separated by dots. */
  static JsonPointer toPointer(String path) {
    return JsonPointer.compile(
        path.startsWith("/")
            ? path
            : "/" + path.replace("~", "~0").replace("/", "~1").replace('.', '/'));
  }

  FragmentMapping getMapping() {
    return mapping;
  }

  RequestPlanner getPlanner() {
    return planner;
  }

  Paging getPaging() {
    return paging;
  }

  boolean isNotFoundEmpty() {
    return notFoundIsEmpty;
  }

  int getEstimatedRowCount() {
    return estimatedRowCount;
  }

  /** A path with an id may answer with one object instead of an array. */
  List<JsonNode> listRecords(ServiceClient client, JsonNode body) {
    JsonNode value = body.at(records);
    if (value.isObject() && hasIdInPath) {
      return List.of(value);
    }
    return listObjects(client, value, records);
  }

  /** The record may omit an id that was in the path. */
  DocumentId readId(JsonNode record, @Nullable DocumentId pathId) {
    Object externalId = readValue(record, mapping.identity());
    return externalId == null && pathId != null ? pathId : mapping.toDocumentId(externalId);
  }

  /** Returns every field of the record's rows. */
  List<ScannedRow> readRows(ServiceClient client, JsonNode record, DocumentId id) {
    if (items == null) {
      return List.of(readRow(id, record));
    }
    JsonNode array = record.at(items);
    return array.isNull()
        ? List.of()
        : listObjects(client, array, items).stream().map(item -> readRow(id, item)).toList();
  }

  private List<JsonNode> listObjects(ServiceClient client, JsonNode array, JsonPointer pointer) {
    if (!array.isArray() || !array.valueStream().allMatch(JsonNode::isObject)) {
      throw client.createError(
          "a response for %s has no array of objects at \"%s\""
              .formatted(mapping.getFragment(), pointer));
    }
    return array.valueStream().toList();
  }

  private ScannedRow readRow(DocumentId id, JsonNode object) {
    @Nullable Object[] values = new Object[mapping.getFragment().fields().size()];
    if (mapping.view().fields().contains(Schema.VERSION_FIELD)) {
      values[Schema.VERSION_FIELD.index()] = 0L;
    }
    for (FieldMapping field : mapping.fields()) {
      values[field.getField().index()] =
          field.toStoredValue(!field.isConstant() ? readValue(object, field) : null);
    }
    return new ScannedRow(id, new Row(values));
  }

  /**
   * Returns the fields whose property was absent from all records so far, if there was a record.
   */
  List<FieldMapping> listAbsentFields() {
    return mapping.fields().stream()
        .filter(field -> !presenceByField.getOrDefault(field, true))
        .toList();
  }

  private @Nullable Object readValue(JsonNode object, FieldMapping field) {
    JsonNode value =
        object.has(field.getName())
            ? object.get(field.getName())
            : findValue(object, toPointer(field.getName()));
    if (value.isContainerNode()) {
      throw field.createValueError(value, "is not a single value");
    }
    if (value.isMissingNode() && field.needsPresenceCheck()) {
      throw field.createAbsenceError("a record lacks the property " + field.getName());
    }
    if (!presenceByField.getOrDefault(field, false)) {
      presenceByField.merge(field, !value.isMissingNode(), Boolean::logicalOr);
    }
    return value.isMissingNode() || value.isNull() ? null : value.asText();
  }

  /** Like {@link JsonNode#at}, but a value below a null is null. */
  private static JsonNode findValue(JsonNode object, JsonPointer pointer) {
    JsonNode value = object.at(pointer);
    return value.isMissingNode() && findValue(object, pointer.head()).isNull()
        ? NullNode.getInstance()
        : value;
  }
}

package io.docfed.store.http;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.source.mapping.FieldMapping;
import io.docfed.source.mapping.FragmentMapping;
import io.docfed.source.mapping.StoreOptions;
import io.docfed.source.scan.RowScan;
import io.docfed.source.scan.ScannedRow;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
          "estimated_rows",
          "immutable",
          "document_version",
          "document_version_header");

  private final FragmentMapping mapping;
  private final RequestPlanner planner;
  private final Paging paging;
  private final JsonPointer records;
  private final @Nullable JsonPointer items;
  private final String pathTemplate;
  private final boolean hasIdInPath;

  /** Whether the property with the identity's name is an item's own key or field. */
  private final boolean ignoresRecordId;

  private final boolean notFoundIsEmpty;
  private final int estimatedRowCount;

  private final ServiceClient client;
  private final CacheBypass cacheBypass;
  private final @Nullable VersionLocation documentVersion;

  /** Whether a cursor of this endpoint has returned the same records twice. */
  private volatile boolean hasRepeatableCursors;

  /** For each field that was read so far, whether any record had its property. */
  private final Map<FieldMapping, Boolean> presenceByField = new ConcurrentHashMap<>();

  Endpoint(Source source, FragmentMapping mapping, StoreOptions options, ServiceClient client) {
    this.client = client;
    this.mapping = mapping;
    options.checkKeys(KEYS);
    paging = Paging.read(options.getMap("paging"));
    planner = new RequestPlanner(source, mapping, paging, options);
    records = options.findString("records").map(Endpoint::toPointer).orElse(JsonPointer.empty());
    items = options.findString("items").map(Endpoint::toPointer).orElse(null);
    pathTemplate = options.getString("path");
    hasIdInPath = pathTemplate.contains(ID_PLACEHOLDER);
    String identityName = mapping.identity().getName();
    ignoresRecordId =
        items == null
            && !mapping.getFragment().isHeader()
            && (identityName.matches("(?i)_?id")
                || mapping.fields().stream()
                    .anyMatch(field -> field.getName().equals(identityName)));
    notFoundIsEmpty = options.getBoolean("not_found_is_empty", false);
    estimatedRowCount = options.getInt("estimated_rows", 1_000_000, 0, Integer.MAX_VALUE);
    if (items != null && mapping.getFragment().isHeader()) {
      throw options.createError("items", "applies only to a collection");
    }
    documentVersion = VersionLocation.read(options, "document_version");
    if (documentVersion != null && !mapping.getFragment().isHeader()) {
      throw options.createError(documentVersion.optionName(), "applies only to the header");
    }
    cacheBypass =
        new CacheBypass(
            client,
            CacheBypass.Policy.read(StoreOptions.of(source)),
            pathTemplate,
            paging.reliesOnMonotonicList() || hasDocumentVersions(source),
            response -> !listRecords(response.body()).isEmpty());
  }

  /** A version proves the responses of all endpoints, so none may come from a cache. */
  private static boolean hasDocumentVersions(Source source) {
    StoreOptions firstEndpoint =
        StoreOptions.of(source)
            .getMap("endpoints")
            .getMap(source.views().getFirst().fragment().name());
    return VersionLocation.read(firstEndpoint, "document_version") != null;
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

  /** Returns a value that is equal for the endpoints whose rows are in the same responses. */
  Object getResponseGroup() {
    // Page sizes, totals and overlaps count the records of one array.
    boolean countsRecords =
        paging.type() != Paging.Type.NONE || paging.total() != null || paging.pageSize() > 0;
    return List.of(
        planner.getRequestTemplate(), paging, countsRecords ? records : JsonPointer.empty());
  }

  JsonPointer getRecordsPath() {
    return records;
  }

  @Nullable VersionLocation findDocumentVersion() {
    return documentVersion;
  }

  boolean hasRepeatableCursors() {
    return hasRepeatableCursors;
  }

  void recordRepeatableCursor() {
    hasRepeatableCursors = true;
  }

  ServiceClient.Page fetchPage(URI url, boolean allowsNotFound, Deadline deadline) {
    return cacheBypass.fetchPage(url, allowsNotFound, deadline);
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
  List<JsonNode> listRecords(JsonNode body) {
    JsonNode value = body.at(records);
    if (value.isObject() && hasIdInPath) {
      return List.of(value);
    }
    return listObjects(value, records);
  }

  /**
   * The record may omit an id that was in the path. It may differ only in letter case, which a
   * service may ignore; the record then belongs to the other document.
   */
  DocumentId readId(JsonNode record, @Nullable DocumentId pathId) {
    if (pathId != null && ignoresRecordId) {
      return pathId;
    }
    FieldMapping identity = mapping.identity();
    Object externalId = toExternalValue(readProperty(record, identity), identity);
    if (externalId == null && pathId != null) {
      return pathId;
    }
    DocumentId id = mapping.toDocumentId(externalId);
    if (pathId != null && !id.toString().equalsIgnoreCase(pathId.toString())) {
      throw identity.createValueError(
          Objects.requireNonNull(externalId),
          "differs from the id in the path; if the property is not the document's id, set mapping.%s.identity to a name that the records lack"
              .formatted(mapping.getFragment()));
    }
    return id;
  }

  /**
   * Returns the record's rows. Only the scan's fields of an id that it selects are converted. The
   * other fields of such an id, and the key of any other, stay JSON nodes, by which pages are
   * compared.
   */
  List<ScannedRow> readRows(JsonNode record, DocumentId id, RowScan scan) {
    if (items == null) {
      return List.of(readRow(id, record, scan));
    }
    JsonNode array = record.at(items);
    return array.isNull()
        ? List.of()
        : listObjects(array, items).stream().map(item -> readRow(id, item, scan)).toList();
  }

  /** Returns a row of {@link #readRows} without its unconverted values. */
  static ScannedRow selectFields(ScannedRow row, RowScan scan) {
    @Nullable Object[] values = new Object[scan.atom().fragment().rowWidth()];
    scan.fields().forEach(field -> values[field.index()] = row.row().get(field));
    return new ScannedRow(row.id(), new Row(values));
  }

  private List<JsonNode> listObjects(JsonNode array, JsonPointer pointer) {
    if (!array.isArray() || !array.valueStream().allMatch(JsonNode::isObject)) {
      throw client.createError(
          "a response for %s has no array of objects at \"%s\""
              .formatted(mapping.getFragment(), pointer));
    }
    return array.valueStream().toList();
  }

  private ScannedRow readRow(DocumentId id, JsonNode object, RowScan scan) {
    @Nullable Object[] values = new Object[mapping.getFragment().rowWidth()];
    if (mapping.view().fields().contains(Schema.VERSION_FIELD)) {
      values[Schema.VERSION_FIELD.index()] = 0L;
    }
    boolean isSelected = scan.selectsId(id);
    for (FieldMapping field : mapping.fields()) {
      JsonNode value = field.isConstant() ? NullNode.getInstance() : readProperty(object, field);
      int index = field.getField().index();
      if (isSelected && scan.fields().contains(field.getField())) {
        values[index] = field.toStoredValue(toExternalValue(value, field));
      } else if (isSelected || index == 0) {
        values[index] = value.isMissingNode() ? NullNode.getInstance() : value;
      }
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

  private JsonNode readProperty(JsonNode object, FieldMapping field) {
    JsonNode value = findProperty(object, field);
    if (value.isMissingNode() && field.needsPresenceCheck()) {
      throw field.createAbsenceError("a record lacks the property " + field.getName());
    }
    if (!presenceByField.getOrDefault(field, false)) {
      presenceByField.merge(field, !value.isMissingNode(), Boolean::logicalOr);
    }
    return value;
  }

  private static JsonNode findProperty(JsonNode object, FieldMapping field) {
    return object.has(field.getName())
        ? object.get(field.getName())
        : findValue(object, toPointer(field.getName()));
  }

  private static @Nullable Object toExternalValue(JsonNode value, FieldMapping field) {
    if (field.getField().type().isStructured()) {
      return value.isMissingNode() || value.isNull() ? null : value.toString();
    }
    if (value.isContainerNode()) {
      throw field.createValueError(value, "is not a single value");
    }
    return value.isMissingNode() || value.isNull() ? null : ServiceClient.formatScalar(value);
  }

  /** Like {@link JsonNode#at}, but a value below a null is null. */
  private static JsonNode findValue(JsonNode object, JsonPointer pointer) {
    JsonNode value = object.at(pointer);
    return value.isMissingNode() && findValue(object, pointer.head()).isNull()
        ? NullNode.getInstance()
        : value;
  }
}

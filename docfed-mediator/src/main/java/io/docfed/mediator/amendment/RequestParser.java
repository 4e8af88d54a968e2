package io.docfed.mediator.amendment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.primitives.Longs;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.MemoryReservation;
import io.docfed.model.Suggestions;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.id.DocumentId;
import io.docfed.model.json.DocumentParser;
import io.docfed.model.json.JsonInput;
import io.docfed.model.json.JsonNulls;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads one request body in a single pass. Errors name the field, or the line and column. */
final class RequestParser {
  static final int MAX_ID_LENGTH = 256;
  static final int MAX_REASON_LENGTH = 10_000;

  /**
   * The items that one request may insert, upsert and delete, and their size. They stay in memory.
   */
  static final int MAX_EDIT_COUNT = 100_000;

  static final long MAX_EDIT_BYTES = 16 << 20;

  /** An edit's map entry and patch, without its key and values. */
  private static final int BYTES_PER_EDIT = 144;

  private static final int STORED_ITEM_STEP_BYTES = 256 << 10;

  private static final List<String> FIELD_NAMES =
      List.of(
          "amendment_id",
          "type",
          "id",
          "expected_version",
          "reason",
          "set",
          "insert",
          "upsert",
          "delete",
          "create",
          "drop");

  private final Schema schema;
  private final DocumentParser documents;
  private final Map<Fragment, NavigableMap<Object, AmendmentRequest.ItemEdit>> edits =
      new TreeMap<>(Comparator.comparingInt(Fragment::index));
  private AmendmentRequest.Patch headerPatch = AmendmentRequest.Patch.EMPTY;
  private final LongConsumer memoryBudget;
  private int editCount;
  private long editBytes;
  private boolean hasType;
  private boolean isMember;
  private boolean dropsDocument;
  private @Nullable String amendmentId;
  private @Nullable DocumentId id;
  private @Nullable Long expectedVersion;
  private @Nullable String reason;
  private @Nullable ItemSpool createdItems;
  private DocumentParser.@Nullable Header createdHeader;

  /** The request reserves the stored items that it reads from memoryBudget. */
  RequestParser(Schema schema, DocumentParser documents, LongConsumer memoryBudget) {
    this.memoryBudget = memoryBudget;
    this.schema = schema;
    this.documents = documents;
  }

  /** Returns the id if parsing got that far, also after a failure. */
  @Nullable String getAmendmentId() {
    return amendmentId;
  }

  /** Returns the number of edits and created items so far. */
  long getItemCount() {
    return (long) editCount + (createdItems == null ? 0 : createdItems.getItemCount());
  }

  /** Returns the heap size of the edits and created items so far. */
  long estimateItemBytes() {
    return editBytes + (createdItems == null ? 0 : createdItems.estimateBytes());
  }

  long getSpooledBytes() {
    return createdItems == null ? 0 : createdItems.getSpooledBytes();
  }

  /** Sets the id of a request that has none. A preview needs none. */
  void setDefaultAmendmentId(String defaultId) {
    amendmentId = defaultId;
  }

  /** Makes the request a part of a transaction, which has the id, the type and the reason. */
  void setMemberOf(String transactionId) {
    amendmentId = transactionId;
    hasType = true;
    isMember = true;
  }

  AmendmentRequest parse(InputStream body, String user) throws IOException {
    AmendmentRequest request = null;
    try (JsonParser parser = JsonInput.MAPPER.createParser(body)) {
      parser.disable(JsonParser.Feature.AUTO_CLOSE_SOURCE);
      parser.nextToken();
      DocumentParser.checkToken(parser, JsonToken.START_OBJECT, "the request");
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        parser.nextToken();
        readField(name, parser);
      }
      if (parser.nextToken() != null) {
        throw Refusals.createInvalid("the request has content after its closing brace");
      }
      request = buildRequest(user);
      return request;
    } catch (StreamConstraintsException e) {
      throw new DocfedException(ErrorCode.LIMIT_EXCEEDED, e.getOriginalMessage());
    } catch (JsonProcessingException e) {
      JsonLocation location = Objects.requireNonNullElse(e.getLocation(), JsonLocation.NA);
      throw Refusals.createInvalid(
          "malformed JSON at line %d, column %d: %s"
              .formatted(location.getLineNr(), location.getColumnNr(), e.getOriginalMessage()));
    } catch (CharConversionException e) {
      throw Refusals.createInvalid("the request is not UTF-8: " + e.getMessage());
    } finally {
      if (request == null && createdItems != null) {
        createdItems.close();
      }
    }
  }

  private void readField(String name, JsonParser parser) throws IOException {
    if (!FIELD_NAMES.contains(name)) {
      throw Refusals.createInvalid(
          "unknown field \"" + name + "\"" + Suggestions.suggestName(name, FIELD_NAMES));
    }
    if (isMember && List.of("amendment_id", "type", "reason").contains(name)) {
      throw Refusals.createInvalid(
          name + " belongs to the transaction, not to one of its amendments");
    }
    if (parser.hasToken(JsonToken.VALUE_NULL)) {
      return;
    }
    switch (name) {
      case "amendment_id" -> amendmentId = checkAmendmentId(readText(parser, name, MAX_ID_LENGTH));
      case "type" -> checkType(readText(parser, name, MAX_ID_LENGTH));
      case "id" -> id = documents.readId(parser);
      case "expected_version" -> expectedVersion = readVersion(parser);
      case "reason" -> reason = readText(parser, name, MAX_REASON_LENGTH);
      case "set" -> headerPatch = readPatch(parser, schema.getHeader(), name);
      case "insert" -> readEdits(parser, AmendmentRequest.EditKind.INSERT);
      case "upsert" -> readEdits(parser, AmendmentRequest.EditKind.UPSERT);
      case "delete" -> readEdits(parser, AmendmentRequest.EditKind.DELETE);
      case "create" -> {
        ItemSpool items = new ItemSpool(schema);
        createdItems = items;
        createdHeader = documents.readRows(parser, items::addItem);
        items.finish();
      }
      default -> {
        if (!parser.currentToken().isBoolean()) {
          throw Refusals.createInvalid("drop must be true or false, not " + parser.currentToken());
        }
        dropsDocument = parser.getBooleanValue();
      }
    }
  }

  /** Ids are stored as UTF-8, which cannot distinguish unpaired surrogates. */
  static String checkAmendmentId(String text) {
    if (text.isEmpty()
        || countCharacters(text) > MAX_ID_LENGTH
        || !UTF_8.newEncoder().canEncode(text)) {
      throw Refusals.createInvalid(
          "amendment_id must be 1 to " + MAX_ID_LENGTH + " Unicode characters");
    }
    return text;
  }

  private void checkType(String type) {
    if (!type.equals(schema.name())) {
      throw Refusals.createInvalid("type is \"" + type + "\", expected \"" + schema.name() + "\"");
    }
    hasType = true;
  }

  private static String readText(JsonParser parser, String name, int maxLength) throws IOException {
    DocumentParser.checkToken(parser, JsonToken.VALUE_STRING, name);
    if (parser.getTextLength() > 2 * maxLength || countCharacters(parser.getText()) > maxLength) {
      throw Refusals.createInvalid(name + " is longer than " + maxLength + " characters");
    }
    String text = parser.getText();
    if (!UTF_8.newEncoder().canEncode(text)) {
      throw Refusals.createInvalid(name + " contains an unpaired surrogate");
    }
    return text;
  }

  private static int countCharacters(String text) {
    return text.codePointCount(0, text.length());
  }

  private static long readVersion(JsonParser parser) throws IOException {
    Long version = Longs.tryParse(parser.getText());
    if (version == null || version < 0) {
      throw Refusals.createInvalid("expected_version must be an integer of at least 0");
    }
    return version;
  }

  private AmendmentRequest.Patch readPatch(JsonParser parser, Fragment fragment, String path)
      throws IOException {
    DocumentParser.checkToken(parser, JsonToken.START_OBJECT, path);
    Set<Field> fields = new TreeSet<>(Comparator.comparingInt(Field::index));
    @Nullable Object[] values = new Object[fragment.rowWidth()];
    List<String> nullNames = List.of();
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      if (name.equals(JsonNulls.KEY)) {
        parser.nextToken();
        nullNames = JsonNulls.readNames(parser);
        continue;
      }
      if (fragment.isHeader() && schema.findCollection(name) != null) {
        throw Refusals.createInvalid(
            "set cannot change collection " + name + ": use insert, upsert or delete");
      }
      if (fragment.isHeader() && name.equals(schema.identityName())) {
        throw Refusals.createInvalid("set cannot change " + name + ", the document's identity");
      }
      Field field = documents.getDeclaredField(fragment, name);
      parser.nextToken();
      values[field.index()] = documents.readValue(field, parser);
      fields.add(field);
    }
    documents.setJsonNulls(fragment, nullNames, values);
    nullNames.forEach(name -> fields.add(documents.getDeclaredField(fragment, name)));
    return new AmendmentRequest.Patch(List.copyOf(fields), new Row(values));
  }

  private void readEdits(JsonParser parser, AmendmentRequest.EditKind kind) throws IOException {
    String section = kind.toString();
    DocumentParser.checkToken(parser, JsonToken.START_OBJECT, section);
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      Fragment collection = schema.findCollection(name);
      if (collection == null) {
        List<String> names = Lists.transform(schema.getCollections(), Fragment::name);
        throw Refusals.createInvalid(
            section
                + ": there is no collection \""
                + name
                + "\""
                + Suggestions.suggestName(name, names));
      }
      String path = section + "." + name;
      parser.nextToken();
      DocumentParser.checkToken(parser, JsonToken.START_ARRAY, path);
      for (int index = 0; parser.nextToken() != JsonToken.END_ARRAY; index++) {
        checkEditLimits(parser);
        try {
          readEdit(parser, collection, kind);
        } catch (DocfedException e) {
          throw Refusals.createInvalid(path + "[" + index + "]: " + e.getMessage());
        }
      }
    }
  }

  private void checkEditLimits(JsonParser parser) {
    // A parser for UTF-16 input counts characters instead of bytes.
    JsonLocation location = parser.currentLocation();
    if (++editCount > MAX_EDIT_COUNT
        || Math.max(location.getByteOffset(), location.getCharOffset()) > MAX_EDIT_BYTES) {
      throw new DocfedException(
          ErrorCode.LIMIT_EXCEEDED,
          "insert, upsert and delete are limited to %d items and %d bytes"
              .formatted(MAX_EDIT_COUNT, MAX_EDIT_BYTES));
    }
  }

  private void readEdit(JsonParser parser, Fragment collection, AmendmentRequest.EditKind kind)
      throws IOException {
    Field keyField = collection.getKeyField();
    AmendmentRequest.Patch patch =
        kind == AmendmentRequest.EditKind.DELETE ? null : readPatch(parser, collection, "an item");
    Object key =
        patch == null ? documents.readValue(keyField, parser) : patch.values().get(keyField);
    if (key == null) {
      throw Refusals.createInvalid("the key " + keyField + " is required");
    }
    editBytes +=
        BYTES_PER_EDIT
            + (patch == null ? SqlValues.estimateBytes(key) : patch.values().estimateBytes());
    AmendmentRequest.ItemEdit earlier =
        edits
            .computeIfAbsent(collection, _ -> new TreeMap<>(Values::compare))
            .put(key, new AmendmentRequest.ItemEdit(kind, patch));
    if (earlier != null) {

      throw Refusals.createInvalid(
          Refusals.describeKey(collection, key)
              + (earlier.kind() == kind
                  ? " is listed twice"
                  : " is in both " + earlier.kind() + " and " + kind));
    }
  }

  private AmendmentRequest buildRequest(String user) {
    DocumentId createdId = createdHeader == null ? null : createdHeader.id();
    DocumentId documentId = id == null ? createdId : id;
    if (amendmentId == null || !hasType || documentId == null) {
      String missing = amendmentId == null ? "amendment_id" : hasType ? "id" : "type";
      throw Refusals.createInvalid(missing + " is required");
    }
    if (createdId != null && !createdId.equals(documentId)) {
      throw Refusals.createInvalid(
          "id is %s, but create.%s is %s".formatted(id, schema.identityName(), createdId));
    }
    AmendmentRequest.Operation operation = buildOperation();
    AmendmentInfo.Kind kind =
        switch (operation) {
          case AmendmentRequest.Update _ -> AmendmentInfo.Kind.UPDATE;
          case AmendmentRequest.Create _ -> AmendmentInfo.Kind.CREATE;
          case AmendmentRequest.Drop _ -> AmendmentInfo.Kind.DROP;
        };
    HashCode hash = RequestHash.compute(documentId, expectedVersion, reason, operation, schema);
    return new AmendmentRequest(
        new AmendmentInfo(amendmentId, hash, kind, user, reason),
        documentId,
        expectedVersion,
        operation,
        new MemoryReservation(memoryBudget, STORED_ITEM_STEP_BYTES));
  }

  private AmendmentRequest.Operation buildOperation() {
    boolean update = editCount > 0 || !headerPatch.fields().isEmpty();
    long operationCount =
        Stream.of(update, dropsDocument, createdHeader != null).filter(is -> is).count();
    if (operationCount != 1) {
      throw Refusals.createInvalid(
          operationCount == 0
              ? "the request changes nothing: it needs set, insert, upsert, delete, create or drop"
              : "create and drop cannot be combined with each other or with set, insert, upsert or delete");
    }
    if (createdHeader == null) {
      return dropsDocument
          ? new AmendmentRequest.Drop()
          : new AmendmentRequest.Update(headerPatch, edits);
    }
    if (expectedVersion != null) {
      throw Refusals.createInvalid("create cannot have an expected_version");
    }
    return new AmendmentRequest.Create(createdHeader.row(), requireNonNull(createdItems));
  }
}

package io.docfed.model.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.Suggestions;
import io.docfed.model.catalog.Federation;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Document;
import io.docfed.model.value.JsonbValue;
import io.docfed.model.value.Row;
import io.docfed.model.value.StoredArrays;
import io.docfed.model.value.ValueParser;
import io.docfed.model.value.Values;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads documents and field values from JSON. Input that does not fit the schema or the views
 * throws INVALID_REQUEST, naming the field. Trees must come from {@link JsonInput#MAPPER}.
 * Thread-safe.
 */
public final class DocumentParser {
  private static final Comparator<Row> KEY_ORDER =
      (left, right) -> Values.compare(left.getKey(), right.getKey());

  private final Schema schema;
  private final DocumentValidator validator;

  public DocumentParser(Federation federation) {
    schema = federation.getSchema();
    validator = new DocumentValidator(federation);
  }

  /** Parses a whole document that contains its identity. Its {@code _version} is null. */
  public Document parseDocument(JsonNode json) {
    return parseDocument(json, null);
  }

  /** Parses a whole document, whose identity is {@code defaultId} if the JSON has none. */
  public Document parseDocument(JsonNode json, @Nullable DocumentId defaultId) {
    try (JsonParser parser = json.traverse()) {
      parser.nextToken();
      return readDocument(parser, defaultId);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Reads the document that starts at the parser's current token. An absent collection is empty,
   * items are sorted by key, and a {@code _version} in the input is ignored.
   */
  public Document readDocument(JsonParser parser, @Nullable DocumentId defaultId)
      throws IOException {
    List<List<Row>> rows = new ArrayList<>();
    for (int index = 0; index < schema.fragmentIndexCount(); index++) {
      rows.add(new ArrayList<>());
    }
    Header header = readRows(parser, (collection, item) -> rows.get(collection.index()).add(item));
    DocumentId id = header.id() == null ? defaultId : header.id();
    if (id == null) {
      throw createError(schema.identityName() + " is required, but is absent");
    }
    rows.forEach(items -> items.sort(KEY_ORDER));
    rows.set(Schema.HEADER_INDEX, List.of(header.row()));
    Document document = new Document(id, rows);
    validator.checkDocument(document);
    return document;
  }

  /** A document's identity, if its JSON has one, and its header. */
  public record Header(@Nullable DocumentId id, Row row) {}

  /**
   * Reads a document of any size, passing on its items in input order. The caller checks the
   * header, the views and the uniqueness of keys.
   */
  public Header readRows(JsonParser parser, BiConsumer<Fragment, Row> itemConsumer)
      throws IOException {
    checkToken(parser, JsonToken.START_OBJECT, "a document");
    DocumentId id = null;
    List<String> nullNames = List.of();
    @Nullable Object[] header = new Object[schema.getHeader().rowWidth()];
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      parser.nextToken();
      Field field = schema.getHeader().findField(name);
      if (field != null) {
        header[field.index()] = readFieldValue(name, field, parser);
      } else if (name.equals(schema.identityName())) {
        id = readId(parser);
      } else if (name.equals(JsonNulls.KEY)) {
        nullNames = JsonNulls.readNames(parser);
      } else {
        Fragment collection = schema.findCollection(name);
        if (collection == null) {
          throw createUnknownFieldError(schema.getHeader(), name);
        }
        readItems(parser, collection, itemConsumer);
      }
    }
    setJsonNulls(schema.getHeader(), nullNames, header);
    header[Schema.VERSION_FIELD.index()] = null;
    return new Header(id, new Row(header));
  }

  /** As {@link #parseId}, for the parser's current token. */
  public DocumentId readId(JsonParser parser) throws IOException {
    return convertId(parser.currentToken(), parser.getText());
  }

  /** As {@link #parseValue}, for the parser's current token. */
  public @Nullable Object readValue(Field field, JsonParser parser) throws IOException {
    String name =
        field.isHeaderField()
            ? field.name()
            : schema.getFragment(field.fragmentIndex()) + "." + field;
    Object value = readFieldValue(name, field, parser);
    if (value == null && !field.nullable()) {
      throw createError(name + " is required, but is null");
    }
    return value;
  }

  public DocumentId parseId(JsonNode json) {
    return convertId(json.asToken(), json.asText());
  }

  /** Returns the field's stored value, which is null only if the field is nullable. */
  public @Nullable Object parseValue(Field field, JsonNode json) {
    try (JsonParser parser = json.traverse()) {
      parser.nextToken();
      return readValue(field, parser);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns a field that clients may write, or throws with the nearest name. */
  public Field getDeclaredField(Fragment fragment, String name) {
    Field field = fragment.findField(name);
    if (field == null || field.equals(Schema.VERSION_FIELD)) {
      throw createUnknownFieldError(fragment, name);
    }
    return field;
  }

  private void readItems(
      JsonParser parser, Fragment collection, BiConsumer<Fragment, Row> itemConsumer)
      throws IOException {
    checkToken(parser, JsonToken.START_ARRAY, collection.name());
    for (int index = 0; parser.nextToken() != JsonToken.END_ARRAY; index++) {
      Row item;
      try {
        checkToken(parser, JsonToken.START_OBJECT, "an item");
        @Nullable Object[] values = new Object[collection.rowWidth()];
        List<String> nullNames = List.of();
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
          if (name.equals(JsonNulls.KEY)) {
            parser.nextToken();
            nullNames = JsonNulls.readNames(parser);
            continue;
          }
          Field field = getDeclaredField(collection, name);
          parser.nextToken();
          values[field.index()] = readFieldValue(name, field, parser);
        }
        setJsonNulls(collection, nullNames, values);
        item = new Row(values);
        DocumentValidator.checkRequiredFields(collection, item);
      } catch (DocfedException e) {
        throw createError(collection + "[" + index + "]: " + e.getMessage());
      }
      itemConsumer.accept(collection, item);
    }
  }

  /** Stores JSON's null in the values of the fields that {@link JsonNulls#KEY} names. */
  public void setJsonNulls(Fragment fragment, List<String> names, @Nullable Object[] values) {
    for (String name : names) {
      Field field = getDeclaredField(fragment, name);
      Object value = values[field.index()];
      if (!field.type().equals(DataType.JSON)
          || (value != null && !value.equals(JsonNulls.VALUE))) {
        throw createError(
            "%s names %s, which must then be a JSON field whose value is null"
                .formatted(JsonNulls.KEY, name));
      }
      values[field.index()] = JsonNulls.VALUE;
    }
  }

  private DocumentId convertId(JsonToken token, String text) {
    checkScalar(schema.identityName(), schema.identityType(), token);
    return ValueParser.parseId(schema, text);
  }

  /**
   * Consumes the value. A null is NULL, except in a required JSON field, where it is JSON's own.
   */
  private static @Nullable Object readFieldValue(String name, Field field, JsonParser parser)
      throws IOException {
    DataType type = field.type();
    JsonToken token = parser.currentToken();
    if (token == JsonToken.VALUE_NULL && (field.nullable() || !type.equals(DataType.JSON))) {
      return null;
    }
    if (type.isStructured()) {
      return readStructure(name, type, parser);
    }
    checkScalar(name, type, token);
    return ValueParser.parse(name, type, parser.getText());
  }

  private static String readStructure(String name, DataType type, JsonParser parser)
      throws IOException {
    try {
      if (!type.isArray()) {
        return ValueParser.checkText(
            name, JsonbValue.read(parser).toString(), Values.MAX_STRING_BYTES);
      }
      checkToken(parser, JsonToken.START_ARRAY, name);
      return StoredArrays.<String>encode(
          type,
          StoredArrays.readElements(type.elementType(), parser),
          text -> ValueParser.parse(name, type.elementType(), text));
    } catch (IllegalArgumentException e) {
      throw createError(name + ": the value " + e.getMessage());
    }
  }

  private static void checkScalar(String name, DataType type, JsonToken token) {
    if (!JsonInput.isScalarOf(type, token)) {
      throw createError(name + ": expected " + type + ", found " + describeToken(token));
    }
  }

  /** Throws INVALID_REQUEST, naming the value, unless the current token is the expected one. */
  public static void checkToken(JsonParser parser, JsonToken expected, String name) {
    if (parser.currentToken() != expected) {
      throw createError(
          name
              + " must be "
              + describeToken(expected)
              + ", found "
              + describeToken(parser.currentToken()));
    }
  }

  private static String describeToken(@Nullable JsonToken token) {
    return switch (token) {
      case START_OBJECT -> "a JSON object";
      case START_ARRAY -> "a JSON array";
      case VALUE_STRING -> "a string";
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> "a number";
      case VALUE_TRUE, VALUE_FALSE -> "a boolean";
      case null, default -> "null";
    };
  }

  private DocfedException createUnknownFieldError(Fragment fragment, String name) {
    if (name.startsWith("_")) {
      return createError(
          "field \"" + name + "\" cannot be written: names that start with _ belong to the engine");
    }
    List<String> names =
        new ArrayList<>(Lists.transform(fragment.getDeclaredFields(), Field::name));
    if (fragment.isHeader()) {
      names.add(schema.identityName());
      schema.getCollections().forEach(collection -> names.add(collection.name()));
    }
    return createError(
        fragment + " has no field \"" + name + "\"" + Suggestions.suggestName(name, names));
  }

  private static DocfedException createError(String message) {
    return new DocfedException(ErrorCode.INVALID_REQUEST, message);
  }
}

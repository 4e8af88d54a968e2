package io.docfed.store.mongodb.capture;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import io.docfed.model.change.RowKey;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Row;
import io.docfed.source.capture.CapturedRow;
import io.docfed.source.capture.ChangeEvent;
import io.docfed.source.capture.RowMapper;
import io.docfed.source.mapping.FieldMapping;
import io.docfed.source.mapping.StoredValueException;
import io.docfed.store.mongodb.BsonField;
import io.docfed.store.mongodb.MalformedString;
import io.docfed.store.mongodb.MappedFragment;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDecimal128;
import org.bson.BsonDocument;
import org.bson.BsonDouble;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** Maps MongoDB documents to the rows of one fragment. Thread-safe. */
final class FragmentDecoder {
  private static final int MAX_KEY_TEXT_LENGTH = 100;

  private final MappedFragment fragment;
  private final int fragmentIndex;
  private final RowMapper<BsonValue> mapper;
  private final List<String> columnPaths;

  FragmentDecoder(MappedFragment fragment) {
    this.fragment = fragment;
    fragmentIndex = fragment.getFragment().index();
    mapper = new RowMapper<>(fragment.mapping(), this::createDecoder, _ -> "");
    columnPaths =
        RowMapper.listColumns(fragment.mapping()).stream().map(FieldMapping::getName).toList();
  }

  MappedFragment getFragment() {
    return fragment;
  }

  private RowMapper.Decoder<BsonValue> createDecoder(FieldMapping mapping) {
    BsonField field =
        Stream.concat(Stream.of(fragment.identity()), fragment.fields().stream())
            .filter(candidate -> candidate.mapping().equals(mapping))
            .findFirst()
            .orElseThrow();
    if (!fragment.listSortFields().contains(field)) {
      return field::toCheckedExternalValue;
    }
    return value -> {
      if (isAmbiguousKey(value, field.type())) {
        throw mapping.createValueError(
            "the fractional key %s has the BSON type %s, which its entry in types does not name"
                .formatted(mapping.getName(), value.getBsonType()));
      }
      return field.toCheckedExternalValue(value);
    };
  }

  /** A unique index tells the double 0.1 from the decimal 0.1, but both map to one key. */
  private static boolean isAmbiguousKey(BsonValue value, BsonField.Type type) {
    return switch (value) {
      case BsonDouble number -> type != BsonField.Type.DOUBLE && number.getValue() % 1 != 0;
      case BsonDecimal128 number ->
          type == BsonField.Type.DOUBLE
              && number.getValue().isFinite()
              && new BigDecimal(number.getValue().toString()).stripTrailingZeros().scale() > 0;
      default -> false;
    };
  }

  /** Passes the document's rows to the consumer in key order. */
  void decodeRows(BsonDocument document, BiConsumer<RowKey, CapturedRow> consumer) {
    String arrayPath = fragment.arrayPath();
    if (arrayPath != null) {
      decodeItems(document, BsonField.findValue(document, arrayPath)).forEach(consumer);
      return;
    }
    BsonValue[] row = readColumns(document, document);
    RowKey key = decodeKey(row, document, "");
    consumer.accept(key, mapper.decodeRow(key, row, Set.of()));
  }

  /** Returns whether an upsert of the one image's row overwrites all rows of the other. */
  boolean hasSameRowKey(BsonDocument before, BsonDocument after) {
    return fragment.arrayPath() == null && createRemoval(before).equals(createRemoval(after));
  }

  /** Returns the event that deletes the document's rows. It reads only the keys and {@code _id}. */
  ChangeEvent createRemoval(BsonDocument document) {
    if (fragment.arrayPath() == null) {
      return new ChangeEvent.Delete(decodeKey(readColumns(document, document), document, ""));
    }
    try {
      return new ChangeEvent.DeleteItems(decodeId(document), fragmentIndex);
    } catch (StoredValueException _) {
      return new ChangeEvent.Delete(createInvalidKey(null, document, ""));
    }
  }

  private DocumentId decodeId(BsonDocument document) {
    return mapper.decodeId(BsonField.findValue(document, columnPaths.getFirst()));
  }

  private Map<RowKey, CapturedRow> decodeItems(BsonDocument document, BsonValue array) {
    if (array.isNull() || (array instanceof BsonArray elements && elements.isEmpty())) {
      return Map.of();
    }
    DocumentId id;
    try {
      id = decodeId(document);
    } catch (StoredValueException _) {
      return Map.of(
          createInvalidKey(null, document, ""),
          createUnknownRow("belongs to a document without a valid identity"));
    }
    if (!array.isArray() || !array.asArray().stream().allMatch(BsonValue::isDocument)) {
      return Map.of(
          createInvalidKey(id, document, ""), createUnknownRow("is not an array of documents"));
    }
    Map<RowKey, CapturedRow> rows = new TreeMap<>();
    for (int index = 0; index < array.asArray().size(); index++) {
      BsonValue[] row = readColumns(document, array.asArray().get(index).asDocument());
      RowKey key = decodeKey(row, document, ", element " + index);
      rows.merge(
          key,
          mapper.decodeRow(key, row, Set.of()),
          (_, _) -> createUnknownRow("has several elements with one key"));
    }
    return rows;
  }

  private BsonValue[] readColumns(BsonDocument document, BsonDocument item) {
    BsonValue[] row = new BsonValue[columnPaths.size()];
    for (int index = 0; index < row.length; index++) {
      row[index] = BsonField.findValue(index == 0 ? document : item, columnPaths.get(index));
    }
    return row;
  }

  private RowKey decodeKey(BsonValue[] row, BsonDocument document, String suffix) {
    RowKey key = mapper.decodeKey(row);
    return key.isValid() ? key : createInvalidKey(key.id(), document, suffix);
  }

  /** A sparse index admits many documents without a key, so only {@code _id} tells them apart. */
  private RowKey createInvalidKey(@Nullable DocumentId id, BsonDocument document, String suffix) {
    BsonValue objectId = document.get("_id");
    String text =
        objectId instanceof MalformedString malformed
            ? "with the _id " + malformed.getValue()
            : new BsonDocument("_id", objectId).toJson();
    if (text.length() > MAX_KEY_TEXT_LENGTH) {
      text = "with an _id whose SHA-256 is " + Hashing.sha256().hashString(text, UTF_8);
    }
    return new RowKey(id, fragmentIndex, null, text + suffix);
  }

  /** Returns an item of which no field is known. */
  private CapturedRow createUnknownRow(String arrayProblem) {
    FieldMapping keyField = fragment.mapping().fields().getFirst();
    String problem =
        requireNonNull(
            keyField.createValueError(fragment.arrayPath() + " " + arrayProblem).getMessage());
    Map<Integer, String> problems = new HashMap<>();
    fragment.mapping().fields().forEach(field -> problems.put(field.getField().index(), problem));
    @Nullable Object[] values = new Object[fragment.getFragment().rowWidth()];
    return new CapturedRow(new Row(values), Set.of(), Map.copyOf(problems));
  }
}

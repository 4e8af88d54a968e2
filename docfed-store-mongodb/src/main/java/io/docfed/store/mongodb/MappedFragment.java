package io.docfed.store.mongodb;

import com.google.common.collect.Lists;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.mongodb.client.model.Collation;
import com.mongodb.client.model.Projections;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import io.docfed.source.mapping.FragmentMapping;
import io.docfed.source.mapping.StoreOptions;
import io.docfed.source.scan.ScannedRow;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonObjectId;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.bson.conversions.Bson;
import org.bson.types.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * Where a database holds one fragment.
 *
 * @param arrayPath the array of items in each MongoDB document, or null if each is one row
 * @param fields without {@code _version}
 * @param isImmutable whether the operator asserts that a document's rows never change while it
 *     exists
 * @param hasViewCollation whether the collection is a MongoDB view with a collation, which no query
 *     can override
 */
public record MappedFragment(
    FragmentMapping mapping,
    String collectionName,
    @Nullable String arrayPath,
    BsonField identity,
    List<BsonField> fields,
    boolean isImmutable,
    boolean hasViewCollation) {
  public static List<MappedFragment> readAll(Schema schema, Source source) {
    StoreOptions options = StoreOptions.of(source);
    Optional<String> sharedCollection = options.findString("collection");
    if (sharedCollection.isPresent() && !source.readOnly()) {
      throw options.createError(
          "collection",
          "needs read_only or mode: live: a document's arrays could outgrow MongoDB's 16 MiB limit after an amendment has committed");
    }
    List<String> names = Lists.transform(source.views(), view -> view.fragment().name());
    StoreOptions types = options.getMap("types").checkKeys(names);
    StoreOptions immutable = options.getMap("immutable").checkKeys(names);
    if (!immutable.listKeys().isEmpty() && !source.readOnly()) {
      throw options.createError("immutable", "needs read_only");
    }
    return FragmentMapping.readAll(schema, source).stream()
        .map(
            mapping -> {
              String name = mapping.getFragment().name();
              return read(
                  mapping, sharedCollection, types.getMap(name), immutable.getBoolean(name, false));
            })
        .toList();
  }

  private static MappedFragment read(
      FragmentMapping mapping,
      Optional<String> sharedCollection,
      StoreOptions types,
      boolean isImmutable) {
    types.checkKeys(
        Stream.concat(Stream.of(mapping.identity()), mapping.fields().stream())
            .map(field -> field.getField().name())
            .toList());
    boolean isHeader = mapping.getFragment().isHeader();
    MappedFragment fragment =
        new MappedFragment(
            mapping,
            sharedCollection.orElse(mapping.name()),
            sharedCollection.isEmpty() || isHeader ? null : mapping.name(),
            BsonField.read(mapping.identity(), types),
            mapping.fields().stream().map(field -> BsonField.read(field, types)).toList(),
            isImmutable,
            false);
    for (BsonField field : fragment.listSortFields()) {
      if (!field.preservesOrder()) {
        throw field
            .mapping()
            .createError(
                "an identity or key needs a BSON type that sorts like its values, and no codes");
      }
    }
    if (!isHeader && sharedCollection.isEmpty() && fragment.identity().getPath().equals("_id")) {
      throw mapping.identity().createError("_id is unique, so it cannot be the identity of items");
    }
    return fragment;
  }

  /** {@link BsonField#toBsonValue} or {@link BsonField#toAdoptedBsonValue}. */
  interface Converter {
    BsonValue convertValue(BsonField field, @Nullable Object storedValue);
  }

  /** Returns a copy whose hasViewCollation agrees with the database. */
  MappedFragment detectViewCollation(Database database) {
    return new MappedFragment(
        mapping,
        collectionName,
        arrayPath,
        identity,
        fields,
        isImmutable,
        database.isViewWithCollation(collectionName));
  }

  /** Returns the collation for queries, or null for that of the view. */
  @Nullable Collation chooseCollation() {
    return hasViewCollation ? null : Database.BINARY_COLLATION;
  }

  /** Returns whether the view's collation decides how the server sorts and compares ids or keys. */
  boolean hasCollatedKeys() {
    return hasViewCollation
        && listSortFields().stream().anyMatch(field -> field.type() == BsonField.Type.STRING);
  }

  public Fragment getFragment() {
    return mapping.getFragment();
  }

  BsonField getField(Field field) {
    return fields.stream()
        .filter(candidate -> candidate.getField().equals(field))
        .findFirst()
        .orElseThrow();
  }

  /** Returns the path from the MongoDB document. */
  String getPath(BsonField field) {
    return arrayPath == null ? field.getPath() : arrayPath + "." + field.getPath();
  }

  /** Returns the fields that identify a MongoDB document. */
  public List<BsonField> listSortFields() {
    return getFragment().isHeader() || arrayPath != null
        ? List.of(identity)
        : List.of(identity, fields.getFirst());
  }

  public List<String> listSortPaths() {
    return Lists.transform(listSortFields(), BsonField::getPath);
  }

  List<BsonField> selectFields(List<Field> needed) {
    return fields.stream().filter(field -> needed.contains(field.getField())).toList();
  }

  Bson createProjection(List<BsonField> needed) {
    return projectPaths(listReadPaths(needed));
  }

  /** An array is read whole, because a projection would hide elements that are not documents. */
  public List<String> listReadPaths(List<BsonField> needed) {
    Stream<String> paths =
        arrayPath != null
            ? Stream.of(arrayPath)
            : needed.stream()
                .filter(field -> !field.mapping().isConstant())
                .map(BsonField::getPath);
    return Stream.concat(Stream.of(identity.getPath()), paths).toList();
  }

  public static Bson projectPaths(List<String> paths) {
    List<String> included =
        paths.stream().map(path -> path.replaceFirst("\\..*", "")).distinct().toList();
    return included.contains("_id")
        ? Projections.include(included)
        : Projections.fields(Projections.include(included), Projections.excludeId());
  }

  DocumentId readId(BsonDocument document) {
    return mapping.toDocumentId(identity.readExternalValue(document));
  }

  /** Returns the rows in key order. A header's {@code _version} is 0. */
  List<ScannedRow> readRows(BsonDocument document, List<BsonField> needed) {
    DocumentId id = readId(document);
    if (arrayPath == null) {
      return List.of(readRow(id, document, needed));
    }
    BsonValue array = BsonField.findValue(document, arrayPath);
    if (array.isNull()) {
      return List.of();
    }
    if (!array.isArray() || !array.asArray().stream().allMatch(BsonValue::isDocument)) {
      throw fields
          .getFirst()
          .mapping()
          .createDocumentError(arrayPath + " is not an array of documents", id);
    }
    return array.asArray().stream()
        .map(item -> readRow(id, item.asDocument(), needed))
        .sorted(Comparator.comparing(row -> row.row().getKey(), Values::compare))
        .toList();
  }

  /**
   * Returns the query that matches rows of one document by key. Throws INVALID_REQUEST if the id or
   * a key cannot be stored.
   */
  BsonDocument matchRows(DocumentId id, List<Row> rows) {
    BsonDocument query = matchDocument(id);
    if (getFragment().isHeader()) {
      return query;
    }
    BsonField key = fields.getFirst();
    BsonArray keys = new BsonArray();
    rows.forEach(row -> keys.addAll(key.listEqualValues(row.getKey())));
    return query.append(key.getPath(), new BsonDocument("$in", keys));
  }

  /** Like {@link #matchRows}, for all rows of the document. */
  BsonDocument matchDocument(DocumentId id) {
    return new BsonDocument(identity.getPath(), toIdentityValue(id));
  }

  private BsonValue toIdentityValue(DocumentId id) {
    return identity.toBsonValue(mapping.toExternalId(id).getStoredValue());
  }

  /**
   * Returns the values that the change sets, by dotted path. Throws INVALID_REQUEST if one cannot
   * be stored.
   */
  private BsonDocument createValues(RowChange change, Converter converter) {
    Row row = Objects.requireNonNull(change.after());
    BsonDocument values = new BsonDocument();
    for (BsonField field : fields) {
      if (!change.setsField(field.getField())) {
        continue;
      }
      if (!field.mapping().isConstant()) {
        values.put(field.getPath(), converter.convertValue(field, row.get(field.getField())));
      } else {
        var _ = field.mapping().toExternalValue(row.get(field.getField()));
      }
    }
    return values;
  }

  /**
   * Returns the stages that give the stored document the values that the change sets, and keep all
   * other properties. A pipeline also works where the parent of a dotted path is null.
   *
   * @param refusesNull whether a NULL must be stored by removing the property with a path
   */
  List<BsonDocument> createUpdate(
      RowChange change, BsonDocument stored, Predicate<String> refusesNull) {
    BsonDocument assignments = new BsonDocument();
    BsonArray removals = new BsonArray();
    createValues(change, BsonField::toBsonValue)
        .forEach(
            (path, value) -> {
              if (listSortPaths().contains(path)
                  || value.equals(BsonField.findValue(stored, path))) {
                return;
              }
              if (value.isNull() && refusesNull.test(path)) {
                removals.add(new BsonString(path));
              } else {
                assignments.put(path, new BsonDocument("$literal", value));
              }
            });
    List<BsonDocument> stages = new ArrayList<>();
    if (!assignments.isEmpty()) {
      stages.add(new BsonDocument("$set", assignments));
    }
    if (!removals.isEmpty()) {
      stages.add(new BsonDocument("$unset", removals));
    }
    return stages;
  }

  /** Throws INVALID_REQUEST if the id, or a value that the upsert sets, cannot be stored. */
  void checkValues(DocumentId id, RowChange upsert) {
    var _ = toIdentityValue(id);
    var _ = createValues(upsert, BsonField::toBsonValue);
  }

  /** Returns the row as a new MongoDB document, without the NULLs whose paths are refused. */
  BsonDocument createDocument(
      DocumentId id, Row row, Converter converter, Predicate<String> refusesNull) {
    BsonDocument document = new BsonDocument("_id", deriveObjectId(id, row));
    putValue(
        document,
        identity.getPath(),
        converter.convertValue(identity, mapping.toExternalId(id).getStoredValue()));
    createValues(new RowChange(getFragment().index(), null, row), converter)
        .forEach(
            (path, value) -> {
              if (!value.isNull() || !refusesNull.test(path)) {
                putValue(document, path, value);
              }
            });
    return document;
  }

  /**
   * Returns the {@code _id} of a row that the engine inserts, which a restore therefore reproduces.
   * Its first bytes keep the rows of neighbouring numeric ids together in the index.
   */
  BsonObjectId deriveObjectId(DocumentId id, Row row) {
    Hasher hasher = Hashing.sha256().newHasher().putUnencodedChars(id.toString()).putChar('\0');
    if (!getFragment().isHeader()) {
      hasher.putUnencodedChars(row.getKey().toString());
    }
    ByteBuffer bytes = ByteBuffer.wrap(hasher.hash().asBytes());
    if (id instanceof DocumentId.Numeric number) {
      bytes.putInt(0, (int) number.value());
    }
    return new BsonObjectId(new ObjectId(bytes));
  }

  private static void putValue(BsonDocument document, String path, BsonValue value) {
    int dot = path.indexOf('.');
    if (dot < 0) {
      document.put(path, value);
    } else {
      putValue(
          document.computeIfAbsent(path.substring(0, dot), _ -> new BsonDocument()).asDocument(),
          path.substring(dot + 1),
          value);
    }
  }

  private ScannedRow readRow(DocumentId id, BsonDocument document, List<BsonField> needed) {
    @Nullable Object[] values = new Object[getFragment().rowWidth()];
    if (mapping.view().fields().contains(Schema.VERSION_FIELD)) {
      values[Schema.VERSION_FIELD.index()] = 0L;
    }
    for (BsonField field : needed) {
      values[field.getField().index()] = field.readStoredValue(document);
    }
    return new ScannedRow(id, new Row(values));
  }
}

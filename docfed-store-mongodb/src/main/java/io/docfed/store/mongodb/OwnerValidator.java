package io.docfed.store.mongodb;

import com.mongodb.client.ClientSession;
import com.mongodb.client.model.Aggregates;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Projections;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonDouble;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonNull;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.bson.conversions.Bson;

/**
 * Has the server evaluate a collection's own validator on the rows of a dry run or a staged import.
 * The writes themselves bypass validation, because the guard would refuse them.
 */
final class OwnerValidator {

  private static final List<BsonValue> NULL_VALUE = List.of(BsonNull.VALUE);

  /** The name and number of its type. */
  private static final List<BsonValue> NULL_SPELLINGS =
      List.of(new BsonString("null"), new BsonInt32(10), new BsonInt64(10), new BsonDouble(10));

  private final Database database;
  private final MappedFragment fragment;

  /** Empty if the collection refuses nothing. */
  private final BsonDocument validator;

  /** Whether an update of a document that is already invalid passes. */
  private final boolean isModerate;

  /** The collection's default, which applies to its validator. */
  private final BsonDocument collation;

  /** Reads the collection's current options. */
  OwnerValidator(Database database, MappedFragment fragment) {
    this.database = database;
    this.fragment = fragment;
    BsonDocument info = database.findCollectionInfo(fragment.collectionName());
    BsonDocument options = info == null ? new BsonDocument() : info.getDocument("options");
    collation = options.getDocument("collation", Database.BINARY_COLLATION.asDocument());
    BsonDocument declared = options.getDocument("validator", new BsonDocument());
    BsonArray conjuncts = declared.getArray("$and", new BsonArray());
    if (conjuncts.contains(ManagedSetup.GUARD)) {
      options = declared.getDocument("$comment", new BsonDocument());
      declared = conjuncts.getLast().asDocument();
    }
    BsonValue level = options.get("validationLevel");
    isModerate = new BsonString("moderate").equals(level);
    boolean isEnforced =
        !new BsonString("off").equals(level)
            && !new BsonString("warn").equals(options.get("validationAction"));
    validator = isEnforced ? declared : new BsonDocument();
  }

  BsonDocument getQuery() {
    return validator;
  }

  /**
   * Returns whether the validator names types or values for the property, and null is none of them.
   */
  boolean refusesNull(String path) {
    return refusesNull(validator, path);
  }

  private static boolean refusesNull(BsonDocument query, String path) {
    return (query.get(path) instanceof BsonDocument condition
            && (excludesNull(condition, NULL_SPELLINGS, "$type")
                || excludesNull(condition, NULL_VALUE, "$in")))
        || (query.get("$jsonSchema") instanceof BsonDocument schema
            && schemaRefusesNull(schema, List.of(path.split("\\.", -1))))
        || streamDocuments(query, "$and").anyMatch(conjunct -> refusesNull(conjunct, path))
        || (streamDocuments(query, "$or").anyMatch(option -> refusesNull(option, path))
            && streamDocuments(query, "$or")
                .anyMatch(new BsonDocument(path, BsonDocument.parse("{$exists: false}"))::equals));
  }

  private static boolean schemaRefusesNull(BsonDocument schema, List<String> names) {
    if (streamDocuments(schema, "allOf").anyMatch(part -> schemaRefusesNull(part, names))) {
      return true;
    }
    if (names.isEmpty()) {
      return excludesNull(schema, NULL_SPELLINGS, "bsonType", "type")
          || excludesNull(schema, NULL_VALUE, "enum");
    }
    return schema.getDocument("properties", new BsonDocument()).get(names.getFirst())
            instanceof BsonDocument property
        ? schemaRefusesNull(property, names.subList(1, names.size()))
        : BsonBoolean.FALSE.equals(schema.get("additionalProperties"));
  }

  /**
   * Returns whether one of the keywords has a value, or an array of them, that does not allow null.
   */
  private static boolean excludesNull(
      BsonDocument condition, List<BsonValue> spellings, String... keywords) {
    return Stream.of(keywords)
        .flatMap(keyword -> Stream.ofNullable(condition.get(keyword)))
        .anyMatch(
            allowed ->
                Collections.disjoint(
                    allowed.isArray() ? allowed.asArray() : List.of(allowed), spellings));
  }

  private static Stream<BsonDocument> streamDocuments(BsonDocument parent, String name) {
    return parent.getArray(name, new BsonArray()).stream().map(BsonValue::asDocument);
  }

  /** Returns those of the ids whose documents may stay invalid. Call it before they are written. */
  List<BsonValue> listExemptIds(ClientSession session, Set<BsonValue> ids) {
    return isModerate ? listInvalidIds(session, ids) : List.of();
  }

  /** Throws INVALID_REQUEST if the validator refuses a document with one of the ids. */
  void checkStoredRows(ClientSession session, Set<BsonValue> ids) {
    if (!listInvalidIds(session, ids).isEmpty()) {
      throw createRefusal();
    }
  }

  /** Like the validator, the query has the collection's default collation. */
  private List<BsonValue> listInvalidIds(ClientSession session, Set<BsonValue> ids) {
    return validator.isEmpty() || ids.isEmpty()
        ? List.of()
        : database
            .getCollection(fragment.collectionName())
            .find(session, Filters.and(Filters.in(SideCollections.ID, ids), Filters.nor(validator)))
            .projection(Projections.include(SideCollections.ID))
            .map(document -> document.get(SideCollections.ID))
            .into(new ArrayList<>());
  }

  private DocfedException createRefusal() {
    return new DocfedException(
        ErrorCode.INVALID_REQUEST,
        "source %s refuses the data: a row of %s fails the validator of the collection %s"
            .formatted(database.getSource(), fragment.getFragment(), fragment.collectionName()));
  }

  /** Throws INVALID_REQUEST if the validator refuses a document that the stages return. */
  void checkPipeline(String inputName, List<Bson> stages) {
    if (validator.isEmpty()) {
      return;
    }
    BsonArray pipeline = new BsonArray();
    Stream.concat(
            stages.stream(),
            Stream.of(Aggregates.match(Filters.nor(validator)), Aggregates.limit(1)))
        .forEach(stage -> pipeline.add(stage.toBsonDocument()));
    BsonDocument command =
        new BsonDocument("aggregate", new BsonString(inputName))
            .append("pipeline", pipeline)
            .append("collation", collation)
            .append("cursor", new BsonDocument());
    if (!database
        .getDatabase()
        .withTimeout(0, TimeUnit.MILLISECONDS)
        .runCommand(command, BsonDocument.class)
        .getDocument("cursor")
        .getArray("firstBatch")
        .isEmpty()) {
      throw createRefusal();
    }
  }
}

package io.docfed.store.mongodb;

import com.mongodb.client.model.Aggregates;
import com.mongodb.client.model.Filters;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.bson.codecs.BsonDocumentCodec;
import org.bson.conversions.Bson;

/**
 * Has the server evaluate a collection's own validator on the rows that the engine is about to
 * write. The writes themselves bypass validation, because the guard would refuse them.
 */
final class OwnerValidator {
  /** A command holds at most 16 MiB, and a row at most half of that. */
  private static final int MAX_BATCH_BYTES = 4 << 20;

  private static final int MAX_BATCH_SIZE = 1000;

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

  /** Throws INVALID_REQUEST if the validator refuses a row that the changes insert or update. */
  void checkChanges(List<DocumentChange> changes) {
    if (validator.isEmpty()) {
      return;
    }
    List<RawBsonDocument> batch = new ArrayList<>();
    int batchBytes = 0;
    for (DocumentChange change : changes) {
      for (RowChange row : change.rows()) {
        Row after = row.after();
        if (after == null || row.fragmentIndex() != fragment.getFragment().index()) {
          continue;
        }
        if (row.before() != null) {
          checkUpdate(change.id(), after);
          continue;
        }
        batch.add(
            new RawBsonDocument(
                fragment.createDocument(change.id(), after), new BsonDocumentCodec()));
        batchBytes += batch.getLast().getByteBuffer().remaining();
        if (batch.size() == MAX_BATCH_SIZE || batchBytes > MAX_BATCH_BYTES) {
          checkInserts(batch);
          batch.clear();
          batchBytes = 0;
        }
      }
    }
    if (!batch.isEmpty()) {
      checkInserts(batch);
    }
  }

  /** The validator also sees the stored document's unmapped properties. */
  private void checkUpdate(DocumentId id, Row row) {
    BsonDocument stored =
        database
            .getCollection(fragment.collectionName())
            .find(fragment.matchRows(id, List.of(row)))
            .collation(Database.BINARY_COLLATION)
            .first();
    if (stored != null) {
      List<Bson> pipeline = new ArrayList<>(selectLiterals(List.of(stored)));
      if (isModerate) {
        pipeline.add(Aggregates.match(validator));
      }
      pipeline.addAll(fragment.createUpdate(row));
      checkPipeline(getStateName(), pipeline);
    }
  }

  private void checkInserts(List<? extends BsonDocument> documents) {
    checkPipeline(getStateName(), selectLiterals(documents));
  }

  private String getStateName() {
    return new SideCollections(database.getSource()).getStateName();
  }

  /** Returns the stages that turn the one state record into the documents. */
  private static List<Bson> selectLiterals(List<? extends BsonDocument> documents) {
    return List.of(
        Aggregates.project(
            new BsonDocument("row", new BsonDocument("$literal", new BsonArray(documents)))),
        Aggregates.unwind("$row"),
        Aggregates.replaceRoot("$row"));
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
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST,
          "source %s refuses the data: a row of %s fails the validator of the collection %s"
              .formatted(database.getSource(), fragment.getFragment(), fragment.collectionName()));
    }
  }
}

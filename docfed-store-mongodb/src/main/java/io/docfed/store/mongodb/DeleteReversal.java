package io.docfed.store.mongodb;

import com.mongodb.MongoException;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.InsertManyOptions;
import com.mongodb.client.model.Projections;
import com.mongodb.client.model.Updates;
import com.mongodb.client.model.changestream.ChangeStreamDocument;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.store.mongodb.WriteClassifier.Checkpoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Inserts again the documents that other clients have deleted, which a validator cannot refuse. It
 * takes them from the change stream's pre-images. It can be repeated, because it skips stored
 * documents, and moves the checkpoint only with its last inserts. No write may overlap it.
 */
final class DeleteReversal {
  private static final Logger LOG = LoggerFactory.getLogger(DeleteReversal.class);

  /** MongoDB 6.0. */
  private static final int PRE_IMAGE_WIRE_VERSION = 17;

  /** A state property whose update marks a transaction as the engine's. */
  private static final String REVERSAL_COUNT = "reversal_count";

  private final Database database;
  private final SideCollections side;
  private final WriteClassifier classifier;
  private final ChangeFeed feed;
  private final Checkpoint start;
  private Checkpoint current;
  private List<ChangeStreamDocument<BsonDocument>> pendingDeletes = List.of();
  private long deleteCount;

  private DeleteReversal(
      Database database, SideCollections side, WriteClassifier classifier, Checkpoint start) {
    this.database = database;
    this.side = side;
    this.classifier = classifier;
    this.start = start;
    current = start;
    List<String> paths = new ArrayList<>(classifier.listEventPaths());
    paths.add(ChangeFeed.PRE_IMAGE_PATH);
    feed =
        new ChangeFeed(
            database, ChangeFeed.matchCollections(classifier.listCollectionNames()), paths);
  }

  static boolean isSupported(Database database) {
    return database.describeServer().getNumber("maxWireVersion").intValue()
        >= PRE_IMAGE_WIRE_VERSION;
  }

  /**
   * Writes nothing unless every write of other clients since the checkpoint is a delete with a
   * pre-image. Any other may be part of an operator's repair.
   */
  static void restoreDeletedRows(
      Database database, List<MappedFragment> fragments, SideCollections side, BsonDocument state) {
    Checkpoint checkpoint = WriteMonitor.findCheckpoint(database, side);
    if (checkpoint == null || !isSupported(database)) {
      return;
    }
    DeleteReversal reversal =
        new DeleteReversal(
            database, side, new WriteClassifier(database, fragments, side, state), checkpoint);
    if (reversal.isReversible()) {
      reversal.reverseDeletes();
    }
  }

  private boolean isReversible() {
    try {
      readDeletes(deletes -> deleteCount += deletes.size());
      return deleteCount > 0;
    } catch (DocfedException e) {
      if (e.getCode() != ErrorCode.SOURCE_ERROR) {
        throw e;
      }
      LOG.debug(
          "Source {} has writes of other clients that are no deletes", database.getSource(), e);
    } catch (MongoException e) {
      if (e.getCode() != ChangeFeed.HISTORY_LOST_CODE) {
        throw e;
      }
      LOG.debug("The oplog of source {} does not reach its checkpoint", database.getSource(), e);
    }
    return false;
  }

  private void reverseDeletes() {
    readDeletes(
        deletes -> {
          if (!pendingDeletes.isEmpty()) {
            insertPreImages(pendingDeletes, null);
          }
          pendingDeletes = deletes;
        });
    insertPreImages(pendingDeletes, current);
    LOG.warn(
        "Restored {} documents that another client had deleted from the database of managed source {}",
        deleteCount,
        database.getSource());
  }

  /** Passes on the other clients' deletes in batches. Throws SOURCE_ERROR at any other write. */
  private void readDeletes(Consumer<List<ChangeStreamDocument<BsonDocument>>> consumer) {
    current = start;
    feed.readUntilCurrent(
        start.time(),
        batch -> {
          List<ChangeStreamDocument<BsonDocument>> deletes = new ArrayList<>();
          current =
              classifier.verifyBatch(
                  current,
                  batch,
                  event -> event.getFullDocumentBeforeChange() != null && deletes.add(event));
          if (!deletes.isEmpty()) {
            if (current.time().equals(deletes.getLast().getClusterTime())) {
              // The next batch may have further events of that client's transaction.
              current = new Checkpoint(new BsonTimestamp(current.time().getValue() - 1), 0);
            }
            consumer.accept(deletes);
          }
          return true;
        });
  }

  private void insertPreImages(
      List<ChangeStreamDocument<BsonDocument>> deletes, @Nullable Checkpoint checkpoint) {
    try (ClientSession session = database.getClient().startSession()) {
      session.withTransaction(
          () -> {
            database
                .getCollection(side.getStateName())
                .updateOne(session, Filters.empty(), Updates.inc(REVERSAL_COUNT, 1L));
            groupPreImages(deletes)
                .forEach((name, documents) -> insertAbsent(session, name, documents));
            if (checkpoint != null) {
              database
                  .getCollection(side.getCheckpointName())
                  .updateOne(
                      session, Filters.empty(), WriteMonitor.createCheckpointUpdate(checkpoint));
            }
            return true;
          });
    }
  }

  /** Returns the deleted documents by collection and {@code _id}. */
  private static Map<String, Map<BsonValue, BsonDocument>> groupPreImages(
      List<ChangeStreamDocument<BsonDocument>> deletes) {
    Map<String, Map<BsonValue, BsonDocument>> documents = new HashMap<>();
    for (ChangeStreamDocument<BsonDocument> event : deletes) {
      BsonDocument document = Objects.requireNonNull(event.getFullDocumentBeforeChange());
      documents
          .computeIfAbsent(
              Objects.requireNonNull(event.getNamespace()).getCollectionName(),
              _ -> new HashMap<>())
          .put(document.get(SideCollections.ID), document);
    }
    return documents;
  }

  private void insertAbsent(
      ClientSession session, String collectionName, Map<BsonValue, BsonDocument> documentsById) {
    MongoCollection<BsonDocument> collection = database.getCollection(collectionName);
    collection
        .find(session, Filters.in(SideCollections.ID, List.copyOf(documentsById.keySet())))
        .projection(Projections.include(SideCollections.ID))
        .forEach(stored -> documentsById.remove(stored.get(SideCollections.ID)));
    if (!documentsById.isEmpty()) {
      collection.insertMany(
          session,
          List.copyOf(documentsById.values()),
          new InsertManyOptions().bypassDocumentValidation(true));
    }
  }
}

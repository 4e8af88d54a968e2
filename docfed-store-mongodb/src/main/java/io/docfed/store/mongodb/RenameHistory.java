package io.docfed.store.mongodb;

import com.mongodb.MongoException;
import com.mongodb.MongoNamespace;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.changestream.ChangeStreamDocument;
import com.mongodb.client.model.changestream.OperationType;
import java.util.List;
import java.util.Objects;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;
import org.jspecify.annotations.Nullable;

/** Finds a collection's earlier name in the change stream, where no UUID identifies it. */
final class RenameHistory {
  private static final int WINDOW_GROWTH = 4;

  private final ChangeFeed feed;
  private @Nullable ChangeStreamDocument<BsonDocument> lastEvent;
  private @Nullable BsonTimestamp resumeTime;

  private RenameHistory(Database database, String name) {
    feed =
        new ChangeFeed(
            database,
            Filters.or(
                Filters.eq("operationType", "dropDatabase"),
                Filters.and(
                    Filters.in("operationType", "rename", "drop"),
                    ChangeFeed.matchCollections(List.of(name)))),
            List.of());
  }

  /**
   * Returns whether the collection newName was called oldName before. The oplog's start is unknown,
   * so this searches ever longer periods until one has an event or exceeds the oplog.
   */
  static boolean isRenamed(Database database, String oldName, String newName) {
    RenameHistory history = new RenameHistory(database, newName);
    long nowSeconds = Integer.toUnsignedLong(database.readOperationTime().getTime());
    try {
      for (long seconds = 1;
          history.lastEvent == null && seconds < nowSeconds;
          seconds *= WINDOW_GROWTH) {
        history.readEvents(new BsonTimestamp((int) (nowSeconds - seconds), 0));
      }
    } catch (MongoException e) {
      if (e.getCode() != ChangeFeed.HISTORY_LOST_CODE) {
        throw e;
      }
      return false;
    }
    ChangeStreamDocument<BsonDocument> event = history.lastEvent;
    return event != null
        && hasName(event.getNamespace(), oldName)
        && hasName(event.getDestinationNamespace(), newName);
  }

  private static boolean hasName(@Nullable MongoNamespace namespace, String name) {
    return namespace != null && namespace.getCollectionName().equals(name);
  }

  private void readEvents(BsonTimestamp startTime) {
    for (resumeTime = startTime; resumeTime != null; ) {
      BsonTimestamp time = resumeTime;
      resumeTime = null;
      feed.readUntilCurrent(time, this::addBatch);
    }
  }

  /** Returns false at a drop of the database, which ends its change stream. */
  private boolean addBatch(ChangeFeed.Batch batch) {
    for (ChangeStreamDocument<BsonDocument> event : batch.events()) {
      lastEvent = event;
      if (event.getOperationType() == OperationType.DROP_DATABASE) {
        resumeTime =
            new BsonTimestamp(Objects.requireNonNull(event.getClusterTime()).getValue() + 1);
        return false;
      }
    }
    return true;
  }
}

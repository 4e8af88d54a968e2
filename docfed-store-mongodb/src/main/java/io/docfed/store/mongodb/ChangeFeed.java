package io.docfed.store.mongodb;

import com.mongodb.ReadConcern;
import com.mongodb.client.MongoChangeStreamCursor;
import com.mongodb.client.MongoCursor;
import com.mongodb.client.model.Aggregates;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Projections;
import com.mongodb.client.model.changestream.ChangeStreamDocument;
import com.mongodb.client.model.changestream.FullDocumentBeforeChange;
import io.docfed.model.Deadline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;
import org.bson.conversions.Bson;
import org.jspecify.annotations.Nullable;

/** Reads the change stream of some collections in batches. For one thread at a time. */
final class ChangeFeed {
  /** The event's path of the document before its change. */
  static final String PRE_IMAGE_PATH = "fullDocumentBeforeChange";

  /** The server's error code for a start time that its oplog no longer reaches. */
  static final int HISTORY_LOST_CODE = 286;

  /** An idle primary writes an oplog entry every 10 s. */
  private static final Duration MAX_STALL = Duration.ofSeconds(25);

  /** The type byte of the timestamp that starts a resume token. */
  private static final String TIMESTAMP_PREFIX = "82";

  private static final int TIMESTAMP_DIGIT_COUNT = 16;
  private static final int BATCH_SIZE = 10_000;

  /**
   * Events in the order of their cluster times.
   *
   * @param endTime the cluster time up to which the server has read its oplog
   */
  record Batch(List<ChangeStreamDocument<BsonDocument>> events, BsonTimestamp endTime) {}

  private final Database database;
  private final List<Bson> pipeline;
  private final boolean readsPreImages;
  private @Nullable MongoChangeStreamCursor<ChangeStreamDocument<BsonDocument>> cursor;

  /** An event has its type, collection and time, and the further eventPaths. */
  ChangeFeed(Database database, Bson filter, List<String> eventPaths) {
    this.database = database;
    List<String> paths = new ArrayList<>(List.of("operationType", "ns", "to", "clusterTime"));
    paths.addAll(eventPaths);
    readsPreImages = eventPaths.contains(PRE_IMAGE_PATH);
    pipeline = List.of(Aggregates.match(filter), Aggregates.project(Projections.include(paths)));
  }

  static Bson matchCollections(List<String> names) {
    return Filters.or(Filters.in("ns.coll", names), Filters.in("to.coll", names));
  }

  /**
   * Passes on the batches from startTime until the stream has reached the present, or the consumer
   * returns false. Then closes the cursor.
   */
  void readUntilCurrent(BsonTimestamp startTime, Predicate<Batch> consumer) {
    BsonTimestamp endTime = database.readOperationTime();
    BsonTimestamp reachedTime = startTime;
    Deadline progressDeadline = Deadline.after(MAX_STALL);
    try {
      while (true) {
        Batch batch = readBatch(startTime);
        // A batch with events can end within a transaction.
        if (!consumer.test(batch)
            || (batch.events().isEmpty() && batch.endTime().compareTo(endTime) >= 0)) {
          return;
        }
        if (!batch.events().isEmpty() || !batch.endTime().equals(reachedTime)) {
          reachedTime = batch.endTime();
          progressDeadline = Deadline.after(MAX_STALL);
        } else if (progressDeadline.isExpired()) {
          throw database.createUnreachableException(
              "its MongoDB writes do not reach a majority of the replica set");
        }
      }
    } finally {
      closeCursor();
    }
  }

  /** Waits at most 1 ms for an event. A new cursor starts at startTime, inclusive. */
  Batch readBatch(BsonTimestamp startTime) {
    if (cursor == null) {
      cursor =
          database
              .getDatabase()
              .withReadConcern(ReadConcern.MAJORITY)
              .watch(pipeline, BsonDocument.class)
              .fullDocumentBeforeChange(
                  readsPreImages
                      ? FullDocumentBeforeChange.WHEN_AVAILABLE
                      : FullDocumentBeforeChange.DEFAULT)
              .startAtOperationTime(startTime)
              .batchSize(BATCH_SIZE)
              .maxAwaitTime(1, TimeUnit.MILLISECONDS)
              .cursor();
    }
    ChangeStreamDocument<BsonDocument> first = cursor.tryNext();
    if (first == null) {
      return new Batch(List.of(), readTime(Objects.requireNonNull(cursor.getResumeToken())));
    }
    List<ChangeStreamDocument<BsonDocument>> events = new ArrayList<>(List.of(first));
    while (cursor.available() > 0) {
      events.add(cursor.next());
    }
    return new Batch(events, Objects.requireNonNull(events.getLast().getClusterTime()));
  }

  /** Makes the next {@link #readBatch} open a new cursor. */
  void closeCursor() {
    MongoCursor<?> current = cursor;
    cursor = null;
    if (current != null) {
      current.close();
    }
  }

  /** An empty batch reports its progress only in its resume token. */
  private BsonTimestamp readTime(BsonDocument resumeToken) {
    String data = resumeToken.getString("_data").getValue();
    if (!data.startsWith(TIMESTAMP_PREFIX)) {
      throw database.createError(
          "this MongoDB version has an unknown format of resume tokens: expected the prefix "
              + TIMESTAMP_PREFIX);
    }
    int start = TIMESTAMP_PREFIX.length();
    return new BsonTimestamp(
        HexFormat.fromHexDigitsToLong(data, start, start + TIMESTAMP_DIGIT_COUNT));
  }
}

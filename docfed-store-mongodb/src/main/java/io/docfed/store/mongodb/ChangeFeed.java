package io.docfed.store.mongodb;

import com.mongodb.ReadConcern;
import com.mongodb.client.MongoChangeStreamCursor;
import com.mongodb.client.MongoCursor;
import com.mongodb.client.model.Aggregates;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Projections;
import com.mongodb.client.model.changestream.ChangeStreamDocument;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;
import org.bson.conversions.Bson;
import org.jspecify.annotations.Nullable;

/** Reads the change stream of some collections in batches. For one thread at a time. */
final class ChangeFeed {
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
  private @Nullable MongoChangeStreamCursor<ChangeStreamDocument<BsonDocument>> cursor;

  /** An event has its type, collection and time, and the further eventPaths. */
  ChangeFeed(Database database, List<String> collectionNames, List<String> eventPaths) {
    this.database = database;
    List<String> paths = new ArrayList<>(List.of("operationType", "ns", "to", "clusterTime"));
    paths.addAll(eventPaths);
    pipeline =
        List.of(
            Aggregates.match(
                Filters.or(
                    Filters.in("ns.coll", collectionNames),
                    Filters.in("to.coll", collectionNames))),
            Aggregates.project(Projections.include(paths)));
  }

  /** Waits at most 1 ms for an event. A new cursor starts at startTime, inclusive. */
  Batch readBatch(BsonTimestamp startTime) {
    if (cursor == null) {
      cursor =
          database
              .getDatabase()
              .withReadConcern(ReadConcern.MAJORITY)
              .watch(pipeline, BsonDocument.class)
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

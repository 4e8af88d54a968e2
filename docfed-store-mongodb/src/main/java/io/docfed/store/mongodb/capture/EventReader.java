package io.docfed.store.mongodb.capture;

import com.google.common.collect.Lists;
import com.mongodb.MongoException;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Aggregates;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Projections;
import io.docfed.source.capture.ContinuityException;
import io.docfed.source.capture.ReadAheadQueue;
import io.docfed.store.mongodb.Database;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Reads one change stream cursor ahead of capture. It sends the commands itself, because the
 * driver's change stream resumes from a time, which a restored oplog also accepts (M4).
 */
final class EventReader implements AutoCloseable {
  private static final int BATCH_SIZE = 2_000;
  private static final int AWAIT_MILLIS = 1_000;
  private static final BsonString CURSOR_NAMESPACE = new BsonString("$cmd.aggregate");

  private static final int CAPPED_POSITION_LOST = 136;
  private static final int INVALID_RESUME_TOKEN = 260;
  private static final int CHANGE_STREAM_FATAL_ERROR = 280;
  private static final int CHANGE_STREAM_HISTORY_LOST = 286;
  private static final int BSON_OBJECT_TOO_LARGE = 10334;

  private final Database database;
  private final ReadAheadQueue<BsonArray> batches = new ReadAheadQueue<>();
  private final Thread thread;
  private volatile @Nullable BsonInt64 cursorId;
  private volatile boolean isClosed;
  private Iterator<BsonValue> events = Collections.emptyIterator();

  /** Starts to read. The start has the stage's option resumeAfter or startAtOperationTime. */
  EventReader(Database database, List<CapturedCollection> collections, BsonDocument start) {
    this.database = database;
    BsonDocument command = createAggregate(database, collections, start);
    // Interrupting a virtual thread closes its socket.
    thread = Thread.ofVirtual().name("capture-reader").start(() -> readBatches(command));
  }

  private static BsonDocument createAggregate(
      Database database, List<CapturedCollection> collections, BsonDocument start) {
    BsonDocument options =
        BsonDocument.parse(
            "{fullDocument: 'whenAvailable', fullDocumentBeforeChange: 'whenAvailable', showExpandedEvents: true}");
    options.putAll(start);
    List<String> names = new ArrayList<>(Lists.transform(collections, CapturedCollection::name));
    names.add(BarrierCollection.formatName(database));
    BsonDocument match =
        Aggregates.match(
                Filters.or(
                    Filters.in("ns.coll", names),
                    Filters.in("to.coll", names),
                    Filters.eq("operationType", "dropDatabase")))
            .toBsonDocument();
    BsonDocument projection =
        Aggregates.project(Projections.include(listEventPaths(collections))).toBsonDocument();
    return new BsonDocument("aggregate", new BsonInt32(1))
        .append(
            "pipeline",
            new BsonArray(List.of(new BsonDocument("$changeStream", options), match, projection)))
        .append("cursor", new BsonDocument("batchSize", new BsonInt32(0)));
  }

  /** Of a pre-image only the keys are needed, so an event is not much larger than a document. */
  private static List<String> listEventPaths(List<CapturedCollection> collections) {
    List<String> paths =
        Lists.newArrayList(
            "operationType",
            "ns",
            "to",
            "clusterTime",
            "lsid",
            "txnNumber",
            "operationDescription.indexes",
            formatImagePath(EventDecoder.POST_IMAGE, BarrierCollection.TOKEN_PROPERTY));
    for (CapturedCollection collection : collections) {
      collection
          .listReadPaths()
          .forEach(path -> paths.add(formatImagePath(EventDecoder.POST_IMAGE, path)));
      collection
          .listKeyPaths()
          .forEach(path -> paths.add(formatImagePath(EventDecoder.PRE_IMAGE, path)));
    }
    return paths;
  }

  /** A projection of a longer path would hide a parent that is not a document. */
  private static String formatImagePath(String image, String path) {
    return image + "." + path.replaceFirst("\\..*", "");
  }

  private void readBatches(BsonDocument aggregate) {
    // A getMore's maxTimeMS is its wait for events, so the driver must not add its own.
    MongoDatabase target = database.getDatabase().withTimeout(0, TimeUnit.MILLISECONDS);
    try (ClientSession session = database.getClient().startSession()) {
      cursorId =
          target
              .runCommand(session, aggregate, BsonDocument.class)
              .getDocument("cursor")
              .getInt64("id");
      BsonDocument getMore =
          new BsonDocument("getMore", cursorId)
              .append("collection", CURSOR_NAMESPACE)
              .append("batchSize", new BsonInt32(BATCH_SIZE))
              .append("maxTimeMS", new BsonInt32(AWAIT_MILLIS));
      while (true) {
        RawBsonDocument reply = target.runCommand(session, getMore, RawBsonDocument.class);
        BsonArray batch = reply.getDocument("cursor").getArray("nextBatch");
        while (!batches.tryAddMessage(batch, reply.getByteLength(), Duration.ofMinutes(1))) {
          // An idle cursor that times out meanwhile fails the next getMore.
        }
      }
    } catch (InterruptedException _) {
      batches.addFailure(database.createUnreachableException("its change stream was closed"));
    } catch (RuntimeException e) {
      batches.addFailure(isClosed ? e : translateFailure(e));
    }
  }

  private RuntimeException translateFailure(RuntimeException failure) {
    return switch (failure instanceof MongoException cause ? cause.getCode() : 0) {
      case CAPPED_POSITION_LOST, CHANGE_STREAM_HISTORY_LOST ->
          new ContinuityException("the oplog no longer reaches back to the last captured change");
      case INVALID_RESUME_TOKEN, CHANGE_STREAM_FATAL_ERROR ->
          new ContinuityException(
              "the oplog lacks the last captured change, as after a restore or a forced reconfiguration");
      case BSON_OBJECT_TOO_LARGE -> new ContinuityException("a change event exceeds 16 MiB");
      default -> database.translateFailure(failure);
    };
  }

  /** Returns the next event. Returns null after the timeout, a wake-up or an empty batch. */
  @Nullable RawBsonDocument pollEvent(Duration timeout) {
    if (!events.hasNext()) {
      BsonArray batch = batches.pollMessage(timeout);
      events = batch == null ? Collections.emptyIterator() : batch.iterator();
    }
    return events.hasNext() ? (RawBsonDocument) events.next() : null;
  }

  void wakeUp() {
    batches.wakeUp();
  }

  @Override
  public void close() {
    isClosed = true;
    thread.interrupt();
    BsonInt64 id = cursorId;
    if (id == null) {
      return;
    }
    try {
      database
          .getDatabase()
          .withTimeout(1, TimeUnit.SECONDS)
          .runCommand(
              new BsonDocument("killCursors", CURSOR_NAMESPACE)
                  .append("cursors", new BsonArray(List.of(id))));
    } catch (MongoException _) {
      // The server ends the cursor when its session expires.
    }
  }
}

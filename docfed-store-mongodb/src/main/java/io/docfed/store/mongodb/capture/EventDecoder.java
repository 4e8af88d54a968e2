package io.docfed.store.mongodb.capture;

import com.google.common.collect.Maps;
import io.docfed.source.capture.ChangeEvent;
import io.docfed.source.capture.ContinuityException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** Turns the documents of a change stream into whole transactions. It does no I/O. */
final class EventDecoder {
  static final String PRE_IMAGE = "fullDocumentBeforeChange";
  static final String POST_IMAGE = "fullDocument";

  /**
   * A transaction's end is known only from the next event (M2). Until then a small one is held
   * back, so that the session can commit the earlier ones.
   */
  private static final int MAX_HELD_BYTES = 1 << 20;

  private final Map<String, CapturedCollection> collectionsByName;
  private final String barrierCollectionName;
  private final long fingerprint;
  private final Deque<ChangeEvent> readyEvents = new ArrayDeque<>();
  private final Deque<ChangeEvent> heldEvents = new ArrayDeque<>();
  private long transactionBytes;

  /** The lsid and txnNumber of the open transaction. */
  private @Nullable List<BsonValue> transactionId;

  private StreamPosition position;

  EventDecoder(
      List<CapturedCollection> collections, String barrierCollectionName, StreamPosition start) {
    collectionsByName = Maps.uniqueIndex(collections, CapturedCollection::name);
    this.barrierCollectionName = barrierCollectionName;
    fingerprint = start.fingerprint();
    position = start;
  }

  @Nullable ChangeEvent pollEvent() {
    return readyEvents.poll();
  }

  boolean isInTransaction() {
    return transactionId != null;
  }

  /** Returns the time of the last decoded event. */
  BsonTimestamp getClusterTime() {
    return position.clusterTime();
  }

  /** Throws a {@link ContinuityException} if rows may have changed without an event. */
  void decodeEvent(BsonDocument event, int byteCount) {
    List<BsonValue> eventTransactionId =
        event.containsKey("txnNumber")
            ? List.of(event.getDocument("lsid"), event.getNumber("txnNumber"))
            : null;
    if (transactionId != null && !transactionId.equals(eventTransactionId)) {
      endTransaction();
    }
    transactionId = eventTransactionId;
    position =
        new StreamPosition(
            fingerprint, event.getTimestamp("clusterTime"), event.getDocument("_id"));
    decodeOperation(event);
    transactionBytes += byteCount;
    if (transactionId == null) {
      endTransaction();
    } else if (transactionBytes > MAX_HELD_BYTES) {
      releaseHeldEvents();
    }
  }

  private void endTransaction() {
    heldEvents.add(new ChangeEvent.Commit(position.encode()));
    releaseHeldEvents();
    transactionBytes = 0;
  }

  private void releaseHeldEvents() {
    readyEvents.addAll(heldEvents);
    heldEvents.clear();
  }

  private void decodeOperation(BsonDocument event) {
    String type = event.getString("operationType").getValue();
    String name = findCollectionName(event, "ns");
    CapturedCollection collection = collectionsByName.get(name);
    if (collection == null) {
      decodeUnmappedOperation(event, type, name);
      return;
    }
    switch (type) {
      case "insert", "update", "replace", "delete" -> {
        BsonDocument before = type.equals("insert") ? null : requireImage(event, PRE_IMAGE, name);
        BsonDocument after = type.equals("delete") ? null : requireImage(event, POST_IMAGE, name);
        collection.decodeChange(before, after, heldEvents::add);
      }
      case "createIndexes", "dropIndexes" -> checkIndexes(collection, event);
      default -> throw createDdlError(type, name);
    }
  }

  private void decodeUnmappedOperation(BsonDocument event, String type, String name) {
    String targetName = findCollectionName(event, "to");
    if (collectionsByName.containsKey(targetName)) {
      throw new ContinuityException("a rename has replaced the collection " + targetName);
    }
    if (name.isEmpty()) {
      throw new ContinuityException("the database has had the event " + type);
    }
    String token = BarrierCollection.findToken(findImage(event, POST_IMAGE));
    if (name.equals(barrierCollectionName) && token != null) {
      heldEvents.add(new ChangeEvent.Barrier(token));
    }
  }

  /** Before the creation of a key's index, two documents may have had one key (M5). */
  private static void checkIndexes(CapturedCollection collection, BsonDocument event) {
    BsonArray indexes = event.getDocument("operationDescription").getArray("indexes");
    for (BsonValue index : indexes) {
      if (collection.listFragments().stream()
          .anyMatch(fragment -> CapturedCollection.isKeyIndex(index.asDocument(), fragment))) {
        throw new ContinuityException(
            "the unique index %s of %s was created or dropped"
                .formatted(index.asDocument().getString("name").getValue(), collection.name()));
      }
    }
  }

  private static ContinuityException createDdlError(String type, String name) {
    return new ContinuityException(
        "the collection %s has had the command %s"
            .formatted(name, type.equals("modify") ? "collMod" : type));
  }

  /** Returns the empty string if the event has no such namespace, or only a database's. */
  private static String findCollectionName(BsonDocument event, String property) {
    return event.get(property) instanceof BsonDocument namespace && namespace.containsKey("coll")
        ? namespace.getString("coll").getValue()
        : "";
  }

  private static @Nullable BsonDocument findImage(BsonDocument event, String property) {
    return event.get(property) instanceof BsonDocument image ? image : null;
  }

  private static BsonDocument requireImage(BsonDocument event, String property, String name) {
    BsonDocument image = findImage(event, property);
    if (image == null) {
      throw new ContinuityException(
          "the server has no pre-image of a change in %s, as after changeStreamOptions.preAndPostImages.expireAfterSeconds"
              .formatted(name));
    }
    return image;
  }
}

package io.docfed.store.mongodb.capture;

import com.mongodb.WriteConcern;
import com.mongodb.client.ClientSession;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.ReplaceOptions;
import io.docfed.source.capture.LiveSources;
import io.docfed.store.mongodb.Database;
import java.util.concurrent.ThreadLocalRandom;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonString;
import org.bson.BsonTimestamp;
import org.jspecify.annotations.Nullable;

/**
 * The only collection that capture writes to. It has one document for each docfed cluster, and a
 * barrier replaces that document (M3).
 */
record BarrierCollection(Database database, long clusterId) {
  static final String TOKEN_PROPERTY = "token";

  static String formatName(Database database) {
    return LiveSources.formatObjectName(database.getSource().name()) + "_barriers";
  }

  /** Returns null if the event's document is not a barrier's. */
  static @Nullable String findToken(@Nullable BsonDocument document) {
    return document != null && document.get(TOKEN_PROPERTY) instanceof BsonString token
        ? token.getValue()
        : null;
  }

  /** Waits only for the primary, since the stream delivers the barrier once a majority has it. */
  void writeBarrier(String token) {
    var _ = replaceDocument(token, WriteConcern.W1);
  }

  /** Returns the cluster time of a barrier that a majority has confirmed. */
  BsonTimestamp commitEmptyBarrier() {
    return replaceDocument("", WriteConcern.MAJORITY);
  }

  private BsonTimestamp replaceDocument(String token, WriteConcern concern) {
    // A replacement that changes nothing has no oplog entry.
    BsonDocument document =
        new BsonDocument(TOKEN_PROPERTY, new BsonString(token))
            .append("nonce", new BsonInt64(ThreadLocalRandom.current().nextLong()));
    return database.call(
        () -> {
          try (ClientSession session = database.getClient().startSession()) {
            database
                .getCollection(formatName(database))
                .withWriteConcern(concern)
                .replaceOne(
                    session, Filters.eq(clusterId), document, new ReplaceOptions().upsert(true));
            return database.requireClusterTime(session.getOperationTime());
          }
        });
  }
}

package io.docfed.store.mongodb;

import com.mongodb.MongoOperationTimeoutException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonString;

/**
 * Proves that no other member has become the primary. One that is cut off reports itself as the
 * primary until it notices, and lacks the later writes meanwhile.
 */
final class PrimaryCheck {
  private static final long TIMEOUT_SECONDS = 5;

  /** A router sends a query without a filter to each shard that holds a part of the collection. */
  private static final BsonDocument LINEARIZABLE_READ =
      BsonDocument.parse(
          "{projection: {_id: 1}, limit: 1, singleBatch: true, readConcern: {level: 'linearizable'}}");

  private PrimaryCheck() {}

  /**
   * Throws SOURCE_UNREACHABLE unless a majority confirms the primary of each collection.
   *
   * @param server the answer to {@code hello}
   */
  static void confirmPrimary(Database database, BsonDocument server, List<String> collectionNames) {
    boolean isRouter = new BsonString("isdbgrid").equals(server.get("msg"));
    if (!isRouter && server.getArray("hosts", new BsonArray()).size() < 2) {
      return;
    }
    for (String name : isRouter ? collectionNames : collectionNames.subList(0, 1)) {
      BsonDocument command = new BsonDocument("find", new BsonString(name));
      command.putAll(LINEARIZABLE_READ);
      try {
        var _ =
            database
                .getDatabase()
                .withTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .runCommand(command);
      } catch (MongoOperationTimeoutException _) {
        throw database.createUnreachableException(
            "a majority of its MongoDB replica set has not confirmed the primary within %d s"
                .formatted(TIMEOUT_SECONDS));
      }
    }
  }
}

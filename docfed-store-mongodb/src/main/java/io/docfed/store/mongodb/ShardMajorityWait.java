package io.docfed.store.mongodb;

import com.mongodb.MongoOperationTimeoutException;
import com.mongodb.client.MongoDatabase;
import io.docfed.model.Deadline;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonTimestamp;

/**
 * Waits, through a router, until each shard's majority commit point includes its latest write. A
 * router takes a snapshot at the last time that it has seen, which precedes the writes that other
 * routers have sent since. Thread-safe.
 */
final class ShardMajorityWait {
  private static final long ATTEMPT_TIMEOUT_SECONDS = 1;
  private static final BsonTimestamp NONE = new BsonTimestamp();

  private final Database database;
  private final String collectionName;
  private final MajorityWait majorityWait;

  /** The first time that was awaited in vain since the last success, or NONE. */
  private final AtomicReference<BsonTimestamp> unconfirmedTime = new AtomicReference<>(NONE);

  ShardMajorityWait(Database database, String collectionName) {
    this.collectionName = collectionName;
    this.database = database;
    majorityWait = new MajorityWait(database);
  }

  void awaitLatestWrite(Deadline deadline) {
    BsonTimestamp writeTime =
        database.requireClusterTime(
            readFromAllShards(database.getDatabase(), BsonDocument.parse("{level: 'local'}"))
                .getTimestamp("operationTime", null));
    BsonDocument readConcern =
        BsonDocument.parse("{level: 'majority'}").append("afterClusterTime", writeTime);
    MongoDatabase attempts =
        database.getDatabase().withTimeout(ATTEMPT_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    while (true) {
      deadline.check();
      try {
        var _ = readFromAllShards(attempts, readConcern);
        unconfirmedTime.set(NONE);
        return;
      } catch (MongoOperationTimeoutException _) {
        majorityWait.checkProgress(
            unconfirmedTime.updateAndGet(time -> time.equals(NONE) ? writeTime : time));
      }
    }
  }

  /** A router sends a query without a filter to each shard that holds a part of the collection. */
  private BsonDocument readFromAllShards(MongoDatabase router, BsonDocument readConcern) {
    BsonDocument command = new BsonDocument("find", new BsonString(collectionName));
    command.putAll(BsonDocument.parse("{projection: {_id: 1}, limit: 1, singleBatch: true}"));
    return router.runCommand(command.append("readConcern", readConcern), BsonDocument.class);
  }
}

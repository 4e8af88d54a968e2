package io.docfed.store.mongodb;

import java.util.concurrent.TimeUnit;
import org.bson.BsonTimestamp;
import org.jspecify.annotations.Nullable;

/**
 * Ends the waits for a replica set's majority commit point once it has stopped, as it does while
 * the only secondary is down. Later waits fail at once, until it advances. Thread-safe.
 */
final class MajorityWait {
  private static final long MAX_STALL_SECONDS = 5;

  private final Database database;
  private @Nullable BsonTimestamp lastTime;
  private long lastProgressNanos;

  MajorityWait(Database database) {
    this.database = database;
  }

  /**
   * Throws SOURCE_UNREACHABLE if the commit point has stopped.
   *
   * @param reachedTime a time that follows the commit point, and precedes the one that is awaited
   */
  synchronized void checkProgress(BsonTimestamp reachedTime) {
    if (!reachedTime.equals(lastTime)) {
      lastTime = reachedTime;
      lastProgressNanos = System.nanoTime();
    } else if (System.nanoTime() - lastProgressNanos
        > TimeUnit.SECONDS.toNanos(MAX_STALL_SECONDS)) {
      throw database.createUnreachableException(
          "a majority of its MongoDB replica set has confirmed no write for %d s"
              .formatted(MAX_STALL_SECONDS));
    }
  }
}

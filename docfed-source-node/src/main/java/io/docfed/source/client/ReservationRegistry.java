package io.docfed.source.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Shard;
import java.util.Map;
import java.util.UUID;

/**
 * Records in the log's metadata which shards have acknowledged a write that excludes others. That
 * reservation is only in the store, which can lose it in a failover, a restore or a copy.
 */
public final class ReservationRegistry {
  private static final String REGISTERED_PREFIX = CommitLog.WRITE_ONCE_PREFIX + "has-reservations/";
  private static final String INVALIDATION_PREFIX = "reservation-invalidation/";

  private ReservationRegistry() {}

  /** Must precede the acknowledgement of the shard's first reservation. */
  public static void registerShard(CommitLog log, Shard shard, Deadline deadline) {
    if (!isRegistered(shard, log.getKnownMetadata())) {
      log.putMetadata(REGISTERED_PREFIX + shard.getName(), new byte[1], deadline);
      var _ = log.readMetadata(deadline);
    }
  }

  public static boolean isRegistered(Shard shard, Map<String, byte[]> metadata) {
    return metadata.containsKey(REGISTERED_PREFIX + shard.getName());
  }

  /**
   * Commits a fence, and returns its number. Each amendment or import that the shard has
   * acknowledged either precedes the fence, or is tried again before it commits.
   */
  public static long invalidateReservations(CommitLog log, Shard shard, Deadline deadline) {
    log.putMetadata(
        INVALIDATION_PREFIX + shard.getName(),
        UUID.randomUUID().toString().getBytes(UTF_8),
        deadline);
    return log.commitShardFence(shard.getName(), deadline);
  }

  /** Returns an id that changes with each {@link #invalidateReservations} of the shard. */
  public static String getInvalidationId(Shard shard, Map<String, byte[]> metadata) {
    return new String(
        metadata.getOrDefault(INVALIDATION_PREFIX + shard.getName(), new byte[0]), UTF_8);
  }
}

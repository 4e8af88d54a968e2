package io.docfed.source.node.apply;

import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.CommitPage;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Shard;
import io.docfed.source.client.ReservationRegistry;
import io.docfed.source.node.lifecycle.NodeState;
import io.docfed.source.node.lifecycle.ReplicaContext;
import io.docfed.source.node.storage.ShardData;
import io.docfed.source.node.storage.ShardStorage;
import java.util.concurrent.TimeUnit;

/** Deletes the before-images that no snapshot needs, and the writes that can no longer commit. */
public final class DataExpiry {
  private static final long EXPIRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Shard shard;
  private final CommitLog log;
  private final NodeState state;
  private final ShardStorage storage;
  private final Deadline lifetime;
  private long expiryNanos = System.nanoTime();

  /** The last fence that this node has committed. No older prepare can commit. */
  private long fenceNumber;

  public DataExpiry(ReplicaContext context) {
    shard = context.shard();
    log = context.log();
    state = context.state();
    storage = context.storage();
    lifetime = context.lifetime();
  }

  /** Runs at most once a second, after the page has been applied. Returns whether it has run. */
  boolean tryExpire(CommitPage page) {
    if (System.nanoTime() - expiryNanos < EXPIRY_INTERVAL_NANOS) {
      return false;
    }
    expiryNanos = System.nanoTime();
    storage.run(
        data -> {
          data.versions.expire(page.horizon());
          if (page.position().number() >= Math.max(page.headNumber(), fenceNumber)) {
            expireUncommittedWrites(data, Math.max(page.horizon(), fenceNumber));
          }
        });
    return true;
  }

  /**
   * The horizon is slow, and stops while nothing commits. So if abandoned writes are in the way, a
   * fence makes the log reject them, and the next call deletes them.
   */
  private void expireUncommittedWrites(ShardData data, long oldestSnapshot) {
    data.intents.expire(oldestSnapshot);
    data.documents.expire(oldestSnapshot);
    data.moves.expire(oldestSnapshot);
    data.imports.discardAbandoned(log);
    if (state.isReady() && (data.intents.needsFence() || data.documents.needsFence())) {
      fenceNumber = log.commitShardFence(shard.getName(), lifetime);
      expiryNanos -= EXPIRY_INTERVAL_NANOS;
    }
  }

  /**
   * Keeps the writes that this node has acknowledged with its previous store from committing.
   * Returns false if one has committed meanwhile, which the node must apply before its next dry
   * run.
   */
  public boolean invalidateEarlierReservations() {
    if (!ReservationRegistry.isRegistered(shard, log.readMetadata(lifetime))) {
      return true;
    }
    fenceNumber = ReservationRegistry.invalidateReservations(log, shard, lifetime);
    return state.getAppliedCommit() >= log.readSnapshot(lifetime).getLastCommit(shard);
  }
}

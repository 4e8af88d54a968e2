package io.docfed.source.node.prepare;

import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.source.node.lifecycle.NodeState;
import io.docfed.source.node.storage.ShardStorage;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits a fence when a database's constraints change under prepared amendments. Their mediators
 * then prepare them again.
 */
public final class RuleMonitor implements Runnable, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RuleMonitor.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

  private final String shardName;
  private final CommitLog log;
  private final NodeState state;
  private final ShardStorage storage;
  private final Deadline lifetime = Deadline.createUnlimited();

  public RuleMonitor(String shardName, CommitLog log, NodeState state, ShardStorage storage) {
    this.shardName = shardName;
    this.log = log;
    this.state = state;
    this.storage = storage;
  }

  @Override
  public void run() {
    while (!lifetime.isCancelled()) {
      try {
        if (state.isReady() || state.hasBacklog()) {
          storage.run(data -> data.intents.fenceIfRulesChanged(this::commitFence));
        }
      } catch (RuntimeException e) {
        LOG.debug("Checking the store's rules failed, and will be retried", e);
      }
      LockSupport.parkNanos(CHECK_INTERVAL.toNanos());
    }
  }

  private void commitFence() {
    var _ = log.commitShardFence(shardName, lifetime);
  }

  @Override
  public void close() {
    lifetime.cancel();
  }
}

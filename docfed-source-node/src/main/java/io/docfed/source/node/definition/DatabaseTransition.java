package io.docfed.source.node.definition;

import io.docfed.model.DocfedException;
import io.docfed.source.node.baseline.AdoptionCommits;
import io.docfed.source.node.lifecycle.NodeState;
import io.docfed.source.node.lifecycle.ReplicaContext;
import io.docfed.source.wire.SourceDefinition;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes a new definition on a managed database once the node is ready, and then ends. It
 * records the values that the definition adds, and releases the tables that it no longer maps.
 */
public final class DatabaseTransition implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(DatabaseTransition.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  private final ReplicaContext context;
  private final SourceHistory history;
  private final AdoptionCommits commits;
  private volatile boolean hasRecordedValues;

  public DatabaseTransition(ReplicaContext context, AdoptionCommits commits) {
    this.context = context;
    this.commits = commits;
    history = context.state().getHistory();
    hasRecordedValues = history.unrecordedSince() == null;
  }

  /** Returns whether no write can change a value that still lacks its checksum. */
  public boolean acceptsWrites() {
    return hasRecordedValues;
  }

  @Override
  public void run() {
    NodeState state = context.state();
    while (!context.lifetime().isCancelled() && !state.isStopped()) {
      Duration delay = POLL_INTERVAL;
      try {
        if (state.isReady() && !state.isProposed() && tryRecordValues()) {
          // The node keeps answering while this waits for a lock.
          context.storage().run(data -> data.store.releaseUnmappedTables());
          return;
        }
      } catch (DocfedException e) {
        LOG.warn("Cannot complete the definition of {} yet: {}", context.shard(), e.getMessage());
        delay = RETRY_INTERVAL;
      } catch (RuntimeException | Error e) {
        state.fail(e);
      }
      LockSupport.parkNanos(delay.toNanos());
    }
  }

  private boolean tryRecordValues() {
    SourceDefinition recorded = history.unrecordedSince();
    if (!hasRecordedValues
        && recorded != null
        && commits.tryRecordEdit(recorded, context.lifetime())) {
      history.markRecorded(context.shard(), context.log(), context.lifetime());
      hasRecordedValues = true;
    }
    return hasRecordedValues;
  }
}

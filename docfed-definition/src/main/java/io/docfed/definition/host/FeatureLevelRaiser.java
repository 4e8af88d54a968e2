package io.docfed.definition.host;

import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.FeatureLevel;
import io.docfed.definition.placement.PlacementLog;
import io.docfed.definition.placement.PlacementState;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.rpc.Topology;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the cluster's {@link FeatureLevel} to that of this build once every node supports it. In a
 * cluster with agents, the controller has decided that, because it also knows their releases.
 *
 * @param nodeLister returns all nodes of the cluster, or none while they are unknown
 * @param levelFetcher returns the level that a node supports, or 0 if it does not answer
 */
record FeatureLevelRaiser(
    CommitLog log,
    Supplier<List<Topology.Node>> nodeLister,
    ToIntFunction<Topology.Node> levelFetcher) {
  private static final Logger LOG = LoggerFactory.getLogger(FeatureLevelRaiser.class);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  void runUntilRaised(Deadline lifetime) {
    while (!lifetime.isCancelled()) {
      try {
        if (tryRaise(lifetime)) {
          return;
        }
      } catch (DocfedException e) {
        LOG.debug("Cannot raise the feature level yet: {}", e.getMessage());
      }
      LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
    }
  }

  /** Returns whether the cluster has the level of this build. */
  boolean tryRaise(Deadline deadline) {
    if (FeatureLevel.isReached(FeatureLevel.SUPPORTED, log, deadline)) {
      return true;
    }
    PlacementState placement = new PlacementLog(log).findState(deadline);
    if (placement == null
        ? !isSupportedByAllNodes()
        : placement.rollout().featureLevel() < FeatureLevel.SUPPORTED) {
      return false;
    }
    log.updateMetadata(PlacementLog::createFeatureLevelEdit, deadline);
    LOG.info("The cluster has reached feature level {}", FeatureLevel.SUPPORTED);
    return true;
  }

  private boolean isSupportedByAllNodes() {
    List<Topology.Node> nodes = nodeLister.get();
    return !nodes.isEmpty()
        && nodes.stream().allMatch(node -> levelFetcher.applyAsInt(node) >= FeatureLevel.SUPPORTED);
  }
}

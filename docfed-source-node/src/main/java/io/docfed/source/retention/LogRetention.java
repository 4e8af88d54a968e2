package io.docfed.source.retention;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.LogExpiry;
import io.docfed.commitlog.LogHead;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.Snapshot;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Topology;
import io.docfed.rpc.TrafficClass;
import io.docfed.rpc.Transport;
import io.docfed.source.wire.SourceMethods;
import java.io.Closeable;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has the commit log expire the captured changes that are old enough, and that nothing needs. */
public final class LogRetention {
  private static final Logger LOG = LoggerFactory.getLogger(LogRetention.class);
  private static final Duration INTERVAL = Duration.ofSeconds(30);
  private static final Duration REPLICA_TIMEOUT = Duration.ofSeconds(5);

  /** Leaves most of the log's applying thread to commits. */
  private static final Duration STEP_PAUSE = Duration.ofMillis(10);

  /**
   * What may expire now.
   *
   * @param expiredNumber the commit up to which changes have expired
   */
  public record Plan(long expiredNumber, RetentionLimit limit, long definitionVersion) {}

  private final Federation federation;
  private final Topology topology;
  private final CommitLog log;
  private final Transport transport;

  /**
   * The federation has a live source. It and the topology are those of the log client's definition.
   */
  public LogRetention(
      Federation federation, Topology topology, CommitLog log, Transport transport) {
    this.federation = federation;
    this.topology = topology;
    this.log = log;
    this.transport = transport;
  }

  /**
   * Runs the retention in the background if the node is a replica of the first live shard.
   *
   * @param transport is bound to the definition, and stays open until the caller has closed the
   *     result
   */
  public static Closeable startIfNeeded(
      Federation federation, Topology topology, Topology.Node node, Transport transport) {
    List<Source> sources = federation.listLiveSources();
    if (sources.isEmpty()
        || !sources.getFirst().name().equals(node.source())
        || node.shardIndex() != federation.getShards(sources.getFirst()).getFirst().number()) {
      return () -> {};
    }
    CommitLog log = CommitLogs.connectAsFollower(federation, topology, transport);
    Deadline lifetime = Deadline.createUnlimited();
    Thread thread =
        Thread.startVirtualThread(
            () -> new LogRetention(federation, topology, log, transport).runPeriodically(lifetime));
    return () -> {
      lifetime.cancel();
      LockSupport.unpark(thread);
      log.close();
    };
  }

  private void runPeriodically(Deadline lifetime) {
    while (!lifetime.isCancelled()) {
      try {
        expireChanges(lifetime);
      } catch (DocfedException e) {
        LOG.debug("Cannot expire captured changes now: {}", e.getMessage());
      }
      LockSupport.parkNanos(INTERVAL.toNanos());
    }
  }

  /** Returns once all that may expire has been deleted. */
  public void expireChanges(Deadline deadline) {
    Plan plan = createPlan(deadline);
    // Also continues a deletion that was interrupted.
    while (plan.limit().number() + plan.expiredNumber() > 0
        && log.getExpiry()
            .expireChanges(plan.limit().number(), plan.definitionVersion(), deadline)) {
      LockSupport.parkNanos(STEP_PAUSE.toNanos());
    }
  }

  public Plan createPlan(Deadline deadline) {
    Duration retention =
        Collections.max(
            Lists.transform(
                federation.listLiveSources(),
                source -> requireNonNull(source.capture()).historyRetention()));
    LogHead head = log.readHead(deadline);
    LogExpiry.Progress progress = log.getExpiry().readProgress(retention, deadline);
    RetentionLimit limit = new RetentionLimit(progress.agedNumber(), "");
    if (progress.agedNumber() > progress.expiredNumber()) {
      LastBackup backup = LastBackup.read(log.readMetadata(deadline));
      for (Shard shard : federation.getShards()) {
        if (shard.source().isLive()) {
          RetentionLimit own =
              RetentionLimit.computeForShard(
                  shard.getName(), fetchPositions(shard, head.snapshot()), backup);
          limit = own.number() < limit.number() ? own : limit;
        }
      }
    }
    return new Plan(progress.expiredNumber(), limit, head.definitionVersion());
  }

  private Map<String, Long> fetchPositions(Shard shard, Snapshot snapshot) {
    Map<String, Long> positions = new TreeMap<>();
    for (Topology.Node replica : topology.getReplicas(shard.source().name(), shard.number())) {
      try (Peer peer = transport.connect(replica)) {
        long position =
            Longs.fromByteArray(
                peer.call(
                    TrafficClass.INTERACTIVE,
                    SourceMethods.SYNC_POSITION,
                    new byte[0],
                    Deadline.after(REPLICA_TIMEOUT)));
        positions.put(
            replica.name(),
            position >= snapshot.getLastCommit(shard) ? snapshot.number() : position);
      } catch (DocfedException _) {
        positions.put(replica.name(), 0L);
      }
    }
    return positions;
  }
}

package io.docfed.server.runtime;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import io.docfed.commitlog.CommitLog;
import io.docfed.mediator.live.LiveSourceStatus;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.Snapshot;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Topology;
import io.docfed.server.request.ServerMetrics;
import io.docfed.source.client.SourceNodeStatus;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks every source node for its state, at most once a second however many clients watch. */
public final class ClusterMonitor implements Supplier<ClusterMonitor.State> {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  /**
   * The cluster as this mediator sees it. {@code snapshot} is null while the log is unavailable.
   */
  public record State(
      @Nullable Long snapshot,
      List<SourceNodeState> sourceNodes,
      List<LiveSourceStatus> liveSources) {
    /** A reason can quote a document's id, which a user's policy may hide. */
    public State withoutReasons() {
      return new State(
          snapshot,
          sourceNodes.stream().map(SourceNodeState::withoutReason).toList(),
          Lists.transform(liveSources, LiveSourceStatus::withoutReason));
    }

    /** Request counts and lag depend on the documents that a row filter hides. */
    public State withoutCounters() {
      return new State(
          snapshot,
          sourceNodes.stream().map(SourceNodeState::withoutCounters).toList(),
          Lists.transform(liveSources, LiveSourceStatus::withoutCounters));
    }
  }

  /**
   * One replica of a shard.
   *
   * @param lag the distance in commit numbers to the last commit that touched the shard
   */
  public record SourceNodeState(
      String name,
      String source,
      int shard,
      String state,
      String reason,
      @Nullable Long lag,
      @Nullable Long activeRequestCount,
      @Nullable Long servedRequestCount) {
    SourceNodeState withoutCounters() {
      return new SourceNodeState(name, source, shard, state, reason, null, null, null);
    }

    SourceNodeState withoutReason() {
      return new SourceNodeState(
          name, source, shard, state, "", lag, activeRequestCount, servedRequestCount);
    }
  }

  private final Federation federation;
  private final CommitLog commitLog;
  private final List<Peer> sourcePeers;
  private final Supplier<State> recentState =
      Suppliers.memoizeWithExpiration(this::probeCluster, Duration.ofSeconds(1));

  public ClusterMonitor(Federation federation, CommitLog commitLog, List<Peer> sourcePeers) {
    this.federation = federation;
    this.commitLog = commitLog;
    this.sourcePeers = sourcePeers;
  }

  @Override
  public State get() {
    return recentState.get();
  }

  private void registerLiveGauge(
      ServerMetrics metrics,
      String name,
      Source source,
      Function<LiveSourceStatus, @Nullable Number> value) {
    metrics.registerLiveSourceGauge(
        name,
        source.name(),
        () ->
            get().liveSources().stream()
                .filter(status -> status.source().equals(source.name()))
                .findFirst()
                .flatMap(status -> Optional.ofNullable(value.apply(status)))
                .orElse(Double.NaN));
  }

  public void registerGauges(ServerMetrics metrics) {
    for (Source source : federation.listLiveSources()) {
      registerLiveGauge(
          metrics, "streaming", source, status -> status.state().equals("streaming") ? 1 : 0);
      registerLiveGauge(
          metrics, "diverged", source, status -> status.state().equals("diverged") ? 1 : 0);
      registerLiveGauge(metrics, "lag.milliseconds", source, LiveSourceStatus::lagMs);
      registerLiveGauge(metrics, "retained.wal.bytes", source, LiveSourceStatus::retainedWalBytes);
      registerLiveGauge(metrics, "invalid.rows", source, LiveSourceStatus::invalidRowCount);
    }
    for (int i = 0; i < sourcePeers.size(); i++) {
      int index = i;
      Supplier<SourceNodeState> state = () -> get().sourceNodes().get(index);
      Topology.Node node = sourcePeers.get(i).getNode();
      metrics.registerSourceGauge("ready", node, () -> state.get().state().equals("ready") ? 1 : 0);
      metrics.registerSourceGauge(
          "lag", node, () -> Objects.<Number>requireNonNullElse(state.get().lag(), Double.NaN));
    }
  }

  private State probeCluster() {
    Snapshot snapshot = findSnapshot();
    List<CompletableFuture<SourceNodeState>> probes =
        sourcePeers.stream()
            .map(
                peer ->
                    CompletableFuture.supplyAsync(
                        () -> probeNode(peer, snapshot), Thread::startVirtualThread))
            .toList();
    return new State(
        snapshot == null ? null : snapshot.number(),
        probes.stream().map(CompletableFuture::join).toList(),
        snapshot == null ? List.of() : probeLiveSources());
  }

  private List<LiveSourceStatus> probeLiveSources() {
    try {
      return LiveSourceStatus.readAll(federation, commitLog, Deadline.after(PROBE_TIMEOUT));
    } catch (DocfedException _) {
      return List.of();
    }
  }

  private @Nullable Snapshot findSnapshot() {
    try {
      return commitLog.readSnapshot(Deadline.after(PROBE_TIMEOUT));
    } catch (DocfedException e) {
      return null;
    }
  }

  private SourceNodeState probeNode(Peer peer, @Nullable Snapshot snapshot) {
    Topology.Node node = peer.getNode();
    Source source = requireNonNull(federation.findSource(requireNonNull(node.source())));
    try {
      SourceNodeStatus status = SourceNodeStatus.fetch(peer, Deadline.after(PROBE_TIMEOUT));
      Shard shard = federation.getShard(source.name(), node.shardIndex());
      return new SourceNodeState(
          node.name(),
          source.name(),
          node.shardIndex(),
          status.state().name().toLowerCase(Locale.ROOT),
          status.reason(),
          snapshot == null
              ? null
              : source.readOnly()
                  ? 0
                  : Math.max(0, snapshot.getLastCommit(shard) - status.appliedCommit()),
          status.activeRequestCount(),
          status.servedRequestCount());
    } catch (DocfedException e) {
      return new SourceNodeState(
          node.name(), source.name(), node.shardIndex(), "down", "no answer", null, 0L, 0L);
    }
  }
}

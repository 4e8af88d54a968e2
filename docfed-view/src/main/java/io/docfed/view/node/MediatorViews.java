package io.docfed.view.node;

import com.google.common.collect.Maps;
import com.sun.management.OperatingSystemMXBean;
import io.docfed.mediator.load.ViewImport;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.id.IdRange;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.view.ViewDirectory;
import io.docfed.view.build.BuildSettings;
import io.docfed.view.build.Replicas;
import io.docfed.view.build.ViewEnvironment;
import io.docfed.view.summary.HeaderWrites;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A mediator's own views, and what it knows of those on the view nodes. Thread-safe. */
public final class MediatorViews implements ViewDirectory, ViewMonitor, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MediatorViews.class);
  public static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);

  /** A node counts as cold for this long, after which its measured latency decides. */
  private static final Duration COLD_TIME = Duration.ofSeconds(5);

  private static final List<ViewShard> NO_SHARDS =
      List.of(new ViewShard(IdRange.ALL, false, List.of(), 0));

  private final ViewHost host;
  private final List<MaterializedView> remoteViews;
  private final ViewEnvironment environment;

  private final Map<Peer, Optional<ViewHostStatus>> statuses = new ConcurrentHashMap<>();
  private final Map<String, List<ViewShard>> shardsByView = new ConcurrentHashMap<>();
  private final List<Replica> localReplicas = new ArrayList<>();
  private final Deadline lifetime = Deadline.createUnlimited();
  private volatile boolean hasListedReadyHost;
  private volatile Set<Peer> coldNodes = Set.of();
  private volatile ViewImportClient importClient;

  /**
   * The definition's view nodes. {@link #peers} follows them once the added ones have been polled.
   */
  private volatile List<Peer> assignedPeers;

  private volatile List<Peer> peers;

  /** Takes over the slices of {@code previous}, the views of an earlier definition, if not null. */
  public MediatorViews(
      ViewEnvironment environment,
      Topology topology,
      String nodeName,
      Transport transport,
      Path directory,
      BuildSettings settings,
      @Nullable MediatorViews previous)
      throws IOException {
    this.environment = environment;
    Federation federation = environment.federation();
    List<MaterializedView> localViews =
        ViewLayout.listViews(federation, topology, Topology.Role.MEDIATOR);
    remoteViews = ViewLayout.listViews(federation, topology, Topology.Role.VIEW);
    // A view that was not meant for mediators may be far larger than the machine.
    long maxByteCount =
        localViews.stream()
                .allMatch(view -> view.placement() == MaterializedView.Placement.MEDIATORS)
            ? settings.maxByteCount()
            : Math.min(
                settings.maxByteCount(),
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                        .getTotalMemorySize()
                    / 2);
    host =
        new ViewHost(
            environment,
            new ViewHost.Assignment(
                localViews,
                0,
                1,
                Replicas.connect(topology, topology.getNode(nodeName), transport)),
            directory,
            settings.withMaxByteCount(maxByteCount),
            previous == null ? null : previous.host);
    importClient = new ViewImportClient(federation, topology, transport, environment.log());
    assignedPeers = topology.getNodes(Topology.Role.VIEW).stream().map(transport::connect).toList();
    peers = assignedPeers;
    for (MaterializedView view : localViews) {
      localReplicas.add(
          new Replica(
              view.name(),
              topology.getNode(nodeName),
              () -> host.getStatus().findView(view.name()).orElse(null)));
    }
    listLocalShards();
    Thread.startVirtualThread(this::pollLocalViews);
    peers.forEach(this::startPolling);
  }

  /**
   * Continues under a version that has the same view shards on other nodes. A removed node stays in
   * use until the added ones have been polled, so that no search falls back to the sources.
   */
  public synchronized void adoptTopology(Topology topology, Transport transport) {
    Map<Topology.Node, Peer> known = Maps.uniqueIndex(assignedPeers, Peer::getNode);
    assignedPeers =
        topology.getNodes(Topology.Role.VIEW).stream()
            .map(
                node ->
                    Objects.requireNonNullElseGet(known.get(node), () -> transport.connect(node)))
            .toList();
    for (Peer peer : assignedPeers) {
      if (!known.containsValue(peer)) {

        startPolling(peer);
      }
    }
    if (!known.keySet().equals(Set.copyOf(topology.getNodes(Topology.Role.VIEW)))) {
      importClient =
          new ViewImportClient(environment.federation(), topology, transport, environment.log());
    }
  }

  private void startPolling(Peer peer) {
    Thread.startVirtualThread(
        () -> {
          while (!lifetime.isExpired() && (assignedPeers.contains(peer) || peers.contains(peer))) {
            pollNode(peer);
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
          }
          statuses.remove(peer);
          if (lifetime.isExpired()) {
            peer.close();
          } else {
            peer.closeLater();
          }
        });
  }

  public ViewHost getHost() {
    return host;
  }

  @Override
  public boolean isReady() {
    if (!hasListedReadyHost && host.isReady()) {
      listLocalShards();
      hasListedReadyHost = true;
    }
    return hasListedReadyHost
        && peers.stream().allMatch(peer -> statuses.containsKey(peer) || hasReadyReplica(peer));
  }

  private boolean hasReadyReplica(Peer peer) {
    return peers.stream()
        .anyMatch(
            other ->
                other.getNode().shardIndex() == peer.getNode().shardIndex()
                    && statuses
                        .getOrDefault(other, Optional.empty())
                        .filter(
                            status ->
                                status.isReady()
                                    && status.views().stream()
                                        .allMatch(view -> view.state() == ViewStatus.State.READY))
                        .isPresent());
  }

  @Override
  public List<Replica> listReplicas() {
    List<Replica> replicas = new ArrayList<>(localReplicas);
    for (MaterializedView view : remoteViews) {
      for (Peer peer : assignedPeers) {
        replicas.add(
            new Replica(
                view.name(),
                peer.getNode(),
                () ->
                    statuses
                        .getOrDefault(peer, Optional.empty())
                        .flatMap(status -> status.findView(view.name()))
                        .orElse(null)));
      }
    }
    return replicas;
  }

  @Override
  public List<Optional<Duration>> listNodeReadyTimes() {
    return peers.stream()
        .map(
            peer ->
                statuses
                    .getOrDefault(peer, Optional.empty())
                    .filter(ViewHostStatus::isReady)
                    .map(ViewHostStatus::readyTime))
        .toList();
  }

  @Override
  public List<ViewShard> listShards(String viewName) {
    return shardsByView.getOrDefault(viewName, NO_SHARDS);
  }

  @Override
  public long getFingerprint(String viewName) {
    return host.getFingerprint(viewName);
  }

  @Override
  public HeaderWrites getHeaderWrites(IdRange range) {
    return host.getHeaderWrites(range);
  }

  @Override
  public ViewImport.Factory getImportFactory() {
    return importClient;
  }

  @Override
  public Set<Peer> getColdNodes() {
    return coldNodes;
  }

  private void pollLocalViews() {
    while (!lifetime.isExpired()) {
      listLocalShards();
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  private void listLocalShards() {
    for (ViewStatus view : host.getStatus().views()) {
      publishShards(
          view.name(), List.of(new ViewShard(IdRange.ALL, true, List.of(), view.documentCount())));
    }
  }

  private void pollNode(Peer peer) {
    Optional<ViewHostStatus> status = Optional.empty();
    try {
      status = Optional.of(ViewHostStatus.fetch(peer, Deadline.after(POLL_TIMEOUT)));
    } catch (DocfedException e) {
      LOG.debug("No status from {}", peer.getNode().name(), e);
    }
    recordStatus(peer, status);
  }

  private synchronized void recordStatus(Peer peer, Optional<ViewHostStatus> status) {
    List<Peer> used =
        assignedPeers.stream().allMatch(other -> other.equals(peer) || statuses.containsKey(other))
            ? assignedPeers
            : peers;
    Map<Peer, ViewHostStatus> known = new LinkedHashMap<>();
    for (Peer other : used) {
      (other.equals(peer) ? status : statuses.getOrDefault(other, Optional.empty()))
          .ifPresent(value -> known.put(other, value));
    }
    Set<Peer> cold =
        Maps.filterValues(
                known, value -> value.isReady() && value.readyTime().compareTo(COLD_TIME) < 0)
            .keySet();
    if (!cold.equals(coldNodes)) {
      coldNodes = Set.copyOf(cold);
    }
    for (MaterializedView view : remoteViews) {
      publishShards(
          view.name(),
          new ShardRouting(view.name(), getFingerprint(view.name()), known).listShards());
    }
    statuses.put(peer, status);
    peers = used;
  }

  private void publishShards(String viewName, List<ViewShard> shards) {
    shardsByView.merge(viewName, shards, (old, updated) -> old.equals(updated) ? old : updated);
  }

  @Override
  public void close() {
    lifetime.cancel();
    host.close();
    peers.forEach(Peer::close);
  }
}

package io.docfed.cli.agent;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.cli.cluster.LocalLayout;
import io.docfed.cli.node.AgentCalls;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.commitlog.client.LogMembers;
import io.docfed.commitlog.protocol.LogNodeStatus;
import io.docfed.definition.DefinitionLog;
import io.docfed.definition.NodeDefinition;
import io.docfed.definition.placement.AgentReport;
import io.docfed.definition.placement.ClusterState;
import io.docfed.definition.placement.Host;
import io.docfed.definition.placement.NodeGroup;
import io.docfed.definition.placement.NodeHealth;
import io.docfed.definition.placement.NodeHealth.Condition;
import io.docfed.definition.placement.PlacementState;
import io.docfed.definition.placement.PortAssigner;
import io.docfed.definition.placement.ReshardPlanner;
import io.docfed.definition.placement.SourceState;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.Snapshot;
import io.docfed.model.config.ShardRangeReader;
import io.docfed.model.id.IdRange;
import io.docfed.rpc.DefinitionBinding;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.source.client.RemoteSources;
import io.docfed.source.client.SourceNodeStatus;
import io.docfed.source.node.definition.RangeValidation;
import io.docfed.view.node.ViewHostStatus;
import io.docfed.view.node.ViewStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Probes every agent, node and learner, and remembers how long each has failed. For one thread. */
public final class ClusterObserver implements AutoCloseable {
  private static final Duration LOG_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  /** How long a current replica may take to apply a head that was just read. */
  private static final Duration APPLY_DELAY = Duration.ofMillis(300);

  /** A longer time between two rounds is this process's pause, and no evidence about others. */
  private static final long MAX_ROUND_MILLIS = 5000;

  /** Only a ready source node has a status. */
  private record Probe(Condition condition, String detail, @Nullable SourceNodeStatus status) {
    Probe(Condition condition, String detail) {
      this(condition, detail, null);
    }

    boolean hasLongImport() {
      return status != null && status.hasLongImport();
    }
  }

  private final ClusterConfig config;
  private final Transport transport;
  private final DefinitionLog definitions;
  private final LocalLayout layout;
  private final LogMembers logMembers;
  private final Map<Topology.Node, Peer> peers = new ConcurrentHashMap<>();
  private final Stopwatch roundStopwatch = Stopwatch.createUnstarted();
  private final LoadMeter loads = new LoadMeter();
  private Map<String, NodeHealth> healthByNode = Map.of();
  private Map<String, NodeHealth> healthByHost = Map.of();
  private @Nullable NodeDefinition active;
  private @Nullable CommitLog shardLog;
  private @Nullable Transport sourceTransport;
  private @Nullable RemoteSources sourceClient;
  private @Nullable Snapshot previousHead;

  /** The transport must not be bound to a version. */
  public ClusterObserver(ClusterConfig config, Transport transport, DefinitionLog definitions) {
    this.config = config;
    this.transport = transport;
    this.definitions = definitions;
    layout = LocalLayout.keepNodes(config);
    logMembers = LogMembers.connect(config.getTopology(), transport);
  }

  public PortAssigner getPorts() {
    return layout::listPorts;
  }

  /** Returns the definition of the last observation. */
  public NodeDefinition getDefinition() {
    return requireNonNull(active);
  }

  public LogMembers getLogMembers() {
    return logMembers;
  }

  public Peer getAgent(String host) {
    return getPeer(layout.createAgentNode(host).node());
  }

  /** {@code placement} was read before this call. Fails as the commit log does. */
  public ClusterState observe(PlacementState placement) {
    List<Topology.Node> logNodes = logMembers.readMembers(Deadline.after(LOG_TIMEOUT)).nodes();
    Snapshot baseline = readBaseline(new Topology(logNodes));
    NodeDefinition definition = getDefinition();
    long elapsedMillis = Math.min(MAX_ROUND_MILLIS, roundStopwatch.elapsed().toMillis());
    roundStopwatch.reset().start();

    // The agents come first: a node that they report as restarted is then probed as such.
    List<String> hostNames = Lists.transform(placement.hosts(), Host::name);
    Map<String, AgentReport> reports = new HashMap<>();
    Map<String, NodeHealth> hosts = new HashMap<>();
    callInParallel(hostNames, this::fetchReport)
        .forEach(
            (name, report) -> {
              report.ifPresent(value -> reports.put(name, value));
              hosts.put(
                  name,
                  healthByHost
                      .getOrDefault(name, NodeHealth.UNKNOWN)
                      .recordProbe(
                          report.isPresent() ? Condition.CURRENT : Condition.DOWN,
                          "",
                          elapsedMillis));
            });
    List<Topology.Node> members = new ArrayList<>(logNodes);
    members.addAll(
        definition.topology().nodes().stream()
            .filter(node -> node.role() != Topology.Role.COMMIT_LOG)
            .toList());
    List<Topology.Node> probed =
        Stream.concat(members.stream(), placement.listLearners().stream()).distinct().toList();
    Map<String, NodeHealth> nodes = new HashMap<>();
    Map<Topology.Node, Probe> probes =
        new HashMap<>(
            callInParallel(probed, node -> probeNode(node, definition.federation(), baseline)));
    for (Topology.Node learner : placement.listLearners()) {
      if (!members.contains(learner)) {
        probes.put(
            learner, classifyLearner(learner, placement.findReshard(learner) != null, probes));
      }
    }
    probes.forEach(
        (node, probe) ->
            nodes.put(
                node.name(),
                healthByNode
                    .getOrDefault(node.name(), NodeHealth.UNKNOWN)
                    .recordProbe(probe.condition(), probe.detail(), elapsedMillis)));
    healthByHost = hosts;
    healthByNode = nodes;
    for (Topology.Node node : List.copyOf(peers.keySet())) {
      if (node.role() == Topology.Role.AGENT
          ? !hostNames.contains(node.host())
          : !nodes.containsKey(node.name())) {
        requireNonNull(peers.remove(node)).close();
      }
    }
    Map<String, Long> servedCounts = new HashMap<>();
    probes.forEach(
        (node, probe) ->
            Stream.ofNullable(probe.status())
                .forEach(status -> servedCounts.put(node.name(), status.servedRequestCount())));
    Map<String, SourceState> sources = new HashMap<>();
    for (Source source : definition.federation().getSources()) {
      sources.put(
          source.name(),
          new SourceState(
              source.ranges(),
              !source.store().getProperties().hasExternalDatabase(),
              source.isManaged()
                  && ShardRangeReader.supportsRanges(definition.federation().getSchema(), source),
              null));
    }
    ClusterState cluster =
        new ClusterState(
            placement,
            definition.getVersion(),
            members,
            sources,
            loads.recordCounts(servedCounts, elapsedMillis),
            nodes,
            hosts,
            reports);
    sources.replaceAll(
        (name, source) ->
            ReshardPlanner.needsLargestId(cluster, name)
                ? addLargestId(name, source, baseline)
                : source);
    return cluster;
  }

  /** Without the id, the controller starts no rollover. */
  private SourceState addLargestId(String sourceName, SourceState state, Snapshot snapshot) {
    Federation federation = getDefinition().federation();
    try {
      return RangeValidation.findLargestId(
              federation,
              getSources(),
              requireNonNull(federation.findSource(sourceName)),
              IdRange.ALL,
              snapshot,
              Deadline.after(LOG_TIMEOUT))
          .map(id -> state.withLargestId((Long) id.getStoredValue()))
          .orElse(state);
    } catch (DocfedException _) {
      return state;
    }
  }

  /** Returns the check that no id of a range that {@code proposed} adds is in use. */
  RangeValidation createRangeValidation(Federation proposed) {
    return new RangeValidation(
        getDefinition().federation(), proposed, requireNonNull(shardLog), getSources());
  }

  private RemoteSources getSources() {
    if (sourceClient == null) {
      sourceTransport = transport.bindTo(DefinitionBinding.of(getDefinition().getVersion()));
      sourceClient =
          new RemoteSources(
              getDefinition().federation(), getDefinition().topology(), sourceTransport);
    }
    return sourceClient;
  }

  private static Probe classifyLearner(
      Topology.Node learner, boolean isInReshard, Map<Topology.Node, Probe> probes) {
    Probe own = requireNonNull(probes.get(learner));
    if (own.condition() == Condition.DIVERGED) {
      return new Probe(Condition.BLOCKED, own.detail());
    }
    if (learner.role() == Topology.Role.COMMIT_LOG && own.condition() == Condition.CATCHING_UP) {
      // The log's own change of members copies the data, and waits until the node has caught up.
      return new Probe(Condition.CURRENT, own.detail());
    }
    // The import may have begun before the learner, and could then not commit after the promotion.
    // A reshard ends the imports of all shards.
    boolean awaitsImport =
        Maps.filterKeys(probes, node -> isInReshard || NodeGroup.of(learner).contains(node))
            .values()
            .stream()
            .anyMatch(Probe::hasLongImport);
    return awaitsImport && own.condition() == Condition.CURRENT
        ? new Probe(Condition.CATCHING_UP, "it waits for the end of an import")
        : own;
  }

  /** Returns a head that follows the active definition, and is old enough to have been applied. */
  private Snapshot readBaseline(Topology logTopology) {
    Deadline deadline = Deadline.after(LOG_TIMEOUT);
    if (active == null
        || active.getVersion()
            != definitions.getCommitLog().readHead(deadline).definitionVersion()) {
      NodeDefinition next = config.readActiveDefinition(definitions, deadline);
      closeVersionClients();
      shardLog = CommitLogs.connectAsFollower(next.federation(), logTopology, transport);
      previousHead = null;
      active = next;
    }
    Snapshot head = requireNonNull(shardLog).readSnapshot(deadline);
    Snapshot baseline = previousHead;
    previousHead = head;
    if (baseline == null || roundStopwatch.elapsed().compareTo(APPLY_DELAY) < 0) {
      Uninterruptibles.sleepUninterruptibly(APPLY_DELAY);
    }
    return baseline == null ? head : baseline;
  }

  public Optional<AgentReport> fetchReport(String host) {
    try {
      return Optional.of(AgentCalls.fetchReport(getAgent(host), Deadline.after(PROBE_TIMEOUT)));
    } catch (DocfedException _) {
      return Optional.empty();
    }
  }

  private Probe probeNode(Topology.Node node, Federation federation, Snapshot baseline) {
    Deadline deadline = Deadline.after(PROBE_TIMEOUT);
    Peer peer = getPeer(node);
    try {
      return switch (node.role()) {
        case SOURCE ->
            classifySource(
                SourceNodeStatus.fetch(peer, deadline), findLastCommit(node, federation, baseline));
        case VIEW, MEDIATOR ->
            classifyViews(ViewHostStatus.fetch(peer, deadline), baseline.number());
        case COMMIT_LOG -> {
          LogNodeStatus status = LogNodeStatus.fetch(peer, deadline);
          yield new Probe(
              status.ready() ? Condition.CURRENT : Condition.CATCHING_UP, status.reason());
        }
        case AGENT -> throw new IllegalArgumentException("the definition has the agent " + node);
      };
    } catch (DocfedException e) {
      return new Probe(Condition.DOWN, e.getMessage());
    }
  }

  /**
   * A learner's shard may have been removed, or may be a new one, which has its parent's commits.
   */
  private static long findLastCommit(Topology.Node node, Federation federation, Snapshot baseline) {
    for (NodeGroup group = NodeGroup.of(node); group != null; group = group.findParent()) {
      Shard shard = federation.findShard(requireNonNull(node.source()), group.shardIndex());
      if (shard != null) {
        return shard.source().readOnly() ? 0 : baseline.getLastCommit(shard);
      }
    }
    return 0;
  }

  private static Probe classifySource(SourceNodeStatus status, long lastCommit) {
    if (status.state() == SourceNodeStatus.State.READY) {
      return status.appliedCommit() >= lastCommit
          ? new Probe(Condition.CURRENT, status.reason(), status)
          : new Probe(
              Condition.CATCHING_UP,
              "it has commit " + status.appliedCommit() + " of " + lastCommit);
    }
    Condition condition =
        switch (status.reasonCode()) {
          case STALLED, STORE_FAILED -> Condition.DOWN;
          case LOG_DIVERGED -> Condition.DIVERGED;
          case STORE_UNAVAILABLE, ROWS_MISSING, ROWS_DIFFER, DEFINITION_REFUSED ->
              Condition.BLOCKED;
          default -> Condition.CATCHING_UP;
        };
    return new Probe(condition, status.reason());
  }

  private static Probe classifyViews(ViewHostStatus status, long snapshot) {
    for (ViewStatus view : status.views()) {
      if (view.state() == ViewStatus.State.BLOCKED) {
        return new Probe(Condition.BLOCKED, "view " + view.name() + ": " + view.problem());
      }
      if (view.state() != ViewStatus.State.READY || view.position() < snapshot) {
        return new Probe(
            Condition.CATCHING_UP,
            "it has %d%% of view %s".formatted((int) (100 * view.coverage()), view.name()));
      }
    }
    return status.isReady()
        ? new Probe(Condition.CURRENT, "")
        : new Probe(Condition.CATCHING_UP, "it is opening its views");
  }

  private static <K, V> Map<K, V> callInParallel(List<K> keys, Function<K, V> call) {
    Map<K, CompletableFuture<V>> calls =
        Maps.toMap(
            keys,
            key ->
                CompletableFuture.supplyAsync(() -> call.apply(key), Thread::startVirtualThread));
    return Map.copyOf(Maps.transformValues(calls, CompletableFuture::join));
  }

  private Peer getPeer(Topology.Node node) {
    return peers.computeIfAbsent(node, transport::connect);
  }

  private void closeVersionClients() {
    if (shardLog != null) {
      shardLog.close();
    }
    if (sourceClient != null) {
      sourceClient.close();
      requireNonNull(sourceTransport).close();
      sourceClient = null;
    }
  }

  @Override
  public void close() {
    closeVersionClients();
    logMembers.close();
    peers.values().forEach(Peer::close);
  }
}

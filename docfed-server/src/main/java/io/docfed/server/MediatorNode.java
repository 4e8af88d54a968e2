package io.docfed.server;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.io.Closer;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.definition.ClusterDefinition;
import io.docfed.definition.NodeDefinition;
import io.docfed.definition.host.DefinitionHost;
import io.docfed.definition.host.Retirement;
import io.docfed.mediator.Mediator;
import io.docfed.mediator.admission.AdmissionController;
import io.docfed.mediator.amendment.AmendmentCoordinator;
import io.docfed.mediator.cache.RingStore;
import io.docfed.mediator.query.EarlyReadPolicy;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.memory.MemoryPool;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Routes;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.server.runtime.ClusterMonitor;
import io.docfed.server.runtime.DefinitionStatus;
import io.docfed.server.runtime.MediatorRuntime;
import io.docfed.server.runtime.NodeGauges;
import io.docfed.server.runtime.RuntimeHolder;
import io.docfed.source.client.RemoteSources;
import io.docfed.storage.DurableFiles;
import io.docfed.view.build.BuildSettings;
import io.docfed.view.build.ViewEnvironment;
import io.docfed.view.node.MediatorViews;
import io.docfed.view.query.ViewPlanner;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One running mediator. Its client protocols, accounts and admission last as long as the process.
 * Each version of the definition gets a {@link MediatorRuntime} with its own connections, which is
 * closed after the last request that may use it.
 */
public final class MediatorNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MediatorNode.class);

  /** How long requests wait for a new runtime's views, instead of all going to the sources. */
  private static final Duration VIEW_TIMEOUT = Duration.ofMillis(750);

  /** Covers the amendments that other mediators have forwarded, which are not requests here. */
  private static final Duration MIN_RETIREMENT_TIME = Duration.ofSeconds(10);

  /** {@code adopter} takes a version that only moves replicas. */
  private record OpenRuntime(
      NodeDefinition definition,
      MediatorViews views,
      Mediator mediator,
      Closer resources,
      Transport transport,
      Consumer<NodeDefinition> adopter) {}

  private record RetiredRuntime(Closer resources, Topology topology, long retirementNanos) {}

  private final DefinitionHost.Bootstrap bootstrap;
  private final Path directory;
  private final UnaryOperator<CommitLog> logDecorator;
  private final DefinitionHost host;
  private final AdmissionController admission;
  private final RingStore cacheStore;
  private final EarlyReadPolicy.Mode earlyReads;
  private final RuntimeHolder runtimes = new RuntimeHolder();
  private final Deque<RetiredRuntime> retired = new ArrayDeque<>();
  private @Nullable ClientServer server;
  private @Nullable OpenRuntime current;

  private MediatorNode(
      DefinitionHost.Bootstrap bootstrap,
      Path directory,
      MediatorSettings settings,
      UnaryOperator<CommitLog> logDecorator) {
    this.bootstrap = bootstrap;
    this.directory = directory;
    this.logDecorator = logDecorator;
    host = new DefinitionHost(bootstrap, countEventLoops(), _ -> false);
    earlyReads = settings.options().earlyReads();
    cacheStore = new RingStore(settings.options().documentCacheBytes());
    admission =
        new AdmissionController(
            settings.options().limits(), host.getTransport()::hasStalledPeer, MemoryPool.PROCESS);
  }

  /** They decompress the responses, so a single one would delay all calls behind a large page. */
  private static int countEventLoops() {
    int processorCount = Runtime.getRuntime().availableProcessors();
    return Math.max(processorCount < 6 ? 1 : 2, processorCount / 8);
  }

  /**
   * Starts to listen. The node becomes ready once it has read the definition, and its stored views
   * have caught up.
   *
   * @param logDecorator returns the log that a runtime uses instead of its own
   */
  public static MediatorNode start(
      DefinitionHost.Bootstrap bootstrap,
      Path directory,
      MediatorSettings settings,
      UnaryOperator<CommitLog> logDecorator)
      throws IOException {
    MediatorNode node = new MediatorNode(bootstrap, directory, settings, logDecorator);
    try {
      for (String obsolete : List.of("cache", "workload-profile", "tmp")) {
        DurableFiles.deleteDirectory(directory.resolve(obsolete));
      }
      node.server =
          new ClientServer(
              node.runtimes,
              node.host.getDefinitions().getCommitLog(),
              settings,
              node.admission,
              directory,
              bootstrap.nodeName());
      node.host.start(directory, new Routes(), node::switchTo);
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }
    return node;
  }

  public boolean isReady() {
    return requireNonNull(server).isHealthy();
  }

  /** Returns a future that completes once the node has stopped permanently. */
  public CompletableFuture<IOException> getFailure() {
    return host.getFailure();
  }

  private boolean switchTo(NodeDefinition definition) throws IOException {
    OpenRuntime previous = current;
    if (previous != null && canAdvance(previous, definition)) {
      previous.adopter().accept(definition);
      current =
          new OpenRuntime(
              definition,
              previous.views(),
              previous.mediator(),
              previous.resources(),
              previous.transport(),
              previous.adopter());
      LOG.info(
          "Node {} has adopted the replicas of version {}",
          bootstrap.nodeName(),
          definition.getVersion());
    } else if (previous == null || previous.definition().getVersion() != definition.getVersion()) {
      if (previous != null) {
        previous.transport().getBinding().setMayAdvance(false);
        // Opening the next runtime can take longer than an idle removed node stays open.
        holdRemovedNodes(getTopology(previous.definition()), System.nanoTime(), definition);
      }
      Closer resources = Closer.create();
      try {
        current = openRuntime(definition, previous, resources);
      } catch (IOException | RuntimeException e) {
        resources.close();
        throw e;
      }
      if (previous != null) {
        retired.add(
            new RetiredRuntime(
                previous.resources(), getTopology(previous.definition()), System.nanoTime()));
      }
      LOG.info(
          "Node {} runs version {} of the cluster definition",
          bootstrap.nodeName(),
          definition.getVersion());
    }
    while (!retired.isEmpty() && isUnused(retired.getFirst())) {
      retired.removeFirst().resources().close();
    }
    retired.forEach(
        runtime -> holdRemovedNodes(runtime.topology(), runtime.retirementNanos(), definition));
    return true;
  }

  /** A request keeps its runtime, and so its nodes, for as long as its snapshot is readable. */
  private void holdRemovedNodes(Topology earlier, long retirementNanos, NodeDefinition active) {
    if (System.nanoTime() - retirementNanos < CommitLog.SNAPSHOT_RETENTION.toNanos()
        && requireNonNull(server).hasRequestBefore(retirementNanos)) {
      Stream.of(Topology.Role.SOURCE, Topology.Role.VIEW)
          .flatMap(role -> earlier.getNodes(role).stream())
          .filter(node -> !active.runsNode(node.name()))
          .forEach(node -> Retirement.holdNode(node, host.getTransport()));
    }
  }

  /** Keeps the connections, plans and caches. Amendments are routed by the list of mediators. */
  private boolean canAdvance(OpenRuntime runtime, NodeDefinition next) {
    return next.canAdvanceFrom(runtime.definition().getVersion())
        && getTopology(next)
            .getNodes(Topology.Role.MEDIATOR)
            .equals(getTopology(runtime.definition()).getNodes(Topology.Role.MEDIATOR));
  }

  private boolean isUnused(RetiredRuntime runtime) {
    return System.nanoTime() - runtime.retirementNanos() > MIN_RETIREMENT_TIME.toNanos()
        && !requireNonNull(server).hasRequestBefore(runtime.retirementNanos());
  }

  private OpenRuntime openRuntime(
      NodeDefinition definition, @Nullable OpenRuntime previous, Closer resources)
      throws IOException {
    Federation federation = definition.federation();
    Topology topology = getTopology(definition);
    ClusterDefinition.History history = definition.definition().history();
    Transport transport = host.bindTransport(definition.getVersion(), history.oldestSnapshot());
    resources.register(transport::close);
    if (previous != null) {
      transport.inheritConnections(previous.transport());
    }
    CommitLog commitLog = logDecorator.apply(CommitLogs.connect(federation, topology, transport));
    resources.register(commitLog::close);
    // The last step that can fail and be repeated: the next ones stop the previous views.
    commitLog.readHead(host.getLifetime());
    RemoteSources sources = new RemoteSources(federation, topology, transport);
    resources.register(sources::close);

    MediatorViews views =
        new MediatorViews(
            new ViewEnvironment(federation, sources, commitLog),
            topology,
            bootstrap.nodeName(),
            transport,
            directory.resolve("views"),
            BuildSettings.createDefault(),
            previous == null ? null : previous.views());
    resources.register(views::close);
    Path temporaryDirectory =
        directory.resolve("tmp").resolve("version-" + definition.getVersion());
    resources.register(() -> DurableFiles.deleteDirectory(temporaryDirectory));
    Mediator mediator =
        new Mediator(
            federation,
            commitLog,
            new Mediator.Sources(
                sources, sources, new ViewPlanner(federation, views.getHost(), views)),
            AmendmentCoordinator.Peers.connect(topology, bootstrap.nodeName(), transport),
            new Mediator.Settings(
                bootstrap.credentials().deriveKey("cursor"),
                temporaryDirectory,
                cacheStore,
                earlyReads));
    resources.register(mediator::close);
    Routes routes = mediator.createPeerRoutes(admission);
    views.getHost().addRoutes(routes);
    resources.register(routes::close);
    Map<Topology.Node, Peer> monitorPeers = new HashMap<>();
    Consumer<NodeDefinition> publisher =
        published -> {
          List<Topology.Node> nodes = published.topology().nodes();
          Map<Topology.Node, Peer> removedPeers =
              Maps.filterKeys(monitorPeers, node -> !nodes.contains(node));
          removedPeers.values().forEach(Peer::closeLater);
          removedPeers.clear();
          List<Peer> peers =
              nodes.stream()
                  .map(node -> monitorPeers.computeIfAbsent(node, transport::connect))
                  .toList();
          List<Peer> sourcePeers =
              peers.stream().filter(peer -> peer.getNode().role() == Topology.Role.SOURCE).toList();
          host.openGate(published, routes);
          runtimes.publish(
              new MediatorRuntime(
                  mediator,
                  new ClusterMonitor(federation, commitLog, sourcePeers),
                  new NodeGauges(peers),
                  views,
                  DefinitionStatus.createMonitor(host.getDefinitions(), published.definition())));
        };

    if (previous != null) {
      sources.expectCaptureHandover();
      if (history.oldestCompatibleVersion() <= previous.definition().getVersion()) {
        mediator.inheritStatistics(previous.mediator());
      }
      Deadline.after(VIEW_TIMEOUT).pollUntil(views::isReady);
    }
    transport.getBinding().setMayAdvance(true);
    publisher.accept(definition);
    return new OpenRuntime(
        definition,
        views,
        mediator,
        resources,
        transport,
        later -> {
          sources.adoptTopology(later.topology());
          transport.getBinding().advanceTo(later.getVersion());
          views.adoptTopology(later.topology(), transport);
          publisher.accept(later);
        });
  }

  /**
   * A mediator stores nothing that others rely on, so it serves even if the definition lacks it.
   */
  private Topology getTopology(NodeDefinition definition) {
    return definition.runsNode(bootstrap.nodeName())
        ? definition.topology()
        : new Topology(
            Stream.concat(definition.topology().nodes().stream(), Stream.of(bootstrap.getNode()))
                .toList());
  }

  /** Drains the clients, then stops. */
  @Override
  public void close() throws IOException {
    try (host;
        Closer resources = Closer.create()) {
      // Requests that drain may still need the next version.
      if (server != null) {
        server.close();
      }
      host.stopFollowing();
      host.getGate().close("it is stopping");
      if (current != null) {
        resources.register(current.resources());
      }
      retired.forEach(runtime -> resources.register(runtime.resources()));
    }
  }
}

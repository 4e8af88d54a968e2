package io.docfed.view.node;

import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.definition.ClusterDefinition;
import io.docfed.definition.NodeDefinition;
import io.docfed.definition.host.DefinitionHost;
import io.docfed.definition.host.OtherReplicas;
import io.docfed.definition.host.Retirement;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Routes;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.source.client.RemoteSources;
import io.docfed.view.build.BuildSettings;
import io.docfed.view.build.Replicas;
import io.docfed.view.build.ViewEnvironment;
import io.docfed.view.query.ViewQueryService;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A process that stores one shard of the materialized views, and answers searches on it. Each
 * version of the definition gets a new {@link ViewHost}, which takes over the unchanged slices.
 */
public final class ViewNode implements AutoCloseable {
  /** How long calls wait for the slices that a new host has taken over. */
  private static final Duration READY_TIMEOUT = Duration.ofMillis(500);

  private final DefinitionHost.Bootstrap bootstrap;
  private final Path directory;
  private final BuildSettings settings;
  private final DefinitionHost definitionHost;
  private final Retirement retirement = new Retirement();
  private volatile @Nullable ViewHost host;
  private Closer resources = Closer.create();
  private Consumer<NodeDefinition> topologyAdopter = _ -> {};
  private @Nullable Transport boundTransport;
  private long version;

  private ViewNode(DefinitionHost.Bootstrap bootstrap, Path directory, BuildSettings settings) {
    this.bootstrap = bootstrap;
    this.directory = directory;
    this.settings = settings;
    definitionHost =
        new DefinitionHost(
            bootstrap,
            Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4),
            _ -> false);
  }

  /** Starts to listen. The node becomes ready once its stored slices have caught up. */
  public static ViewNode start(
      DefinitionHost.Bootstrap bootstrap, Path directory, BuildSettings settings)
      throws IOException {
    ViewNode node = new ViewNode(bootstrap, directory, settings);
    try {
      node.definitionHost.start(directory, node.retirement.addRoute(new Routes()), node::switchTo);
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }
    return node;
  }

  public boolean isReady() {
    ViewHost current = host;
    return current != null && current.isReady();
  }

  /** Returns a future that completes once the node has stopped permanently. */
  public CompletableFuture<IOException> getFailure() {
    return definitionHost.getFailure();
  }

  private boolean switchTo(NodeDefinition definition) throws IOException {
    boolean isAssigned = definition.runsNode(bootstrap.nodeName());
    // A retired node advances too, because the mediators use it until they have polled its
    // successor.
    if (host != null && definition.canAdvanceFrom(version)) {
      topologyAdopter.accept(definition);
      version = definition.getVersion();
    }
    if (isAssigned
        ? host != null && definition.getVersion() == version
        : host != null && retirement.isServing(0)) {
      return true;
    }
    retirement.reset();
    if (boundTransport != null) {
      boundTransport.getBinding().setMayAdvance(false);
    }
    Closer previousResources = resources;
    resources = Closer.create();
    try (previousResources) {
      if (!isAssigned) {
        definitionHost
            .getGate()
            .close(
                "the cluster definition has no node "
                    + bootstrap.nodeName()
                    + "; add it with `docfed cluster apply`, or stop it");
        host = null;
      } else {
        openHost(definition);
      }
    }
    version = definition.getVersion();
    return true;
  }

  private void openHost(NodeDefinition definition) throws IOException {
    Federation federation = definition.federation();
    Topology topology = definition.topology();
    Topology.Node node = topology.getNode(bootstrap.nodeName());
    ClusterDefinition.History history = definition.definition().history();
    Transport transport =
        definitionHost.bindTransport(definition.getVersion(), history.oldestSnapshot());
    if (boundTransport != null) {
      transport.inheritConnections(boundTransport);
    }
    boundTransport = transport;
    transport.getBinding().setMayAdvance(true);
    resources.register(transport::close);
    CommitLog log = CommitLogs.connect(federation, topology, transport);
    resources.register(log::close);
    RemoteSources sources = new RemoteSources(federation, topology, transport);
    resources.register(sources::close);

    OtherReplicas otherReplicas = new OtherReplicas(topology, node, transport);
    AtomicReference<Topology> currentTopology = new AtomicReference<>(topology);
    Map<Topology.Node, Peer> peersByNode = new ConcurrentHashMap<>();
    ViewHost previous = host;
    ViewHost next =
        new ViewHost(
            new ViewEnvironment(federation, sources, log),
            new ViewHost.Assignment(
                ViewLayout.listViews(federation, topology, Topology.Role.VIEW),
                node.shardIndex(),
                ViewLayout.countShards(topology),
                Replicas.of(otherReplicas, topology, node),
                () ->
                    listOtherShardPeers(
                        requireNonNull(currentTopology.get()), node, peersByNode, transport)),
            directory.resolve("views"),
            settings,
            previous);
    resources.register(next::close);
    Routes routes = new Routes();
    next.addRoutes(routes);
    ViewQueryService queries = new ViewQueryService(federation, next);
    resources.register(queries::close);
    queries.addRoutes(routes);
    resources.register(routes::close);

    if (previous != null) {
      Deadline.after(READY_TIMEOUT).pollUntil(next::isReady);
      definitionHost.suspendCalls();
    }
    host = next;
    definitionHost.openGate(definition, routes);
    topologyAdopter =
        later -> {
          sources.adoptTopology(later.topology());
          otherReplicas.update(later.topology());
          currentTopology.set(later.topology());
          transport.getBinding().advanceTo(later.getVersion());

          definitionHost.openGate(later, routes);
        };
  }

  private static List<Peer> listOtherShardPeers(
      Topology topology,
      Topology.Node own,
      Map<Topology.Node, Peer> peersByNode,
      Transport transport) {
    return topology.getNodes(Topology.Role.VIEW).stream()
        .filter(other -> other.shardIndex() != own.shardIndex())
        .map(other -> peersByNode.computeIfAbsent(other, transport::connect))
        .toList();
  }

  @Override
  public void close() throws IOException {
    definitionHost.stopFollowing();
    try (definitionHost) {
      definitionHost.getGate().close("it is stopping");
      resources.close();
    }
  }
}

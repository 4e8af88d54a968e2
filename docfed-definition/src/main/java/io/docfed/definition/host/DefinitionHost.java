package io.docfed.definition.host;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.commitlog.FeatureLevel;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.commitlog.client.CommitWitness;
import io.docfed.commitlog.client.MemberRecord;
import io.docfed.definition.ClusterDefinition;
import io.docfed.definition.ClusterFiles;
import io.docfed.definition.DefinitionLog;
import io.docfed.definition.LocalSettings;
import io.docfed.definition.NodeDefinition;
import io.docfed.definition.Release;
import io.docfed.definition.placement.PlacementLog;
import io.docfed.definition.placement.PlacementState;
import io.docfed.definition.placement.Reshard;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.config.ConfigException;
import io.docfed.rpc.Credentials;
import io.docfed.rpc.DefinitionBinding;
import io.docfed.rpc.DiskUsage;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Routes;
import io.docfed.rpc.RpcServer;
import io.docfed.rpc.ServerCall;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The part of a node that outlives the versions of the definition: its listening socket, its event
 * loops, and the thread that follows the versions and has the node switch to the newest.
 */
public final class DefinitionHost implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DefinitionHost.class);

  /** A call or a commit of a later version wakes the thread, so this matters only when idle. */
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  /** Takes a proposed definition, which the node parses so that its activation need not. */
  public static final int PRELOAD_METHOD = 402;

  /** The node's role. Its methods run on the host's thread. */
  public interface Role {
    /**
     * Brings the node to the active definition. Runs again at every poll, also with the same
     * instance, and after a DocfedException.
     *
     * @return whether the node has reached it, so that the next poll need not follow soon
     */
    boolean switchTo(NodeDefinition active) throws IOException;
  }

  /**
   * What a node needs to start.
   *
   * @param settings its topology has the node
   */
  public record Bootstrap(
      String nodeName,
      LocalSettings settings,
      Credentials credentials,
      DefinitionLog.MigrationCheck migrationCheck,
      MemberRecord logMembers,
      CommitWitness witness) {
    public Topology.Node getNode() {
      return settings.topology().getNode(nodeName);
    }
  }

  private final Bootstrap bootstrap;
  private final Transport transport;
  private final DefinitionLog definitions;
  private final CallGate gate;
  private final Deadline lifetime = Deadline.createUnlimited();
  private final Semaphore wakeUps = new Semaphore(0);
  private final CompletableFuture<IOException> failure = new CompletableFuture<>();
  private final ScheduledExecutorService witnessSaver =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("commit-witness").factory());
  private @Nullable RpcServer server;
  private @Nullable Thread thread;
  private List<Topology.Node> recordedLogMembers = List.of();
  private volatile @Nullable NodeDefinition active;
  private volatile @Nullable NodeDefinition preloaded;
  private volatile @Nullable DocfedException lastProblem;

  /** {@code isWriteMethod} tests the RPC methods that only the node's own version may call. */
  public DefinitionHost(Bootstrap bootstrap, int eventLoopCount, IntPredicate isWriteMethod) {
    this.bootstrap = bootstrap;
    transport = new Transport(bootstrap.credentials(), eventLoopCount);
    definitions =
        new DefinitionLog(
            CommitLogs.connectWithoutFederation(
                bootstrap.settings().topology(),
                bindTransport(DefinitionBinding.UNBOUND_VERSION, 0)));
    gate = new CallGate(bootstrap.nodeName(), isWriteMethod, this::wakeUp);
  }

  /** Listens, and follows the definition. {@code ownRoutes} answer whatever the version is. */
  public void start(Path dataDirectory, Routes ownRoutes, Role role) throws IOException {
    DiskUsage.addRoute(ownRoutes, dataDirectory);
    bootstrap.logMembers().addRoute(ownRoutes);
    bootstrap.witness().addRoute(ownRoutes);
    FeatureLevel.addRoute(ownRoutes);
    server =
        transport.listen(
            bootstrap.getNode(),
            ownRoutes.addBlocking(PRELOAD_METHOD, this::preload).setFallback(gate::admit));
    thread = Thread.ofPlatform().daemon().name("definition").start(() -> followVersions(role));
    // A stalled disk must not keep the node from following the definition.
    Future<?> _ =
        witnessSaver.scheduleWithFixedDelay(
            bootstrap.witness()::saveNumber, 0, POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
  }

  public Transport getTransport() {
    return transport;
  }

  public DefinitionLog getDefinitions() {
    return definitions;
  }

  /** Returns why the node's files cannot become the first definition, or null. */
  public @Nullable String findRefusal() {
    return lastProblem instanceof ConfigException refusal ? refusal.getMessage() : null;
  }

  public CallGate getGate() {
    return gate;
  }

  /** Returns a future that completes if the node cannot run any definition, and should exit. */
  public CompletableFuture<IOException> getFailure() {
    return failure;
  }

  /**
   * Returns the transport for one runtime. The parameters are those of {@link DefinitionBinding}.
   */
  public Transport bindTransport(long version, long oldestSnapshot) {
    return transport.bindTo(
        new DefinitionBinding(
            version, oldestSnapshot, this::wakeUp, bootstrap.witness()::recordCommit));
  }

  private byte[] preload(ServerCall call) {
    preloaded = resolve(ClusterDefinition.decode(call.getPayload()));
    return new byte[0];
  }

  public NodeDefinition resolve(ClusterDefinition definition) {
    NodeDefinition parsed = preloaded;
    // The log has only replaced the commit numbers in its history.
    if (parsed != null
        && parsed.getVersion() == definition.version()
        && parsed.definition().origin().equals(definition.origin())) {
      return new NodeDefinition(
          definition, parsed.federation(), parsed.topology(), parsed.changesOnlyReplicas());
    }
    NodeDefinition known = active;
    return known == null
        ? definitions.resolve(definition, bootstrap.settings(), lifetime)
        : definitions.resolveAfter(known, definition, bootstrap.settings(), lifetime);
  }

  /** Passes the calls that the definition admits to {@code routes}. */
  public void openGate(NodeDefinition definition, Routes routes) {
    gate.open(
        new CallAdmission(
            definition.getVersion(),
            definition.definition().history().oldestCompatibleVersion(),
            CallAdmission.Phase.OPEN),
        routes);
  }

  /** Holds all calls, also the running ones, which the next runtime then answers. */
  public void suspendCalls() {
    gate.setPhase(CallAdmission.Phase.SWITCHING);
    requireNonNull(server).restartCalls();
  }

  /** Has the thread call its role soon. Does not block. */
  public void wakeUp() {
    wakeUps.release();
  }

  private void followVersions(Role role) {

    while (!lifetime.isCancelled()) {
      boolean isCurrent = false;
      try {
        NodeDefinition definition = readActive();
        recordLogMembers();
        isCurrent = role.switchTo(definition);
      } catch (DocfedException e) {
        DocfedException previous = lastProblem;
        lastProblem = e;
        if ((previous == null || !e.getMessage().equals(previous.getMessage()))
            && !lifetime.isCancelled()) {
          LOG.info("Cannot follow the cluster definition yet: {}", e.getMessage());
        }
      } catch (IOException | RuntimeException | Error e) {
        LOG.error("Node {} cannot run the cluster definition", bootstrap.nodeName(), e);
        gate.close(String.valueOf(e.getMessage()));
        failure.complete(
            e instanceof IOException cause ? cause : new IOException(e.getMessage(), e));
        return;
      }
      Duration interval = isCurrent ? POLL_INTERVAL : RETRY_INTERVAL;
      if (Uninterruptibles.tryAcquireUninterruptibly(wakeUps, interval)) {
        wakeUps.drainPermits();
      }
    }
  }

  private void recordLogMembers() {
    List<Topology.Node> members = definitions.getCommitLog().listKnownMembers();
    if (!members.isEmpty() && !members.equals(recordedLogMembers)) {
      recordedLogMembers = members;
      bootstrap.logMembers().writeNodes(members);
    }
  }

  /** Skips the versions between the node's and the newest. */
  private NodeDefinition readActive() throws IOException {
    NodeDefinition known = active;
    if (known != null) {
      long version = definitions.getCommitLog().readHead(lifetime).definitionVersion();
      NodeDefinition next =
          addOwnLearner(
              version == known.getVersion()
                  ? known
                  : resolve(requireNonNull(definitions.findVersion(version, lifetime))));
      active = next;
      return next;
    }
    checkFeatureLevel();
    ClusterFiles files = bootstrap.settings().files();
    ClusterDefinition definition =
        files == null
            ? definitions.findActive(lifetime)
            : definitions.readOrInitialize(files, bootstrap.migrationCheck(), lifetime);
    if (definition == null) {
      throw new DocfedException(
          ErrorCode.COMMIT_LOG_UNAVAILABLE,
          "the commit log has no definition yet, and this node has no federation file");
    }
    if (files != null && !files.federationText().equals(definition.federationText())) {
      LOG.warn(
          "The federation file differs from version {} of the cluster definition, which this node runs. An edit takes effect with `docfed cluster apply`",
          definition.version());
    }
    NodeDefinition first = addOwnLearner(resolve(definition));
    active = first;
    if (bootstrap.getNode().role() == Topology.Role.MEDIATOR) {
      FeatureLevelRaiser raiser =
          new FeatureLevelRaiser(
              definitions.getCommitLog(), this::listClusterNodes, this::fetchFeatureLevel);
      Thread.startVirtualThread(() -> raiser.runUntilRaised(lifetime));
    }
    return first;
  }

  /** Returns no nodes while the commit log's members change. */
  private List<Topology.Node> listClusterNodes() {
    List<Topology.Node> logMembers = definitions.getCommitLog().listKnownMembers();
    return logMembers.isEmpty()
        ? List.of()
        : Stream.concat(
                logMembers.stream(),
                requireNonNull(active).topology().nodes().stream()
                    .filter(node -> node.role() != Topology.Role.COMMIT_LOG))
            .toList();
  }

  private int fetchFeatureLevel(Topology.Node node) {
    try (Peer peer = transport.connect(node)) {
      return FeatureLevel.fetchSupportedLevel(peer);
    }
  }

  private void checkFeatureLevel() throws IOException {
    String problem =
        Release.findIncompatibility(
            PlacementLog.readFeatureLevel(definitions.getCommitLog().readMetadata(lifetime)));
    if (problem != null) {
      throw new IOException(problem);
    }
  }

  /**
   * A learner runs under the active definition, and is in no topology but its own. Only its own
   * federation has a new shard.
   */
  private NodeDefinition addOwnLearner(NodeDefinition definition) {
    if (definition.runsNode(bootstrap.nodeName())) {
      return definition;
    }
    Topology.Node own = bootstrap.getNode();
    PlacementState placement = new PlacementLog(definitions.getCommitLog()).findState(lifetime);
    if (placement == null || !placement.listLearners().contains(own)) {
      return definition;
    }
    Reshard reshard = placement.findReshard(own);
    if (reshard == null
        ? !definition.definition().hasShardOf(own)
        : !reshard
            .baseRanges()
            .equals(definition.definition().rangesBySource().get(reshard.source()))) {
      return definition;
    }
    return new NodeDefinition(
        definition.definition(),
        reshard == null ? definition.federation() : reshard.applyTo(definition.federation()),
        new Topology(
            Stream.concat(definition.topology().nodes().stream(), Stream.of(own)).toList()),
        definition.changesOnlyReplicas());
  }

  /** Stops following, and returns once the role's methods no longer run. */
  public void stopFollowing() {
    lifetime.cancel();
    wakeUp();
    if (thread != null) {
      Uninterruptibles.joinUninterruptibly(thread);
    }
  }

  public Deadline getLifetime() {
    return lifetime;
  }

  @Override
  public void close() {
    stopFollowing();
    witnessSaver.shutdown();
    var _ = Uninterruptibles.awaitTerminationUninterruptibly(witnessSaver, POLL_INTERVAL);
    if (server != null) {
      server.close();
    }
    definitions.getCommitLog().close();
    transport.close();
  }
}

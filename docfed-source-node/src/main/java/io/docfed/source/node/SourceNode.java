package io.docfed.source.node;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.commitlog.CommitLog;
import io.docfed.definition.host.OtherReplicas;
import io.docfed.definition.placement.NodeGroup;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Routes;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.source.client.SourceNodeStatus;
import io.docfed.source.client.StatusReason;
import io.docfed.source.node.baseline.AdoptionPoll;
import io.docfed.source.node.baseline.ExternalRows;
import io.docfed.source.node.baseline.PartitionCheck;
import io.docfed.source.node.baseline.PartitionValidator;
import io.docfed.source.node.definition.DatabaseTransition;
import io.docfed.source.node.definition.MappingCheck;
import io.docfed.source.node.definition.MissedMappings;
import io.docfed.source.node.definition.SourceHistory;
import io.docfed.source.node.definition.StoredMapping;
import io.docfed.source.node.lifecycle.NodeState;
import io.docfed.source.node.lifecycle.ProgressMonitor;
import io.docfed.source.node.lifecycle.ReplicaContext;
import io.docfed.source.node.lifecycle.ReplicaLifecycle;
import io.docfed.source.node.prepare.PrepareService;
import io.docfed.source.node.prepare.PreviewService;
import io.docfed.source.node.prepare.RuleMonitor;
import io.docfed.source.node.read.SubqueryService;
import io.docfed.source.node.recovery.KnownSources;
import io.docfed.source.node.storage.ShardData;
import io.docfed.source.node.storage.ShardStorage;
import io.docfed.source.node.transfer.TransferService;
import io.docfed.source.wire.SourceDefinition;
import io.docfed.source.wire.SourceMethods;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** One replica of one shard under one definition: its store, its services and its follower. */
public final class SourceNode implements AutoCloseable {
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(5);

  /** The node with that name in a cluster. */
  public record Placement(Federation federation, Topology topology, String nodeName) {}

  private final NodeState state;
  private final ShardStorage storage;
  private final Transport transport;
  private final CommitLog log;
  private final OtherReplicas otherReplicas;
  private final @Nullable OtherReplicas parentReplicas;
  private final ExternalRows externalRows;
  private final ReplicaLifecycle follower;
  private final DatabaseTransition transition;
  private final Routes routes = new Routes();
  private final SubqueryService subqueries;
  private final TransferService transfers;
  private final PrepareService prepares;
  private final PreviewService previews;
  private final RuleMonitor ruleMonitor;
  private final ProgressMonitor monitor;
  private final boolean isReadOnly;
  private final KnownSources knownSources;
  private final Thread followerThread;
  private final Thread transitionThread;
  private final Thread prepareThread;
  private final AtomicBoolean closed = new AtomicBoolean();

  private SourceNode(
      Placement placement, NodeState state, Path directory, Transport transport, CommitLog log) {
    this.state = state;
    this.transport = transport;
    this.log = log;
    Federation federation = placement.federation();
    Topology topology = placement.topology();
    Topology.Node node = topology.getNode(placement.nodeName());
    Shard shard = getShard(federation, node);
    storage = new ShardStorage(federation.getSchema(), shard, directory);

    otherReplicas = new OtherReplicas(topology, node, transport);
    List<Peer> replicas = otherReplicas.getPeers();
    PartitionValidator partitionGate =
        new PartitionValidator(
            new PartitionCheck(federation, shard, topology, transport, storage), storage);
    ReplicaContext context =
        new ReplicaContext(shard, log, state, storage, Deadline.createUnlimited());
    externalRows =
        ExternalRows.create(
            federation, context, new AdoptionPoll(transport, otherReplicas.getNodes()));
    knownSources = new KnownSources(context, federation);
    NodeGroup parent = NodeGroup.of(node).findParent();
    parentReplicas = parent == null ? null : new OtherReplicas(topology, node, parent, transport);
    follower =
        new ReplicaLifecycle(
            context,
            externalRows,
            partitionGate,
            knownSources,
            replicas,
            parentReplicas == null ? List.of() : parentReplicas.getPeers());
    followerThread = Thread.ofPlatform().daemon().name("log-follower").unstarted(follower);
    MappingCheck mappingCheck =
        new MappingCheck(
            federation.getSchema(),
            shard,
            directory,
            log,
            () ->
                Iterables.getFirst(
                    state.getHistory().earlierDefinitions().values(),
                    SourceDefinition.of(federation.getSchema(), shard.source())));
    if (!state.isProposed()) {
      MissedMappings missed =
          new MissedMappings(federation.getSchema(), shard, directory, log, state.getHistory());
      storage.setOpenCheck(() -> mappingCheck.checkMapping(missed, context.lifetime()));
    }
    transition = new DatabaseTransition(context, externalRows.commits());

    subqueries = new SubqueryService(federation.getSchema(), shard.source(), state, storage);
    transfers = new TransferService(shard, log, state, storage);
    ruleMonitor = new RuleMonitor(shard.getName(), log, state, storage);
    prepares = new PrepareService(shard, log, state, storage);
    previews = new PreviewService(shard, state, storage);
    monitor =
        new ProgressMonitor(
            state,
            storage,
            replicas,
            () -> {
              transfers.failRunningCalls();
              prepares.failRunningCalls();
            });
    isReadOnly = shard.source().readOnly();
    transitionThread =
        Thread.ofPlatform().daemon().name("database-transition").unstarted(transition);
    prepareThread = Thread.ofPlatform().daemon().name("intent-writer").unstarted(prepares);
  }

  /**
   * Opens the node's store. The node becomes ready later, once it has caught up. It owns the
   * transport and the log, also if this fails.
   *
   * @param firstSnapshot see {@link NodeState#setFirstSnapshot}
   */
  public static SourceNode open(
      Placement placement,
      SourceHistory history,
      long firstSnapshot,
      Path directory,
      Transport transport,
      CommitLog log)
      throws IOException {
    SourceNode node =
        new SourceNode(
            placement,
            new NodeState(placement.nodeName(), history, firstSnapshot, log::expectCommit),
            directory,
            transport,
            log);
    try {
      node.start();
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }
    return node;
  }

  /** Returns the shard that a source node holds. */
  public static Shard getShard(Federation federation, Topology.Node node) {
    return federation.getShard(requireNonNull(node.source()), node.shardIndex());
  }

  private void start() throws IOException {
    storage.deleteTransfers();
    follower.openStore();

    routes
        .addInline(SourceMethods.STATUS, call -> call.respond(getStatus().encode()))
        .addInline(SourceMethods.SUBQUERY, subqueries::submit)
        .addInline(SourceMethods.STORED_ROWS_SUBQUERY, subqueries::submitWithHiddenRows)
        .addInline(SourceMethods.CONFLICT_REPORTING_SUBQUERY, subqueries::submitReportingConflicts)
        .addInline(SourceMethods.PARTITION_SUBQUERY, subqueries::submitInAnyState)
        .addInline(SourceMethods.PREPARE, prepares::submit)
        .addInline(SourceMethods.LEASE_UPLOADED, prepares::recordLease)
        .addInline(SourceMethods.PREPARE_UPLOADED, prepares::submitUploaded);
    previews.addRoutes(routes);
    transfers.addRoutes(routes);

    externalRows.addRoutes(routes);

    prepareThread.start();
    if (!isReadOnly) {
      Thread.ofPlatform().daemon().name("progress-monitor").start(monitor);
      if (storage.getShard().source().store().getProperties().hasExternalDatabase()) {
        Thread.ofPlatform().daemon().name("rule-monitor").start(ruleMonitor);
      }
    }
    followerThread.start();
    if (StoredMapping.hasManagedDatabase(storage.getShard())) {
      transitionThread.start();
    }
  }

  public Routes getRoutes() {
    return routes;
  }

  public ShardStorage getStorage() {
    return storage;
  }

  /** Adopts the replicas of a later version. A node of an external database must reopen instead. */
  public void adoptTopology(Topology topology) {
    otherReplicas.update(topology);
    if (parentReplicas != null) {
      parentReplicas.update(topology);
    }
  }

  /** Returns a number that changes while the node serves subqueries, imports or exports. */
  public long countActivity() {
    return subqueries.getServedCount() + transfers.countActivity();
  }

  /** See {@link KnownSources#setFederation}. */
  public void setKnownSources(Federation federation) {
    knownSources.setFederation(federation);
  }

  /** See {@link DatabaseTransition#acceptsWrites}. */
  public boolean acceptsWrites() {
    return transition.acceptsWrites();
  }

  /** See {@link NodeState#setFirstSnapshot}. */
  public void setFirstSnapshot(long snapshot) {
    state.setFirstSnapshot(snapshot);
  }

  /** Waits until the node has applied the commit. A read-only node applies none. */
  public void awaitCommit(long number, Deadline deadline) {
    if (!isReadOnly) {
      state.awaitCommit(number, deadline);
    }
  }

  public boolean isReady() {
    return state.getCurrent().state() == SourceNodeStatus.State.READY;
  }

  /** Returns a future that completes once a full or corrupt disk has stopped the node. */
  public CompletableFuture<IOException> getFailure() {
    return state.failure;
  }

  public SourceNodeStatus getStatus() {
    NodeState.StateAndReason current = state.getCurrent();
    ShardData data = storage.peekData();
    return new SourceNodeStatus(
        current.state(),
        current.reason().message(),
        current.reason().code(),
        state.getAppliedCommit(),
        data == null ? 0 : data.versions.getOldestSnapshot(),
        subqueries.getActiveCount(),
        subqueries.getServedCount(),
        subqueries.getInlineCount(),
        data == null ? 0 : data.intents.getCount(),
        data == null ? 0 : data.versions.getRevisionCount(),
        data != null && data.imports.hasLongImport());
  }

  /**
   * Drains and stops the node. New calls are refused, so that clients turn to another replica, and
   * running subqueries get five seconds to finish.
   */
  @Override
  public void close() throws IOException {
    if (closed.getAndSet(true)) {
      return;
    }
    state.enter(SourceNodeStatus.State.DRAINING, StatusReason.NONE);
    Deadline drainDeadline = Deadline.after(DRAIN_TIMEOUT);
    drainDeadline.pollUntil(() -> subqueries.getActiveCount() == 0);
    routes.close();
    monitor.close();
    ruleMonitor.close();
    follower.close();

    prepares.close();
    previews.close();
    log.close();
    transport.close();
    subqueries.close();
    transfers.close();
    LockSupport.unpark(transitionThread);
    LockSupport.unpark(followerThread);
    Uninterruptibles.joinUninterruptibly(transitionThread);
    Uninterruptibles.joinUninterruptibly(followerThread);
    storage.close();
  }
}

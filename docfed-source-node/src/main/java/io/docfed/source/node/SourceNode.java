package io.docfed.source.node;

import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.rpc.Credentials;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Routes;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.source.client.RemoteSources;
import io.docfed.source.client.SourceNodeStatus;
import io.docfed.source.client.StatusReason;
import io.docfed.source.client.ViewPoll;
import io.docfed.source.node.baseline.AdoptionPoll;
import io.docfed.source.node.baseline.ExternalRows;
import io.docfed.source.node.baseline.PartitionCheck;
import io.docfed.source.node.baseline.PartitionValidator;
import io.docfed.source.node.baseline.RowAttachment;
import io.docfed.source.node.definition.DefinitionActivation;
import io.docfed.source.node.definition.DefinitionCheck;
import io.docfed.source.node.definition.DefinitionFile;
import io.docfed.source.node.definition.RangeActivation;
import io.docfed.source.node.lifecycle.NodeState;
import io.docfed.source.node.lifecycle.ProgressMonitor;
import io.docfed.source.node.lifecycle.ReplicaContext;
import io.docfed.source.node.lifecycle.ReplicaLifecycle;
import io.docfed.source.node.prepare.PrepareService;
import io.docfed.source.node.prepare.RuleMonitor;
import io.docfed.source.node.read.SubqueryService;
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
import java.util.function.Function;

/** One running replica of one shard: its store, its server and its follower of the commit log. */
public final class SourceNode implements AutoCloseable {
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(5);

  private final NodeState state;
  private final ShardStorage storage;
  private final Transport transport;
  private final CommitLog log;
  private final ExternalRows externalRows;
  private final ReplicaLifecycle follower;
  private final DefinitionActivation activation;
  private final SubqueryService subqueries;
  private final TransferService transfers;
  private final PrepareService prepares;
  private final RuleMonitor ruleMonitor;
  private final ProgressMonitor monitor;
  private final boolean isReadOnly;
  private final Thread followerThread;
  private final Thread activationThread;
  private final Thread prepareThread;
  private final AtomicBoolean closed = new AtomicBoolean();
  private boolean isOpenDeferred;

  private SourceNode(
      Federation federation,
      Shard shard,
      Topology topology,
      Topology.Node node,
      ShardStorage storage,
      Transport transport,
      CommitLog log) {
    this.storage = storage;
    this.transport = transport;
    this.log = log;
    state = new NodeState(node.name());
    List<Topology.Node> replicaNodes =
        topology.getReplicas(shard.source().name(), shard.number()).stream()
            .filter(replica -> !replica.equals(node))
            .toList();
    List<Peer> replicas = replicaNodes.stream().map(transport::connect).toList();
    PartitionValidator partitionGate =
        new PartitionValidator(
            new PartitionCheck(federation, shard, topology, transport, storage), storage);
    ReplicaContext context =
        new ReplicaContext(shard, log, state, storage, Deadline.createUnlimited());
    externalRows =
        ExternalRows.create(federation, context, new AdoptionPoll(transport, replicaNodes));
    follower = new ReplicaLifecycle(context, externalRows, partitionGate, replicas);
    followerThread = Thread.ofPlatform().daemon().name("log-follower").unstarted(follower);
    ViewPoll.Client polls =
        new ViewPoll.Client(
            topology, transport, SourceDefinition.of(federation.getSchema(), shard.source()));
    DefinitionCheck definitionCheck =
        new DefinitionCheck(
            federation, shard, log, new DefinitionFile(storage.getDirectory()), polls);
    storage.setOpenCheck(definitionCheck::checkStoredMapping);
    activation =
        new DefinitionActivation(
            federation,
            shard,
            log,
            state,
            new DefinitionActivation.Steps(
                definitionCheck,
                new RangeActivation(
                    federation,
                    shard,
                    log,
                    () -> new RemoteSources(federation, topology, transport)),
                new RowAttachment(
                    federation,
                    shard,
                    log,
                    new PartitionCheck(federation, shard, topology, transport, storage)),
                externalRows.versions(),
                externalRows.commits(),
                () -> startFollower(definitionCheck),
                () -> {
                  storage.recordMapping(definitionCheck.getVerifiedMetadata());
                  storage.run(data -> data.store.releaseUnmappedTables());
                }),
            polls);
    subqueries = new SubqueryService(federation.getSchema(), shard.source(), state, storage);
    transfers = new TransferService(shard, log, state, storage);
    ruleMonitor = new RuleMonitor(shard.getName(), log, state, storage);
    prepares = new PrepareService(shard, log, state, storage);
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
    activationThread = Thread.ofPlatform().daemon().name("view-activation").unstarted(activation);
    prepareThread = Thread.ofPlatform().daemon().name("intent-writer").unstarted(prepares);
  }

  /** Opens the node's store and listens. The node becomes ready later, once it has caught up. */
  public static SourceNode start(
      Federation federation,
      Topology topology,
      String nodeName,
      Credentials credentials,
      Path directory)
      throws IOException {
    return start(
        federation,
        topology,
        nodeName,
        credentials,
        directory,
        transport -> CommitLogs.connectAsFollower(federation, topology, transport));
  }

  /** Starts a node that follows, and finally closes, the log that {@code logFactory} returns. */
  public static SourceNode start(
      Federation federation,
      Topology topology,
      String nodeName,
      Credentials credentials,
      Path directory,
      Function<Transport, CommitLog> logFactory)
      throws IOException {
    Topology.Node node = topology.getNode(nodeName);
    Shard shard = getShard(federation, node);
    new DefinitionFile(directory).checkFits(federation);
    ShardStorage storage = new ShardStorage(federation.getSchema(), shard, directory);
    Transport transport =
        new Transport(
            credentials, Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4));
    SourceNode sourceNode =
        new SourceNode(
            federation, shard, topology, node, storage, transport, logFactory.apply(transport));
    try {
      sourceNode.open(shard, node);
    } catch (IOException | RuntimeException e) {
      sourceNode.close();
      throw e;
    }
    return sourceNode;
  }

  /** Returns the shard that a source node holds. */
  public static Shard getShard(Federation federation, Topology.Node node) {
    return federation.getShards().stream()
        .filter(
            shard ->
                shard.source().name().equals(node.source()) && shard.number() == node.shardIndex())
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "node " + node.name() + " holds no shard of the federation"));
  }

  private void open(Shard shard, Topology.Node node) throws IOException {
    storage.deleteTransfers();
    // A store that is created under a refused definition would not open under the corrected one.
    isOpenDeferred =
        !shard.source().store().getProperties().hasExternalDatabase()
            && !new DefinitionFile(storage.getDirectory()).isDirectoryUsed();
    if (!isOpenDeferred) {
      follower.openStore();
    }
    Routes routes =
        new Routes()
            .addInline(SourceMethods.STATUS, call -> call.respond(getStatus().encode()))
            .addInline(SourceMethods.SUBQUERY, subqueries::submit)
            .addInline(SourceMethods.STORED_ROWS_SUBQUERY, subqueries::submitWithHiddenRows)
            .addInline(
                SourceMethods.CONFLICT_REPORTING_SUBQUERY, subqueries::submitReportingConflicts)
            .addInline(SourceMethods.PARTITION_SUBQUERY, subqueries::submitInAnyState)
            .addInline(SourceMethods.PREPARE, prepares::submit)
            .addInline(SourceMethods.CHECK_CHANGES, prepares::submitCheck)
            .addInline(SourceMethods.LIST_AFFECTED_DATA, prepares::submitAffectedDataQuery)
            .addInline(SourceMethods.LIST_WRITE_RULES, prepares::submitWriteRuleQuery)
            .addInline(SourceMethods.LEASE_UPLOADED, prepares::recordLease)
            .addInline(SourceMethods.PREPARE_UPLOADED, prepares::submitUploaded);
    transfers.addRoutes(routes);
    ViewPoll.addRoutes(routes, activation::hasAccepted);
    externalRows.addRoutes(routes);
    transport.listen(node, routes);
    prepareThread.start();
    if (!isReadOnly) {
      Thread.ofPlatform().daemon().name("progress-monitor").start(monitor);
      Thread.ofPlatform().daemon().name("rule-monitor").start(ruleMonitor);
    }
    // It starts the follower, which must not apply a commit under a wrong definition.
    activationThread.start();
  }

  private void startFollower(DefinitionCheck definitionCheck) {
    try {
      if (isOpenDeferred || definitionCheck.isOpenPending()) {
        follower.openStore();
      }
      followerThread.start();
    } catch (DocfedException e) {
      state.fail(e);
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
        data == null ? 0 : data.versions.getRevisionCount());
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
    while (subqueries.getActiveCount() > 0 && !drainDeadline.isExpired()) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
    monitor.close();
    ruleMonitor.close();
    follower.close();
    activation.close();
    prepares.close();
    log.close();
    transport.close();
    subqueries.close();
    transfers.close();
    Uninterruptibles.joinUninterruptibly(activationThread);
    Uninterruptibles.joinUninterruptibly(followerThread);
    storage.close();
  }
}

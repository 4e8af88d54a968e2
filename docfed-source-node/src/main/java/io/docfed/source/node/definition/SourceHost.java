package io.docfed.source.node.definition;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.definition.ClusterFiles;
import io.docfed.definition.NodeDefinition;
import io.docfed.definition.Proposal;
import io.docfed.definition.change.Vote;
import io.docfed.definition.host.CallAdmission;
import io.docfed.definition.host.DefinitionHost;
import io.docfed.definition.host.Retirement;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Shard;
import io.docfed.model.config.ConfigException;
import io.docfed.rpc.DefinitionBinding;
import io.docfed.rpc.Routes;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.source.client.SourceNodeStatus;
import io.docfed.source.client.StatusReason;
import io.docfed.source.node.SourceNode;
import io.docfed.source.node.lifecycle.NodeState;
import io.docfed.source.wire.SourceMethods;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A source node's process. It runs one immutable {@link SourceNode} at a time, and replaces it when
 * a version of the definition changes its shard. Calls wait meanwhile. It also runs a proposal that
 * adds it.
 */
public final class SourceHost implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SourceHost.class);

  /** How long calls wait for a reopened store to become ready. */
  private static final Duration READY_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration REOPEN_INTERVAL = Duration.ofSeconds(1);

  /** A node, the definition under which it has opened, and its clients' version. */
  private record OpenNode(NodeDefinition definition, SourceNode node, DefinitionBinding binding) {}

  private final DefinitionHost.Bootstrap bootstrap;
  private final Path directory;
  private final CompanionRunner companion;
  private final DefinitionHost host;
  private final ProposalMarker marker;
  private final TentativeAdoption adoption = new TentativeAdoption();
  private final Retirement retirement = new Retirement();
  private final ServedVersion served = new ServedVersion();
  private final ProposalVoter voter;
  private volatile @Nullable NodeDefinition active;
  private volatile @Nullable OpenNode runtime;
  private volatile StatusReason closedReason =
      StatusReason.Code.STARTING.withMessage("it has not reached the commit log yet");

  /** The proposal that adds this node, once its database has passed. */
  private volatile @Nullable NodeDefinition requestedProposal;

  private volatile @Nullable NodeDefinition refusedDefinition;
  private Deadline reopenTime = Deadline.afterMillis(0);

  private SourceHost(DefinitionHost.Bootstrap bootstrap, Path directory, Companion companion) {
    this.bootstrap = bootstrap;
    this.directory = directory;

    marker = new ProposalMarker(directory);
    host =
        new DefinitionHost(
            bootstrap,
            Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4),
            SourceMethods::isWrite);
    voter =
        new ProposalVoter(
            host, bootstrap.nodeName(), directory, this::findNode, this::voteAsAddedNode);
    this.companion = new CompanionRunner(companion, host, bootstrap.getNode());
  }

  /** Starts to listen. The node opens its store once it has read the definition. */
  public static SourceHost start(
      DefinitionHost.Bootstrap bootstrap, Path directory, Companion companion) throws IOException {
    SourceHost source = new SourceHost(bootstrap, directory, companion);
    try {
      source.host.start(
          directory,
          source
              .retirement
              .addRoute(new Routes())
              .addInline(SourceMethods.STATUS, call -> call.respond(source.getStatus().encode()))
              .addBlocking(Vote.METHOD, call -> source.voter.vote(source.active, call).encode()),
          source::switchTo);
    } catch (IOException | RuntimeException e) {
      source.close();
      throw e;
    }
    return source;
  }

  public SourceNodeStatus getStatus() {
    String refusal = active == null ? host.findRefusal() : null;
    if (refusal != null) {
      return SourceNodeStatus.createRecovering(
          StatusReason.Code.DEFINITION_REFUSED.withMessage(refusal));
    }
    OpenNode current = runtime;
    return current == null
        ? SourceNodeStatus.createRecovering(closedReason)
        : current.node().getStatus();
  }

  public boolean isReady() {
    return getStatus().state() == SourceNodeStatus.State.READY;
  }

  /** Returns a future that completes once the node has stopped permanently. */
  public CompletableFuture<IOException> getFailure() {
    return host.getFailure();
  }

  private boolean switchTo(NodeDefinition definition) throws IOException {
    active = definition;
    if (!definition.runsNode(bootstrap.nodeName())) {
      if (servesEarlierVersion(definition)) {
        companion.close();
        // Its follower must apply the commits before the version, which those requests may read.
        if (definition.canAdvanceFrom(served.getVersion())
            || (definition.getVersion() == served.getVersion() + 1
                && definition.definition().wasMadeByController())) {
          requireNonNull(runtime).binding().advanceTo(definition.getVersion());
          served.advanceTo(definition);
        }
        openGate(requireNonNull(runtime), definition);
        return true;
      }
      runProposal(definition.getVersion());
      return runtime == null;
    }
    if (served.getVersion() != definition.getVersion()) {
      activate(definition);
    }
    OpenNode current = runtime;
    if (current == null) {
      return false;
    }
    openGate(current, definition);
    return current.node().acceptsWrites();
  }

  /** Returns whether the node was removed from a shard whose requests it still answers. */
  private boolean servesEarlierVersion(NodeDefinition definition) {
    OpenNode current = runtime;
    return current != null
        && served.getVersion() != 0
        && requestedProposal == null
        && served.getVersion() >= definition.definition().history().oldestCompatibleVersion()
        && !getShard(current.definition()).source().store().getProperties().hasExternalDatabase()
        && retirement.isServing(current.node().countActivity());
  }

  private void activate(NodeDefinition definition) throws IOException {
    checkPlacement(definition);
    retirement.reset();
    requestedProposal = null;
    adoption.confirm();
    OpenNode current = runtime;
    if (current != null
        && !new DefinitionDifference(current.definition(), definition, bootstrap.getNode())
            .needsReopen(current.binding().getVersion(), current.node().isReady())) {
      marker.keepFiles();
      current.node().setKnownSources(definition.federation());
      current.binding().advanceTo(definition.getVersion());
      current.node().adoptTopology(definition.topology());
    } else {
      current = reopen(definition, definition.getVersion());
      if (current == null) {
        return;
      }
    }
    boolean isInPlace = definition.canAdvanceFrom(served.getVersion());
    served.advanceTo(definition);
    current.node().setFirstSnapshot(getFirstSnapshot(definition));
    openGate(current, definition);
    if (definition.definition().findNode(bootstrap.nodeName()) != null) {
      companion.follow(definition, isInPlace);
    }
    LOG.info(
        "Node {} runs version {} of the cluster definition",
        bootstrap.nodeName(),
        served.getVersion());
  }

  /** The directory's identity was checked against the node's own file. */
  private void checkPlacement(NodeDefinition definition) throws IOException {
    Topology.Node own = bootstrap.getNode();
    Topology.Node defined = definition.topology().getNode(own.name());
    if (!defined.withAddressOf(own).equals(own)) {
      throw new IOException(
          "the cluster file gives node %s shard %d of %s, but the cluster definition shard %d of %s"
              .formatted(
                  own.name(),
                  own.shardIndex(),
                  own.source(),
                  defined.shardIndex(),
                  defined.source()));
    }
  }

  private long getFirstSnapshot(NodeDefinition definition) {
    return definition
        .definition()
        .history()
        .firstSnapshotsBySource()
        .getOrDefault(getShard(definition).source().name(), 0L);
  }

  private Shard getShard(NodeDefinition definition) {
    return SourceNode.getShard(definition.federation(), bootstrap.getNode());
  }

  /**
   * Replaces the node by one under {@code definition}, which is proposed if it follows
   * activeVersion. Returns null if the store refuses it.
   */
  @SuppressWarnings("ReferenceEquality") // The host keeps one instance for each version.
  private @Nullable OpenNode reopen(NodeDefinition definition, long activeVersion)
      throws IOException {
    if (definition == refusedDefinition && !reopenTime.isExpired()) {
      return null;
    }
    Shard shard = getShard(definition);
    SourceHistory history =
        SourceHistory.read(host.getDefinitions(), definition, shard, host.getLifetime());
    OpenNode previous = runtime;
    boolean holdsCalls = previous != null;
    closeNode(StatusReason.Code.STARTING.withMessage("it is opening its store"), holdsCalls);
    if (definition.getVersion() == activeVersion) {
      marker.resolve(host.getDefinitions(), host.getLifetime());
    } else {
      marker.prepareFor(definition.definition());
    }

    Stopwatch stopwatch = Stopwatch.createStarted();
    Transport transport = host.bindTransport(activeVersion, 0);
    SourceNode node;
    try {
      if (isAdded(definition, activeVersion)) {
        adoption.begin(definition, shard);
      }
      node =
          SourceNode.open(
              new SourceNode.Placement(
                  definition.federation(), definition.topology(), bootstrap.nodeName()),
              history,
              isAdded(definition, activeVersion)
                  ? NodeState.PROPOSED
                  : getFirstSnapshot(definition),
              directory,
              transport,
              CommitLogs.connectAsFollower(
                  definition.federation(), definition.topology(), transport));
    } catch (DocfedException e) {
      handleRefusal(definition, activeVersion, e, stopwatch.elapsed());
      return null;
    }
    var _ = node.getFailure().thenAccept(host.getFailure()::complete);
    node.getRoutes().addInline(SourceMethods.CALL_OWNER_DATABASE, companion::dispatch);
    transport.getBinding().setMayAdvance(true);
    OpenNode next = new OpenNode(definition, node, transport.getBinding());
    runtime = next;
    if (holdsCalls) {
      Deadline.after(READY_TIMEOUT)
          .pollUntil(
              () ->
                  node.isReady()
                      || host.getLifetime().isCancelled()
                      || transport.getBinding().isOutdated());
    }
    return next;
  }

  /** Returns whether no query has seen the shard yet. */
  private boolean isAdded(NodeDefinition definition, long activeVersion) {
    return definition.getVersion() != activeVersion
        && requireNonNull(active).federation().findSource(getShard(definition).source().name())
            == null;
  }

  /** A node that cannot open must stay up for the vote on a correction, unless none is in sight. */
  private void handleRefusal(
      NodeDefinition definition, long activeVersion, DocfedException refusal, Duration elapsed)
      throws IOException {
    ClusterFiles files = bootstrap.settings().files();
    if (!(refusal instanceof ConfigException)
        && served.getVersion() == 0
        && definition.getVersion() == activeVersion
        && files != null
        && files.federationText().equals(definition.definition().federationText())) {
      throw new IOException(refusal.getMessage(), refusal);
    }
    if (!closedReason.message().equals(refusal.getMessage())) {
      LOG.warn("Node {} cannot open its store: {}", bootstrap.nodeName(), refusal.getMessage());
    }
    refusedDefinition = definition;
    reopenTime = Deadline.after(REOPEN_INTERVAL.plus(elapsed.multipliedBy(4)));
    closeNode(StatusReason.Code.DEFINITION_REFUSED.withMessage(refusal.getMessage()), false);
  }

  private void openGate(OpenNode current, NodeDefinition definition) {
    host.getGate()
        .open(
            new CallAdmission(
                current.binding().getVersion(),
                definition.definition().history().oldestCompatibleVersion(),
                served.getOldestWriteVersion(current.binding().getVersion()),
                current.node().acceptsWrites()
                    ? CallAdmission.Phase.OPEN
                    : CallAdmission.Phase.READS_ONLY),
            current.node().getRoutes());
  }

  /** Runs the node under a proposal that adds it, for as long as that is announced. */
  @SuppressWarnings("ReferenceEquality") // Each proposal has one instance.
  private void runProposal(long activeVersion) throws IOException {
    NodeDefinition requested = requestedProposal;
    Proposal announced =
        requested == null
            ? null
            : host.getDefinitions().findProposal(activeVersion, host.getLifetime());
    if (requested == null
        || announced == null
        || !announced.getId().equals(requested.definition().origin().proposalId())) {
      // The announcement is also withdrawn after its activation.
      if (host.getDefinitions().getCommitLog().readHead(host.getLifetime()).definitionVersion()
          == activeVersion) {
        companion.close();
        served.reset();
        closeNode(
            StatusReason.Code.DEFINITION_PENDING.withMessage(
                "the cluster definition has no node "
                    + bootstrap.nodeName()
                    + "; add it with `docfed cluster apply`, or stop it"),
            false);
        adoption.releaseIfAborted(host.getDefinitions());
      }
      return;
    }
    OpenNode current = runtime;
    if (current == null || current.definition() != requested) {
      current = reopen(requested, activeVersion);
    }
    if (current != null) {
      openGate(current, requireNonNull(active));
    }
  }

  private void closeNode(StatusReason reason, boolean holdsCalls) throws IOException {
    OpenNode previous = runtime;
    if (previous != null
        || reason.code() != StatusReason.Code.STARTING
        || closedReason.code() != StatusReason.Code.DEFINITION_REFUSED) {
      closedReason = reason;
    }
    if (holdsCalls) {
      host.suspendCalls();
    } else {
      host.getGate().close(closedReason.message());
    }
    runtime = null;
    if (previous != null) {
      previous.binding().setMayAdvance(false);
      previous.node().close();
    }
  }

  @SuppressWarnings("ReferenceEquality") // Each proposal has one instance.
  private Vote voteAsAddedNode(ShardValidation checks, Deadline deadline) {
    NodeDefinition proposed = checks.getProposed();
    requestedProposal = proposed;
    host.wakeUp();
    OpenNode current = runtime;
    if (current != null && current.definition() == proposed) {
      return checks.vote(current.node(), deadline);
    }
    StatusReason reason = closedReason;
    return refusedDefinition == proposed && reason.code() == StatusReason.Code.DEFINITION_REFUSED
        ? new Vote.Refused(reason.message())
        : new Vote.Deferred("it is opening its store");
  }

  private @Nullable SourceNode findNode() {
    OpenNode current = runtime;
    return current == null ? null : current.node();
  }

  /** Drains and stops the node. */
  @Override
  public void close() throws IOException {
    host.stopFollowing();
    try (host) {
      companion.close();
      voter.close();
      OpenNode current = runtime;
      if (current != null) {
        current.node().close();
      }
      adoption.releaseIfAborted(host.getDefinitions());
    }
  }
}

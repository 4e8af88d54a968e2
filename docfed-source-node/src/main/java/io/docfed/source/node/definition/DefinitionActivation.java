package io.docfed.source.node.definition;

import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.Snapshot;
import io.docfed.model.config.ConfigException;
import io.docfed.source.client.DefinitionRegistry;
import io.docfed.source.client.SourceNodeStatus.State;
import io.docfed.source.client.StatusReason;
import io.docfed.source.client.StatusReason.Code;
import io.docfed.source.client.ViewPoll;
import io.docfed.source.client.ViewRegistry;
import io.docfed.source.node.baseline.AdoptedVersions;
import io.docfed.source.node.baseline.AdoptionCommits;
import io.docfed.source.node.baseline.MappingChange;
import io.docfed.source.node.baseline.RowAttachment;
import io.docfed.source.node.lifecycle.NodeState;
import io.docfed.source.node.read.CapabilityCheck;
import io.docfed.source.wire.SourceDefinition;
import io.docfed.source.wire.SourceViews;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a node's definition into effect, and then ends. An edit waits until the source's nodes
 * have accepted it and no mediator is outdated, so that a rolling restart stops none of them, and
 * the earlier federation file works until then.
 */
public final class DefinitionActivation implements Runnable, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DefinitionActivation.class);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);
  private static final Duration RELEASE_RETRY_INTERVAL = Duration.ofSeconds(2);

  /** The parts of the node that the activation drives. */
  public record Steps(
      DefinitionCheck definition,
      RangeActivation range,
      RowAttachment attachment,
      AdoptedVersions versions,
      AdoptionCommits adoptionCommits,
      Runnable followerStart,
      Runnable tableRelease) {}

  private final Federation federation;
  private final Shard shard;
  private final CommitLog log;
  private final NodeState state;
  private final Steps steps;
  private final ViewPoll.Client polls;
  private final SourceDefinition own;
  private final Deadline lifetime = Deadline.createUnlimited();
  private volatile boolean isFollowing;

  /** Whether this process has run while its managed source was still recorded as read-only. */
  private boolean wasReadOnly;

  private @Nullable CapabilityCheck earlierCapabilities;

  public DefinitionActivation(
      Federation federation,
      Shard shard,
      CommitLog log,
      NodeState state,
      Steps steps,
      ViewPoll.Client polls) {
    this.federation = federation;
    this.shard = shard;
    this.log = log;
    this.state = state;
    this.steps = steps;
    this.polls = polls;
    own = polls.definition();
  }

  @Override
  public void run() {
    while (!lifetime.isCancelled() && !state.isStopped()) {
      try {
        if (tryActivateViews()) {
          releaseUnmappedTables();
          return;
        }
      } catch (ConfigException e) {
        state.setVisibility(null);
        reportRecovery(Code.DEFINITION_REFUSED.withMessage(e.getMessage()));
      } catch (DocfedException e) {
        if (!isFollowing && e.getCode() == ErrorCode.SOURCE_UNREACHABLE) {
          reportRecovery(Code.STARTING.withMessage(e.getMessage()));
        }
        LOG.debug(
            "Activating the views of {} failed, and will be retried: {}", shard, e.getMessage());
      } catch (IOException | RuntimeException | Error e) {
        state.fail(e);
      }
      LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
    }
  }

  /**
   * No edit is pending now, and none can be recorded while this node runs with its definition. The
   * node keeps answering while the release waits for a lock.
   */
  private void releaseUnmappedTables() {
    while (!lifetime.isCancelled() && !state.isStopped()) {
      try {
        if (state.isReady()) {
          steps.tableRelease().run();
          return;
        }
        LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
      } catch (DocfedException e) {
        LOG.warn("Cannot release the unmapped tables of {} yet: {}", shard, e.getMessage());
        LockSupport.parkNanos(RELEASE_RETRY_INTERVAL.toNanos());
      }
    }
  }

  private void reportRecovery(StatusReason reason) {
    if (isFollowing) {
      state.reportActivation(State.RECOVERING, reason);
    } else {
      state.enter(State.RECOVERING, reason);
    }
  }

  /** Answers a {@link ViewPoll}. Throws if the node neither has accepted nor contradicts it. */
  public boolean hasAccepted(SourceDefinition definition) {
    if (!own.covers(definition)
        || !own.getMappingOptions().equals(definition.getMappingOptions())) {
      return false;
    }
    state.checkReady();
    return true;
  }

  private boolean tryActivateViews() throws IOException {
    Source source = shard.source();
    Map<String, byte[]> metadata = log.readMetadata(lifetime);
    if (!steps.definition().tryVerify(metadata, lifetime)) {
      return false;
    }
    DefinitionRegistry.Entry entry = DefinitionRegistry.findEntry(source, metadata);
    if (entry != null) {
      completeEntry(entry, metadata);
    }
    Snapshot snapshot = log.readSnapshot(lifetime);
    if (entry != null && entry.definition().source().readOnly()) {
      wasReadOnly = !source.readOnly();
    } else {
      steps.versions().markManaged(snapshot);
    }
    String rangeStatus = steps.range().tryActivate(metadata, lifetime);
    if (rangeStatus != null) {
      reportRecovery(Code.DEFINITION_PENDING.withMessage(rangeStatus));
      return false;
    }
    if (!isFollowing) {
      isFollowing = true;
      steps.followerStart().run();
    }
    List<String> initialNames =
        ViewRegistry.resolveInitialSources(log, federation, metadata, lifetime);
    boolean needsAttachment = RowAttachment.isNeeded(source, initialNames);
    boolean isPending = needsAttachment && snapshot.getLastCommit(shard) == 0;
    SourceDefinition inEffect = entry == null ? findUnrecorded(metadata) : entry.definition();
    if (inEffect != null) {
      if (wasReadOnly && !inEffect.source().readOnly() && !tryCopyVersions()) {
        return false;
      }
      if (!own.source().capabilities().covers(inEffect.source().capabilities())) {
        earlierCapabilities = new CapabilityCheck(inEffect.source());
      }
    }
    state.setVisibility(
        Visibility.create(own, inEffect, needsAttachment, isPending, earlierCapabilities));
    boolean isEdited = inEffect != null && isEdited(inEffect);
    if (inEffect != null && isEdited && !(state.isReady() && isEditAccepted(inEffect))) {
      return false;
    }
    if (entry != null && !tryUpdateAttempt(entry, metadata)) {
      return false;
    }
    if (isPending) {
      return tryAttachRows(snapshot, initialNames) && tryActivateViews();
    }
    if (isEdited
        && !steps
            .adoptionCommits()
            .tryRecordEdit(
                Objects.requireNonNull(inEffect),
                entry == null ? null : entry.revision(),
                federation.getShards(source),
                lifetime)) {
      return false;
    }
    if (entry == null || isEdited) {
      return tryRecord(entry, inEffect, metadata, initialNames) && tryActivateViews();
    }
    if (needsAttachment && source.readOnly()) {
      // A read-only node does not follow the log, and would otherwise be reported as lagging.
      state.setAppliedCommit(snapshot.getLastCommit(shard));
    }
    steps.definition().getFile().write(entry);
    state.reportActivation(State.READY, StatusReason.NONE);
    return true;
  }

  /** Returns false if it has changed the metadata, by beginning or withdrawing an attempt. */
  private boolean tryUpdateAttempt(DefinitionRegistry.Entry entry, Map<String, byte[]> metadata) {
    if (own.source().readOnly() || !shard.source().store().getProperties().hasExternalDatabase()) {
      return true;
    }
    return (!entry.definition().covers(own) || MappingChange.exists(entry.definition(), own))
        ? EditAttempts.tryBegin(log, metadata, entry, own, lifetime)
        : !EditAttempts.tryWithdrawOther(log, metadata, entry, own, lifetime);
  }

  /** Any node performs the steps that follow a change of the entry, because its writer may fail. */
  private void completeEntry(DefinitionRegistry.Entry entry, Map<String, byte[]> metadata) {
    SourceViews recorded = SourceViews.of(entry.definition().source());
    SourceViews registered =
        ViewRegistry.findViews(federation.getSchema(), shard.source(), metadata);
    if (registered == null || !registered.coversViews(recorded)) {
      ViewRegistry.registerViews(log, recorded, lifetime);
    }
    if (entry.isFencePending()) {
      var _ = log.commitFence(lifetime);
      DefinitionRegistry.replaceEntry(log, metadata, entry.markFenced(), lifetime);
    }
  }

  /** Returns the definition of a source whose views were registered without an entry, or null. */
  private @Nullable SourceDefinition findUnrecorded(Map<String, byte[]> metadata) {
    SourceViews registered = ViewRegistry.findViews(own.schema(), shard.source(), metadata);
    return registered == null ? null : own.withViews(registered.views(), shard.source().readOnly());
  }

  /** The follower copies them before it becomes ready again. */
  private boolean tryCopyVersions() {
    if (!steps.versions().isCopied() && state.isReady()) {
      state.enter(
          State.RECOVERING,
          Code.ADOPTING.withMessage("it is copying its documents' versions from the commit log"));
    }
    return steps.versions().isCopied();
  }

  private boolean isEdited(SourceDefinition inEffect) {
    return !inEffect.covers(own)
        || MappingChange.exists(inEffect, own)
        || !inEffect.source().capabilities().equals(own.source().capabilities());
  }

  private boolean isEditAccepted(SourceDefinition inEffect) {
    boolean isWider = !inEffect.covers(own);
    if ((isWider || MappingChange.exists(inEffect, own)) && !areSourceNodesCurrent()) {
      return false;
    }
    return (!isWider && own.source().capabilities().covers(inEffect.source().capabilities()))
        || areMediatorsCurrent(State.READY);
  }

  /** Returns true if the caller should read the metadata again at once. */
  private boolean tryRecord(
      DefinitionRegistry.@Nullable Entry entry,
      @Nullable SourceDefinition inEffect,
      Map<String, byte[]> metadata,
      List<String> initialNames) {
    if (entry == null && inEffect != null && shard.number() != 0) {
      // Only the first shard's directory is certain to know the shard count of the stored data.
      state.reportActivation(State.READY, StatusReason.NONE);
      return false;
    }
    if (!state.isReady()
        || (inEffect == null
            && !initialNames.contains(shard.source().name())
            && !areMediatorsCurrent(State.READY))) {
      return false;
    }
    boolean needsFence = inEffect != null && !inEffect.covers(own);
    DefinitionRegistry.replaceEntry(
        log,
        metadata,
        entry == null
            ? new DefinitionRegistry.Entry(own, 0, 0, needsFence)
            : entry.createSuccessor(
                own, entry.definition().source().readOnly() != own.source().readOnly(), needsFence),
        lifetime);
    return true;
  }

  private boolean tryAttachRows(Snapshot snapshot, List<String> initialNames) {
    // Attaching a shard that cannot answer would fail the queries that succeed without it.
    if (!state.isReady()) {
      return false;
    }
    StatusReason problem = steps.attachment().checkIds(snapshot, lifetime);
    if (problem != null) {
      state.reportActivation(State.RECOVERING, problem);
      return false;
    }
    if (!areMediatorsCurrent(State.RECOVERING)) {
      return false;
    }
    Shard prerequisite = steps.attachment().findPrerequisite(snapshot, initialNames);
    state.reportActivation(
        State.RECOVERING,
        Code.DEFINITION_PENDING.withMessage(
            prerequisite == null
                ? "it is attaching its rows"
                : "it waits until shard " + prerequisite + " is attached"));
    return prerequisite == null && steps.attachment().tryCommit(snapshot, lifetime);
  }

  /** Nothing else stops an outdated replica from answering, so every one must confirm. */
  private boolean areSourceNodesCurrent() {
    ViewPoll poll = polls.pollSourceNodes();
    List<String> names =
        Stream.concat(poll.outdatedNames().stream(), poll.unreachableNames().stream())
            .sorted()
            .toList();
    if (!names.isEmpty()) {
      reportPendingRestart(names);
    }
    return names.isEmpty();
  }

  /** The node is READY meanwhile, because a rolling restart waits for that. */
  private void reportPendingRestart(List<String> nodeNames) {
    state.reportActivation(
        State.READY,
        Code.DEFINITION_PENDING.withMessage(
            "its new view takes effect after the restart of " + String.join(", ", nodeNames)));
  }

  /** An outdated mediator that does not answer will be stopped by the commit log. */
  private boolean areMediatorsCurrent(State stateWithoutAnswer) {
    ViewPoll poll = polls.pollMediators();
    if (!poll.outdatedNames().isEmpty()) {
      reportPendingRestart(poll.outdatedNames());
    } else if (poll.currentNames().isEmpty()) {
      state.reportActivation(
          stateWithoutAnswer,
          Code.DEFINITION_PENDING.withMessage(
              "its new view takes effect once it reaches a mediator"));
    }
    return poll.outdatedNames().isEmpty() && !poll.currentNames().isEmpty();
  }

  @Override
  public void close() {
    lifetime.cancel();
  }
}

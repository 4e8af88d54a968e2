package io.docfed.source.node;

import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.Snapshot;
import io.docfed.source.client.SourceNodeStatus.State;
import io.docfed.source.client.ViewPoll;
import io.docfed.source.client.ViewRegistry;
import io.docfed.source.wire.SourceViews;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a node's views into effect, and then ends. An added source or a wider view waits until no
 * mediator is outdated, so that a rolling restart of the mediators stops none of them.
 */
final class ViewActivation implements Runnable, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ViewActivation.class);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  private final Federation federation;
  private final Shard shard;
  private final CommitLog log;
  private final NodeState state;
  private final RangeActivation rangeActivation;
  private final RowAttachment attachment;
  private final ViewPoll.Client polls;
  private final Deadline lifetime = Deadline.createUnlimited();

  ViewActivation(
      Federation federation,
      Shard shard,
      CommitLog log,
      NodeState state,
      RangeActivation rangeActivation,
      RowAttachment attachment,
      ViewPoll.Client polls) {
    this.federation = federation;
    this.shard = shard;
    this.log = log;
    this.state = state;
    this.rangeActivation = rangeActivation;
    this.attachment = attachment;
    this.polls = polls;
  }

  @Override
  public void run() {
    while (!lifetime.isCancelled() && !state.isStopped()) {
      try {
        if (tryActivateViews()) {
          return;
        }
      } catch (DocfedException e) {
        LOG.debug(
            "Activating the views of {} failed, and will be retried: {}", shard, e.getMessage());
      } catch (RuntimeException | Error e) {
        state.fail(e);
      }
      LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
    }
  }

  private boolean tryActivateViews() {
    Source source = shard.source();
    Map<String, byte[]> metadata = log.readMetadata(lifetime);
    if (!ViewRegistry.areViewsKnown(federation, source, metadata)) {
      state.reportActivation(
          State.RECOVERING, "its federation file is outdated: restart it with the current one");
      return false;
    }
    String rangeStatus = rangeActivation.tryActivate(metadata, lifetime);
    if (rangeStatus != null) {
      state.reportActivation(State.RECOVERING, rangeStatus);
      return false;
    }
    List<String> initialNames =
        ViewRegistry.resolveInitialSources(log, federation, metadata, lifetime);
    SourceViews own = SourceViews.of(source);
    SourceViews registered = ViewRegistry.findViews(federation.getSchema(), source, metadata);
    boolean isWider = registered != null && !registered.coversViews(own);
    boolean needsAttachment = RowAttachment.isNeeded(source, initialNames);
    Snapshot snapshot = log.readSnapshot(lifetime);
    boolean isPending = needsAttachment && snapshot.getLastCommit(shard) == 0;
    state.setVisibility(
        new Visibility(source, needsAttachment, isPending, isWider ? registered : null));

    if (isWider && !areSourceNodesCurrent()) {
      return false;
    }
    if (isPending) {
      if (!tryAttachRows(snapshot, initialNames)) {
        return false;
      }
    } else if ((isWider || (registered == null && !initialNames.contains(source.name())))
        && !areMediatorsCurrent(State.READY)) {
      return false;
    }
    if (registered == null || isWider) {
      ViewRegistry.registerViews(log, own, lifetime);
    }
    if (needsAttachment && source.readOnly()) {
      // A read-only node does not follow the log, and would otherwise be reported as lagging.
      state.setAppliedCommit(log.readSnapshot(lifetime).getLastCommit(shard));
    }
    state.setVisibility(new Visibility(source, needsAttachment, false, null));
    state.reportActivation(State.READY, "");
    return true;
  }

  private boolean tryAttachRows(Snapshot snapshot, List<String> initialNames) {
    // Attaching a shard that cannot answer would fail the queries that succeed without it.
    if (!state.isReady()) {
      return false;
    }
    String problem = attachment.checkIds(snapshot, lifetime);
    if (problem != null) {
      state.reportActivation(State.RECOVERING, problem);
      return false;
    }
    if (!areMediatorsCurrent(State.RECOVERING)) {
      return false;
    }
    Shard prerequisite = attachment.findPrerequisite(snapshot, initialNames);
    state.reportActivation(
        State.RECOVERING,
        prerequisite == null
            ? "it is attaching its rows"
            : "it waits until shard " + prerequisite + " is attached");
    return prerequisite == null && attachment.tryCommit(snapshot, lifetime);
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
        "its new view takes effect after the restart of " + String.join(", ", nodeNames));
  }

  /** An outdated mediator that does not answer will be stopped by the commit log. */
  private boolean areMediatorsCurrent(State stateWithoutAnswer) {
    ViewPoll poll = polls.pollMediators();
    if (!poll.outdatedNames().isEmpty()) {
      reportPendingRestart(poll.outdatedNames());
    } else if (poll.currentNames().isEmpty()) {
      state.reportActivation(
          stateWithoutAnswer, "its new view takes effect once it reaches a mediator");
    }
    return poll.outdatedNames().isEmpty() && !poll.currentNames().isEmpty();
  }

  @Override
  public void close() {
    lifetime.cancel();
  }
}

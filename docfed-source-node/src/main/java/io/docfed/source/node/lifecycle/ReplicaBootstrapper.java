package io.docfed.source.node.lifecycle;

import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.LogDivergedException;
import io.docfed.commitlog.LogHead;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.capture.CaptureState;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.Snapshot;
import io.docfed.source.client.InitialRows;
import io.docfed.source.client.StatusReason;
import io.docfed.source.client.StatusReason.Code;
import io.docfed.source.node.apply.CommitApplier;
import io.docfed.source.node.apply.ShardCommits;
import io.docfed.source.node.baseline.Adoption;
import io.docfed.source.node.baseline.AdoptionCommits;
import io.docfed.source.node.baseline.AdoptionPoll;
import io.docfed.source.node.baseline.ExternalRows;
import io.docfed.source.node.rebaseline.ReplacedRows;
import io.docfed.source.node.rebaseline.ReplayGuard;
import io.docfed.source.node.storage.ShardData;
import io.docfed.source.node.storage.ShardStorage;
import io.docfed.source.node.transfer.ParentCopier;
import io.docfed.source.node.transfer.ReplicaCopier;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Does the work of the states in which a replica compares its store with the log, and replaces it
 * if the log cannot continue from it. Used by one thread.
 *
 * <p>The log holds every amendment, and the file imports that replicas would not protect. A store
 * that lacks other imported or adopted documents needs a replica's copy.
 */
final class ReplicaBootstrapper {
  private final Shard shard;
  private final CommitLog log;
  private final NodeState state;
  private final ShardStorage storage;
  private final Deadline lifetime;
  private final ExternalRows externalRows;
  private final CommitApplier applier;
  private final ReplicaCopier copier;
  private final ParentCopier parentCopier;
  private final ReplayGuard replayGuard;

  /** The results of the last {@link #verifyPosition}. */
  private @Nullable Snapshot verifiedHead;

  private Commit.@Nullable Baseline lastBaseline;
  private long resetCommit;

  ReplicaBootstrapper(
      ReplicaContext context,
      ExternalRows externalRows,
      CommitApplier applier,
      ReplicaCopier copier,
      ParentCopier parentCopier) {
    this.parentCopier = parentCopier;
    shard = context.shard();
    log = context.log();
    state = context.state();
    storage = context.storage();
    lifetime = context.lifetime();
    this.externalRows = externalRows;
    this.applier = applier;
    this.copier = copier;
    replayGuard = new ReplayGuard(context, externalRows);
  }

  Snapshot getVerifiedHead() {
    return Objects.requireNonNull(verifiedHead);
  }

  ReplicaEvent openStore() {
    storage.reopen();
    if (!shard.source().readOnly()) {
      applier.readPosition();
    }
    return new ReplicaEvent.Succeeded();
  }

  /** Throws LogDivergedException unless the log contains all that the store has applied. */
  ReplicaEvent verifyPosition() {
    LogHead head = log.readHead(lifetime);
    LogPosition partial =
        LogPosition.createUnverified(storage.call(data -> data.versions.getPartialCommit()));
    for (LogPosition position : List.of(applier.getPosition(), partial)) {
      if (position.number() != 0 && !log.containsPosition(position, lifetime)) {
        throw new LogDivergedException(position, head.position().number());
      }
    }
    verifiedHead = head.snapshot();
    long lastCommit = head.snapshot().getLastCommit(shard);
    if (shard.source().isLive()) {
      resetCommit =
          log.getCaptureLog()
              .readStates(lifetime)
              .getOrDefault(shard.source().name(), CaptureState.INITIAL)
              .resetCommit();
      return new ReplicaEvent.HeadRead(lastCommit, resetCommit, 0);
    }
    ReplacedRows replacedRows = externalRows.replacedRows();
    lastBaseline = replacedRows.findLastBaseline(applier.getPosition(), lastCommit);
    return new ReplicaEvent.HeadRead(
        lastCommit,
        lastBaseline == null ? 0 : lastBaseline.getNumber(),
        replacedRows.findReplacementFence(state.getAppliedCommit(), lastCommit));
  }

  /** A mirror's baseline is empty. After a crash, the new store is below it again. */
  private ReplicaEvent resetMirror() throws IOException {
    applier.stopAnswering(Code.CATCHING_UP.withMessage("its source's mirror is loaded again"));
    storage.deleteStore();
    storage.reopen();
    storage.run(
        data -> {
          data.versions.apply(
              resetCommit,
              List.of(),
              ShardData.advanceTo(LogPosition.createUnverified(resetCommit), List.of()));
          data.versions.applyWithoutCommit(List.of(), resetCommit);
          data.store.sync();
        });
    applier.readPosition();
    return new ReplicaEvent.Succeeded();
  }

  ReplicaEvent matchBaseline() throws IOException {
    if (shard.source().isLive()) {
      return resetMirror();
    }
    Commit.Baseline baseline = Objects.requireNonNull(lastBaseline);
    StatusReason refusal =
        replayGuard.findRefusal(baseline.position(), getVerifiedHead().getLastCommit(shard));
    if (refusal != null) {
      return new ReplicaEvent.Refused(refusal);
    }
    long number = baseline.getNumber();
    StatusReason scanning =
        Code.ADOPTING.withMessage("it is comparing its rows with those of commit " + number);
    if (externalRows.replacedRows().tryAdvanceTo(baseline, () -> applier.stopAnswering(scanning))) {
      applier.readPosition();
      return new ReplicaEvent.Succeeded();
    }
    return isStoreEmpty()
        ? new ReplicaEvent.CopyNeeded(number, "accepted by commit " + number)
        : new ReplicaEvent.Refused(
            Code.ROWS_DIFFER.withMessage(externalRows.adoption().describeMissingRows(number)));
  }

  ReplicaEvent matchInitialRows(long lastCommit) {
    if (parentCopier.hasParent() && lastCommit > 0 && isStoreEmpty()) {
      long horizon = log.readHead(lifetime).horizon();
      if (horizon > 0) {
        return new ReplicaEvent.CopyNeeded(horizon, "of its parent");
      }
    }
    StatusReason replayRefusal = replayGuard.findRefusal(LogPosition.START, lastCommit);
    if (replayRefusal != null) {
      return new ReplicaEvent.Refused(replayRefusal);
    }
    boolean canTakeCopy =
        !externalRows.poll().isOnlyReplica()
            && shard.source().store().getProperties().hasExternalDatabase()
            && isStoreEmpty();
    if (canTakeCopy && !log.readMetadata(lifetime).containsKey(InitialRows.formatKey(shard, 1))) {
      // The shard may yet adopt another replica's rows.
      String refusal = externalRows.poll().findRefusal(AdoptionPoll.INITIAL_ADOPTION_ID);
      if (refusal != null) {
        return new ReplicaEvent.Refused(
            Code.AWAITING_REPLICA.withMessage(
                externalRows
                    .adoption()
                    .appendRemedy("its database is empty, and it waits because " + refusal)));
      }
    }
    ReplicaEvent result = compareInitialRows(lastCommit, false);
    if (canTakeCopy && result instanceof ReplicaEvent.Succeeded) {
      // An external database can take no copy once it has applied a commit.
      for (Commit commit : new ShardCommits(log, shard, LogPosition.START, lastCommit, lifetime)) {
        if (needsCopy(commit)) {
          return new ReplicaEvent.CopyNeeded(
              commit.getNumber(), "imported or adopted by commit " + commit.getNumber());
        }
      }
    }
    return result;
  }

  /** With recordsIfAbsent, the store's rows become the shard's if the log has recorded none. */
  ReplicaEvent compareInitialRows(long lastCommit, boolean recordsIfAbsent) {
    Adoption adoption = externalRows.adoption();
    Adoption.Result result = adoption.compareRows(lastCommit, recordsIfAbsent);
    externalRows.replicaComparison().setAdoptionResult(result);
    if (recordsIfAbsent && result == Adoption.Result.ACCEPTED) {
      replayGuard.recordAcceptance(lastCommit);
    }
    return switch (result) {
      case ACCEPTED -> new ReplicaEvent.Succeeded();
      case NEEDS_COPY -> new ReplicaEvent.CopyNeeded(lastCommit, "adopted from its database");
      case DIFFERENT ->
          new ReplicaEvent.Refused(Code.ROWS_DIFFER.withMessage(adoption.describeDifference()));
    };
  }

  private boolean isStoreEmpty() {
    return state.getAppliedCommit() == 0
        && storage.call(
            data -> data.versions.getPartialCommit() == 0 && !data.hasDocuments(lifetime));
  }

  /**
   * A replay gives adopted values only by chance, such as from a column's default. So it is the
   * last resort, for when no replica can send them.
   */
  private boolean needsCopy(Commit commit) {
    return switch (commit) {
      case Commit.Baseline baseline ->
          AdoptionCommits.isAdoption(baseline)
              && externalRows.commits().recordsValues(baseline, lifetime)
              && copier.mayCopyRows(commit.getNumber());
      case Commit.Import imported ->
          imported.manifestsByShard().getOrDefault(shard.getName(), new byte[0]).length == 0
              && storage.call(data -> data.imports.findFinished(imported.importId()) == null);
      default -> false;
    };
  }

  ReplicaEvent copyReplica(long minCommit) throws IOException, InterruptedException {
    AtomicBoolean isStoreReplaced = new AtomicBoolean();
    Consumer<String> startListener =
        replicaName -> {
          applier.stopAnswering(Code.COPYING.withMessage("it is copying node " + replicaName));
          isStoreReplaced.set(true);
        };
    String problem =
        parentCopier.hasParent()
            ? parentCopier.tryCopy(minCommit, startListener)
            : copier.tryCopy(minCommit, startListener);
    return problem == null
        ? new ReplicaEvent.Succeeded()
        : new ReplicaEvent.CopyFailed(problem, isStoreReplaced.get());
  }
}

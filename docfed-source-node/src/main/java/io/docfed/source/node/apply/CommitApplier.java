package io.docfed.source.node.apply;

import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.CommitPage;
import io.docfed.commitlog.LogPosition;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Shard;
import io.docfed.source.client.SourceNodeStatus.State;
import io.docfed.source.client.StatusReason;
import io.docfed.source.client.StatusReason.Code;
import io.docfed.source.node.baseline.Adoption;
import io.docfed.source.node.baseline.AdoptionCommits;
import io.docfed.source.node.baseline.EmptyFields;
import io.docfed.source.node.baseline.ExternalRows;
import io.docfed.source.node.lifecycle.NodeState;
import io.docfed.source.node.lifecycle.ReplicaContext;
import io.docfed.source.node.lifecycle.ReplicaEvent;
import io.docfed.source.node.migration.UpgradeRecord;
import io.docfed.source.node.storage.ShardData;
import io.docfed.source.node.storage.ShardStorage;
import io.docfed.source.node.transfer.ParentCopier;
import io.docfed.source.store.ConcurrentDryRunStore;
import java.util.List;

/** Applies the shard's commits to its store, in order. Used by one thread. */
public final class CommitApplier {
  private final ReplicaContext context;
  private final Shard shard;
  private final CommitLog log;
  private final NodeState state;
  private final ShardStorage storage;
  private final Deadline lifetime;
  private final ExternalRows externalRows;
  private final DataExpiry expiry;
  private final EmptyFields emptyFields;
  private final RefusedCommits refusedCommits;
  private final LogPrefetcher prefetcher;
  private final ImportApplier imports;

  /** Where the next read continues. It also advances over the commits of other shards. */
  private LogPosition position = LogPosition.START;

  /** With canCopyFiles, a replica's copy is tried before an import is generated again. */
  public CommitApplier(
      ReplicaContext context,
      ExternalRows externalRows,
      DataExpiry expiry,
      boolean canCopyFiles,
      ParentCopier parentCopier) {
    this.context = context;
    shard = context.shard();
    log = context.log();
    state = context.state();
    storage = context.storage();
    lifetime = context.lifetime();
    this.externalRows = externalRows;
    this.expiry = expiry;
    emptyFields = new EmptyFields(shard, log, externalRows.commits());
    refusedCommits = new RefusedCommits(shard, log, state, storage);
    prefetcher = new LogPrefetcher(shard, log, state);
    imports =
        new ImportApplier(context, canCopyFiles, parentCopier, prefetcher, this::stopAnswering);
  }

  public LogPosition getPosition() {
    return position;
  }

  /** Continues from the store's position, after something else has opened or advanced it. */
  public void readPosition() {
    emptyFields.discardScan();
    position = storage.call(ShardData::readLogPosition);
    state.setAppliedCommit(position.number());
  }

  /** Makes the node report that it is recovering. */
  public void stopAnswering(StatusReason reason) {
    prefetcher.discardPending();
    state.enter(State.RECOVERING, reason);
  }

  public void recordReady() {
    refusedCommits.recordReady();
  }

  /** Must be called before the store is opened again. */
  public void recordFailure(DocfedException failure) {
    refusedCommits.recordFailure(failure);
  }

  public void stopPrefetching() {
    prefetcher.discardPending();
  }

  /** Waits briefly for the next commits, and applies as many as the store can take. */
  public ReplicaEvent applyNextPage() {
    state.setFollowerBusy(false);
    CommitPage page = log.readCommits(shard.getName(), position, lifetime);
    state.setFollowerBusy(true);
    if (!state.isReady()) {
      emptyFields.scanLogOnce(page, lifetime);
    }
    for (List<Commit> pending = page.commits(); !pending.isEmpty(); ) {
      Commit first = pending.getFirst();
      if (externalRows.replacedRows().replacesRows(first)) {
        return new ReplicaEvent.HeadOutdated(
            Code.ADOPTING.withMessage(
                "commit %d has replaced its rows".formatted(first.getNumber())));
      }
      String refusal = refusedCommits.findRefusal(first, position, lifetime);
      if (refusal != null) {
        return new ReplicaEvent.Refused(Code.COMMIT_REFUSED.withMessage(refusal));
      }
      // In an external database, a query for the first commit would wait for all others'
      // statements.
      boolean isBatched =
          (!state.isReady() && !refusedCommits.isActive())
              || shard.source().store().getProperties().isInProcess();
      prefetcher.startIfLarge(first);
      int appliedCount = applyPrefix(isBatched ? pending : pending.subList(0, 1));
      if (appliedCount == 0) {
        return reportMissingRows(first);
      }
      position = pending.get(appliedCount - 1).position();
      state.setAppliedCommit(position.number());
      prefetcher.removeApplied(position.number());
      pending = pending.subList(appliedCount, pending.size());
    }
    position = page.position();
    if (position.number() >= page.headNumber()) {
      storage.run(data -> data.intents.releaseReservations());
    }
    return expiry.tryExpire(page) && state.isReady() && externalRows.adoption().isSuperseded()
        ? new ReplicaEvent.HeadOutdated(
            Code.ADOPTING.withMessage("another replica has adopted its database"))
        : new ReplicaEvent.Applied();
  }

  private ReplicaEvent reportMissingRows(Commit commit) {
    long number = commit.getNumber();
    externalRows.replicaComparison().setMissingCommit(number);
    if (!(commit instanceof Commit.Baseline baseline)) {
      return new ReplicaEvent.CopyNeeded(number, "imported by commit " + number);
    }
    String missingItems = UpgradeRecord.describeMissingItems(context, baseline);
    Adoption adoption = externalRows.adoption();
    return new ReplicaEvent.Refused(
        Code.ROWS_DIFFER.withMessage(
            missingItems == null
                ? adoption.describeMissingValues(number)
                : adoption.appendRemedy(missingItems)));
  }

  /**
   * Returns the count of leading commits that it applied: 0 if the first needs a replica's copy.
   */
  private int applyPrefix(List<Commit> commits) {
    state.setApplying(true);
    try {
      Commit first = commits.getFirst();
      if (!LogPrefetcher.isLarge(first)
          || !storage.call(data -> data.store instanceof ConcurrentDryRunStore)) {
        return writePrefix(commits);
      }
      return state.largeCommitGate.applyCommit(
          first.getNumber(),
          () -> {
            state.signalPendingCommits();
            return writePrefix(commits);
          });
    } finally {
      state.setApplying(false);
    }
  }

  private int writePrefix(List<Commit> commits) {
    if (!emptyFields.isEmpty()) {
      storage.run(
          data ->
              data.store.setEmptyFields(
                  emptyFields.listFieldsAfter(commits.getFirst().getNumber())));
    }
    return switch (commits.getFirst()) {
      case Commit.DocumentChanges _ -> {
        ReplayBatch batch = ReplayBatch.collectPrefix(commits);
        storage.run(batch::applyTo);
        yield batch.commits().size();
      }
      case Commit.Import committed ->
          storage.call(data -> imports.tryApplyImport(data, committed)) ? 1 : 0;
      case Commit.Baseline baseline ->
          storage.call(data -> tryApplyBaseline(data, baseline)) ? 1 : 0;
      case Commit.Fence _, Commit.DefinitionChange _ -> {
        storage.run(data -> advancePosition(data, commits.getFirst()));
        yield 1;
      }
    };
  }

  private static void advancePosition(ShardData data, Commit commit) {
    data.versions.apply(
        commit.getNumber(), List.of(), ShardData.advanceTo(commit.position(), List.of()));
  }

  private boolean tryApplyBaseline(ShardData data, Commit.Baseline baseline) {
    if (AdoptionCommits.isAdoption(baseline)
        && !externalRows.commits().hasValues(data, baseline, lifetime)) {
      return false;
    }
    advancePosition(data, baseline);
    return true;
  }
}

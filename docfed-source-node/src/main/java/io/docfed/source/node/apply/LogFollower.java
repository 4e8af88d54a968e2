package io.docfed.source.node.apply;

import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.CommitPage;
import io.docfed.commitlog.LogDivergedException;
import io.docfed.commitlog.LogHead;
import io.docfed.commitlog.LogPosition;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.Snapshot;
import io.docfed.rpc.Peer;
import io.docfed.source.client.ReservationRegistry;
import io.docfed.source.client.SourceNodeStatus.State;
import io.docfed.source.client.ViewRegistry;
import io.docfed.source.node.baseline.AdoptedVersions;
import io.docfed.source.node.baseline.Adoption;
import io.docfed.source.node.baseline.AdoptionCommits;
import io.docfed.source.node.baseline.AdoptionPoll;
import io.docfed.source.node.baseline.EmptyFields;
import io.docfed.source.node.baseline.PartitionValidator;
import io.docfed.source.node.baseline.ReplicaComparison;
import io.docfed.source.node.lifecycle.NodeState;
import io.docfed.source.node.rebaseline.ReplacedRows;
import io.docfed.source.node.storage.ShardData;
import io.docfed.source.node.storage.ShardStorage;
import io.docfed.source.node.transfer.ReplicaCopier;
import io.docfed.source.store.ConcurrentDryRunStore;
import io.docfed.source.wire.GeneratedImport;
import io.docfed.source.wire.ImportDigest;
import io.docfed.source.wire.LoggedImport;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the shard's commits in order, and decides when the node is ready.
 *
 * <p>A node cannot know that its disk is current, so it is recovering until it has applied the
 * shard's last commit as of a quorum read after its start. The log holds every amendment, and the
 * file imports that replicas would not protect. A node that lacks other imported or adopted
 * documents copies a replica or generates them again.
 */
public final class LogFollower implements Runnable, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LogFollower.class);
  private static final int RETRY_MILLIS = 200;
  private static final int COPY_RETRY_MILLIS = 1000;
  private static final long EXPIRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Shard shard;
  private final CommitLog log;
  private final NodeState state;
  private final ShardStorage storage;
  private final PartitionValidator partitionGate;
  private final Adoption adoption;
  private final AdoptionCommits adoptionCommits;
  private final EmptyFields emptyFields;
  private final AdoptionPoll adoptionPoll;
  private final AdoptedVersions adoptedVersions;
  private final ReplacedRows replacedRows;
  private final ReplicaComparison replicaComparison;
  private final ReplicaCopier copier;
  private final RefusedCommits refusedCommits;
  private final LogPrefetcher prefetcher;
  private final Deadline lifetime = Deadline.createUnlimited();
  private final Set<String> irreproducibleImportIds = new HashSet<>();
  private final Set<String> copyAttemptedImportIds = new HashSet<>();
  private LogPosition position = LogPosition.START;

  /** The log's head as of a quorum read since the node began to recover. */
  private @Nullable Snapshot readySnapshot;

  private long expiryNanos = System.nanoTime();

  /** The last fence that this node has committed. No older prepare can commit. */
  private long fenceNumber;

  private boolean needsReopen;

  /** Whether the store has been opened since the last {@link #invalidateEarlierReservations}. */
  private boolean mayLackReservations;

  public LogFollower(
      Shard shard,
      CommitLog log,
      NodeState state,
      ShardStorage storage,
      PartitionValidator partitionGate,
      AdoptedVersions adoptedVersions,
      List<Peer> replicas,
      AdoptionPoll adoptionPoll) {
    this.adoptionPoll = adoptionPoll;
    this.adoptedVersions = adoptedVersions;
    this.shard = shard;
    this.log = log;
    this.state = state;
    this.storage = storage;
    this.partitionGate = partitionGate;
    refusedCommits = new RefusedCommits(shard, log, state, storage);
    prefetcher = new LogPrefetcher(shard, log, state);
    copier = new ReplicaCopier(shard, log, storage, replicas, lifetime);
    adoptionCommits =
        new AdoptionCommits(storage.getSchema(), shard, log, state, storage, adoptionPoll);
    emptyFields = new EmptyFields(shard, log, adoptionCommits);
    adoption =
        new Adoption(
            shard, adoptionPoll.isOnlyReplica(), log, state, storage, adoptionCommits, lifetime);
    replacedRows = new ReplacedRows(log, storage, adoptedVersions, lifetime);
    replicaComparison = new ReplicaComparison(shard, log, storage, adoptionPoll);
  }

  public ReplicaComparison getReplicaComparison() {
    return replicaComparison;
  }

  public AdoptionCommits getAdoptionCommits() {
    return adoptionCommits;
  }

  /** Opens the store. If its database is unreachable, {@link #run} keeps trying. */
  public void openStore() {
    try {
      reopenStore();
    } catch (DocfedException e) {
      if (e.getCode() != ErrorCode.SOURCE_UNREACHABLE) {
        throw e;
      }
      enterRecovery(e.getMessage());
    }
  }

  private void reopenStore() {
    needsReopen = true;
    mayLackReservations = true;
    emptyFields.discardScan();
    storage.reopen();
    needsReopen = false;
    if (!shard.source().readOnly()) {
      position = storage.call(ShardData::readLogPosition);
      state.setAppliedCommit(position.number());
    }
  }

  @Override
  public void run() {
    while (!lifetime.isCancelled() && state.getCurrent().state() != State.FAILED) {
      try {
        if (needsReopen) {
          reopenStore();
        }
        if (shard.source().readOnly()) {
          partitionGate.monitorReadOnlyRows(log, state, lifetime);
          return;
        }
        storage.run(data -> data.store.checkConnection());
        followLog();
      } catch (DocfedException e) {
        handleFailure(e);
        pause(RETRY_MILLIS);
      } catch (IOException | InterruptedException | RuntimeException | Error e) {
        state.fail(e);
      }
    }
    prefetcher.discardPending();
  }

  private void handleFailure(DocfedException failure) {
    if (failure instanceof LogDivergedException) {
      refusedCommits.recordFailure(failure);
      enterRecovery(failure.getMessage());
    } else if (failure.getCode() == ErrorCode.COMMIT_LOG_UNAVAILABLE
        || failure.getCode() == ErrorCode.TIMEOUT) {
      LOG.debug("The commit log is unavailable: {}", failure.getMessage());
    } else {
      // Whether the write reached the store is unknown, so its state is read again.
      needsReopen = true;
      refusedCommits.recordFailure(failure);
      enterRecovery(failure.getMessage());
    }
  }

  private void enterRecovery(String reason) {
    readySnapshot = null;
    prefetcher.discardPending();
    state.enter(State.RECOVERING, reason);
  }

  private void followLog() throws IOException, InterruptedException {
    if (readySnapshot == null) {
      LogHead head = log.readHead(lifetime);
      if (head.position().number() < position.number()) {
        throw new LogDivergedException(position, head.position().number());
      }
      LogPosition partial =
          LogPosition.createUnverified(storage.call(data -> data.versions.getPartialCommit()));
      if (partial.number() != 0 && !log.containsPosition(partial, lifetime)) {
        throw new LogDivergedException(partial, head.position().number());
      }
      if (!checkBaseline(head.snapshot().getLastCommit(shard)) || !checkEmptyDatabase() || !checkAdoption(head.snapshot().getLastCommit(shard), false)) {
        return;
      }
      readySnapshot = head.snapshot();
    }
    // An empty store has no position for the log to verify.
    if (position.number() == 0) {
      enterReadyIfCurrent();
    }
    if (needsReopen) {
      return;
    }
    CommitPage page = log.readCommits(shard.getName(), position, lifetime);
    // Another replica may have adopted its rows and committed since the last comparison.
    if (!state.isReady()
        && state.getAppliedCommit() == 0
        && !page.commits().isEmpty()
        && !checkAdoption(page.commits().getLast().getNumber(), false)) {
      return;
    }
    long unloggedImport =
        state.getAppliedCommit() == 0 && !state.isReady() ? findUnloggedImport(page) : 0;
    if (unloggedImport != 0) {
      copyReplica(unloggedImport, "imported or adopted by commit " + unloggedImport);
      return;
    }
    if (!state.isReady()) {
      emptyFields.scanLogOnce(page, lifetime);
    }
    for (List<Commit> pending = page.commits(); !pending.isEmpty(); ) {
      if (replacedRows.replacesRows(pending.getFirst())) {
        enterRecovery("a baseline has replaced its rows");
        return;
      }
      String refusal = refusedCommits.findRefusal(pending.getFirst(), position, lifetime);
      if (refusal != null) {
        state.enter(State.RECOVERING, refusal);
        pause(RETRY_MILLIS);
        return;
      }
      // In an external database, a query for the first commit would wait for all others'
      // statements.
      boolean isBatched =
          (!state.isReady() && !refusedCommits.isActive())
              || shard.source().store().getProperties().isInProcess();
      prefetcher.startIfLarge(pending.getFirst());
      int appliedCount = applyPrefix(isBatched ? pending : pending.subList(0, 1));
      if (appliedCount == 0) {
        handleMissingRows(pending.getFirst());
        return;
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
    enterReadyIfCurrent();
    if (System.nanoTime() - expiryNanos >= EXPIRY_INTERVAL_NANOS) {
      expiryNanos = System.nanoTime();
      expireOldData(page);
      if (state.isReady() && adoption.isSuperseded()) {
        enterRecovery("another replica has adopted its database");
      }
    }
  }

  /**
   * Returns the first import from the page on that an empty external database can only copy, or 0.
   * The database could take no copy once it had applied an earlier commit.
   */
  private long findUnloggedImport(CommitPage first) {
    if (first.commits().isEmpty()
        || adoptionPoll.isOnlyReplica()
        || !shard.source().store().getProperties().hasExternalDatabase()
        
        || storage.call(
            data -> data.hasDocuments(lifetime) || data.versions.getPartialCommit() != 0)) {
      return 0;
    }
    for (CommitPage page = first;
        ;
        page = log.readCommits(shard.getName(), page.position(), lifetime)) {
      for (Commit commit : page.commits()) {
        if ( needsCopy(commit)) { return commit.getNumber();
        }
      }
      if (page.position().number() >= page.headNumber()) {
        return 0;
      }
    }
  }

  /**
   * A replay gives adopted values only by chance, such as from a column's default. So it is the
   * last resort, for when no replica can send them.
   */
  private boolean needsCopy(Commit commit) {
    return switch (commit) {
      case Commit.Baseline baseline ->
          AdoptionCommits.isAdoption(baseline)
              && adoptionCommits.recordsValues(baseline, lifetime)
              && copier.mayCopyRows(commit.getNumber());
      case Commit.Import imported ->
          imported.manifestsByShard().getOrDefault(shard.getName(), new byte[0]).length == 0
              && storage.call(data -> data.imports.findFinished(imported.importId()) == null);
      default -> false;
    };
  }

  private void handleMissingRows(Commit commit) throws IOException, InterruptedException {
    replicaComparison.setMissingCommit(commit.getNumber());
    if (commit instanceof Commit.Baseline) {
      enterRecovery(adoption.describeMissingValues(commit.getNumber()));
      pause(COPY_RETRY_MILLIS);
    } else {
      copyReplica(commit.getNumber(), "imported by commit " + commit.getNumber());
    }
  }

  /** Answers an {@link AdoptionPoll}. Thread-safe. */
  public boolean mayHaveRowsToAdopt(String adoptionId) {
    return adoptionId.equals(AdoptionPoll.INITIAL_ADOPTION_ID)
        ? storage.call(data -> data.versions.getPosition() == 0 && data.hasDocuments(lifetime))
        : adoptionCommits.mayHaveValues(adoptionId);
  }

  /** Returns whether the store is past every baseline that has replaced the shard's rows. */
  private boolean checkBaseline(long lastCommit) throws IOException, InterruptedException {
    Commit.Baseline baseline = replacedRows.findLastBaseline(position, lastCommit);
    if (replacedRows.isBaselineMissing(
        baseline == null ? state.getAppliedCommit() : baseline.getNumber(), lastCommit)) {
      enterRecovery(adoption.appendRemedy("its mapping or its rows were replaced, and it has no baseline since"));
    } else if (baseline == null) {
      return true;
    } else if (replacedRows.tryAdvanceTo(baseline)) {
      position = baseline.position();
      state.setAppliedCommit(position.number());
      return true;
    } else if (state.getAppliedCommit() == 0 && !storage.call(data -> data.hasDocuments(lifetime))) {
      copyReplica(baseline.getNumber(), "accepted by commit " + baseline.getNumber());
      return false;
    } else {
      enterRecovery(adoption.describeMissingRows(baseline.getNumber()));
    }
    pause(RETRY_MILLIS);
    return false;
  }

  /** Returns false if the store is empty, and the shard may yet adopt another replica's rows. */
  private boolean checkEmptyDatabase() {
    if (adoptionPoll.isOnlyReplica()
        || !shard.source().store().getProperties().hasExternalDatabase()
        || state.getAppliedCommit() != 0
        
        || log.readMetadata(lifetime).containsKey(ViewRegistry.formatAdoptionKey(shard, 1))
        || storage.call(data -> data.hasDocuments(lifetime))) {
      return true;
    }
    String refusal = adoptionPoll.findRefusal(AdoptionPoll.INITIAL_ADOPTION_ID);
    if (refusal != null) {
      enterRecovery(
          adoption.appendRemedy("its database is empty, and it waits because " + refusal));
      pause(RETRY_MILLIS);
    }
    return refusal == null;
  }

  /** Returns whether the log may continue from the store. Otherwise the node is recovering. */
  private boolean checkAdoption(long lastCommit, boolean recordsIfAbsent)
      throws IOException, InterruptedException {
    Adoption.Result result = adoption.compareRows(lastCommit, recordsIfAbsent);
    replicaComparison.setAdoptionResult(result);
    switch (result) {
      case ACCEPTED -> {
        return true;
      }
      case NEEDS_COPY -> {
        copyReplica(lastCommit, "adopted from its database");
        return false;
      }
      case AWAITS_ATTACHMENT ->
          enterRecovery("its database is empty, and it waits until the adopted rows are attached");
      case DIFFERENT -> enterRecovery(adoption.describeDifference());
    }
    pause(RETRY_MILLIS);
    return false;
  }

  /** Returns whether the store passes the {@link ReplicaComparison}. */
  private boolean checkReplicas(Snapshot head) {
    // The checksum of a forced adoption includes the rows without a header.
    if (replacedRows.completeForcedAdoption()) {
      return true;
    }
    String refusal = replicaComparison.findRefusal(head, adoption.isUpgradePending(), lifetime);
    if (refusal != null) {
      enterRecovery(adoption.appendRemedy(refusal));
      pause(RETRY_MILLIS);
    }
    return refusal == null;
  }

  private void enterReadyIfCurrent() throws IOException, InterruptedException {
    if (state.isReady()) {
      return;
    }
    if (readySnapshot != null && state.getAppliedCommit() >= readySnapshot.getLastCommit(shard)) {
      String problem = partitionGate.checkAdoptedRows(readySnapshot, lifetime);
      if (problem != null) {
        enterRecovery(problem);
        pause(RETRY_MILLIS);
        return;
      }
      Snapshot head = readySnapshot;
      if (!checkAdoption(head.getLastCommit(shard), true) || !checkReplicas(head)) {
        return;
      }
      if (!adoptedVersions.tryCopy(lifetime)) {
        return;
      }
      if (!adoption.tryComplete(head.getLastCommit(shard))) {
        enterRecovery("it is recording the rows that it has adopted");
        pause(RETRY_MILLIS);
        return;
      }
      adoption.reserveFirstCommit(head);
      if (mayLackReservations && !invalidateEarlierReservations()) {
        return;
      }
      storage.deletePreviousStore();
      refusedCommits.recordReady();
      state.enter(State.READY, "");
    } else if (position.number() > 0) {
      state.enter(State.RECOVERING, "it is catching up with the commit log");
    }
  }

  /**
   * Keeps the writes that this node has acknowledged with its previous store from committing.
   * Returns false if one has committed meanwhile, which the node must apply before its next dry
   * run.
   */
  private boolean invalidateEarlierReservations() {
    long lastCommit = 0;
    if (ReservationRegistry.isRegistered(shard, log.readMetadata(lifetime))) {
      fenceNumber = ReservationRegistry.invalidateReservations(log, shard, lifetime);
      readySnapshot = log.readSnapshot(lifetime);
      lastCommit = readySnapshot.getLastCommit(shard);
    }
    mayLackReservations = false;
    return state.getAppliedCommit() >= lastCommit;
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
      case Commit.Import committed -> storage.call(data -> tryApplyImport(data, committed)) ? 1 : 0;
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
    if (AdoptionCommits.isAdoption(baseline) && !adoptionCommits.hasValues(data, baseline, lifetime)) {
      return false;
    }
    advancePosition(data, baseline);
    return true;
  }

  private boolean tryApplyImport(ShardData data, Commit.Import committed) {
    byte[] manifest = committed.manifestsByShard().get(shard.getName());
    LoggedImport loggedImport = manifest == null ? null : LoggedImport.tryDecode(manifest);
    if (loggedImport != null) {
      stageLoggedImport(data, committed.importId(), loggedImport);
    } else if (manifest != null && manifest.length > 0) {
      stageGeneratedImport(data, committed.importId(), GeneratedImport.decode(manifest));
    }
    return data.imports.tryAttach(committed.importId(), committed.position());
  }

  private void stageLoggedImport(ShardData data, String importId, LoggedImport loggedImport) {
    if (data.imports.findFinished(importId) == null) {
      enterRecovery("it is loading import " + importId + " from the commit log");
      data.imports.discard(importId);
      loggedImport.readLoad(log, importId, shard.getName(), lifetime, data.imports::addChunk);
      data.imports.finish(importId, loggedImport.documentCount());
    }
  }

  /**
   * Leaves the import staged only if this node holds, or can compute, the original documents. A
   * copy of files is tried once before that.
   */
  private void stageGeneratedImport(
      ShardData data, String importId, GeneratedImport generatedImport) {
    ImportDigest staged = data.imports.findFinished(importId);
    if (irreproducibleImportIds.contains(importId)
        || (staged != null && generatedImport.matches(staged))) {
      return;
    }
    data.imports.discard(importId);
    if (copier.canCopyFiles() && copyAttemptedImportIds.add(importId)) {
      return;
    }
    enterRecovery("it is generating import " + importId + " again");
    ImportDigest digest =
        data.imports.generate(
            importId, generatedImport, log.readMetadata(lifetime), _ -> lifetime.check());
    if (generatedImport.matches(digest)) {
      data.imports.finish(importId, digest.documentCount());
    } else {
      LOG.warn(
          "Generator {} no longer computes the documents of import {}: the checksum is {}, expected {}",
          generatedImport.generatorName(),
          importId,
          digest.checksum(),
          generatedImport.checksum());
      data.imports.discard(importId);
      irreproducibleImportIds.add(importId);
    }
  }

  private void copyReplica(long minCommit, String documentOrigin)
      throws IOException, InterruptedException {
    String problem =
        copier.tryCopy(
            minCommit,
            replicaName -> {
              enterRecovery("it is copying node " + replicaName);
              needsReopen = true;
            });
    if (problem != null) {
      enterRecovery(
          "it lacks the documents %s, and %s; restore it from a backup"
              .formatted(documentOrigin, problem));
      pause(COPY_RETRY_MILLIS);
    }
  }

  private void expireOldData(CommitPage page) {
    storage.run(
        data -> {
          data.versions.expire(page.horizon());
          if (page.position().number() >= Math.max(page.headNumber(), fenceNumber)) {
            expireUncommittedWrites(data, Math.max(page.horizon(), fenceNumber));
          }
        });
  }

  /**
   * The horizon is slow, and stops while nothing commits. So if abandoned writes are in the way, a
   * fence makes the log reject them, and the next call deletes them.
   */
  private void expireUncommittedWrites(ShardData data, long oldestSnapshot) {
    data.intents.expire(oldestSnapshot);
    data.documents.expire(oldestSnapshot);
    data.imports.discardAbandoned(log);
    if (state.isReady() && (data.intents.needsFence() || data.documents.needsFence())) {
      fenceNumber = log.commitShardFence(shard.getName(), lifetime);
      expiryNanos -= EXPIRY_INTERVAL_NANOS;
    }
  }

  private void pause(int millis) {
    if (!lifetime.isCancelled()) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
    }
  }

  /** Makes {@link #run} return soon. An interrupt would close the store's file channels. */
  @Override
  public void close() {
    lifetime.cancel();
  }
}

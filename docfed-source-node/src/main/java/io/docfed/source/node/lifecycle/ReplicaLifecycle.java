package io.docfed.source.node.lifecycle;

import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.CommitsExpiredException;
import io.docfed.commitlog.LogDivergedException;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.Snapshot;
import io.docfed.rpc.Peer;
import io.docfed.source.client.SourceNodeStatus.State;
import io.docfed.source.client.StatusReason;
import io.docfed.source.node.apply.CommitApplier;
import io.docfed.source.node.apply.DataExpiry;
import io.docfed.source.node.baseline.ExternalRows;
import io.docfed.source.node.baseline.PartitionValidator;
import io.docfed.source.node.definition.StoredMapping;
import io.docfed.source.node.migration.UpgradeCheck;
import io.docfed.source.node.recovery.KnownSources;
import io.docfed.source.node.storage.ShardStorage;
import io.docfed.source.node.transfer.ParentCopier;
import io.docfed.source.node.transfer.ReplicaCopier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a replica's {@link ReplicaStateMachine} on one thread: it does the work of the current
 * state, gives the machine the result, and publishes the transition in the {@link NodeState}.
 */
public final class ReplicaLifecycle implements Runnable, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaLifecycle.class);

  private final Shard shard;
  private final CommitLog log;
  private final NodeState state;
  private final ShardStorage storage;
  private final Deadline lifetime;
  private final ExternalRows externalRows;
  private final PartitionValidator partitionValidator;
  private final KnownSources knownSources;
  private final DataExpiry expiry;
  private final CommitApplier applier;
  private final ReplicaBootstrapper bootstrapper;
  private final UpgradeCheck upgradeCheck;
  private final ReplicaStateMachine machine;

  public ReplicaLifecycle(
      ReplicaContext context,
      ExternalRows externalRows,
      PartitionValidator partitionValidator,
      KnownSources knownSources,
      List<Peer> replicas,
      List<Peer> parentReplicas) {
    shard = context.shard();
    log = context.log();
    state = context.state();
    storage = context.storage();
    lifetime = context.lifetime();
    this.externalRows = externalRows;
    this.partitionValidator = partitionValidator;
    this.knownSources = knownSources;
    ReplicaCopier copier = new ReplicaCopier(shard, log, storage, replicas, lifetime);
    ParentCopier parentCopier = new ParentCopier(shard, log, storage, parentReplicas, lifetime);
    expiry = new DataExpiry(context);
    applier = new CommitApplier(context, externalRows, expiry, copier.canCopyFiles(), parentCopier);
    bootstrapper = new ReplicaBootstrapper(context, externalRows, applier, copier, parentCopier);
    upgradeCheck = new UpgradeCheck(context, externalRows);
    machine = new ReplicaStateMachine(shard.source().name(), shard.source().readOnly());
  }

  /**
   * Opens the store before {@link #run} starts, so that an invalid configuration fails the caller.
   * If the database is unreachable, {@link #run} keeps trying.
   */
  public void openStore() {
    if (!(machine.getState() instanceof ReplicaState.Closed)) {
      return;
    }
    try {
      var _ = handleEvent(bootstrapper.openStore());
    } catch (DocfedException e) {
      if (e.getCode() != ErrorCode.SOURCE_UNREACHABLE) {
        throw e;
      }
      var _ = handleEvent(classifyFailure(e));
    }
  }

  @Override
  public void run() {
    while (!(machine.getState() instanceof ReplicaState.Stopped)) {
      Duration delay = Duration.ZERO;
      try {
        try {
          delay = handleEvent(doWork(machine.getState()));
        } catch (DocfedException e) {
          delay = handleEvent(classifyFailure(e));
        }
      } catch (IOException | InterruptedException | RuntimeException | Error e) {
        state.fail(e);
      }
      if (delay.isPositive() && !lifetime.isCancelled()) {
        LockSupport.parkNanos(delay.toNanos());
      }
    }
    applier.stopPrefetching();
  }

  private ReplicaEvent doWork(ReplicaState current) throws IOException, InterruptedException {
    if (lifetime.isCancelled() || state.getCurrent().state() == State.FAILED) {
      return new ReplicaEvent.StopRequested();
    }
    return switch (current) {
      case ReplicaState.Closed _ -> bootstrapper.openStore();
      case ReplicaState.VerifyingPosition _ -> {
        storage.run(data -> data.store.checkConnection());
        yield bootstrapper.verifyPosition();
      }
      case ReplicaState.MatchingBaseline _ -> bootstrapper.matchBaseline();
      case ReplicaState.MatchingInitialRows(long target) -> bootstrapper.matchInitialRows(target);
      case ReplicaState.Copying copying -> bootstrapper.copyReplica(copying.minCommit());
      case ReplicaState.Validating(ReadinessCheck check) -> runCheck(check);
      // An import's staging, or another thread, has made the node stop answering.
      case ReplicaState.Ready _ when !state.isReady() && !state.isStopped() ->
          new ReplicaEvent.HeadOutdated(state.getCurrent().reason());
      case ReplicaState.CatchingUp _, ReplicaState.Ready _ -> {
        state.setFollowerBusy(true);
        try {
          storage.run(data -> data.store.checkConnection());
          if (state.isReady()) {
            knownSources.writeIfChanged();
          }
          yield applier.applyNextPage();
        } finally {
          state.setFollowerBusy(false);
        }
      }
      case ReplicaState.ReadOnly _ -> {
        partitionValidator.monitorReadOnlyRows(log, state, lifetime);
        yield new ReplicaEvent.StopRequested();
      }
      case ReplicaState.Stopped _ -> throw new IllegalStateException("the replica has stopped");
    };
  }

  private ReplicaEvent runCheck(ReadinessCheck check) {
    Snapshot head = bootstrapper.getVerifiedHead();
    return switch (check) {
      case PARTITION -> refuseUnlessNull(partitionValidator.checkAdoptedRows(head, lifetime));
      case INITIAL_ROWS -> bootstrapper.compareInitialRows(head.getLastCommit(shard), true);
      case UPGRADE -> refuseUnlessNull(upgradeCheck.findRefusal(head));
      case VERSIONS -> {
        externalRows.adoption().reserveFirstCommit(head);
        yield catchUpUnless(externalRows.versions().tryCopy(lifetime));
      }
      case RESERVATIONS -> catchUpUnless(expiry.invalidateEarlierReservations());
    };
  }

  private static ReplicaEvent refuseUnlessNull(@Nullable StatusReason refusal) {
    return refusal == null ? new ReplicaEvent.Succeeded() : new ReplicaEvent.Refused(refusal);
  }

  private static ReplicaEvent catchUpUnless(boolean hasPassed) {
    return hasPassed
        ? new ReplicaEvent.Succeeded()
        : new ReplicaEvent.HeadOutdated(ReplicaStateMachine.CATCHING_UP);
  }

  private ReplicaEvent classifyFailure(DocfedException failure) {
    String message = String.valueOf(failure.getMessage());
    if (failure instanceof CommitsExpiredException expired) {
      return new ReplicaEvent.CopyNeeded(
          expired.getOldestPosition(),
          "changed up to commit %d, which the commit log no longer has"
              .formatted(expired.getOldestPosition()));
    }
    if (failure instanceof LogDivergedException) {
      applier.recordFailure(failure);
      return new ReplicaEvent.LogDiverged(
          StoredMapping.hasManagedDatabase(shard)
              ? message
                  + ". If the commit log was lost, stop the cluster, move its nodes' directories away, and run `docfed recover`"
              : message);
    }
    if (failure.getCode() == ErrorCode.COMMIT_LOG_UNAVAILABLE
        || failure.getCode() == ErrorCode.TIMEOUT) {
      LOG.debug("The commit log is unavailable: {}", message);
      return new ReplicaEvent.LogUnavailable();
    }
    applier.recordFailure(failure);
    return new ReplicaEvent.StoreFailed(message);
  }

  /** Returns how long to wait before the next state's work. */
  private Duration handleEvent(ReplicaEvent event) {
    boolean wasReady = machine.getState() instanceof ReplicaState.Ready;
    ReplicaStateMachine.Transition transition =
        machine.handleEvent(event, state.getAppliedCommit());
    if (transition.reason() != null) {
      applier.stopAnswering(transition.reason());
    } else if (transition.next() instanceof ReplicaState.Ready && !wasReady) {
      enterReady();
    }
    return transition.delay();
  }

  private void enterReady() {
    try {
      storage.deletePreviousStore();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    applier.recordReady();
    knownSources.forgetWrite();
    state.enter(State.READY, StatusReason.NONE);
  }

  /** Makes {@link #run} return soon. An interrupt would close the store's file channels. */
  @Override
  public void close() {
    lifetime.cancel();
  }
}

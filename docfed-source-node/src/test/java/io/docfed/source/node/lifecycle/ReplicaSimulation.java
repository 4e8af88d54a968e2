package io.docfed.source.node.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.docfed.source.client.StatusReason;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BiFunction;

/**
 * Runs the {@link ReplicaStateMachine} of each of a shard's replicas against a model of the log and
 * the stores, under seeded faults. A store's rows are one number, which each commit changes.
 */
final class ReplicaSimulation {
  private static final int REPLICA_COUNT = 3;
  private static final int FAULTY_STEP_COUNT = 1500;
  private static final int RECOVERY_STEP_COUNT = 3000;
  private static final long EMPTY_ROWS = 0;

  private enum Kind {
    AMENDMENT,
    /** Only the replicas that were ready at its commit hold its documents. */
    UNLOGGED_IMPORT,
    BASELINE
  }

  /** The history identifies the commit and all before it. The rows are the shard's after it. */
  private record LoggedCommit(long number, Kind kind, long history, long rows) {}

  private record Disk(long position, long history, long rows) {}

  private final class Replica {
    ReplicaStateMachine machine = new ReplicaStateMachine("shop", false);
    Disk disk = new Disk(0, 0, initialRows);
    final List<Disk> earlierDisks = new ArrayList<>();
    final Set<Long> stagedImports = new HashSet<>();

    /** The position that the process has read from its store, which a failed write can outdate. */
    long appliedCommit;

    /** What the node reports, which changes only with a transition's reason or with Ready. */
    boolean isAnswering;

    /** The shard's last commit when the store was last opened. */
    long lastCommitAtOpening;

    long knownBaseline;
    boolean hasStaleReservations = true;
    final Set<ReadinessCheck> passedChecks = EnumSet.noneOf(ReadinessCheck.class);
    StatusReason.Code reasonCode = StatusReason.Code.STARTING;

    void crash() {
      machine = new ReplicaStateMachine("shop", false);
      isAnswering = false;
      knownBaseline = 0;
      reasonCode = StatusReason.Code.STARTING;
    }
  }

  private final Random random;
  private final BiFunction<ReplicaState, ReplicaEvent, ReplicaEvent> defect;
  private final long initialRows;
  private final List<LoggedCommit> log = new ArrayList<>();
  private final List<Replica> replicas = new ArrayList<>();
  private final Set<Class<?>> visitedStates = new HashSet<>();
  private long nextNumber = 1;
  private long replacementFence;
  private boolean hasFaults = true;

  /** The defect replaces each event before the machine gets it, as a wrong transition would. */
  ReplicaSimulation(long seed, BiFunction<ReplicaState, ReplicaEvent, ReplicaEvent> defect) {
    random = new Random(seed);
    this.defect = defect;
    initialRows = random.nextBoolean() ? EMPTY_ROWS : random.nextLong();
    for (int index = 0; index < REPLICA_COUNT; index++) {
      replicas.add(new Replica());
    }
  }

  /** Throws AssertionError if an invariant breaks. Returns the states that some replica was in. */
  Set<Class<?>> run() {
    for (int step = 0; step < FAULTY_STEP_COUNT; step++) {
      changeEnvironment();
      runStep(chooseReplica());
    }
    hasFaults = false;
    for (int step = 0; step < RECOVERY_STEP_COUNT && !areAllCurrent(); step++) {
      if (step % 300 == 299) {
        repairShard();
      }
      runStep(chooseReplica());
    }
    assertThat(areAllCurrent()).as("every replica is current after the faults end").isTrue();
    return visitedStates;
  }

  private boolean areAllCurrent() {
    return replicas.stream()
        .allMatch(replica -> replica.isAnswering && replica.disk.position() == getLastCommit());
  }

  private void changeEnvironment() {
    Replica replica = chooseReplica();
    int choice = random.nextInt(400);
    if (choice < 40 && replica.isAnswering) {
      appendCommit(choice < 4 ? Kind.UNLOGGED_IMPORT : Kind.AMENDMENT, 0);
    } else if (choice >= 40 && choice < 48) {
      replica.earlierDisks.add(replica.disk);
    } else if (choice >= 48 && choice < 54) {
      replica.crash();
    } else if (choice == 54 && !replica.earlierDisks.isEmpty()) {
      replaceDisk(replica, replica.earlierDisks.get(random.nextInt(replica.earlierDisks.size())));
    } else if (choice == 55) {
      replaceDisk(replica, new Disk(0, 0, random.nextBoolean() ? EMPTY_ROWS : random.nextLong()));
    } else if (choice == 56) {
      rebaseline(replica, random.nextBoolean() ? replica.disk.rows() : random.nextLong());
    } else if (choice == 57 && random.nextInt(3) == 0) {
      restoreLog();
    } else if (choice == 58 && random.nextInt(3) == 0) {
      replicas.forEach(Replica::crash);
      replacementFence = nextNumber++;
    } else if (choice == 59) {
      repairShard();
    }
  }

  /** Does what the reasons tell an operator. */
  private void repairShard() {
    if (replicas.stream().noneMatch(replica -> replica.isAnswering)) {
      rebaseline(replicas.getFirst(), random.nextLong());
    }
    for (Replica replica : replicas) {
      if (!replica.isAnswering
          && (replica.reasonCode == StatusReason.Code.ROWS_DIFFER
              || replica.reasonCode == StatusReason.Code.LOG_DIVERGED)) {
        replaceDisk(replica, new Disk(0, 0, EMPTY_ROWS));
      }
    }
  }

  private void rebaseline(Replica replica, long rows) {
    replaceDisk(replica, new Disk(0, 0, rows));
    appendCommit(Kind.BASELINE, rows);
  }

  private static void replaceDisk(Replica replica, Disk disk) {
    replica.crash();
    replica.disk = disk;
    replica.stagedImports.clear();
  }

  /** A restore needs all nodes stopped, and leaves a gap in the commit numbers. */
  private void restoreLog() {
    replicas.forEach(Replica::crash);
    log.subList(random.nextInt(log.size() + 1), log.size()).clear();
    replacementFence = replacementFence < getLastCommit() ? replacementFence : 0;
  }

  private void appendCommit(Kind kind, long baselineRows) {
    long number = nextNumber++;
    long rows = kind == Kind.BASELINE ? baselineRows : applyTo(getRows(getLastCommit()), number);
    log.add(new LoggedCommit(number, kind, random.nextLong(), rows));
    if (kind == Kind.UNLOGGED_IMPORT) {
      replicas.stream()
          .filter(replica -> replica.isAnswering)
          .forEach(replica -> replica.stagedImports.add(number));
    }
  }

  private void runStep(Replica replica) {
    ReplicaState state = replica.machine.getState();
    visitedStates.add(state.getClass());
    ReplicaEvent event = isFault() ? new ReplicaEvent.LogUnavailable() : doWork(replica, state);
    if (isFault() && !(state instanceof ReplicaState.Closed)) {
      // The work is done, and the node does not learn that.
      event = new ReplicaEvent.StoreFailed("the response was lost");
    } else if (!(event instanceof ReplicaEvent.LogUnavailable) && updatesPosition(state)) {
      replica.appliedCommit = replica.disk.position();
    }
    ReplicaStateMachine.Transition transition =
        replica.machine.handleEvent(defect.apply(state, event), replica.appliedCommit);
    if (transition.next() instanceof ReplicaState.Ready) {
      replica.isAnswering = true;
    } else if (transition.reason() != null) {
      replica.isAnswering = false;
      replica.reasonCode = transition.reason().code();
    }
    checkInvariants(replica);
  }

  private static boolean updatesPosition(ReplicaState state) {
    return state instanceof ReplicaState.Closed
        || state instanceof ReplicaState.MatchingBaseline
        || state instanceof ReplicaState.CatchingUp
        || state instanceof ReplicaState.Ready;
  }

  private void checkInvariants(Replica replica) {
    assertThat(replica.isAnswering)
        .as("a replica answers only in Ready")
        .isEqualTo(replica.machine.getState() instanceof ReplicaState.Ready);
    if (!replica.isAnswering) {
      return;
    }
    Disk disk = replica.disk;
    assertThat(isInLog(disk)).as("the log contains the store's position").isTrue();
    assertThat(disk.rows()).as("the store has the log's rows").isEqualTo(getRows(disk.position()));
    assertThat(replica.appliedCommit).as("the node knows its position").isEqualTo(disk.position());
    assertThat(disk.position())
        .as("the store has every commit from before its opening")
        .isGreaterThanOrEqualTo(replica.lastCommitAtOpening);
    assertThat(disk.position())
        .as("the store has a baseline for the mapping")
        .isGreaterThanOrEqualTo(replacementFence);
    assertThat(replica.hasStaleReservations).as("earlier reservations can commit").isFalse();
    assertThat(replica.passedChecks)
        .as("the passed checks")
        .containsAll(EnumSet.range(ReadinessCheck.PARTITION, ReadinessCheck.VERSIONS));
  }

  private ReplicaEvent doWork(Replica replica, ReplicaState state) {
    return switch (state) {
      case ReplicaState.Closed _ -> {
        replica.lastCommitAtOpening = getLastCommit();
        replica.hasStaleReservations = true;
        replica.passedChecks.clear();
        replica.knownBaseline = 0;
        yield new ReplicaEvent.Succeeded();
      }
      case ReplicaState.VerifyingPosition _ -> readHead(replica);
      case ReplicaState.MatchingBaseline(long number) -> matchBaseline(replica, findCommit(number));
      case ReplicaState.MatchingInitialRows(long target) ->
          replica.disk.position() > 0 || replica.disk.rows() == initialRows
              ? new ReplicaEvent.Succeeded()
              : refuseRows(replica, target);
      case ReplicaState.Copying copying -> copyReplica(replica, copying.minCommit());
      case ReplicaState.CatchingUp _, ReplicaState.Ready _ -> applyPage(replica);
      case ReplicaState.Validating(ReadinessCheck check) -> runCheck(replica, check);
      case ReplicaState.ReadOnly _, ReplicaState.Stopped _ -> throw new AssertionError(state);
    };
  }

  private ReplicaEvent readHead(Replica replica) {
    if (!isInLog(replica.disk)) {
      return new ReplicaEvent.LogDiverged("the log lacks the store's position");
    }
    replica.knownBaseline =
        listCommitsAfter(replica.appliedCommit).stream()
            .filter(commit -> commit.kind() == Kind.BASELINE)
            .mapToLong(LoggedCommit::number)
            .max()
            .orElse(0);
    return new ReplicaEvent.HeadRead(getLastCommit(), replica.knownBaseline, replacementFence);
  }

  private ReplicaEvent matchBaseline(Replica replica, LoggedCommit baseline) {
    if (replica.disk.rows() != baseline.rows()) {
      return refuseRows(replica, baseline.number());
    }
    replica.disk = new Disk(baseline.number(), baseline.history(), replica.disk.rows());
    return new ReplicaEvent.Succeeded();
  }

  private static ReplicaEvent refuseRows(Replica replica, long minCommit) {
    return replica.disk.equals(new Disk(0, 0, EMPTY_ROWS))
        ? new ReplicaEvent.CopyNeeded(minCommit, "of the model")
        : new ReplicaEvent.Refused(StatusReason.Code.ROWS_DIFFER.withMessage("other rows"));
  }

  private ReplicaEvent copyReplica(Replica replica, long minCommit) {
    Replica sender = chooseReplica();
    if (!sender.isAnswering || sender.disk.position() < minCommit) {
      return new ReplicaEvent.CopyFailed("has no replica to copy", false);
    }
    boolean isInterrupted = isFault();
    replica.disk = isInterrupted ? new Disk(0, 0, EMPTY_ROWS) : sender.disk;
    return isInterrupted
        ? new ReplicaEvent.CopyFailed("the copy was interrupted", true)
        : new ReplicaEvent.Succeeded();
  }

  private ReplicaEvent applyPage(Replica replica) {
    List<LoggedCommit> pending = listCommitsAfter(replica.appliedCommit);
    for (LoggedCommit commit : Iterables.limit(pending, 1 + random.nextInt(3))) {
      if (commit.kind() == Kind.BASELINE) {
        return new ReplicaEvent.HeadOutdated(StatusReason.Code.ADOPTING.withMessage("a baseline"));
      }
      assertThat(commit.number())
          .as("no commit is applied below a known baseline")
          .isGreaterThan(replica.knownBaseline);
      if (commit.kind() == Kind.UNLOGGED_IMPORT
          && !replica.stagedImports.contains(commit.number())) {
        return new ReplicaEvent.CopyNeeded(commit.number(), "of an import");
      }
      replica.disk =
          new Disk(
              commit.number(), commit.history(), applyTo(replica.disk.rows(), commit.number()));
    }
    return new ReplicaEvent.Applied();
  }

  private ReplicaEvent runCheck(Replica replica, ReadinessCheck check) {
    if (isFault()) {
      return new ReplicaEvent.Refused(StatusReason.Code.ID_CHECK_PENDING.withMessage("no answer"));
    }
    replica.passedChecks.add(check);
    if (check != ReadinessCheck.RESERVATIONS) {
      return new ReplicaEvent.Succeeded();
    }
    // The fence is committed, and the store must apply whatever precedes it.
    replica.hasStaleReservations = false;
    replica.lastCommitAtOpening = getLastCommit();
    return replica.appliedCommit >= getLastCommit()
        ? new ReplicaEvent.Succeeded()
        : new ReplicaEvent.HeadOutdated(StatusReason.Code.CATCHING_UP.withMessage("a fence"));
  }

  private boolean isInLog(Disk disk) {
    return disk.position() == 0
        || log.stream()
            .anyMatch(
                commit -> commit.number() == disk.position() && commit.history() == disk.history());
  }

  private List<LoggedCommit> listCommitsAfter(long number) {
    return log.stream().filter(commit -> commit.number() > number).toList();
  }

  private LoggedCommit findCommit(long number) {
    return listCommitsAfter(number - 1).getFirst();
  }

  private long getRows(long position) {
    return position == 0 ? initialRows : findCommit(position).rows();
  }

  private long getLastCommit() {
    return log.isEmpty() ? 0 : log.getLast().number();
  }

  private static long applyTo(long rows, long commitNumber) {
    return 31 * rows + commitNumber;
  }

  private Replica chooseReplica() {
    return replicas.get(random.nextInt(replicas.size()));
  }

  private boolean isFault() {
    return hasFaults && random.nextInt(40) == 0;
  }
}

package io.docfed.source.node.lifecycle;

import static com.google.common.base.Preconditions.checkState;

import io.docfed.source.client.StatusReason;
import io.docfed.source.client.StatusReason.Code;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides how a replica recovers, and when it may answer. It does no I/O and reads no clock.
 *
 * <p>A node cannot know that its disk is current. So it is ready only once its store continues the
 * log, and has applied the shard's last commit as of a quorum read since the store was opened.
 *
 * <pre>
 * Closed              Succeeded    VerifyingPosition, or ReadOnly
 * VerifyingPosition   HeadRead     MatchingBaseline if one is ahead, else MatchingInitialRows;
 *                                  itself if a required baseline is missing
 * MatchingBaseline    Succeeded    VerifyingPosition
 * MatchingInitialRows Succeeded    CatchingUp, or Validating if the store is at the target
 * CatchingUp          Applied      the same
 * Validating          Succeeded    Validating with the next check, or Ready after the last
 * Ready               Applied      Ready
 * Copying             Succeeded    Closed
 * Copying             CopyFailed   VerifyingPosition, or Closed if it has touched the store
 * any open state      CopyNeeded   Copying
 * any open state      Refused, HeadOutdated, LogDiverged    VerifyingPosition
 * any state           LogUnavailable    itself, except that Copying is followed by Closed
 * any state           StoreFailed       Closed
 * any state           StopRequested     Stopped
 * </pre>
 */
final class ReplicaStateMachine {
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final Duration COPY_RETRY_DELAY = Duration.ofSeconds(1);
  static final StatusReason CATCHING_UP =
      Code.CATCHING_UP.withMessage("it is catching up with the commit log");

  /**
   * What the node does before the work of the new state.
   *
   * @param reason what it reports from now on, or null to keep the last reason. That keeps a
   *     refusal visible while the node retries
   */
  record Transition(ReplicaState next, @Nullable StatusReason reason, Duration delay) {}

  private final String sourceName;
  private final boolean isReadOnly;
  private ReplicaState state = new ReplicaState.Closed();

  /** Whether the store has been opened since {@link ReadinessCheck#RESERVATIONS} last ran. */
  private boolean mayLackReservations = true;

  ReplicaStateMachine(String sourceName, boolean isReadOnly) {
    this.sourceName = sourceName;
    this.isReadOnly = isReadOnly;
  }

  ReplicaState getState() {
    return state;
  }

  /**
   * Throws IllegalStateException if the event cannot occur in the current state.
   *
   * @param appliedCommit the store's position after the event
   */
  Transition handleEvent(ReplicaEvent event, long appliedCommit) {
    Transition transition = chooseTransition(event, appliedCommit);
    if (state instanceof ReplicaState.Closed) {
      mayLackReservations = true;
    } else if (state.equals(new ReplicaState.Validating(ReadinessCheck.RESERVATIONS))
        && (event instanceof ReplicaEvent.Succeeded
            || event instanceof ReplicaEvent.HeadOutdated)) {
      mayLackReservations = false;
    }
    state = transition.next();
    return transition;
  }

  private Transition chooseTransition(ReplicaEvent event, long appliedCommit) {
    checkState(!(state instanceof ReplicaState.Stopped), "%s after the stop", event);
    return switch (event) {
      case ReplicaEvent.Succeeded _ -> handleSuccess(event, appliedCommit);
      case ReplicaEvent.HeadRead head -> handleHead(head, appliedCommit);
      case ReplicaEvent.Applied _ ->
          switch (state) {
            case ReplicaState.Ready _ -> moveTo(state);
            case ReplicaState.CatchingUp(long target) when appliedCommit < target ->
                new Transition(state, CATCHING_UP, Duration.ZERO);
            case ReplicaState.CatchingUp _ -> beginValidation();
            default -> throw createIllegalEventError(event);
          };
      case ReplicaEvent.CopyNeeded(long minCommit, String origin) ->
          new Transition(
              new ReplicaState.Copying(minCommit, origin),
              state instanceof ReplicaState.Ready
                  ? Code.ROWS_MISSING.withMessage("it lacks the documents " + origin)
                  : null,
              Duration.ZERO);
      case ReplicaEvent.CopyFailed failure -> handleFailedCopy(failure);
      case ReplicaEvent.Refused(StatusReason reason) -> verifyAgain(reason, RETRY_DELAY);
      case ReplicaEvent.HeadOutdated(StatusReason reason) -> verifyAgain(reason, Duration.ZERO);
      case ReplicaEvent.LogDiverged(String message) ->
          verifyAgain(Code.LOG_DIVERGED.withMessage(message), RETRY_DELAY);
      case ReplicaEvent.LogUnavailable _ ->
          new Transition(mayBeClosed() ? new ReplicaState.Closed() : state, null, RETRY_DELAY);
      case ReplicaEvent.StoreFailed(String message) ->
          new Transition(
              new ReplicaState.Closed(), Code.STORE_UNAVAILABLE.withMessage(message), RETRY_DELAY);
      case ReplicaEvent.StopRequested _ -> moveTo(new ReplicaState.Stopped());
    };
  }

  private Transition handleSuccess(ReplicaEvent event, long appliedCommit) {
    return switch (state) {
      case ReplicaState.Closed _ ->
          moveTo(isReadOnly ? new ReplicaState.ReadOnly() : new ReplicaState.VerifyingPosition());
      case ReplicaState.MatchingBaseline _ -> verifyAgain(CATCHING_UP, Duration.ZERO);
      case ReplicaState.MatchingInitialRows(long target) ->
          appliedCommit < target ? moveTo(new ReplicaState.CatchingUp(target)) : beginValidation();
      case ReplicaState.Copying _ -> moveTo(new ReplicaState.Closed());
      case ReplicaState.Validating(ReadinessCheck check) -> continueValidation(check.ordinal() + 1);
      default -> throw createIllegalEventError(event);
    };
  }

  private Transition handleHead(ReplicaEvent.HeadRead head, long appliedCommit) {
    if (!(state instanceof ReplicaState.VerifyingPosition)) {
      throw createIllegalEventError(head);
    }
    if (Math.max(appliedCommit, head.lastBaseline()) < head.replacementFence()) {
      return verifyAgain(
          Code.BASELINE_REQUIRED.withMessage(
              "its mapping or its rows were replaced after commit %d, and it has no baseline since; run `docfed source rebaseline %s`"
                  .formatted(head.replacementFence(), sourceName)),
          RETRY_DELAY);
    }
    // The commits before a baseline do not lead to its rows, so none of them is applied.
    return moveTo(
        head.lastBaseline() > appliedCommit
            ? new ReplicaState.MatchingBaseline(head.lastBaseline())
            : new ReplicaState.MatchingInitialRows(head.lastCommit()));
  }

  private Transition handleFailedCopy(ReplicaEvent.CopyFailed failure) {
    if (!(state instanceof ReplicaState.Copying copying)) {
      throw createIllegalEventError(failure);
    }
    return new Transition(
        failure.isStoreReplaced()
            ? new ReplicaState.Closed()
            : new ReplicaState.VerifyingPosition(),
        Code.ROWS_MISSING.withMessage(
            "it lacks the documents %s, and %s; restore it from a backup"
                .formatted(copying.origin(), failure.problem())),
        COPY_RETRY_DELAY);
  }

  private Transition beginValidation() {
    return continueValidation(0);
  }

  private Transition continueValidation(int checkIndex) {
    ReadinessCheck[] checks = ReadinessCheck.values();
    boolean isComplete =
        checkIndex == checks.length
            || (checks[checkIndex] == ReadinessCheck.RESERVATIONS && !mayLackReservations);
    return moveTo(
        isComplete ? new ReplicaState.Ready() : new ReplicaState.Validating(checks[checkIndex]));
  }

  private Transition verifyAgain(StatusReason reason, Duration delay) {
    return new Transition(
        mayBeClosed() ? new ReplicaState.Closed() : new ReplicaState.VerifyingPosition(),
        reason,
        delay);
  }

  private boolean mayBeClosed() {
    return state instanceof ReplicaState.Closed
        || state instanceof ReplicaState.Copying
        || isReadOnly;
  }

  private static Transition moveTo(ReplicaState next) {
    return new Transition(next, null, Duration.ZERO);
  }

  private IllegalStateException createIllegalEventError(ReplicaEvent event) {
    return new IllegalStateException("%s cannot occur in the state %s".formatted(event, state));
  }
}

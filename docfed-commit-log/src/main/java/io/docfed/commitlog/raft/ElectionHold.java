package io.docfed.commitlog.raft;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Tells how long a member has had nothing to wait for in an election, which is the only time that
 * its election and vote timers count. Thread-safe.
 *
 * <p>An election saves a term or a vote three times in series: once at the candidate, and twice at
 * the voter. JRaft's timers run meanwhile, so on slow disks each election would be abandoned for
 * the next. Raft's safety does not depend on when these timers expire.
 */
final class ElectionHold {
  /** The voter's two saves, and one more for a save that the voter had already begun. */
  private static final int SAVES_OF_OTHER_MEMBERS = 3;

  /** Bounds the wait for other members, such as after one save on a stalled disk. */
  static final Duration MAX_WAIT = Duration.ofSeconds(30);

  private final LongSupplier nanoClock;
  private boolean isSaving;
  private long savedTerm;
  private long saveHoldEndNanos;
  private long candidateTerm;
  private int pendingRequestCount;
  private int missingAnswerCount;
  private long answerNanos;

  ElectionHold(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    saveHoldEndNanos = nanoClock.getAsLong();
    answerNanos = saveHoldEndNanos;
  }

  /** Runs the save of a term or a vote, and expects the other members' saves to take as long. */
  boolean runSave(long term, BooleanSupplier save) {
    long startNanos = nanoClock.getAsLong();
    synchronized (this) {
      isSaving = true;
      savedTerm = term;
    }
    try {
      return save.getAsBoolean();
    } finally {
      synchronized (this) {
        long endNanos = nanoClock.getAsLong();
        isSaving = false;
        saveHoldEndNanos =
            endNanos
                + Math.min(SAVES_OF_OTHER_MEMBERS * (endNanos - startNanos), MAX_WAIT.toNanos());
      }
    }
  }

  /** Holds the timers until neededAnswerCount requests of the term are answered, or all ended. */
  synchronized void beginVoteRequest(long term, int neededAnswerCount) {
    if (term != candidateTerm) {
      candidateTerm = term;
      pendingRequestCount = 0;
      missingAnswerCount = neededAnswerCount;
    }
    pendingRequestCount++;
  }

  /** A refusal counts as an answer, so that a split vote does not wait for a dead member. */
  synchronized void endVoteRequest(long term, boolean isAnswered) {
    if (term == candidateTerm && isAwaitingAnswers()) {
      answerNanos = nanoClock.getAsLong();
    }
    if (term == candidateTerm) {
      pendingRequestCount--;
      missingAnswerCount -= isAnswered ? 1 : 0;
      // An answer follows its sender's saves, so none is left to wait for.
      if (pendingRequestCount == 0 && term >= savedTerm) {
        endSaveHold();
      }
    }
  }

  /** Ends the hold if the leader's term is current, so that it does not delay the next failover. */
  synchronized void recordLeader(long term) {
    if (term >= savedTerm) {
      missingAnswerCount = 0;
      endSaveHold();
    }
  }

  private void endSaveHold() {
    long nowNanos = nanoClock.getAsLong();
    if (saveHoldEndNanos - nowNanos > 0) {
      saveHoldEndNanos = nowNanos;
    }
  }

  /** Returns the time since the hold ended, or 0 while it lasts. */
  synchronized long getIdleNanos() {
    long nowNanos = nanoClock.getAsLong();
    return isSaving || isAwaitingAnswers()
        ? 0
        : Math.max(0, Math.min(nowNanos - saveHoldEndNanos, nowNanos - answerNanos));
  }

  private boolean isAwaitingAnswers() {
    return candidateTerm >= savedTerm && pendingRequestCount > 0 && missingAnswerCount > 0;
  }
}

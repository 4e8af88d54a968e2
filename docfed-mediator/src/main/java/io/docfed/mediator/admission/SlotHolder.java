package io.docfed.mediator.admission;

import static java.util.Objects.requireNonNull;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One request's path through the {@linkplain Level levels} of the scheduler. Thread-safe. */
final class SlotHolder {
  private static final long MAX_FIRST_WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Among this few queries, a slow one keeps the priority of its calls for a while. */
  private static final int MAX_UNCONTENDED_COUNT = 4;

  private static final long MAX_UNCONTENDED_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final String user;
  private final Map<Level, FairLane> lanes;
  private volatile Level level;
  private FairLane.@Nullable Claim claim;

  /** The slot time of the present quantum, without that of the present claim. */
  private long usedNanos;

  /** Whether the request has yet to be admitted to its level. */
  private boolean isEntering;

  private boolean hasStepped;
  private boolean hasOutput;
  private boolean isFinished;

  /** How much a query has done so far. */
  enum Work {
    /** Only waiting can have made it slow, so it stays interactive. */
    LIGHT,
    MEDIUM,
    HEAVY
  }

  SlotHolder(String user, Map<Level, FairLane> lanes, Level firstLevel) {
    this.user = user;
    this.lanes = lanes;
    level = firstLevel;
  }

  /** Joins the first queue unless it has done so. Returns false if that refuses it. */
  synchronized boolean tryEnqueue() {
    if (claim == null) {
      claim = getLane().tryClaim(user, Long.MAX_VALUE);
    }
    return claim != null;
  }

  /** Follows {@link #tryEnqueue}. Throws OVERLOADED if the queue does not advance. */
  void awaitAdmission(Deadline deadline) {
    FairLane.Claim first;
    synchronized (this) {
      first = claim;
    }
    if (first != null && !first.awaitSlot(deadline, MAX_FIRST_WAIT_NANOS)) {
      throw createOverloaded(
          "the mediator is overloaded: the queued request was shed, or got no slot within %d s"
              .formatted(TimeUnit.NANOSECONDS.toSeconds(MAX_FIRST_WAIT_NANOS)));
    }
  }

  /** Renews the lease, or gives up the slot if the quantum has ended. {@link #resume} follows. */
  synchronized void recordStep(Work work, long remainingNanos) {
    long claimNanos = claim == null ? 0 : claim.recordStep();
    if (!hasStepped) {
      // The time so far was spent waiting for a snapshot.
      hasStepped = true;
      usedNanos = -claimNanos;
    }
    long slotNanos = usedNanos + claimNanos;
    boolean hasUsedQuantum = slotNanos >= level.getQuantumNanos();
    if (level == Level.INTERACTIVE) {
      // A query that the next level would refuse wastes no quantum here.
      if (work == Work.HEAVY
          || (work == Work.MEDIUM
              && ((hasUsedQuantum && delaysOthers(slotNanos))
                  || requireNonNull(lanes.get(Level.HEAVY))
                      .isDelayTooLong(user, remainingNanos / 3)))) {
        startQuantum(Level.HEAVY);
      }
    } else if (level == Level.LONG && !hasOutput) {
      // Its work would be lost if it timed out in the queue.
      if (hasUsedQuantum && !getLane().isDelayTooLong(user, remainingNanos / 3)) {
        startQuantum(Level.LONG);
      }
    } else if (level.isBulk() && (hasUsedQuantum || (hasOutput && level != Level.STREAMING))) {
      startQuantum(Level.LONG);
    }
  }

  private boolean delaysOthers(long slotNanos) {
    return slotNanos >= MAX_UNCONTENDED_NANOS
        || getLane().getRunningCount() > MAX_UNCONTENDED_COUNT;
  }

  private void startQuantum(Level unlessStreaming) {
    suspend();
    Level next = hasOutput ? Level.STREAMING : unlessStreaming;
    isEntering = next != level && !hasOutput;
    level = next;
    usedNanos = 0;
  }

  synchronized void recordOutput() {
    hasOutput = true;
  }

  synchronized void suspend() {
    if (claim != null) {
      usedNanos += claim.recordStep();
      claim.release();
      claim = null;
    }
  }

  /**
   * Claims a slot unless the request has one. Returns null if it enters a level, and would wait
   * there for a third of its remaining time.
   */
  synchronized FairLane.@Nullable Claim tryClaimSlot(long remainingNanos) {
    if (claim == null) {
      claim = isEntering ? getLane().tryClaim(user, remainingNanos / 3) : getLane().claim(user);
      isEntering = claim == null;
    }
    return claim;
  }

  /** Returns once the request holds a slot. It waits at most half of its time to enter a level. */
  void resume(Deadline deadline) {
    FairLane.Claim current;
    long maxWaitNanos;
    synchronized (this) {
      if (isFinished) {
        return;
      }
      long remainingNanos = deadline.getRemainingNanos();
      maxWaitNanos = isEntering ? remainingNanos / 2 : Long.MAX_VALUE;
      current = tryClaimSlot(remainingNanos);
    }
    if (current == null || !current.awaitSlot(deadline, maxWaitNanos)) {
      throw createOverloaded(
          "the mediator is overloaded: too many heavy queries precede that of user " + user);
    }
  }

  boolean isBulk() {
    return level.isBulk();
  }

  synchronized boolean isQueued() {
    return claim != null && claim.isQueued();
  }

  synchronized void finish() {
    isFinished = true;
    suspend();
  }

  private FairLane getLane() {
    return requireNonNull(lanes.get(level));
  }

  static DocfedException createOverloaded(String reason) {
    return new DocfedException(ErrorCode.OVERLOADED, reason + "; retry later");
  }
}

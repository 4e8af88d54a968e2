package io.docfed.commitlog.raft;

/**
 * Decides when a follower replaces a leader that has stopped answering, long before Raft's election
 * timeout. It only starts a pre-vote, so a wrong suspicion costs at most an election, and no read
 * depends on it. Has no I/O and reads no clock. Thread-safe. See journal/log-failover.md.
 */
final class FailureDetector {
  /** What the follower does next. */
  enum Action {
    WAIT,
    PING,
    /** Grant the pre-votes of other members from now on. */
    SUSPECT,
    START_PRE_VOTE
  }

  /** Under load, appends arrive more often than this. */
  static final long PING_AFTER_MILLIS = 25;

  static final long MIN_PING_TIMEOUT_MILLIS = 50;

  /** Separates the candidates, which would otherwise split the vote. */
  static final long CANDIDATE_INTERVAL_MILLIS = 15;

  /** After this long without a leader, only Raft's own timers start elections. */
  static final long MAX_SUSPICION_MILLIS = 1000;

  /** One long pause, unlike many, says little about the next ping. */
  private static final long MAX_DELAY_STEP_MILLIS = 20;

  private static final long TICK_MILLIS = 5;
  private static final long DELAY_HALF_LIFE_MILLIS = 5000;
  private static final long NEVER = Long.MAX_VALUE;

  private long contactMillis;
  private long pingMillis = NEVER;
  private long suspicionMillis = NEVER;
  private long attemptMillis;
  private boolean isPingRefused;
  private double slowestDelayMillis;
  private long delayUpdateMillis;

  FailureDetector(long nowMillis) {
    contactMillis = nowMillis;
    delayUpdateMillis = nowMillis;
  }

  /** Records a message of the leader, or progress of an election. */
  synchronized void recordContact(long nowMillis) {
    contactMillis = nowMillis;
    pingMillis = NEVER;
    suspicionMillis = NEVER;
    isPingRefused = false;
  }

  /** Records that the leader's address refuses connections, or that it no longer leads. */
  synchronized void recordRefusedPing() {
    isPingRefused = pingMillis != NEVER;
  }

  /** Gives another member's candidacy the time to succeed. */
  synchronized void recordGrantedPreVote(long nowMillis) {
    attemptMillis = Math.max(attemptMillis, nowMillis + getPingTimeoutMillis(nowMillis));
  }

  /**
   * Records a ping's round trip or a late wake-up. A busy machine or a long link needs more time.
   */
  synchronized void recordDelay(long nowMillis, long delayMillis) {
    double decayedMillis = decayDelay(nowMillis);
    slowestDelayMillis =
        Math.clamp((double) delayMillis, decayedMillis, decayedMillis + MAX_DELAY_STEP_MILLIS);
    delayUpdateMillis = nowMillis;
  }

  private double decayDelay(long nowMillis) {
    return slowestDelayMillis
        * Math.pow(0.5, (double) (nowMillis - delayUpdateMillis) / DELAY_HALF_LIFE_MILLIS);
  }

  private long getPingTimeoutMillis(long nowMillis) {
    return MIN_PING_TIMEOUT_MILLIS + (long) decayDelay(nowMillis);
  }

  /** The rank is this member's index among the candidateCount members that do not lead. */
  synchronized Action chooseAction(long nowMillis, int rank, int candidateCount) {
    if (pingMillis == NEVER) {
      if (nowMillis - contactMillis < PING_AFTER_MILLIS) {
        return Action.WAIT;
      }
      pingMillis = nowMillis;
      return Action.PING;
    }
    if (suspicionMillis == NEVER) {
      if (!isPingRefused && nowMillis - pingMillis < getPingTimeoutMillis(nowMillis)) {
        return Action.WAIT;
      }
      suspicionMillis = nowMillis;
      attemptMillis = Math.max(attemptMillis, nowMillis + rank * CANDIDATE_INTERVAL_MILLIS);
      return Action.SUSPECT;
    }
    if (nowMillis < attemptMillis || nowMillis - suspicionMillis > MAX_SUSPICION_MILLIS) {
      return Action.WAIT;
    }
    attemptMillis = nowMillis + candidateCount * CANDIDATE_INTERVAL_MILLIS;
    return Action.START_PRE_VOTE;
  }

  /** Returns how long {@link #chooseAction} has nothing to do. */
  synchronized long getIdleMillis(long nowMillis) {
    if (pingMillis == NEVER) {
      return Math.max(TICK_MILLIS, contactMillis + PING_AFTER_MILLIS - nowMillis);
    }
    if (suspicionMillis == NEVER) {
      return PING_AFTER_MILLIS / 2;
    }
    return nowMillis - suspicionMillis > MAX_SUSPICION_MILLIS ? PING_AFTER_MILLIS : TICK_MILLIS;
  }
}

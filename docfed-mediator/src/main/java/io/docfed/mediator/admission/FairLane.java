package io.docfed.mediator.admission;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.docfed.model.Deadline;
import java.lang.management.ManagementFactory;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.jspecify.annotations.Nullable;

/**
 * A concurrency limit whose queue serves users round-robin. Thread-safe.
 *
 * <p>A slot is a lease. A request that holds one for long is usually waiting for a hung source and
 * using no processor, so its slot passes to the next request while it keeps running. The number of
 * such overdue requests is bounded too, and under overload, when all requests are slow, it does not
 * grow.
 *
 * <p>Requests that share the slots in slices all time out if there are too many. So those beyond a
 * few for each slot are deferred, unless their user has less than an equal share. They join the
 * round-robin queue as others leave it. Shares are computed among requests with similar timeouts,
 * so that long exports cannot exclude short queries, nor the reverse.
 *
 * <p>If none joins for TRIAL_DELAY_NANOS, long requests occupy the queue. Then one deferred request
 * for each slot joins it for a trial run, in which a short request completes. A long one is
 * deferred again, at its previous position.
 */
final class FairLane {
  static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(1);
  static final long TRIAL_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  static final int MAX_QUEUE_LENGTH = 8192;
  static final int MAX_OVERDUE_PER_SLOT = 7;
  private static final int MAX_UNDEFERRED_PER_SLOT = 3;
  private static final int MAX_SIMILAR_TIMEOUT_RATIO = 3;

  private static final VirtualThreadSchedulerMXBean SCHEDULER =
      ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);

  private enum State {
    DEFERRED,
    QUEUED,
    RUNNING,
    OVERDUE,
    RELEASED
  }

  private final AdaptiveLimit slots;
  private final int maxOverdueCount;
  private final LongSupplier nanoClock;
  private final OverloadDetector detector;
  private final SequencedSet<Claim> runningOldestFirst = new LinkedHashSet<>();
  private final SequencedMap<String, SequencedSet<Claim>> roundRobinQueues = new LinkedHashMap<>();
  private final SequencedMap<String, SequencedSet<Claim>> deferredClaimsByUser =
      new LinkedHashMap<>();
  private final SequencedSet<Claim> claimsAwaitingTrial = new LinkedHashSet<>();

  /** The first claim of each request that is in its trial run. */
  private final Set<Claim> trialClaims = new HashSet<>();

  /** When the backlog of deferred claims formed, or last advanced other than by a trial run. */
  private long backlogProgressNanos;

  private long deferralCount;
  private int overdueCount;
  private int queueLength;
  private boolean overloaded;

  FairLane(int minSlotCount, int maxSlotCount, LongSupplier nanoClock) {
    this(minSlotCount, maxSlotCount, () -> false, nanoClock);
  }

  FairLane(
      int minSlotCount, int maxSlotCount, BooleanSupplier hasStalledPeer, LongSupplier nanoClock) {
    slots =
        new AdaptiveLimit(
            minSlotCount,
            maxSlotCount,
            SCHEDULER::getQueuedVirtualThreadCount,
            nanoClock.getAsLong());
    maxOverdueCount = minSlotCount * MAX_OVERDUE_PER_SLOT;
    this.nanoClock = nanoClock;
    detector = new OverloadDetector(minSlotCount, hasStalledPeer, nanoClock.getAsLong());
  }

  /** Claims a slot for a new request, or returns null if the request must be refused. */
  synchronized @Nullable Claim tryClaim(String user) {
    dispatch();
    if (exceedsQueueShare(user)) {
      detector.recordRefusal(nanoClock.getAsLong());
      return null;
    }
    Claim claim = claim(user);
    claim.refusable = true;
    return claim;
  }

  /** Claims a slot for a request that was admitted earlier. */
  Claim claim(String user) {
    return claim(user, 0);
  }

  /** timeoutNanos is the request's remaining time when it entered the lane. */
  synchronized Claim claim(String user, long timeoutNanos) {
    Claim claim = new Claim(user, timeoutNanos);
    grantOrEnqueue(claim);
    return claim;
  }

  /**
   * Like {@link #claim}, but may defer the request. Returns null instead if a request that precedes
   * it has been deferred for more than a third of timeoutNanos.
   */
  synchronized @Nullable Claim tryClaimDeferrable(String user, long timeoutNanos) {
    Claim claim = new Claim(user, timeoutNanos);
    if (!shouldDefer(claim)) {
      grantOrEnqueue(claim);
      return claim;
    }
    claim.deferralNanos = nanoClock.getAsLong();
    if (hasStandingBacklog(claim)) {
      return null;
    }
    if (deferredClaimsByUser.isEmpty()) {
      backlogProgressNanos = claim.deferralNanos;
    }
    claim.deferralIndex = deferralCount++;
    addDeferredClaim(claim);
    claimsAwaitingTrial.add(claim);
    return claim;
  }

  /**
   * Claims the next slice of the request that entered with firstClaim. If that request is in its
   * trial run, ends the run and defers the request again.
   */
  synchronized Claim claimAfterTrial(Claim firstClaim) {
    if (!trialClaims.remove(firstClaim)) {
      return claim(firstClaim.user, firstClaim.timeoutNanos);
    }
    Claim claim = new Claim(firstClaim.user, firstClaim.timeoutNanos);
    claim.deferralNanos = firstClaim.deferralNanos;
    claim.deferralIndex = firstClaim.deferralIndex;
    addDeferredClaim(claim);
    return claim;
  }

  /** Ends the trial run, if any, of the finished request that entered with firstClaim. */
  synchronized void endTrial(Claim firstClaim) {
    trialClaims.remove(firstClaim);
  }

  private void addDeferredClaim(Claim claim) {
    claim.state = State.DEFERRED;
    deferredClaimsByUser
        .computeIfAbsent(
            claim.user, _ -> new TreeSet<>(Comparator.comparingLong(other -> other.deferralIndex)))
        .add(claim);
  }

  private void grantOrEnqueue(Claim claim) {
    if (queueLength == 0 && hasFreeSlot()) {
      claim.grant(nanoClock.getAsLong());
    } else {
      claim.state = State.QUEUED;
      roundRobinQueues.computeIfAbsent(claim.user, _ -> new LinkedHashSet<>()).add(claim);
      queueLength++;
    }
  }

  private boolean shouldDefer(Claim claim) {
    int maxQueueLength = slots.getLimit() * MAX_UNDEFERRED_PER_SLOT;
    if (queueLength < maxQueueLength) {
      return false;
    }
    SequencedSet<Claim> own = roundRobinQueues.get(claim.user);
    return (own != null && own.size() >= maxQueueLength)
        || exceedsEqualShare(claim, maxQueueLength + slots.getLimit());
  }

  /** Divides maxClaimCount among the users of running or queued claims with a similar timeout. */
  private boolean exceedsEqualShare(Claim claim, int maxClaimCount) {
    Set<String> users = new HashSet<>();
    users.add(claim.user);
    int ownCount = 1;
    for (Claim other :
        Iterables.concat(runningOldestFirst, Iterables.concat(roundRobinQueues.values()))) {
      if (claim.hasSimilarTimeout(other)) {
        users.add(other.user);
        ownCount += other.user.equals(claim.user) ? 1 : 0;
        if (ownCount > maxClaimCount / users.size()) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Ignores what the claim can overtake: requests that have had their trial run, and the backlogs
   * of other users who are being served.
   */
  private boolean hasStandingBacklog(Claim claim) {
    return deferredClaimsByUser.values().stream()
        .flatMap(claims -> claims.stream().filter(claimsAwaitingTrial::contains).limit(1))
        .filter(oldest -> claim.deferralNanos - oldest.deferralNanos > claim.timeoutNanos / 3)
        .anyMatch(
            oldest ->
                oldest.user.equals(claim.user)
                    || (claim.hasSimilarTimeout(oldest) && !isRunningOrQueued(oldest.user)));
  }

  private boolean isRunningOrQueued(String user) {
    return roundRobinQueues.containsKey(user)
        || runningOldestFirst.stream().anyMatch(claim -> claim.user.equals(user));
  }

  synchronized AdmissionController.LaneLoad getLoad() {
    dispatch();
    return new AdmissionController.LaneLoad(
        runningOldestFirst.size() + overdueCount,
        queueLength + deferredClaimsByUser.values().stream().mapToInt(SequencedSet::size).sum(),
        slots.getLimit(),
        overloaded);
  }

  /** Past the queue's limit only users with less than an equal share of it may still join. */
  private boolean exceedsQueueShare(String user) {
    int limit = overloaded ? slots.getLimit() : MAX_QUEUE_LENGTH;
    if (queueLength < limit) {
      return false;
    }
    SequencedSet<Claim> own = roundRobinQueues.get(user);
    return roundRobinQueues.size() >= 2 * limit
        || (own != null && own.size() >= limit / roundRobinQueues.size());
  }

  private synchronized void dispatch() {
    long nowNanos = nanoClock.getAsLong();
    while (queueLength > 0 && (hasFreeSlot() || expireLease(nowNanos))) {
      Map.Entry<String, SequencedSet<Claim>> next = roundRobinQueues.pollFirstEntry();
      Claim claim = next.getValue().removeFirst();
      if (!next.getValue().isEmpty()) {
        roundRobinQueues.put(next.getKey(), next.getValue());
      }
      queueLength--;
      claim.grant(nowNanos);
    }
    admitDeferredClaims(nowNanos);
    startTrials(nowNanos);
    detector.observeQueue(queueLength, nowNanos);
    boolean wasOverloaded = overloaded;
    overloaded = detector.isOverloaded(!overloaded && !slots.isExhausted());
    if (overloaded && !wasOverloaded) {
      detector.recordRefusal(nowNanos);
      shedBacklog();
    }
  }

  /** Serves users round-robin, and each user's claims in order. */
  private void admitDeferredClaims(long nowNanos) {
    while (!deferredClaimsByUser.isEmpty()) {
      SequencedSet<Claim> deferred =
          deferredClaimsByUser.values().stream()
              .filter(claims -> !shouldDefer(claims.getFirst()))
              .findFirst()
              .orElse(null);
      if (deferred == null) {
        return;
      }
      Claim claim = deferred.getFirst();
      deferredClaimsByUser.putLast(claim.user, deferred);
      claim.removeDeferredClaim();
      grantOrEnqueue(claim);
      backlogProgressNanos = nowNanos;
    }
  }

  /** Starts with the newest claim, so that a backlog of long requests does not delay it. */
  private void startTrials(long nowNanos) {
    while (!claimsAwaitingTrial.isEmpty()
        && trialClaims.size() < slots.getLimit()
        && nowNanos - backlogProgressNanos >= TRIAL_DELAY_NANOS) {
      Claim claim = claimsAwaitingTrial.getLast();
      trialClaims.add(claim);
      claim.removeDeferredClaim();
      grantOrEnqueue(claim);
    }
  }

  private boolean hasFreeSlot() {
    return runningOldestFirst.size() < slots.getLimit();
  }

  /**
   * Refuses the oldest requests beyond each user's share, so that later ones do not wait for them.
   */
  private void shedBacklog() {
    int share = Math.max(1, slots.getLimit() / Math.max(1, roundRobinQueues.size()));
    for (SequencedSet<Claim> queue : List.copyOf(roundRobinQueues.values())) {
      for (Claim claim : List.copyOf(queue)) {
        if (queue.size() > share && claim.refusable) {
          claim.refused = true;
          claim.state = State.RELEASED;
          claim.dequeueClaim();
        }
      }
    }
  }

  private boolean expireLease(long nowNanos) {
    if (overloaded
        || overdueCount >= maxOverdueCount
        || runningOldestFirst.size() > slots.getLimit()
        || nowNanos - runningOldestFirst.getFirst().grantNanos < LEASE_NANOS) {
      return false;
    }
    runningOldestFirst.removeFirst().state = State.OVERDUE;
    overdueCount++;
    return true;
  }

  /** One request's position in the queue, and then its slot. */
  final class Claim {
    private final String user;
    private final long timeoutNanos;
    private final CountDownLatch leftQueue = new CountDownLatch(1);
    private State state = State.QUEUED;
    private long deferralNanos;
    private long deferralIndex;
    private long grantNanos;
    private boolean refusable;
    private volatile boolean refused;

    private Claim(String user, long timeoutNanos) {
      this.user = user;
      this.timeoutNanos = timeoutNanos;
    }

    private boolean hasSimilarTimeout(Claim other) {
      return Math.max(timeoutNanos, other.timeoutNanos) / MAX_SIMILAR_TIMEOUT_RATIO
          <= Math.min(timeoutNanos, other.timeoutNanos);
    }

    private void grant(long nowNanos) {
      state = State.RUNNING;
      grantNanos = nowNanos;
      runningOldestFirst.add(this);
      leftQueue.countDown();
    }

    boolean isDeferred() {
      synchronized (FairLane.this) {
        return state == State.DEFERRED;
      }
    }

    boolean isQueued() {
      return leftQueue.getCount() > 0;
    }

    /**
     * Waits for the slot. Returns false if it is shed or after maxWaitNanos, and throws if the
     * deadline ends.
     */
    boolean awaitSlot(Deadline deadline, long maxWaitNanos) {
      if (!isQueued()) {
        return !refused;
      }
      long startNanos = nanoClock.getAsLong();
      Runnable canceller = this::release;
      deadline.addCancelListener(canceller);
      try {
        // Leases expire without an event, so a waiter searches for expired ones itself.
        while (!leftQueue.await(
            Math.min(LEASE_NANOS, deadline.getRemainingNanos()), TimeUnit.NANOSECONDS)) {
          deadline.check();
          if (nanoClock.getAsLong() - startNanos > maxWaitNanos) {
            return false;
          }
          dispatch();
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        deadline.cancel();
      } finally {
        deadline.removeCancelListener(canceller);
      }
      deadline.check();
      return !refused;
    }

    /** Returns whether this claim has run for sliceNanos while others wait. */
    boolean shouldYield(long sliceNanos) {
      synchronized (FairLane.this) {
        return state == State.OVERDUE
            || (state == State.RUNNING && queueLength > 0 && getRunningNanos() >= sliceNanos);
      }
    }

    /** Returns the time since this claim was granted its slot. */
    long getRunningNanos() {
      synchronized (FairLane.this) {
        return nanoClock.getAsLong() - grantNanos;
      }
    }

    /** Frees the slot or leaves the queue. Idempotent. */
    void release() {
      synchronized (FairLane.this) {
        switch (state) {
          case DEFERRED -> {
            removeDeferredClaim();
            leftQueue.countDown();
          }
          case QUEUED -> dequeueClaim();
          case RUNNING -> {
            recordCompletion();
            runningOldestFirst.remove(this);
          }
          case OVERDUE -> {
            recordCompletion();
            overdueCount--;
          }
          case RELEASED -> {}
        }
        state = State.RELEASED;
        dispatch();
      }
    }

    private void recordCompletion() {
      detector.recordCompletion();
      slots.recordCompletion(runningOldestFirst.size(), queueLength > 0, nanoClock.getAsLong());
    }

    private void removeDeferredClaim() {
      SequencedSet<Claim> deferred = requireNonNull(deferredClaimsByUser.get(user));
      deferred.remove(this);
      claimsAwaitingTrial.remove(this);
      if (deferred.isEmpty()) {
        deferredClaimsByUser.remove(user);
      }
    }

    private void dequeueClaim() {
      SequencedSet<Claim> own = requireNonNull(roundRobinQueues.get(user));
      own.remove(this);
      if (own.isEmpty()) {
        roundRobinQueues.remove(user);
      }
      queueLength--;
      leftQueue.countDown();
    }
  }
}

package io.docfed.mediator.admission;

import static java.util.Objects.requireNonNull;

import io.docfed.model.Deadline;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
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
 * few for each user are deferred: they join the round-robin queue in order, as others leave it.
 */
final class FairLane {
  static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(1);
  static final int MAX_QUEUE_LENGTH = 8192;
  static final int MAX_OVERDUE_PER_SLOT = 7;
  private static final int MAX_UNDEFERRED_PER_SLOT = 3;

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
  private final Map<String, SequencedSet<Claim>> deferredClaimsByUser = new HashMap<>();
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
  synchronized Claim claim(String user) {
    Claim claim = new Claim(user);
    if (queueLength == 0 && hasFreeSlot()) {
      claim.grant(nanoClock.getAsLong());
    } else {
      roundRobinQueues.computeIfAbsent(user, _ -> new LinkedHashSet<>()).add(claim);
      queueLength++;
    }
    return claim;
  }

  /**
   * Like {@link #claim}, but defers the request while the user's queue is full. Returns null if the
   * user's oldest deferred request has waited for more than maxBacklogNanos.
   */
  synchronized @Nullable Claim tryClaimDeferrable(String user, long maxBacklogNanos) {
    SequencedSet<Claim> own = roundRobinQueues.get(user);
    if (own == null || !isQueueFull(own)) {
      return claim(user);
    }
    long nowNanos = nanoClock.getAsLong();
    SequencedSet<Claim> deferred =
        deferredClaimsByUser.computeIfAbsent(user, _ -> new LinkedHashSet<>());
    if (!deferred.isEmpty() && nowNanos - deferred.getFirst().deferralNanos > maxBacklogNanos) {
      return null;
    }
    Claim claim = new Claim(user);
    claim.state = State.DEFERRED;
    claim.deferralNanos = nowNanos;
    deferred.add(claim);
    return claim;
  }

  private boolean isQueueFull(SequencedSet<Claim> queue) {
    return queue.size() >= slots.getLimit() * MAX_UNDEFERRED_PER_SLOT;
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
      enqueueDeferredClaims(next.getKey(), next.getValue());
      if (!next.getValue().isEmpty()) {
        roundRobinQueues.put(next.getKey(), next.getValue());
      }
      queueLength--;
      claim.grant(nowNanos);
    }
    detector.observeQueue(queueLength, nowNanos);
    boolean wasOverloaded = overloaded;
    overloaded = detector.isOverloaded(!overloaded && !slots.isExhausted());
    if (overloaded && !wasOverloaded) {
      detector.recordRefusal(nowNanos);
      shedBacklog();
    }
  }

  private void enqueueDeferredClaims(String user, SequencedSet<Claim> queue) {
    SequencedSet<Claim> deferred = deferredClaimsByUser.get(user);
    while (deferred != null && !deferred.isEmpty() && !isQueueFull(queue)) {
      Claim claim = deferred.getFirst();
      claim.removeDeferredClaim();
      claim.state = State.QUEUED;
      queue.add(claim);
      queueLength++;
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
    private final CountDownLatch leftQueue = new CountDownLatch(1);
    private State state = State.QUEUED;
    private long deferralNanos;
    private long grantNanos;
    private boolean refusable;
    private volatile boolean refused;

    private Claim(String user) {
      this.user = user;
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
            || (state == State.RUNNING
                && queueLength > 0
                && nanoClock.getAsLong() - grantNanos >= sliceNanos);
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
      if (deferred.isEmpty()) {
        deferredClaimsByUser.remove(user);
      }
    }

    private void dequeueClaim() {
      SequencedSet<Claim> own = requireNonNull(roundRobinQueues.get(user));
      own.remove(this);
      enqueueDeferredClaims(user, own);
      if (own.isEmpty()) {
        roundRobinQueues.remove(user);
      }
      queueLength--;
      leftQueue.countDown();
    }
  }
}

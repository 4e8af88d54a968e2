package io.docfed.mediator.admission;

import static java.util.Objects.requireNonNull;

import io.docfed.model.Deadline;
import java.lang.management.ManagementFactory;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.jspecify.annotations.Nullable;

/**
 * A concurrency limit whose queue serves users round-robin, and each user's requests in order. It
 * refuses a request whose predicted delay is more than that request allows or, under overload, more
 * than one turnover of the slots. Thread-safe.
 *
 * <p>A slot is a lease, which each step of the request renews. A request that makes no step is
 * waiting for another node and using no processor, so its slot passes to the next request. The
 * number of such overdue requests is bounded too, and does not grow under overload.
 */
final class FairLane {
  static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Also the lease while another node is stalled. */
  static final long LEASE_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  static final int MAX_QUEUE_LENGTH = 8192;

  /** The inverse weight of a turn in the mean. */
  private static final int TURN_SMOOTHING = 4;

  private static final VirtualThreadSchedulerMXBean SCHEDULER =
      ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);

  /**
   * The size of a lane.
   *
   * @param maxSlotCount the slots grow up to this while that raises throughput
   * @param isLatencyBound whether a queue that stands is an overload, however short its delay
   */
  record Capacity(
      int minSlotCount, int maxSlotCount, int maxOverdueCount, boolean isLatencyBound) {}

  private enum State {
    QUEUED,
    RUNNING,
    OVERDUE,
    RELEASED
  }

  private final Capacity capacity;
  private final SlotLimit slots;
  private final BooleanSupplier hasStalledPeer;
  private final LongSupplier nanoClock;
  private final OverloadDetector detector;
  private final Set<Claim> runningClaims = new LinkedHashSet<>();
  private final SequencedMap<String, SequencedSet<Claim>> queuesByUser = new LinkedHashMap<>();
  private long meanTurnNanos;
  private long arrivalCount;
  private long turnCount;
  private long totalTurnNanos;
  private long leaseCheckNanos;
  private int overdueCount;
  private int queueLength;
  private boolean isOverloaded;

  FairLane(Capacity capacity, BooleanSupplier hasStalledPeer, LongSupplier nanoClock) {
    this(capacity, null, hasStalledPeer, nanoClock);
  }

  /**
   * @param queryLane the lane for which this one gives up slots, by an {@link AmendmentLimit}. It
   *     is locked while this one is
   */
  FairLane(
      Capacity capacity,
      @Nullable FairLane queryLane,
      BooleanSupplier hasStalledPeer,
      LongSupplier nanoClock) {
    this.capacity = capacity;
    this.hasStalledPeer = hasStalledPeer;
    this.nanoClock = nanoClock;
    leaseCheckNanos = nanoClock.getAsLong();
    slots =
        queryLane != null
            ? new AmendmentLimit(
                capacity.maxSlotCount(), this::getTotals, queryLane::getTotals, leaseCheckNanos)
            : new AdaptiveLimit(
                capacity.minSlotCount(),
                capacity.maxSlotCount(),
                SCHEDULER::getQueuedVirtualThreadCount,
                leaseCheckNanos);
    detector = new OverloadDetector(capacity.minSlotCount(), hasStalledPeer, leaseCheckNanos);
  }

  /** Claims a slot for a request that enters the lane, or returns null if it must be refused. */
  synchronized @Nullable Claim tryClaim(String user, long maxDelayNanos) {
    arrivalCount++;
    dispatch();
    if (queueLength > 0 && isDelayTooLong(user, maxDelayNanos)) {
      detector.recordRefusal(nanoClock.getAsLong());
      return null;
    }
    Claim claim = claim(user);
    claim.isRefusable = true;
    return claim;
  }

  /** A new claim follows at most one more claim of each other user than its own user has queued. */
  synchronized boolean isDelayTooLong(String user, long maxDelayNanos) {
    SequencedSet<Claim> own = queuesByUser.get(user);
    long precedingCount =
        Math.min(queueLength, (long) queuesByUser.size() * (own == null ? 1 : own.size()));
    return precedingCount >= MAX_QUEUE_LENGTH
        || (precedingCount >= slots.getLimit()
            && (isOverloaded || precedingCount * meanTurnNanos / slots.getLimit() > maxDelayNanos));
  }

  /** Claims a slot for a request that cannot be refused any more. */
  synchronized Claim claim(String user) {
    Claim claim = new Claim(user);
    if (queueLength == 0 && hasFreeSlot()) {
      claim.grant(nanoClock.getAsLong());
    } else {
      queuesByUser.computeIfAbsent(user, _ -> new LinkedHashSet<>()).add(claim);
      queueLength++;
    }
    return claim;
  }

  private synchronized LaneTotals getTotals() {
    return new LaneTotals(arrivalCount, turnCount, totalTurnNanos);
  }

  synchronized int getRunningCount() {
    return runningClaims.size() + overdueCount;
  }

  synchronized AdmissionController.LaneLoad getLoad() {
    dispatch();
    return new AdmissionController.LaneLoad(
        getRunningCount(),
        queueLength,
        slots.getLimit(),
        isOverloaded || detector.hasRecentRefusal(nanoClock.getAsLong()));
  }

  private synchronized void dispatch() {
    long nowNanos = nanoClock.getAsLong();
    if (queueLength > 0 && !isOverloaded && nowNanos - leaseCheckNanos >= LEASE_CHECK_NANOS) {
      leaseCheckNanos = nowNanos;
      expireLeases(nowNanos);
    }
    while (queueLength > 0 && hasFreeSlot()) {
      Map.Entry<String, SequencedSet<Claim>> next = queuesByUser.pollFirstEntry();
      Claim claim = next.getValue().removeFirst();
      if (!next.getValue().isEmpty()) {
        queuesByUser.put(next.getKey(), next.getValue());
      }
      queueLength--;
      claim.grant(nowNanos);
    }
    if (capacity.isLatencyBound()) {
      detectOverload(nowNanos);
    }
  }

  private boolean hasFreeSlot() {
    return runningClaims.size() < slots.getLimit();
  }

  private void expireLeases(long nowNanos) {
    if (!slots.allowsLeaseExpiry(nowNanos)) {
      return;
    }
    long leaseNanos = hasStalledPeer.getAsBoolean() ? LEASE_CHECK_NANOS : LEASE_NANOS;
    Iterator<Claim> claims = runningClaims.iterator();
    while (claims.hasNext() && overdueCount < capacity.maxOverdueCount()) {
      Claim claim = claims.next();
      if (nowNanos - claim.stepNanos >= leaseNanos) {
        claims.remove();
        claim.state = State.OVERDUE;
        overdueCount++;
      }
    }
  }

  private void detectOverload(long nowNanos) {
    detector.observeQueue(queueLength, nowNanos);
    boolean wasOverloaded = isOverloaded;
    isOverloaded = detector.isOverloaded(!isOverloaded && !slots.isExhausted());
    if (isOverloaded && !wasOverloaded) {
      detector.recordRefusal(nowNanos);
      shedBacklog();
    }
  }

  /**
   * Refuses the oldest requests beyond each user's share, so that later ones do not wait for them.
   */
  private void shedBacklog() {
    int share = Math.max(1, slots.getLimit() / Math.max(1, queuesByUser.size()));
    for (SequencedSet<Claim> queue : List.copyOf(queuesByUser.values())) {
      for (Claim claim : List.copyOf(queue)) {
        if (queue.size() > share && claim.isRefusable) {
          claim.isRefused = true;
          claim.state = State.RELEASED;
          claim.dequeueClaim();
        }
      }
    }
  }

  /** One request's position in the queue, and then its turn in a slot. */
  final class Claim {
    private final String user;
    private final CountDownLatch leftQueue = new CountDownLatch(1);
    private State state = State.QUEUED;
    private boolean isRefusable;
    private volatile long grantNanos;
    private volatile long stepNanos;
    private volatile boolean isRefused;

    private Claim(String user) {
      this.user = user;
    }

    private void grant(long nowNanos) {
      state = State.RUNNING;
      grantNanos = nowNanos;
      stepNanos = nowNanos;
      runningClaims.add(this);
      leftQueue.countDown();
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
        return !isRefused;
      }
      long startNanos = nanoClock.getAsLong();
      Runnable canceller = this::release;
      deadline.addCancelListener(canceller);
      try {
        // Leases expire without an event, so a waiter searches for expired ones itself.
        while (!leftQueue.await(
            Math.min(Math.min(LEASE_NANOS / 4, maxWaitNanos), deadline.getRemainingNanos()),
            TimeUnit.NANOSECONDS)) {
          deadline.check();
          if (nanoClock.getAsLong() - startNanos >= maxWaitNanos) {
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
      return !isRefused;
    }

    /** Renews the lease, and returns the time since the slot was granted. */
    long recordStep() {
      if (isQueued()) {
        return 0;
      }
      stepNanos = nanoClock.getAsLong();
      return stepNanos - grantNanos;
    }

    /** Frees the slot or leaves the queue. Idempotent. */
    void release() {
      synchronized (FairLane.this) {
        switch (state) {
          case QUEUED -> dequeueClaim();
          case RUNNING -> {
            meanTurnNanos += (nanoClock.getAsLong() - grantNanos - meanTurnNanos) / TURN_SMOOTHING;
            recordCompletion();
            runningClaims.remove(this);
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
      long nowNanos = nanoClock.getAsLong();
      turnCount++;
      totalTurnNanos += nowNanos - grantNanos;
      slots.recordTurn(nowNanos - grantNanos, nowNanos);
      detector.recordCompletion();
      slots.recordCompletion(runningClaims.size(), queueLength > 0, nowNanos);
    }

    private void dequeueClaim() {
      SequencedSet<Claim> own = requireNonNull(queuesByUser.get(user));
      own.remove(this);
      if (own.isEmpty()) {
        queuesByUser.remove(user);
      }
      queueLength--;
      leftQueue.countDown();
    }
  }
}

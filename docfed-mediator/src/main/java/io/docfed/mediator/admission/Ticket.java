package io.docfed.mediator.admission;

import static java.util.Objects.requireNonNull;

import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.ResourceGovernor;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The slot and the memory of one request. Thread-safe.
 *
 * <p>The life cycle is {@link #enqueue}, which never blocks, {@link #awaitAdmission}, the work,
 * {@link #finishWork} and {@link #close}. A request that waits for its client calls {@link
 * #suspend} and {@link #resume}, and holds no slot in between.
 */
public final class Ticket implements ResourceGovernor, AutoCloseable {
  static final long BULK_SOURCE_BYTES = 8 << 20;
  static final long BULK_OUTPUT_BYTES = 8 << 20;
  static final long BULK_PROCESSED_IDS = 4_000_000;
  static final long BULK_COMPUTED_SLICES = 100;
  static final long BULK_SUBQUERIES = 2000;
  static final long BULK_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  static final long TRIAL_SLOT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MAX_QUEUE_WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MAX_SMALL_ROUND_BYTES = 1 << 20;
  private static final Duration MAX_MEMORY_WAIT = Duration.ofSeconds(2);

  private final String user;
  private final FairLane bulkLane;
  private final MemoryBudget memory;
  private FairLane lane;
  private FairLane.@Nullable Claim claim;
  private FairLane.@Nullable Claim firstBulkClaim;
  private long bulkSlotNanos;
  private boolean bulk;
  private boolean isEnteringBulkLane;
  private long bulkTimeoutNanos;
  private boolean finished;
  private long reservedBytes;
  private long usedBytes;
  private long retainedBytes;
  private long responseBytes;

  /** The part of responseBytes that retained memory does not cover. */
  private long chargedResponseBytes;

  private long outputBytes;

  Ticket(String user, FairLane firstLane, FairLane bulkLane, MemoryBudget memory) {
    this.user = user;
    this.lane = firstLane;
    this.bulkLane = bulkLane;
    this.memory = memory;
  }

  /** Joins the queue, or throws OVERLOADED. */
  public synchronized void enqueue() {
    if (claim != null) {
      return;
    }
    claim = memory.tryReserve(user, 0, false) ? lane.tryClaim(user) : null;
    if (claim == null) {
      throw createOverloaded(
          "the mediator is overloaded: no queue entry or memory is available for user " + user);
    }
  }

  /** Enqueues if needed and waits for a slot. Throws OVERLOADED if the queue does not advance. */
  public void awaitAdmission(Deadline deadline) {
    FairLane.Claim first;
    synchronized (this) {
      enqueue();
      first = requireNonNull(claim);
    }
    if (!first.awaitSlot(deadline, MAX_QUEUE_WAIT_NANOS)) {
      throw createOverloaded(
          "the mediator is overloaded: the queued request was shed, or got no slot within %d s"
              .formatted(TimeUnit.NANOSECONDS.toSeconds(MAX_QUEUE_WAIT_NANOS)));
    }
  }

  @Override
  public boolean admitWork(QueryContext context) {
    if (context.getBytesFromSources() > BULK_SOURCE_BYTES
        || context.getProcessedIdCount() > BULK_PROCESSED_IDS
        || context.getComputedSliceCount() > BULK_COMPUTED_SLICES
        || context.getSubqueryCount() > BULK_SUBQUERIES) {
      moveToBulkLane();
    }
    if (!isBulk()) {
      return false;
    }
    resume(context.getDeadline());
    // Virtual threads are not preempted, so bulk work gives its carrier to others between slices.
    yieldCarrier();
    return true;
  }

  /** Counts bytes streamed to the client, which also move a request to the bulk lane. */
  public synchronized void recordOutput(long byteCount) {
    outputBytes += byteCount;
    if (outputBytes > BULK_OUTPUT_BYTES) {
      moveToBulkLane();
    }
  }

  /** Frees the slot. */
  public synchronized void suspend() {
    if (claim != null) {
      claim.release();
      claim = null;
    }
  }

  /** Returns once the request holds a slot. Bulk work first lets waiting work have a slice. */
  public void resume(Deadline deadline) {
    FairLane.Claim current;
    long minRemainingNanos;
    synchronized (this) {
      if (finished) {
        return;
      }
      FairLane.Claim previous = claim;
      if (previous == null) {
        if (isEnteringBulkLane) {
          bulkTimeoutNanos = deadline.getRemainingNanos();
        }
        claim =
            isEnteringBulkLane && outputBytes == 0
                ? lane.tryClaimDeferrable(user, bulkTimeoutNanos)
                : lane.claim(user, bulkTimeoutNanos);
        if (isEnteringBulkLane) {
          firstBulkClaim = claim;
        }
      } else if (bulk && previous.shouldYield(BULK_SLICE_NANOS)) {
        bulkSlotNanos += previous.getRunningNanos();
        // In this order, no deferred request takes this one's position in the queue.
        claim =
            firstBulkClaim != null && bulkSlotNanos >= TRIAL_SLOT_NANOS && outputBytes == 0
                ? lane.claimAfterTrial(firstBulkClaim)
                : lane.claim(user, bulkTimeoutNanos);
        previous.release();
      }
      current = claim;
      minRemainingNanos = bulkTimeoutNanos / 3;
      isEnteringBulkLane = current == null;
    }
    if (current == null
        || !current.awaitSlot(
            deadline,
            current.isDeferred()
                ? deadline.getRemainingNanos() - minRemainingNanos
                : Long.MAX_VALUE)) {
      throw createOverloaded(
          "the mediator is overloaded: too many heavy queries precede that of user %s"
              .formatted(user));
    }
  }

  public synchronized boolean isBulk() {
    return bulk;
  }

  public synchronized boolean isQueued() {
    return claim != null && claim.isQueued();
  }

  @Override
  public void reserveMemory(long byteCount) {
    reserveMemory(byteCount, MAX_MEMORY_WAIT);
  }

  /** Like {@link #reserveMemory}, for threads that must not block. */
  public void reserveMemoryNow(long byteCount) {
    reserveMemory(byteCount, Duration.ZERO);
  }

  private void reserveMemory(long byteCount, Duration timeout) {
    boolean isBulk;
    long missingBytes;
    boolean isNearRetained;
    synchronized (this) {
      isBulk = bulk;
      missingBytes = Math.max(0, usedBytes + byteCount - reservedBytes);
      isNearRetained = usedBytes + byteCount < retainedBytes + retainedBytes / 2;
      if (usedBytes + byteCount > memory.getMaxRequestBytes()) {
        throw createLimitExceeded();
      }
    }
    if (!(isNearRetained && memory.tryExtendRetained(user, missingBytes))
        && !memory.reserve(user, missingBytes, isBulk, timeout)) {
      throw createOverloaded(
          "the mediator's memory budget is exhausted: user %s could not reserve memory within %d ms"
              .formatted(user, timeout.toMillis()));
    }
    synchronized (this) {
      if (finished) {
        memory.adjust(user, -missingBytes);
      } else {
        reservedBytes += missingBytes;
        usedBytes += byteCount;
        updateReservedBytes();
      }
    }
  }

  @Override
  public synchronized void releaseMemory(long byteCount) {
    usedBytes = Math.max(0, usedBytes - byteCount);
    updateReservedBytes();
  }

  @Override
  public synchronized void reserveResponseMemory(long byteCount) {
    if (finished) {
      return;
    }
    long roundBytes = responseBytes + byteCount;
    long uncoveredBytes = Math.max(chargedResponseBytes, roundBytes - (reservedBytes - usedBytes));
    if (uncoveredBytes > chargedResponseBytes
        && !memory.tryReserveResponse(
            user, uncoveredBytes - chargedResponseBytes, uncoveredBytes > MAX_SMALL_ROUND_BYTES)) {
      // A retry cannot succeed if this request alone exceeds all reservable memory.
      throw usedBytes + roundBytes > memory.getReservableBytes()
          ? createLimitExceeded()
          : createOverloaded(
              "the mediator's memory budget is exhausted: a response of %d bytes for user %s does not fit"
                  .formatted(byteCount, user));
    }
    responseBytes = roundBytes;
    chargedResponseBytes = uncoveredBytes;
  }

  @Override
  public synchronized void releaseResponseMemory() {
    memory.adjustResponseBytes(user, -chargedResponseBytes);
    chargedResponseBytes = 0;
    responseBytes = 0;
  }

  /**
   * Keeps the memory in use reserved after its release, so that new requests cannot take it between
   * two batches of a response that has started. Replaces the previous call's amount.
   */
  public synchronized void retainMemory() {
    retainedBytes = usedBytes;
    updateReservedBytes();
  }

  public synchronized void releaseRetainedMemory() {
    retainedBytes = 0;
    updateReservedBytes();
  }

  /** Frees the slot, and all memory but the bytes that the client has yet to read. */
  public synchronized void finishWork(long unsentBytes) {
    finished = true;
    if (firstBulkClaim != null) {
      bulkLane.endTrial(firstBulkClaim);
    }
    suspend();
    releaseResponseMemory();
    setReservedBytes(unsentBytes);
  }

  @Override
  public void close() {
    finishWork(0);
  }

  private synchronized void moveToBulkLane() {
    if (!bulk) {
      suspend();
      bulk = true;
      isEnteringBulkLane = true;
      lane = bulkLane;
    }
  }

  private void updateReservedBytes() {
    if (!finished) {
      setReservedBytes(Math.max(usedBytes, retainedBytes));
    }
  }

  private void setReservedBytes(long byteCount) {
    memory.adjust(user, byteCount - reservedBytes);
    reservedBytes = byteCount;
  }

  @SuppressWarnings("ThreadPriorityCheck") // On a virtual thread this is a scheduling point.
  private static void yieldCarrier() {
    Thread.yield();
  }

  private DocfedException createLimitExceeded() {
    return new DocfedException(
        ErrorCode.LIMIT_EXCEEDED,
        "the request needs more than its memory limit of %d bytes"
            .formatted(memory.getMaxRequestBytes()));
  }

  private static DocfedException createOverloaded(String reason) {
    return new DocfedException(ErrorCode.OVERLOADED, reason + "; retry later");
  }
}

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
  private static final long MAX_QUEUE_WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MAX_SMALL_ROUND_BYTES = 1 << 20;
  private static final Duration MAX_MEMORY_WAIT = Duration.ofSeconds(2);

  private final String user;
  private final FairLane bulkLane;
  private final MemoryBudget memory;
  private FairLane lane;
  private FairLane.@Nullable Claim claim;
  private boolean bulk;
  private boolean finished;
  private long reservedBytes;
  private long responseBytes;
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
    synchronized (this) {
      if (finished) {
        return;
      }
      if (bulk && claim != null && claim.shouldYield(BULK_SLICE_NANOS)) {
        suspend();
      }
      if (claim == null) {
        claim = lane.claim(user);
      }
      current = claim;
    }
    current.awaitSlot(deadline, Long.MAX_VALUE);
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
    synchronized (this) {
      isBulk = bulk;
      if (reservedBytes + byteCount > memory.getMaxRequestBytes()) {
        throw createLimitExceeded();
      }
    }
    if (!memory.reserve(user, byteCount, isBulk, timeout)) {
      throw createOverloaded(
          "the mediator's memory budget is exhausted: user %s could not reserve memory within %d ms"
              .formatted(user, timeout.toMillis()));
    }
    synchronized (this) {
      if (finished) {
        memory.adjust(user, -byteCount);
      } else {
        reservedBytes += byteCount;
      }
    }
  }

  @Override
  public synchronized void releaseMemory(long byteCount) {
    if (!finished) {
      setReservedBytes(Math.max(0, reservedBytes - byteCount));
    }
  }

  @Override
  public synchronized void reserveResponseMemory(long byteCount) {
    if (finished) {
      return;
    }
    long roundBytes = responseBytes + byteCount;
    if (!memory.tryReserveResponse(user, byteCount, roundBytes > MAX_SMALL_ROUND_BYTES)) {
      // A retry cannot succeed if this request alone exceeds the whole budget.
      throw (reservedBytes + roundBytes) / 2 > memory.getMaxRequestBytes()
          ? createLimitExceeded()
          : createOverloaded(
              "the mediator's memory budget is exhausted: a response of %d bytes for user %s does not fit"
                  .formatted(byteCount, user));
    }
    responseBytes = roundBytes;
  }

  @Override
  public synchronized void releaseResponseMemory() {
    memory.adjustResponseBytes(user, -responseBytes);
    responseBytes = 0;
  }

  /** Frees the slot, and all memory but the bytes that the client has yet to read. */
  public synchronized void finishWork(long unsentBytes) {
    finished = true;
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
      lane = bulkLane;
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

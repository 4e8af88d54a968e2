package io.docfed.mediator.admission;

import static io.docfed.mediator.admission.SlotHolder.createOverloaded;

import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.ResourceGovernor;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.time.Duration;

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

  /** Above these, a query that is also slow beside others counts as heavy. */
  static final long MEDIUM_PROCESSED_IDS = 50_000;

  private static final long MEDIUM_SOURCE_BYTES = 4 << 20;
  private static final long MEDIUM_COMPUTED_SLICES = 20;

  private static final long MAX_SMALL_ROUND_BYTES = 1 << 20;
  private static final Duration MAX_MEMORY_WAIT = Duration.ofSeconds(2);

  private final String user;
  private final SlotHolder slot;
  private final MemoryBudget memory;

  private boolean finished;
  private long reservedBytes;
  private long usedBytes;
  private long retainedBytes;
  private long responseBytes;

  /** The part of responseBytes that retained memory does not cover. */
  private long chargedResponseBytes;

  private long outputBytes;

  private boolean isEnqueued;

  Ticket(String user, SlotHolder slot, MemoryBudget memory) {
    this.user = user;
    this.slot = slot;
    this.memory = memory;
  }

  /** Joins the queue, or throws OVERLOADED. */
  public synchronized void enqueue() {
    if (!(isEnqueued || memory.tryReserve(user, 0, false)) || !slot.tryEnqueue()) {
      throw createOverloaded(
          "the mediator is overloaded: no queue entry or memory is available for user " + user);
    }
    isEnqueued = true;
  }

  /** Enqueues if needed and waits for a slot. Throws OVERLOADED if the queue does not advance. */
  public void awaitAdmission(Deadline deadline) {
    enqueue();
    slot.awaitAdmission(deadline);
  }

  @Override
  public boolean admitWork(QueryContext context) {
    slot.recordStep(classifyWork(context), context.getDeadline().getRemainingNanos());
    if (!isBulk()) {
      return false;
    }
    resume(context.getDeadline());
    // Virtual threads are not preempted, so bulk work gives its carrier to others between slices.
    yieldCarrier();
    return true;
  }

  private static SlotHolder.Work classifyWork(QueryContext context) {
    long byteCount = context.getBytesFromSources();
    long idCount = context.getProcessedIdCount();
    long sliceCount = context.getComputedSliceCount();
    if (byteCount > BULK_SOURCE_BYTES
        || idCount > BULK_PROCESSED_IDS
        || sliceCount > BULK_COMPUTED_SLICES
        || context.getSubqueryCount() > BULK_SUBQUERIES) {
      return SlotHolder.Work.HEAVY;
    }
    return byteCount > MEDIUM_SOURCE_BYTES
            || idCount > MEDIUM_PROCESSED_IDS
            || sliceCount > MEDIUM_COMPUTED_SLICES
        ? SlotHolder.Work.MEDIUM
        : SlotHolder.Work.LIGHT;
  }

  /**
   * Counts bytes streamed to the client, which also make a request heavy. {@link #resume} follows.
   */
  public synchronized void recordOutput(long byteCount) {
    outputBytes += byteCount;
    slot.recordOutput();
    slot.recordStep(
        outputBytes > BULK_OUTPUT_BYTES ? SlotHolder.Work.HEAVY : SlotHolder.Work.LIGHT,
        Long.MAX_VALUE);
  }

  /** Frees the slot. */
  public void suspend() {
    slot.suspend();
  }

  /** Returns once the request holds a slot. */
  public void resume(Deadline deadline) {
    slot.resume(deadline);
  }

  public boolean isBulk() {
    return slot.isBulk();
  }

  public boolean isQueued() {
    return slot.isQueued();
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
    long missingBytes;
    long heldBytes;
    boolean isNearRetained;
    synchronized (this) {
      heldBytes = reservedBytes;
      missingBytes = Math.max(0, usedBytes + byteCount - reservedBytes);
      isNearRetained = usedBytes + byteCount < retainedBytes + retainedBytes / 2;
      if (usedBytes + byteCount > memory.getMaxRequestBytes()) {
        throw createLimitExceeded();
      }
    }
    if (!(isNearRetained && memory.tryExtendRetained(user, missingBytes))
        && !memory.reserve(user, missingBytes, heldBytes, isBulk(), timeout)) {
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
    slot.finish();
    releaseResponseMemory();
    setReservedBytes(unsentBytes);
  }

  @Override
  public void close() {
    finishWork(0);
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
}

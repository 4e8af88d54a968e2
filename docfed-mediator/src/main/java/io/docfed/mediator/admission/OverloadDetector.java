package io.docfed.mediator.admission;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Distinguishes overload from a stall, by how a queue behaves. Not thread-safe.
 *
 * <p>Under overload requests keep finishing, yet the queue does not shrink: new requests must be
 * refused. During a stall, such as a leader election, nothing finishes, and afterwards the queue
 * shrinks: refusing would fail requests that the mediator has the capacity to answer. When a source
 * hangs, the requests that do not need it still finish, but the queue grows because the others hold
 * the slots. So no window counts while calls wait for a stalled node, and progress counts only once
 * it amounts to one turnover of the slots.
 */
final class OverloadDetector {
  static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  static final int CONGESTED_WINDOW_LIMIT = 5;

  /** A queue that ends a window below this share of its starting length is draining. */
  private static final double DRAINING_RATIO = 0.98;

  /** Refused clients retry after a delay, so a shorter gap does not end an overload. */
  private static final long OVERLOAD_RESET_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final int slotCount;
  private final BooleanSupplier hasStalledPeer;
  private long windowStartNanos;
  private int windowStartQueueLength;
  private int minQueueLength;
  private int completionCount;
  private long lastRefusalNanos;
  private int congestedWindowCount;
  private long congestedCompletionCount;

  OverloadDetector(int slotCount, BooleanSupplier hasStalledPeer, long nowNanos) {
    this.hasStalledPeer = hasStalledPeer;
    this.slotCount = slotCount;
    windowStartNanos = nowNanos;
    lastRefusalNanos = nowNanos - OVERLOAD_RESET_NANOS;
  }

  void recordCompletion() {
    completionCount++;
  }

  void recordRefusal(long nowNanos) {
    lastRefusalNanos = nowNanos;
  }

  boolean hasRecentRefusal(long nowNanos) {
    return nowNanos - lastRefusalNanos < OVERLOAD_RESET_NANOS;
  }

  /**
   * Waits longer while more slots may still raise throughput, but not for as long as a slow probe
   * can take.
   */
  boolean isOverloaded(boolean moreSlotsMayHelp) {
    return congestedCompletionCount >= slotCount
        && congestedWindowCount >= (moreSlotsMayHelp ? 3 : 1) * CONGESTED_WINDOW_LIMIT;
  }

  /** Called after every change of the queue. */
  void observeQueue(int queueLength, long nowNanos) {
    minQueueLength = Math.min(minQueueLength, queueLength);
    if (nowNanos - windowStartNanos < WINDOW_NANOS) {
      return;
    }
    if (!hasRecentRefusal(nowNanos) && (minQueueLength == 0 || hasStalledPeer.getAsBoolean())) {
      congestedWindowCount = 0;
      congestedCompletionCount = 0;
    } else if (minQueueLength > 0
        && completionCount > 0
        && queueLength >= windowStartQueueLength * DRAINING_RATIO) {
      congestedWindowCount++;
      congestedCompletionCount += completionCount;
    }
    windowStartNanos = nowNanos;
    windowStartQueueLength = queueLength;
    minQueueLength = queueLength;
    completionCount = 0;
  }
}

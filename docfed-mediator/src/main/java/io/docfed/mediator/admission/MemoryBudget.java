package io.docfed.mediator.admission;

import com.google.common.math.LongMath;
import io.docfed.model.memory.MemoryPool;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The memory that requests have reserved, by user. Thread-safe.
 *
 * <p>A user may hold only a multiple of what stays free, so the share of each shrinks as more users
 * compete, and no user can take all of it. Bulk work also leaves a quarter to interactive work, and
 * its multiple applies to the rest.
 *
 * <p>Responses arrive before a request can wait for a reservation. So only 8/11 of the budget is
 * reservable, and the rest is a headroom for responses and for the bytes of waiting reservations.
 */
final class MemoryBudget {
  private static final int RETAINED_MULTIPLE_OF_FREE = 16;
  private static final int INTERACTIVE_MULTIPLE_OF_FREE = 8;
  private static final int BULK_MULTIPLE_OF_FREE = 3;

  private final MemoryPool pool;
  private final long reservableBytes;
  private final long maxRequestBytes;
  private final Map<String, Long> reservedBytesByUser = new HashMap<>();
  private long reservedBytes;
  private long waitingBytes;
  private final Map<String, Long> responseBytesByUser = new HashMap<>();

  MemoryBudget(long reservableBytes) {
    this(reservableBytes, reservableBytes / 2, MemoryPool.createRoot(Long.MAX_VALUE));
  }

  MemoryBudget(long reservableBytes, long maxRequestBytes, MemoryPool parent) {
    pool = parent.createChild(addHeadroom(reservableBytes));
    this.reservableBytes = reservableBytes;
    this.maxRequestBytes = maxRequestBytes;
  }

  static long addHeadroom(long reservableBytes) {
    return LongMath.saturatedAdd(reservableBytes, reservableBytes / 8 * 3);
  }

  static long subtractHeadroom(long budgetBytes) {
    return budgetBytes / 11 * 8;
  }

  long getReservableBytes() {
    return reservableBytes;
  }

  long getMaxRequestBytes() {
    return maxRequestBytes;
  }

  synchronized long getReservedBytes() {
    return reservedBytes;
  }

  boolean tryReserve(String user, long byteCount, boolean bulk) {
    return tryReserve(user, byteCount, 0, bulk);
  }

  /** The multiple exempts a bulk request's own bytes, so that it can reach maxRequestBytes. */
  private boolean tryReserve(String user, long byteCount, long heldBytes, boolean bulk) {
    return bulk
        ? tryReserveShare(
            user, byteCount, heldBytes + byteCount, reservableBytes / 4, BULK_MULTIPLE_OF_FREE)
        : tryReserveShare(user, byteCount, 0, 0, INTERACTIVE_MULTIPLE_OF_FREE);
  }

  private synchronized boolean tryReserveShare(
      String user, long byteCount, long exemptBytes, long minFreeBytes, int multipleOfFree) {
    if (byteCount > Math.max(0, getFreeBytesWithHeadroom())) {
      return false;
    }
    long freeBytes = reservableBytes - reservedBytes - byteCount - minFreeBytes;
    long userBytes = reservedBytesByUser.getOrDefault(user, 0L) + byteCount - exemptBytes;
    boolean fits = freeBytes >= 0 && userBytes / multipleOfFree <= freeBytes;
    if (fits) {
      adjust(user, byteCount);
    }
    return fits;
  }

  /** Lets a response that has started grow into memory that new requests must leave free. */
  boolean tryExtendRetained(String user, long byteCount) {
    return byteCount == 0 || tryReserveShare(user, byteCount, 0, 0, RETAINED_MULTIPLE_OF_FREE);
  }

  /**
   * Waits until the reservation fits or the timeout ends, and returns whether it was made. A caller
   * may already hold the bytes, so none waits once others wait for a quarter of the budget.
   *
   * @param heldBytes what the calling request has reserved so far
   */
  synchronized boolean reserve(
      String user, long byteCount, long heldBytes, boolean bulk, Duration timeout) {
    if (waitingBytes >= reservableBytes / 4) {
      return tryReserve(user, byteCount, heldBytes, bulk);
    }
    long endNanos = System.nanoTime() + timeout.toNanos();
    while (!tryReserve(user, byteCount, heldBytes, bulk)) {
      long remainingNanos = endNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        return false;
      }
      waitingBytes += byteCount;
      try {
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return false;
      } finally {
        waitingBytes -= byteCount;
      }
    }
    return true;
  }

  /** Changes a user's reservation without checking the limits. */
  synchronized void adjust(String user, long deltaBytes) {
    if (deltaBytes == 0) {
      return;
    }
    reservedBytes += deltaBytes;
    adjustUserBytes(reservedBytesByUser, user, deltaBytes);
  }

  /**
   * Accounts for a response if it fits. One of a large round leaves room for other users, and a
   * sixteenth of the reservable bytes for small rounds.
   */
  synchronized boolean tryReserveResponse(String user, long byteCount, boolean isLargeRound) {
    long freeBytes = getFreeBytesWithHeadroom() - byteCount;
    if (isLargeRound) {
      long userBytes =
          reservedBytesByUser.getOrDefault(user, 0L) + responseBytesByUser.getOrDefault(user, 0L);
      freeBytes -= (reservableBytes + userBytes) / 16;
    }
    if (freeBytes >= 0) {
      adjustResponseBytes(user, byteCount);
    }
    return freeBytes >= 0;
  }

  synchronized void adjustResponseBytes(String user, long deltaBytes) {
    if (deltaBytes != 0) {
      adjustUserBytes(responseBytesByUser, user, deltaBytes);
    }
  }

  private synchronized long getFreeBytesWithHeadroom() {
    // The cap keeps one large waiting reservation from excluding all other requests.
    return pool.getFreeBytes() - Math.min(waitingBytes, reservableBytes / 4);
  }

  private synchronized void adjustUserBytes(
      Map<String, Long> bytesByUser, String user, long deltaBytes) {
    pool.addUsedBytes(deltaBytes);
    bytesByUser.merge(user, deltaBytes, (old, delta) -> old + delta == 0 ? null : old + delta);
    if (deltaBytes < 0) {
      notifyAll();
    }
  }
}

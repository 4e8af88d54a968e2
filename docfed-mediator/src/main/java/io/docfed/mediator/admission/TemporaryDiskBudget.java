package io.docfed.mediator.admission;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.MemoryReservation;

/**
 * Space for temporary files, which users share by the rules of {@link MemoryBudget}. Thread-safe.
 */
public final class TemporaryDiskBudget {
  private static final long STEP_BYTES = 1 << 20;

  private final long totalBytes;
  private final MemoryBudget budget;

  public TemporaryDiskBudget(long totalBytes) {
    this.totalBytes = totalBytes;
    budget = new MemoryBudget(totalBytes);
  }

  /** The reservation throws OVERLOADED for a size that does not fit. The caller must close it. */
  public MemoryReservation createReservation(String user) {
    return new MemoryReservation(byteCount -> changeBytes(user, byteCount), STEP_BYTES);
  }

  private void changeBytes(String user, long byteCount) {
    if (byteCount < 0) {
      budget.adjust(user, byteCount);
    } else if (!budget.tryReserve(user, byteCount, false)) {
      throw new DocfedException(
          ErrorCode.OVERLOADED,
          "user %s cannot reserve more of the mediator's %d bytes of temporary disk space; retry later"
              .formatted(user, totalBytes));
    }
  }
}

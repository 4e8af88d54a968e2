package io.docfed.mediator.amendment;

import io.docfed.mediator.admission.CancellableWait;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/** Limits how many large amendments a mediator has in one stage, each of which takes a core. */
final class LargeWritePermits {
  private static final int PERMIT_COUNT = 2;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final Semaphore permits = new Semaphore(PERMIT_COUNT, true);

  /** Waits for a permit, or throws OVERLOADED. */
  void acquire() {
    acquire(Deadline.createUnlimited());
  }

  /** Like {@link #acquire()}, but throws TIMEOUT if the deadline ends first. */
  void acquire(Deadline deadline) {
    if (!CancellableWait.tryAcquire(permits::tryAcquire, TIMEOUT.toNanos(), deadline)) {
      throw new DocfedException(
          ErrorCode.OVERLOADED,
          "all %d permits for large amendments stayed in use for %d s"
              .formatted(PERMIT_COUNT, TIMEOUT.toSeconds()));
    }
  }

  void release() {
    permits.release();
  }
}

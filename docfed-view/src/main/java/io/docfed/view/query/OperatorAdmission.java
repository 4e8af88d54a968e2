package io.docfed.view.query;

import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.ResourceGovernor;
import io.docfed.model.Deadline;
import io.docfed.model.expression.WorkMeter;
import io.docfed.model.memory.HeapShare;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Bounds the memory of the searches that run the mediator's operators on a slice. The operators
 * reserve a batch only after they have read it, so the number of searches is limited too.
 * Thread-safe.
 *
 * <p>A search starts in the light lane. If it runs long while others wait, it moves to the heavy
 * lane. If that is full, it discards its work, so that it holds no batch while it waits.
 */
final class OperatorAdmission {
  /** A window of ids, a batch of documents, and the buffers that grow while that is read. */
  private static final long BYTES_PER_SEARCH = 32 << 20;

  /** Each lane has an eighth of the heap. */
  static final OperatorAdmission PROCESS =
      new OperatorAdmission(
          Math.clamp(HeapShare.VIEW_OPERATORS.getMaxBytes() / BYTES_PER_SEARCH, 1, 1024),
          Duration.ofMillis(100));

  /** Only reserves memory. */
  static final OperatorAdmission UNLIMITED =
      new OperatorAdmission(Integer.MAX_VALUE, Duration.ZERO);

  private final Semaphore lightLane;
  private final Semaphore heavyLane;
  private final long maxLightNanos;

  OperatorAdmission(int searchesPerLane, Duration maxLightDuration) {
    lightLane = new Semaphore(searchesPerLane, true);
    heavyLane = new Semaphore(searchesPerLane, true);
    maxLightNanos = maxLightDuration.toNanos();
  }

  /**
   * Runs a search on the calling thread, and reserves its memory from the current {@link
   * WorkMeter}.
   *
   * @param search has no side effects, because it may be started twice
   */
  <T> T runSearch(QueryContext context, Function<QueryContext, T> search) {
    try {
      return runInLane(lightLane, context, search);
    } catch (PreemptedException _) {
      return runInLane(heavyLane, context, search);
    }
  }

  private <T> T runInLane(Semaphore lane, QueryContext context, Function<QueryContext, T> search) {
    Deadline deadline = context.getDeadline();
    if (!Uninterruptibles.tryAcquireUninterruptibly(
        lane, deadline.getRemainingNanos(), TimeUnit.NANOSECONDS)) {
      throw deadline.toException();
    }
    try (Permit permit = new Permit(lane, WorkMeter.getCurrent(deadline))) {
      deadline.check();
      QueryContext admitted = new QueryContext(context.queryId(), deadline, permit);
      T result = search.apply(admitted);
      context.recordProcessedIds(Ints.saturatedCast(admitted.getProcessedIdCount()));
      return result;
    }
  }

  /** One search's permit of a lane, and its reserved memory. For one thread. */
  private final class Permit implements ResourceGovernor, AutoCloseable {
    private final long startNanos = System.nanoTime();
    private final WorkMeter meter;
    private Semaphore lane;
    private long reservedBytes;

    Permit(Semaphore lane, WorkMeter meter) {
      this.lane = lane;
      this.meter = meter;
    }

    @Override
    public boolean admitWork(QueryContext context) {
      if (lane.equals(lightLane)
          && lightLane.hasQueuedThreads()
          && System.nanoTime() - startNanos >= maxLightNanos) {
        if (heavyLane.hasQueuedThreads() || !heavyLane.tryAcquire()) {
          throw new PreemptedException();
        }
        lane = heavyLane;
        lightLane.release();
      }
      return lane.equals(heavyLane);
    }

    @Override
    public void reserveMemory(long byteCount) {
      meter.changeMemory(byteCount);
      reservedBytes += byteCount;
    }

    @Override
    public void releaseMemory(long byteCount) {
      meter.changeMemory(-byteCount);
      reservedBytes -= byteCount;
    }

    @Override
    public void close() {
      releaseMemory(reservedBytes);
      lane.release();
    }
  }

  private static final class PreemptedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    PreemptedException() {
      super("the search must wait for the heavy lane", null, false, false);
    }
  }
}

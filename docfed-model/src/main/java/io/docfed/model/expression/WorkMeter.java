package io.docfed.model.expression;

import io.docfed.model.Deadline;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides the computation of one request into slices, and reports the memory that it holds.
 *
 * <p>Virtual threads are not preempted, so the meter checks the deadline and yields the carrier
 * thread after each slice. A unit of work is about a nanosecond, or one character of text. For one
 * thread at a time.
 */
public final class WorkMeter {
  private static final long SLICE_WORK = 1 << 20;
  private static final ScopedValue<WorkMeter> CURRENT = ScopedValue.newInstance();

  private final @Nullable Deadline deadline;
  private final Runnable sliceListener;
  private final LongConsumer memoryListener;
  private long sliceWork;
  private long filterBytes;

  /**
   * Creates a meter.
   *
   * @param sliceListener runs after each slice, and may block or throw
   * @param memoryListener receives each change in bytes, and may block or throw for an increase
   */
  public WorkMeter(
      @Nullable Deadline deadline, Runnable sliceListener, LongConsumer memoryListener) {
    this.deadline = deadline;
    this.sliceListener = sliceListener;
    this.memoryListener = memoryListener;
  }

  /** Returns the meter of the enclosing {@link #runMetered}, or else one for the deadline alone. */
  public static WorkMeter getCurrent(@Nullable Deadline deadline) {
    return CURRENT.isBound() ? CURRENT.get() : new WorkMeter(deadline, () -> {}, _ -> {});
  }

  /** Returns whether {@link #runMetered} encloses the caller. */
  public static boolean hasCurrent() {
    return CURRENT.isBound();
  }

  /** Runs the task so that every {@link EvaluationContext} that it creates uses this meter. */
  public <T> T runMetered(Supplier<T> task) {
    return ScopedValue.where(CURRENT, this).call(task::get);
  }

  public Deadline getDeadline() {
    return deadline != null ? deadline : Deadline.createUnlimited();
  }

  /** Counts work. Throws TIMEOUT if that ends a slice after the deadline. */
  public void addWork(long work) {
    sliceWork += work;
    if (sliceWork >= SLICE_WORK) {
      finishSlice();
    }
  }

  /** Returns the work since the last slice ended. */
  public long getSliceWork() {
    return sliceWork;
  }

  /** Reports bytes that the request begins or, if negative, ceases to hold. */
  public void changeMemory(long byteCount) {
    if (byteCount != 0) {
      memoryListener.accept(byteCount);
    }
  }

  /**
   * Reports the size of a filter's values. Only the largest counts, until the request ends, because
   * a request translates the same filter for several steps.
   */
  public void raiseFilterBytes(long byteCount) {
    if (byteCount > filterBytes) {
      changeMemory(byteCount - filterBytes);
      filterBytes = byteCount;
    }
  }

  @SuppressWarnings("ThreadPriorityCheck") // On a virtual thread this is a scheduling point.
  private void finishSlice() {
    sliceWork = 0;
    if (deadline != null) {
      deadline.check();
    }
    sliceListener.run();
    Thread.yield();
  }
}

package io.docfed.source.node.read;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Chooses the thread for each subquery, so that light ones need no thread switch and heavy ones
 * never queue them.
 *
 * <p>A subquery runs on the event loop if recent ones of its shape were quick, the store is in this
 * process, and the loop is less than half busy with such work. One that overruns there is abandoned
 * and runs again on a worker. Elapsed time is what is measured, so page faults on cold data also
 * move a shape to the workers, and back once it is warm. The bulk lane and the slowest shapes share
 * workers of their own, which leave a quarter of the cores to the others.
 */
final class SubqueryScheduler implements AutoCloseable {
  private static final long MAX_INLINE_COST_NANOS = 500_000;
  private static final Duration INLINE_TIMEOUT = Duration.ofMillis(2);
  private static final long MAX_INLINE_CREDIT_NANOS = 1_500_000;
  private static final long MIN_BULK_COST_NANOS = 50_000_000;
  private static final long MIN_MEDIUM_COST_NANOS = 5_000_000;
  private static final int MAX_ACTIVE_COUNT_FOR_MEDIUM =
      2 * Runtime.getRuntime().availableProcessors();
  private static final long MAX_SAMPLE_NANOS = 2 * MIN_BULK_COST_NANOS;
  private static final int SHAPE_BITS = 12;
  private static final int INTERACTIVE_THREAD_COUNT = 24;
  private static final int MAX_QUEUE_SIZE = 4096;

  /** The work of one subquery. */
  interface Task {
    /** Computes and sends the result, or throws TIMEOUT once {@code deadline} has ended. */
    void run(Deadline deadline);

    void fail(Throwable failure);
  }

  /**
   * The time that one event loop may still spend on subqueries. It accrues at half of the elapsed
   * time.
   */
  private static final class InlineCredit {
    long remainingNanos = MAX_INLINE_CREDIT_NANOS;
    long updateNanos = System.nanoTime();

    boolean isPositive(long nowNanos) {
      remainingNanos =
          Math.min(MAX_INLINE_CREDIT_NANOS, remainingNanos + (nowNanos - updateNanos) / 2);
      updateNanos = nowNanos;
      return remainingNanos > 0;
    }
  }

  private static final ThreadLocal<InlineCredit> INLINE_CREDIT =
      ThreadLocal.withInitial(InlineCredit::new);

  private final boolean isStoreInProcess;

  /** Moving averages by shape. Races and collisions only cost accuracy. */
  private final int[] costNanos = new int[1 << SHAPE_BITS];

  private final LongAdder inlineCount = new LongAdder();
  private final ThreadPoolExecutor interactiveWorkers =
      createPool("subquery-", INTERACTIVE_THREAD_COUNT);
  private final ThreadPoolExecutor bulkWorkers;
  private volatile long meanBulkNanos;

  SubqueryScheduler(boolean isStoreInProcess) {
    this.isStoreInProcess = isStoreInProcess;
    // An external database's cores are its owner's, so its heavy subqueries get fewer.
    int quarterCount = isStoreInProcess ? 3 : 1;
    bulkWorkers =
        createPool(
            "bulk-subquery-",
            Math.max(2, Runtime.getRuntime().availableProcessors() * quarterCount / 4));
  }

  private static ThreadPoolExecutor createPool(String namePrefix, int threadCount) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(MAX_QUEUE_SIZE),
            Thread.ofPlatform().daemon().name(namePrefix, 0).factory());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  long getInlineCount() {
    return inlineCount.sum();
  }

  /** Runs the task now or later, and passes any failure to it. */
  void schedule(Subquery<?> subquery, boolean bulk, Deadline deadline, Task task) {
    int shape = (hashShape(subquery) * 0x9E3779B9) >>> (Integer.SIZE - SHAPE_BITS);
    if (!bulk
        && isStoreInProcess
        && costNanos[shape] < MAX_INLINE_COST_NANOS
        && tryRunInline(shape, task)) {
      return;
    }
    boolean isHeavy = bulk || isCostly(subquery, costNanos[shape]);
    long delayNanos = bulkWorkers.getQueue().size() * meanBulkNanos / bulkWorkers.getCorePoolSize();
    if (isHeavy && delayNanos > deadline.getRemainingNanos() / 3) {
      task.fail(
          new DocfedException(
              ErrorCode.OVERLOADED,
              "the source is overloaded: a heavy subquery would wait for %d ms; retry later"
                  .formatted(TimeUnit.NANOSECONDS.toMillis(delayNanos))));
      return;
    }
    try {
      (isHeavy ? bulkWorkers : interactiveWorkers)
          .execute(() -> runOnWorker(shape, isHeavy, deadline, task));
    } catch (RejectedExecutionException e) {
      task.fail(
          new DocfedException(
              ErrorCode.OVERLOADED,
              "the source's queue of " + MAX_QUEUE_SIZE + " subqueries is full"));
    }
  }

  /**
   * Medium searches on all workers would starve the fetches and the event loop, and the node would
   * seem unreachable. A slow fetch mostly waits for the disk, so it needs the many workers.
   */
  private boolean isCostly(Subquery<?> subquery, long shapeNanos) {
    return shapeNanos >= MIN_BULK_COST_NANOS
        || (shapeNanos >= MIN_MEDIUM_COST_NANOS
            && isStoreInProcess
            && !(subquery instanceof Subquery.Fetch)
            && interactiveWorkers.getActiveCount() >= MAX_ACTIVE_COUNT_FOR_MEDIUM);
  }

  private boolean tryRunInline(int shape, Task task) {
    InlineCredit credit = INLINE_CREDIT.get();
    long startNanos = System.nanoTime();
    if (!credit.isPositive(startNanos)) {
      return false;
    }
    try {
      task.run(Deadline.after(INLINE_TIMEOUT));
      inlineCount.increment();
    } catch (RuntimeException | Error failure) {
      if (failure instanceof DocfedException expected && expected.getCode() == ErrorCode.TIMEOUT) {
        return false;
      }
      task.fail(failure);
    } finally {
      credit.remainingNanos -= Math.min(recordCost(shape, startNanos), 4 * MAX_INLINE_CREDIT_NANOS);
    }
    return true;
  }

  private void runOnWorker(int shape, boolean isHeavy, Deadline deadline, Task task) {
    long startNanos = System.nanoTime();
    try {
      deadline.check();
      try {
        task.run(deadline);
      } finally {
        if (isHeavy) {
          long mean = meanBulkNanos;
          meanBulkNanos = mean + (System.nanoTime() - startNanos - mean) / 8;
        }
      }
      recordCost(shape, startNanos);
    } catch (RuntimeException | Error failure) {
      task.fail(failure);
    }
  }

  @CanIgnoreReturnValue
  private long recordCost(int shape, long startNanos) {
    long sampleNanos = Math.min(System.nanoTime() - startNanos, MAX_SAMPLE_NANOS);
    costNanos[shape] += (int) ((sampleNanos - costNanos[shape]) / 8);
    return sampleNanos;
  }

  /** Hashes what mostly decides the cost: the fields involved and the magnitudes of the sizes. */
  private static int hashShape(Subquery<?> subquery) {
    return switch (subquery) {
      case Subquery.Find find ->
          ((hashShape(find.selection()) * 31 + getMagnitude(find.limit())) * 31
                      + find.outputs().size())
                  * 31
              + Objects.hashCode(find.order().field());
      case Subquery.Fetch fetch ->
          ((getMagnitude(fetch.ids().size()) * 31 + fetch.projections().size()) * 31
                      + getMagnitude(fetch.maxBytes()))
                  * 2
              + (fetch.afterKey() == null ? 0 : 1);
      case Subquery.Aggregate aggregate -> hashShape(aggregate.selection()) * 43 + 5;
      case Subquery.Count(Selection selection) -> hashShape(selection) * 37 + 1;
      case Subquery.Bounds(Selection selection) -> hashShape(selection) * 41 + 2;
      case Subquery.Statistics _ -> 3;
      case Subquery.FetchChunk _ -> 4;
      case Subquery.FindAny any ->
          any.listFinds().stream().mapToInt(find -> hashShape(find.selection())).sum() * 43
              + getMagnitude(any.limit());
    };
  }

  private static int hashShape(Selection selection) {
    IdList ids = selection.ids();
    int hash = ids == null ? 64 : getMagnitude(ids.size());
    for (Atom atom : selection.atoms()) {
      for (FieldFilter filter : atom.filters()) {
        hash = (hash * 31 + filter.field().hashCode()) * 3 + filter.getOperator().ordinal();
      }
    }
    return hash;
  }

  private static int getMagnitude(int size) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(size);
  }

  @Override
  public void close() {
    interactiveWorkers.shutdown();
    bulkWorkers.shutdown();
  }
}

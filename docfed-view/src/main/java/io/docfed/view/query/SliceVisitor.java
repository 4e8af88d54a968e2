package io.docfed.view.query;

import io.docfed.mediator.admission.AdmissionController;
import io.docfed.mediator.admission.AdmissionLimits;
import io.docfed.mediator.admission.Ticket;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.expression.WorkMeter;
import io.docfed.model.id.IdRange;
import io.docfed.model.memory.HeapShare;
import io.docfed.model.memory.MemoryPool;
import io.docfed.view.PinnedSlice;
import io.docfed.view.SliceUnavailableException;
import io.docfed.view.ViewRead;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Runs one call's work on each slice, and collects the ranges of the slices that fail. A call that
 * runs long shares its remaining slices with the cores that are idle.
 */
final class SliceVisitor {
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
  private static final int PARTS_PER_CORE = 3;
  private static final int MIN_SCANNED_PART_SIZE = 1 << 15;
  private static final long SERIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  /** Platform threads, so that the operating system lets light calls preempt them. */
  private static final ExecutorService HELPERS =
      new ThreadPoolExecutor(
          0,
          Math.max(1, CORE_COUNT - 1),
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          Thread.ofPlatform().daemon().name("view-helper-", 0).factory());

  /** The memory for evaluation on the threads that no mediator's query meters. */
  private static final AdmissionController MEMORY =
      new AdmissionController(
          new AdmissionLimits(1, 1, 1, HeapShare.VIEW_EVALUATION.getMaxBytes()),
          () -> false,
          MemoryPool.PROCESS);

  private static final ScopedValue<OperatorAdmission> ADMISSION = ScopedValue.newInstance();

  private final Thread caller = Thread.currentThread();
  private final long startNanos = System.nanoTime();
  private final QueryContext context;
  private final Runnable checkpoint;
  private final boolean descending;
  private final Queue<PinnedSlice> remainingSlices;
  private final List<CompletableFuture<Void>> helpers = new ArrayList<>(0);
  private final List<IdRange> failedRanges = new ArrayList<>(0);
  private boolean isSplit;

  /** Work on one slice at a time, from several threads. */
  interface SliceTask {
    /** Has no effect unless it completes. */
    void visit(PinnedSlice slice);

    /** Returns whether the slices after those that were started cannot change the result. */
    default boolean isDone() {
      return false;
    }
  }

  /**
   * Creates a visitor for the calling thread.
   *
   * @param slices in ascending order
   * @param descending whether the last slice is started first
   * @param checkpoint runs on the calling thread between parts of the work, and may block or throw
   */
  SliceVisitor(
      List<PinnedSlice> slices, boolean descending, QueryContext context, Runnable checkpoint) {
    remainingSlices = new ConcurrentLinkedQueue<>(descending ? slices.reversed() : slices);
    this.descending = descending;
    this.context = context;
    this.checkpoint = checkpoint;
  }

  /**
   * Returns the admission for the calling thread. A query's own thread has the mediator's lanes,
   * and could deadlock if it waited for one of them while it held a permit of other lanes.
   */
  static OperatorAdmission getAdmission() {
    return ADMISSION.orElse(OperatorAdmission.UNLIMITED);
  }

  QueryContext getContext() {
    return context;
  }

  void visitAll(SliceTask work) {
    try {
      visitRemaining(work);
    } finally {
      // No helper may read a slice after the caller has closed it.
      remainingSlices.clear();
      helpers.forEach(helper -> helper.exceptionally(_ -> null).join());
    }
    helpers.forEach(context.getDeadline()::await);
  }

  /** For work that reads all slices: divides them evenly, and uses every idle core at once. */
  void visitAllInParallel(SliceTask work) {
    long documentCount =
        remainingSlices.stream()
            .mapToLong(slice -> (long) slice.getStatistics().getDocumentCount())
            .sum();
    long documentsPerPart =
        Math.max(MIN_SCANNED_PART_SIZE, documentCount / PARTS_PER_CORE / CORE_COUNT);
    if (documentCount >= 2L * MIN_SCANNED_PART_SIZE) {
      splitSlices(slice -> SlicePart.split(slice, documentsPerPart));
      startHelpers(CORE_COUNT - 1, work);
    }
    visitAll(work);
  }

  private void visitRemaining(SliceTask work) {
    while (!work.isDone()) {
      beginPart(work);
      PinnedSlice slice = remainingSlices.poll();
      if (slice == null) {
        return;
      }
      visit(slice, work);
    }
  }

  /** Divides the slices that have not started into parts. No helper may have started. */
  void splitSlices() {
    splitSlices(SlicePart::split);
  }

  private void splitSlices(Function<PinnedSlice, List<PinnedSlice>> splitter) {
    if (!isSplit) {
      isSplit = true;
      List<PinnedSlice> slices = List.copyOf(remainingSlices);
      remainingSlices.clear();
      for (PinnedSlice slice : slices) {
        List<PinnedSlice> parts = splitter.apply(slice);
        remainingSlices.addAll(descending ? parts.reversed() : parts);
      }
    }
  }

  /** Runs before each slice. Work that takes long in one slice also calls it between its parts. */
  void beginPart(SliceTask work) {
    context.getDeadline().check();
    if (!Thread.currentThread().equals(caller)) {
      return;
    }
    checkpoint.run();
    if (System.nanoTime() - startNanos > SERIAL_NANOS) {
      splitSlices();
      // Doubling bounds the work that a full page makes useless.
      startHelpers(2 * helpers.size() + 3, work);
    }
  }

  private void startHelpers(int maxCount, SliceTask work) {
    int helperCount = Math.min(maxCount, remainingSlices.size());
    try {
      while (helpers.size() < helperCount) {
        helpers.add(CompletableFuture.runAsync(() -> visitRemaining(work), HELPERS));
      }
    } catch (RejectedExecutionException _) {
      // No core is idle. The next part tries again.
    }
  }

  /**
   * An expression's error makes the slice uncovered too: it may come from a document that the
   * sources would never evaluate, and they raise it again otherwise. So does a value that a partial
   * subquery has left unknown.
   */
  private void visit(PinnedSlice slice, SliceTask work) {
    try {
      visitMetered(slice, work);
    } catch (SliceUnavailableException _) {
      addFailure(slice);
    } catch (DocfedException e) {
      if (e.getCode() != ErrorCode.INVALID_QUERY && e.getCode() != ErrorCode.SOURCE_UNREACHABLE) {
        throw e;
      }
      addFailure(slice);
    }
  }

  private void visitMetered(PinnedSlice slice, SliceTask work) {
    if (WorkMeter.hasCurrent()) {
      work.visit(slice);
      return;
    }
    try (Ticket ticket = MEMORY.createQueryTicket("views")) {
      new WorkMeter(context.getDeadline(), () -> {}, ticket::changeMemory)
          .runMetered(
              () -> {
                ScopedValue.where(ADMISSION, OperatorAdmission.PROCESS)
                    .run(() -> work.visit(slice));
                return slice;
              });
    }
  }

  private synchronized void addFailure(PinnedSlice slice) {
    failedRanges.add(slice.getRange());
  }

  synchronized <R> ViewResponse<R> createResponse(R result, ViewRead read) {
    return failedRanges.isEmpty()
        ? new ViewResponse<>(result, read.uncoveredRanges(), read.uncoveredIds())
        : new ViewResponse<>(
            result,
            Stream.concat(read.uncoveredRanges().stream(), failedRanges.stream()).toList(),
            UncoveredIds.subtractRanges(read.uncoveredIds(), failedRanges));
  }
}

package io.docfed.view.query;

/**
 * Runs one call's work on each slice, and collects the ranges of the slices that fail. A call that
 * runs long shares its remaining slices with the cores that are idle.
 */
final class SliceVisitor {
  private static final long SERIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** Platform threads, so that the operating system lets light calls preempt them. */
  private static final ExecutorService HELPERS =
      new ThreadPoolExecutor(
          0,
          Math.max(1, Runtime.getRuntime().availableProcessors() - 1),
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          Thread.ofPlatform().daemon().name("view-helper-", 0).factory());

  private final QueryContext context;
  private final Runnable checkpoint;
  private final List<IdRange> failedRanges = new ArrayList<>(0);

  /** Work on one slice at a time, from several threads. */
  interface Work {
    /** Has no effect unless it completes. */
    void visit(PinnedSlice slice);

    /** Returns whether the slices after those that were started cannot change the result. */
    default boolean isDone() {
      return false;
    }
  }

  /** The checkpoint runs on the calling thread before each slice, and may block or throw. */
  SliceVisitor(QueryContext context, Runnable checkpoint) {
    this.context = context;
    this.checkpoint = checkpoint;
  }

  QueryContext getContext() {
    return context;
  }

  /** Starts the slices in the order of the list. */
  void visitAll(List<PinnedSlice> slices, Work work) {
    AtomicInteger nextIndex = new AtomicInteger();
    Supplier<@Nullable PinnedSlice> supplier =
        () -> {
          int index = work.isDone() ? slices.size() : nextIndex.getAndIncrement();
          return index < slices.size() ? slices.get(index) : null;
        };
    long startNanos = System.nanoTime();
    List<CompletableFuture<Void>> helpers = new ArrayList<>(0);
    try {
      for (PinnedSlice slice = supplier.get(); slice != null; slice = supplier.get()) {
        checkpoint.run();
        if (System.nanoTime() - startNanos > SERIAL_NANOS) {
          // Doubling bounds the work that a full page makes useless.
          int helperCount = Math.min(2 * helpers.size() + 3, slices.size() - nextIndex.get());
          startHelpers(helperCount - helpers.size(), supplier, work, helpers);
        }
        visit(slice, work);
      }
    } finally {
      // No helper may read a slice after the caller has closed it.
      nextIndex.set(slices.size());
      helpers.forEach(helper -> helper.exceptionally(_ -> null).join());
    }
    helpers.forEach(context.deadline()::await);
  }

  private void startHelpers(
      int count,
      Supplier<@Nullable PinnedSlice> supplier,
      Work work,
      List<CompletableFuture<Void>> helpers) {
    Runnable helper =
        () -> {
          for (PinnedSlice slice = supplier.get(); slice != null; slice = supplier.get()) {
            visit(slice, work);
          }
        };
    try {
      for (int i = 0; i < count; i++) {
        helpers.add(CompletableFuture.runAsync(helper, HELPERS));
      }
    } catch (RejectedExecutionException _) {
      // No core is idle. The next slice tries again.
    }
  }

  /**
   * An expression's error makes the slice uncovered too: it may come from a document that the
   * sources would never evaluate, and they raise it again otherwise.
   */
  private void visit(PinnedSlice slice, Work work) {
    context.deadline().check();
    try {
      work.visit(slice);
    } catch (SliceUnavailableException _) {
      addFailure(slice);
    } catch (DocfedException e) {
      if (e.code() != ErrorCode.INVALID_QUERY) {
        throw e;
      }
      addFailure(slice);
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
            Uncovered.subtractRanges(read.uncoveredIds(), failedRanges));
  }
}

package io.docfed.source.node.read;

import io.docfed.source.node.storage.ShardData;
import io.docfed.source.node.storage.ShardStorage;
import io.docfed.source.store.BatchingStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the quick subqueries of a {@link BatchingStore} in batches, each on one thread. Waking a
 * thread and the database, and running a long path with cold caches, costs several times as much as
 * such a subquery. journal/postgresql-store.md has the measurements. Thread-safe.
 */
final class SubqueryBatcher implements AutoCloseable {
  /**
   * Between these subqueries a second, the interval between batches grows from 0 to its maximum.
   */
  private static final double MIN_PACED_RATE = 100;

  private static final double FULLY_PACED_RATE = 400;
  private static final long MAX_INTERVAL_NANOS = 10_000_000;
  private static final long RATE_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A request that arrives this long after the last batch began starts another thread. */
  private static final long MAX_BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final int MAX_THREAD_COUNT = 4;
  private static final int MAX_QUEUE_SIZE = 1024;

  /** One subquery. Exactly one of its last three methods is called. */
  interface Request {
    /** See {@link BatchingStore.Batch#tryAdd}. */
    @Nullable Supplier<? extends Optional<?>> tryAddTo(ShardData data, BatchingStore.Batch batch);

    void respond(Object result, long serviceNanos);

    void runUnbatched();

    void fail(Throwable failure);
  }

  private record BatchEntry(Request request, Supplier<? extends Optional<?>> result) {}

  private final ShardStorage storage;
  private final Queue<Request> queue = new ArrayDeque<>();
  private final ExecutorService threads =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().daemon().name("subquery-batch-", 0).factory());
  private int threadCount;
  private long batchStartNanos = System.nanoTime();
  private long windowStartNanos = batchStartNanos;
  private int windowRequestCount;
  private volatile long intervalNanos;

  SubqueryBatcher(ShardStorage storage) {
    this.storage = storage;
  }

  /** Returns false if the store does not batch, or too many requests wait. */
  synchronized boolean trySubmit(Request request) {
    ShardData data = storage.peekData();
    if (data == null
        || !(data.store instanceof BatchingStore)
        || queue.size() >= MAX_QUEUE_SIZE
        || threads.isShutdown()) {
      return false;
    }
    queue.add(request);
    long nowNanos = System.nanoTime();
    updateInterval(nowNanos);
    if (threadCount == 0 || nowNanos - batchStartNanos > MAX_BATCH_NANOS) {
      startThread();
    }
    return true;
  }

  private synchronized void updateInterval(long nowNanos) {
    windowRequestCount++;
    if (nowNanos - windowStartNanos >= RATE_WINDOW_NANOS) {
      double rate = 1e9 * windowRequestCount / (nowNanos - windowStartNanos);
      intervalNanos =
          (long)
              (MAX_INTERVAL_NANOS
                  * Math.clamp(
                      (rate - MIN_PACED_RATE) / (FULLY_PACED_RATE - MIN_PACED_RATE), 0, 1));
      windowStartNanos = nowNanos;
      windowRequestCount = 0;
    }
  }

  private synchronized void startThread() {
    if (threadCount < MAX_THREAD_COUNT && !queue.isEmpty() && !threads.isShutdown()) {
      threadCount++;
      batchStartNanos = System.nanoTime();
      threads.execute(this::runBatches);
    }
  }

  private void runBatches() {
    do {
      long startNanos = System.nanoTime();
      if (!runBatch()) {
        LockSupport.parkNanos(startNanos + intervalNanos - System.nanoTime());
      }
    } while (shouldContinue());
  }

  private synchronized boolean shouldContinue() {
    if (queue.isEmpty()) {
      threadCount--;
      return false;
    }
    batchStartNanos = System.nanoTime();
    return true;
  }

  private synchronized @Nullable Request takeRequest() {
    return queue.poll();
  }

  /** Returns whether the batch was full. */
  private boolean runBatch() {
    long startNanos = System.nanoTime();
    List<BatchEntry> added = new ArrayList<>();
    boolean isFull;
    try {
      isFull = storage.call(data -> fillAndExecute(data, added));
    } catch (RuntimeException | Error failure) {
      added.forEach(entry -> entry.request().fail(failure));
      for (Request request; added.isEmpty() && (request = takeRequest()) != null; ) {
        request.runUnbatched();
      }
      return false;
    }
    long shareNanos = (System.nanoTime() - startNanos) / Math.max(1, added.size());
    for (BatchEntry entry : added) {
      try {
        entry
            .result()
            .get()
            .ifPresentOrElse(
                result -> entry.request().respond(result, shareNanos),
                entry.request()::runUnbatched);
      } catch (RuntimeException | Error failure) {
        entry.request().fail(failure);
      }
    }
    return isFull;
  }

  private boolean fillAndExecute(ShardData data, List<BatchEntry> added) {
    BatchingStore.Batch batch = ((BatchingStore) data.store).beginBatch();
    for (Request request; !batch.isFull() && (request = takeRequest()) != null; ) {
      try {
        Supplier<? extends Optional<?>> result = request.tryAddTo(data, batch);
        if (result == null) {
          request.runUnbatched();
        } else {
          added.add(new BatchEntry(request, result));
        }
      } catch (RuntimeException | Error failure) {
        request.fail(failure);
      }
    }
    if (batch.isFull()) {
      startThread();
    }
    batch.execute();
    return batch.isFull();
  }

  @Override
  public synchronized void close() {
    threads.shutdown();
  }
}

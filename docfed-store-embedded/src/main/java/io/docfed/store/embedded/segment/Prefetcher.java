package io.docfed.store.embedded.segment;

/**
 * Makes the disk reads of scattered rows overlap. While batches of rows take as long as a disk
 * read, it asks the kernel for all pages of a batch before the first is used. That costs a system
 * call for each, so it stops when batches are fast again. Shared by a store's reads.
 */
public final class Prefetcher {
  /** Below one read from an SSD, and far above a cache miss. */
  private static final long PAGE_FAULT_NANOS = 60_000;

  private static final long NANOS_PER_CACHED_DOCUMENT = 1000;

  /** One slow batch, which a preempted thread also causes, turns requests on for this many more. */
  private static final int REQUESTING_BATCHES_PER_FAULT = 16;

  /** A lost update only changes how long requests stay on. */
  private volatile int remainingBatchCount;

  /** Keeps the compiler from removing the loads of {@link RowSection#touchRows}. */
  @SuppressWarnings("UnusedVariable")
  private long touchedSum;

  /** Returns whether the next batch should begin with {@link RowSection#requestRows}. */
  public boolean isRequesting() {
    return remainingBatchCount > 0;
  }

  /** Records that the rows of documentCount documents were first read after startNanos. */
  public void endBatch(long startNanos, int documentCount) {
    int remaining = remainingBatchCount;
    if (System.nanoTime() - startNanos
        > PAGE_FAULT_NANOS + documentCount * NANOS_PER_CACHED_DOCUMENT) {
      remainingBatchCount = REQUESTING_BATCHES_PER_FAULT;
    } else if (remaining > 0) {
      remainingBatchCount = remaining - 1;
    }
  }

  /** Uses a sum of touched words, without writing to shared memory in practice. */
  public void consume(long sum) {
    if (sum == Long.MIN_VALUE + 1) {
      touchedSum = sum;
    }
  }
}

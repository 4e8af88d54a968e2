package io.docfed.view.build;

import io.docfed.commitlog.CommitLog;
import java.time.Duration;

/**
 * The limits of a process's views.
 *
 * @param minSliceSize and {@code maxSliceSize} bound the documents that a slice is planned for.
 *     Each slice adds a fixed cost to a search, and is built by one thread
 * @param threadCount the most slices that are built at a time
 * @param maxReadTime a slice ends where its reading has got to after this time, so that its
 *     snapshot does not expire at slow sources
 * @param maxRowCount the most rows of one document that an amendment may put on the heap. It is
 *     proportional to the heap, and the limits in bytes derive from it
 * @param maxByteCount no further slice is built once the views have this size
 */
public record BuildSettings(
    int minSliceSize,
    int maxSliceSize,
    int threadCount,
    Duration maxReadTime,
    int maxRowCount,
    long maxByteCount) {
  public static final long HEAP_BYTES_PER_THREAD = 512L << 20;

  private static final int HEAP_BYTES_PER_ROW = 1024;
  private static final int SLICES_PER_SHARD = 8;
  private static final int MAX_BATCH_SIZE = 1 << 14;

  private static final int DOCUMENT_HEAP_DIVISOR = 8;

  /** A thread holds four batches, each of which may exceed its limit by half. */
  private static final int BATCH_HEAP_DIVISOR = 16;

  /**
   * Fixes the documents in a slice. Small slices only slow searches down, so it is unset, except to
   * give a small data set the slice count of a large one: see journal/scale-model.md.
   */
  private static final String SLICE_SIZE_PROPERTY = "docfed.view.slice_documents";

  public static BuildSettings createDefault() {
    Runtime runtime = Runtime.getRuntime();
    return new BuildSettings(
        Integer.getInteger(SLICE_SIZE_PROPERTY, 1 << 20),
        Integer.getInteger(SLICE_SIZE_PROPERTY, 4 << 20),
        Math.clamp(
            Math.round((double) runtime.maxMemory() / HEAP_BYTES_PER_THREAD),
            1,
            runtime.availableProcessors()),
        CommitLog.SNAPSHOT_RETENTION.dividedBy(3),
        (int) Math.min(Integer.MAX_VALUE, runtime.maxMemory() / HEAP_BYTES_PER_ROW),
        Long.MAX_VALUE);
  }

  /** Returns these settings with slices of about {@code documentCount} documents. */
  public BuildSettings withSliceSize(int documentCount) {
    return new BuildSettings(
        documentCount, documentCount, threadCount, maxReadTime, maxRowCount, maxByteCount);
  }

  public BuildSettings withMaxByteCount(long byteCount) {
    return new BuildSettings(
        minSliceSize, maxSliceSize, threadCount, maxReadTime, maxRowCount, byteCount);
  }

  int chooseSliceSize(double documentCount) {
    return Math.clamp((long) (documentCount / SLICES_PER_SHARD), minSliceSize, maxSliceSize);
  }

  /** Returns the most documents of one commit that a slice fetches one batch at a time. */
  public int getMaxGapCount() {
    return getBatchSize();
  }

  int getBatchSize() {
    return Math.min(MAX_BATCH_SIZE, minSliceSize);
  }

  /** Returns the most bytes of decoded rows that filling or opening gaps may put on the heap. */
  public static long getMaxDocumentBytes(int maxRowCount) {
    return (long) maxRowCount * HEAP_BYTES_PER_ROW / DOCUMENT_HEAP_DIVISOR;
  }

  /** Returns the size of the responses at which a batch of documents ends. */
  long getMaxBatchBytes() {
    return (long) maxRowCount * HEAP_BYTES_PER_ROW / threadCount / BATCH_HEAP_DIVISOR;
  }
}

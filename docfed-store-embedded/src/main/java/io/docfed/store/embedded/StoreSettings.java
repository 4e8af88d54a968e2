package io.docfed.store.embedded;

import io.docfed.model.memory.HeapShare;
import io.docfed.model.memory.MemoryPool;
import io.docfed.source.store.HeapBudget;
import io.docfed.store.embedded.segment.SegmentWriter;

/**
 * The sizes at which a store flushes and splits segments.
 *
 * @param flushDocumentCount the delta is flushed at this many documents. Every search passes over
 *     their signatures
 * @param maxCopiedRowCount a changed collection with more rows is patched instead of copied to the
 *     heap
 * @param maxHeapRowCount the writer flushes by itself at this many changed rows. Each flush
 *     rewrites a growing document, so a commit is applied fastest if all its rows fit
 * @param minDeferredVerificationBytes a smaller segment is always verified before the store opens
 * @param deltaBudget the writer flushes by itself once the change log and the copied rows exceed it
 */
record StoreSettings(
    int flushDocumentCount,
    int maxCopiedRowCount,
    long maxHeapRowCount,
    SegmentWriter.Limits segmentLimits,
    long minDeferredVerificationBytes,
    HeapBudget deltaBudget) {
  private static final int ROWS_PER_FLUSHED_DOCUMENT = 16;
  private static final int CHANGES_PER_FLUSHED_DOCUMENT = 8;

  /** Rows of about 300 bytes then take at most a seventh of the heap. */
  private static final int HEAP_BYTES_PER_DELTA_ROW = 2048;

  private static final HeapBudget SHARED_DELTA_BUDGET =
      new HeapBudget(MemoryPool.PROCESS.createChild(HeapShare.UNFLUSHED_CHANGES));

  /** The delta is flushed in the background at this fraction of its budget. */
  private static final int FLUSH_BYTES_DIVISOR = 2;

  StoreSettings(
      int flushDocumentCount,
      int maxCopiedRowCount,
      long maxHeapRowCount,
      SegmentWriter.Limits segmentLimits,
      long minDeferredVerificationBytes) {
    this(
        flushDocumentCount,
        maxCopiedRowCount,
        maxHeapRowCount,
        segmentLimits,
        minDeferredVerificationBytes,
        SHARED_DELTA_BUDGET);
  }

  /** Segments are as large as the heap allows, since each one adds a fixed cost to a search. */
  static StoreSettings createDefault() {
    long heapBytes = Math.min(SHARED_DELTA_BUDGET.getMaxBytes(), 256L << 20);
    return new StoreSettings(
        512,
        1024,
        Math.max(1 << 16, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_DELTA_ROW),
        new SegmentWriter.Limits(8 << 20, 1L << 30, heapBytes),
        32 << 20);
  }

  int getFlushRowCount() {
    return flushDocumentCount * ROWS_PER_FLUSHED_DOCUMENT;
  }

  /** Bounds the log that an open replays, when few documents change often. */
  int getFlushChangeCount() {
    return flushDocumentCount * CHANGES_PER_FLUSHED_DOCUMENT;
  }

  long getFlushBytes() {
    return deltaBudget.getMaxBytes() / FLUSH_BYTES_DIVISOR;
  }
}

package io.docfed.store.embedded.search;

import io.docfed.model.expression.WorkMeter;
import io.docfed.model.id.IdList;
import io.docfed.source.store.HeaderPrefilter;
import io.docfed.source.store.ReadOptions;
import io.docfed.store.embedded.segment.Prefetcher;
import io.docfed.store.embedded.state.DocumentSource;
import io.docfed.store.embedded.state.RowSet;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What one read may see, and when it stops. For one thread. */
public final class ReadContext {
  /** Reading the clock costs about as much as testing a few rows. */
  private static final int ROWS_PER_DEADLINE_CHECK = 1024;

  private static final int WORK_PER_SCANNED_ROW = 4;

  private final ReadOptions options;
  private final Prefetcher prefetcher;
  private int uncheckedRowCount;
  private @Nullable DocumentSource excludingSource;
  private int[] excludedOrdinals = {};

  public ReadContext(ReadOptions options, Prefetcher prefetcher) {
    this.options = options;
    this.prefetcher = prefetcher;
  }

  Prefetcher getPrefetcher() {
    return prefetcher;
  }

  @Nullable HeaderPrefilter getPrefilter() {
    return options.prefilter();
  }

  /** Throws TIMEOUT soon after the deadline ends. */
  void recordWork(int rowCount) {
    uncheckedRowCount += rowCount;
    if (uncheckedRowCount >= ROWS_PER_DEADLINE_CHECK) {
      uncheckedRowCount = 0;
      options.deadline().check();
    }
  }

  /** Also lets the thread yield to other requests, after about a millisecond of rows. */
  void recordScannedRows(int rowCount) {
    recordWork(rowCount);
    WorkMeter.getCurrent(options.deadline()).addWork((long) WORK_PER_SCANNED_ROW * rowCount);
  }

  /** Waits for a permit. Throws TIMEOUT if the deadline expires first. */
  void acquirePermit(Semaphore permits) {
    try {
      if (permits.tryAcquire(options.deadline().getRemainingNanos(), TimeUnit.NANOSECONDS)) {
        return;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    throw options.deadline().toException();
  }

  boolean isVisible(DocumentSource source, int ordinal) {
    return source.isLive(ordinal)
        && source.getImportPosition(ordinal) <= options.maxImportPosition()
        && (options.excludedIds().isEmpty()
            || !options.excludedIds().contains(source.getId(ordinal)));
  }

  /** Moves the visible ordinals to the front, and returns their count. */
  int filterVisible(DocumentSource source, int[] ordinals, int count) {
    boolean showsAllImports = source.getMaxImportPosition() <= options.maxImportPosition();
    int visibleCount = 0;
    for (int i = 0; i < count; i++) {
      if (source.isLive(ordinals[i])
          && (showsAllImports
              || source.getImportPosition(ordinals[i]) <= options.maxImportPosition())) {
        ordinals[visibleCount++] = ordinals[i];
      }
    }
    return options.excludedIds().isEmpty()
        ? visibleCount
        : removeExcluded(source, ordinals, visibleCount);
  }

  @SuppressWarnings("ReferenceEquality")
  private int removeExcluded(DocumentSource source, int[] ordinals, int count) {
    if (source != excludingSource) {
      IdList ids = options.excludedIds().within(source.getIdRange());
      int[] found = new int[ids.size()];
      excludedOrdinals = Arrays.copyOf(found, source.findOrdinals(ids, 0, ids.size(), found, 0));
      excludingSource = source;
    }
    int retainedCount = 0;
    for (int i = 0; i < count; i++) {
      if (Arrays.binarySearch(excludedOrdinals, ordinals[i]) < 0) {
        ordinals[retainedCount++] = ordinals[i];
      }
    }
    return retainedCount;
  }

  /**
   * Loads at most maxRowCount stored rows of each set in from..to before any is used, so that their
   * cache misses overlap. Null sets are skipped.
   */
  void prefetch(@Nullable RowSet[] sets, int from, int to, int maxRowCount) {
    boolean requesting = prefetcher.isRequesting();
    for (int i = from; requesting && i < to; i++) {
      RowSet rows = sets[i];
      if (rows != null && rows.table() != null) {
        rows.table()
            .getRowSection()
            .requestRows(rows.from(), Math.min(rows.to() - rows.from(), maxRowCount));
      }
    }
    long startNanos = System.nanoTime();
    long sum = 0;
    for (int i = from; i < to; i++) {
      RowSet rows = sets[i];
      if (rows != null && rows.table() != null && rows.from() < rows.to()) {
        sum +=
            rows.table()
                .getRowSection()
                .touchRows(rows.from(), Math.min(rows.to() - rows.from(), maxRowCount));
      }
    }
    prefetcher.consume(sum);
    prefetcher.endBatch(startNanos, to - from);
  }
}

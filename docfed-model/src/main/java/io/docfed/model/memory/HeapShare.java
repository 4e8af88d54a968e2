package io.docfed.model.memory;

/**
 * The largest part of the heap that each consumer may use. The shares add up to more than the heap,
 * because few consumers are busy at once, so the large ones also count in the {@link MemoryPool}.
 */
public enum HeapShare {
  /** All that counts in the pool. The rest is for short-lived objects and the collector. */
  POOL(7, 8),

  /** The default for the bodies, rows and unsent output of a mediator's requests. */
  REQUESTS(11, 16),

  /** Evaluation in materialized views, on threads that no request meters. */
  VIEW_EVALUATION(1, 4),

  /** The saved searches of all users, in the mediator that evaluates them. */
  SAVED_SEARCHES(1, 4),

  /** The compiled forms of large saved searches, which the collector may discard. */
  COMPILED_SEARCHES(1, 8),

  /** The values that compiling or evaluating one saved search computes. */
  SEARCH_EVALUATION(1, 16),

  /** Each of the two lanes of searches that run operators on a slice. */
  VIEW_OPERATORS(1, 8),

  /** Copies of the segments' id arrays, which only speed up lookups. */
  ID_BITMAPS(1, 4),

  /** Changes that embedded stores have not flushed. */
  UNFLUSHED_CHANGES(1, 8),

  /** The records of the newest earlier versions. */
  VERSION_HISTORY(1, 40),

  /** The rows of large commits that a source has yet to apply. */
  PENDING_ROWS(1, 5),

  /** The small commits that wait behind a large one. */
  PENDING_COMMITS(1, 16),

  /** The ids of an import that a source has yet to attach. */
  PENDING_IMPORT_IDS(1, 16),

  STORED_SUMS(1, 16),

  /** The result of one fetch from a database that must be read in one transaction. */
  CHUNKED_FETCH(1, 8);

  private final int numerator;
  private final int denominator;

  HeapShare(int numerator, int denominator) {
    this.numerator = numerator;
    this.denominator = denominator;
  }

  public long getMaxBytes() {
    return Runtime.getRuntime().maxMemory() / denominator * numerator;
  }
}

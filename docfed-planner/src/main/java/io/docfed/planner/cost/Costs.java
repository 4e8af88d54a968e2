package io.docfed.planner.cost;

import io.docfed.model.catalog.Source;

/**
 * Approximate CPU costs in nanoseconds, over the mediator and the sources. Only their ratios
 * matter.
 */
public final class Costs {
  /** One subquery to another process, without its payload. Mostly a wake-up with cold caches. */
  public static final double REMOTE_CALL = 80_000;

  /** Producing or probing one id at a source, with its transfer. */
  public static final double REMOTE_ID = 80;

  /** Fetching and interpreting one row. */
  public static final double ROW = 300;

  /** The selectivity assumed for a predicate without statistics. */
  public static final double DEFAULT_SELECTIVITY = 0.2;

  /** The most documents for which {@link #REMOTE_ID} was measured. */
  private static final double MEASURED_DOCUMENT_COUNT = 30e6;

  private static final double MAX_SIZE_FACTOR = 25;

  /** One subquery that a node passes on to a database server. See journal/postgresql-store.md. */
  private static final double DATABASE_CALL = 600_000;

  private Costs() {}

  /** Returns the cost of one subquery to the source, without its payload. */
  public static double estimateCallCost(Source source) {
    return source.store().isEmbedded() ? REMOTE_CALL : DATABASE_CALL;
  }

  /**
   * Returns {@link #REMOTE_ID} for a federation of this size. In a large one the ids of a subquery
   * lie far apart, so each costs cache and TLB misses, or a page fault. See journal/scaling.md.
   */
  public static double estimateRemoteIdCost(double documentCount) {
    return REMOTE_ID * Math.clamp(documentCount / MEASURED_DOCUMENT_COUNT, 1, MAX_SIZE_FACTOR);
  }
}

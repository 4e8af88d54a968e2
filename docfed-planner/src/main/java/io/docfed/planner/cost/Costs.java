package io.docfed.planner.cost;

/** Defaults for what no source reports. Costs are in nanoseconds of work. */
public final class Costs {
  /** Fetching and interpreting one row. */
  public static final double ROW = 300;

  /** Merging one id in the mediator. */
  public static final double MERGED_ID = 5;

  /** The selectivity assumed for a predicate without statistics. */
  public static final double DEFAULT_SELECTIVITY = 0.2;

  private Costs() {}
}

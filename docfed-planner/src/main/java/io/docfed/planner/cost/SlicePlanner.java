package io.docfed.planner.cost;

import io.docfed.model.subquery.Subquery;
import java.util.List;

/**
 * Plans a top-k search by a header field, as a pure function of the estimates. The search either
 * walks the field's order at the header's sources and filters each slice, or finds all matches and
 * ranks them.
 *
 * @param walker the lookup that lists ids in the field's order
 * @param filters the other operands
 * @param documentCount the number of documents in the id range
 */
public record SlicePlanner(Estimate.Lookup walker, List<Estimate> filters, double documentCount) {
  /** An id in a field's order costs a source this many times an id in identity order. */
  private static final double ORDERED_ID_FACTOR = 3;

  private static final int MAX_FIRST_SLICE_SIZE = 32_768;
  private static final int MAX_GROWTH = 8;

  /**
   * Returns the number of ids to walk next.
   *
   * @param previousSize that of the previous slice, or 0
   */
  public int getSliceSize(int targetCount, int previousSize) {
    double passRate = getPassRate();
    double expectedSize =
        passRate >= 1 && previousSize == 0
            ? targetCount
            : 1.25 * (targetCount + 2 * Math.sqrt(targetCount)) / passRate;
    double maxSize = Math.max(MAX_FIRST_SLICE_SIZE, (double) MAX_GROWTH * previousSize);
    return (int) Math.min(Subquery.MAX_IDS, Math.clamp(expectedSize, 2.0 * previousSize, maxSize));
  }

  /** Returns the work of walking until targetCount ids have passed. */
  public double estimateWalkCost(int targetCount) {
    return estimateSliceCost(
        Math.min(walker.density() * documentCount, targetCount / getPassRate()));
  }

  public double estimateSliceCost(double idCount) {
    Candidates candidates =
        new Candidates(idCount * walker.recheckRate(), documentCount, walker.locatesDocuments());
    return walker.getRoundCost()
        + idCount
            * (ORDERED_ID_FACTOR * walker.shards().costs().resultIdNanos() + walker.recheckCost())
        + SemijoinPlan.create(filters, -1, candidates).cost();
  }

  /** Returns the work of reading the sort values of all matches. */
  public double estimateRankCost() {
    return walker.density()
        * documentCount
        * getPassRate()
        * walker.shards().costs().boundIdNanos();
  }

  private double getPassRate() {
    double passRate = walker.recheckRate();
    for (Estimate filter : filters) {
      passRate *= filter.selectivity();
    }
    return Math.max(1e-12, passRate);
  }
}

package io.docfed.planner.cost;

import io.docfed.model.subquery.Subquery;
import java.util.List;

/**
 * Plans a top-k search by a header field, as a pure function of the estimates. The search either
 * walks the field's order at the header's sources and filters each slice, or finds all matches and
 * ranks them. A walk that may stop early spends only a part of what finding all matches costs, so a
 * LIMIT does not double the work if it fails.
 *
 * @param walker the lookup that lists ids in the field's order
 * @param filters the other operands
 * @param documentCount the number of documents in the id range
 * @param searchCost the work of finding all matches in identity order
 */
public record SlicePlanner(
    Estimate.Lookup walker, List<Estimate> filters, double documentCount, double searchCost) {
  /** An id in a field's order costs a source this many times an id in identity order. */
  private static final double ORDERED_ID_FACTOR = 3;

  private static final double MAX_SPECULATIVE_FRACTION = 0.5;
  private static final int MAX_FIRST_SLICE_SIZE = 32_768;
  private static final int MAX_GROWTH = 8;

  /**
   * Returns the number of ids to walk next, or 0 to rank all matches instead.
   *
   * @param previousSize that of the previous slice, or 0
   * @param walkedCost the work of the slices since the last one that had enough matches
   */
  public int planSlice(int targetCount, int previousSize, double walkedCost) {
    double passRate = getPassRate();
    double expectedSize =
        passRate >= 1 && previousSize == 0
            ? targetCount
            : WindowPlanner.addSafetyMargin(targetCount) / passRate;
    double maxSize = Math.max(MAX_FIRST_SLICE_SIZE, (double) MAX_GROWTH * previousSize);
    int size =
        (int) Math.min(Subquery.MAX_IDS, Math.clamp(expectedSize, 2.0 * previousSize, maxSize));
    if (filters.isEmpty() && walker.recheckCost() == 0) {
      return size;
    }
    double idCount = walker.density() * documentCount;
    double wholeWalkCost =
        Math.ceil(idCount / Subquery.MAX_IDS)
            * estimateSliceCost(Math.min(idCount, Subquery.MAX_IDS));
    double rankCost =
        searchCost
            + walker.shards().getBindCost(new Candidates(idCount * passRate, documentCount, true));
    double speculativeCost = walkedCost + estimateSliceCost(Math.max(size, expectedSize));
    if (speculativeCost <= MAX_SPECULATIVE_FRACTION * Math.min(wholeWalkCost, rankCost)) {
      return size;
    }
    return wholeWalkCost < rankCost ? Subquery.MAX_IDS : 0;
  }

  public double estimateSliceCost(double sliceSize) {
    double idCount = Math.min(sliceSize, walker.density() * documentCount);
    Candidates candidates =
        new Candidates(idCount * walker.recheckRate(), documentCount, walker.locatesDocuments());
    return walker.getRoundCost()
        + idCount
            * (ORDERED_ID_FACTOR * walker.shards().costs().resultIdNanos() + walker.recheckCost())
        + SemijoinPlan.create(filters, -1, candidates).cost();
  }

  private double getPassRate() {
    double passRate = walker.recheckRate();
    for (Estimate filter : filters) {
      passRate *= filter.selectivity();
    }
    return Math.max(1e-12, passRate);
  }
}

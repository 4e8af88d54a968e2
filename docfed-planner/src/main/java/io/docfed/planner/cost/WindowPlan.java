package io.docfed.planner.cost;

import java.util.List;

/**
 * How one window of a conjunction is searched.
 *
 * @param driverIndex the operand that lists the candidates
 * @param idCount the most ids that it lists
 * @param expectedIdCount how many of them the range is expected to have
 * @param filters the other operands, in their order
 * @param parallelListings the filters that fetch their own ids in the driver's round
 * @param idCost the work for each listed id, at all operands
 * @param totalCost the work until the search has its matches, in this window or later ones
 */
public record WindowPlan(
    int driverIndex,
    int idCount,
    double expectedIdCount,
    List<SemijoinPlan.Filter> filters,
    List<Listing> parallelListings,
    double idCost,
    double totalCost) {
  /** An operand's index, and the most ids that it fetches. */
  public record Listing(int index, int idCount) {}
}

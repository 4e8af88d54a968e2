package io.docfed.planner.cost;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses the driver, the filter order and the size of a conjunction's next window, as a pure
 * function of the estimates. See journal/semijoin-execution.md.
 *
 * <p>The first window is as small as the estimates allow. After a window that falls short, the work
 * on ids is at least twice the cost of the calls, and grows geometrically. So the calls that a
 * LIMIT adds cost less than the search without it.
 *
 * @param operands the conjunction
 * @param documentCount the number of documents in the remaining id range
 * @param targetCount the number of matches after which the search stops
 */
public record WindowPlanner(List<Estimate> operands, double documentCount, double targetCount) {
  /** Bounds a search's memory. */
  public static final int MAX_WINDOW_IDS = 1 << 19;

  private static final double MAX_GROWTH = 8;

  /** The least bound on a window's work on ids, which limits the work that depends on estimates. */
  private static final double MIN_COST_BOUND = 2e6;

  private static final double MIN_SELECTIVITY = 1e-12;

  /** Each further choice of driver costs one more ordering of the filters. */
  private static final int MAX_DRIVER_CHOICES = 6;

  /** A listing that is this much cheaper than a bind join does not wait for the candidates. */
  private static final double PARALLEL_LISTING_GAIN = 2;

  private record DriverChoice(
      int driverIndex, double documentCount, double cost, double roundCost) {}

  /**
   * Plans the next window. Some operand must be able to list.
   *
   * @param previousCost the previous window's work on ids if it had too few matches, else 0
   */
  public WindowPlan plan(double previousCost) {
    DriverChoice choice = chooseDriver();
    Estimate driver = operands.get(choice.driverIndex());
    double density = Math.max(MIN_SELECTIVITY, driver.getListDensity());
    double passRate = getMatchDensity(choice.driverIndex()) / density;
    double idCost =
        Math.max(
            Costs.MERGED_ID,
            (choice.cost() - choice.roundCost()) / Math.max(1, density * choice.documentCount()));
    double idCount = targetCount;
    if (passRate < 1 || previousCost > 0) {
      double minCost =
          previousCost == 0
              ? choice.roundCost() / 16
              : Math.max(2 * choice.roundCost(), previousCost);
      double expectedCost = addSafetyMargin(targetCount) / passRate * idCost;
      // Correlated predicates can pass many times the estimate, so the first window is a part of
      // it.
      double maxCost =
          previousCost == 0
              ? Math.max(
                  MIN_COST_BOUND,
                  Math.clamp(
                      expectedCost / MAX_GROWTH,
                      2 * choice.roundCost(),
                      MAX_GROWTH * choice.roundCost()))
              : Math.max(MIN_COST_BOUND, MAX_GROWTH * Math.max(choice.roundCost(), previousCost));
      idCount = Math.max(16, Math.clamp(expectedCost, minCost, maxCost) / idCost);
    }
    idCount = Math.clamp(idCount, 1, MAX_WINDOW_IDS);
    double coveredCount = Math.min(documentCount, idCount / density);
    List<SemijoinPlan.Filter> filters = planFilters(choice.driverIndex(), coveredCount).filters();
    return new WindowPlan(
        choice.driverIndex(),
        (int) idCount,
        density * coveredCount,
        filters,
        chooseListings(filters),
        idCost,
        choice.cost());
  }

  /** Returns the work until the search has its matches, or infinity if no operand can list. */
  public double estimateCost() {
    return chooseDriver().cost();
  }

  /** Returns the planner for the fraction of the documents that holds all matches of one lookup. */
  public WindowPlanner restrictTo(int lookupIndex, double fraction) {
    List<Estimate> restricted = new ArrayList<>(operands);
    restricted.set(lookupIndex, ((Estimate.Lookup) operands.get(lookupIndex)).restrictTo(fraction));
    return new WindowPlanner(restricted, documentCount * fraction, targetCount);
  }

  /** Summarizes the conjunction as an operand of another. */
  public Estimate.Intersection summarize() {
    double selectivity = 1;
    for (Estimate operand : operands) {
      selectivity *= operand.selectivity();
    }
    double count = Math.min(documentCount, MAX_WINDOW_IDS);
    SemijoinPlan filtering =
        SemijoinPlan.create(operands, -1, new Candidates(count, documentCount, false));
    DriverChoice listing = chooseDriver();
    return new Estimate.Intersection(
        selectivity,
        filtering.roundCost(),
        (listing.cost() - listing.roundCost()) / listing.documentCount(),
        (filtering.cost() - filtering.roundCost()) / count);
  }

  private DriverChoice chooseDriver() {
    List<Integer> indexes = new ArrayList<>();
    for (int index = 0; index < operands.size(); index++) {
      if (operands.get(index).canList()) {
        indexes.add(index);
      }
    }
    if (indexes.size() > MAX_DRIVER_CHOICES) {
      indexes.sort(
          Comparator.comparingDouble(index -> operands.get(index).getListCost(documentCount)));
      indexes = indexes.subList(0, MAX_DRIVER_CHOICES);
    }
    DriverChoice best = new DriverChoice(-1, documentCount, Double.POSITIVE_INFINITY, 0);
    for (int index : indexes) {
      Estimate driver = operands.get(index);
      double neededCount =
          Math.min(documentCount, addSafetyMargin(targetCount) / getMatchDensity(index));
      SemijoinPlan filters = planFilters(index, neededCount);
      double cost = driver.getListCost(neededCount) + filters.cost();
      if (cost < best.cost()) {
        best =
            new DriverChoice(
                index,
                neededCount,
                cost,
                Math.min(cost, driver.getRoundCost() + filters.roundCost()));
      }
    }
    return best;
  }

  private SemijoinPlan planFilters(int driverIndex, double coveredCount) {
    Estimate driver = operands.get(driverIndex);
    return SemijoinPlan.create(
        operands,
        driverIndex,
        new Candidates(
            driver.getMatchDensity() * coveredCount,
            coveredCount,
            driver.locatesDocuments() || driver instanceof Estimate.FullScan));
  }

  private List<WindowPlan.Listing> chooseListings(List<SemijoinPlan.Filter> filters) {
    List<WindowPlan.Listing> listings = new ArrayList<>(0);
    for (SemijoinPlan.Filter filter : filters) {
      Estimate operand = operands.get(filter.index());
      if ((operand instanceof Estimate.Complement(Estimate.Lookup negated) ? negated : operand)
              instanceof Estimate.Lookup lookup
          && PARALLEL_LISTING_GAIN * lookup.getOwnIdsCost(filter.candidates())
              < lookup.shards().getBindCost(filter.candidates())) {
        listings.add(
            new WindowPlan.Listing(
                filter.index(),
                getListingSize(lookup.density() * filter.candidates().documentCount())));
      }
    }
    return listings;
  }

  /** Returns the limit of a listing that should cover a range with about expectedCount ids. */
  public static int getListingSize(double expectedCount) {
    return (int) Math.min(MAX_WINDOW_IDS, 1.5 * expectedCount + 64);
  }

  /** Returns the fraction of documents that satisfy every operand. */
  private double getMatchDensity(int driverIndex) {
    double density = 1;
    for (int index = 0; index < operands.size(); index++) {
      Estimate operand = operands.get(index);
      density *= index == driverIndex ? operand.getMatchDensity() : operand.selectivity();
    }
    return Math.max(MIN_SELECTIVITY, density);
  }

  /**
   * Matches arrive at random, so a window is sized for two standard deviations above the target.
   */
  static double addSafetyMargin(double targetCount) {
    return 1.25 * (targetCount + 2 * Math.sqrt(targetCount));
  }
}

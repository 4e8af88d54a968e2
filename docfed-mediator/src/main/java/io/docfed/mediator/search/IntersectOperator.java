package io.docfed.mediator.search;

import io.docfed.mediator.read.PlanStep;
import io.docfed.mediator.read.ResourceGovernor;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.planner.cost.Candidates;
import io.docfed.planner.cost.Estimate;
import io.docfed.planner.cost.SemijoinPlan;
import io.docfed.planner.cost.WindowPlan;
import io.docfed.planner.cost.WindowPlanner;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Semijoin reduction. For each window, one operand lists candidates and the others filter them, as
 * {@link WindowPlanner} chooses from the counts observed so far.
 */
final class IntersectOperator implements SearchOperator {
  private static final int BYTES_PER_CANDIDATE = 32;

  /** A smaller window is within the memory that every request has. */
  private static final int MAX_UNRESERVED_IDS = 8192;

  private final List<SearchOperator> operands;
  private final SearchContext context;

  /** The previous window's work on ids if it had too few matches, else 0. */
  private double previousCost;

  IntersectOperator(List<SearchOperator> operands, SearchContext context) {
    this.operands = List.copyOf(operands);
    this.context = context;
  }

  List<SearchOperator> getOperands() {
    return operands;
  }

  WindowPlanner createPlanner(IdRange range, double targetCount) {
    return new WindowPlanner(estimateOperands(), context.estimateDocumentCount(range), targetCount);
  }

  private List<Estimate> estimateOperands() {
    return operands.stream().map(SearchOperator::estimate).toList();
  }

  @Override
  public Estimate estimate() {
    return createPlanner(IdRange.ALL, Long.MAX_VALUE).summarize();
  }

  @Override
  public IdList filter(IdList ids) {
    return filterWithout(null, ids);
  }

  /** Applies every operand except the one that produced the ids. */
  IdList filterWithout(@Nullable SearchOperator driver, IdList ids) {
    if (ids.isEmpty()) {
      return ids;
    }
    int driverIndex = driver == null ? -1 : operands.indexOf(driver);
    return applyFilters(
        SemijoinPlan.create(estimateOperands(), driverIndex, context.describeCandidates(ids))
            .filters(),
        ids,
        null);
  }

  private IdList applyFilters(
      List<SemijoinPlan.Filter> filters, IdList ids, @Nullable SearchOperator deferred) {
    IdList remaining = ids;
    for (SemijoinPlan.Filter filter : filters) {
      SearchOperator operand = operands.get(filter.index());
      if (operand != deferred && !remaining.isEmpty()) {
        remaining = operand.filter(remaining);
      }
    }
    return remaining;
  }

  @Override
  public Window generate(IdRange range, boolean descending, int targetCount) {
    return generate(range, descending, targetCount, null);
  }

  /**
   * Searches the next window.
   *
   * @param deferred an operand that may list the candidates, but that the caller applies as a
   *     filter
   */
  Window generate(
      IdRange range, boolean descending, long targetCount, @Nullable SearchOperator deferred) {
    WindowPlan plan = createPlanner(range, (double) targetCount).plan(previousCost);
    double maxIdCount = Math.min(plan.idCount(), 2 * plan.expectedIdCount());
    long reservedBytes =
        maxIdCount > MAX_UNRESERVED_IDS ? (long) (maxIdCount * BYTES_PER_CANDIDATE) : 0;
    ResourceGovernor governor = context.getRunner().getContext().getGovernor();
    if (reservedBytes > 0) {
      governor.reserveMemory(reservedBytes);
    }
    try {
      SearchOperator driver = operands.get(plan.driverIndex());
      prefetchListings(plan, range, descending, deferred);
      Window candidates = driver.generate(range, descending, plan.idCount());
      IdList matches = applyFilters(plan.filters(), candidates.ids(), deferred);
      previousCost = matches.size() < targetCount ? plan.idCount() * plan.idCost() : 0;
      return new Window(matches, candidates.remainder());
    } finally {
      if (reservedBytes > 0) {
        governor.releaseMemory(reservedBytes);
      }
    }
  }

  /** A driver whose matches may begin deep in the range must first show where to list. */
  private void prefetchListings(
      WindowPlan plan, IdRange range, boolean descending, @Nullable SearchOperator deferred) {
    SearchOperator driver = operands.get(plan.driverIndex());
    if (plan.parallelListings().isEmpty()
        || (driver instanceof LookupOperator lookup
            && !context.narrower().findRanges(lookup).isEmpty())) {
      return;
    }
    CallBatch batch = new CallBatch();
    driver.prefetch(range, descending, plan.idCount(), batch);
    for (WindowPlan.Listing listing : plan.parallelListings()) {
      if (operands.get(listing.index()) != deferred) {
        operands.get(listing.index()).prefetch(range, descending, listing.idCount(), batch);
      }
    }
    batch.run(context.getRunner());
  }

  @Override
  public PlanStep describe() {
    return describe(IdRange.ALL, Long.MAX_VALUE);
  }

  /** Lists the first window's driver, then its filters in their order. */
  PlanStep describe(IdRange range, long targetCount) {
    WindowPlanner planner = createPlanner(range, (double) targetCount);
    Estimate estimate = planner.summarize();
    List<PlanStep> steps = new ArrayList<>();
    List<SemijoinPlan.Filter> filters;
    if (estimate.canList()) {
      WindowPlan plan = planner.plan(0);
      steps.add(operands.get(plan.driverIndex()).describe());
      filters = plan.filters();
    } else {
      filters =
          SemijoinPlan.create(
                  planner.operands(),
                  -1,
                  new Candidates(planner.documentCount(), planner.documentCount(), false))
              .filters();
    }
    filters.stream()
        .map(filter -> operands.get(filter.index()))
        .filter(operand -> !(operand instanceof FullScanOperator))
        .forEach(operand -> steps.add(operand.describe()));
    return steps.size() == 1
        ? steps.getFirst()
        : new PlanStep(
            "intersect",
            "semijoin from the first operand",
            List.of(),
            (long) (estimate.selectivity() * planner.documentCount()),
            steps);
  }
}

package io.docfed.mediator.search;

import io.docfed.mediator.read.PlanStep;
import io.docfed.mediator.read.ResourceGovernor;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.Subquery;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Semijoin reduction. For each window, the cheapest operand generates candidates and the others
 * filter them, both chosen again from the counts observed so far.
 */
final class IntersectOperator implements SearchOperator, SearchOperator.Generator {
  /** Limits the work that rests on estimates alone. */
  private static final int FIRST_WINDOW_SIZE = 8192;

  private static final int WINDOW_GROWTH = 8;
  private static final int BYTES_PER_CANDIDATE = 48;

  private final List<SearchOperator> operands;
  private final List<SearchOperator> driverChoices = new ArrayList<>();
  private final SearchContext context;
  private List<SearchOperator> leadingOperands = List.of();
  private int maxWindowSize = FIRST_WINDOW_SIZE;
  private double surplusFactor = 1.5;

  /**
   * Creates the operator.
   *
   * @param fullScan generates all documents, and is not a filter. Null below the top of a plan
   */
  IntersectOperator(
      List<SearchOperator> operands, @Nullable SearchOperator fullScan, SearchContext context) {
    this.operands = new ArrayList<>(operands);
    this.context = context;
    for (SearchOperator operand : operands) {
      if (operand.asGenerator() != null) {
        driverChoices.add(operand);
      }
    }
    if (fullScan != null && fullScan.asGenerator() != null) {
      driverChoices.add(fullScan);
    }
  }

  List<SearchOperator> operands() {
    return operands;
  }

  /** Makes some of the operands filter before all others, whatever they cost. */
  void setLeadingOperands(List<SearchOperator> leading) {
    leadingOperands = leading;
  }

  boolean isLeading(SearchOperator operand) {
    return leadingOperands.contains(operand);
  }

  /** Sets the only driver: an operand, or a generator of all documents. */
  void setDriver(SearchOperator driver) {
    driverChoices.clear();
    driverChoices.add(driver);
  }

  @Override
  public IdList filter(IdList ids) {
    return filterWithout(null, ids);
  }

  /** Applies every operand except the one that produced the ids. */
  IdList filterWithout(@Nullable SearchOperator driver, IdList ids) {
    sortOperands();
    IdList remaining = ids;
    for (SearchOperator operand : operands) {
      if (operand != driver && !remaining.isEmpty()) {
        remaining = operand.filter(remaining);
      }
    }
    return remaining;
  }

  @Override
  public Window generate(IdRange range, boolean descending, int targetCount) {
    SearchOperator driver = chooseDriver();
    double passRate = getSelectivityWithout(driver);
    boolean isAlone = operands.isEmpty() || (operands.size() == 1 && operands.getFirst() == driver);
    int windowSize =
        (int)
            Math.min(
                maxWindowSize, isAlone ? targetCount : targetCount / passRate * surplusFactor + 16);
    maxWindowSize = Math.min(Subquery.MAX_IDS, maxWindowSize * WINDOW_GROWTH);
    long reservedBytes =
        windowSize > FIRST_WINDOW_SIZE ? (long) windowSize * BYTES_PER_CANDIDATE : 0;
    ResourceGovernor governor = context.runner().context().governor();
    if (reservedBytes > 0) {
      governor.reserveMemory(reservedBytes);
    }
    try {
      Window candidates = getGenerator(driver).generate(range, descending, windowSize);
      IdList matches = filterWithout(driver, candidates.ids());
      // Another round trip costs more than a window that is too large.
      surplusFactor = matches.size() < targetCount ? Math.min(1024, surplusFactor * 2) : 1.5;
      return new Window(matches, candidates.rest());
    } finally {
      if (reservedBytes > 0) {
        governor.releaseMemory(reservedBytes);
      }
    }
  }

  SearchOperator chooseDriver() {
    sortOperands();
    return Collections.min(driverChoices, Comparator.comparingDouble(this::getGenerateCost));
  }

  private double getGenerateCost(SearchOperator driver) {
    Generator generator = getGenerator(driver);
    return generator.getGenerateCost() + generator.getDensity() * getFilterCostWithout(driver);
  }

  double getSelectivityWithout(@Nullable SearchOperator driver) {
    double selectivity = 1;
    for (SearchOperator operand : operands) {
      selectivity *= operand == driver ? 1 : operand.getSelectivity();
    }
    return Math.max(1e-12, selectivity);
  }

  double getFilterCostWithout(@Nullable SearchOperator driver) {
    double cost = 0;
    double remainingFraction = 1;
    for (SearchOperator operand : operands) {
      if (operand != driver) {
        cost += remainingFraction * operand.getFilterCost();
        remainingFraction *= operand.getSelectivity();
      }
    }
    return cost;
  }

  /** Orders by the cost of eliminating one id. */
  private void sortOperands() {
    operands.sort(
        Comparator.comparingDouble(
            operand -> operand.getFilterCost() / Math.max(1e-3, 1 - operand.getSelectivity())));
    if (!leadingOperands.isEmpty()) {
      operands.sort(Comparator.comparing(operand -> !isLeading(operand)));
    }
  }

  private static Generator getGenerator(SearchOperator operator) {
    return Objects.requireNonNull(operator.asGenerator());
  }

  @Override
  public @Nullable Generator asGenerator() {
    return driverChoices.isEmpty() ? null : this;
  }

  @Override
  public double getSelectivity() {
    return getSelectivityWithout(null);
  }

  @Override
  public double getFilterCost() {
    return getFilterCostWithout(null);
  }

  @Override
  public double getDensity() {
    return getSelectivity();
  }

  @Override
  public double getGenerateCost() {
    return getGenerateCost(chooseDriver());
  }

  /** Lists the driver first, then the filters in their order. */
  @Override
  public PlanStep describe() {
    SearchOperator driver = driverChoices.isEmpty() ? null : chooseDriver();
    List<PlanStep> steps =
        Stream.concat(
                Stream.ofNullable(driver), operands.stream().filter(operand -> operand != driver))
            .map(SearchOperator::describe)
            .toList();
    return steps.size() == 1
        ? steps.getFirst()
        : new PlanStep(
            "intersect",
            "semijoin from the first operand",
            List.of(),
            (long) (getSelectivity() * context.statistics().documentCount()),
            steps);
  }
}

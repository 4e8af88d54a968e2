package io.docfed.planner.cost;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The order in which a conjunction's operands reduce a set of ids. It is a pure function of the
 * estimates.
 *
 * @param filters in their order
 * @param cost of all steps
 * @param roundCost the part of the cost that a smaller input would not reduce
 */
public record SemijoinPlan(List<Filter> filters, double cost, double roundCost) {
  /** Ordering more operands than this greedily would cost more than it saves. */
  private static final int MAX_GREEDY_OPERANDS = 8;

  /** An operand's index, and the input that it is expected to get. */
  public record Filter(int index, Candidates candidates) {}

  /** Orders all operands but the one at skippedIndex by the cost of eliminating an id. */
  public static SemijoinPlan create(List<Estimate> operands, int skippedIndex, Candidates input) {
    List<Integer> remaining = new ArrayList<>(operands.size());
    for (int index = 0; index < operands.size(); index++) {
      if (index != skippedIndex) {
        remaining.add(index);
      }
    }
    List<Filter> filters = new ArrayList<>(remaining.size());
    Candidates candidates = input;
    double cost = 0;
    double roundCost = 0;
    while (!remaining.isEmpty()) {
      if (remaining.size() > 1 && filters.size() < MAX_GREEDY_OPERANDS) {
        Candidates current = candidates;
        remaining.sort(Comparator.comparingDouble(index -> getRank(operands.get(index), current)));
      }
      int index = remaining.removeFirst();
      Estimate operand = operands.get(index);
      double filterCost = operand.getFilterCost(candidates);
      filters.add(new Filter(index, candidates));
      cost += filterCost;
      roundCost += Math.min(filterCost, operand.getRoundCost());
      candidates = candidates.applyFilter(operand);
    }
    return new SemijoinPlan(filters, cost, roundCost);
  }

  /** Barriers have equal ranks, so they keep their given order. */
  private static double getRank(Estimate operand, Candidates candidates) {
    return operand instanceof Estimate.Barrier
        ? Double.POSITIVE_INFINITY
        : operand.getFilterCost(candidates) / Math.max(1e-3, 1 - operand.selectivity());
  }
}

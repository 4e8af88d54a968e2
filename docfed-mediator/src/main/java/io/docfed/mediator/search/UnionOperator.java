package io.docfed.mediator.search;

import io.docfed.mediator.read.PlanStep;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.planner.cost.Candidates;
import io.docfed.planner.cost.Estimate;
import io.docfed.planner.cost.WindowPlanner;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** A disjunction. It can list ids if all its operands can. */
record UnionOperator(List<SearchOperator> operands, SearchContext context)
    implements SearchOperator {
  /** Each operand tests only the ids that the cheaper and likelier ones did not match. */
  @Override
  public IdList filter(IdList ids) {
    Candidates candidates = context.describeCandidates(ids);
    IdList unmatched = ids;
    for (SearchOperator operand :
        sortOperands(
            estimate ->
                estimate.getFilterCost(candidates) / Math.max(1e-9, estimate.selectivity()))) {
      if (!unmatched.isEmpty()) {
        unmatched = unmatched.subtract(operand.filter(unmatched));
      }
    }
    return ids.subtract(unmatched);
  }

  @Override
  public void prefetch(IdRange range, boolean descending, int targetCount, CallBatch batch) {
    double density = estimate().getMatchDensity();
    operands.forEach(
        operand ->
            operand.prefetch(range, descending, getShare(operand, targetCount, density), batch));
  }

  /** Each operand searches only the range that all denser ones covered. */
  @Override
  public Window generate(IdRange range, boolean descending, int targetCount) {
    double density = estimate().getMatchDensity();
    CallBatch batch = new CallBatch();
    prefetch(range, descending, targetCount, batch);
    batch.run(context.getRunner());
    Window union = Window.EMPTY;
    for (SearchOperator operand : sortOperands(estimate -> -estimate.getMatchDensity())) {
      IdRange covered = union.getCoveredRange(range, descending);
      Window window =
          operand.generate(covered, descending, getShare(operand, targetCount, density));
      IdRange remainder =
          window.remainder() == null
              ? union.remainder()
              : union.remainder() == null
                  ? window.remainder()
                  : window.remainder().span(union.remainder());
      union =
          new Window(
              union.ids().within(window.getCoveredRange(covered, descending)).union(window.ids()),
              remainder);
    }
    return union;
  }

  /** Returns how many ids the operand reads in the range in which the union has targetCount. */
  private static int getShare(SearchOperator operand, int targetCount, double unionDensity) {
    return WindowPlanner.getListingSize(
        targetCount * operand.estimate().getListDensity() / Math.max(1e-12, unionDensity));
  }

  private List<SearchOperator> sortOperands(ToDoubleFunction<Estimate> rank) {
    double[] ranks = operands.stream().map(SearchOperator::estimate).mapToDouble(rank).toArray();
    return IntStream.range(0, ranks.length)
        .boxed()
        .sorted(Comparator.comparingDouble(index -> ranks[index]))
        .map(operands::get)
        .toList();
  }

  @Override
  public Estimate estimate() {
    return new Estimate.Union(operands.stream().map(SearchOperator::estimate).toList());
  }

  @Override
  public PlanStep describe() {
    return new PlanStep(
        "union",
        "",
        List.of(),
        (long) (estimate().selectivity() * context.statistics().getDocumentCount()),
        operands.stream().map(SearchOperator::describe).toList());
  }
}

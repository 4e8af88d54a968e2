package io.docfed.mediator.search;

import io.docfed.mediator.read.PlanStep;
import io.docfed.model.id.IdList;
import io.docfed.planner.cost.Estimate;
import java.util.List;

/** Runs a filter after all its siblings, on the ids that they have passed. */
record BarrierOperator(SearchOperator filter) implements SearchOperator {
  @Override
  public IdList filter(IdList ids) {
    return filter.filter(ids);
  }

  @Override
  public Estimate estimate() {
    return new Estimate.Barrier(filter.estimate());
  }

  @Override
  public PlanStep describe() {
    PlanStep step = filter.describe();
    return new PlanStep("barrier", "", List.of(), step.estimatedRowCount(), List.of(step));
  }
}

package io.docfed.mediator.search;

import io.docfed.mediator.read.PlanStep;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.planner.cost.Estimate;
import java.util.List;

/**
 * A constant range of ids below a union. At the top of a plan, a range limits the search instead.
 */
record IdRangeOperator(IdRange range, SearchContext context) implements SearchOperator {
  @Override
  public IdList filter(IdList ids) {
    return ids.within(range);
  }

  @Override
  public Estimate estimate() {
    return new Estimate.Identity(context.statistics().estimateFraction(range), false);
  }

  @Override
  public PlanStep describe() {
    return new PlanStep(
        "id range",
        range.toString(),
        List.of(),
        (long) context.estimateDocumentCount(range),
        List.of());
  }
}

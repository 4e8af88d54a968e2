package io.docfed.mediator.search;

import io.docfed.mediator.read.PlanStep;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.planner.cost.Estimate;
import java.util.List;

/** A constant set of ids. */
record IdListOperator(IdList ids, SearchContext context) implements SearchOperator {
  @Override
  public IdList filter(IdList candidates) {
    return candidates.intersect(ids);
  }

  @Override
  public Estimate estimate() {
    return new Estimate.Identity(
        Math.min(1, ids.size() / context.statistics().getDocumentCount()), true);
  }

  @Override
  public Window generate(IdRange range, boolean descending, int targetCount) {
    return new Window(ids.within(range), null).limit(targetCount, range, descending);
  }

  @Override
  public PlanStep describe() {
    return new PlanStep("ids", ids.toString(), List.of(), ids.size(), List.of());
  }
}

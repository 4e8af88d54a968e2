package io.docfed.mediator.search;

import io.docfed.mediator.read.PlanStep;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.planner.cost.Estimate;
import java.util.List;

/** An anti-semijoin. Ids that an unreachable source might match are not in the result. */
record ComplementOperator(LookupOperator lookup, SearchContext context) implements SearchOperator {
  @Override
  public IdList filter(IdList ids) {
    LookupOperator.Probe probe = lookup.probe(ids);
    context.verifyExcludedIds(probe.matchingIds(), lookup.getLookup()::getSources);
    return ids.subtract(probe.matchingIds()).subtract(probe.unknownIds());
  }

  @Override
  public Estimate estimate() {
    return new Estimate.Complement(lookup.estimate());
  }

  @Override
  public void prefetch(IdRange range, boolean descending, int targetCount, CallBatch batch) {
    lookup.prefetch(range, descending, targetCount, batch);
  }

  @Override
  public PlanStep describe() {
    return new PlanStep("complement", "", List.of(), 0, List.of(lookup.describe()));
  }
}

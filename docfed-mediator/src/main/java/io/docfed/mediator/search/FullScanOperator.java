package io.docfed.mediator.search;

import io.docfed.mediator.read.PlanStep;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.planner.cost.Estimate;

/**
 * Lists all documents, for a search in which nothing cheaper can. As a filter it passes every id.
 */
record FullScanOperator(LookupOperator documents) implements SearchOperator {
  @Override
  public IdList filter(IdList ids) {
    return ids;
  }

  @Override
  public Estimate estimate() {
    return new Estimate.FullScan(documents.estimate());
  }

  @Override
  public void prefetch(IdRange range, boolean descending, int targetCount, CallBatch batch) {
    documents.prefetch(range, descending, targetCount, batch);
  }

  @Override
  public Window generate(IdRange range, boolean descending, int targetCount) {
    return documents.generate(range, descending, targetCount);
  }

  @Override
  public PlanStep describe() {
    return documents.describe();
  }
}

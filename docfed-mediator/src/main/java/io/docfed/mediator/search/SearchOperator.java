package io.docfed.mediator.search;

import io.docfed.mediator.read.PlanStep;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.planner.cost.Estimate;

/**
 * A node of a running search. It yields only ids that certainly match, so an unreachable source is
 * unknown and never empty.
 */
public interface SearchOperator {
  /** Returns the ids that match. */
  IdList filter(IdList ids);

  /** Returns the current estimate, which observed counts correct while the search runs. */
  Estimate estimate();

  /**
   * Returns a window that starts at one end of the range and reads about targetCount ids. Needs
   * {@link Estimate#canList}.
   */
  default Window generate(IdRange range, boolean descending, int targetCount) {
    throw new UnsupportedOperationException(getClass().getSimpleName() + " cannot list ids");
  }

  /** May add to the batch the subqueries that {@link #generate} would send for these arguments. */
  default void prefetch(IdRange range, boolean descending, int targetCount, CallBatch batch) {}

  PlanStep describe();
}

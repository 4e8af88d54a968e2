package io.docfed.mediator.search;

import io.docfed.mediator.read.PlanStep;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import org.jspecify.annotations.Nullable;

/**
 * A node of a running search. It yields only ids that certainly match, so an unreachable source is
 * unknown and never empty. Costs are in the unit of {@link io.docfed.planner.cost.Costs}.
 */
public interface SearchOperator {
  /** Returns the ids that match. */
  IdList filter(IdList ids);

  /** Returns the expected fraction of ids that {@link #filter} keeps. */
  double getSelectivity();

  /** Returns the cost of {@link #filter} for each id. */
  double getFilterCost();

  /** Returns this operator if it can produce its ids without being given candidates, else null. */
  default @Nullable Generator asGenerator() {
    return null;
  }

  PlanStep describe();

  /** Produces matching ids in identity order. */
  interface Generator {
    /** Returns a window that starts at one end of the range and holds about targetCount ids. */
    Window generate(IdRange range, boolean descending, int targetCount);

    /** Returns the expected fraction of the range's documents that are produced. */
    double getDensity();

    /** Returns the cost of {@link #generate} for each document of the range, matching or not. */
    double getGenerateCost();
  }
}

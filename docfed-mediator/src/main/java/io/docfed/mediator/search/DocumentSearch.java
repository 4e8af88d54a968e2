package io.docfed.mediator.search;

import io.docfed.mediator.read.HeaderAggregation;
import io.docfed.mediator.read.ItemAggregation;
import io.docfed.mediator.read.PlanStep;
import io.docfed.mediator.read.Scan;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.Order;
import io.docfed.planner.rewrite.Condition;
import org.jspecify.annotations.Nullable;

/**
 * Finds the documents that satisfy a condition, for one query at one snapshot. Only documents that
 * certainly match are returned or counted.
 */
public interface DocumentSearch {
  /**
   * A search in an order.
   *
   * @param after resumes after this document, in the order
   * @param expectedCount as in {@link Scan}
   * @param checksExistence false if the caller drops the ids that have no header
   */
  record Request(
      Condition condition,
      Order order,
      Scan.@Nullable Position after,
      long expectedCount,
      boolean checksExistence) {}

  MatchStream findMatches(Request request);

  /** Returns the ids whose documents exist and match. */
  IdList filter(Condition condition, IdList ids);

  long count(Condition condition);

  /** See {@link io.docfed.mediator.read.DocumentReader#aggregateHeaders}. */
  void aggregateHeaders(
      HeaderAggregation aggregation, Condition condition, ItemAggregation.Sink sink);

  /** Describes how the search would start, with the expected number of matches. */
  PlanStep explain(Request request);
}

package io.docfed.mediator.search;

import io.docfed.mediator.read.PlanStep;
import io.docfed.mediator.read.Scan;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Order;
import io.docfed.model.value.Row;
import io.docfed.planner.rewrite.Condition;
import java.util.List;
import java.util.function.ObjLongConsumer;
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

  /** See {@link io.docfed.mediator.read.DocumentReader#countBy}. */
  void countBy(Condition condition, List<Field> fields, ObjLongConsumer<Row> consumer);

  /** Describes how the search would start, with the expected number of matches. */
  PlanStep explain(Request request);
}

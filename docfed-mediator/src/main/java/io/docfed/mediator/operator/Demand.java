package io.docfed.mediator.operator;

import io.docfed.model.expression.Expression;
import io.docfed.planner.logical.FilterPushdown;
import io.docfed.planner.logical.PlanNode;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the consumer of an operator needs of its rows.
 *
 * @param filters dynamic filters over the operator's slots. It may omit the rows that fail one
 * @param expectedCount how many rows will probably be read, or Long.MAX_VALUE for all
 * @param isLimit whether no more than those will be read
 */
public record Demand(List<Expression> filters, long expectedCount, boolean isLimit) {
  public static final Demand ALL = forAll(List.of());

  static Demand forAll(List<Expression> filters) {
    return new Demand(filters, Long.MAX_VALUE, false);
  }

  /** Returns the demand on one input of a node that has this demand. */
  Demand forInput(PlanNode<LeafQuery> node, PlanNode<LeafQuery> input) {
    return new Demand(
        FilterPushdown.moveToInput(node, input, filters),
        expectedCount,
        isLimit && node instanceof PlanNode.Append);
  }

  Demand addFilters(List<Expression> added) {
    return new Demand(
        Stream.concat(filters.stream(), added.stream()).toList(), expectedCount, false);
  }
}

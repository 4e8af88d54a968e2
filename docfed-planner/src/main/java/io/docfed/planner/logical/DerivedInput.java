package io.docfed.planner.logical;

import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Parameter;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The rows of a plan that does not read documents itself.
 *
 * @param ordinal holds the number of the current row, which identifies it
 * @param orderedSlots those that hold an identity in whose descending order the rows arrive
 */
public record DerivedInput(
    PlanNode<SelectPlan> root, Parameter ordinal, List<Parameter> orderedSlots) {
  /** Returns the slots that hold the columns of the current row. */
  public List<Parameter> slots() {
    return root.slots();
  }

  DerivedInput withRoot(PlanNode<SelectPlan> replacement) {
    return new DerivedInput(replacement, ordinal, orderedSlots);
  }

  DerivedInput mapExpressions(UnaryOperator<Expression> mapper, UnaryOperator<Expression> filters) {
    return withRoot(root.transform(plan -> plan.mapExpressions(mapper, filters), mapper));
  }
}

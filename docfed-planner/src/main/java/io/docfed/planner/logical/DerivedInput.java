package io.docfed.planner.logical;

import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Parameter;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The rows of a plan that does not read documents itself: rows of constants, followed by the rows
 * of each branch, where condition is true. Their order is deterministic.
 *
 * @param branches plans that have only scalar columns
 * @param slots hold the columns of the current row
 * @param ordinal holds the number of the current row, which identifies it
 */
public record DerivedInput(
    List<List<Expression>> rows,
    List<SelectPlan> branches,
    List<Parameter> slots,
    Parameter ordinal,
    Expression condition) {
  DerivedInput mapExpressions(UnaryOperator<Expression> mapper, UnaryOperator<Expression> filters) {
    return new DerivedInput(
        rows.stream().map(row -> row.stream().map(mapper).toList()).toList(),
        branches.stream().map(branch -> branch.mapExpressions(mapper, filters)).toList(),
        slots,
        ordinal,
        mapper.apply(condition));
  }
}

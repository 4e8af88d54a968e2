package io.docfed.planner.logical;

import io.docfed.model.expression.Expression;
import io.docfed.model.expression.SqlValues;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One key of a sort. */
public record SortKey(Expression expression, boolean descending, boolean nullsFirst) {
  /** Returns the key with PostgreSQL's default order of NULL, which is the largest value. */
  public static SortKey of(Expression expression, boolean descending) {
    return new SortKey(expression, descending, descending);
  }

  /** Returns a negative number if the left SQL value comes first. */
  public int compare(@Nullable Object left, @Nullable Object right) {
    int comparison = SqlValues.compare(left, right);
    return ((left == null || right == null) ? nullsFirst : descending) ? -comparison : comparison;
  }

  public SortKey mapExpression(UnaryOperator<Expression> mapper) {
    return new SortKey(mapper.apply(expression), descending, nullsFirst);
  }
}

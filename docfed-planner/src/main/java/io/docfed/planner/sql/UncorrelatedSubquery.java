package io.docfed.planner.sql;

import io.docfed.model.expression.Expression.Parameter;
import io.docfed.planner.logical.SelectPlan;
import java.util.List;

/**
 * A subquery that reads nothing of its enclosing query. It runs first, and its result is a constant
 * of the plans that read its slots.
 */
public record UncorrelatedSubquery(Kind kind, SelectPlan plan, List<Parameter> slots) {
  /** What the slots receive. */
  public enum Kind {
    /** Each column of the only row, or NULL without a row. */
    ROW,
    /** Whether there is a row. */
    EXISTS,
    /** The distinct rows, as the set of an ANY placeholder. */
    SET
  }
}

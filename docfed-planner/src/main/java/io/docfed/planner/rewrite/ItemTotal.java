package io.docfed.planner.rewrite;

import io.docfed.model.expression.AggregateFunction;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Variable;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Atom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A count or a sum over the items of one document that match an atom, which a store can compute.
 *
 * @param summedField null for a count
 */
public record ItemTotal(Atom items, @Nullable Field summedField) {
  /** Analyzes an aggregate over items whose values all fit their fields. */
  public static @Nullable ItemTotal analyze(
      Expression.ItemAggregate aggregate, @Nullable Object[] parameters) {
    return analyze(aggregate, parameters, _ -> false);
  }

  /** Returns null unless the aggregate is exactly such a count or sum. */
  public static @Nullable ItemTotal analyze(
      Expression.ItemAggregate aggregate,
      @Nullable Object[] parameters,
      Predicate<Field> mayHoldInvalidValues) {
    Variable variable = aggregate.variable();
    Field field =
        aggregate.argument() instanceof Expression.ItemField item
                && item.variable().equals(variable)
            ? item.field()
            : null;
    boolean isSum =
        aggregate.function() == AggregateFunction.SUM
            && field != null
            && field.type().isExactNumeric();
    boolean isCount =
        aggregate.function() == AggregateFunction.COUNT
            && (field == null ? aggregate.argument().equals(Expression.TRUE) : field.isNeverNull());
    if (aggregate.distinct() || !(isSum || isCount)) {
      return null;
    }
    ItemCondition condition =
        ItemCondition.analyze(
            aggregate.condition(),
            variable::equals,
            variable.collection(),
            parameters,
            mayHoldInvalidValues);
    return condition.exact() && condition.atoms().size() == 1
        ? new ItemTotal(condition.atoms().getFirst(), isSum ? field : null)
        : null;
  }
}

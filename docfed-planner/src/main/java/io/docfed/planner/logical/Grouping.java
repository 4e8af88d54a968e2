package io.docfed.planner.logical;

import io.docfed.model.expression.AggregateFunction;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Parameter;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Reduces the rows with equal keys to one. Without keys it yields one row even from no input. If
 * the identity is a key, it is the first.
 */
public record Grouping(List<Key> keys, List<Aggregate> aggregates, Expression having) {
  /** An expression over the input, and the slot that holds its value for a group. */
  public record Key(Expression expression, Parameter slot) {}

  /** An aggregate, and the slot that holds its result. count(*) has the argument TRUE. */
  public record Aggregate(
      AggregateFunction function, boolean distinct, Expression argument, Parameter slot) {
    public boolean isRowCount() {
      return function == AggregateFunction.COUNT && !distinct && argument.equals(Expression.TRUE);
    }

    public boolean ignoresDuplicates() {
      return distinct || function == AggregateFunction.MIN || function == AggregateFunction.MAX;
    }
  }

  /** Returns the key expressions, followed by the aggregates' arguments. */
  public List<Expression> getInputs() {
    return Stream.concat(
            keys.stream().map(Key::expression), aggregates.stream().map(Aggregate::argument))
        .toList();
  }

  /** Returns the slots, in the order of {@link #getInputs}. */
  public List<Parameter> getSlots() {
    return Stream.concat(keys.stream().map(Key::slot), aggregates.stream().map(Aggregate::slot))
        .toList();
  }

  public Grouping mapExpressions(UnaryOperator<Expression> mapper) {
    return new Grouping(
        keys.stream().map(key -> new Key(mapper.apply(key.expression()), key.slot())).toList(),
        aggregates.stream()
            .map(
                aggregate ->
                    new Aggregate(
                        aggregate.function(),
                        aggregate.distinct(),
                        mapper.apply(aggregate.argument()),
                        aggregate.slot()))
            .toList(),
        mapper.apply(having));
  }
}

package io.docfed.mediator.operator;

import com.google.common.collect.Iterators;
import io.docfed.model.ErrorCode;
import io.docfed.model.SqlState;
import io.docfed.model.StatementException;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.FailedValue;
import io.docfed.model.expression.Interval;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.expression.UnknownValue;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.PlanNode;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes the rows of set-returning functions. */
final class TableFunctions {
  private TableFunctions() {}

  static Iterator<@Nullable Object[]> open(
      PlanNode.TableFunction<LeafQuery> function, RowEvaluator evaluator) {
    List<Expression> arguments = function.arguments();
    Iterator<?> values =
        switch (function.kind()) {
          case UNNEST ->
              evaluator.evaluate(arguments.getFirst()) instanceof List<?> elements
                  ? elements.iterator()
                  : Collections.emptyIterator();
          case GENERATE_SERIES -> generateSeries(function, evaluator);
        };
    return Iterators.transform(
        values,
        value -> {
          evaluator.context().countRow();
          return Tuples.append(new Object[0], value);
        });
  }

  private static Iterator<Object> generateSeries(
      PlanNode.TableFunction<LeafQuery> function, RowEvaluator evaluator) {
    List<@Nullable Object> operands = evaluator.evaluateAll(function.arguments().subList(0, 3));
    if (operands.stream().anyMatch(operand -> operand == null || operand instanceof UnknownValue)) {
      return Collections.emptyIterator();
    }
    Object step = operands.getLast();
    int sign =
        Integer.signum(
            SqlValues.compare(
                step, step instanceof Interval ? new Interval(0, 0, 0) : (Object) 0L));
    if (sign == 0) {
      throw new StatementException(
          ErrorCode.INVALID_QUERY,
          SqlState.INVALID_PARAMETER_VALUE,
          "the step of generate_series must not be zero");
    }
    Expression next = Expressions.deferErrors(function.arguments().getLast());
    return Stream.<Object>iterate(
            Objects.requireNonNull(operands.getFirst()),
            // A step beyond the type's range ends the series.
            value ->
                !(value instanceof FailedValue)
                    && sign * Integer.signum(SqlValues.compare(value, operands.get(1))) <= 0,
            value -> {
              evaluator.slots()[function.slot().index()] = value;
              return Objects.requireNonNull(evaluator.evaluate(next));
            })
        .iterator();
  }
}

package io.docfed.planner.logical;

import io.docfed.model.expression.Expression;
import io.docfed.model.schema.Fragment;
import java.util.List;
import java.util.function.UnaryOperator;

/** A column of a query's result. */
public sealed interface OutputColumn {
  String name();

  /** A scalar column. */
  record Scalar(String name, Expression value) implements OutputColumn {}

  /** A collection of the row's document. */
  record Items(String name, Fragment collection) implements OutputColumn {}

  /** Returns the values of the scalar columns. */
  static List<Expression> listValues(List<OutputColumn> columns) {
    return columns.stream()
        .filter(Scalar.class::isInstance)
        .map(column -> ((Scalar) column).value())
        .toList();
  }

  static List<OutputColumn> mapValues(
      List<OutputColumn> columns, UnaryOperator<Expression> mapper) {
    return columns.stream()
        .map(
            column ->
                column instanceof Scalar(String name, Expression value)
                    ? new Scalar(name, mapper.apply(value))
                    : column)
        .toList();
  }
}

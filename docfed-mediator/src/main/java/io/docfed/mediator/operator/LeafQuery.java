package io.docfed.mediator.operator;

import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Parameter;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The query at a leaf of an operator tree. Dynamic filters read its columns from columnSlots. */
public interface LeafQuery {
  /** Returns the rows, as tuples of the columns. */
  Iterator<@Nullable Object[]> open(
      List<Parameter> columnSlots, Demand demand, Operators operators);

  double estimateRowCount(
      List<Parameter> columnSlots, List<Expression> filters, Operators operators);

  /** Returns whether a dynamic filter reaches a scan of documents. */
  boolean acceptsFilter(List<Parameter> columnSlots, Expression filter);
}

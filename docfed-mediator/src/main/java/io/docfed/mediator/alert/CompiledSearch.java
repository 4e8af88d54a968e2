package io.docfed.mediator.alert;

import io.docfed.mediator.query.FilterCompiler;
import io.docfed.model.catalog.Federation;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.SqlValues;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.rewrite.Condition;
import io.docfed.planner.rewrite.FilterNormalizer;

/**
 * The condition of a saved search, as an expression and in normal form.
 *
 * @param byteCount the heap size of both
 */
record CompiledSearch(FilterCompiler.Filter filter, Condition condition, long byteCount) {
  private static final int BYTES_PER_NODE = 96;

  static CompiledSearch create(FilterCompiler.Filter filter, Federation federation) {
    long byteCount = SqlValues.estimateTupleBytes(filter.slots());
    for (Expression node : Expressions.flatten(filter.expression())) {
      byteCount += BYTES_PER_NODE;
      if (node instanceof Expression.Literal literal) {
        byteCount += SqlValues.estimateBytes(literal.value());
      }
    }
    return new CompiledSearch(
        filter,
        new FilterNormalizer(federation, filter.slots()).normalize(filter.expression()),
        byteCount);
  }
}

package io.docfed.planner.sql;

import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Call;
import io.docfed.model.expression.Expression.ItemAggregate;
import io.docfed.model.expression.Expression.ItemField;
import io.docfed.model.expression.Expression.Like;
import io.docfed.model.expression.Expression.Literal;
import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.Predicates;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps errors from disclosing documents that a row filter hides. The reader may evaluate a query's
 * conjuncts before the row filter, so {@code 1 / (amount - 5) > 0} would fail exactly if a hidden
 * document has the amount 5.
 */
public final class SecurityBarrier {
  private SecurityBarrier() {}

  /** Returns the conjunction, in which no operation can fail on a hidden document's values. */
  static Expression restrict(Expression filter, Expression rowFilter) {
    return Expressions.and(rowFilter, guard(filter, rowFilter));
  }

  /**
   * Returns the constants of a restricted filter that can fail. They are not guarded, so that
   * sources can filter by them. Evaluating them first makes their errors independent of the data.
   */
  public static List<Expression> listFallibleConstants(Expression filter) {
    if (Expressions.isConstant(filter) && Expressions.contains(filter, SecurityBarrier::canFail)) {
      return List.of(filter);
    }
    List<Expression> constants = new ArrayList<>();
    if (filter instanceof Like like && Expressions.isConstant(like.pattern())) {
      constants.add(new Like(new Literal("", DataType.VARCHAR), like.pattern(), false));
    }
    filter.children().forEach(child -> constants.addAll(listFallibleConstants(child)));
    return constants;
  }

  /** Returns whether some document's values can make the expression fail. */
  static boolean canFailOnValues(Expression expression) {
    return Expressions.contains(expression, SecurityBarrier::needsGuard);
  }

  private static boolean needsGuard(Expression node) {
    return canFail(node)
        && !Expressions.isConstant(node instanceof Like like ? like.pattern() : node);
  }

  /** Returns whether the node itself, without its children, fails on some values. */
  private static boolean canFail(Expression node) {
    return switch (node) {
      case Call call ->
          switch (call.function()) {
            case COALESCE, CASE, ROW -> false;
            case ANY -> !Predicates.isComparison(Predicates.getPlaceholderOperator(call));
            default -> true;
          };
      case ItemAggregate aggregate ->
          switch (aggregate.function()) {
            // DISTINCT holds the values, and so may exceed the memory limit.
            case COUNT, MIN, MAX, BOOL_OR, BOOL_AND, FIRST_VALUE -> aggregate.distinct();
            case SUM, AVG -> aggregate.distinct() || !(aggregate.argument() instanceof ItemField);
            default -> true;
          };
      default -> node instanceof Like;
    };
  }

  private static Expression guard(Expression node, Expression rowFilter) {
    return needsGuard(node)
        ? Expressions.createConditional(rowFilter, node)
        : node.mapChildren(child -> guard(child, rowFilter));
  }
}

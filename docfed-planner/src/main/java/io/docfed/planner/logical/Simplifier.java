package io.docfed.planner.logical;

import io.docfed.model.DocfedException;
import io.docfed.model.expression.AggregateFunction;
import io.docfed.model.expression.ComparisonOperator;
import io.docfed.model.expression.EvaluationContext;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.And;
import io.docfed.model.expression.Expression.Call;
import io.docfed.model.expression.Expression.Comparison;
import io.docfed.model.expression.Expression.Exists;
import io.docfed.model.expression.Expression.Identity;
import io.docfed.model.expression.Expression.InList;
import io.docfed.model.expression.Expression.IsNull;
import io.docfed.model.expression.Expression.ItemAggregate;
import io.docfed.model.expression.Expression.Like;
import io.docfed.model.expression.Expression.Literal;
import io.docfed.model.expression.Expression.Not;
import io.docfed.model.expression.Expression.Or;
import io.docfed.model.expression.Interpreter;
import io.docfed.model.expression.ScalarFunction;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.schema.DataType;
import java.util.List;
import java.util.Set;

/** Rewrites conditions into the simplest form in which the view rewriter can find their atoms. */
public final class Simplifier {
  private static final int MAX_FOLDED_BYTES = 256;
  private static final Set<ScalarFunction> EXPENSIVE_FUNCTIONS =
      Set.of(
          ScalarFunction.POWER,
          ScalarFunction.LN,
          ScalarFunction.MATCH_REGEX,
          ScalarFunction.REGEXP_REPLACE,
          ScalarFunction.LPAD,
          ScalarFunction.RPAD,
          ScalarFunction.LEVENSHTEIN);

  private Simplifier() {}

  /** Returns a condition that is true exactly where the given one is. NULL and false may swap. */
  public static Expression simplifyFilter(Expression condition) {
    return simplify(foldConstants(condition), true);
  }

  /** Returns an expression with the same value, in which operations on literals are evaluated. */
  public static Expression foldConstants(Expression expression) {
    return Expressions.transform(expression, Simplifier::foldNode);
  }

  /** Preserves where the condition has the given value. */
  private static Expression simplify(Expression condition, boolean preservedValue) {
    return switch (condition) {
      case Literal _ when Expressions.isNull(condition) ->
          new Literal(!preservedValue, DataType.BOOLEAN);
      case And _ -> Expressions.and(simplifyOperands(condition, preservedValue));
      case Or _ -> Expressions.or(simplifyOperands(condition, preservedValue));
      case Not(Expression operand) -> Expressions.not(simplify(operand, !preservedValue));
      case Call call when isTruthTest(call) -> {
        Expression operand = simplify(call.children().getFirst(), true);
        yield preservedValue ? operand : Expressions.isTrue(operand);
      }
      default -> condition;
    };
  }

  private static List<Expression> simplifyOperands(Expression condition, boolean preservedValue) {
    return condition.children().stream().map(operand -> simplify(operand, preservedValue)).toList();
  }

  private static boolean isTruthTest(Call call) {
    return call.function() == ScalarFunction.COALESCE
        && call.children().size() == 2
        && call.children().getLast().equals(Expressions.FALSE);
  }

  /** Preserves the value of a node whose children are already folded. */
  private static Expression foldNode(Expression node) {
    return switch (node) {
      case And _ -> Expressions.and(node.children());
      case Or _ -> Expressions.or(node.children());
      case Not(Expression operand) -> Expressions.not(operand);
      case IsNull(Expression operand) when Expressions.isNull(operand) -> Expression.TRUE;
      case IsNull(Expression operand) when Expressions.isNeverNull(operand) -> Expressions.FALSE;
      case Comparison _, Like _ when node.children().stream().anyMatch(Expressions::isNull) ->
          Expressions.createNull(DataType.BOOLEAN);
      case InList list when Expressions.isNull(list.operand()) ->
          Expressions.createNull(DataType.BOOLEAN);
      case Comparison comparison -> foldComparison(comparison);
      case Exists exists when exists.condition().equals(Expressions.FALSE) -> Expressions.FALSE;
      case Call call -> foldCall(call);
      default -> node;
    };
  }

  private static Expression foldCall(Call call) {
    List<Expression> arguments = call.children();
    if (!(arguments.getFirst() instanceof Literal first)) {
      return call;
    }
    if (arguments.stream().allMatch(Literal.class::isInstance) && isCheap(call)) {
      try {
        return new Literal(
            Interpreter.evaluate(call, new EvaluationContext(new Object[0])), call.type());
      } catch (DocfedException _) {
        // The error is raised only if a row reaches this call.
        return call;
      }
    }
    if (call.function() == ScalarFunction.CASE && arguments.size() == 3) {
      return arguments.get(first.equals(Expression.TRUE) ? 1 : 2);
    }
    if (call.function() == ScalarFunction.COALESCE && arguments.size() == 2) {
      return first.value() == null ? arguments.getLast() : first;
    }
    return call;
  }

  /** Analysis may run without a deadline, and a cached plan must not hold large computed values. */
  private static boolean isCheap(Call call) {
    return !EXPENSIVE_FUNCTIONS.contains(call.function())
        && call.children().stream()
            .allMatch(
                argument ->
                    SqlValues.estimateBytes(((Literal) argument).value()) <= MAX_FOLDED_BYTES);
  }

  private static Expression foldComparison(Comparison comparison) {
    ComparisonOperator operator = comparison.operator();
    Expression left = comparison.left();
    Expression right = comparison.right();
    if (left instanceof Identity && right instanceof Identity) {
      return new Literal(operator.test(0), DataType.BOOLEAN);
    }
    if (left instanceof Literal first && right instanceof Literal second) {
      return new Literal(
          operator.test(SqlValues.compare(first.value(), second.value())), DataType.BOOLEAN);
    }
    if (left instanceof Literal && right instanceof ItemAggregate) {
      return foldComparison(new Comparison(operator.commute(), right, left));
    }
    if (left instanceof ItemAggregate count
        && count.function() == AggregateFunction.COUNT
        && count.argument().equals(Expression.TRUE)
        && right instanceof Literal bound
        && bound.value() instanceof Long limit) {
      // A comparison that only distinguishes 0 from all other counts is a test of existence.
      boolean isTrueIfEmpty = operator.test(Long.compare(0, limit));
      boolean isConstantAboveZero =
          limit <= 1 && operator.test(Long.compare(1, limit)) == operator.test(1);
      if (isConstantAboveZero && isTrueIfEmpty != operator.test(1)) {
        Expression exists =
            Expressions.isTrue(JoinNormalizer.quantify(count.variable(), count.condition()));
        return isTrueIfEmpty ? Expressions.not(exists) : exists;
      }
    }
    return comparison;
  }
}

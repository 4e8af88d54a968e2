package io.docfed.planner.rewrite;

import io.docfed.model.expression.AggregateFunction;
import io.docfed.model.expression.Expression;
import io.docfed.planner.logical.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * A search evaluates the operands of AND and OR in any order. So a residual that can fail, such as
 * the division in {@code x = 0 OR 1 / x > 2}, repeats the earlier operands that read nothing but
 * its own inputs. The condition matches the same documents, and needs no further field.
 */
final class ResidualGuards {
  private static final int MAX_GUARD_NODE_COUNT = 100;

  /** Bounds the pairs of a residual and an earlier operand, whose count is quadratic. */
  private int remainingPairCount = 1000;

  /** Returns the conjunction or disjunction of the operands, each converted by the normalizer. */
  Condition combineOperands(
      List<Expression> operands,
      boolean isConjunction,
      Function<Expression, Condition> normalizer) {
    List<Condition> conditions = new ArrayList<>(operands.size());
    List<Expression> guards = new ArrayList<>();
    int examinedCount = 0;
    for (Expression operand : operands) {
      Condition condition = normalizer.apply(operand);
      if (hasResidual(condition) && Expressions.hasUndefinedInputs(operand)) {
        for (; examinedCount < conditions.size(); examinedCount++) {
          Expression earlier = operands.get(examinedCount);
          if (Expressions.countNodes(earlier) <= MAX_GUARD_NODE_COUNT
              && !Expressions.isConstant(earlier)) {
            guards.add(earlier);
          }
        }
        condition = guards.isEmpty() ? condition : guardCondition(condition, guards, isConjunction);
      }
      conditions.add(condition);
    }
    return isConjunction ? Condition.allOf(conditions) : Condition.anyOf(conditions);
  }

  private static boolean hasResidual(Condition condition) {
    return switch (condition) {
      case Condition.All all -> all.operands().stream().anyMatch(ResidualGuards::hasResidual);
      case Condition.Any any -> any.operands().stream().anyMatch(ResidualGuards::hasResidual);
      default -> condition instanceof Condition.Residual;
    };
  }

  private Condition guardCondition(
      Condition condition, List<Expression> guards, boolean isConjunction) {
    Function<Condition, Condition> guarding =
        operand -> guardCondition(operand, guards, isConjunction);
    return switch (condition) {
      case Condition.All all -> new Condition.All(all.operands().stream().map(guarding).toList());
      case Condition.Any any -> new Condition.Any(any.operands().stream().map(guarding).toList());
      case Condition.Residual(Expression residual)
          when remainingPairCount > 0 && Expressions.hasUndefinedInputs(residual) ->
          new Condition.Residual(guardResidual(residual, guards, isConjunction));
      default -> condition;
    };
  }

  private Expression guardResidual(
      Expression residual, List<Expression> guards, boolean isConjunction) {
    remainingPairCount -= guards.size();
    Set<Object> inputs = collectInputs(residual);
    List<Expression> operands = new ArrayList<>();
    for (Expression guard : guards) {
      if (inputs.containsAll(collectInputs(guard))) {
        operands.add(isConjunction ? Expressions.isTrue(guard) : guard);
      }
    }
    operands.add(residual);
    return isConjunction ? Expressions.and(operands) : Expressions.or(operands);
  }

  /**
   * Ignores variables, because repetitions of a subquery can have their own. The simplifier turns
   * {@code count(*) <> 0} into EXISTS, so those are the same input.
   */
  private static Set<Object> collectInputs(Expression expression) {
    return Expressions.flatten(expression).stream()
        .filter(Expressions::readsDocument)
        .<Object>map(
            node ->
                switch (node) {
                  case Expression.Exists exists ->
                      List.of(AggregateFunction.COUNT, exists.variable().collection());
                  case Expression.ItemAggregate aggregate ->
                      List.of(aggregate.function(), aggregate.variable().collection());
                  case Expression.ItemField item -> item.field();
                  default -> node;
                })
        .collect(Collectors.toSet());
  }
}

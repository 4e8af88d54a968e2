package io.docfed.planner.logical;

import io.docfed.model.expression.AggregateFunction;
import io.docfed.model.expression.ComparisonOperator;
import io.docfed.model.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which plans may run while some of their sources are unreachable.
 *
 * <p>A plan is <i>monotonic</i> if its rows over partial input are some of those over all input. An
 * aggregate or a limit is not. A partial answer may show their results, but no operator may use
 * them to decide whether a row exists.
 */
public final class PartialInput {
  private PartialInput() {}

  /** Returns whether missing rows cannot add a row, other than by moving it within a limit. */
  public static boolean isSafe(SelectPlan plan) {
    List<Grouping> groupings = plan.groupings();
    DerivedInput input = plan.input();
    if (groupings.isEmpty()) {
      return input == null || isSafe(input.root());
    }
    Grouping last = groupings.getLast();
    return isPreserved(last.having(), true, last)
        && hasNoAggregates(groupings.subList(0, groupings.size() - 1))
        && (input == null || isMonotonic(input.root()));
  }

  private static boolean isSafe(PlanNode<SelectPlan> node) {
    return switch (node) {
      case PlanNode.Query<SelectPlan> leaf -> isSafe(leaf.query());
      case PlanNode.Append<SelectPlan> union ->
          union.inputs().stream().allMatch(PartialInput::isSafe);
      default -> isMonotonic(node);
    };
  }

  private static boolean isMonotonic(SelectPlan plan) {
    DerivedInput input = plan.input();
    return !plan.hasLimit()
        && hasNoAggregates(plan.groupings())
        && (input == null || isMonotonic(input.root()));
  }

  private static boolean isMonotonic(PlanNode<SelectPlan> root) {
    return root.flatten().stream()
        .allMatch(
            node ->
                switch (node) {
                  case PlanNode.Query<SelectPlan> leaf -> isMonotonic(leaf.query());
                  case PlanNode.Values<SelectPlan> _,
                      PlanNode.TableFunction<SelectPlan> _,
                      PlanNode.Filter<SelectPlan> _,
                      PlanNode.Append<SelectPlan> _ ->
                      true;
                  case PlanNode.Join<SelectPlan> join -> join.kind() == PlanNode.Join.Kind.INNER;
                  default -> false;
                });
  }

  private static boolean hasNoAggregates(List<Grouping> groupings) {
    return groupings.stream().allMatch(grouping -> grouping.aggregates().isEmpty());
  }

  /**
   * Returns whether a condition that has the value for a group keeps it as the group gains rows.
   */
  private static boolean isPreserved(Expression condition, boolean value, Grouping grouping) {
    if (!readsAggregate(condition, grouping)) {
      return true;
    }
    return switch (condition) {
      case Expression.And _, Expression.Or _ ->
          condition.children().stream().allMatch(child -> isPreserved(child, value, grouping));
      case Expression.Not(Expression operand) -> isPreserved(operand, !value, grouping);
      case Expression.Comparison(
              ComparisonOperator operator,
              Expression left,
              Expression right) -> {
        ComparisonOperator expected = value ? operator : operator.negate();
        yield isPreservedBound(left, expected, right, grouping)
            || isPreservedBound(right, expected.commute(), left, grouping);
      }
      default ->
          findFunction(condition, grouping)
              == (value ? AggregateFunction.BOOL_OR : AggregateFunction.BOOL_AND);
    };
  }

  private static boolean isPreservedBound(
      Expression operand, ComparisonOperator operator, Expression bound, Grouping grouping) {
    return !readsAggregate(bound, grouping)
        && switch (findFunction(operand, grouping)) {
          case COUNT, MAX -> operator.test(1) && !operator.test(-1);
          case MIN -> operator.test(-1) && !operator.test(1);
          case null, default -> false;
        };
  }

  private static @Nullable AggregateFunction findFunction(Expression slot, Grouping grouping) {
    return grouping.aggregates().stream()
        .filter(aggregate -> aggregate.slot().equals(slot))
        .map(Grouping.Aggregate::function)
        .findFirst()
        .orElse(null);
  }

  private static boolean readsAggregate(Expression expression, Grouping grouping) {
    return Expressions.readsSlot(
        expression, grouping.aggregates().stream().map(Grouping.Aggregate::slot).toList());
  }
}

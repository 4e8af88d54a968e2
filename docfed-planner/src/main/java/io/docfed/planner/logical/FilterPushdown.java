package io.docfed.planner.logical;

import com.google.common.collect.Iterables;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.And;
import io.docfed.model.expression.Expression.Comparison;
import io.docfed.model.expression.Expression.Exists;
import io.docfed.model.expression.Expression.InList;
import io.docfed.model.expression.Expression.Literal;
import io.docfed.model.expression.Expression.Or;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.model.expression.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Moves conditions toward the scans: those of a statement when it is planned, and dynamic filters
 * while it runs. A dynamic filter holds values that a join has read from its other input.
 */
public final class FilterPushdown {
  private FilterPushdown() {}

  /**
   * Returns the conjuncts that can be applied to one input of the node, over that input's slots.
   */
  public static <Q> List<Expression> moveToInput(
      PlanNode<Q> node, PlanNode<Q> input, List<Expression> conjuncts) {
    return conjuncts.stream()
        .map(conjunct -> moveToInput(node, input, conjunct))
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns null if removing the input's rows could change rows that satisfy the conjunct. */
  @SuppressWarnings("ReferenceEquality") // Two inputs may be equal trees.
  static <Q> @Nullable Expression moveToInput(
      PlanNode<Q> node, PlanNode<Q> input, Expression conjunct) {
    boolean isMovable =
        switch (node) {
          case PlanNode.Append<Q> _, PlanNode.SetOperation<Q> _, PlanNode.Filter<Q> _ -> true;
          case PlanNode.Join<Q> join ->
              input == join.left()
                  ? join.kind() != PlanNode.Join.Kind.FULL
                      && !Expressions.readsSlot(conjunct, join.right().slots())
                  : join.kind() == PlanNode.Join.Kind.INNER
                      && !Expressions.readsSlot(conjunct, join.left().slots());
          case PlanNode.Apply<Q> apply ->
              input == apply.input()
                  && apply.rowNumber() == null
                  && !Expressions.readsSlot(conjunct, apply.subplan().slots());
          case PlanNode.Window<Q> window ->
              !Expressions.readsSlot(
                  conjunct,
                  window.slots().stream()
                      .filter(slot -> !window.calls().getFirst().partitionKeys().contains(slot))
                      .toList());
          default -> false;
        };
    if (!isMovable) {
      return null;
    }
    return isPositional(node)
        ? Expressions.replace(conjunct, node.slots(), input.slots())
        : conjunct;
  }

  /** Returns whether the node's columns correspond to those of each input by position. */
  public static boolean isPositional(PlanNode<?> node) {
    return node instanceof PlanNode.Append
        || node instanceof PlanNode.SetOperation
        || node instanceof PlanNode.RecursiveUnion;
  }

  /**
   * Returns whether a condition only compares leaves, so that it can be a dynamic filter. It cannot
   * fail, so it needs no guard against documents that a policy hides.
   */
  public static boolean isSimple(Expression condition) {
    return switch (condition) {
      case And _, Or _ -> condition.children().stream().allMatch(FilterPushdown::isSimple);
      case Comparison _, InList _ ->
          condition.children().stream().allMatch(Expression.Leaf.class::isInstance);
      default -> condition instanceof Literal;
    };
  }

  /**
   * Returns a plan without some of the rows that fail the dynamic filters.
   *
   * @param slots hold the plan's columns, and are what the filters read
   */
  public static SelectPlan restrict(
      SelectPlan plan, List<Parameter> slots, List<Expression> filters) {
    if (filters.isEmpty() || plan.hasLimit()) {
      return plan;
    }
    List<Expression> values =
        OutputColumn.listValues(plan.columns()).stream()
            .map(
                value ->
                    PlanOptimizer.resolveSlot(Expressions.removeDeferral(value), plan.groupings()))
            .toList();
    List<Parameter> groupSlots =
        plan.groupings().stream().flatMap(grouping -> grouping.getSlots().stream()).toList();
    boolean isOneGroup = plan.groupings().stream().anyMatch(grouping -> grouping.keys().isEmpty());
    SelectPlan restricted = plan;
    for (Expression filter : isOneGroup ? List.<Expression>of() : filters) {
      Expression moved = Expressions.replace(filter, slots, values);
      if (isSimple(moved) && !Expressions.readsSlot(moved, groupSlots)) {
        restricted = restrictSource(restricted, moved);
      }
    }
    return restricted;
  }

  private static SelectPlan restrictSource(SelectPlan plan, Expression condition) {
    DerivedInput input = plan.input();
    if (input != null) {
      return plan.withSource(null, input.withRoot(input.root().filter(condition)), plan.joins());
    }
    Expression filter = Objects.requireNonNull(plan.filter());
    List<ItemJoin> readJoins =
        plan.joins().stream()
            .filter(join -> Expressions.readsVariable(condition, join.variable()))
            .toList();
    if (readJoins.isEmpty()) {
      return plan.withSource(Expressions.and(filter, condition), null, plan.joins());
    }
    ItemJoin join = readJoins.getFirst();
    if (readJoins.size() > 1 || join.outer()) {
      return plan;
    }
    List<ItemJoin> joins = new ArrayList<>(plan.joins());
    joins.set(
        joins.indexOf(join),
        new ItemJoin(
            join.variable(), false, Expressions.and(join.condition(), condition), Expression.TRUE));
    return plan.withSource(
        requireItem(filter, join.variable(), condition), null, List.copyOf(joins));
  }

  /**
   * Extends the filter's own test of the variable's items if it has one, which saves a subquery.
   */
  private static Expression requireItem(
      Expression filter, Variable variable, Expression condition) {
    List<Expression> conjuncts = new ArrayList<>(Expressions.getConjuncts(filter));
    int index =
        Iterables.indexOf(
            conjuncts,
            conjunct -> conjunct instanceof Exists exists && exists.variable().equals(variable));
    Expression known = index < 0 ? Expression.TRUE : ((Exists) conjuncts.remove(index)).condition();
    conjuncts.add(JoinNormalizer.quantify(variable, Expressions.and(condition, known)));
    return Expressions.and(conjuncts);
  }
}

package io.docfed.planner.logical;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.docfed.model.expression.ComparisonOperator;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Comparison;
import io.docfed.model.expression.Expression.Identity;
import io.docfed.model.expression.Expression.Parameter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Pushes conditions down a tree, and chooses the order and the keys of its joins. */
final class JoinPlanner {
  private final @Nullable Expression leadingSlot;

  /** Of the inputs of inner joins, the one with leadingSlot comes first, and gives their order. */
  JoinPlanner(@Nullable Expression leadingSlot) {
    this.leadingSlot = leadingSlot;
  }

  /** Returns an equivalent of the node's rows for which the condition is true. */
  PlanNode<QueryBlock> plan(PlanNode<QueryBlock> node, Expression condition) {
    List<Expression> conjuncts = new ArrayList<>(Expressions.getConjuncts(condition));
    // Below a join, a conjunct that can fail would see rows that the join removes.
    Expression fallible = remove(conjuncts, Expressions::hasUndefinedInputs);
    PlanNode<QueryBlock> planned =
        switch (node) {
          case PlanNode.Query<QueryBlock> query -> filterQuery(query, conjuncts);
          case PlanNode.Filter<QueryBlock> filter ->
              plan(filter.input(), Expressions.and(filter.condition(), Expressions.and(conjuncts)));
          case PlanNode.Join<QueryBlock> join -> planJoin(join, conjuncts);
          default -> pushThrough(node, conjuncts);
        };
    return planned.filter(fallible);
  }

  private static PlanNode<QueryBlock> filterQuery(
      PlanNode.Query<QueryBlock> leaf, List<Expression> conjuncts) {
    QueryBlock block = leaf.query();
    List<Expression> values = block.listValues();
    List<Expression> moved = new ArrayList<>();
    List<Expression> remaining = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      Expression inner =
          block.hasLimit() ? null : QueryBlock.substitute(conjunct, leaf.slots(), values);
      (inner == null ? remaining : moved).add(inner == null ? conjunct : inner);
    }
    return new PlanNode.Query<>(block.filter(Expressions.and(moved)), leaf.slots())
        .filter(Expressions.and(remaining));
  }

  private PlanNode<QueryBlock> pushThrough(PlanNode<QueryBlock> node, List<Expression> conjuncts) {
    List<PlanNode<QueryBlock>> inputs = node.listInputs();
    Expression remaining =
        remove(
            conjuncts,
            conjunct ->
                inputs.stream()
                    .allMatch(input -> FilterPushdown.moveToInput(node, input, conjunct) == null));
    return node.mapInputs(
            input ->
                plan(input, Expressions.and(FilterPushdown.moveToInput(node, input, conjuncts))))
        .filter(remaining);
  }

  private PlanNode<QueryBlock> planJoin(
      PlanNode.Join<QueryBlock> declared, List<Expression> conjuncts) {
    PlanNode.Join<QueryBlock> join = dropRejectedPadding(declared, Expressions.and(conjuncts));
    if (join.kind() == PlanNode.Join.Kind.INNER) {
      return planInnerJoins(join, conjuncts);
    }
    List<Expression> on =
        new ArrayList<>(Expressions.getConjuncts(Simplifier.simplifyFilter(join.condition())));
    boolean isLeft = join.kind() == PlanNode.Join.Kind.LEFT;
    Expression rightCondition =
        remove(
            on,
            conjunct ->
                isLeft
                    && !Expressions.hasUndefinedInputs(conjunct)
                    && !Expressions.readsSlot(conjunct, join.left().slots()));
    Expression leftCondition =
        remove(
            conjuncts, conjunct -> FilterPushdown.moveToInput(join, join.left(), conjunct) != null);
    return createJoin(
            join.kind(), plan(join.left(), leftCondition), plan(join.right(), rightCondition), on)
        .filter(Expressions.and(conjuncts));
  }

  /** An outer join need not pad a side whose NULL values fail the condition above it. */
  private static PlanNode.Join<QueryBlock> dropRejectedPadding(
      PlanNode.Join<QueryBlock> join, Expression condition) {
    boolean padsRight =
        join.kind() != PlanNode.Join.Kind.INNER && !rejectsNull(condition, join.right());
    boolean padsLeft =
        join.kind() == PlanNode.Join.Kind.FULL && !rejectsNull(condition, join.left());
    if (padsLeft) {
      return padsRight
          ? join
          : new PlanNode.Join<>(
              PlanNode.Join.Kind.LEFT, join.right(), join.left(), List.of(), join.condition());
    }
    return new PlanNode.Join<>(
        padsRight ? PlanNode.Join.Kind.LEFT : PlanNode.Join.Kind.INNER,
        join.left(),
        join.right(),
        List.of(),
        join.condition());
  }

  private static boolean rejectsNull(Expression condition, PlanNode<QueryBlock> side) {
    List<Parameter> slots = side.slots();
    List<Expression> nulls =
        slots.stream().map(slot -> Expressions.createNull(slot.type())).toList();
    return Simplifier.simplifyFilter(Expressions.replace(condition, slots, nulls))
        .equals(Expressions.FALSE);
  }

  /** Each further input is the first that an equality links to those before it, if any is. */
  private PlanNode<QueryBlock> planInnerJoins(
      PlanNode.Join<QueryBlock> root, List<Expression> conjuncts) {
    List<PlanNode<QueryBlock>> inputs = new ArrayList<>();
    collectInputs(root, inputs, conjuncts);
    mergeDocumentScans(inputs, conjuncts);
    int leadingIndex = Iterables.indexOf(inputs, input -> input.slots().contains(leadingSlot));
    Set<Parameter> pendingSlots = new HashSet<>(root.slots());
    PlanNode<QueryBlock> joined = null;
    while (!inputs.isEmpty()) {
      PlanNode<QueryBlock> next =
          inputs.remove(
              Math.max(
                  0, joined == null ? leadingIndex : findLinkedInput(joined, inputs, conjuncts)));
      Set<Parameter> otherSlots =
          Sets.difference(Set.copyOf(root.slots()), Set.copyOf(next.slots()));
      PlanNode<QueryBlock> input =
          plan(
              next,
              remove(
                  conjuncts,
                  conjunct ->
                      !Expressions.hasUndefinedInputs(conjunct)
                          && !Expressions.readsSlot(conjunct, otherSlots)));
      next.slots().forEach(pendingSlots::remove);
      joined =
          joined == null
              ? input
              : createJoin(
                  PlanNode.Join.Kind.INNER,
                  joined,
                  input,
                  Expressions.getConjuncts(
                      remove(
                          conjuncts, conjunct -> !Expressions.readsSlot(conjunct, pendingSlots))));
    }
    return Objects.requireNonNull(joined).filter(Expressions.and(conjuncts));
  }

  private static void collectInputs(
      PlanNode<QueryBlock> node, List<PlanNode<QueryBlock>> inputs, List<Expression> conjuncts) {
    if (node instanceof PlanNode.Join<QueryBlock> join && join.kind() == PlanNode.Join.Kind.INNER) {
      collectInputs(join.left(), inputs, conjuncts);
      collectInputs(join.right(), inputs, conjuncts);
      conjuncts.addAll(Expressions.getConjuncts(Simplifier.simplifyFilter(join.condition())));
    } else {
      inputs.add(node);
    }
  }

  /** Scans that an equality of identities joins become one search, with all their filters. */
  private static void mergeDocumentScans(
      List<PlanNode<QueryBlock>> inputs, List<Expression> conjuncts) {
    for (Expression conjunct : conjuncts) {
      if (conjunct instanceof Comparison comparison
          && comparison.operator() == ComparisonOperator.EQUAL) {
        int first = Iterables.indexOf(inputs, input -> isIdentityOf(input, comparison.left()));
        int second = Iterables.indexOf(inputs, input -> isIdentityOf(input, comparison.right()));
        if (first >= 0 && second >= 0 && first != second) {
          PlanNode<QueryBlock> later = inputs.remove(Math.max(first, second));
          int index = Math.min(first, second);
          inputs.set(
              index,
              merge(
                  (PlanNode.Query<QueryBlock>) inputs.get(index),
                  (PlanNode.Query<QueryBlock>) later));
        }
      }
    }
  }

  private static boolean isIdentityOf(PlanNode<QueryBlock> input, Expression value) {
    return input instanceof PlanNode.Query<QueryBlock>(QueryBlock block, List<Parameter> slots)
        && block.isPerDocument()
        && slots.contains(value)
        && block.listValues().get(slots.indexOf(value)) instanceof Identity;
  }

  private static PlanNode<QueryBlock> merge(
      PlanNode.Query<QueryBlock> first, PlanNode.Query<QueryBlock> second) {
    QueryBlock left = first.query();
    QueryBlock right = second.query();
    QueryBlock.Source source =
        new QueryBlock.Source(
            null,
            concatenate(left.source().joins(), right.source().joins()),
            Expressions.and(left.source().condition(), right.source().condition()));
    return new PlanNode.Query<>(
        new QueryBlock(
            source,
            List.of(),
            left.identity(),
            QueryBlock.Output.of(concatenate(left.getColumns(), right.getColumns()), false)),
        concatenate(first.slots(), second.slots()));
  }

  /** Returns -1 if no equality links an input to the joined ones. */
  private static int findLinkedInput(
      PlanNode<QueryBlock> joined, List<PlanNode<QueryBlock>> inputs, List<Expression> conjuncts) {
    return Iterables.indexOf(
        inputs,
        input -> !createJoin(PlanNode.Join.Kind.INNER, joined, input, conjuncts).keys().isEmpty());
  }

  private static PlanNode.Join<QueryBlock> createJoin(
      PlanNode.Join.Kind kind,
      PlanNode<QueryBlock> left,
      PlanNode<QueryBlock> right,
      List<Expression> conjuncts) {
    Set<Parameter> leftSlots = Set.copyOf(left.slots());
    Set<Parameter> rightSlots = Set.copyOf(right.slots());
    List<JoinKey> keys = new ArrayList<>();
    List<Expression> remaining = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      JoinKey key =
          JoinKey.tryCreate(
              conjunct,
              value ->
                  Expressions.readsSlot(value, leftSlots)
                      && !Expressions.readsSlot(value, rightSlots),
              value ->
                  Expressions.readsSlot(value, rightSlots)
                      && !Expressions.readsSlot(value, leftSlots));
      if (key == null) {
        remaining.add(conjunct);
      } else {
        keys.add(key);
      }
    }
    return new PlanNode.Join<>(kind, left, right, List.copyOf(keys), Expressions.and(remaining));
  }

  /** Removes the conjuncts that pass the test from the list, and returns their conjunction. */
  private static Expression remove(List<Expression> conjuncts, Predicate<Expression> test) {
    List<Expression> removed = conjuncts.stream().filter(test).toList();
    conjuncts.removeIf(test);
    return Expressions.and(removed);
  }

  private static <T> List<T> concatenate(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}

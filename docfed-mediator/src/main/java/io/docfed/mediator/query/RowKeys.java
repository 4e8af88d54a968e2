package io.docfed.mediator.query;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import io.docfed.mediator.operator.TupleOrder;
import io.docfed.model.expression.Expression;
import io.docfed.planner.logical.DerivedInput;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.Grouping;
import io.docfed.planner.logical.ItemJoin;
import io.docfed.planner.logical.PlanOptimizer;
import io.docfed.planner.logical.SelectPlan;
import io.docfed.planner.logical.SortKey;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The sort keys that identify a row of a plan, however its other values change. Immutable. */
final class RowKeys {
  /** Longer text is replaced by its hash, unless it is the identity. */
  private static final int MAX_TEXT_LENGTH = 63;

  private final List<Expression> expressions;
  private final int[] tupleIndexes;
  private final int identityIndex;

  RowKeys(SelectPlan plan) {
    expressions = listExpressions(plan);
    List<Expression> sortKeys = Lists.transform(plan.sortKeys(), SortKey::expression);
    tupleIndexes = expressions.stream().mapToInt(sortKeys::indexOf).toArray();
    identityIndex =
        Iterables.indexOf(
            expressions,
            key -> PlanOptimizer.resolveSlot(key, plan.groupings()) instanceof Expression.Identity);
  }

  private static List<Expression> listExpressions(SelectPlan plan) {
    if (!plan.groupings().isEmpty()) {
      return listGroupKeys(plan);
    }
    DerivedInput input = plan.input();
    if (input != null) {
      return List.of(input.ordinal());
    }
    return plan.sortKeys().stream()
        .map(SortKey::expression)
        .filter(key -> isStoredKey(key, plan))
        .toList();
  }

  private static boolean isStoredKey(Expression expression, SelectPlan plan) {
    return expression instanceof Expression.Identity
        || plan.joins().stream()
            .anyMatch(join -> Expressions.getKey(join.variable()).equals(expression));
  }

  /** Omits a key that the identity and the item keys among the group's keys determine. */
  private static List<Expression> listGroupKeys(SelectPlan plan) {
    Grouping grouping = plan.groupings().getLast();
    List<Expression> values =
        grouping.keys().stream()
            .map(key -> PlanOptimizer.resolveSlot(key.slot(), plan.groupings()))
            .toList();
    List<ItemJoin> mergedJoins =
        plan.joins().stream()
            .filter(join -> !values.contains(Expressions.getKey(join.variable())))
            .toList();
    List<Expression> keys = new ArrayList<>();
    for (int i = 0; i < values.size(); i++) {
      Expression value = values.get(i);
      if (!ScanOrder.isPerDocument(grouping, plan)
          || isStoredKey(value, plan)
          || mergedJoins.stream()
              .anyMatch(join -> Expressions.readsVariable(value, join.variable()))
          || plan.groupings().stream()
              .anyMatch(inner -> Expressions.contains(value, inner.getSlots()::contains))) {
        keys.add(grouping.keys().get(i).slot());
      }
    }
    return keys;
  }

  boolean contains(Expression expression) {
    return expressions.contains(expression);
  }

  /** Returns the index of the document's identity within a row key, or -1. */
  int getIdentityIndex() {
    return identityIndex;
  }

  @Nullable Object[] extractKey(@Nullable Object[] tuple) {
    @Nullable Object[] key = new Object[tupleIndexes.length];
    for (int i = 0; i < key.length; i++) {
      Object value = tuple[tupleIndexes[i]];
      if (value instanceof String text && text.length() > MAX_TEXT_LENGTH && i != identityIndex) {
        value = Hashing.sha256().hashUnencodedChars(text).toString();
      }
      key[i] = value instanceof BigDecimal number ? number.stripTrailingZeros() : value;
    }
    return key;
  }

  /** Returns an empty set of row keys. */
  Set<@Nullable Object[]> createSet() {
    return new TreeSet<>(TupleOrder.createAscending(tupleIndexes.length));
  }
}

package io.docfed.mediator.query;

import io.docfed.mediator.read.DocumentReader;
import io.docfed.mediator.read.Projection;
import io.docfed.model.expression.Expression;
import io.docfed.planner.logical.DerivedInput;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.PlanOptimizer;
import io.docfed.planner.logical.SelectPlan;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Finds the sort keys that the owner of a read-only source can change between two pages.
 *
 * @param unversionedSlots the results of uncorrelated subqueries that may depend on such a source
 */
record OrderStability(
    PreparedQuery query, RowKeys rowKeys, Set<Expression> unversionedSlots, DocumentReader reader) {
  /** Returns the number of leading sort keys that a row keeps while it exists. */
  int countStableKeys() {
    if (unversionedSlots.isEmpty() && !reader.mayHaveReadOnlySource()) {
      return query.plan().sortKeys().size();
    }
    return (int)
        query.plan().sortKeys().stream().takeWhile(key -> !mayChange(key.expression())).count();
  }

  /** Returns whether only an ordinal identifies a row, which shifts when other rows change. */
  boolean hasUnstableOrdinal() {
    return query.plan().input() != null
        && query.plan().groupings().isEmpty()
        && mayRowsChange(query);
  }

  private boolean mayChange(Expression expression) {
    if (rowKeys.contains(expression)) {
      return false;
    }
    if (expression instanceof Expression.Parameter slot) {
      Expression value = PlanOptimizer.resolveSlot(slot, query.plan().groupings());
      if (!value.equals(slot)) {
        return mayChange(value);
      }
      return isRowSlot(slot) ? mayRowsChange(query) : unversionedSlots.contains(slot);
    }
    return (Expressions.readsDocument(expression)
            && readsReadOnlySource(
                query, Projection.readBy(query.getAccess().getSchema(), List.of(expression))))
        || expression.children().stream().anyMatch(this::mayChange);
  }

  private boolean isRowSlot(Expression.Parameter slot) {
    SelectPlan plan = query.plan();
    DerivedInput input = plan.input();
    return (input != null && input.slots().contains(slot))
        || plan.groupings().stream().anyMatch(grouping -> grouping.getSlots().contains(slot));
  }

  private boolean mayRowsChange(PreparedQuery rows) {
    if (!unversionedSlots.isEmpty()) {
      return true;
    }
    return rows.plan().input() != null
        ? rows.getBranches().stream().anyMatch(this::mayRowsChange)
        : readsReadOnlySource(rows, Projection.EXISTENCE)
            || rows.listProjections().stream()
                .anyMatch(projection -> readsReadOnlySource(rows, projection));
  }

  private boolean readsReadOnlySource(PreparedQuery rows, Projection projection) {
    Expression filter = Objects.requireNonNullElse(rows.plan().filter(), Expression.TRUE);
    return !reader.findReadOnlySources(filter, projection).isEmpty();
  }
}

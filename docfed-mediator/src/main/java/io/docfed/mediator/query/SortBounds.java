package io.docfed.mediator.query;

import com.google.common.collect.Iterators;
import io.docfed.mediator.io.ExternalSorter;
import io.docfed.mediator.operator.TupleOrder;
import io.docfed.mediator.read.Projection;
import io.docfed.mediator.read.Scan;
import io.docfed.model.DocfedException;
import io.docfed.model.expression.ComparisonOperator;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Comparison;
import io.docfed.model.expression.Expression.HeaderField;
import io.docfed.model.expression.Expression.Literal;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Order;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.PlanOptimizer;
import io.docfed.planner.logical.SelectPlan;
import io.docfed.planner.logical.SortKey;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Bounds a sort whose first key is a header field, so that it reads few more documents than it
 * returns. A scan in the field's order could repeat or miss a document whose owner changes the
 * value, so it only suggests a bound. The sort then reads each document within the bound once.
 */
final class SortBounds {
  private final SortKey key;
  private final Field field;
  private final Expression filter;
  private final boolean canScanInOrder;
  private final @Nullable Object lastValue;
  private final Pipeline.Environment environment;

  private SortBounds(
      PreparedQuery query,
      Field field,
      @Nullable Object lastValue,
      Pipeline.Environment environment) {
    key = query.plan().sortKeys().getFirst();
    this.field = field;
    filter = Objects.requireNonNull(query.plan().filter());
    canScanInOrder = query.scanOrder().order().field() != null;
    this.lastValue = lastValue;
    this.environment = environment;
  }

  /** Returns null unless the rows are sorted by a header field of their document first. */
  static @Nullable SortBounds tryCreate(
      PreparedQuery query,
      @Nullable Object @Nullable [] resumeKey,
      Pipeline.Environment environment) {
    SelectPlan plan = query.plan();
    if (plan.input() != null
        || plan.sortKeys().isEmpty()
        || !plan.groupings().stream().allMatch(grouping -> ScanOrder.isPerDocument(grouping, plan))
        || !(PlanOptimizer.resolveSlot(plan.sortKeys().getFirst().expression(), plan.groupings())
            instanceof HeaderField(Field field))) {
      return null;
    }
    return new SortBounds(query, field, resumeKey == null ? null : resumeKey[0], environment);
  }

  /** Returns a condition on the documents that can have rows after the previous page. */
  Expression createStart() {
    return lastValue == null
        ? Expression.TRUE
        : compare(ComparisonOperator.GREATER_OR_EQUAL, lastValue);
  }

  /**
   * Returns a condition that about documentCount documents after the previous page satisfy, and
   * that holds for a prefix of the order. Returns null if there is no such bound.
   */
  @Nullable Expression findEnd(int documentCount) {
    Expression remaining =
        lastValue == null
            ? filter
            : Expressions.and(filter, compare(ComparisonOperator.GREATER, lastValue));
    Iterator<@Nullable Object[]> values =
        canScanInOrder
            ? scanInOrder(remaining, documentCount)
            : sortValues(remaining, documentCount);
    @Nullable Object[] last = Iterators.get(values, documentCount - 1, null);
    if (!canScanInOrder) {
      // Frees the sorter's memory.
      values.forEachRemaining(_ -> {});
    }
    Object value = last == null ? null : last[0];
    return value == null ? null : compare(ComparisonOperator.LESS_OR_EQUAL, value);
  }

  private Iterator<@Nullable Object[]> scanInOrder(Expression remaining, int count) {
    Scan scan =
        new Scan(remaining, new Order(field, key.descending()), null, count, Projection.EMPTY);
    return Iterators.transform(
        environment.reader().scan(scan), document -> toTuple(document.getPosition().sortValue()));
  }

  private Iterator<@Nullable Object[]> sortValues(Expression remaining, int count) {
    Scan scan =
        new Scan(
            remaining,
            Order.IDENTITY_DESCENDING,
            null,
            Long.MAX_VALUE,
            new Projection(List.of(field), List.of()));
    ExternalSorter<@Nullable Object[]> sorter =
        environment.context().createSorter(new TupleOrder(List.of(key)), count);
    environment
        .reader()
        .scan(scan)
        .forEachRemaining(
            document -> {
              try {
                sorter.add(toTuple(document.getHeaderValue(field)));
              } catch (DocfedException e) {
                environment.context().markPartialOrRethrow(e);
              }
            });
    return sorter.finish();
  }

  private @Nullable Object[] toTuple(@Nullable Object storedValue) {
    @Nullable Object[] tuple = new Object[1];
    tuple[0] = field.type().toSqlValue(storedValue);
    return tuple;
  }

  /** Compares positions in the order: a value is GREATER if it is sorted later. */
  private Expression compare(ComparisonOperator operator, Object value) {
    Expression reference = new HeaderField(field);
    Expression comparison =
        new Comparison(
            key.descending() ? operator.commute() : operator,
            reference,
            new Literal(value, field.type()));
    return field.mayReadAsNull() && operator.test(key.nullsFirst() ? -1 : 1)
        ? Expressions.or(comparison, new Expression.IsNull(reference))
        : comparison;
  }
}

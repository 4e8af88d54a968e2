package io.docfed.mediator.query;

import com.google.common.collect.Iterators;
import io.docfed.mediator.operator.GroupTable;
import io.docfed.mediator.operator.OperatorContext;
import io.docfed.mediator.read.DocumentReader;
import io.docfed.mediator.read.HeaderAggregation;
import io.docfed.mediator.read.ItemAggregation;
import io.docfed.model.expression.Accumulator;
import io.docfed.model.expression.AggregateFunction;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.HeaderField;
import io.docfed.model.expression.Expression.ItemAggregate;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.value.Row;
import io.docfed.planner.logical.Grouping;
import io.docfed.planner.logical.ItemJoin;
import io.docfed.planner.logical.SelectPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Computes a plan's first grouping from the reader's partial results, so that its rows are never
 * assembled. That needs header fields as its keys, and either aggregates of header fields, or
 * counts, sums and averages over one inner join.
 */
final class SourceGrouping {
  private static final Set<AggregateFunction> DECOMPOSABLE_FUNCTIONS =
      Set.of(
          AggregateFunction.COUNT,
          AggregateFunction.SUM,
          AggregateFunction.MIN,
          AggregateFunction.MAX,
          AggregateFunction.AVG);

  private final Grouping grouping;
  private final List<Field> keyFields;

  /** The grouping's aggregates, with each average replaced by a sum and a count. */
  private final List<Grouping.Aggregate> partials;

  private final String operationName;
  private final Consumer<ItemAggregation.Sink> source;

  private SourceGrouping(
      Grouping grouping, String operationName, Consumer<ItemAggregation.Sink> source) {
    this.grouping = grouping;
    this.keyFields = listKeyFields(grouping);
    this.partials = listPartials(grouping);
    this.operationName = operationName;
    this.source = source;
  }

  /** Returns null if the plan's first grouping needs its rows. */
  static @Nullable SourceGrouping tryCreate(
      SelectPlan plan, DocumentReader reader, boolean allowPartial) {
    Expression filter = plan.filter();
    if (filter == null || plan.groupings().isEmpty()) {
      return null;
    }
    Grouping grouping = plan.groupings().getFirst();
    if (!grouping.keys().stream().allMatch(key -> key.expression() instanceof HeaderField)
        || !grouping.aggregates().stream()
            .allMatch(
                aggregate ->
                    !aggregate.distinct()
                        && DECOMPOSABLE_FUNCTIONS.contains(aggregate.function()))) {
      return null;
    }
    if (plan.joins().isEmpty()) {
      return tryAggregateHeaders(filter, grouping, reader, allowPartial);
    }
    ItemJoin join = plan.joins().getFirst();
    if (plan.joins().size() > 1 || join.outer()) {
      return null;
    }
    ItemAggregation aggregation =
        new ItemAggregation(
            filter,
            listKeyFields(grouping).stream()
                .distinct()
                .sorted(Comparator.comparingInt(Field::index))
                .toList(),
            listPartials(grouping).stream()
                .map(
                    partial ->
                        new ItemAggregate(
                            partial.function(),
                            false,
                            join.variable(),
                            partial.argument(),
                            join.condition(),
                            partial.slot().type()))
                .toList());
    return reader.canAggregateItems(aggregation)
        ? new SourceGrouping(
            grouping, "aggregate items", sink -> reader.aggregateItems(aggregation, sink))
        : null;
  }

  /** Returns the operation's name in a plan. */
  String getOperationName() {
    return operationName;
  }

  /** Returns each group's keys and results. */
  Iterator<@Nullable Object[]> computeGroups(OperatorContext context) {
    GroupTable table =
        new GroupTable(
            context,
            keyFields.size(),
            partials.stream()
                .map(
                    partial ->
                        partial.function() == AggregateFunction.COUNT
                            ? new Grouping.Aggregate(
                                AggregateFunction.SUM, false, partial.argument(), partial.slot())
                            : partial)
                .toList());
    source.accept((header, values) -> table.add(createTuple(header, values)));
    return Iterators.transform(table.finish(), this::combinePartials);
  }

  /** Returns whether a view can compute the aggregate on the type's stored values. */
  private static boolean acceptsStoredValues(AggregateFunction function, DataType type) {
    return function == AggregateFunction.SUM
        ? type.isExactNumeric()
        : function == AggregateFunction.COUNT || !type.isStructured();
  }

  /** A partial answer omits an unknown argument, but keeps the rest of its row. */
  private static @Nullable SourceGrouping tryAggregateHeaders(
      Expression filter, Grouping grouping, DocumentReader reader, boolean allowPartial) {
    List<HeaderAggregation.Aggregate> aggregates = new ArrayList<>();
    for (Grouping.Aggregate partial : listPartials(grouping)) {
      Field field = partial.argument() instanceof HeaderField header ? header.field() : null;
      if (!partial.isRowCount()
          && (field == null
              || allowPartial
              || !acceptsStoredValues(partial.function(), field.type()))) {
        return null;
      }
      aggregates.add(new HeaderAggregation.Aggregate(partial.function(), field));
    }
    HeaderAggregation aggregation =
        new HeaderAggregation(filter, listKeyFields(grouping), aggregates);
    boolean isCount = grouping.aggregates().stream().allMatch(Grouping.Aggregate::isRowCount);
    return new SourceGrouping(
        grouping,
        isCount ? "count" : "aggregate headers",
        sink -> {
          if (isCount && grouping.keys().isEmpty()) {
            Object[] counts = new Object[aggregates.size()];
            Arrays.fill(counts, reader.count(filter));
            sink.accept(Row.of(), counts);
          } else {
            reader.aggregateHeaders(aggregation, sink);
          }
        });
  }

  private static List<Field> listKeyFields(Grouping grouping) {
    return grouping.keys().stream().map(key -> ((HeaderField) key.expression()).field()).toList();
  }

  private static List<Grouping.Aggregate> listPartials(Grouping grouping) {
    List<Grouping.Aggregate> partials = new ArrayList<>();
    for (Grouping.Aggregate aggregate : grouping.aggregates()) {
      if (aggregate.function() != AggregateFunction.AVG) {
        partials.add(aggregate);
        continue;
      }
      Expression argument = aggregate.argument();
      Parameter count = new Parameter(aggregate.slot().index(), DataType.BIGINT);
      partials.add(
          new Grouping.Aggregate(AggregateFunction.SUM, false, argument, aggregate.slot()));
      partials.add(new Grouping.Aggregate(AggregateFunction.COUNT, false, argument, count));
    }
    return partials;
  }

  private @Nullable Object[] createTuple(Row header, @Nullable Object[] values) {
    @Nullable Object[] tuple = new Object[keyFields.size() + values.length];
    for (int i = 0; i < keyFields.size(); i++) {
      tuple[i] = keyFields.get(i).type().toSqlValue(header.get(keyFields.get(i)));
    }
    System.arraycopy(values, 0, tuple, keyFields.size(), values.length);
    return tuple;
  }

  private @Nullable Object[] combinePartials(@Nullable Object[] totals) {
    @Nullable Object[] group = Arrays.copyOf(totals, grouping.getSlots().size());
    int totalIndex = keyFields.size();
    int groupIndex = keyFields.size();
    for (Grouping.Aggregate aggregate : grouping.aggregates()) {
      Object total = totals[totalIndex++];
      group[groupIndex++] =
          switch (aggregate.function()) {
            // The count of no rows is 0, but the sum of no counts is NULL.
            case COUNT -> total == null ? (Object) 0L : total;
            case AVG ->
                Accumulator.computeAverage(total, totals[totalIndex++], aggregate.slot().type());
            default -> total;
          };
    }
    return group;
  }
}

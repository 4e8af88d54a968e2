package io.docfed.mediator.query;

import com.google.common.collect.Iterators;
import io.docfed.mediator.operator.GroupTable;
import io.docfed.mediator.operator.OperatorContext;
import io.docfed.mediator.read.DocumentReader;
import io.docfed.mediator.read.HeaderAggregation;
import io.docfed.mediator.read.ItemAggregation;
import io.docfed.mediator.read.RowAggregation;
import io.docfed.model.expression.Accumulator;
import io.docfed.model.expression.AggregateFunction;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.HeaderField;
import io.docfed.model.expression.Expression.ItemAggregate;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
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
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Computes a plan's first grouping from the reader's partial results, so that its rows are never
 * assembled. That needs decomposable aggregates of the headers, or of one inner join.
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

  /** The grouping's aggregates, with each average replaced by a sum and a count. */
  private final List<Grouping.Aggregate> partials;

  private final String operationName;

  /** Passes on tuples of the keys and the partials' inputs. */
  private final Consumer<Consumer<@Nullable Object[]>> source;

  private SourceGrouping(
      Grouping grouping, String operationName, Consumer<Consumer<@Nullable Object[]>> source) {
    this.grouping = grouping;
    this.partials = listPartials(grouping);
    this.operationName = operationName;
    this.source = source;
  }

  private static SourceGrouping createByHeaderFields(
      Grouping grouping, String operationName, Consumer<ItemAggregation.Sink> source) {
    List<Field> keyFields = listKeyFields(grouping);
    return new SourceGrouping(
        grouping,
        operationName,
        sink ->
            source.accept((header, values) -> sink.accept(createTuple(keyFields, header, values))));
  }

  /** Returns null if the plan's first grouping needs its rows. */
  static @Nullable SourceGrouping tryCreate(
      SelectPlan plan,
      Fragment header,
      DocumentReader reader,
      @Nullable Object[] slots,
      boolean allowPartial) {
    Expression filter = plan.filter();
    ItemJoin join = plan.joins().isEmpty() ? null : plan.joins().getFirst();
    if (filter == null
        || plan.groupings().isEmpty()
        || plan.joins().size() > 1
        || (join != null && join.outer())) {
      return null;
    }
    Grouping grouping = plan.groupings().getFirst();
    if (!grouping.aggregates().stream()
        .allMatch(aggregate -> DECOMPOSABLE_FUNCTIONS.contains(aggregate.function()))) {
      return null;
    }
    SourceGrouping byHeaderFields =
        tryGroupByHeaderFields(filter, join, grouping, reader, allowPartial);
    // A partial answer needs the rows, to determine which of its groups and values are certain.
    PushedGrouping pushed =
        allowPartial
                || (byHeaderFields != null
                    && join == null
                    && grouping.aggregates().stream().allMatch(Grouping.Aggregate::isRowCount))
            ? null
            : PushedGrouping.tryCreate(
                grouping.keys(), listPartials(grouping), header, join, slots);
    if (pushed == null) {
      return byHeaderFields;
    }
    RowAggregation aggregation = new RowAggregation(filter, pushed.getRowGrouping());
    RowAggregation.Pushdown pushdown = reader.findPushdown(aggregation);
    // A view serves both alike, but the sources add up each document for what it does not cover.
    if (pushdown == RowAggregation.Pushdown.NONE
        || (pushdown == RowAggregation.Pushdown.VIEWS && byHeaderFields != null)) {
      return byHeaderFields;
    }
    return new SourceGrouping(
        grouping,
        "aggregate rows",
        sink -> {
          Function<Row, @Nullable Object[]> converter = pushed.createConverter(slots);
          reader.aggregateRows(aggregation, group -> sink.accept(converter.apply(group)));
        });
  }

  /** Aggregates header fields, or counts and sums each document's items. */
  private static @Nullable SourceGrouping tryGroupByHeaderFields(
      Expression filter,
      @Nullable ItemJoin join,
      Grouping grouping,
      DocumentReader reader,
      boolean allowPartial) {
    if (!grouping.keys().stream().allMatch(key -> key.expression() instanceof HeaderField)
        || grouping.aggregates().stream().anyMatch(Grouping.Aggregate::distinct)) {
      return null;
    }
    if (join == null) {
      return tryAggregateHeaders(filter, grouping, reader, allowPartial);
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
    return !aggregation.aggregates().isEmpty() && reader.canAggregateItems(aggregation)
        ? createByHeaderFields(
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
            grouping.keys().size(),
            partials.stream()
                .map(
                    partial ->
                        partial.function() == AggregateFunction.COUNT && !partial.distinct()
                            ? new Grouping.Aggregate(
                                AggregateFunction.SUM, false, partial.argument(), partial.slot())
                            : partial)
                .toList());
    source.accept(table::add);
    return Iterators.transform(table.finish(), this::combinePartials);
  }

  /** Returns whether a view can compute the aggregate on the type's stored values. */
  static boolean acceptsStoredValues(AggregateFunction function, DataType type) {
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
    return createByHeaderFields(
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
          new Grouping.Aggregate(
              AggregateFunction.SUM, aggregate.distinct(), argument, aggregate.slot()));
      partials.add(
          new Grouping.Aggregate(AggregateFunction.COUNT, aggregate.distinct(), argument, count));
    }
    return partials;
  }

  private static @Nullable Object[] createTuple(
      List<Field> keyFields, Row header, @Nullable Object[] values) {
    @Nullable Object[] tuple = new Object[keyFields.size() + values.length];
    for (int i = 0; i < keyFields.size(); i++) {
      tuple[i] = keyFields.get(i).type().toSqlValue(header.get(keyFields.get(i)));
    }
    System.arraycopy(values, 0, tuple, keyFields.size(), values.length);
    return tuple;
  }

  private @Nullable Object[] combinePartials(@Nullable Object[] totals) {
    @Nullable Object[] group = Arrays.copyOf(totals, grouping.getSlots().size());
    int totalIndex = grouping.keys().size();
    int groupIndex = totalIndex;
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

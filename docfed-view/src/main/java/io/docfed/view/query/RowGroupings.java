package io.docfed.view.query;

import io.docfed.mediator.read.HeaderAggregation;
import io.docfed.mediator.read.ItemAggregation;
import io.docfed.model.expression.AggregateFunction;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.RowGrouping;
import io.docfed.model.value.Row;
import io.docfed.planner.rewrite.ItemTotal;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Expresses the aggregations that sources compute in other ways as the groupings of a view. */
final class RowGroupings {
  private RowGroupings() {}

  static RowGrouping convert(HeaderAggregation aggregation, Fragment header) {
    return new RowGrouping(
        Atom.of(header),
        aggregation.keyFields(),
        aggregation.aggregates().stream()
            .map(aggregate -> new RowGrouping.Measure(aggregate.function(), aggregate.field()))
            .toList());
  }

  /** It must have an aggregate, and each must be an {@link ItemTotal} of the same items. */
  static RowGrouping convert(ItemAggregation aggregation, @Nullable Object[] parameters) {
    List<ItemTotal> totals =
        aggregation.aggregates().stream()
            .map(aggregate -> Objects.requireNonNull(ItemTotal.analyze(aggregate, parameters)))
            .toList();
    return new RowGrouping(
        totals.getFirst().items(),
        aggregation.headerFields(),
        totals.stream()
            .map(ItemTotal::summedField)
            .map(
                field ->
                    new RowGrouping.Measure(
                        field == null ? AggregateFunction.COUNT : AggregateFunction.SUM, field))
            .toList());
  }

  /** Returns a sink of partial groups whose keys are header fields. */
  static Consumer<Row> adaptSink(RowGrouping grouping, ItemAggregation.Sink sink) {
    List<Field> keyFields = grouping.keyFields();
    int headerLength = keyFields.stream().mapToInt(Field::index).max().orElse(-1) + 1;
    return group -> {
      @Nullable Object[] header = new Object[headerLength];
      for (int i = 0; i < keyFields.size(); i++) {
        header[keyFields.get(i).index()] = group.get(i);
      }
      @Nullable Object[] values = new Object[grouping.measures().size()];
      for (int i = 0; i < values.length; i++) {
        values[i] = grouping.measures().get(i).toSqlValue(group.get(keyFields.size() + i));
      }
      sink.accept(new Row(header), values);
    };
  }
}

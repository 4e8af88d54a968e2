package io.docfed.view.query;

import io.docfed.mediator.read.HeaderAggregation;
import io.docfed.mediator.read.ItemAggregation;
import io.docfed.model.expression.AggregateFunction;
import io.docfed.model.expression.Expression;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.Output;
import io.docfed.planner.rewrite.ItemTotal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Aggregates of stored values, for each combination of values of some header fields. */
record ViewGrouping(List<Field> keyFields, List<Measure> measures) {
  /**
   * COUNT, SUM, MIN or MAX of one value for each document.
   *
   * @param input null to count documents
   */
  record Measure(AggregateFunction function, @Nullable Output input) {}

  static ViewGrouping of(HeaderAggregation aggregation) {
    return new ViewGrouping(
        aggregation.keyFields(),
        aggregation.aggregates().stream()
            .map(
                aggregate ->
                    new Measure(
                        aggregate.function(),
                        aggregate.field() == null
                            ? null
                            : new Output.HeaderValue(aggregate.field())))
            .toList());
  }

  /** Every aggregate must be an {@link ItemTotal}. */
  static ViewGrouping of(ItemAggregation aggregation, @Nullable Object[] parameters) {
    List<Measure> measures = new ArrayList<>();
    for (Expression.ItemAggregate aggregate : aggregation.aggregates()) {
      ItemTotal total = Objects.requireNonNull(ItemTotal.analyze(aggregate, parameters));
      measures.add(
          new Measure(
              AggregateFunction.SUM,
              total.summedField() == null
                  ? new Output.ItemCount(total.items())
                  : new Output.ItemSum(total.items(), total.summedField())));
    }
    return new ViewGrouping(aggregation.headerFields(), measures);
  }

  /** Returns the distinct values that the keys and the measures read. */
  List<Output> listInputs() {
    return Stream.concat(
            keyFields.stream().map(Output.HeaderValue::new),
            measures.stream().flatMap(measure -> Stream.ofNullable(measure.input())))
        .distinct()
        .toList();
  }

  /** Returns the distinct fields that the inputs read, in schema order. */
  List<Field> listFields() {
    return listInputs().stream()
        .flatMap(
            input ->
                switch (input) {
                  case Output.HeaderValue(Field field) -> Stream.of(field);
                  case Output.ItemCount(Atom items) -> Conditions.listFields(items).stream();
                  case Output.ItemSum(Atom items, Field field) ->
                      Stream.concat(Stream.of(field), Conditions.listFields(items).stream());
                })
        .distinct()
        .sorted(Comparator.comparingInt(Field::fragmentIndex).thenComparingInt(Field::index))
        .toList();
  }
}

package io.docfed.mediator.operator;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.docfed.mediator.io.ExternalSorter;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.planner.logical.PlanNode;
import io.docfed.planner.logical.SortKey;
import io.docfed.planner.logical.WindowCall;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one {@link PlanNode.Window}. It sorts only what the calls read, computes each partition, and
 * sorts the results back into the order of the input. For one use.
 *
 * <p>An entry is the partition keys, the sort keys, the row's index, the operands of each call, and
 * last the number of its peer group.
 */
final class WindowOperator {
  private final Operators operators;
  private final OperatorContext context;
  private final PlanNode.Window<LeafQuery> window;
  private final int partitionKeyCount;
  private final List<SortKey> keys = new ArrayList<>();

  WindowOperator(Operators operators, PlanNode.Window<LeafQuery> window) {
    this.operators = operators;
    this.context = operators.context();
    this.window = window;
    WindowCall first = window.calls().getFirst();
    partitionKeyCount = first.partitionKeys().size();
    first.partitionKeys().forEach(key -> keys.add(SortKey.of(key, false)));
    keys.addAll(first.order());
  }

  Iterator<@Nullable Object[]> open(Demand demand) {
    List<Expression> reads = new ArrayList<>(Lists.transform(keys, SortKey::expression));
    reads.add(Expression.TRUE);
    window.calls().forEach(call -> reads.addAll(WindowFunction.listOperands(call)));
    RowEvaluator evaluator = operators.createEvaluator();
    List<Parameter> inputSlots = window.input().slots();
    RowBuffer rows = new RowBuffer(context);
    ExternalSorter<@Nullable Object[]> entries =
        context.createSorter(
            new TupleOrder(
                Stream.concat(keys.stream(), Stream.of(SortKey.of(Expression.TRUE, false)))
                    .toList()),
            Long.MAX_VALUE);
    operators.consume(
        window.input(),
        Demand.forAll(demand.forInput(window, window.input()).filters()),
        row -> {
          evaluator.setRow(row, inputSlots);
          @Nullable Object[] entry = evaluator.evaluateAll(reads).toArray();
          entry[keys.size()] = (long) rows.size();
          entries.add(entry);
          rows.append(row);
        });
    // The index of a row follows its results.
    int resultCount = window.calls().size();
    ExternalSorter<@Nullable Object[]> results =
        context.createSorter(
            Comparator.comparingLong(result -> Tuples.getLong(result, resultCount)),
            Long.MAX_VALUE);
    TupleOrder.createAscending(partitionKeyCount)
        .mapRuns(entries.finish(), this::computePartition)
        .forEachRemaining(results::add);
    Iterator<@Nullable Object[]> sortedResults = results.finish();
    return Tuples.runAtEnd(
        Iterators.transform(
            rows.drain(), row -> Tuples.concatenate(row, sortedResults.next(), resultCount)),
        results::discard);
  }

  private Iterator<@Nullable Object[]> computePartition(Iterator<@Nullable Object[]> entries) {
    RowBuffer partition = new RowBuffer(context);
    TupleOrder peerOrder = new TupleOrder(keys);
    long groupNumber = 0;
    for (@Nullable Object[] previous = null; entries.hasNext(); ) {
      @Nullable Object[] entry = entries.next();
      groupNumber += previous != null && peerOrder.compare(previous, entry) != 0 ? 1 : 0;
      partition.append(Tuples.append(entry, groupNumber));
      previous = entry;
    }
    List<WindowFunction> functions = new ArrayList<>();
    int operandIndex = keys.size() + 1;
    for (int i = 0; i < window.calls().size(); i++) {
      WindowCall call = window.calls().get(i);
      functions.add(
          new WindowFunction(
              call, window.results().get(i).type(), partition, operandIndex, context));
      operandIndex += WindowFunction.listOperands(call).size();
    }
    return new AbstractIterator<>() {
      private int index;

      @Override
      protected @Nullable Object @Nullable [] computeNext() {
        if (index == partition.size()) {
          functions.forEach(WindowFunction::releaseMemory);
          partition.clear();
          return endOfData();
        }
        @Nullable Object[] result = new Object[functions.size() + 1];
        for (int i = 0; i < functions.size(); i++) {
          result[i] = functions.get(i).compute(index);
        }
        result[functions.size()] = partition.get(index++)[keys.size()];
        return result;
      }
    };
  }
}

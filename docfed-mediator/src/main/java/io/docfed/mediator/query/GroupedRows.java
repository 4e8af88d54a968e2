package io.docfed.mediator.query;

import io.docfed.mediator.operator.GroupTable;
import io.docfed.mediator.operator.OperatorContext;
import io.docfed.mediator.operator.RowEvaluator;
import io.docfed.mediator.operator.TupleOrder;
import io.docfed.planner.logical.Grouping;
import io.docfed.planner.logical.SelectPlan;
import java.util.Iterator;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Runs the groupings of a plan, each on the result of the one before. */
record GroupedRows(SelectPlan plan, RowEvaluator evaluator, OperatorContext context) {
  /**
   * Returns what binds the next group of the last grouping to its slots.
   *
   * @param sourceGrouping computes the first grouping instead of joinedRows, if it is not null
   */
  BooleanSupplier open(
      @Nullable SourceGrouping sourceGrouping, Supplier<BooleanSupplier> joinedRows) {
    BooleanSupplier rows = null;
    for (Grouping grouping : plan.groupings()) {
      Iterator<@Nullable Object[]> groups =
          rows == null && sourceGrouping != null
              ? sourceGrouping.computeGroups(context)
              : group(rows == null ? joinedRows.get() : rows, grouping);
      rows = evaluator.bind(groups, grouping.getSlots(), grouping.having());
    }
    return Objects.requireNonNull(rows);
  }

  private Iterator<@Nullable Object[]> group(BooleanSupplier rows, Grouping grouping) {
    int keyCount = grouping.keys().size();
    UnaryOperator<Iterator<@Nullable Object[]>> aggregation =
        input -> {
          GroupTable table = new GroupTable(context, keyCount, grouping.aggregates());
          input.forEachRemaining(table::add);
          return table.finish();
        };
    Iterator<@Nullable Object[]> input = evaluator.project(rows, grouping.getInputs(), keyCount);
    return ScanOrder.canStream(grouping, plan)
        ? TupleOrder.createAscending(1).mapRuns(input, aggregation)
        : aggregation.apply(input);
  }
}

package io.docfed.mediator.operator;

import com.google.common.collect.AbstractIterator;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.planner.logical.PlanNode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs one {@link PlanNode.RecursiveUnion}, an iteration at a time, as its rows are read. */
final class RecursionOperator extends AbstractIterator<@Nullable Object[]> {
  private static final int MAX_ITERATION_COUNT = 1_000_000;

  private final Operators operators;
  private final OperatorContext context;
  private final PlanNode.RecursiveUnion<LeafQuery> union;

  /** The rows so far, if duplicates are removed. All tables but the last are on disk. */
  private final List<JoinTable> seenRows = new ArrayList<>();

  private RowBuffer workTable;
  private int readCount;
  private long iterationCount;

  RecursionOperator(Operators operators, PlanNode.RecursiveUnion<LeafQuery> union) {
    this.operators = operators;
    this.context = operators.context();
    this.union = union;
    workTable = runTerm(operators, union.seed());
  }

  @Override
  protected @Nullable Object @Nullable [] computeNext() {
    if (readCount == workTable.size() && readCount > 0) {
      runStep();
    }
    if (workTable.isEmpty()) {
      seenRows.forEach(JoinTable::clear);
      return endOfData();
    }
    context.countRow();
    return workTable.get(readCount++);
  }

  private void runStep() {
    if (++iterationCount > MAX_ITERATION_COUNT) {
      throw new DocfedException(
          ErrorCode.LIMIT_EXCEEDED,
          "a recursive query still yields rows after " + MAX_ITERATION_COUNT + " iterations");
    }
    RowBuffer previous = workTable;
    @Nullable Object[] slots = operators.slots().clone();
    slots[union.workTable().index()] =
        new BoundRowSet(union.slots(), previous::iterator, iterationCount);
    workTable = runTerm(operators.withSlots(slots), union.step());
    readCount = 0;
    previous.clear();
  }

  private RowBuffer runTerm(Operators termOperators, PlanNode<LeafQuery> term) {
    RowBuffer rows = new RowBuffer(context);
    termOperators.consume(
        term,
        Demand.ALL,
        row -> {
          if (union.keepsDuplicates() || addIfNew(row)) {
            rows.append(row);
          }
        });
    return rows;
  }

  private boolean addIfNew(@Nullable Object[] row) {
    if (seenRows.stream().anyMatch(table -> table.find(row).hasNext())) {
      return false;
    }
    if (seenRows.isEmpty() || seenRows.getLast().hasSpilled()) {
      seenRows.add(new JoinTable(context, row.length));
    }
    seenRows.getLast().add(row, new Object[0]);
    return true;
  }
}

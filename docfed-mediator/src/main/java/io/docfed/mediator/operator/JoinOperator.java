package io.docfed.mediator.operator;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.planner.logical.PlanNode;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs one {@link PlanNode.Join}. For one use. */
final class JoinOperator {
  private final Operators operators;
  private final PlanNode.Join<LeafQuery> join;
  private final List<Parameter> leftSlots;
  private final List<Parameter> rightSlots;
  private final RowEvaluator evaluator;

  /** In a full join, the indexes of the right rows that have matched. */
  private final BitSet matchedIndexes = new BitSet();

  JoinOperator(Operators operators, PlanNode.Join<LeafQuery> join) {
    this.operators = operators;
    this.join = join;
    leftSlots = join.left().slots();
    rightSlots = join.right().slots();
    evaluator = operators.createEvaluator();
  }

  Iterator<@Nullable Object[]> open(Demand demand) {
    MatchFinder finder =
        new MatchFinder(
            operators,
            join.left(),
            join.right(),
            join.keys(),
            join.condition(),
            demand.forInput(join, join.right()).filters());
    Demand leftDemand = demand.forInput(join, join.left());
    if (join.kind() != PlanNode.Join.Kind.FULL) {
      return joinRows(finder.openLeft(leftDemand, join.kind() == PlanNode.Join.Kind.INNER), finder);
    }
    RowBuffer rightRows = new RowBuffer(operators.context());
    finder.setRightRows(
        Iterators.transform(
            operators.open(join.right(), Demand.ALL),
            row -> {
              @Nullable Object[] indexed = Tuples.append(row, (long) rightRows.size());
              rightRows.append(indexed);
              return indexed;
            }));
    operators.context().changeMemory(rightRows.size() / Byte.SIZE);
    @Nullable Object[] padding = new Object[leftSlots.size()];
    return Tuples.concatenateLazily(
        joinRows(operators.open(join.left(), leftDemand), finder),
        () ->
            Iterators.transform(
                Iterators.filter(rightRows.drain(), row -> !matchedIndexes.get(getIndex(row))),
                row -> Tuples.concatenate(padding, row, rightSlots.size())));
  }

  private Iterator<@Nullable Object[]> joinRows(
      Iterator<@Nullable Object[]> leftRows, MatchFinder finder) {
    return new AbstractIterator<>() {
      private @Nullable Object[] leftRow = new Object[0];
      private Iterator<@Nullable Object[]> candidates = Collections.emptyIterator();
      private boolean needsPadding;

      @Override
      protected @Nullable Object @Nullable [] computeNext() {
        while (true) {
          while (candidates.hasNext()) {
            @Nullable Object[] rightRow = candidates.next();
            if (testMatch(rightRow)) {
              needsPadding = false;
              return Tuples.concatenate(leftRow, rightRow, rightSlots.size());
            }
          }
          if (needsPadding) {
            needsPadding = false;
            return Arrays.copyOf(leftRow, leftSlots.size() + rightSlots.size());
          }
          if (!leftRows.hasNext()) {
            finder.clear();
            return endOfData();
          }
          leftRow = leftRows.next();
          evaluator.setRow(leftRow, leftSlots);
          candidates = finder.findMatches(leftRow);
          needsPadding = join.kind() != PlanNode.Join.Kind.INNER;
        }
      }
    };
  }

  private boolean testMatch(@Nullable Object[] rightRow) {
    operators.context().countRow();
    evaluator.setRow(rightRow, rightSlots);
    boolean isMatch = evaluator.isTrue(join.condition());
    if (isMatch && join.kind() == PlanNode.Join.Kind.FULL) {
      matchedIndexes.set(getIndex(rightRow));
    }
    return isMatch;
  }

  private int getIndex(@Nullable Object[] rightRow) {
    return (int) Tuples.getLong(rightRow, rightSlots.size());
  }
}

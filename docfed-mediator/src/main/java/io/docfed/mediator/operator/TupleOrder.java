package io.docfed.mediator.operator;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.docfed.model.expression.Expression;
import io.docfed.planner.logical.SortKey;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Orders tuples by their leading values. */
public record TupleOrder(List<SortKey> keys) implements Comparator<@Nullable Object[]> {
  /** Returns the ascending order of the first keyCount values. */
  public static TupleOrder createAscending(int keyCount) {
    return new TupleOrder(Collections.nCopies(keyCount, SortKey.of(Expression.TRUE, false)));
  }

  @Override
  public int compare(@Nullable Object[] left, @Nullable Object[] right) {
    for (int i = 0; i < keys.size(); i++) {
      int comparison = keys.get(i).compare(left[i], right[i]);
      if (comparison != 0) {
        return comparison;
      }
    }
    return 0;
  }

  /**
   * Applies a blocking operator to each run of adjacent tuples that are equal in this order, and
   * concatenates the results lazily. The operator must consume its whole input.
   */
  public Iterator<@Nullable Object[]> mapRuns(
      Iterator<@Nullable Object[]> tuples, UnaryOperator<Iterator<@Nullable Object[]>> operator) {
    PeekingIterator<@Nullable Object[]> input = Iterators.peekingIterator(tuples);
    return new AbstractIterator<>() {
      private Iterator<@Nullable Object[]> output = Collections.emptyIterator();

      @Override
      protected @Nullable Object @Nullable [] computeNext() {
        while (!output.hasNext()) {
          if (!input.hasNext()) {
            return endOfData();
          }
          output = operator.apply(readRun(input));
        }
        return output.next();
      }
    };
  }

  private Iterator<@Nullable Object[]> readRun(PeekingIterator<@Nullable Object[]> input) {
    @Nullable Object[] first = input.peek();
    return new AbstractIterator<>() {
      @Override
      protected @Nullable Object @Nullable [] computeNext() {
        return input.hasNext() && compare(first, input.peek()) == 0 ? input.next() : endOfData();
      }
    };
  }
}

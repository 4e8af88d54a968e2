package io.docfed.mediator.operator;

import com.google.common.collect.Iterators;
import io.docfed.model.expression.Expression.Parameter;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The value of the slot that a {@link PlanNode.BoundRows} reads.
 *
 * @param slots the columns of the rows
 * @param runNumber distinguishes the iterations of a recursion
 */
record BoundRowSet(
    List<Parameter> slots, Supplier<Iterator<@Nullable Object[]>> rows, long runNumber) {
  /** Returns the rows with the given columns. */
  Iterator<@Nullable Object[]> open(List<Parameter> columns) {
    int[] indexes = columns.stream().mapToInt(slots::indexOf).toArray();
    return Iterators.transform(
        rows.get(),
        row -> {
          @Nullable Object[] tuple = new Object[indexes.length];
          for (int i = 0; i < indexes.length; i++) {
            tuple[i] = row[indexes[i]];
          }
          return tuple;
        });
  }
}

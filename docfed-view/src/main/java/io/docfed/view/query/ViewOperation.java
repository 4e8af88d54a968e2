package io.docfed.view.query;

import io.docfed.mediator.read.Scan;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.RowGrouping;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.planner.rewrite.Condition;
import io.docfed.view.summary.HeaderBounds;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one call computes on one shard of a view, with a result of type R. Conditions read only
 * fields that the view stores, and have no parameters.
 */
sealed interface ViewOperation<R> {
  /**
   * Returns the first matches in the order. Fewer than limit means that the covered ids have no
   * more.
   *
   * @param after resumes an order by a field. The call's range resumes an order by identity
   */
  record Find(
      Condition condition,
      ViewRowFilter rowFilter,
      Order order,
      Scan.@Nullable Position after,
      int limit)
      implements ViewOperation<List<Scan.Position>> {}

  /** Returns partial aggregates of the matches. */
  record Aggregate(Condition condition, ViewRowFilter rowFilter, RowGrouping grouping)
      implements ViewOperation<Groups> {}

  /** Returns one result for each slice that holds some of the ids. */
  record Fetch(Subquery.Fetch fetch) implements ViewOperation<List<FetchResult>> {}

  /** Returns bounds of the covered headers, from memory. */
  record ReadBounds() implements ViewOperation<HeaderBounds> {}

  /**
   * Partial aggregates.
   *
   * @param rows the stored values of each group's keys, then of its aggregates
   * @param pendingRanges what the caller must ask for again, since the result reached its size
   *     limit
   */
  record Groups(List<Row> rows, List<IdRange> pendingRanges) {}
}

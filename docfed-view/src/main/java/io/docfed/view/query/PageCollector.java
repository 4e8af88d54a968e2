package io.docfed.view.query;

import io.docfed.mediator.read.Scan;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Order;
import io.docfed.view.PinnedSlice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects the first matches of an order from slices, which are started in the order's direction.
 *
 * <p>In an order by a field, the last of the best matches so far bounds that field in the next
 * slices, whose zone maps then rule most of them out.
 */
final class PageCollector implements SliceVisitor.SliceTask {
  private final Order order;
  private final int limit;
  private final @Nullable Field rangeField;
  private final Scan.@Nullable Position after;
  private final SliceSearch remaining;
  private volatile SliceSearch bounded;
  private volatile List<Scan.Position> best = List.of();

  PageCollector(SliceSearch search, ViewOperation.Find find) {
    order = find.order();
    limit = find.limit();
    Field field = order.field();
    rangeField = field != null && SliceSearch.isRangeOrder(field) ? field : null;
    after = rangeField == null ? find.after() : null;
    remaining =
        rangeField != null && find.after() != null
            ? search.restrict(
                search.createAfterCondition(rangeField, order.descending(), find.after()))
            : search;
    bounded = remaining;
  }

  List<Scan.Position> getMatches() {
    return best;
  }

  @Override
  public boolean isDone() {
    return order.field() == null && best.size() == limit;
  }

  @Override
  public void visit(PinnedSlice slice) {
    int missingCount = order.field() == null ? countMissingBefore(slice.getRange()) : limit;
    if (missingCount > 0) {
      List<Scan.Position> matches =
          bounded.findMatches(slice, slice.getRange(), order, after, missingCount);
      if (!matches.isEmpty()) {
        addMatches(matches);
      }
    }
  }

  /** Another thread may have finished a later slice, whose matches do not count. */
  private int countMissingBefore(IdRange range) {
    return limit - Positions.countPreceding(best, range, order.descending());
  }

  private synchronized void addMatches(List<Scan.Position> matches) {
    List<Scan.Position> merged = Positions.merge(best, matches, order, limit);
    best = merged;
    if (rangeField != null
        && merged.size() == limit
        && merged.getLast().sortValue() instanceof Long last) {
      bounded =
          remaining.restrict(
              order.descending()
                  ? remaining.createRangeCondition(rangeField, last, Long.MAX_VALUE)
                  : remaining.createRangeCondition(rangeField, Long.MIN_VALUE, last));
    }
  }
}

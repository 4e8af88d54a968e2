package io.docfed.view.query;

import io.docfed.mediator.read.QueryContext;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.AggregateResult;
import io.docfed.model.subquery.GroupTotals;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.RowGrouping;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.view.PinnedSlice;
import io.docfed.view.SliceUnavailableException;
import org.jspecify.annotations.Nullable;

/**
 * Computes the partial groups of one call, slice by slice. The store aggregates a whole slice at
 * once, unless it cannot evaluate the condition or has too many groups. It then gets windows of
 * ids.
 */
final class SliceAggregation implements SliceVisitor.SliceTask {
  private static final int MAX_WINDOW_SIZE = 32_768;
  private static final int WINDOW_DIVISOR = 4;

  private final SliceSearch search;
  private final RowGrouping grouping;
  private final SliceVisitor visitor;
  private final QueryContext context;
  private final GroupCollector collector;

  /** Set after the first overflow, so that the other slices do not repeat it. */
  private volatile boolean hasManyGroups;

  SliceAggregation(SliceSearch search, RowGrouping grouping, SliceVisitor visitor) {
    this.search = search;
    this.grouping = grouping;
    this.visitor = visitor;
    context = visitor.getContext();
    collector = new GroupCollector(grouping);
  }

  ViewOperation.Groups getGroups() {
    return collector.getGroups();
  }

  @Override
  public void visit(PinnedSlice slice) {
    Selection whole = search.asSelection();
    if (whole != null && !hasManyGroups && collector.hasCapacity(0)) {
      AggregateResult result = aggregate(slice, whole, slice.getRange());
      if (!result.hasOverflowed()) {
        collector.addSlice(slice.getRange(), result.groups(), null);
        return;
      }
      hasManyGroups = true;
    }
    GroupTotals totals = new GroupTotals(grouping, Long.MAX_VALUE);
    IdRange remainder = addWindows(slice, totals);
    collector.addSlice(slice.getRange(), totals.getResult().groups(), remainder);
  }

  /** Returns the rest of the slice's range once the response is full, or null if there is none. */
  private @Nullable IdRange addWindows(PinnedSlice slice, GroupTotals totals) {
    IdRange range = slice.getRange();
    int windowSize = MAX_WINDOW_SIZE;
    while (collector.hasCapacity(totals.estimateBytes())) {
      visitor.beginPart(this);
      IdList matches =
          Positions.collectIds(
              search.findMatches(slice, range, Order.IDENTITY_ASCENDING, null, windowSize));
      IdList ids = matches;
      AggregateResult result = aggregate(slice, Selection.of().withIds(ids), range);
      while (result.hasOverflowed()) {
        if (ids.size() == 1) {
          // The sources stream that document's rows.
          throw new SliceUnavailableException(
              "the groups of one document exceed " + GroupCollector.TARGET_BYTES + " bytes");
        }
        ids = ids.slice(0, Math.ceilDiv(ids.size(), WINDOW_DIVISOR));
        result = aggregate(slice, Selection.of().withIds(ids), range);
      }
      result.groups().forEach(totals::add);
      context.recordProcessedIds(ids.size());
      if (ids.size() == matches.size() && matches.size() < windowSize) {
        return null;
      }
      range = range.intersect(IdRange.above(ids.getLast()));
      windowSize = Math.min(MAX_WINDOW_SIZE, 2 * ids.size());
    }
    return range;
  }

  private AggregateResult aggregate(PinnedSlice slice, Selection whole, IdRange range) {
    Selection selection = Selections.restrict(whole, range, slice.getSummary());
    return selection == null
        ? AggregateResult.EMPTY
        : slice.execute(
            new Subquery.Aggregate(selection, grouping, GroupCollector.TARGET_BYTES),
            context.getDeadline());
  }
}

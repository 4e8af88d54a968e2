package io.docfed.view.query;

import io.docfed.mediator.read.HeaderAggregation;
import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.Scan;
import io.docfed.model.catalog.Federation;
import io.docfed.model.expression.Expression;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Subquery;
import io.docfed.planner.rewrite.Condition;
import io.docfed.view.PinnedSlice;
import io.docfed.view.ViewRead;
import io.docfed.view.ViewReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Evaluates a call on the slices that this process stores. Thread-safe. */
final class ShardEvaluator {
  private final ViewReader reader;
  private final Map<String, SliceFederation> federationsByView = new HashMap<>();

  ShardEvaluator(Federation federation, ViewReader reader) {
    this.reader = reader;
    federation
        .materializedViews()
        .forEach(view -> federationsByView.put(view.name(), new SliceFederation(federation, view)));
  }

  /** See {@link SliceVisitor} for the checkpoint. */
  @SuppressWarnings("unchecked") // Each operation fixes its result type.
  <R> ViewResponse<R> evaluate(
      ViewReader.Request request,
      ViewOperation<R> operation,
      QueryContext context,
      Runnable checkpoint) {
    SliceFederation federation = Objects.requireNonNull(federationsByView.get(request.viewName()));
    SliceVisitor visitor = new SliceVisitor(context, checkpoint);
    try (ViewRead read = reader.read(request, context.deadline())) {
      List<PinnedSlice> slices = read.slices();
      Object result =
          switch (operation) {
            case ViewOperation.Find find -> {
              SliceSearch search =
                  new SliceSearch(federation, find.condition(), find.rowFilter(), context);
              Field field = find.order().field();
              yield field == null
                  ? findByIdentity(search, find, slices, visitor)
                  : findByField(search, find, field, slices, visitor);
            }
            case ViewOperation.Aggregate(
                    Condition condition,
                    Expression rowFilter,
                    HeaderAggregation grouping) ->
                new SliceAggregation(
                        federation,
                        new SliceSearch(federation, condition, rowFilter, context),
                        grouping,
                        slices,
                        visitor)
                    .computeGroups();
            case ViewOperation.Fetch(Subquery.Fetch fetch) -> fetchRows(fetch, slices, visitor);
          };
      return visitor.createResponse((R) result, read);
    }
  }

  private static List<Scan.Position> findByIdentity(
      SliceSearch search, ViewOperation.Find find, List<PinnedSlice> slices, SliceVisitor visitor) {
    List<Scan.Position> matches = new ArrayList<>();
    for (PinnedSlice slice : find.order().descending() ? slices.reversed() : slices) {
      int missingCount = find.limit() - matches.size();
      if (missingCount == 0) {
        break;
      }
      visitor.visit(
          slice,
          () ->
              matches.addAll(
                  search.findMatches(slice, slice.getRange(), find.order(), null, missingCount)));
    }
    return matches;
  }

  /**
   * The last of the best matches so far bounds the field in the next slices, whose zone maps then
   * rule most of them out. Slices are visited in the order's direction, which suits a field that
   * grows with the identity.
   */
  private static List<Scan.Position> findByField(
      SliceSearch whole,
      ViewOperation.Find find,
      Field field,
      List<PinnedSlice> slices,
      SliceVisitor visitor) {
    Order order = find.order();
    boolean isRangeOrder = SliceSearch.isRangeOrder(field);
    Scan.Position after = isRangeOrder ? null : find.after();
    SliceSearch remaining =
        isRangeOrder && find.after() != null
            ? whole.restrict(whole.createAfterCondition(field, order.descending(), find.after()))
            : whole;
    SliceSearch bounded = remaining;
    List<Scan.Position> best = List.of();
    for (PinnedSlice slice : order.descending() ? slices.reversed() : slices) {
      SliceSearch search = bounded;
      List<Scan.Position> matches = new ArrayList<>(0);
      visitor.visit(
          slice,
          () ->
              matches.addAll(
                  search.findMatches(slice, slice.getRange(), order, after, find.limit())));
      best = Positions.merge(best, matches, order, find.limit());
      if (!matches.isEmpty()
          && best.size() == find.limit()
          && isRangeOrder
          && best.getLast().sortValue() instanceof Long last) {
        bounded =
            remaining.restrict(
                order.descending()
                    ? whole.createRangeCondition(field, last, Long.MAX_VALUE)
                    : whole.createRangeCondition(field, Long.MIN_VALUE, last));
      }
    }
    return best;
  }

  private static List<FetchResult> fetchRows(
      Subquery.Fetch fetch, List<PinnedSlice> slices, SliceVisitor visitor) {
    List<FetchResult> results = new ArrayList<>();
    for (PinnedSlice slice : slices) {
      IdList ids = fetch.ids().within(slice.getRange());
      if (!ids.isEmpty()) {
        int usedBytes = results.stream().mapToInt(FetchResult::getByteCount).sum();
        Subquery.Fetch part =
            new Subquery.Fetch(
                ids, fetch.projections(), null, Math.max(1, fetch.maxBytes() - usedBytes));
        visitor.visit(
            slice, () -> results.add(slice.execute(part, visitor.getContext().deadline())));
      }
    }
    return results;
  }
}

package io.docfed.view.query;

import io.docfed.mediator.read.QueryContext;
import io.docfed.model.catalog.Federation;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.RowGrouping;
import io.docfed.model.subquery.Subquery;
import io.docfed.planner.rewrite.Condition;
import io.docfed.view.PinnedSlice;
import io.docfed.view.ViewRead;
import io.docfed.view.ViewReader;
import io.docfed.view.summary.HeaderBounds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Evaluates a call on the slices that this process stores. Thread-safe. */
final class ShardEvaluator {
  private static final int MIN_SLICE_FETCH_BYTES = 64 << 10;

  private final ViewReader reader;
  private final Map<String, SliceFederation> federationsByView = new HashMap<>();

  ShardEvaluator(Federation federation, ViewReader reader) {
    this.reader = reader;
    federation
        .getMaterializedViews()
        .forEach(view -> federationsByView.put(view.name(), new SliceFederation(view)));
  }

  /** See {@link SliceVisitor} for the checkpoint. */
  @SuppressWarnings("unchecked") // Each operation fixes its result type.
  <R> ViewResponse<R> evaluate(
      ViewReader.Request request,
      ViewOperation<R> operation,
      QueryContext context,
      Runnable checkpoint) {
    SliceFederation federation = Objects.requireNonNull(federationsByView.get(request.viewName()));
    try (ViewRead read = reader.read(request, context.getDeadline())) {
      boolean isDescending =
          operation instanceof ViewOperation.Find find && find.order().descending();
      SliceVisitor visitor =
          new SliceVisitor(selectSlices(read, operation), isDescending, context, checkpoint);

      Object result =
          switch (operation) {
            case ViewOperation.Find find -> {
              PageCollector page =
                  new PageCollector(
                      new SliceSearch(federation, find.condition(), find.rowFilter(), context),
                      find);
              visitor.visitAll(page);
              yield page.getMatches();
            }
            case ViewOperation.Aggregate(
                    Condition condition,
                    ViewRowFilter rowFilter,
                    RowGrouping grouping) -> {
              SliceAggregation aggregation =
                  new SliceAggregation(
                      new SliceSearch(federation, condition, rowFilter, context),
                      grouping,
                      visitor);
              visitor.visitAllInParallel(aggregation);
              yield aggregation.getGroups();
            }
            case ViewOperation.Fetch(Subquery.Fetch fetch) -> fetchRows(fetch, visitor);
            case ViewOperation.ReadBounds _ ->
                read.slices().stream()
                    .map(slice -> slice.getSummary().getBounds())
                    .reduce(HeaderBounds::span)
                    .orElse(HeaderBounds.UNBOUNDED);
          };
      return visitor.createResponse((R) result, read);
    }
  }

  /**
   * Returns the slices that may contribute to the result, in ascending order. An order by a field
   * starts with the slice that may have the first value, which gives the others a threshold.
   */
  private static List<PinnedSlice> selectSlices(ViewRead read, ViewOperation<?> operation) {
    List<PinnedSlice> slices = new ArrayList<>(read.slices());
    switch (operation) {
      case ViewOperation.Find find -> {
        removeExcluded(slices, find.condition());
        Field field = find.order().field();
        if (field != null) {
          // A write may widen the bounds during the sort, so each is read once.
          IdentityHashMap<PinnedSlice, Long> firstValues = new IdentityHashMap<>();
          slices.forEach(
              slice ->
                  firstValues.put(
                      slice,
                      slice
                          .getSummary()
                          .getBounds()
                          .getFirstValue(field, find.order().descending())));
          slices.sort(Comparator.comparing(firstValues::get));
        }
      }
      case ViewOperation.Aggregate aggregate -> removeExcluded(slices, aggregate.condition());
      case ViewOperation.Fetch(Subquery.Fetch fetch) ->
          slices.removeIf(slice -> fetch.ids().within(slice.getRange()).isEmpty());
      case ViewOperation.ReadBounds _ -> {}
    }
    return slices;
  }

  private static void removeExcluded(List<PinnedSlice> slices, Condition condition) {
    List<FieldFilter> headerFilters = condition.getHeaderFilters();
    slices.removeIf(slice -> slice.getSummary().excludes(headerFilters));
  }

  /** Each slice has the share of the byte limit that its ids have. */
  private static List<FetchResult> fetchRows(Subquery.Fetch fetch, SliceVisitor visitor) {
    List<FetchResult> results = Collections.synchronizedList(new ArrayList<>());
    visitor.visitAll(
        slice -> {
          IdList ids = fetch.ids().within(slice.getRange());
          if (!ids.isEmpty()) {
            long share = (long) fetch.maxBytes() * ids.size() / fetch.ids().size();
            int maxBytes = (int) Math.max(MIN_SLICE_FETCH_BYTES, share);
            results.add(
                slice.execute(
                    new Subquery.Fetch(ids, fetch.projections(), fetch.afterKey(), maxBytes),
                    visitor.getContext().getDeadline()));
          }
        });
    return results;
  }
}

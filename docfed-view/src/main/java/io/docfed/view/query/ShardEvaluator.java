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
              PageCollector page =
                  new PageCollector(new SliceSearch(federation, find.condition(), find.rowFilter(), context), find);
              visitor.visitAll(find.order().descending() ? slices.reversed() : slices, page);
              yield page.getMatches();
            }
            case ViewOperation.Aggregate(
                    Condition condition,
                    Expression rowFilter,
                    HeaderAggregation grouping) ->
{
  SliceAggregation aggregation = new SliceAggregation(federation, new SliceSearch(federation, condition, rowFilter, context), grouping, context);
  visitor.visitAll(slices, aggregation);
  yield aggregation.getGroups();
}
            case ViewOperation.Fetch(Subquery.Fetch fetch) -> fetchRows(fetch, slices, visitor);
          };
      return visitor.createResponse((R) result, read);
    }
  }

  /** Each slice has the share of the byte limit that its ids have. */
  private static List<FetchResult> fetchRows(
      Subquery.Fetch fetch, List<PinnedSlice> slices, SliceVisitor visitor) {
    List<FetchResult> results = Collections.synchronizedList(new ArrayList<>());
    visitor.visitAll(
        slices,
        slice -> {
          IdList ids = fetch.ids().within(slice.getRange());
          if (!ids.isEmpty()) {
            int maxBytes = (int) Math.ceilDiv((long) fetch.maxBytes() * ids.size(), fetch.ids().size());
            results.add(
                slice.execute(
                    new Subquery.Fetch(ids, fetch.projections(), null, maxBytes),
                    visitor.getContext().deadline()));
          }
        });
    return results;
  }
}

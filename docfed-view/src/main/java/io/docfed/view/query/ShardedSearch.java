package io.docfed.view.query;

import io.docfed.mediator.read.PlanStep;
import io.docfed.mediator.read.Scan;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.Order;
import io.docfed.planner.rewrite.Condition;
import io.docfed.view.ViewDirectory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends a whole condition to the shards of one view, and merges their answers with the fallback's
 * answers for what they do not cover.
 */
final class ShardedSearch implements PagedSearch {
  private final ViewClient client;
  private final MaterializedView view;
  private final Condition condition;
  private final ViewRowFilter rowFilter;
  private final FanOutHistory history;
  private final Supplier<PagedSearch> fallback;

  /** The condition and the row filter are {@linkplain ConditionTranslator translated}. */
  ShardedSearch(
      ViewClient client,
      MaterializedView view,
      Condition condition,
      ViewRowFilter rowFilter,
      FanOutHistory history,
      Supplier<PagedSearch> fallback) {
    this.client = client;
    this.view = view;
    this.condition = condition;
    this.rowFilter = rowFilter;
    this.history = history;
    this.fallback = fallback;
  }

  @Override
  public List<Scan.Position> findPage(
      Condition restriction, Order order, Scan.@Nullable Position after, int limit) {
    Condition restricted = Conditions.and(condition, restriction);
    boolean isByIdentity = order.field() == null;
    List<ViewDirectory.ViewShard> shards =
        listShards(
            restricted,
            isByIdentity && after != null
                ? Conditions.getRangeAfter(after.id(), order.descending())
                : IdRange.ALL);
    if (order.descending()) {
      shards = shards.reversed();
    }
    boolean canStopEarly = isByIdentity && shards.size() > 1;
    int shape = canStopEarly ? FanOutHistory.getShape(view, restricted) : 0;
    int roundEnd = canStopEarly && history.expectsFirstShardToFillPage(shape) ? 1 : shards.size();
    List<Scan.Position> matches = List.of();
    UncoveredIds uncovered = new UncoveredIds();
    for (int start = 0; start < shards.size() && matches.size() < limit; roundEnd = shards.size()) {
      int missingCount = limit - matches.size();
      List<ViewResponse<List<Scan.Position>>> responses =
          client.call(
              view,
              shards.subList(start, roundEnd),
              range ->
                  new ViewOperation.Find(
                      dropIdsOutside(restricted, range),
                      rowFilter,
                      order,
                      isByIdentity ? null : after,
                      missingCount));
      if (canStopEarly && start == 0) {
        history.record(shape, responses.getFirst().result().size() == limit);
      }
      for (ViewResponse<List<Scan.Position>> response : responses) {
        matches = Positions.merge(matches, response.result(), order, limit);
        uncovered.add(response);
      }
      start = roundEnd;
    }
    return uncovered.isEmpty()
        ? matches
        : addUncoveredMatches(matches, uncovered, restriction, order, after, limit);
  }

  /** In an order by identity, only the ids before the end of a full page can change it. */
  private List<Scan.Position> addUncoveredMatches(
      List<Scan.Position> coveredMatches,
      UncoveredIds uncovered,
      Condition restriction,
      Order order,
      Scan.@Nullable Position after,
      int limit) {
    List<Scan.Position> matches = coveredMatches;
    List<Condition> parts = uncovered.listRestrictions();
    for (Condition part : order.descending() ? parts.reversed() : parts) {
      Condition open = Conditions.and(part, restriction);
      int missingCount = limit;
      if (order.field() == null) {
        if (matches.size() == limit) {
          IdRange before = Conditions.getRangeAfter(matches.getLast().id(), !order.descending());
          open = Conditions.and(open, new Condition.IdWithin(before));
        }
        if (part instanceof Condition.IdWithin(IdRange range)) {
          missingCount -= Positions.countPreceding(matches, range, order.descending());
        }
      }
      if (missingCount > 0 && hasIds(Conditions.and(condition, open))) {
        matches =
            Positions.merge(
                matches, fallback.get().findPage(open, order, after, missingCount), order, limit);
      }
    }
    return matches;
  }

  @Override
  public void aggregate(Condition restriction, AggregateRequest request) {
    Condition restricted = Conditions.and(condition, restriction);
    UncoveredIds uncovered = new UncoveredIds();
    List<ViewDirectory.ViewShard> shards = listShards(restricted, IdRange.ALL);
    Deque<IdRange> pendingRanges = new ArrayDeque<>();
    while (!shards.isEmpty() || !pendingRanges.isEmpty()) {
      for (ViewResponse<ViewOperation.Groups> response :
          client.call(
              view,
              shards,
              range ->
                  new ViewOperation.Aggregate(
                      dropIdsOutside(restricted, range), rowFilter, request.grouping()))) {
        GroupTotals.report(request.grouping(), response.result().rows(), request.sink());
        List<IdRange> pending = UncoveredIds.joinAdjacent(response.result().pendingRanges());
        pendingRanges.addAll(pending);
        // The call for a pending range reports the uncovered ids in it again.
        IdList uncoveredIds = UncoveredIds.subtractRanges(response.uncoveredIds(), pending);
        uncovered.add(
            new ViewResponse<>(response.result(), response.uncoveredRanges(), uncoveredIds));
      }
      shards = pendingRanges.isEmpty() ? List.of() : listShards(restricted, pendingRanges.remove());
    }
    for (Condition part : uncovered.listRestrictions()) {
      fallback.get().aggregate(Conditions.and(part, restriction), request);
    }
  }

  /** Asks each shard for no rows, to learn what it covers at the query's snapshot. */
  @Override
  public PlanStep explain(Condition restriction, Order order) {
    Condition restricted = Conditions.and(condition, restriction);
    List<ViewDirectory.ViewShard> shards = listShards(restricted, IdRange.ALL);
    UncoveredIds uncovered = new UncoveredIds();
    client.probeCoverage(view, shards).forEach(uncovered::add);
    List<PlanStep> steps = new ArrayList<>();
    for (IdRange range : uncovered.listRanges()) {
      PlanStep step =
          fallback.get().explain(Conditions.and(new Condition.IdWithin(range), restriction), order);
      steps.add(new PlanStep("uncovered", "ids " + range, List.of(), -1, List.of(step)));
    }
    // Single ids are not listed: they may be those of documents that a row filter hides.
    return new PlanStep(
        "view",
        Conditions.format(restricted, view.schema(), new Object[0]),
        List.of(view.name()),
        -1,
        steps);
  }

  /** Returns the shards that may hold a match in the range, each narrowed to the ids that may. */
  private List<ViewDirectory.ViewShard> listShards(Condition restricted, IdRange limit) {
    List<Condition> conjuncts = restricted.getConjuncts();
    return restricted.equals(Condition.Any.FALSE)
        ? List.of()
        : client.listShards(
            view,
            Conditions.getRange(conjuncts).intersect(limit),
            Conditions.findIds(conjuncts),
            restricted.getHeaderFilters());
  }

  private static boolean hasIds(Condition restricted) {
    IdRange range = Conditions.getRange(restricted.getConjuncts());
    IdList ids = Conditions.findIds(restricted.getConjuncts());
    return !range.isEmpty() && (ids == null || !ids.within(range).isEmpty());
  }

  private static Condition dropIdsOutside(Condition restricted, IdRange range) {
    if (Conditions.findIds(restricted.getConjuncts()) == null) {
      return restricted;
    }
    return new Condition.All(
        restricted.getConjuncts().stream()
            .map(
                conjunct ->
                    conjunct instanceof Condition.IdIn(IdList ids)
                        ? new Condition.IdIn(ids.within(range))
                        : conjunct)
            .toList());
  }
}

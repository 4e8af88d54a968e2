package io.docfed.view.query;

import io.docfed.mediator.read.PlanStep;
import io.docfed.mediator.read.Scan;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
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
  /** The second round searches this many times the documents that should fill the page. */
  private static final double ROUND_MARGIN = 2;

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
    Field field = order.field();
    ShardRounds rounds =
        client.planRounds(
            view,
            restricted,
            field == null && after != null
                ? Conditions.getRangeAfter(after.id(), order.descending())
                : IdRange.ALL);
    FieldFilter resumption =
        after == null ? null : findValueRange(order, after, !order.descending());
    if (resumption != null) {
      rounds.addFilter(resumption);
    }
    boolean canStopEarly = rounds.sortShards(order);
    int shape = canStopEarly ? FanOutHistory.getShape(view, restricted, order) : 0;
    List<ViewDirectory.ViewShard> shards =
        canStopEarly && history.expectsFirstShardToFillPage(shape)
            ? rounds.takeRound(rounds.getFirstRoundDocumentCount())
            : rounds.takeFullRound();
    List<Scan.Position> matches = List.of();
    UncoveredIds uncovered = new UncoveredIds();
    while (!shards.isEmpty()) {
      List<ViewResponse<List<Scan.Position>>> responses =
          findInShards(shards, restricted, order, after, limit, matches);
      for (ViewResponse<List<Scan.Position>> response : responses) {
        matches = Positions.merge(matches, response.result(), order, limit);
        uncovered.add(response);
      }
      if (canStopEarly && rounds.getRoundCount() == 1) {
        history.record(
            shape,
            responses.stream().limit(2).mapToInt(response -> response.result().size()).sum()
                >= limit);
      }
      shards = takeNextRound(rounds, order, limit, matches);
    }

    return uncovered.isEmpty()
        ? matches
        : addUncoveredMatches(matches, uncovered, restriction, order, after, limit);
  }

  /** Each shard returns only what can still enter the page that has {@code matches} so far. */
  private List<ViewResponse<List<Scan.Position>>> findInShards(
      List<ViewDirectory.ViewShard> shards,
      Condition restricted,
      Order order,
      Scan.@Nullable Position after,
      int limit,
      List<Scan.Position> matches) {
    FieldFilter threshold = findThreshold(order, limit, matches);
    Condition bounded =
        threshold == null
            ? restricted
            : Conditions.and(
                restricted, new Condition.Match(Atom.of(view.schema().getHeader(), threshold)));
    return client.call(
        view,
        shards,
        range ->
            new ViewOperation.Find(
                dropIdsOutside(bounded, range),
                rowFilter,
                order,
                order.field() == null ? null : after,
                order.field() == null
                    ? limit - Positions.countPreceding(matches, range, order.descending())
                    : limit));
  }

  /** Sizes the second round by the density of the matches so far. The third asks all the rest. */
  private static List<ViewDirectory.ViewShard> takeNextRound(
      ShardRounds rounds, Order order, int limit, List<Scan.Position> matches) {
    FieldFilter threshold = findThreshold(order, limit, matches);
    if (threshold != null) {
      rounds.addFilter(threshold);
    } else if (order.field() == null && matches.size() == limit) {
      rounds.dropShardsAfter(matches.getLast().id(), order.descending());
    }
    return matches.size() == limit || rounds.getRoundCount() > 1
        ? rounds.takeFullRound()
        : rounds.takeRound(
            1
                + ROUND_MARGIN
                    * (limit - matches.size())
                    * rounds.getSearchedDocumentCount()
                    / (matches.size() + 0.5));
  }

  /** Returns the values that can enter a full page in an order by a field, or else null. */
  private static @Nullable FieldFilter findThreshold(
      Order order, int limit, List<Scan.Position> matches) {
    return matches.size() == limit
        ? findValueRange(order, matches.getLast(), order.descending())
        : null;
  }

  /** Returns the values from the position's on, or null unless a range can bound the order. */
  private static @Nullable FieldFilter findValueRange(
      Order order, Scan.Position position, boolean upwards) {
    Field field = order.field();
    return field != null
            && SliceSearch.isRangeOrder(field)
            && position.sortValue() instanceof Long value
        ? new FieldFilter.Range(
            field, upwards ? value : Long.MIN_VALUE, upwards ? Long.MAX_VALUE : value)
        : null;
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
    ShardRounds rounds = client.planRounds(view, restricted, IdRange.ALL);
    Deque<IdRange> pendingRanges = new ArrayDeque<>();
    while (rounds.getRemainingCount() > 0 || !pendingRanges.isEmpty()) {
      if (rounds.getRemainingCount() == 0) {
        rounds = client.planRounds(view, restricted, pendingRanges.remove());
      }
      List<ViewDirectory.ViewShard> shards = rounds.takeFullRound();
      if (shards.isEmpty()) {
        continue;
      }
      for (ViewResponse<ViewOperation.Groups> response :
          client.call(
              view,
              shards,
              range ->
                  new ViewOperation.Aggregate(
                      dropIdsOutside(restricted, range), rowFilter, request.grouping()))) {
        response.result().rows().forEach(request.sink());
        List<IdRange> pending = UncoveredIds.joinAdjacent(response.result().pendingRanges());
        pendingRanges.addAll(pending);
        // The call for a pending range reports the uncovered ids in it again.
        IdList uncoveredIds = UncoveredIds.subtractRanges(response.uncoveredIds(), pending);
        uncovered.add(
            new ViewResponse<>(response.result(), response.uncoveredRanges(), uncoveredIds));
      }
    }
    for (Condition part : uncovered.listRestrictions()) {
      fallback.get().aggregate(Conditions.and(part, restriction), request);
    }
  }

  /** Asks each shard for no rows, to learn what it covers at the query's snapshot. */
  @Override
  public PlanStep explain(Condition restriction, Order order) {
    Condition restricted = Conditions.and(condition, restriction);
    ShardRounds rounds = client.planRounds(view, restricted, IdRange.ALL);
    UncoveredIds uncovered = new UncoveredIds();
    client.probeCoverage(view, rounds.takeFullRound()).forEach(uncovered::add);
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

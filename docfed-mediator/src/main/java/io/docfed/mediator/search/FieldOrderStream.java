package io.docfed.mediator.search;

import com.google.common.collect.Iterables;
import com.google.common.collect.Ordering;
import io.docfed.mediator.fetch.BindJoin;
import io.docfed.mediator.fetch.SubqueryRunner.Reply;
import io.docfed.mediator.read.Scan.Position;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.ViewGroup;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Output;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.planner.cost.Estimate;
import io.docfed.planner.cost.SlicePlanner;
import io.docfed.planner.rewrite.FieldFilters;
import io.docfed.planner.rewrite.ViewRewriter;
import java.util.AbstractList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Top-k by a header field. It either walks the field's order at the header's sources and filters
 * each slice, or finds all matches and ranks them. A walk that proves longer than ranking switches
 * over.
 */
final class FieldOrderStream implements MatchStream {
  private static final int MAX_RANKED_COUNT = 1 << 16;

  private final Search search;
  private final SearchContext context;
  private final Order order;
  private final Field field;
  private final Ordering<Position> ordering;
  private final ArrayDeque<Position> pending = new ArrayDeque<>();
  private @Nullable LookupOperator walker;

  /** Every match up to this position has been returned or is pending. */
  private @Nullable Position frontier;

  private boolean isExhausted;
  private int previousSliceSize;

  /** The work of the slices since the last one that had enough matches. */
  private double walkedCost;

  FieldOrderStream(Search search, Order order, @Nullable Position after) {
    this.search = search;
    this.order = order;
    context = search.context();
    field = Objects.requireNonNull(order.field());
    ordering =
        Ordering.from(
            (left, right) ->
                order.compare(left.sortValue(), left.id(), right.sortValue(), right.id()));
    frontier = after;
    isExhausted = search.range().isEmpty();
    walker = chooseWalker();
  }

  private @Nullable LookupOperator chooseWalker() {
    if (!context.getFederation().getGroup(field).isRoot()) {
      return null;
    }
    LookupOperator candidate =
        search.getLookups().stream()
            .filter(this::canWalk)
            .min(Comparator.comparingDouble(lookup -> lookup.estimate().density()))
            .orElseGet(
                () ->
                    new LookupOperator(
                        new ViewRewriter(context.views()).createRootLookup(search.headerFilters()),
                        context));
    return canWalk(candidate) ? candidate : null;
  }

  private boolean canWalk(LookupOperator operator) {
    return operator.getLookup().exclusive()
        && operator.getLookup().isBound()
        && operator.getLookup().getSources().stream().allMatch(this::canRank);
  }

  private boolean canRank(Source source) {
    return !field.nullable()
        && source.capabilities().topKFields().contains(field)
        && source.capabilities().accepts(new FieldFilter.Range(field, 0, 0));
  }

  @Override
  public List<Position> next(int count, long expectedCount) {
    while (pending.size() < count && !isExhausted) {
      int neededCount =
          (int)
              Math.max(
                  count - pending.size(),
                  Math.min(MAX_RANKED_COUNT, expectedCount - pending.size()));
      if (walker == null || !tryWalk(walker, neededCount)) {
        walker = null;
        rankAll(neededCount);
      }
    }
    return Stream.generate(pending::remove).limit(Math.min(count, pending.size())).toList();
  }

  /** Walks one slice, unless ranking is expected to cost less. */
  private boolean tryWalk(LookupOperator driver, int neededCount) {
    List<Estimate> filters =
        search.listFilters(driver).stream().map(SearchOperator::estimate).toList();
    SlicePlanner planner =
        new SlicePlanner(
            driver.estimate(),
            filters,
            context.estimateDocumentCount(search.range()),
            estimateSearchCost());
    int sliceSize = planner.planSlice(neededCount, previousSliceSize, walkedCost);
    if (sliceSize == 0) {
      return false;
    }
    previousSliceSize = sliceSize;
    int initialPendingCount = pending.size();
    Position start = frontier;
    walk(driver, sliceSize);
    walkedCost =
        pending.size() - initialPendingCount >= neededCount
            ? 0
            : walkedCost + planner.estimateSliceCost(sliceSize);
    // Ties at the threshold can fill a slice. The next is larger, until only ranking passes them.
    return isExhausted || !Objects.equals(start, frontier) || sliceSize < Subquery.MAX_IDS;
  }

  private double estimateSearchCost() {
    RangeNarrower.Narrowing narrowing =
        context.narrower().plan(search, search.range(), Long.MAX_VALUE);
    return narrowing != null
        ? narrowing.cost()
        : search.root().createPlanner(search.range(), Long.MAX_VALUE).estimateCost();
  }

  /** Takes the next slice of the order from every shard, up to the first shard's limit. */
  private void walk(LookupOperator driver, int sliceSize) {
    context.bindJoin().getLocator().retain(toIds(pending));
    List<LookupOperator.LimitedReply<FindResult>> replies =
        driver.scatter(
            (atoms, limit) ->
                new Subquery.Find(
                    new Selection(search.range(), null, addThreshold(atoms)),
                    order,
                    limit,
                    List.of(new Output.HeaderValue(field))),
            search.range(),
            sliceSize);
    Position sliceEnd = null;
    for (LookupOperator.LimitedReply<FindResult> limited : replies) {
      FindResult result = limited.reply().result();
      if (result.ids().size() >= limited.limit()) {
        Position last = ordering.max(toPositions(result));
        sliceEnd = sliceEnd == null ? last : ordering.min(sliceEnd, last);
      }
    }
    Position end = sliceEnd;
    Map<Source, IdList> found = new LinkedHashMap<>();
    for (LookupOperator.LimitedReply<FindResult> limited : replies) {
      List<Position> positions = toPositions(limited.reply().result());
      LookupOperator.addIds(
          found,
          limited.reply().shard().source(),
          limited
              .reply()
              .result()
              .ids()
              .select(
                  index -> {
                    Position position = positions.get(index);
                    return isAfterFrontier(position)
                        && (end == null || ordering.compare(position, end) <= 0);
                  }));
    }
    IdList matches = search.root().filterWithout(driver, driver.recheck(found).matchingIds());
    Map<DocumentId, Position> slice = new HashMap<>();
    for (LookupOperator.LimitedReply<FindResult> limited : replies) {
      FindResult result = limited.reply().result();
      List<Position> positions = toPositions(result);
      result
          .ids()
          .intersect(matches)
          .forEach(id -> slice.put(id, positions.get(result.ids().indexOf(id))));
    }
    pending.addAll(ordering.sortedCopy(slice.values()));
    isExhausted = end == null;
    frontier = end != null && isAfterFrontier(end) ? end : frontier;
  }

  private List<Atom> addThreshold(List<Atom> atoms) {
    if (frontier == null || !(frontier.sortValue() instanceof Long threshold)) {
      return atoms;
    }
    List<Atom> result = new ArrayList<>(atoms);
    List<FieldFilter> filters =
        new ArrayList<>(
            result.getFirst().fragment().isHeader() ? result.removeFirst().filters() : List.of());
    filters.add(
        order.descending()
            ? new FieldFilter.Range(field, Long.MIN_VALUE, threshold)
            : new FieldFilter.Range(field, threshold, Long.MAX_VALUE));
    result.addFirst(
        new Atom(
            context.getFederation().getSchema().getHeader(),
            Objects.requireNonNullElse(FieldFilters.intersect(filters), filters)));
    return result;
  }

  /** Finds every match, and keeps the first neededCount after the frontier. */
  private void rankAll(int neededCount) {
    ViewGroup group = context.getFederation().getGroup(field);
    List<Source> sources =
        context.views().select(group, Atom.of(group.fragment()), search.headerFilters());
    LookupOperator shared = group.isRoot() ? findSharedLookup(sources) : null;
    List<Position> best = List.of();
    WindowIterator windows = new WindowIterator(search, true, shared);
    while (windows.hasNext()) {
      IdList ids = windows.next(Long.MAX_VALUE, toIds(Iterables.concat(pending, best))).ids();
      BindJoin.Answer<FindResult> answer =
          context
              .bindJoin()
              .execute(
                  new BindJoin.Request<>(
                      ids,
                      sources,
                      true,
                      (source, routedIds) -> {
                        boolean isRanked = frontier == null && group.isRoot() && canRank(source);
                        return new Subquery.Find(
                            new Selection(
                                IdRange.ALL,
                                routedIds,
                                shared == null
                                    ? List.of(Atom.of(group.fragment()))
                                    : shared.getPushedAtoms(source)),
                            isRanked ? order : Order.IDENTITY_ASCENDING,
                            isRanked ? neededCount : routedIds.size(),
                            List.of(new Output.HeaderValue(field)));
                      }));
      List<Position> candidates = new ArrayList<>(best);
      IdList idsWithoutRow = group.isRoot() ? IdList.EMPTY : ids.subtract(answer.getUnknownIds());
      for (Reply<FindResult> reply : answer.replies()) {
        context.bindJoin().getLocator().record(reply.shard().source(), reply.result().ids());
        candidates.addAll(toPositions(reply.result()));
        idsWithoutRow = idsWithoutRow.subtract(reply.result().ids());
      }
      idsWithoutRow.forEach(id -> candidates.add(new Position(null, id)));
      candidates.removeIf(position -> !isAfterFrontier(position));
      best = ordering.leastOf(candidates, neededCount);
    }
    pending.addAll(best);
    isExhausted = best.size() < neededCount;
    frontier = best.isEmpty() ? frontier : best.getLast();
  }

  /**
   * Returns a lookup that the request for the sort values can apply, which saves one call to each
   * source. A barrier's siblings must all precede it.
   */
  private @Nullable LookupOperator findSharedLookup(List<Source> sources) {
    if (search.root().getOperands().stream().anyMatch(BarrierOperator.class::isInstance)) {
      return null;
    }
    return search.getLookups().stream()
        .filter(
            operator ->
                operator.getLookup().isExact()
                    && operator.getLookup().exclusive()
                    && operator.getLookup().getSources().equals(sources))
        // Without its filters, the other operands would pass more ids to one another.
        .filter(
            operator ->
                search.listFilters(operator).size() == 1
                    && search.listFilters(operator).getFirst().estimate().canList())
        .findFirst()
        .orElse(null);
  }

  private boolean isAfterFrontier(Position position) {
    return frontier == null || ordering.compare(position, frontier) > 0;
  }

  private static IdList toIds(Iterable<Position> positions) {
    IdList.Builder ids = new IdList.Builder(64);
    positions.forEach(position -> ids.add(position.id()));
    return ids.build();
  }

  /** Returns a view that creates each position when it is read. */
  private static List<Position> toPositions(FindResult result) {
    return new AbstractList<>() {
      @Override
      public Position get(int index) {
        return new Position(result.columns().getFirst().get(index), result.ids().get(index));
      }

      @Override
      public int size() {
        return result.ids().size();
      }
    };
  }
}

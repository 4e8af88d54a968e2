package io.docfed.mediator.search;

import com.google.common.collect.Iterables;
import com.google.common.collect.Ordering;
import io.docfed.mediator.fetch.BindJoin;
import io.docfed.mediator.fetch.SubqueryRunner.Reply;
import io.docfed.mediator.read.Scan.Position;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.ViewGroup;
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
import io.docfed.planner.cost.Costs;
import io.docfed.planner.rewrite.FieldFilters;
import io.docfed.planner.rewrite.ViewRewriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Top-k by a header field. It either walks the field's order at the header's sources and filters
 * each slice, or finds all matches and ranks them. A walk that proves longer than ranking switches
 * over.
 */
final class FieldOrderStream implements MatchStream {
  private static final int MAX_RANKED_COUNT = 1 << 16;
  private static final int FIRST_SLICE_SIZE = 4096;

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
    if (!context.views().federation().getGroup(field).isRoot()) {
      return null;
    }
    Optional<LookupOperator> filtering =
        search.getLookups().stream()
            .filter(this::canWalk)
            .min(Comparator.comparingDouble(LookupOperator::getDensity));
    LookupOperator candidate =
        filtering.orElseGet(
            () ->
                new LookupOperator(
                    new ViewRewriter(context.views()).createRootLookup(search.headerFilters()),
                    context));
    return canWalk(candidate) ? candidate : null;
  }

  private boolean canWalk(LookupOperator operator) {
    return operator.lookup().exclusive()
        && operator.lookup().isBound()
        && operator.lookup().sources().stream().allMatch(this::canRank);
  }

  private boolean canRank(Source source) {
    return !field.nullable()
        && source.capabilities().topKFields().contains(field)
        && source.capabilities().accepts(new FieldFilter.Range(field, 0, 0));
  }

  @Override
  public List<Position> next(int count, long expectedCount) {
    while (pending.size() < count && !isExhausted) {
      retainLocations(pending);
      int neededCount =
          (int)
              Math.max(
                  count - pending.size(),
                  Math.min(MAX_RANKED_COUNT, expectedCount - pending.size()));
      if (walker != null && isWalkCheaper(walker, neededCount)) {
        walk(walker, neededCount);
      } else {
        walker = null;
        rankAll(neededCount);
      }
    }
    return Stream.generate(pending::remove).limit(Math.min(count, pending.size())).toList();
  }

  private boolean isWalkCheaper(LookupOperator driver, int neededCount) {
    if (search.root().operands().stream().allMatch(operand -> operand == driver)) {
      return true;
    }
    double walkCount =
        Math.min(
            driver.getDensity() * context.estimateDocumentCount(search.range()),
            neededCount / search.root().getSelectivityWithout(driver));
    return Math.max(walkedCost, walkCount * getWalkCost(driver))
        <= search.estimateTotalCost()
            + search.estimateMatchCount() * Costs.REMOTE_ID
            + driver.getRoundCost();
  }

  private double getWalkCost(LookupOperator driver) {
    return 2 * driver.getIdCost() + search.root().getFilterCostWithout(driver);
  }

  /** Takes the next slice of the order from every shard, up to the first shard's limit. */
  private void walk(LookupOperator driver, int neededCount) {
    double passRate = search.root().getSelectivityWithout(driver);
    double expectedSize =
        passRate >= 1 && frontier == null ? neededCount : 1.5 * neededCount / passRate + 16;
    int sliceSize =
        (int)
            Math.min(
                Subquery.MAX_IDS,
                Math.max(
                    2.0 * previousSliceSize,
                    Math.min(expectedSize, Math.max(FIRST_SLICE_SIZE, 8.0 * previousSliceSize))));
    List<Reply<FindResult>> replies =
        driver.scatter(
            (branch, limit) ->
                new Subquery.Find(
                    new Selection(search.range(), null, addThreshold(branch.pushedAtoms())),
                    order,
                    limit,
                    List.of(new Output.HeaderValue(field))),
            sliceSize);
    List<Position> received = new ArrayList<>();
    Position sliceEnd = null;
    for (Reply<FindResult> reply : replies) {
      List<Position> positions = toPositions(reply.result());
      received.addAll(positions);
      if (driver.isTruncated(reply, sliceSize)) {
        sliceEnd =
            sliceEnd == null
                ? ordering.max(positions)
                : ordering.min(sliceEnd, ordering.max(positions));
      }
    }
    Position end = sliceEnd;
    received.removeIf(
        position ->
            !isAfterFrontier(position) || (end != null && ordering.compare(position, end) > 0));
    List<Position> slice = ordering.leastOf(received, sliceSize);
    isExhausted = end == null && slice.size() == received.size();
    previousSliceSize = sliceSize;
    if (slice.isEmpty()) {
      // Ties at the threshold filled the slice. The next is larger, until only ranking can pass
      // them.
      walker = sliceSize == Subquery.MAX_IDS ? null : walker;
      return;
    }
    frontier = slice.getLast();
    IdList sliceIds = toIds(slice);
    List<Reply<FindResult>> sliceReplies =
        replies.stream()
            .map(
                reply ->
                    new Reply<>(
                        reply.shard(),
                        new FindResult(reply.result().ids().intersect(sliceIds), List.of())))
            .toList();
    IdList matches =
        search
            .root()
            .filterWithout(driver, driver.collectMatches(sliceReplies, IdRange.ALL).matchingIds());
    slice.stream().filter(position -> matches.contains(position.id())).forEach(pending::add);
    walkedCost =
        matches.size() >= neededCount ? 0 : walkedCost + slice.size() * getWalkCost(driver);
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
            context.views().federation().schema().header(),
            Objects.requireNonNullElse(FieldFilters.intersect(filters), filters)));
    return result;
  }

  /** Finds every match, and keeps the first neededCount after the frontier. */
  private void rankAll(int neededCount) {
    ViewGroup group = context.views().federation().getGroup(field);
    List<Source> sources =
        context.views().select(group, Atom.of(group.fragment()), search.headerFilters());
    List<Position> best = new ArrayList<>();
    search.forEachWindow(
        window -> {
          IdList ids = window.ids();
          BindJoin.Answer<FindResult> answer =
              context
                  .bindJoin()
                  .execute(
                      new BindJoin.Request<>(
                          ids,
                          sources,
                          true,
                          (source, routedIds) -> {
                            boolean isRanked =
                                frontier == null && group.isRoot() && canRank(source);
                            return new Subquery.Find(
                                Selection.of(Atom.of(group.fragment())).withIds(routedIds),
                                isRanked ? order : Order.IDENTITY_ASCENDING,
                                isRanked ? neededCount : routedIds.size(),
                                List.of(new Output.HeaderValue(field)));
                          }));
          List<Position> candidates = new ArrayList<>(best);
          IdList idsWithoutRow =
              group.isRoot() ? IdList.EMPTY : ids.subtract(answer.getUnknownIds());
          for (Reply<FindResult> reply : answer.replies()) {
            context.bindJoin().locator().record(reply.shard().source(), reply.result().ids());
            candidates.addAll(toPositions(reply.result()));
            idsWithoutRow = idsWithoutRow.subtract(reply.result().ids());
          }
          idsWithoutRow.forEach(id -> candidates.add(new Position(null, id)));
          candidates.removeIf(position -> !isAfterFrontier(position));
          best.clear();
          best.addAll(ordering.leastOf(candidates, neededCount));
          retainLocations(Iterables.concat(pending, best));
        });
    pending.addAll(best);
    isExhausted = best.size() < neededCount;
    frontier = best.isEmpty() ? frontier : best.getLast();
  }

  private boolean isAfterFrontier(Position position) {
    return frontier == null || ordering.compare(position, frontier) > 0;
  }

  private void retainLocations(Iterable<Position> positions) {
    context.bindJoin().locator().retain(toIds(positions));
  }

  private static IdList toIds(Iterable<Position> positions) {
    IdList.Builder ids = new IdList.Builder(64);
    positions.forEach(position -> ids.add(position.id()));
    return ids.build();
  }

  private static List<Position> toPositions(FindResult result) {
    List<Position> positions = new ArrayList<>(result.ids().size());
    for (int i = 0; i < result.ids().size(); i++) {
      positions.add(new Position(result.columns().getFirst().get(i), result.ids().get(i)));
    }
    return positions;
  }
}

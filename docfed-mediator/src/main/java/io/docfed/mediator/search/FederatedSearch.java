package io.docfed.mediator.search;

import com.google.common.collect.Lists;
import io.docfed.mediator.fetch.BindJoin;
import io.docfed.mediator.read.HeaderAggregation;
import io.docfed.mediator.read.ItemAggregation;
import io.docfed.mediator.read.PlanStep;
import io.docfed.mediator.read.RowAggregation;
import io.docfed.mediator.read.Scan;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.RowGrouping;
import io.docfed.model.value.Row;
import io.docfed.planner.cost.FederationStatistics;
import io.docfed.planner.rewrite.Condition;
import io.docfed.planner.rewrite.ViewRewriter;
import io.docfed.planner.rewrite.ViewSelector;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Searches the sources by semijoin reduction. For one thread. */
public final class FederatedSearch implements DocumentSearch {
  private final SearchContext context;

  /** The narrower holds what the searches of one federation learn together. */
  public FederatedSearch(
      BindJoin bindJoin, FederationStatistics statistics, RangeNarrower narrower) {
    this(
        new SearchContext(
            bindJoin,
            new ViewSelector(bindJoin.getRunner().getFederation()),
            statistics,
            narrower,
            false,
            List.of()));
  }

  private FederatedSearch(SearchContext context) {
    this.context = context;
  }

  /**
   * Returns a search whose matches must also pass the operand, which may generate the candidates.
   */
  public FederatedSearch withOperand(SearchOperator operand) {
    return new FederatedSearch(
        new SearchContext(
            context.bindJoin(),
            context.views(),
            context.statistics(),
            context.narrower(),
            false,
            List.of(operand)));
  }

  @Override
  public MatchStream findMatches(Request request) {
    Search search = Search.create(request.condition(), request.checksExistence(), context);
    Order order = request.order();
    Scan.Position after = request.after();
    if (order.field() == null && after != null) {
      search =
          search.within(order.descending() ? IdRange.below(after.id()) : IdRange.above(after.id()));
    }

    MatchStream matches =
        order.field() == null
            ? new IdentityOrderStream(search, order.descending())
            : new FieldOrderStream(search, order, after);
    return verifyMatches(matches, search);
  }

  private static MatchStream verifyMatches(MatchStream matches, Search search) {
    return (count, expectedCount) -> {
      List<Scan.Position> verified = new ArrayList<>();
      for (boolean hasNext = true; hasNext && verified.size() < count; ) {
        int missingCount = count - verified.size();
        List<Scan.Position> positions = matches.next(missingCount, expectedCount - verified.size());
        hasNext = positions.size() == missingCount;
        IdList uncertainIds =
            search.findUncertainIds(IdList.copyOf(Lists.transform(positions, Scan.Position::id)));
        if (uncertainIds.isEmpty() && verified.isEmpty()) {
          return positions;
        }
        positions.stream()
            .filter(position -> !uncertainIds.contains(position.id()))
            .forEach(verified::add);
      }
      return verified;
    };
  }

  @Override
  public IdList filter(Condition condition, IdList ids) {
    List<IdList> matches = new ArrayList<>();
    Search.create(Condition.allOf(List.of(condition, new Condition.IdIn(ids))), true, context)
        .forEachWindow(window -> matches.add(window.ids()));
    return IdList.unionAll(matches);
  }

  /** Like {@link #filter}, in one window, for a few ids that are known to have a header. */
  public IdList filterCandidates(Condition condition, IdList ids) {
    if (ids.isEmpty()) {
      return ids;
    }
    context.bindJoin().getLocator().retain(IdList.EMPTY);
    Search search =
        Search.create(Condition.allOf(List.of(condition, new Condition.IdIn(ids))), false, context);
    IdList matches = search.root().filter(ids.within(search.range()));
    return matches.subtract(search.findUncertainIds(matches));
  }

  /** Returns the ids that have a header, ignoring the row filter. */
  public IdList filterExisting(IdList ids) {
    IdList existingIds =
        new LookupOperator(new ViewRewriter(context.views()).createRootLookup(List.of()), context)
            .filter(ids);
    var _ = context.getIdCheck().verify(existingIds, List::of);
    return existingIds;
  }

  @Override
  public long count(Condition condition) {
    return Search.create(condition, true, context).count();
  }

  @Override
  public void aggregateHeaders(
      HeaderAggregation aggregation, Condition condition, ItemAggregation.Sink sink) {
    new HeaderAggregator(aggregation, sink, context).aggregate(condition);
  }

  /** A partial answer needs the items, to determine which of its groups and values are certain. */
  public boolean canAggregateItems(ItemAggregation aggregation, Condition condition) {
    List<PushedAggregate> pushed =
        context.getRunner().getOptions().allowPartial()
            ? null
            : ItemAggregator.pushAggregates(aggregation, condition, context);
    return pushed != null
        && !ItemAggregator.hasRepeatedRead(aggregation, pushed, condition, context);
  }

  /** Returns the values of each aggregate for the ids, whose documents satisfy the condition. */
  List<@Nullable Object[]> aggregateDocuments(
      ItemAggregation aggregation, Condition condition, IdList ids) {
    return ItemAggregator.computeColumns(
        ids,
        Objects.requireNonNull(ItemAggregator.pushAggregates(aggregation, condition, context)),
        context);
  }

  public void aggregateItems(
      ItemAggregation aggregation, Condition condition, ItemAggregation.Sink sink) {
    new ItemAggregator(aggregation, condition, sink).aggregate(context);
  }

  /** Returns whether the sources compute the grouping themselves. */
  boolean canGroupRows(RowGrouping grouping, Condition condition) {
    return RowAggregator.findGroupingSources(grouping, condition, context) != null;
  }

  /** See {@link io.docfed.mediator.read.DocumentReader#aggregateRows}. */
  public void aggregateRows(RowAggregation aggregation, Condition condition, Consumer<Row> sink) {
    new RowAggregator(aggregation, sink, context).aggregate(condition);
  }

  @Override
  public PlanStep explain(Request request) {
    Search search = Search.create(request.condition(), request.checksExistence(), context);
    PlanStep root =
        search
            .root()
            .describe(
                search.range(),
                request.order().field() == null ? request.expectedCount() : Long.MAX_VALUE);
    return search.range().isAll()
        ? root
        : new PlanStep(
            "id range",
            search.range().toString(),
            List.of(),
            root.estimatedRowCount(),
            List.of(root));
  }
}

package io.docfed.mediator.search;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import io.docfed.mediator.fetch.SubqueryRunner;
import io.docfed.mediator.read.PlanStep;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Subquery;
import io.docfed.planner.cost.Estimate;
import io.docfed.planner.rewrite.SearchPlan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A disjunction whose operands read one read-only source. Separate subqueries would miss a document
 * that its owner moves from one operand to another between them. So one subquery lists the
 * candidates of all operands, and one fetch decides each candidate.
 */
final class ReadOnlyUnionOperator implements SearchOperator {
  private final SearchPlan.Union plan;
  private final UnionOperator union;
  private final SearchContext context;
  private final RecheckOperator recheck;
  private @Nullable UnionOperator candidates;

  ReadOnlyUnionOperator(SearchPlan.Union plan, UnionOperator union, SearchContext context) {
    this.plan = plan;
    this.union = union;
    this.context = context;
    recheck = new RecheckOperator(plan.condition(), plan.headerFilters(), context);
  }

  @Override
  public IdList filter(IdList ids) {
    IdList matches = recheck.filter(ids);
    context.verifyExcludedIds(
        ids.subtract(matches),
        () ->
            RecheckOperator.createProjection(plan.condition(), context.getFederation().getSchema())
                .findSources(context.views(), plan.headerFilters()));
    return matches;
  }

  @Override
  public Window generate(IdRange range, boolean descending, int targetCount) {
    if (candidates == null) {
      List<SearchOperator> listings = new ArrayList<>();
      List<LookupOperator> lookups = new ArrayList<>();
      collectListings(union, listings, lookups);
      if (!lookups.isEmpty()) {
        listings.add(new ReadOnlyListing(lookups, context));
      }
      candidates = new UnionOperator(listings, context);
    }
    Window window = candidates.generate(range, descending, targetCount);
    return new Window(filter(window.ids()), window.remainder());
  }

  /** Collects operators that together list a superset of the operator's matches. */
  private static void collectListings(
      SearchOperator operator,
      List<SearchOperator> listings,
      List<LookupOperator> readOnlyLookups) {
    switch (operator) {
      case ReadOnlyUnionOperator nested -> collectListings(nested.union, listings, readOnlyLookups);
      case UnionOperator nested ->
          nested.operands().forEach(operand -> collectListings(operand, listings, readOnlyLookups));
      case IntersectOperator intersect ->
          collectListings(
              intersect.getOperands().stream()
                  .filter(operand -> operand.estimate().canList())
                  .min(Comparator.comparingDouble(operand -> operand.estimate().getListDensity()))
                  .orElseThrow(),
              listings,
              readOnlyLookups);
      case LookupOperator lookup -> {
        List<Source> sources = lookup.getLookup().getSources();
        if (sources.stream().anyMatch(Source::readOnly)) {
          readOnlyLookups.add(lookup.selectSources(Source::readOnly));
        }
        if (!sources.stream().allMatch(Source::readOnly)) {
          listings.add(lookup.selectSources(source -> !source.readOnly()));
        }
      }
      default -> listings.add(operator);
    }
  }

  @Override
  public Estimate estimate() {
    return union.estimate();
  }

  @Override
  public PlanStep describe() {
    return union.describe();
  }

  /** Lists the ids that the pushed filters of any of the lookups match. */
  private record ReadOnlyListing(List<LookupOperator> lookups, SearchContext context)
      implements SearchOperator {
    @Override
    public Window generate(IdRange range, boolean descending, int targetCount) {
      int limit = Math.clamp(targetCount, 1, Subquery.MAX_IDS);
      ListMultimap<Source, List<Atom>> alternatives = LinkedListMultimap.create();
      for (LookupOperator lookup : lookups) {
        lookup
            .getLookup()
            .branches()
            .forEach(branch -> alternatives.put(branch.source(), branch.pushedAtoms()));
      }
      List<SubqueryRunner.Call<FindResult>> calls = new ArrayList<>();
      for (Source source : alternatives.keySet()) {
        Subquery.FindAny find =
            new Subquery.FindAny(range, List.copyOf(alternatives.get(source)), descending, limit);
        context.getFederation().getShards(source).stream()
            .filter(shard -> !shard.isOutside(range))
            .forEach(shard -> calls.add(new SubqueryRunner.Call<>(shard, find)));
      }
      IdList ids = IdList.EMPTY;
      for (SubqueryRunner.Reply<FindResult> reply : context.getRunner().run(calls)) {
        context.bindJoin().getLocator().record(reply.shard().source(), reply.result().ids());
        ids = ids.union(reply.result().ids());
      }
      // Every shard has listed at least as far as the first limit ids of all.
      return ids.size() < limit
          ? new Window(ids, null)
          : Window.createEndingAt(
              ids.get(descending ? ids.size() - limit : limit - 1), ids, range, descending);
    }

    @Override
    public IdList filter(IdList ids) {
      return new UnionOperator(List.copyOf(lookups), context).filter(ids);
    }

    @Override
    public Estimate estimate() {
      return new UnionOperator(List.copyOf(lookups), context).estimate();
    }

    @Override
    public PlanStep describe() {
      return new UnionOperator(List.copyOf(lookups), context).describe();
    }
  }
}

package io.docfed.mediator.search;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.docfed.mediator.fetch.BindJoin.KnownLocations;
import io.docfed.mediator.read.ReaderOptions;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.planner.rewrite.Condition;
import io.docfed.planner.rewrite.ReadOnlyReads;
import io.docfed.planner.rewrite.RowFilterRewriter;
import io.docfed.planner.rewrite.SearchPlan;
import io.docfed.planner.rewrite.ViewRewriter;
import java.util.ArrayList;
import java.util.List;

/** Creates the operators of a condition's plan. */
final class SearchBuilder {
  private final Condition condition;
  private final SearchContext context;
  private final ViewRewriter rewriter;
  private final List<FieldFilter> headerFilters;

  SearchBuilder(Condition condition, SearchContext context) {
    this.condition = condition;
    this.context = context;
    rewriter = new ViewRewriter(context.views());
    headerFilters = condition.getHeaderFilters();
  }

  Search build(boolean checksExistence) {
    ReaderOptions options = context.getRunner().getOptions();
    if (!options.hasRowFilter() || condition.equals(Condition.Any.FALSE)) {
      return build(
          addExistenceCheck(rewriter.rewrite(condition), List.of(), checksExistence), context);
    }
    Condition rowFilter = context.getRunner().getRowFilter();
    RowFilterRewriter.Plan plan =
        new RowFilterRewriter(rewriter, condition, rowFilter).rewrite(options.rowFilter());
    List<SearchPlan> plans = new ArrayList<>(plan.leading());
    List<SearchPlan> guarded =
        addExistenceCheck(plan.barrier().operands(), plan.leading(), checksExistence);
    if (!guarded.isEmpty()) {
      plans.add(new SearchPlan.Barrier(guarded));
    }
    return build(
        plans,
        context.restrict(
            plan.isPushed() ? KnownLocations.MATCHES : KnownLocations.NONE, plan.hasIdList()));
  }

  private List<SearchPlan> addExistenceCheck(
      List<SearchPlan> plans, List<SearchPlan> siblings, boolean checksExistence) {
    return !checksExistence
            || new SearchPlan.Intersect(ImmutableList.copyOf(Iterables.concat(plans, siblings)))
                .provesExistence(context.getFederation())
        ? plans
        : ImmutableList.<SearchPlan>builder()
            .addAll(plans)
            .add(rewriter.createRootLookup(headerFilters))
            .build();
  }

  private Search build(List<SearchPlan> plans, SearchContext operandContext) {
    List<SearchOperator> operands = new ArrayList<>(context.extraOperands());
    IdRange range = IdRange.ALL;
    boolean listsHeaders = false;
    for (SearchPlan plan : plans) {
      if (plan instanceof SearchPlan.IdWithin within) {
        range = range.intersect(within.range());
      } else {
        operands.add(createOperator(plan, operandContext));
        listsHeaders |=
            plan instanceof SearchPlan.IdIn
                || (plan instanceof SearchPlan.Lookup lookup
                    && lookup.isBound()
                    && lookup.atoms().getFirst().fragment().isHeader());
      }
    }
    if (!listsHeaders) {
      operands.add(
          new FullScanOperator(
              new LookupOperator(rewriter.createRootLookup(headerFilters), operandContext)));
    }
    if (operands.stream().noneMatch(operand -> operand.estimate().canList())) {
      throw new DocfedException(
          ErrorCode.UNSUPPORTED_QUERY,
          "no source can list the documents for this filter: add a filter on the identity, or on a field that a source requires as its binding");
    }
    if (ReadOnlyReads.hasRepeatedRead(plans, context.getFederation())) {
      // Each conjunct of a row filter may have passed another hidden document with the same id.
      SearchContext recheckContext =
          operandContext.evaluatesRowFilter()
              ? context.restrict(KnownLocations.MATCHES, true)
              : context;
      operands.add(
          new BarrierOperator(new RecheckOperator(condition, headerFilters, recheckContext)));
    }
    return new Search(
        new IntersectOperator(operands, context), range, condition, headerFilters, context);
  }

  private static SearchOperator createOperator(SearchPlan plan, SearchContext context) {
    return switch (plan) {
      case SearchPlan.Intersect intersect ->
          new IntersectOperator(createOperators(intersect.operands(), context), context);
      case SearchPlan.Barrier barrier ->
          new BarrierOperator(
              createOperator(
                  new SearchPlan.Intersect(barrier.operands()),
                  context.restrict(KnownLocations.ALL, true)));
      case SearchPlan.Union union -> {
        UnionOperator operator =
            new UnionOperator(createOperators(union.operands(), context), context);
        yield ReadOnlyReads.hasRepeatedRead(union.operands(), context.getFederation())
            ? new ReadOnlyUnionOperator(union, operator, context)
            : operator;
      }
      case SearchPlan.Lookup lookup -> new LookupOperator(lookup, context);
      case SearchPlan.Complement complement ->
          new ComplementOperator(new LookupOperator(complement.lookup(), context), context);
      case SearchPlan.IdIn in -> new IdListOperator(in.ids(), context);
      case SearchPlan.IdWithin within -> new IdRangeOperator(within.range(), context);
      case SearchPlan.Residual residual -> new ResidualOperator(residual, context);
    };
  }

  private static List<SearchOperator> createOperators(
      List<SearchPlan> plans, SearchContext context) {
    return plans.stream().map(plan -> createOperator(plan, context)).toList();
  }
}

package io.docfed.mediator.search;

import io.docfed.mediator.fetch.SubqueryRunner;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.planner.rewrite.Condition;
import io.docfed.planner.rewrite.SearchPlan;
import io.docfed.planner.rewrite.ViewRewriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * A filter's operators, and the id range that they search.
 *
 * @param headerFilters filters that every matching document satisfies
 */
record Search(
    IntersectOperator root, IdRange range, List<FieldFilter> headerFilters, SearchContext context) {
  /**
   * Rewrites the condition and creates its operators.
   *
   * @param checkExistence false if a later step drops the ids that have no header
   */
  static Search create(Condition condition, boolean checkExistence, SearchContext context) {
    if (context.runner().options().hasRowFilter() && !condition.equals(Condition.Any.FALSE)) {
      return new RestrictedSearchPlanner(condition, checkExistence, context).createSearch();
    }
    return fromPlans(
        new ViewRewriter(context.views()).rewrite(condition),
        plan -> createOperator(plan, context),
        condition.getHeaderFilters(),
        checkExistence,
        context);
  }

  /** Returns the search for the intersection of the plans. */
  static Search fromPlans(
      List<SearchPlan> plans,
      Function<SearchPlan, SearchOperator> operatorFactory,
      List<FieldFilter> headerFilters,
      boolean checkExistence,
      SearchContext context) {
    ViewRewriter rewriter = new ViewRewriter(context.views());
    List<SearchOperator> operands = new ArrayList<>();
    IdRange range = IdRange.ALL;
    boolean hasRootGenerator = false;
    for (SearchPlan plan : plans) {
      if (plan instanceof SearchPlan.IdWithin within) {
        range = range.intersect(within.range());
        continue;
      }
      SearchOperator operand = operatorFactory.apply(plan);
      operands.add(operand);
      hasRootGenerator |=
          operand.asGenerator() != null
              && (plan instanceof SearchPlan.IdIn
                  || (plan instanceof SearchPlan.Lookup lookup
                      && lookup.atoms().getFirst().fragment().isHeader()));
    }
    LookupOperator fullScan = null;
    if (checkExistence
        && !new SearchPlan.Intersect(plans).provesExistence(context.views().federation())) {
      operands.add(new LookupOperator(rewriter.createRootLookup(headerFilters), context));
    } else if (!hasRootGenerator) {
      fullScan = new LookupOperator(rewriter.createRootLookup(headerFilters), context);
    }
    operands.addAll(context.extraOperands());
    IntersectOperator root = new IntersectOperator(operands, fullScan, context);
    if (root.asGenerator() == null) {
      throw new DocfedException(
          ErrorCode.UNSUPPORTED_QUERY,
          "no source can list the documents for this filter: add a filter on the identity, or on a field that a source requires as its binding");
    }
    return new Search(root, range, headerFilters, context);
  }

  static SearchOperator createOperator(SearchPlan plan, SearchContext context) {
    return switch (plan) {
      case SearchPlan.Intersect intersect ->
          new IntersectOperator(createOperators(intersect.operands(), context), null, context);
      case SearchPlan.Union union ->
          new UnionOperator(createOperators(union.operands(), context), context);
      case SearchPlan.Lookup lookup -> new LookupOperator(lookup, context);
      case SearchPlan.Complement complement ->
          new ComplementOperator(new LookupOperator(complement.lookup(), context));
      case SearchPlan.IdIn in -> new IdListOperator(in.ids(), context);
      case SearchPlan.IdWithin within -> new IdRangeOperator(within.range(), context);
      case SearchPlan.Residual residual -> new ResidualOperator(residual, context);
    };
  }

  private static List<SearchOperator> createOperators(
      List<SearchPlan> plans, SearchContext context) {
    return plans.stream().map(plan -> createOperator(plan, context)).toList();
  }

  Search within(IdRange limit) {
    return new Search(root, range.intersect(limit), headerFilters, context);
  }

  /** Returns the operands that are lookups, and may run without bound ids. */
  List<LookupOperator> getLookups() {
    List<LookupOperator> lookups = new ArrayList<>();
    for (SearchOperator operand : root.operands()) {
      if (operand instanceof LookupOperator lookup
          && (!context.alwaysBindsIds() || root.isLeading(operand))) {
        lookups.add(lookup);
      }
    }
    return lookups;
  }

  /** Returns the cost of finding every match. */
  double estimateTotalCost() {
    return root.getGenerateCost() * context.estimateDocumentCount(range);
  }

  double estimateMatchCount() {
    return root.getSelectivity() * context.estimateDocumentCount(range);
  }

  /** Passes every matching id to the consumer, one window at a time. */
  void forEachWindow(Consumer<Window> consumer) {
    IdRange rest = range;
    while (rest != null && !rest.isEmpty()) {
      Window window = root.generate(rest, true, Subquery.MAX_IDS);
      context.idCheck().verify(window.ids());
      consumer.accept(window);
      rest = window.rest();
    }
  }

  /** Counts at the sources if one exact subquery is the whole filter, and otherwise counts ids. */
  long count() {
    if (root.operands().size() <= 1
        && root.operands().size() == getLookups().size()
        && !range.isEmpty()) {
      SearchOperator only =
          root.operands().isEmpty() ? root.chooseDriver() : root.operands().getFirst();
      if (only instanceof LookupOperator operator && canCount(operator.lookup())) {
        return countAtSources(operator);
      }
    }
    return countIds();
  }

  /** A source whose ids must be verified lists them instead. */
  private long countAtSources(LookupOperator operator) {
    Predicate<Source> isVerified = context.idCheck()::isNeeded;
    if (operator.lookup().sources().stream().noneMatch(isVerified)) {
      return operator
          .scatter(
              (branch, _) -> new Subquery.Count(new Selection(range, null, branch.pushedAtoms())),
              0)
          .stream()
          .mapToLong(SubqueryRunner.Reply::result)
          .sum();
    }
    IntersectOperator listed =
        new IntersectOperator(List.of(operator.selectSources(isVerified)), null, context);
    return countAtSources(operator.selectSources(isVerified.negate()))
        + new Search(listed, range, headerFilters, context).countIds();
  }

  private long countIds() {
    LongAdder count = new LongAdder();
    forEachWindow(
        window -> {
          count.add(window.ids().size());
          context.bindJoin().locator().retain(IdList.EMPTY);
        });
    return count.sum();
  }

  private static boolean canCount(SearchPlan.Lookup lookup) {
    return lookup.exclusive()
        && lookup.isExact()
        && lookup.isBound()
        && lookup.sources().stream().allMatch(source -> source.capabilities().count());
  }
}

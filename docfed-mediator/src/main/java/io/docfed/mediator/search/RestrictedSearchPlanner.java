package io.docfed.mediator.search;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.docfed.mediator.fetch.BindJoin.LocationEvidence;
import io.docfed.model.expression.Expression;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.planner.rewrite.Condition;
import io.docfed.planner.rewrite.FilterNormalizer;
import io.docfed.planner.rewrite.SearchPlan;
import io.docfed.planner.rewrite.ViewRewriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Plans the search of a user with a row filter, so that the user's own predicates read as few
 * hidden documents as possible: their time and their failures would disclose those. See
 * journal/access-policies.md.
 */
final class RestrictedSearchPlanner {
  /**
   * Beyond either limit, binding every visible id would take too long, and any operand may drive.
   */
  private static final int MAX_CANDIDATE_COUNT = 16_384;

  private static final long MAX_CALLS_PER_SOURCE = 64;

  private final Condition condition;
  private final boolean checkExistence;
  private final SearchContext context;
  private final ViewRewriter rewriter;
  private final List<FieldFilter> headerFilters;
  private final Expression rowFilter;
  private final List<Condition> policyConjuncts;

  /** Whether one subquery evaluates the row filter, so that it returns no hidden id. */
  private final boolean isPushed;

  private final SearchContext policyContext;

  RestrictedSearchPlanner(Condition condition, boolean checkExistence, SearchContext context) {
    this.condition = condition;
    this.checkExistence = checkExistence;
    this.context = context;
    rewriter = new ViewRewriter(context.views());
    headerFilters = condition.getHeaderFilters();
    rowFilter = context.runner().options().rowFilter();
    policyConjuncts =
        new FilterNormalizer(context.views().federation(), context.runner().options().parameters())
            .normalize(rowFilter).conjuncts().stream()
                .filter(conjunct -> !testsOnlyId(conjunct))
                .toList();
    List<SearchPlan> plans = rewriteConjuncts(policyConjuncts);
    isPushed =
        plans.isEmpty()
            || (plans.size() == 1
                && plans.getFirst() instanceof SearchPlan.Lookup lookup
                && lookup.isExact());
    policyContext =
        new SearchContext(
            context
                .bindJoin()
                .withEvidence(isPushed ? LocationEvidence.MATCHES : LocationEvidence.NONE),
            context.views(),
            context.statistics(),
            false,
            List.of());
  }

  Search createSearch() {
    SearchContext boundContext =
        new SearchContext(
            context.bindJoin(),
            context.views(),
            context.statistics(),
            true,
            context.extraOperands());
    Operands operands = createOperands(boundContext);
    List<SearchOperator> drivers = new ArrayList<>(operands.leading());
    LookupOperator fullScan =
        new LookupOperator(rewriter.createRootLookup(headerFilters), policyContext);
    drivers.add(fullScan);
    SearchOperator driver =
        Collections.min(drivers, Comparator.comparingDouble(this::estimateCandidateCount));
    double candidateCount = estimateCandidateCount(fullScan);
    for (SearchOperator operand : operands.leading()) {
      candidateCount = Math.min(candidateCount, estimateCandidateCount(operand));
    }
    if (candidateCount > getMaxCandidateCount()) {
      return intersectOperands(createOperands(context), context);
    }
    Search search = intersectOperands(operands, boundContext);
    search.root().setDriver(driver);
    return search;
  }

  /** The operator of each plan, and those among them that pass only visible documents together. */
  private record Operands(
      List<SearchPlan> plans, List<SearchOperator> operators, List<SearchOperator> leading) {}

  private Search intersectOperands(Operands operands, SearchContext userContext) {
    Search search =
        Search.fromPlans(
            operands.plans(),
            plan -> operands.operators().get(operands.plans().indexOf(plan)),
            headerFilters,
            checkExistence,
            userContext);
    search.root().setLeadingOperands(operands.leading());
    return search;
  }

  private Operands createOperands(SearchContext userContext) {
    boolean usesResidual =
        !isPushed && condition.conjuncts().stream().anyMatch(Condition.IdIn.class::isInstance);
    List<Condition> leadingConjuncts = new ArrayList<>(usesResidual ? List.of() : policyConjuncts);
    List<Condition> userConjuncts = new ArrayList<>();
    for (Condition conjunct : condition.conjuncts()) {
      if (testsOnlyId(conjunct) || sharesPolicySubquery(conjunct, !userContext.alwaysBindsIds())) {
        leadingConjuncts.add(conjunct);
      } else if (!policyConjuncts.contains(conjunct)) {
        userConjuncts.add(conjunct);
      }
    }
    List<SearchPlan> plans = new ArrayList<>(rewriteConjuncts(leadingConjuncts));
    if (usesResidual) {
      plans.add(createResidual());
    }
    List<SearchOperator> leading = createPolicyOperators(plans);
    List<SearchOperator> operators = new ArrayList<>(leading);
    for (SearchPlan plan : rewriteConjuncts(userConjuncts)) {
      plans.add(plan);
      operators.add(
          userContext.alwaysBindsIds()
              ? Search.createOperator(plan, userContext)
              : createGuardedOperator(plan));
    }
    return new Operands(plans, operators, leading);
  }

  /**
   * A union that drives runs before the row filter, so each intersection in it has its own copy.
   */
  private SearchOperator createGuardedOperator(SearchPlan plan) {
    if (plan instanceof SearchPlan.Union union) {
      return new UnionOperator(
          union.operands().stream().map(this::createGuardedOperator).toList(), context);
    }
    if (!(plan instanceof SearchPlan.Intersect intersect)) {
      return Search.createOperator(plan, context);
    }
    List<SearchOperator> own =
        intersect.operands().stream().map(this::createGuardedOperator).toList();
    List<SearchOperator> policy =
        createPolicyOperators(
            isPushed ? rewriteConjuncts(policyConjuncts) : List.of(createResidual()));
    IntersectOperator operator =
        new IntersectOperator(ImmutableList.copyOf(Iterables.concat(policy, own)), null, context);
    operator.setLeadingOperands(policy);
    own.stream()
        .filter(IdListOperator.class::isInstance)
        .findFirst()
        .ifPresent(operator::setDriver);
    return operator;
  }

  /**
   * One fetch takes the same calls for a hidden and an absent id. A lookup and its recheck do not.
   */
  private SearchPlan createResidual() {
    return new SearchPlan.Residual(rowFilter, headerFilters);
  }

  private List<SearchOperator> createPolicyOperators(List<SearchPlan> plans) {
    return plans.stream().map(plan -> Search.createOperator(plan, policyContext)).toList();
  }

  private boolean sharesPolicySubquery(Condition conjunct, boolean allowsItems) {
    return isPushed
        && !policyConjuncts.isEmpty()
        && conjunct instanceof Condition.Match match
        && (allowsItems || match.atom().fragment().isHeader())
        && rewriteConjuncts(
                    ImmutableList.<Condition>builder()
                        .addAll(policyConjuncts)
                        .add(conjunct)
                        .build())
                .size()
            == 1;
  }

  private List<SearchPlan> rewriteConjuncts(List<Condition> conjuncts) {
    return rewriter.rewriteConjuncts(Condition.all(conjuncts), headerFilters);
  }

  /** A list of ids gets the least value, so that it always drives. */
  private double estimateCandidateCount(SearchOperator driver) {
    SearchOperator.Generator generator = driver.asGenerator();
    if (generator == null) {
      return Double.POSITIVE_INFINITY;
    }
    return driver instanceof IdListOperator
        ? -1
        : generator.getDensity() * estimateDocumentsInRange();
  }

  private double estimateDocumentsInRange() {
    IdRange range = IdRange.ALL;
    for (Condition conjunct : condition.conjuncts()) {
      if (conjunct instanceof Condition.IdWithin within) {
        range = range.intersect(within.range());
      }
    }
    return context.estimateDocumentCount(range);
  }

  private long getMaxCandidateCount() {
    return context.views().federation().sources().stream()
        .mapToLong(source -> MAX_CALLS_PER_SOURCE * source.capabilities().maxBoundIds())
        .reduce(MAX_CANDIDATE_COUNT, Math::min);
  }

  private static boolean testsOnlyId(Condition conjunct) {
    return conjunct instanceof Condition.IdIn || conjunct instanceof Condition.IdWithin;
  }
}

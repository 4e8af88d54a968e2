package io.docfed.planner.rewrite;

import com.google.common.collect.ImmutableList;
import io.docfed.model.expression.Expression;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the search of a user with a row filter, so that the user's predicates never run on a
 * hidden document at another source or in the mediator: their time and their failures would
 * disclose its values. Each predicate shares the row filter's subquery or follows a barrier. See
 * journal/access-policies.md.
 */
public final class RowFilterRewriter {
  private final ViewRewriter rewriter;
  private final Condition condition;
  private final List<FieldFilter> headerFilters;
  private final List<Condition> policyConjuncts;

  /**
   * A rewritten search.
   *
   * @param leading the operands that together pass only visible documents
   * @param barrier the rest
   * @param isPushed whether one subquery evaluates the row filter, so that it returns no hidden id
   * @param hasIdList whether the search is for given ids, and so lists none at the sources
   */
  public record Plan(
      List<SearchPlan> leading, SearchPlan.Barrier barrier, boolean isPushed, boolean hasIdList) {}

  /** The condition implies rowFilter. */
  public RowFilterRewriter(ViewRewriter rewriter, Condition condition, Condition rowFilter) {
    this.rewriter = rewriter;
    this.condition = condition;
    headerFilters = condition.getHeaderFilters();
    policyConjuncts =
        rowFilter.getConjuncts().stream().filter(conjunct -> !testsOnlyId(conjunct)).toList();
  }

  /** The expression is the row filter's own. */
  public Plan rewrite(Expression rowFilter) {
    List<SearchPlan> policy = rewriteConjuncts(policyConjuncts);
    boolean isPushed =
        policy.isEmpty()
            || (policy.size() == 1
                && policy.getFirst() instanceof SearchPlan.Lookup lookup
                && lookup.isExact());
    IdList ids = findIdList(condition);
    // One fetch takes the same calls for a hidden and an absent id. A lookup and its recheck do
    // not.
    boolean usesResidual = !isPushed && ids != null;
    List<Condition> leading = new ArrayList<>(usesResidual ? List.of() : policyConjuncts);
    List<Condition> guarded = new ArrayList<>();
    if (ids != null) {
      leading.add(new Condition.IdIn(ids));
    }
    for (Condition conjunct : condition.getConjuncts()) {
      if (conjunct instanceof Condition.IdWithin
          || (isPushed && canShareSubquery(conjunct, ids == null))) {
        leading.add(conjunct);
      } else if (isUserPredicate(conjunct, policyConjuncts)) {
        guarded.add(conjunct);
      }
    }
    List<SearchPlan> leadingPlans = new ArrayList<>(rewriteConjuncts(leading));
    if (usesResidual) {
      leadingPlans.add(new SearchPlan.Residual(rowFilter, headerFilters));
    }
    return new Plan(
        leadingPlans, new SearchPlan.Barrier(rewriteConjuncts(guarded)), isPushed, ids != null);
  }

  /**
   * Returns whether a search within one store, such as a view's slice, must evaluate rowFilter
   * first: only if a predicate of the user has an expression. The store's own filters cannot fail,
   * and share one call with the row filter, so an index can lead.
   */
  public static boolean needsBarrier(Condition condition, Condition rowFilter) {
    List<Condition> policyConjuncts = rowFilter.getConjuncts();
    return condition.getConjuncts().stream()
        .anyMatch(conjunct -> hasResidual(conjunct) && isUserPredicate(conjunct, policyConjuncts));
  }

  private static boolean isUserPredicate(Condition conjunct, List<Condition> policyConjuncts) {
    return !policyConjuncts.contains(conjunct) && !testsOnlyId(conjunct);
  }

  private static boolean hasResidual(Condition condition) {
    return switch (condition) {
      case Condition.Residual _ -> true;
      case Condition.All(List<Condition> operands) ->
          operands.stream().anyMatch(RowFilterRewriter::hasResidual);
      case Condition.Any(List<Condition> operands) ->
          operands.stream().anyMatch(RowFilterRewriter::hasResidual);
      default -> false;
    };
  }

  /** A search for given ids reads no collection of a hidden document. */
  private boolean canShareSubquery(Condition conjunct, boolean allowsItems) {
    return !policyConjuncts.isEmpty()
        && conjunct instanceof Condition.Match(Atom atom)
        && (allowsItems || atom.fragment().isHeader())
        && rewriteConjuncts(
                    ImmutableList.<Condition>builder()
                        .addAll(policyConjuncts)
                        .add(conjunct)
                        .build())
                .size()
            == 1;
  }

  private List<SearchPlan> rewriteConjuncts(List<Condition> conjuncts) {
    return rewriter.rewriteConjuncts(Condition.allOf(conjuncts), headerFilters);
  }

  /** Returns constant ids that include every match, or null if the condition has none. */
  private static @Nullable IdList findIdList(Condition condition) {
    return switch (condition) {
      case Condition.IdIn(IdList ids) -> ids;
      case Condition.All(List<Condition> operands) ->
          findIdLists(operands).stream().reduce(IdList::intersect).orElse(null);
      case Condition.Any(List<Condition> operands) -> {
        List<IdList> lists = findIdLists(operands);
        yield lists.size() == operands.size() ? IdList.unionAll(lists) : null;
      }
      default -> null;
    };
  }

  private static List<IdList> findIdLists(List<Condition> conditions) {
    return conditions.stream().flatMap(operand -> Stream.ofNullable(findIdList(operand))).toList();
  }

  private static boolean testsOnlyId(Condition conjunct) {
    return conjunct instanceof Condition.IdIn || conjunct instanceof Condition.IdWithin;
  }
}

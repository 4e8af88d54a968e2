package io.docfed.planner.rewrite;

import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Variable;
import io.docfed.planner.logical.Expressions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Detects when separate subqueries could show a document in two states. A read-only source has no
 * snapshots, so only what one subquery reads of it is consistent.
 */
public final class ReadOnlyReads {
  private ReadOnlyReads() {}

  /**
   * Returns whether the plans send more than one subquery about a document to a read-only source.
   */
  public static boolean hasRepeatedRead(List<SearchPlan> plans, Federation federation) {
    if (!federation.hasReadOnlySource()) {
      return false;
    }
    List<Source> reads = new ArrayList<>();
    plans.forEach(plan -> collectReads(plan, federation, reads));
    return Set.copyOf(reads).size() < reads.size();
  }

  /**
   * Returns whether a read-only source holds both items of the aggregate and other data that the
   * expression reads.
   */
  public static boolean sharesSource(
      Expression.ItemAggregate aggregate, Expression expression, Federation federation) {
    Set<Source> own = findSources(aggregate, federation);
    return !own.isEmpty()
        && !Collections.disjoint(
            own,
            findSources(
                Expressions.replace(expression, Map.of(aggregate, Expression.TRUE)), federation));
  }

  private static void collectReads(SearchPlan plan, Federation federation, List<Source> reads) {
    switch (plan) {
      case SearchPlan.Intersect(List<SearchPlan> operands) ->
          operands.forEach(operand -> collectReads(operand, federation, reads));
      case SearchPlan.Union union ->
          union.operands().forEach(operand -> collectReads(operand, federation, reads));
      case SearchPlan.Barrier(List<SearchPlan> operands) ->
          operands.forEach(operand -> collectReads(operand, federation, reads));
      case SearchPlan.Complement(SearchPlan.Lookup lookup) ->
          collectReads(lookup, federation, reads);
      case SearchPlan.Lookup lookup -> {
        for (SearchPlan.Branch branch : lookup.branches()) {
          if (branch.source().readOnly()) {
            // A recheck repeats its atom's pushed filters, but not the other atoms.
            boolean isRepeated =
                !branch.rechecks().isEmpty()
                    && branch.rechecks().size() < branch.pushedAtoms().size();
            reads.addAll(Collections.nCopies(isRepeated ? 2 : 1, branch.source()));
          }
        }
      }
      case SearchPlan.Residual residual ->
          reads.addAll(findSources(residual.expression(), federation));
      case SearchPlan.IdIn _, SearchPlan.IdWithin _ -> {}
    }
  }

  private static Set<Source> findSources(Expression expression, Federation federation) {
    Set<Source> sources = new HashSet<>();
    for (Expression node : Expressions.flatten(expression)) {
      Variable variable = Expressions.getBoundVariable(node);
      if (variable != null) {
        sources.addAll(federation.getGroup(variable.collection()).sources());
      } else if (node instanceof Expression.HeaderField reference) {
        sources.addAll(federation.getGroup(reference.field()).sources());
      }
    }
    sources.removeIf(source -> !source.readOnly());
    return sources;
  }
}

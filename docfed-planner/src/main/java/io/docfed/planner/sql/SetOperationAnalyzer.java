package io.docfed.planner.sql;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.docfed.planner.logical.QueryBlock;
import io.docfed.planner.sql.grammar.SqlParser.SetOperationContext;
import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.ParserRuleContext;

/** Combines the terms of one query by UNION, INTERSECT and EXCEPT. */
final class SetOperationAnalyzer {
  private final Scope scope;
  private final SetOperationContext firstOperation;
  private final DerivedTables derived;

  /** The terms of the pending UNION. */
  private final List<QueryBlock> terms = new ArrayList<>();

  /** A UNION without ALL removes the duplicates of all terms up to its own. */
  private int distinctCount;

  private SetOperationAnalyzer(Scope scope, SetOperationContext firstOperation) {
    this.scope = scope;
    this.firstOperation = firstOperation;
    this.derived = new DerivedTables(scope.getContext(), firstOperation);
  }

  static QueryBlock analyze(
      Scope scope, ParserRuleContext firstTerm, List<SetOperationContext> operations) {
    QueryBlock first = QueryAnalyzer.analyzeTerm(scope, firstTerm);
    return operations.isEmpty()
        ? first
        : new SetOperationAnalyzer(scope, operations.getFirst())
            .combine(first, Iterators.peekingIterator(operations.iterator()));
  }

  private QueryBlock combine(QueryBlock first, PeekingIterator<SetOperationContext> operations) {
    terms.add(intersectWithNextTerms(first, operations));
    while (operations.hasNext()) {
      SetOperationContext operation = operations.next();
      QueryBlock term = intersectWithNextTerms(analyzeTerm(operation), operations);
      if (operation.UNION() != null) {
        terms.add(term);
        distinctCount = operation.ALL() == null ? terms.size() : distinctCount;
      } else {
        QueryBlock minuend = finishUnion();
        terms.add(intersectOrSubtract(minuend, term, operation));
      }
    }
    return finishUnion();
  }

  /** INTERSECT binds more tightly than the others. */
  private QueryBlock intersectWithNextTerms(
      QueryBlock first, PeekingIterator<SetOperationContext> operations) {
    QueryBlock result = first;
    while (operations.hasNext() && operations.peek().INTERSECT() != null) {
      SetOperationContext operation = operations.next();
      result = intersectOrSubtract(result, analyzeTerm(operation), operation);
    }
    return result;
  }

  private QueryBlock analyzeTerm(SetOperationContext operation) {
    return QueryAnalyzer.analyzeTerm(scope, QuerySyntax.getContent(operation.term()));
  }

  private QueryBlock intersectOrSubtract(
      QueryBlock left, QueryBlock right, SetOperationContext operation) {
    return derived.intersectOrSubtract(
        derived.unifyColumns(List.of(left, right)),
        operation.INTERSECT() != null,
        operation.ALL() != null);
  }

  /** Removes the pending terms, and returns their union. */
  private QueryBlock finishUnion() {
    if (distinctCount > 0) {
      // Duplicates are removed before a later term's type can make distinct values equal.
      List<QueryBlock> leading = terms.subList(0, distinctCount);
      QueryBlock merged = derived.mergeWithoutCounts(derived.unifyColumns(leading));
      leading.clear();
      terms.addFirst(SelectAnalyzer.wrap(scope, merged, null, firstOperation).toDistinctBlock());
    }
    QueryBlock union =
        terms.size() == 1 ? terms.getFirst() : derived.concatenate(derived.unifyColumns(terms));
    terms.clear();
    distinctCount = 0;
    return union;
  }
}

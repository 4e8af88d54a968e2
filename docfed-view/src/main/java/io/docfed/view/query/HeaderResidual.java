package io.docfed.view.query;

import io.docfed.mediator.read.Projection;
import io.docfed.mediator.read.Scan;
import io.docfed.model.Deadline;
import io.docfed.model.expression.EvaluationContext;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Interpreter;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.rewrite.Condition;
import io.docfed.view.PinnedSlice;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The residual conjuncts of a condition that read only header fields, such as {@code status <>
 * 'X'}. If most documents pass them, testing a few more than a page of the store's matches is far
 * cheaper than planning the mediator's operators for each slice. Thread-safe.
 */
final class HeaderResidual {
  /** The candidates of the second attempt are at most this many times those of the first. */
  private static final int MAX_GROWTH = 8;

  private static final int BATCH_SIZE = 4096;
  private static final int MAX_BATCH_BYTES = 256 << 10;

  private final Expression predicate;
  private final RowProjection projection;
  private final Condition otherConjuncts;

  /** Set after the first failure, so that the other slices do not repeat its work. */
  private volatile boolean isAbandoned;

  private HeaderResidual(Expression predicate, RowProjection projection, Condition otherConjuncts) {
    this.predicate = predicate;
    this.projection = projection;
    this.otherConjuncts = otherConjuncts;
  }

  /** Returns null if the condition has no such conjunct. */
  static @Nullable HeaderResidual extract(Condition condition, Fragment header) {
    List<Expression> predicates = new ArrayList<>(0);
    List<Condition> others = new ArrayList<>();
    Set<Field> fields = new HashSet<>();
    for (Condition conjunct : condition.getConjuncts()) {
      if (conjunct instanceof Condition.Residual(Expression expression)
          && !Expressions.contains(
              expression, node -> Expressions.getBoundVariable(node) != null)) {
        predicates.add(expression);
        Projection.collectFields(expression, fields);
      } else {
        others.add(conjunct);
      }
    }
    return fields.isEmpty()
        ? null
        : new HeaderResidual(
            Expressions.and(predicates),
            RowProjection.of(
                header, fields.stream().sorted(Comparator.comparingInt(Field::index)).toList()),
            new Condition.All(others));
  }

  Condition getOtherConjuncts() {
    return otherConjuncts;
  }

  /**
   * Returns the first {@code limit} matches, or null if too few candidates pass or their values are
   * too long.
   *
   * @param candidateFinder returns the given number of first matches of the other conjuncts
   */
  @Nullable List<Scan.Position> tryFindMatches(
      PinnedSlice slice,
      int limit,
      IntFunction<List<Scan.Position>> candidateFinder,
      Deadline deadline) {
    long count = limit + limit / 8L + 2;
    long maxCount = Math.min(MAX_GROWTH * count, Integer.MAX_VALUE);
    while (!isAbandoned && count <= maxCount) {
      List<Scan.Position> candidates = candidateFinder.apply((int) count);
      List<Scan.Position> matches = tryFilter(slice, candidates, limit, deadline);
      if (matches == null) {
        break;
      }
      if (matches.size() == limit || candidates.size() < count) {
        return matches;
      }
      // Twice the count that the observed pass rate needs.
      count = 2 * count * limit / Math.max(1, matches.size());
    }
    isAbandoned = true;
    return null;
  }

  private @Nullable List<Scan.Position> tryFilter(
      PinnedSlice slice, List<Scan.Position> candidates, int limit, Deadline deadline) {
    List<Scan.Position> matches = new ArrayList<>();
    EvaluationContext evaluation = new EvaluationContext(new Object[0], deadline);
    for (int start = 0; start < candidates.size() && matches.size() < limit; start += BATCH_SIZE) {
      List<Scan.Position> batch =
          candidates.subList(start, Math.min(candidates.size(), start + BATCH_SIZE));
      IdList ids = Positions.collectIds(batch);
      FetchResult result =
          slice.execute(
              new Subquery.Fetch(ids, List.of(projection), null, MAX_BATCH_BYTES), deadline);
      for (int i = 0; i < batch.size() && matches.size() < limit; i++) {
        DocumentId id = batch.get(i).id();
        int index = result.getIds().indexOf(id);
        if (index < 0 || result.getRowCount(index, 0) == 0) {
          return null;
        }
        evaluation.setDocument(
            new HeaderValues(id, result.readRows(index, 0, projection).getFirst()::get));
        if (Interpreter.isTrue(predicate, evaluation)) {
          matches.add(batch.get(i));
        }
      }
    }
    return matches;
  }
}

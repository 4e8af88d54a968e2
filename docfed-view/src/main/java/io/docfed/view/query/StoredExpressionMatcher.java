package io.docfed.view.query;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.catalog.StoredExpression;
import io.docfed.model.expression.Expression;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Atom;
import io.docfed.planner.rewrite.LinearComparison;
import java.math.BigDecimal;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Rewrites a comparison of sums and counts as one of the field in which a view stores them. */
final class StoredExpressionMatcher {
  /** Stored values saturate at the bounds of a long, so only smaller constants compare exactly. */
  private static final BigDecimal MAX_STORED_CONSTANT = BigDecimal.valueOf(1L << 62);

  private StoredExpressionMatcher() {}

  /** Returns the equivalent comparison of a stored field with a literal, or null. */
  static @Nullable Expression rewrite(LinearComparison comparison, MaterializedView view) {
    Multiset<StoredExpression.Term> actual = HashMultiset.create();
    Multiset<StoredExpression.Term> opposite = HashMultiset.create();
    for (LinearComparison.Term term : comparison.terms()) {
      int index =
          Iterables.indexOf(
              view.aggregates(),
              stored ->
                  Objects.equals(stored.summedField(), term.total().summedField())
                      && areEquivalent(stored.items(), term.total().items()));
      actual.add(new StoredExpression.Term(index, term.negated(), term.nullable()));
      opposite.add(new StoredExpression.Term(index, !term.negated(), term.nullable()));
    }
    BigDecimal constant = comparison.constant();
    for (StoredExpression expression : view.expressions()) {
      Multiset<StoredExpression.Term> stored = HashMultiset.create(expression.terms());
      Field field = expression.field();
      if ((stored.equals(actual) || stored.equals(opposite))
          && field.type().toStoredScale(constant).abs().compareTo(MAX_STORED_CONSTANT) < 0) {
        boolean isOpposite = !stored.equals(actual);
        return new Expression.Comparison(
            isOpposite ? comparison.operator().commute() : comparison.operator(),
            new Expression.HeaderField(field),
            new Expression.Literal(isOpposite ? constant : constant.negate(), DataType.NUMERIC));
      }
    }
    return null;
  }

  static boolean areEquivalent(Atom left, Atom right) {
    return left.implies(right) && right.implies(left);
  }
}

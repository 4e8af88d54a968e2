package io.docfed.view.query;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.docfed.mediator.read.ReaderOptions;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.catalog.StoredAggregate;
import io.docfed.model.catalog.StoredExpression;
import io.docfed.model.expression.AggregateFunction;
import io.docfed.model.expression.ComparisonOperator;
import io.docfed.model.expression.EvaluationContext;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Interpreter;
import io.docfed.model.expression.ScalarFunction;
import io.docfed.model.expression.Variable;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Atom;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.rewrite.ItemCondition;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a comparison of sums and counts as a filter on the field in which a view stores them.
 * Both sides become one sum of signed aggregates and a constant, so the query's arrangement of the
 * terms does not matter.
 */
final class StoredExpressionMatcher {
  /** Stored values saturate at the bounds of a long, so only smaller constants compare exactly. */
  private static final BigDecimal MAX_STORED_CONSTANT = BigDecimal.valueOf(1L << 62);

  private final MaterializedView view;
  private final Expression rowFilter;
  private final @Nullable Object[] parameters;
  private final List<StoredExpression.Term> terms = new ArrayList<>();
  private BigDecimal constant = BigDecimal.ZERO;

  private StoredExpressionMatcher(MaterializedView view, ReaderOptions options) {
    this.view = view;
    rowFilter = options.rowFilter();
    parameters = options.parameters();
  }

  /**
   * Returns a comparison of a stored field with a literal that is true for the same documents among
   * those that pass the row filter, or null.
   */
  static @Nullable Expression rewrite(
      Expression predicate, MaterializedView view, ReaderOptions options) {
    if (view.expressions().isEmpty()) {
      return null;
    }
    if (predicate instanceof Expression.Not(Expression.Comparison negated)) {
      return rewrite(
          new Expression.Comparison(negated.operator().negate(), negated.left(), negated.right()),
          view,
          options);
    }
    StoredExpressionMatcher matcher = new StoredExpressionMatcher(view, options);
    return predicate instanceof Expression.Comparison comparison
            && matcher.addSummand(comparison.left(), false)
            && matcher.addSummand(comparison.right(), true)
        ? matcher.compareStoredField(comparison.operator())
        : null;
  }

  private @Nullable Expression compareStoredField(ComparisonOperator operator) {
    Multiset<StoredExpression.Term> actual = HashMultiset.create(terms);
    Multiset<StoredExpression.Term> opposite = HashMultiset.create();
    terms.forEach(
        term ->
            opposite.add(
                new StoredExpression.Term(
                    term.aggregateIndex(), !term.negated(), term.nullable())));
    for (StoredExpression expression : view.expressions()) {
      Multiset<StoredExpression.Term> stored = HashMultiset.create(expression.terms());
      Field field = expression.field();
      if ((stored.equals(actual) || stored.equals(opposite))
          && field.type().toStoredScale(constant).abs().compareTo(MAX_STORED_CONSTANT) < 0) {
        boolean isOpposite = !stored.equals(actual);
        return new Expression.Comparison(
            isOpposite ? operator.commute() : operator,
            new Expression.HeaderField(field),
            new Expression.Literal(isOpposite ? constant : constant.negate(), DataType.NUMERIC));
      }
    }
    return null;
  }

  /** Returns false if the node is not a sum of stored aggregates and constants. */
  private boolean addSummand(Expression node, boolean negated) {
    if (!node.type().isNumeric()) {
      return false;
    }
    if (Expressions.isConstant(node)) {
      BigDecimal value = evaluateNumber(node);
      if (value != null) {
        constant = negated ? constant.subtract(value) : constant.add(value);
      }
      return value != null;
    }
    if (!(node
        instanceof
        Expression.Call(ScalarFunction function, List<Expression> arguments, DataType type))) {
      return addAggregate(node, negated, true);
    }
    Expression first = arguments.getFirst();
    return switch (function) {
      case ADD -> addSummand(first, negated) && addSummand(arguments.getLast(), negated);
      case SUBTRACT -> addSummand(first, negated) && addSummand(arguments.getLast(), !negated);
      case NEGATE -> addSummand(first, !negated);
      case CAST -> type.equals(DataType.NUMERIC) && addSummand(first, negated);
      case COALESCE ->
          arguments.size() == 2
              && isZero(arguments.getLast())
              && addAggregate(first, negated, false);
      // The security barrier's guard, which has no effect on the documents that the user may read.
      case CASE ->
          arguments.size() == 3
              && !rowFilter.equals(Expression.TRUE)
              && node.equals(Expressions.when(rowFilter, arguments.get(1)))
              && addSummand(arguments.get(1), negated);
      default -> false;
    };
  }

  private boolean isZero(Expression node) {
    return Expressions.isConstant(node)
        && evaluateNumber(node) instanceof BigDecimal value
        && value.signum() == 0;
  }

  private @Nullable BigDecimal evaluateNumber(Expression node) {
    try {
      return switch (Interpreter.evaluate(node, new EvaluationContext(parameters))) {
        case Long integer -> BigDecimal.valueOf(integer);
        case BigDecimal decimal -> decimal;
        case null, default -> null;
      };
    } catch (DocfedException _) {
      // The residual raises the error if some document reaches it.
      return null;
    }
  }

  private boolean addAggregate(Expression node, boolean negated, boolean mayBeNull) {
    if (!(node instanceof Expression.ItemAggregate aggregate) || aggregate.distinct()) {
      return false;
    }
    Variable variable = aggregate.variable();
    Field field =
        aggregate.argument() instanceof Expression.ItemField item
                && item.variable().equals(variable)
            ? item.field()
            : null;
    boolean isSum = aggregate.function() == AggregateFunction.SUM && field != null;
    boolean isCount =
        aggregate.function() == AggregateFunction.COUNT
            && (field == null ? aggregate.argument().equals(Expression.TRUE) : !field.nullable());
    ItemCondition items =
        ItemCondition.analyze(
            aggregate.condition(), variable::equals, variable.collection(), parameters);
    if (!(isSum || isCount) || !items.exact() || items.atoms().size() != 1) {
      return false;
    }
    for (int i = 0; i < view.aggregates().size(); i++) {
      StoredAggregate stored = view.aggregates().get(i);
      if (Objects.equals(stored.summedField(), isSum ? field : null)
          && areEquivalent(stored.items(), items.atoms().getFirst())) {
        terms.add(new StoredExpression.Term(i, negated, isSum && mayBeNull));
        return true;
      }
    }
    return false;
  }

  static boolean areEquivalent(Atom left, Atom right) {
    return left.implies(right) && right.implies(left);
  }
}

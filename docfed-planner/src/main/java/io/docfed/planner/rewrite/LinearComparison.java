package io.docfed.planner.rewrite;

import io.docfed.model.DocfedException;
import io.docfed.model.expression.ComparisonOperator;
import io.docfed.model.expression.EvaluationContext;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Interpreter;
import io.docfed.model.expression.ScalarFunction;
import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.Expressions;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A comparison in the form {@code sum of terms + constant OPERATOR 0}, in which the query's
 * arrangement of the terms no longer shows.
 */
public record LinearComparison(List<Term> terms, BigDecimal constant, ComparisonOperator operator) {
  /**
   * One summand.
   *
   * @param nullable whether it is a sum without COALESCE, which is NULL for no values
   */
  public record Term(ItemTotal total, boolean negated, boolean nullable) {}

  /**
   * Returns the form that is true for the same documents among those that pass the row filter, or
   * null if the predicate compares anything but item totals and constants.
   */
  public static @Nullable LinearComparison analyze(
      Expression predicate, Expression rowFilter, @Nullable Object[] parameters) {
    Expression operand =
        predicate instanceof Expression.Not(Expression negated) ? negated : predicate;
    Parser parser = new Parser(rowFilter, parameters);
    return operand
                instanceof
                Expression.Comparison(
                    ComparisonOperator operator,
                    Expression left,
                    Expression right)
            && parser.addSummand(left, false)
            && parser.addSummand(right, true)
        ? new LinearComparison(
            parser.terms,
            parser.constant,
            predicate instanceof Expression.Not ? operator.negate() : operator)
        : null;
  }

  private static final class Parser {
    private final Expression rowFilter;
    private final @Nullable Object[] parameters;
    private final List<Term> terms = new ArrayList<>();
    private BigDecimal constant = BigDecimal.ZERO;

    Parser(Expression rowFilter, @Nullable Object[] parameters) {
      this.rowFilter = rowFilter;
      this.parameters = parameters;
    }

    /** Returns false if the node is not a sum of item totals and constants. */
    private boolean addSummand(Expression node, boolean negated) {
      if (!node.type().isExactNumeric()) {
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
        // The security barrier's guard, which has no effect on the documents that the user may
        // read.
        case CASE ->
            arguments.size() == 3
                && !rowFilter.equals(Expression.TRUE)
                && node.equals(Expressions.createConditional(rowFilter, arguments.get(1)))
                && addSummand(arguments.get(1), negated);
        default -> false;
      };
    }

    private boolean isZero(Expression node) {
      BigDecimal value = Expressions.isConstant(node) ? evaluateNumber(node) : null;
      return value != null && value.signum() == 0;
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
      ItemTotal total =
          node instanceof Expression.ItemAggregate aggregate
              ? ItemTotal.analyze(aggregate, parameters)
              : null;
      if (total != null) {
        terms.add(new Term(total, negated, mayBeNull && total.summedField() != null));
      }
      return total != null;
    }
  }
}

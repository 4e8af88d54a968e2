package io.docfed.systemtests.differential;

import java.util.List;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * An expression as SQL text and as its meaning. A condition's value is TRUE, FALSE or null, and any
 * value is {@link #UNKNOWN} if it depends on an unreachable source.
 */
record Term(String sql, ValueType type, Function<Bindings, Object> evaluator) {
  static final Object UNKNOWN = new Object();

  static Term ofColumn(String alias, Column column) {
    return new Term(
        alias + "." + column.name(),
        column.type(),
        bindings -> bindings.rows().get(alias).get(column.name()));
  }

  Object evaluate(Bindings bindings) {
    return evaluator.apply(bindings);
  }

  boolean isTrue(Bindings bindings) {
    return Boolean.TRUE.equals(evaluate(bindings));
  }

  /** Applies a function whose result is NULL if its argument is. */
  Term applyStrict(String resultSql, ValueType resultType, UnaryOperator<Object> function) {
    return combineStrict(
        resultSql, resultType, new Term("", type, _ -> true), (value, _) -> function.apply(value));
  }

  /** Applies an operator whose result is NULL if either operand is. */
  Term combineStrict(
      String resultSql, ValueType resultType, Term other, BinaryOperator<Object> operator) {
    return new Term(
        resultSql,
        resultType,
        bindings -> {
          Object left = evaluate(bindings);
          Object right = other.evaluate(bindings);
          if (left == UNKNOWN || right == UNKNOWN) {
            return UNKNOWN;
          }
          return left == null || right == null ? null : operator.apply(left, right);
        });
  }

  Term compareWith(String operator, Term other) {
    return combineStrict(
        sql + " " + operator + " " + other.sql,
        ValueType.BOOLEAN,
        other,
        (left, right) -> {
          int sign = ValueType.ORDER.compare(left, right);
          return switch (operator) {
            case "=" -> sign == 0;
            case "<" -> sign < 0;
            case "<=" -> sign <= 0;
            case ">" -> sign > 0;
            case ">=" -> sign >= 0;
            default -> sign != 0;
          };
        });
  }

  Term negate() {
    return applyStrict("NOT (" + sql + ")", type, value -> !(Boolean) value);
  }

  Term withSql(String equivalentSql) {
    return new Term(equivalentSql, type, evaluator);
  }

  static Term connect(boolean isOr, List<Term> operands) {
    return new Term(
        operands.stream()
            .map(Term::sql)
            .collect(Collectors.joining(isOr ? " OR " : " AND ", "(", ")")),
        ValueType.BOOLEAN,
        bindings -> {
          Object result = !isOr;
          for (Term operand : operands) {
            Object value = operand.evaluate(bindings);
            if (Objects.equals(value, isOr)) {
              return isOr;
            }
            if (value == UNKNOWN || (value == null && result != UNKNOWN)) {
              result = value;
            }
          }
          return result;
        });
  }
}

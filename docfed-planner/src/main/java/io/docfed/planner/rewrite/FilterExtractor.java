package io.docfed.planner.rewrite;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.expression.ComparisonOperator;
import io.docfed.model.expression.EvaluationContext;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Interpreter;
import io.docfed.model.expression.WorkMeter;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.StoredDoubles;
import io.docfed.planner.logical.Expressions;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Translates a comparison of one field with constants into exact filters on stored values. */
final class FilterExtractor {
  private static final BigDecimal MIN_STORED = BigDecimal.valueOf(Long.MIN_VALUE);
  private static final BigDecimal MAX_STORED = BigDecimal.valueOf(Long.MAX_VALUE);

  /** Sets of the greatest size may be used twice. */
  private static final int MAX_TEXT_LENGTH = 16 << 20;

  /** A value, and its copy in a subquery. */
  private static final int BYTES_PER_CHARACTER = 4;

  private final EvaluationContext constants;
  private final WorkMeter meter = WorkMeter.getCurrent(null);
  private long textLength;

  private final BiPredicate<Expression, Field> allowsTextFilter;

  FilterExtractor(@Nullable Object[] parameters) {
    this(parameters, (_, _) -> true);
  }

  FilterExtractor(@Nullable Object[] parameters, BiPredicate<Expression, Field> allowsTextFilter) {
    constants = new EvaluationContext(parameters);
    this.allowsTextFilter = allowsTextFilter;
  }

  boolean allowsTextFilter(Expression predicate, Field field) {
    return allowsTextFilter.test(predicate, field);
  }

  /** Counts a text for each use, because each filter and each subquery may get a copy. */
  @Nullable Object evaluate(Expression constant) {
    Object value = Interpreter.evaluate(constant, constants);
    if (value instanceof String text) {
      textLength += text.length();
      if (textLength > MAX_TEXT_LENGTH) {
        throw new DocfedException(
            ErrorCode.LIMIT_EXCEEDED,
            "the values in the filter have more than %d characters, counted once for each use"
                .formatted(MAX_TEXT_LENGTH));
      }
      meter.raiseFilterBytes(BYTES_PER_CHARACTER * textLength);
    }
    return value;
  }

  /**
   * Returns filters whose union is exactly where the predicate is true (false, if negated), or null
   * if there are none.
   *
   * @param fieldResolver gives the field that an operand is, or null
   */
  @Nullable List<FieldFilter> extract(
      Expression predicate, boolean negated, Function<Expression, @Nullable Field> fieldResolver) {
    List<Expression> operands = predicate.children();
    if (operands.isEmpty()) {
      Field field = fieldResolver.apply(predicate);
      return field == null ? null : compare(field, ComparisonOperator.EQUAL, !negated);
    }
    if (predicate
            instanceof
            Expression.Comparison(ComparisonOperator operator, Expression left, Expression right)
        && Expressions.isConstant(left)
        && !Expressions.isConstant(right)) {
      return extract(
          new Expression.Comparison(operator.commute(), right, left), negated, fieldResolver);
    }
    for (int index = 1; index < operands.size(); index++) {
      if (!Expressions.isConstant(operands.get(index))) {
        return null;
      }
    }
    Field field = fieldResolver.apply(operands.getFirst());
    if (field == null) {
      return predicate instanceof Expression.Comparison comparison
          ? TruncatedTimeFilter.extract(this, comparison, negated, fieldResolver)
          : null;
    }
    if (field.type().isStructured() && !(predicate instanceof Expression.IsNull)) {
      return null;
    }
    return switch (predicate) {
      case Expression.Comparison comparison ->
          compare(
              field,
              negated ? comparison.operator().negate() : comparison.operator(),
              evaluate(comparison.right()));
      case Expression.InList in when !negated ->
          matchAny(field, in.values().stream().<@Nullable Object>map(this::evaluate).toList());
      case Expression.Like like when !negated && !like.ignoreCase() ->
          matchPattern(field, (String) evaluate(like.pattern()));
      case Expression.IsNull _ when !negated && field.isNeverNull() -> List.of();
      default -> null;
    };
  }

  /** Returns the literal text that starts every match of a case-sensitive LIKE pattern. */
  static String getLiteralPrefix(String pattern) {
    int length = 0;
    while (length < pattern.length() && "%_\\".indexOf(pattern.charAt(length)) < 0) {
      length++;
    }
    return pattern.substring(0, length);
  }

  private static @Nullable List<FieldFilter> matchPattern(Field field, @Nullable String pattern) {
    if (pattern == null) {
      return List.of();
    }
    String prefix = getLiteralPrefix(pattern);
    if (prefix.length() == pattern.length()) {
      return List.of(FieldFilter.In.of(field, prefix));
    }
    return !prefix.isEmpty() && pattern.chars().skip(prefix.length()).allMatch(next -> next == '%')
        ? List.of(new FieldFilter.Prefix(field, prefix))
        : null;
  }

  static List<FieldFilter> matchAny(Field field, List<@Nullable Object> sqlValues) {
    List<Object> storedValues = new ArrayList<>();
    for (Object value : sqlValues) {
      if (value instanceof String) {
        storedValues.add(value);
      } else if (value instanceof Number number && field.type().isFloatingPoint()) {
        storedValues.add(StoredDoubles.encodeFirstEqual(number.doubleValue()));
        storedValues.add(StoredDoubles.encodeLastEqual(number.doubleValue()));
      } else if (value != null) {
        BigDecimal position = field.type().toStoredScale(value);
        if (position.compareTo(MIN_STORED) >= 0
            && position.compareTo(MAX_STORED) <= 0
            && position.stripTrailingZeros().scale() <= 0) {
          storedValues.add(position.longValueExact());
        }
      }
    }
    return storedValues.isEmpty() ? List.of() : List.of(new FieldFilter.In(field, storedValues));
  }

  /**
   * The constant is never rounded: the bounds are the nearest stored values that satisfy the
   * comparison.
   */
  private static @Nullable List<FieldFilter> compare(
      Field field, ComparisonOperator operator, @Nullable Object sqlValue) {
    if (sqlValue == null) {
      return List.of();
    }
    if (field.type().isText()) {
      return operator == ComparisonOperator.EQUAL ? matchAny(field, List.of(sqlValue)) : null;
    }
    BigDecimal floor = roundToStoredValue(field, sqlValue, RoundingMode.FLOOR);
    BigDecimal ceiling = roundToStoredValue(field, sqlValue, RoundingMode.CEILING);
    return switch (operator) {
      case EQUAL -> matchAny(field, List.of(sqlValue));
      case LESS -> matchRange(field, MIN_STORED, ceiling.subtract(BigDecimal.ONE));
      case LESS_OR_EQUAL -> matchRange(field, MIN_STORED, floor);
      case GREATER -> matchRange(field, floor.add(BigDecimal.ONE), MAX_STORED);
      case GREATER_OR_EQUAL -> matchRange(field, ceiling, MAX_STORED);
      case NOT_EQUAL ->
          Stream.concat(
                  matchRange(field, MIN_STORED, ceiling.subtract(BigDecimal.ONE)).stream(),
                  matchRange(field, floor.add(BigDecimal.ONE), MAX_STORED).stream())
              .toList();
    };
  }

  /**
   * FLOOR gives the last stored value that is not above sqlValue, and CEILING the first not below.
   */
  private static BigDecimal roundToStoredValue(
      Field field, Object sqlValue, RoundingMode rounding) {
    if (field.type().isFloatingPoint()) {
      double number = ((Number) sqlValue).doubleValue();
      return BigDecimal.valueOf(
          rounding == RoundingMode.FLOOR
              ? StoredDoubles.encodeLastEqual(number)
              : StoredDoubles.encodeFirstEqual(number));
    }
    return field
        .type()
        .toStoredScale(sqlValue)
        .max(MIN_STORED.subtract(BigDecimal.ONE))
        .min(MAX_STORED.add(BigDecimal.ONE))
        .setScale(0, rounding);
  }

  private static List<FieldFilter> matchRange(Field field, BigDecimal min, BigDecimal max) {
    BigDecimal low = min.max(MIN_STORED);
    BigDecimal high = max.min(MAX_STORED);
    return low.compareTo(high) > 0
        ? List.of()
        : List.of(new FieldFilter.Range(field, low.longValueExact(), high.longValueExact()));
  }
}

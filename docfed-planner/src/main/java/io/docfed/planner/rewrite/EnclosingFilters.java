package io.docfed.planner.rewrite;

import io.docfed.model.expression.ComparisonOperator;
import io.docfed.model.expression.Expression;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.planner.logical.Expressions;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the exact filters that would hide an invalid value of a read-only source.
 *
 * <p>Exact filters assume that every stored value fits its field. An invalid one lies in a gap
 * between two valid values, and a store reports it for each range that holds either of them. So a
 * predicate needs a wider range only if no such value may remain: if its constant is in a gap, or
 * if it enters a gap that an earlier predicate has entered from the other side.
 */
final class EnclosingFilters {
  private static final BigDecimal MIN_FLOOR = BigDecimal.valueOf(Long.MIN_VALUE);
  private static final BigDecimal MAX_FLOOR = BigDecimal.valueOf(Long.MAX_VALUE - 1);

  /** The values of a field between the stored values floor and floor + 1. */
  private record Gap(Field field, long floor) {}

  private final FilterExtractor extractor;
  private final Predicate<Field> mayHoldInvalidValues;
  private final Set<Gap> lowerBoundGaps = new HashSet<>();
  private final Set<Gap> upperBoundGaps = new HashSet<>();

  EnclosingFilters(FilterExtractor extractor, Predicate<Field> mayHoldInvalidValues) {
    this.extractor = extractor;
    this.mayHoldInvalidValues = mayHoldInvalidValues;
  }

  /**
   * Returns filters whose union is a superset of the predicate, or null if its exact filters
   * suffice. The parameters are those of {@link FilterExtractor#extract}.
   */
  @Nullable List<FieldFilter> findFilters(
      Expression predicate, boolean negated, Function<Expression, @Nullable Field> fieldResolver) {
    if (predicate
        instanceof
        Expression.Comparison(ComparisonOperator operator, Expression left, Expression right)) {
      boolean isCommuted = Expressions.isConstant(left);
      Field field = fieldResolver.apply(isCommuted ? right : left);
      Expression constant = isCommuted ? left : right;
      if (field == null || !hasGaps(field) || !Expressions.isConstant(constant)) {
        return null;
      }
      Object value = extractor.evaluate(constant);
      ComparisonOperator effective = isCommuted ? operator.commute() : operator;
      return value == null
          ? null
          : encloseComparison(field, negated ? effective.negate() : effective, value);
    }
    if (predicate instanceof Expression.InList in && !negated) {
      Field field = fieldResolver.apply(in.operand());
      if (field != null
          && hasGaps(field)
          && in.values().stream().allMatch(Expressions::isConstant)) {
        return encloseValues(
            field, in.values().stream().<@Nullable Object>map(extractor::evaluate).toList());
      }
    }
    return null;
  }

  private boolean hasGaps(Field field) {
    return !field.type().isText()
        && field.type().hasStoredEquality()
        && !field.type().equals(DataType.BOOLEAN)
        && mayHoldInvalidValues.test(field);
  }

  private @Nullable List<FieldFilter> encloseComparison(
      Field field, ComparisonOperator operator, Object value) {
    boolean isValid = isValid(field, value);
    long floor =
        isValid ? field.type().toStoredScale(value).longValueExact() : findFloor(field, value);
    long ceiling = isValid ? floor : floor + 1;
    // A date is often compared with a time of day, and a one-sided range of dates is never empty.
    boolean needsRange =
        !isValid && (field.type().isNumeric() || operator == ComparisonOperator.EQUAL);
    boolean entersGap = !isValid || !operator.test(0);
    if (entersGap && operator.test(1)) {
      Gap gap = new Gap(field, floor);
      lowerBoundGaps.add(gap);
      needsRange |= floor == Long.MAX_VALUE || upperBoundGaps.contains(gap);
    }
    if (entersGap && operator.test(-1)) {
      Gap gap = new Gap(field, ceiling - 1);
      upperBoundGaps.add(gap);
      needsRange |= ceiling == Long.MIN_VALUE || lowerBoundGaps.contains(gap);
    }
    // A range at either end keeps two values, so that a source treats it as an inequality.
    return needsRange
        ? List.of(
            new FieldFilter.Range(
                field,
                operator.test(-1) ? Long.MIN_VALUE : Math.min(floor, Long.MAX_VALUE - 1),
                operator.test(1) ? Long.MAX_VALUE : Math.max(ceiling, Long.MIN_VALUE + 1)))
        : null;
  }

  private static @Nullable List<FieldFilter> encloseValues(
      Field field, List<@Nullable Object> values) {
    LongSummaryStatistics floors = new LongSummaryStatistics();
    for (Object value : values) {
      if (value != null && !isValid(field, value)) {
        floors.accept(findFloor(field, value));
      }
    }
    if (floors.getCount() == 0) {
      return null;
    }
    List<FieldFilter> filters = new ArrayList<>(FilterExtractor.matchAny(field, values));
    filters.add(new FieldFilter.Range(field, floors.getMin(), floors.getMax() + 1));
    return filters;
  }

  private static boolean isValid(Field field, Object value) {
    return !FilterExtractor.matchAny(field, List.of(value)).isEmpty();
  }

  /** Returns the stored value before the gap that holds the SQL value. */
  private static long findFloor(Field field, Object value) {
    return field
        .type()
        .toStoredScale(value)
        .max(MIN_FLOOR)
        .min(MAX_FLOOR)
        .setScale(0, RoundingMode.FLOOR)
        .longValueExact();
  }
}

package io.docfed.planner.rewrite;

import io.docfed.model.expression.ComparisonOperator;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.ScalarFunction;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.planner.logical.Expressions;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Turns a comparison of {@code date_trunc(unit, field)}, or of a field's date, year or sortable
 * text, with a constant into a range on the field. All are monotonic, so a binary search with the
 * interpreter finds the exact bounds.
 */
final class TruncatedTimeFilter {
  private static final LocalDate FIRST_DATE = LocalDate.of(1001, 1, 1);
  private static final LocalDate LAST_DATE = LocalDate.of(9999, 12, 31);

  private static final Pattern SORTABLE_TEMPLATE =
      Pattern.compile("YYYY([-/.]?MM([-/.]?DD)?)?", Pattern.CASE_INSENSITIVE);

  private TruncatedTimeFilter() {}

  static @Nullable List<FieldFilter> extract(
      FilterExtractor extractor,
      Expression.Comparison comparison,
      boolean negated,
      Function<Expression, @Nullable Field> fieldResolver) {
    Expression operand = comparison.left();
    while (operand instanceof Expression.Call call && isMonotonic(call)) {
      operand =
          call.children()
              .get(call.function() == ScalarFunction.TO_CHAR ? 0 : call.children().size() - 1);
    }
    Field field = fieldResolver.apply(operand);
    if (field == null || !isTime(field.type())) {
      return null;
    }
    long first = field.type().toStoredScale(FIRST_DATE).longValueExact();
    long last = field.type().toStoredScale(LAST_DATE).longValueExact();
    Expression reference = operand;
    Function<ComparisonOperator, LongPredicate> holds =
        operator ->
            stored ->
                Objects.equals(
                    true,
                    extractor.evaluate(
                        Expressions.replace(
                            new Expression.Comparison(
                                operator, comparison.left(), comparison.right()),
                            Map.of(
                                reference,
                                new Expression.Literal(
                                    field.type().toSqlValue(stored), field.type())))));
    // A null constant, or one outside the searched years, is left to the interpreter.
    if (!holds.apply(ComparisonOperator.LESS).test(first)
        || !holds.apply(ComparisonOperator.GREATER).test(last)) {
      return null;
    }
    long firstEqual = findFirst(first, last, holds.apply(ComparisonOperator.GREATER_OR_EQUAL));
    long firstGreater = findFirst(first, last, holds.apply(ComparisonOperator.GREATER));
    FieldFilter less = new FieldFilter.Range(field, Long.MIN_VALUE, firstEqual - 1);
    FieldFilter greater = new FieldFilter.Range(field, firstGreater, Long.MAX_VALUE);
    return switch (negated ? comparison.operator().negate() : comparison.operator()) {
      case EQUAL ->
          firstEqual == firstGreater
              ? List.of()
              : List.of(new FieldFilter.Range(field, firstEqual, firstGreater - 1));
      case NOT_EQUAL -> List.of(less, greater);
      case LESS -> List.of(less);
      case GREATER -> List.of(greater);
      case LESS_OR_EQUAL -> List.of(new FieldFilter.Range(field, Long.MIN_VALUE, firstGreater - 1));
      case GREATER_OR_EQUAL -> List.of(new FieldFilter.Range(field, firstEqual, Long.MAX_VALUE));
    };
  }

  private static boolean isMonotonic(Expression.Call call) {
    List<Expression> arguments = call.children();
    DataType lastType = arguments.getLast().type();
    return switch (call.function()) {
      case CAST ->
          isTime(call.type())
              ? isTime(lastType)
              : call.type().isNumeric()
                  && call.type().precision() == 0
                  && isYear(arguments.getLast());
      case DATE_TRUNC -> arguments.size() == 2 && Expressions.isConstant(arguments.getFirst());
      case EXTRACT -> isYear(call);
      case TO_CHAR ->
          arguments.getLast() instanceof Expression.Literal(String template, DataType _)
              && SORTABLE_TEMPLATE.matcher(template).matches();
      default -> false;
    };
  }

  private static boolean isYear(Expression number) {
    return number instanceof Expression.Call call
        && call.function() == ScalarFunction.EXTRACT
        && call.children().getFirst() instanceof Expression.Literal(String unit, DataType _)
        && unit.equalsIgnoreCase("year");
  }

  private static boolean isTime(DataType type) {
    return type.kind() == DataType.Kind.DATE || type.kind() == DataType.Kind.TIMESTAMP;
  }

  private static long findFirst(long failing, long passing, LongPredicate predicate) {
    long low = failing;
    long high = passing;
    while (high - low > 1) {
      long middle = low + (high - low) / 2;
      if (predicate.test(middle)) {
        high = middle;
      } else {
        low = middle;
      }
    }
    return high;
  }
}

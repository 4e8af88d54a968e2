package io.docfed.planner.logical;

import com.google.common.base.Ascii;
import io.docfed.model.expression.ComparisonOperator;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Call;
import io.docfed.model.expression.Expression.Comparison;
import io.docfed.model.expression.Expression.HeaderField;
import io.docfed.model.expression.Expression.ItemField;
import io.docfed.model.expression.Expression.Literal;
import io.docfed.model.expression.Interval;
import io.docfed.model.expression.ScalarFunction;
import io.docfed.model.schema.DataType;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Derives a range of a time field from a comparison that reads the field through time zones or
 * intervals. Those are not monotonic, but each moves a time by a bounded amount, so the sources can
 * filter by a slightly wider range before the comparison itself is evaluated.
 */
final class TimeBounds {
  private static final int MAX_OFFSET_HOURS = 18;
  private static final int MAX_SHIFT_HOURS = 900 * 365 * 24;
  private static final LocalDateTime FIRST_TIME = LocalDate.of(1, 1, 1).atStartOfDay();
  private static final LocalDateTime LAST_TIME =
      LocalDateTime.of(9999, 12, 31, 23, 59, 59, 999_999_000);

  /** An expression whose value is between minHours and maxHours after that of field. */
  private record Shift(Expression field, long minHours, long maxHours, boolean isMonotonic) {
    Shift widen(long earlierHours, long laterHours, boolean preservesMonotonicity) {
      return new Shift(
          field,
          minHours + earlierHours,
          maxHours + laterHours,
          isMonotonic && preservesMonotonicity);
    }
  }

  private TimeBounds() {}

  /** Returns a condition that is true wherever a comparison with a constant is. */
  static Expression derive(Comparison comparison) {
    ComparisonOperator operator = comparison.operator();
    Expression left = comparison.left();
    Expression right = comparison.right();
    // The age of a time: constant - time < interval, which is time + interval > constant.
    if (left instanceof Call(ScalarFunction function, List<Expression> times, DataType _)
        && function == ScalarFunction.SUBTRACT
        && times.getFirst().type().isTimestamp()
        && Expressions.isConstant(times.getFirst())) {
      Expression sum =
          new Call(
              ScalarFunction.ADD_INTERVAL, List.of(times.getLast(), right), DataType.TIMESTAMP);
      return derive(new Comparison(operator.commute(), sum, times.getFirst()));
    }
    Shift shift = findShift(left);
    if (shift == null
        || shift.isMonotonic()
        || Math.max(-shift.minHours(), shift.maxHours()) > MAX_SHIFT_HOURS) {
      return Expression.TRUE;
    }
    return Expressions.and(
        operator.test(-1)
            ? Expression.TRUE
            : new Comparison(
                ComparisonOperator.GREATER_OR_EQUAL,
                shift.field(),
                createBound(right, -shift.maxHours(), FIRST_TIME)),
        operator.test(1)
            ? Expression.TRUE
            : new Comparison(
                ComparisonOperator.LESS_OR_EQUAL,
                shift.field(),
                createBound(right, -shift.minHours(), LAST_TIME)));
  }

  private static @Nullable Shift findShift(Expression time) {
    if (!time.type().isTimestamp() && !time.type().equals(DataType.DATE)) {
      return null;
    }
    if (!(time
        instanceof Call(ScalarFunction function, List<Expression> arguments, DataType type))) {
      return time instanceof HeaderField || time instanceof ItemField
          ? new Shift(time, 0, 0, true)
          : null;
    }
    Shift inner = findShift(arguments.get(function == ScalarFunction.DATE_TRUNC ? 1 : 0));
    if (inner == null) {
      return null;
    }
    int droppedHours = type.equals(DataType.DATE) ? 24 : 0;
    return switch (function) {
      case CAST -> inner.widen(-droppedHours, 0, !type.equals(DataType.TIMESTAMPTZ));
      case CAST_IN_ZONE -> inner.widen(-MAX_OFFSET_HOURS - droppedHours, MAX_OFFSET_HOURS, false);
      case DATE_TRUNC -> {
        int dayCount =
            arguments.getFirst() instanceof Literal(String unit, DataType _) ? countDays(unit) : -1;
        yield dayCount < 0 ? null : inner.widen(-24L * (dayCount + 2), 48, arguments.size() == 2);
      }
      case ADD_INTERVAL -> {
        if (!(arguments.get(1) instanceof Literal(Interval interval, DataType _))) {
          yield null;
        }
        long hours =
            24 * (30L * interval.months() + interval.days())
                + TimeUnit.MICROSECONDS.toHours(interval.microseconds());
        // A month has 28 to 31 days, its day may be reduced by 3, and an offset may change by a
        // day.
        long errorHours =
            24 * (2L * Math.abs(interval.months()) + (interval.months() == 0 ? 1 : 5)) + 2;
        yield inner.widen(hours - errorHours, hours + errorHours, false);
      }
      default -> null;
    };
  }

  /** Returns the longest length of a unit of date_trunc, or -1 if it exceeds a year. */
  private static int countDays(String unit) {
    return switch (Ascii.toLowerCase(unit)) {
      case "second", "minute", "hour" -> 0;
      case "day" -> 1;
      case "week" -> 7;
      case "month" -> 31;
      case "quarter" -> 92;
      case "year" -> 366;
      default -> -1;
    };
  }

  /** Returns the shifted constant, or the extreme if shifting could leave the range of years. */
  private static Expression createBound(Expression constant, long hours, LocalDateTime extreme) {
    Expression time = new Call(ScalarFunction.CAST, List.of(constant), DataType.TIMESTAMP);
    Expression isInRange =
        Expressions.and(
            Predicates.create(
                ">", time, new Literal(FIRST_TIME.plusYears(1000), DataType.TIMESTAMP)),
            Predicates.create(
                "<", time, new Literal(LAST_TIME.minusYears(1000), DataType.TIMESTAMP)));
    Expression interval =
        new Literal(new Interval(0, 0, TimeUnit.HOURS.toMicros(hours)), DataType.INTERVAL);
    return new Call(
        ScalarFunction.CASE,
        List.of(
            isInRange,
            new Call(ScalarFunction.ADD_INTERVAL, List.of(time, interval), DataType.TIMESTAMP),
            new Literal(extreme, DataType.TIMESTAMP)),
        DataType.TIMESTAMP);
  }
}

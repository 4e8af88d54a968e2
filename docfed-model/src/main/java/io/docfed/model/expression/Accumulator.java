package io.docfed.model.expression;

import io.docfed.model.DocfedException;
import io.docfed.model.SqlState;
import io.docfed.model.schema.DataType;
import io.docfed.model.value.JsonbValue;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The running state of one aggregate function. The caller removes duplicates for DISTINCT. */
public final class Accumulator {
  private final AggregateFunction function;
  private final DataType resultType;
  private long valueCount;
  private @Nullable Object state;
  private boolean hasMixedScales;

  public Accumulator(AggregateFunction function, DataType resultType) {
    this.function = function;
    this.resultType = resultType;
  }

  public static DocfedException createCardinalityError() {
    return SqlValues.createDataError(
        SqlState.CARDINALITY_VIOLATION,
        "a subquery used as a value returned more than one row; add ORDER BY and LIMIT 1");
  }

  /** Returns the average of values with the given sum and count, which is NULL if their sum is. */
  public static @Nullable Object computeAverage(
      @Nullable Object sum, @Nullable Object count, DataType type) {
    return sum == null || count == null
        ? null
        : Arithmetic.apply(ScalarFunction.DIVIDE, sum, count, type);
  }

  /** Adds a SQL value. NULL is ignored. */
  public void add(@Nullable Object value) {
    if (value == null) {
      return;
    }
    valueCount++;
    state =
        switch (function) {
          case COUNT -> null;
          case SUM, AVG -> {
            hasMixedScales |=
                state instanceof BigDecimal sum
                    && value instanceof BigDecimal term
                    && sum.scale() != term.scale();
            Object zero = value instanceof Interval ? Interval.ZERO : (Object) 0L;
            yield Arithmetic.apply(
                ScalarFunction.ADD, state == null ? zero : state, value, resultType);
          }
          case MIN, BOOL_AND, FIRST_VALUE ->
              state == null || SqlValues.compare(value, state) < 0 ? value : state;
          case MAX, BOOL_OR -> state == null || SqlValues.compare(value, state) > 0 ? value : state;
          case STDDEV_SAMP, STDDEV_POP, VAR_SAMP, VAR_POP -> {
            Variance variance = state == null ? new Variance() : (Variance) state;
            variance.add((Number) value);
            yield variance;
          }
          case STRING_AGG, ARRAY_AGG, PERCENTILE_CONT, PERCENTILE_DISC, MODE -> {
            CollectedRows rows =
                state == null ? new CollectedRows(function) : (CollectedRows) state;
            rows.add((RowValue) value);
            yield rows;
          }
          case CORR -> {
            PairStatistics statistics =
                state == null ? new PairStatistics() : (PairStatistics) state;
            statistics.add((RowValue) value);
            yield statistics;
          }
          case ONLY_VALUE -> {
            if (state != null) {
              throw createCardinalityError();
            }
            yield value;
          }
        };
  }

  /**
   * Undoes an earlier {@link #add}. Returns false, and changes nothing, if that cannot be exact.
   */
  public boolean tryRemove(@Nullable Object value) {
    if (value == null) {
      return true;
    }
    boolean isSum = function == AggregateFunction.SUM || function == AggregateFunction.AVG;
    boolean isExact =
        switch (function) {
          case COUNT -> true;
          case SUM, AVG -> !FloatingPoint.isInstance(value) && !hasMixedScales;
          case MIN, MAX, BOOL_AND, BOOL_OR -> SqlValues.compare(value, state) != 0;
          default -> false;
        };
    if (isExact && --valueCount == 0) {
      state = null;
    } else if (isExact && isSum) {
      state =
          Arithmetic.apply(
              ScalarFunction.SUBTRACT, Objects.requireNonNull(state), value, resultType);
    }
    return isExact;
  }

  /** Returns the heap size of the state if it depends on the values, or else 0. */
  public long estimateVariableBytes() {
    return state instanceof CollectedRows rows
        ? rows.estimateBytes()
        : state instanceof String
                || state instanceof List
                || state instanceof RowValue
                || state instanceof JsonbValue
            ? SqlValues.estimateBytes(state)
            : 0;
  }

  public @Nullable Object getResult() {
    if (state == null) {
      return function == AggregateFunction.COUNT ? valueCount : null;
    }
    return switch (function) {
      case COUNT, SUM, MIN, MAX, BOOL_AND, BOOL_OR -> state;
      case AVG -> computeAverage(state, valueCount, resultType);
      case STDDEV_SAMP, STDDEV_POP, VAR_SAMP, VAR_POP ->
          ((Variance) state).getResult(function, resultType);
      case STRING_AGG, ARRAY_AGG, PERCENTILE_CONT, PERCENTILE_DISC, MODE ->
          ((CollectedRows) state).getResult();
      case CORR -> ((PairStatistics) state).getResult();
      case FIRST_VALUE, ONLY_VALUE -> ((RowValue) state).values().getLast();
    };
  }
}

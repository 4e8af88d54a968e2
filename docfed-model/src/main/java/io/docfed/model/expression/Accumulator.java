package io.docfed.model.expression;

import io.docfed.model.DocfedException;
import io.docfed.model.SqlState;
import io.docfed.model.schema.DataType;
import org.jspecify.annotations.Nullable;

/** The running state of one aggregate function. The caller removes duplicates for DISTINCT. */
public final class Accumulator {
  private final AggregateFunction function;
  private final DataType resultType;
  private long valueCount;
  private @Nullable Object state;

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
          case STRING_AGG -> {
            StringAggregate texts = state == null ? new StringAggregate() : (StringAggregate) state;
            texts.add((RowValue) value);
            yield texts;
          }
          case ONLY_VALUE -> {
            if (state != null) {
              throw createCardinalityError();
            }
            yield value;
          }
        };
  }

  /** Returns the heap size of the state if it depends on the values, or else 0. */
  public long estimateVariableBytes() {
    return state instanceof StringAggregate texts
        ? texts.estimateBytes()
        : state instanceof String || state instanceof RowValue ? SqlValues.estimateBytes(state) : 0;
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
      case STRING_AGG -> ((StringAggregate) state).getResult();
      case FIRST_VALUE, ONLY_VALUE -> ((RowValue) state).values().getLast();
    };
  }
}

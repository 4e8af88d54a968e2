package io.docfed.model.expression;

import io.docfed.model.SqlState;
import io.docfed.model.schema.DataType;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The aggregates with WITHIN GROUP. */
public final class OrderedSets {
  private OrderedSets() {}

  /** The rows are the aggregate's arguments, sorted. There is at least one. */
  public static @Nullable Object compute(AggregateFunction function, List<RowValue> rows) {
    if (function == AggregateFunction.MODE) {
      return findMode(rows);
    }
    Object fractions = rows.getFirst().values().getLast();
    return fractions instanceof List<?> list
        ? list.stream()
            .<@Nullable Object>map(fraction -> computePercentile(function, rows, fraction))
            .toList()
        : computePercentile(function, rows, fractions);
  }

  private static @Nullable Object computePercentile(
      AggregateFunction function, List<RowValue> rows, @Nullable Object argument) {
    if (argument == null) {
      return null;
    }
    double fraction = ((Number) argument).doubleValue();
    if (!(fraction >= 0 && fraction <= 1)) {
      throw SqlValues.createDataError(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "the fraction of a percentile must be in 0..1, but is " + SqlValues.format(argument));
    }
    if (function == AggregateFunction.PERCENTILE_DISC) {
      return getValue(rows, Math.max(0, (int) Math.ceil(fraction * rows.size()) - 1));
    }
    double position = fraction * (rows.size() - 1);
    int index = (int) position;
    Object lower = getValue(rows, index);
    if (index == position) {
      return lower;
    }
    DataType type = lower instanceof Interval ? DataType.INTERVAL : DataType.DOUBLE;
    Object gap = Arithmetic.apply(ScalarFunction.SUBTRACT, getValue(rows, index + 1), lower, type);
    return Arithmetic.apply(
        ScalarFunction.ADD,
        lower,
        Arithmetic.apply(ScalarFunction.MULTIPLY, gap, position - index, type),
        type);
  }

  /** Of equally frequent values, the first wins. */
  private static Object findMode(List<RowValue> rows) {
    Object mode = getValue(rows, 0);
    Object current = mode;
    int modeCount = 0;
    int runStart = 0;
    for (int i = 0; i < rows.size(); i++) {
      if (SqlValues.compare(getValue(rows, i), current) != 0) {
        current = getValue(rows, i);
        runStart = i;
      }
      if (i + 1 - runStart > modeCount) {
        mode = current;
        modeCount = i + 1 - runStart;
      }
    }
    return mode;
  }

  private static Object getValue(List<RowValue> rows, int index) {
    return Objects.requireNonNull(rows.get(index).values().getFirst());
  }
}

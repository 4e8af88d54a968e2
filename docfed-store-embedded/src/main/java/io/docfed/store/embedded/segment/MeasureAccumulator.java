package io.docfed.store.embedded.segment;

import io.docfed.model.expression.AggregateFunction;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One aggregate of a column's codes, in primitive arrays by group number. For one thread. */
final class MeasureAccumulator {
  private static final long LOW_MASK = 0xFFFF_FFFFL;

  private final AggregateFunction function;
  private final CodedColumn column;

  /** The sum of the codes or of their low halves; the largest code; or maxCode minus the least. */
  private long[] values = {};

  /** Sums of the high halves of codes that exceed 32 bits. A table has fewer than 2^31 rows. */
  private long[] highSums = {};

  private long[] nullCounts = {};

  MeasureAccumulator(AggregateFunction function, CodedColumn column) {
    this.function = function;
    this.column = column;
  }

  void resize(int groupCapacity) {
    values = Arrays.copyOf(values, groupCapacity);
    highSums = Arrays.copyOf(highSums, column.maxCode() > LOW_MASK ? groupCapacity : 0);
    nullCounts = Arrays.copyOf(nullCounts, column.hasNulls() ? groupCapacity : 0);
  }

  /** Returns false if the rows of each group determine the result. */
  boolean needsCodes() {
    return function != AggregateFunction.COUNT || column.hasNulls();
  }

  /** Adds the codes of a batch, and may overwrite them. */
  void add(long[] buffer, int[] groups, int count) {
    if (column.hasNulls()) {
      replaceNulls(groups, count, buffer);
    }
    switch (function) {
      case SUM -> {
        if (values.length == 1) {
          addToOnlySum(count, buffer);
        } else {
          addSums(groups, count, buffer);
        }
      }
      case MIN -> addExtremes(groups, count, buffer, column.maxCode(), -1);
      case MAX -> addExtremes(groups, count, buffer, 0, 1);
      default -> {}
    }
  }

  /** Counts the nulls, and gives each the code that changes no result. */
  private void replaceNulls(int[] groups, int count, long[] codes) {
    long neutralCode = function == AggregateFunction.MIN ? column.maxCode() : 0;
    for (int i = 0; i < count; i++) {
      boolean isNull = codes[i] > column.maxCode();
      nullCounts[groups[i]] += isNull ? 1 : 0;
      codes[i] = isNull ? neutralCode : codes[i];
    }
  }

  /** Adds in registers, because each addition to one element would wait for the previous one. */
  private void addToOnlySum(int count, long[] codes) {
    long lowSum = 0;
    for (int i = 0; i < count; i++) {
      lowSum += codes[i] & LOW_MASK;
    }
    values[0] += lowSum;
    for (int i = 0; highSums.length > 0 && i < count; i++) {
      highSums[0] += codes[i] >>> Integer.SIZE;
    }
  }

  private void addSums(int[] groups, int count, long[] codes) {
    long[] sums = values;
    for (int i = 0; i < count; i++) {
      sums[groups[i]] += codes[i] & LOW_MASK;
    }
    for (int i = 0; highSums.length > 0 && i < count; i++) {
      highSums[groups[i]] += codes[i] >>> Integer.SIZE;
    }
  }

  private void addExtremes(int[] groups, int count, long[] codes, long origin, long sign) {
    long[] extremes = values;
    for (int i = 0; i < count; i++) {
      long value = origin + sign * codes[i];
      if (value > extremes[groups[i]]) {
        extremes[groups[i]] = value;
      }
    }
  }

  /** Returns the value in a partial group. */
  @Nullable Object getResult(int group, long rowCount) {
    long valueCount = rowCount - (column.hasNulls() ? nullCounts[group] : 0);
    if (function == AggregateFunction.COUNT) {
      return valueCount;
    }
    if (valueCount == 0) {
      return null;
    }
    return switch (function) {
      case SUM -> computeSum(group, valueCount);
      case MIN -> column.decode(column.maxCode() - values[group]);
      default -> column.decode(values[group]);
    };
  }

  private Object computeSum(int group, long valueCount) {
    long base = (Long) column.decoder().apply(0);
    long highSum = highSums.length > 0 ? highSums[group] : 0;
    if (highSum == 0 && base == (int) base && values[group] < 1L << 62) {
      return base * valueCount + values[group];
    }
    BigInteger sum =
        BigInteger.valueOf(highSum)
            .shiftLeft(Integer.SIZE)
            .add(BigInteger.valueOf(values[group]))
            .add(BigInteger.valueOf(base).multiply(BigInteger.valueOf(valueCount)));
    return sum.bitLength() < Long.SIZE ? (Object) sum.longValue() : sum;
  }
}

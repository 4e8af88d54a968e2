package io.docfed.model.expression;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Several SQL values, ordered lexicographically: the operand of a row comparison, or the sort keys
 * and arguments of an ordered aggregate.
 *
 * @param directions the union of {@link #encodeDirection} for the leading values. The default is
 *     ascending with NULL last
 */
public record RowValue(List<@Nullable Object> values, long directions)
    implements Comparable<RowValue> {
  /** The number of leading values that can have a direction. */
  public static final int MAX_SORT_KEY_COUNT = 31;

  private static final long DESCENDING = 1;
  private static final long NULLS_FIRST = 2;

  public static long encodeDirection(int index, boolean descending, boolean nullsFirst) {
    return ((descending ? DESCENDING : 0) | (nullsFirst ? NULLS_FIRST : 0)) << (2 * index);
  }

  @Override
  public int compareTo(RowValue other) {
    return compareLeading(other, values.size());
  }

  /** Compares the first valueCount values. */
  int compareLeading(RowValue other, int valueCount) {
    long remainingDirections = directions;
    for (int i = 0; i < valueCount; i++) {
      Object left = values.get(i);
      Object right = other.values.get(i);
      int comparison = SqlValues.compare(left, right);
      if (comparison != 0) {
        long reversal = left == null || right == null ? NULLS_FIRST : DESCENDING;
        return (remainingDirections & reversal) == 0 ? comparison : -comparison;
      }
      remainingDirections >>>= 2;
    }
    return 0;
  }
}

package io.docfed.model.subquery;

import com.google.common.base.Utf8;
import io.docfed.model.expression.AggregateFunction;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Merges the partial groups of a {@link RowGrouping} that have equal keys. For one thread. */
public final class GroupTotals {
  private final RowGrouping grouping;
  private final int keyCount;
  private final long maxBytes;

  /** A single key is its own value, and several are a {@link Row}. */
  private final Map<@Nullable Object, @Nullable Object[]> groupsByKey = new HashMap<>();

  private long byteCount;
  private boolean hasOverflowed;

  /** Several groups of more than maxBytes overflow. */
  public GroupTotals(RowGrouping grouping, long maxBytes) {
    this.grouping = grouping;
    this.maxBytes = maxBytes;
    keyCount = grouping.keyFields().size();
  }

  /** Returns about the size of the groups in a response. */
  public long estimateBytes() {
    return byteCount;
  }

  /** Returns how many groups fit at most. */
  public int getMaxGroupCount() {
    long valueCount = Math.max(1, keyCount + grouping.measures().size());
    return Math.clamp(maxBytes / Long.BYTES / valueCount, 1, Integer.MAX_VALUE);
  }

  /** Once this is true, the totals are discarded and further groups are ignored. */
  public boolean hasOverflowed() {
    return hasOverflowed;
  }

  public void markOverflowed() {
    hasOverflowed = true;
    groupsByKey.clear();
  }

  public void add(Row group) {
    if (hasOverflowed) {
      return;
    }
    Object key = keyCount == 1 ? group.get(0) : new Row(copyValues(group, keyCount));
    @Nullable Object[] totals = groupsByKey.get(key);
    if (totals == null) {
      groupsByKey.put(key, copyValues(group, group.size()));
      byteCount += estimateBytes(group);
    } else {
      for (int i = keyCount; i < totals.length; i++) {
        Object merged =
            merge(grouping.measures().get(i - keyCount).function(), totals[i], group.get(i));
        byteCount += estimateValueBytes(merged) - estimateValueBytes(totals[i]);
        totals[i] = merged;
      }
    }
    if (byteCount > maxBytes && groupsByKey.size() > 1) {
      markOverflowed();
    }
  }

  public AggregateResult getResult() {
    List<Row> groups = groupsByKey.values().stream().map(Row::new).toList();
    return new AggregateResult(groups, hasOverflowed);
  }

  /** Returns about the size of the group in a response. */
  public static long estimateBytes(Row group) {
    long bytes = 0;
    for (int i = 0; i < group.size(); i++) {
      bytes += estimateValueBytes(group.get(i));
    }
    return bytes;
  }

  private static long estimateValueBytes(@Nullable Object value) {
    return (long) Long.BYTES + (value instanceof String text ? Utf8.encodedLength(text) : 0);
  }

  private static @Nullable Object[] copyValues(Row row, int count) {
    @Nullable Object[] values = new Object[count];
    for (int i = 0; i < count; i++) {
      values[i] = row.get(i);
    }
    return values;
  }

  private static @Nullable Object merge(
      AggregateFunction function, @Nullable Object left, @Nullable Object right) {
    if (left == null || right == null) {
      return left == null ? right : left;
    }
    if (function == AggregateFunction.MIN || function == AggregateFunction.MAX) {
      return (Values.compare(left, right) < 0) == (function == AggregateFunction.MIN)
          ? left
          : right;
    }
    if (left instanceof Long first && right instanceof Long second) {
      long sum = first + second;
      if (((first ^ sum) & (second ^ sum)) >= 0) {
        return sum;
      }
    }
    return toBigInteger(left).add(toBigInteger(right));
  }

  private static BigInteger toBigInteger(Object sum) {
    return sum instanceof Long number ? BigInteger.valueOf(number) : (BigInteger) sum;
  }
}

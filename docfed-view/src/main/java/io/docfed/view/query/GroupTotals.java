package io.docfed.view.query;

import com.google.common.base.Utf8;
import io.docfed.mediator.read.ItemAggregation;
import io.docfed.model.expression.AggregateFunction;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Column;
import io.docfed.model.subquery.Output;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Partial aggregates of stored values, by group. For one thread. */
final class GroupTotals {
  private final ViewGrouping grouping;
  private final int aggregateCount;
  private final int[] keyColumns;

  /** The column of each aggregate, or -1 if it counts documents. */
  private final int[] valueColumns;

  /** A single key is its own value, and several are a {@link Row}. */
  private final Map<@Nullable Object, Totals> totalsByKey = new HashMap<>();

  private long byteCount;

  /**
   * The state of one group. Each aggregate has a count and either a sum or an extreme. A sum is its
   * long plus the BigInteger that takes the overflow.
   */
  private record Totals(long[] counts, long[] sums, @Nullable Object[] objects) {}

  GroupTotals(ViewGrouping grouping) {
    this.grouping = grouping;
    aggregateCount = grouping.measures().size();
    List<Output> inputs = grouping.listInputs();
    keyColumns =
        grouping.keyFields().stream()
            .map(Output.HeaderValue::new)
            .mapToInt(inputs::indexOf)
            .toArray();
    valueColumns =
        grouping.measures().stream()
            .mapToInt(measure -> measure.input() == null ? -1 : inputs.indexOf(measure.input()))
            .toArray();
  }

  /** Returns about the size of {@link #toRows} in a response. */
  long estimateBytes() {
    return byteCount;
  }

  /** Adds documents, with a column for each of {@link ViewGrouping#listInputs}. */
  void addDocuments(List<Column> columns, int documentCount) {
    for (int row = 0; row < documentCount; row++) {
      Totals totals = getTotals(readKey(columns, row));
      for (int i = 0; i < aggregateCount; i++) {
        if (valueColumns[i] < 0) {
          totals.counts[i]++;
        } else {
          addValue(totals, i, columns.get(valueColumns[i]), row);
        }
      }
    }
  }

  /** Adds documents to the only group of a grouping that counts documents. */
  void addDocumentCount(long documentCount) {
    long[] counts = getTotals(Row.of()).counts;
    Arrays.setAll(counts, index -> counts[index] + documentCount);
  }

  private @Nullable Object readKey(List<Column> columns, int row) {
    if (keyColumns.length == 1) {
      return columns.get(keyColumns[0]).get(row);
    }
    @Nullable Object[] values = new Object[keyColumns.length];
    for (int i = 0; i < values.length; i++) {
      values[i] = columns.get(keyColumns[i]).get(row);
    }
    return new Row(values);
  }

  private Totals getTotals(@Nullable Object key) {
    Totals totals = totalsByKey.get(key);
    if (totals == null) {
      totals =
          new Totals(
              new long[aggregateCount], new long[aggregateCount], new Object[aggregateCount]);
      totalsByKey.put(key, totals);
      for (int i = 0; i < keyColumns.length; i++) {
        byteCount += estimateBytes(key instanceof Row keys ? keys.get(i) : key);
      }
      byteCount += (long) aggregateCount * Long.BYTES;
    }
    return totals;
  }

  private void addValue(Totals totals, int index, Column column, int row) {
    if (!column.isLong(row) && column.get(row) == null) {
      return;
    }
    totals.counts[index]++;
    AggregateFunction function = grouping.measures().get(index).function();
    if (function == AggregateFunction.SUM && !column.isLong(row)) {
      totals.objects[index] =
          getSum(totals, index).add((BigInteger) Objects.requireNonNull(column.get(row)));
      totals.sums[index] = 0;
    } else if (function == AggregateFunction.SUM) {
      long value = column.getLong(row);
      long previous = totals.sums[index];
      long sum = previous + value;
      if (((previous ^ sum) & (value ^ sum)) < 0) {
        totals.objects[index] = getSum(totals, index);
        sum = value;
      }
      totals.sums[index] = sum;
    } else if (function != AggregateFunction.COUNT) {
      Object value = column.get(row);
      int sign = function == AggregateFunction.MIN ? -1 : 1;
      if (totals.objects[index] == null
          || sign * Values.compare(value, totals.objects[index]) > 0) {
        byteCount += estimateBytes(value) - estimateBytes(totals.objects[index]);
        totals.objects[index] = value;
      }
    }
  }

  private static long estimateBytes(@Nullable Object value) {
    return (long) Long.BYTES + (value instanceof String text ? Utf8.encodedLength(text) : 0);
  }

  private static BigInteger getSum(Totals totals, int index) {
    BigInteger sum = BigInteger.valueOf(totals.sums[index]);
    return totals.objects[index] instanceof BigInteger overflow ? sum.add(overflow) : sum;
  }

  /** Returns the rows of {@link ViewOperation.Groups}, in which a sum is a BigInteger. */
  List<Row> toRows() {
    List<Row> rows = new ArrayList<>(totalsByKey.size());
    totalsByKey.forEach(
        (key, totals) -> {
          @Nullable Object[] values = new Object[keyColumns.length + aggregateCount];
          for (int i = 0; i < keyColumns.length; i++) {
            values[i] = key instanceof Row keys ? keys.get(i) : key;
          }
          for (int i = 0; i < aggregateCount; i++) {
            values[keyColumns.length + i] =
                switch (grouping.measures().get(i).function()) {
                  case COUNT -> totals.counts[i];
                  case SUM -> totals.counts[i] == 0 ? null : getSum(totals, i);
                  default -> totals.objects[i];
                };
          }
          rows.add(new Row(values));
        });
    return rows;
  }

  /** Passes rows of {@link #toRows} to the sink, with the aggregates as SQL values. */
  static void report(ViewGrouping grouping, List<Row> rows, ItemAggregation.Sink sink) {
    List<Field> keyFields = grouping.keyFields();
    int headerLength = keyFields.stream().mapToInt(Field::index).max().orElse(-1) + 1;
    for (Row row : rows) {
      @Nullable Object[] header = new Object[headerLength];
      for (int i = 0; i < keyFields.size(); i++) {
        header[keyFields.get(i).index()] = row.get(i);
      }
      @Nullable Object[] values = new Object[grouping.measures().size()];
      for (int i = 0; i < values.length; i++) {
        values[i] = toSqlValue(grouping.measures().get(i), row.get(keyFields.size() + i));
      }
      sink.accept(new Row(header), values);
    }
  }

  private static @Nullable Object toSqlValue(
      ViewGrouping.Measure measure, @Nullable Object stored) {
    DataType inputType =
        switch (measure.input()) {
          case Output.HeaderValue(Field field) -> field.type();
          case Output.ItemSum(_, Field field) -> field.type();
          case Output.ItemCount _ -> DataType.INTEGER;
          case null -> DataType.INTEGER;
        };
    if (stored instanceof BigInteger sum) {
      return inputType.equals(DataType.INTEGER)
          ? (Object) sum.longValueExact()
          : new BigDecimal(sum, inputType.scale());
    }
    return measure.function() == AggregateFunction.COUNT ? stored : inputType.toSqlValue(stored);
  }
}

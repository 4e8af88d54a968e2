package io.docfed.model.subquery;

import io.docfed.model.expression.AggregateFunction;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.value.Row;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates of stored values, for each combination of values of keyFields. Each field belongs to
 * the aggregated rows, or to their document's header.
 *
 * <p>A <i>partial group</i> is a row of the keys and then one value for each measure. A sum is a
 * Long or a BigInteger.
 *
 * @param rows selects the headers, or the items of one collection, that are aggregated
 * @param dayFields the TIMESTAMP keys that are truncated to the start of their day
 */
public record RowGrouping(
    Atom rows, List<Field> keyFields, List<Measure> measures, List<Field> dayFields) {
  public static final long MICROSECONDS_PER_DAY = 86_400_000_000L;

  public RowGrouping(Atom rows, List<Field> keyFields, List<Measure> measures) {
    this(rows, keyFields, measures, List.of());
  }

  /**
   * COUNT, SUM, MIN or MAX.
   *
   * @param field null to count rows
   */
  public record Measure(AggregateFunction function, @Nullable Field field) {
    /** Converts the measure's value in a partial group. */
    public @Nullable Object toSqlValue(@Nullable Object partial) {
      if (field == null || partial == null || function == AggregateFunction.COUNT) {
        return partial;
      }
      if (function != AggregateFunction.SUM) {
        return field.type().toSqlValue(partial);
      }
      if (partial instanceof BigInteger sum) {
        return field.type().equals(DataType.INTEGER)
            ? (Object) sum.longValueExact()
            : new BigDecimal(sum, field.type().scale());
      }
      return field.type().equals(DataType.INTEGER)
          ? partial
          : BigDecimal.valueOf((Long) partial, field.type().scale());
    }
  }

  /** Returns the distinct fields that it reads, in schema order, with the key of an item. */
  public List<Field> listFields() {
    return Stream.of(
            keyFields.stream(),
            measures.stream().flatMap(measure -> Stream.ofNullable(measure.field())),
            rows.filters().stream().map(FieldFilter::field),
            Stream.ofNullable(rows.fragment().isHeader() ? null : rows.fragment().getKeyField()))
        .<Field>flatMap(fields -> fields)
        .distinct()
        .sorted(Comparator.comparingInt(Field::fragmentIndex).thenComparingInt(Field::index))
        .toList();
  }

  /** Returns the partial group of one row, which may be the header itself. */
  public Row createPartialGroup(Row header, Row row) {
    @Nullable Object[] values = new Object[keyFields.size() + measures.size()];
    for (int i = 0; i < values.length; i++) {
      Measure measure = i < keyFields.size() ? null : measures.get(i - keyFields.size());
      Field field = measure == null ? keyFields.get(i) : measure.field();
      values[i] = field == null ? (Object) 1L : (field.isHeaderField() ? header : row).get(field);
      if (measure != null && measure.function() == AggregateFunction.COUNT) {
        values[i] = values[i] == null ? 0L : 1L;
      } else if (measure == null && values[i] instanceof Long time && dayFields.contains(field)) {
        values[i] = time - Math.floorMod(time, MICROSECONDS_PER_DAY);
      }
    }
    return new Row(values);
  }

  @Override
  public String toString() {
    return rows + " by " + keyFields;
  }
}

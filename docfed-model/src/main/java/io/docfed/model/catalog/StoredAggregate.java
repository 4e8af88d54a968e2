package io.docfed.model.catalog;

import io.docfed.model.change.RowChange;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Atom;
import io.docfed.model.value.Row;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A count or a sum over the items of one document, which a materialized view stores in header
 * fields. It is maintained from item changes, so the view need not hold the items.
 *
 * @param items the items that are counted or summed
 * @param summedField null for a count
 * @param countField stores the number of items, or for a sum the number of non-null values
 * @param sumFields for a sum, two fields: it equals the first plus 2^64 times the second
 */
public record StoredAggregate(
    Atom items, @Nullable Field summedField, Field countField, List<Field> sumFields) {

  /** The number of counted items, and the sum of their stored values. */
  public record Value(long count, BigInteger sum) {
    public static final Value EMPTY = new Value(0, BigInteger.ZERO);

    public Value add(Value other) {
      return new Value(count + other.count, sum.add(other.sum));
    }

    public Value subtract(Value other) {
      return new Value(count - other.count, sum.subtract(other.sum));
    }
  }

  /** Returns the value over the items, which have all fields of the collection. */
  public Value compute(Iterable<Row> rows) {
    Value value = Value.EMPTY;
    for (Row row : rows) {
      value = value.add(getContribution(row));
    }
    return value;
  }

  /** Returns the value after a change to a row of any fragment. */
  public Value applyChange(Value value, RowChange change) {
    return change.fragmentIndex() == items.fragment().index()
        ? value.add(getContribution(change.after())).subtract(getContribution(change.before()))
        : value;
  }

  private Value getContribution(@Nullable Row item) {
    if (item == null || !items.matches(item)) {
      return Value.EMPTY;
    }
    if (summedField == null) {
      return new Value(1, BigInteger.ZERO);
    }
    return item.get(summedField) instanceof Long value
        ? new Value(1, BigInteger.valueOf(value))
        : Value.EMPTY;
  }

  Value readValue(Row header) {
    BigInteger sum = BigInteger.ZERO;
    for (Field field : sumFields.reversed()) {
      sum = sum.shiftLeft(Long.SIZE).add(BigInteger.valueOf(header.getLong(field)));
    }
    return new Value(header.getLong(countField), sum);
  }

  void writeValue(Value value, @Nullable Object[] header) {
    header[countField.index()] = value.count();
    BigInteger remainder = value.sum();
    for (Field field : sumFields) {
      long word = remainder.longValue();
      header[field.index()] = word;
      remainder = remainder.subtract(BigInteger.valueOf(word)).shiftRight(Long.SIZE);
    }
  }
}

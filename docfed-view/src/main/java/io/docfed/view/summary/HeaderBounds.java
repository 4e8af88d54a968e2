package io.docfed.view.summary;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.Row;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * For each header field that is stored as a number, a range that contains its non-null values in a
 * set of documents. {@code _version} has no bounds, because every commit would widen them.
 * Immutable.
 */
public final class HeaderBounds {
  /** Has no field, so it excludes nothing and no row widens it. */
  public static final HeaderBounds UNBOUNDED = new HeaderBounds(new long[0]);

  /** The minimum and then the maximum, by field index. Later fields have no bounds. */
  private final long[] limits;

  private HeaderBounds(long[] limits) {
    this.limits = limits;
  }

  /** Returns the bounds of no document, for those of {@code fields} that can have bounds. */
  public static HeaderBounds createEmpty(List<Field> fields) {
    long[] limits = new long[2 * (fields.stream().mapToInt(Field::index).max().orElse(-1) + 1)];
    Arrays.setAll(limits, index -> index % 2 == 0 ? Long.MIN_VALUE : Long.MAX_VALUE);
    for (Field field : fields) {
      if (canBound(field)) {
        limits[2 * field.index()] = Long.MAX_VALUE;
        limits[2 * field.index() + 1] = Long.MIN_VALUE;
      }
    }
    return new HeaderBounds(limits);
  }

  public static boolean canBound(Field field) {
    return !field.type().isStoredAsText() && !field.equals(Schema.VERSION_FIELD);
  }

  /** Exceeds {@link #getMax} if the field has no value. */
  public long getMin(Field field) {
    return 2 * field.index() < limits.length ? limits[2 * field.index()] : Long.MIN_VALUE;
  }

  public long getMax(Field field) {
    return 2 * field.index() < limits.length ? limits[2 * field.index() + 1] : Long.MAX_VALUE;
  }

  /** Returns a value that no document's precedes in an order by the field. */
  public long getFirstValue(Field field, boolean descending) {
    return descending ? getMax(field) : getMin(field);
  }

  /** Returns true only if no document satisfies all of the header filters. */
  public boolean excludes(List<FieldFilter> filters) {
    for (FieldFilter filter : filters) {
      if (excludes(filter)) {
        return true;
      }
    }
    return false;
  }

  public boolean excludes(FieldFilter filter) {
    Field field = filter.field();
    return switch (filter) {
      case FieldFilter.Range(_, long min, long max) ->
          Math.max(min, getMin(field)) > Math.min(max, getMax(field));
      case FieldFilter.In(_, List<Object> values) ->
          !values.isEmpty()
              && values.getFirst() instanceof Long min
              && values.getLast() instanceof Long max
              && (min > getMax(field) || max < getMin(field));
      case FieldFilter.Prefix _, FieldFilter.Text _ -> false;
    };
  }

  /** Returns these bounds themselves if they already contain the header's values. */
  public HeaderBounds addHeader(Row header) {
    long[] widened = null;
    for (int index = 0; index < limits.length; index += 2) {
      if (header.get(index / 2) instanceof Long value
          && (value < limits[index] || value > limits[index + 1])) {
        widened = widened == null ? limits.clone() : widened;
        widened[index] = Math.min(value, limits[index]);
        widened[index + 1] = Math.max(value, limits[index + 1]);
      }
    }
    return widened == null ? this : new HeaderBounds(widened);
  }

  /** Returns the bounds of the union of both sets of documents. */
  public HeaderBounds span(HeaderBounds other) {
    long[] widened = new long[Math.min(limits.length, other.limits.length)];
    for (int index = 0; index < widened.length; index += 2) {
      widened[index] = Math.min(limits[index], other.limits[index]);
      widened[index + 1] = Math.max(limits[index + 1], other.limits[index + 1]);
    }
    return new HeaderBounds(widened);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof HeaderBounds bounds && Arrays.equals(limits, bounds.limits);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(limits);
  }

  public void write(ByteWriter output) {
    output.writeVarLong(limits.length);
    for (long limit : limits) {
      output.writeSignedVarLong(limit);
    }
  }

  public static HeaderBounds read(ByteReader input) {
    long[] limits = new long[input.readLength()];
    Arrays.setAll(limits, _ -> input.readSignedVarLong());
    return new HeaderBounds(limits);
  }
}

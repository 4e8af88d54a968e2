package io.docfed.model.subquery;

import io.docfed.model.expression.TextPattern;
import io.docfed.model.schema.Field;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** An exact filter on one field's stored values. Null never matches. */
public sealed interface FieldFilter {
  Field field();

  /** Returns the same condition on another field, whose values are stored alike. */
  default FieldFilter withField(Field other) {
    return switch (this) {
      case In in -> new In(other, in.values());
      case Range range -> new Range(other, range.min(), range.max());
      case Prefix prefix -> new Prefix(other, prefix.prefix());
      case Text text -> new Text(other, text.pattern());
    };
  }

  /** Returns the capability that a source needs for this filter. */
  Operator getOperator();

  boolean matches(@Nullable Object storedValue);

  default boolean matchesRow(Row row) {
    return matches(row.get(field()));
  }

  static boolean matchesAll(List<FieldFilter> filters, Row row) {
    for (FieldFilter filter : filters) {
      if (!filter.matchesRow(row)) {
        return false;
      }
    }
    return true;
  }

  /** Returns true only if every value that matches this filter matches other. */
  default boolean implies(FieldFilter other) {
    return field().equals(other.field())
        && switch (this) {
          case In in -> in.values().stream().allMatch(other::matches);
          case Range range ->
              other instanceof Range wider
                  ? wider.min() <= range.min() && range.max() <= wider.max()
                  : range.min() == range.max() && other.matches(range.min());
          case Prefix prefix -> other instanceof Prefix && other.matches(prefix.prefix());
          case Text _ -> equals(other);
        };
  }

  /** Returns true only if no row matches both this filter and other. */
  default boolean excludes(FieldFilter other) {
    return field().equals(other.field())
        && switch (this) {
          case In in -> in.values().stream().noneMatch(other::matches);
          case Range range ->
              other instanceof Range second
                  ? Math.max(range.min(), second.min()) > Math.min(range.max(), second.max())
                  : other.excludes(this);
          case Prefix prefix ->
              other instanceof Prefix second
                  ? !matches(second.prefix()) && !second.matches(prefix.prefix())
                  : other.excludes(this);
          case Text _ -> other instanceof In && other.excludes(this);
        };
  }

  /** The kinds of filter. */
  enum Operator {
    EQUALITY,
    RANGE,
    PREFIX,
    TEXT
  }

  /** Equality with any of the values, which the constructor sorts and deduplicates. */
  record In(Field field, List<Object> values) implements FieldFilter {
    public In {
      values =
          values.size() == 1
              ? List.copyOf(values)
              : values.stream().distinct().sorted(Values::compare).toList();
    }

    public static In of(Field field, Object... values) {
      return new In(field, List.of(values));
    }

    @Override
    public Operator getOperator() {
      return Operator.EQUALITY;
    }

    @Override
    public boolean matches(@Nullable Object storedValue) {
      return storedValue != null
          && Collections.binarySearch(values, storedValue, Values::compare) >= 0;
    }

    @Override
    public String toString() {
      String list =
          values.stream()
              .limit(10)
              .map(value -> format(field, value))
              .collect(Collectors.joining(", "));
      return values.size() == 1
          ? field + " = " + list
          : field + " IN (" + list + (values.size() > 10 ? ", ...)" : ")");
    }
  }

  /**
   * An inclusive range on a non-text field. Long.MIN_VALUE and Long.MAX_VALUE leave a side open.
   */
  record Range(Field field, long min, long max) implements FieldFilter {
    @Override
    public Operator getOperator() {
      return Operator.RANGE;
    }

    @Override
    public boolean matches(@Nullable Object storedValue) {
      return storedValue instanceof Long value && min <= value && value <= max;
    }

    @Override
    public String toString() {
      if (min == Long.MIN_VALUE) {
        return field + (max == Long.MAX_VALUE ? " IS NOT NULL" : " <= " + format(field, max));
      }
      return field
          + (max == Long.MAX_VALUE
              ? " >= " + format(field, min)
              : " BETWEEN " + format(field, min) + " AND " + format(field, max));
    }
  }

  /** A case-sensitive prefix of a VARCHAR field. */
  record Prefix(Field field, String prefix) implements FieldFilter {
    /** Returns the first maxCodePoints of the prefix, which match a superset of its values. */
    public String truncatePrefix(int maxCodePoints) {
      int count = Math.min(maxCodePoints, prefix.codePointCount(0, prefix.length()));
      return prefix.substring(0, prefix.offsetByCodePoints(0, count));
    }

    @Override
    public Operator getOperator() {
      return Operator.PREFIX;
    }

    @Override
    public boolean matches(@Nullable Object storedValue) {
      return storedValue instanceof String value && value.startsWith(prefix);
    }

    @Override
    public String toString() {
      return field + " LIKE " + format(field, prefix + "%");
    }
  }

  /** A substring, word or similarity search in a VARCHAR field. Only embedded stores accept it. */
  record Text(Field field, TextPattern pattern) implements FieldFilter {
    @Override
    public Operator getOperator() {
      return Operator.TEXT;
    }

    @Override
    public boolean matches(@Nullable Object storedValue) {
      return storedValue instanceof String value && pattern.matches(value);
    }

    @Override
    public String toString() {
      return pattern.format(field.toString());
    }
  }

  private static String format(Field field, Object storedValue) {
    Object value = field.type().toSqlValue(storedValue);
    return field.type().isNumeric() ? String.valueOf(value) : "'" + value + "'";
  }
}

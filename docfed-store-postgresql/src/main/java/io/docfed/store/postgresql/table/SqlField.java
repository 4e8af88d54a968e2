package io.docfed.store.postgresql.table;

import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.RowCodec;
import io.docfed.model.value.Values;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One field of a table's rows, in SQL. Conditions are exact on stored values. An alias names the
 * table in the enclosing statement.
 */
public interface SqlField {
  /** Returns the expression of the value in a row. */
  String getValue(String alias);

  /**
   * Returns what {@link #readValue} converts, for an expression of the type of {@link #getValue}.
   */
  default String formatResult(String value) {
    return value;
  }

  /** Returns the SQL type of {@link #getValue}. */
  String getValueType();

  /** Returns whether {@link #getValue} is a text of any length. */
  default boolean isUnboundedText() {
    return false;
  }

  /** Returns an expression that orders and groups like the stored values. */
  default Sql getSortKey(String alias) {
    return Sql.of("{}", getValue(alias));
  }

  Sql matchAny(String alias, List<Object> storedValues);

  /** Matches the non-null values from start, inclusive, to end, exclusive. A null bound is open. */
  Sql matchRange(String alias, @Nullable Object start, @Nullable Object end);

  default Sql matchFilter(String alias, FieldFilter filter) {
    return switch (filter) {
      case FieldFilter.In in -> matchAny(alias, in.values());
      case FieldFilter.Range range ->
          matchRange(
              alias,
              range.min() == Long.MIN_VALUE ? null : range.min(),
              range.max() == Long.MAX_VALUE ? null : range.max() + 1);
      case FieldFilter.Text _ ->
          throw new IllegalArgumentException("a PostgreSQL store does not accept " + filter);
      case FieldFilter.Prefix prefix ->
          matchRange(alias, prefix.prefix(), findPrefixEnd(prefix.prefix()));
    };
  }

  /**
   * Returns the aggregate of a numeric field's stored values, over the rows that satisfy the
   * condition. It is NaN if one is missing or does not fit the field.
   */
  default Sql getSum(String alias, Sql condition) {
    return Sql.of("sum({})", getValue(alias)).filterRows(condition);
  }

  /** Returns the stored value, or throws SOURCE_ERROR if the column's value does not fit. */
  @Nullable Object readValue(ResultSet row, int index) throws SQLException;

  /** Appends the value in the encoding of {@link RowCodec}. */
  default void encodeValue(ResultSet row, int index, Field field, ByteWriter output)
      throws SQLException {
    RowCodec.writeValue(output, field, readValue(row, index));
  }

  static boolean isInRange(Object value, @Nullable Object start, @Nullable Object end) {
    return (start == null || Values.compare(start, value) <= 0)
        && (end == null || Values.compare(value, end) < 0);
  }

  /** Returns the smallest string above all that have the prefix, or null if there is none. */
  static @Nullable String findPrefixEnd(String prefix) {
    for (int length = prefix.length(); length > 0; ) {
      int last = prefix.codePointBefore(length);
      length -= Character.charCount(last);
      if (last < Character.MAX_CODE_POINT) {
        int next = last + 1 == Character.MIN_SURROGATE ? Character.MAX_SURROGATE + 1 : last + 1;
        return prefix.substring(0, length) + Character.toString(next);
      }
    }
    return null;
  }
}

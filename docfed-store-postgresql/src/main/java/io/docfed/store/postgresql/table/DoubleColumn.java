package io.docfed.store.postgresql.table;

import io.docfed.model.expression.SqlValues;
import io.docfed.model.value.StoredDoubles;
import io.docfed.source.mapping.FieldMapping;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A floating-point column of a DOUBLE field. A {@code real} is the double that its text denotes, so
 * 0.1 stays 0.1. Stored values distinguish -0 from 0, which takes a test of the sign bit.
 */
final class DoubleColumn extends MappedColumn {
  private final boolean isReal;
  private final ColumnDecoder decoder;

  DoubleColumn(FieldMapping mapping, CatalogColumn column) {
    super(mapping, column);
    isReal = column.hasType("float4");
    decoder = new ColumnDecoder(mapping, column);
  }

  /** Is strictly monotonic. */
  static double widenReal(float value) {
    return Double.parseDouble(SqlValues.format(value));
  }

  /** Returns a text with all digits of a float, whatever the session's extra_float_digits. */
  static String formatText(String value) {
    return "CASE WHEN %1$s IN ('0', 'NaN', 'Infinity', '-Infinity') THEN %1$s::text ELSE ltrim(to_char(%1$s::float8, '9.9999999999999999EEEE')) END"
        .formatted(value);
  }

  @Override
  public String formatResult(String value) {
    return formatText(value);
  }

  @Override
  @Nullable Object readExternalValue(ResultSet row, int index) throws SQLException {
    return decoder.toExternalValue(row.getString(index));
  }

  @Override
  public Sql getCanonicalValue(String alias, @Nullable ZoneId timeZone, boolean isLocal) {
    return formatCanonicalValue(column, alias, timeZone, isLocal);
  }

  @Override
  @Nullable String findLiteral(Object storedValue) {
    long value = (Long) storedValue;
    return value < StoredDoubles.MIN_VALUE || value > StoredDoubles.NAN || roundUp(value) != value
        ? null
        : SqlValues.format(StoredDoubles.decode(value));
  }

  /** Returns the first stored value from storedValue on that the column can hold. */
  private long roundUp(long storedValue) {
    if (!isReal) {
      return storedValue;
    }
    float nearest = (float) StoredDoubles.decode(storedValue);
    // The double of a float's text may be on either side of that float.
    for (float candidate : new float[] {Math.nextDown(nearest), nearest, Math.nextUp(nearest)}) {
      long value = StoredDoubles.encode(widenReal(candidate));
      if (value >= storedValue) {
        return value;
      }
    }
    return StoredDoubles.NAN;
  }

  @Override
  public Sql matchAny(String alias, List<Object> storedValues) {
    boolean hasNegativeZero = storedValues.contains(StoredDoubles.NEGATIVE_ZERO);
    return Sql.and(
        super.matchAny(alias, storedValues),
        hasNegativeZero == storedValues.contains(StoredDoubles.POSITIVE_ZERO)
            ? Sql.TRUE
            : excludeZero(alias, !hasNegativeZero));
  }

  @Override
  public Sql matchRange(String alias, @Nullable Object start, @Nullable Object end) {
    if (start != null && (Long) start > StoredDoubles.NAN) {
      return Sql.FALSE;
    }
    Long lower = start == null ? null : (Long) roundUp((Long) start);
    Long upper = end == null || (Long) end > StoredDoubles.NAN ? null : (Long) roundUp((Long) end);
    boolean startsBetweenZeros = lower != null && lower == StoredDoubles.POSITIVE_ZERO;
    boolean endsBetweenZeros = upper != null && upper == StoredDoubles.POSITIVE_ZERO;
    return Sql.and(
        List.of(
            compareBounds(
                getValue(alias),
                ">=",
                bindBound(lower),
                endsBetweenZeros ? "<=" : "<",
                bindBound(upper)),
            startsBetweenZeros ? excludeZero(alias, true) : Sql.TRUE,
            endsBetweenZeros ? excludeZero(alias, false) : Sql.TRUE));
  }

  private @Nullable Sql bindBound(@Nullable Long storedValue) {
    return storedValue == null
        ? null
        : Sql.bind(SqlValues.format(StoredDoubles.decode(storedValue)), column.sqlType());
  }

  private Sql excludeZero(String alias, boolean isNegative) {
    return Sql.of(
        "({} <> 0 OR {}::text <> '{}')", getValue(alias), getValue(alias), isNegative ? "-0" : "0");
  }

  /** Orders -0 before 0, as no index does. */
  @Override
  public Sql getSortKey(String alias) {
    return Sql.of("ROW({}, {}::text <> '-0')", getValue(alias), getValue(alias));
  }
}

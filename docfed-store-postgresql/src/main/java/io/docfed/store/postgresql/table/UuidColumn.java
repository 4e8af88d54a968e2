package io.docfed.store.postgresql.table;

import io.docfed.model.value.Values;
import io.docfed.source.mapping.FieldMapping;
import java.math.BigInteger;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A uuid column, read as its lowercase text, which has the same order. */
final class UuidColumn extends MappedColumn {
  private static final Pattern CANONICAL =
      Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");
  private static final int BIT_COUNT = 128;

  UuidColumn(FieldMapping mapping, CatalogColumn column) {
    super(mapping, column);
  }

  @Override
  @Nullable String findLiteral(Object storedValue) {
    return CANONICAL.matcher((String) storedValue).matches() ? (String) storedValue : null;
  }

  @Override
  @Nullable Object readExternalValue(ResultSet row, int index) throws SQLException {
    return row.getObject(index);
  }

  /** A bound may be any text, so it is replaced with the largest UUID below it. */
  @Override
  public Sql matchRange(String alias, @Nullable Object start, @Nullable Object end) {
    Sql upper = end == null ? null : bindLargestBelow((String) end);
    return end != null && upper == null
        ? Sql.FALSE
        : compareBounds(
            getValue(alias),
            ">",
            start == null ? null : bindLargestBelow((String) start),
            "<=",
            upper);
  }

  private static @Nullable Sql bindLargestBelow(String bound) {
    BigInteger largest = BigInteger.ZERO;
    for (int bit = BIT_COUNT - 1; bit >= 0; bit--) {
      if (isBelow(largest.setBit(bit), bound)) {
        largest = largest.setBit(bit);
      }
    }
    return isBelow(largest, bound) ? Sql.bind(formatUuid(largest), "uuid") : null;
  }

  private static boolean isBelow(BigInteger uuid, String bound) {
    return Values.compareStrings(formatUuid(uuid), bound) < 0;
  }

  private static String formatUuid(BigInteger uuid) {
    return new UUID(uuid.shiftRight(Long.SIZE).longValue(), uuid.longValue()).toString();
  }
}

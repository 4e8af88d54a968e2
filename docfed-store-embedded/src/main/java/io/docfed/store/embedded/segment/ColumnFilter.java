package io.docfed.store.embedded.segment;

import org.jspecify.annotations.Nullable;

/**
 * A filter translated to one column's encoding. It matches at least one possible value.
 *
 * @param points the sorted index values that match, or null if all from min to max may match
 * @see StoredColumn#getIndexValue
 */
record ColumnFilter(
    StoredColumn column, RowPredicate predicate, long min, long max, long @Nullable [] points) {
  /** Returns a filter for the sorted values of base + code, or null if there are none. */
  static @Nullable ColumnFilter ofPoints(
      StoredColumn column, BitField codes, long base, long[] points) {
    if (points.length <= 1) {
      return points.length == 0 ? null : ofRange(column, codes, base, points[0], points[0]);
    }
    return new ColumnFilter(
        column,
        new RowPredicate.CodeSet(codes, base, points),
        points[0],
        points[points.length - 1],
        points);
  }

  static @Nullable ColumnFilter ofRange(
      StoredColumn column, BitField codes, long base, long min, long max) {
    return min > max
        ? null
        : new ColumnFilter(
            column, new RowPredicate.CodeRange(codes, min - base, max - min), min, max, null);
  }

  ColumnFilter excludeNulls() {
    return withPredicate(row -> predicate.test(row) && !column.isNull(row));
  }

  ColumnFilter withPredicate(RowPredicate newPredicate) {
    return new ColumnFilter(column, newPredicate, min, max, points);
  }
}

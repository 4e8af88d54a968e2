package io.docfed.store.embedded.segment;

/**
 * A range filter on a column that follows the identity and has no nulls. It reads no row of a zone
 * that lies wholly within the range. For one thread.
 */
final class ZonedRange implements RowPredicate {
  private final ZoneMap zoneMap;
  private final ColumnFilter range;

  // The last zone that was looked up.
  private int zoneStart;
  private long zoneEnd;
  private boolean isZoneIncluded;

  ZonedRange(ZoneMap zoneMap, ColumnFilter range) {
    this.zoneMap = zoneMap;
    this.range = range;
  }

  @Override
  public boolean test(int row) {
    return isIncluded(row) || range.predicate().test(row);
  }

  @Override
  public int filter(int[] rows, int count) {
    int includedCount = 0;
    for (int i = 0; i < count; i++) {
      includedCount += isIncluded(rows[i]) ? 1 : 0;
    }
    if (includedCount == 0) {
      return range.predicate().filter(rows, count);
    }
    return includedCount == count ? count : RowPredicate.super.filter(rows, count);
  }

  private boolean isIncluded(int row) {
    if (row < zoneStart || row >= zoneEnd) {
      int includedBits = zoneMap.getIncludedBits(row, range.min(), range.max());
      int bits = Math.max(includedBits, ZoneMap.getRowBits(1));
      isZoneIncluded = includedBits > 0;
      zoneStart = (int) ((long) row >> bits << bits);
      zoneEnd = zoneStart + (1L << bits);
    }
    return isZoneIncluded;
  }
}

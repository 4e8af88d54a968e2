package io.docfed.store.embedded.segment;

import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.RowCodec;
import org.jspecify.annotations.Nullable;

/** Integers as offsets from the segment's minimum, with a null bit if any is null. */
public final class NumberColumn implements StoredColumn {
  private final Field field;
  private final long min;
  private final long max;
  private final boolean hasNulls;
  private final BitField codes;
  private final BitField nullFlags;
  private final @Nullable ZoneMap zoneMap;

  /**
   * @param zeroReplacement replaces the values of a column that holds only zeros
   */
  NumberColumn(
      Field field,
      SegmentLayout.Numbers layout,
      long zeroReplacement,
      int rowCount,
      RowAllocator rows,
      SectionAllocator sections) {
    this.field = field;
    long addend = layout.bounds().equals(new SegmentLayout.Bounds(0, 0)) ? zeroReplacement : 0;
    min = layout.bounds().min() + addend;
    max = layout.bounds().max() + addend;
    hasNulls = layout.hasNulls();
    codes = rows.allocateCode(max - min);
    nullFlags = rows.allocateCode(hasNulls ? 1 : 0);
    zoneMap = layout.hasZoneMap() ? new ZoneMap(rowCount, min, max, sections) : null;
  }

  @Override
  public boolean hasNulls() {
    return hasNulls;
  }

  public @Nullable ZoneMap getZoneMap() {
    return zoneMap;
  }

  CodedColumn getCodedColumn() {
    return new CodedColumn(
        codes, max - min, hasNulls, hasNulls ? nullFlags : null, -1, code -> min + code);
  }

  long getMin() {
    return min;
  }

  long getMax() {
    return max;
  }

  public long getLong(int row) {
    return min + codes.get(row);
  }

  @Override
  public boolean isNull(int row) {
    return hasNulls && nullFlags.get(row) != 0;
  }

  @Override
  public @Nullable Object get(int row) {
    return isNull(row) ? null : getLong(row);
  }

  @Override
  public void encode(int row, ByteWriter output) {
    if (isNull(row)) {
      RowCodec.writeNull(output, field);
    } else {
      RowCodec.writeLong(output, field, getLong(row));
    }
  }

  @Override
  public void encodeBatch(WordBatch batch) {
    for (int i = 0; i < batch.size(); i++) {
      batch.values[i] = encodeZigzag(min + codes.getUnverified(batch.rows[i]));
      batch.lengths[i] = hasNulls ? 1 - (int) nullFlags.getUnverified(batch.rows[i]) : 1;
    }
    if (field.nullable()) {
      batch.addBytes(batch.lengths, 0);
    }
    batch.addVarints(encodeZigzag(min) | encodeZigzag(max));
  }

  @Override
  public long getIndexValue(int row) {
    return getLong(row);
  }

  @Override
  public void readIndexValues(int firstRow, int count, long[] target) {
    codes.readCodes(firstRow, count, min, target);
  }

  /**
   * Moves the rows with a value in first..last to the front, and returns their count. Ignores null
   * flags.
   */
  public int filterRange(int[] rows, int count, long first, long last) {
    return new RowPredicate.CodeRange(codes, first - min, last - first).filter(rows, count);
  }

  void set(int row, long value) {
    codes.set(row, value - min);
  }

  void setNull(int row) {
    nullFlags.set(row, 1);
  }

  @Nullable ColumnFilter compile(FieldFilter filter) {
    ColumnFilter compiled =
        switch (filter) {
          case FieldFilter.Range range ->
              ColumnFilter.ofRange(
                  this,
                  codes,
                  min,
                  /* min= */ Math.max(min, range.min()),
                  /* max= */ Math.min(max, range.max()));
          case FieldFilter.In in ->
              ColumnFilter.ofPoints(
                  this,
                  codes,
                  min,
                  in.values().stream()
                      .mapToLong(value -> (Long) value)
                      .filter(value -> min <= value && value <= max)
                      .toArray());
          case FieldFilter.Prefix _, FieldFilter.Text _ -> null;
        };
    if (compiled == null || hasNulls) {
      return compiled == null ? null : compiled.excludeNulls();
    }
    return zoneMap != null && compiled.points() == null && zoneMap.isClustered()
        ? compiled.withPredicate(new ZonedRange(zoneMap, compiled))
        : compiled;
  }

  private static long encodeZigzag(long value) {
    return (value << 1) ^ (value >> 63);
  }
}

package io.docfed.store.embedded.segment;

import java.util.Arrays;

/** A test of one table's rows. */
interface RowPredicate {
  boolean test(int row);

  /** Moves the matching rows to the front, in order, and returns their count. */
  default int filter(int[] rows, int count) {
    int matchCount = 0;
    for (int i = 0; i < count; i++) {
      if (test(rows[i])) {
        rows[matchCount++] = rows[i];
      }
    }
    return matchCount;
  }

  /** Like {@link #filter}, for rows whose checksums have been verified. */
  default int filterVerified(int[] rows, int count) {
    return filter(rows, count);
  }

  /** Matches the codes from min to min + span, unsigned. */
  record CodeRange(BitField field, long min, long span) implements RowPredicate {
    @Override
    public boolean test(int row) {
      return contains(field.get(row));
    }

    /** No load depends on an earlier one, so that cache misses overlap. */
    @Override
    public int filter(int[] rows, int count) {
      field.verify(rows, count);
      return filterVerified(rows, count);
    }

    @Override
    public int filterVerified(int[] rows, int count) {
      int matchCount = 0;
      for (int i = 0; i < count; i++) {
        int row = rows[i];
        rows[matchCount] = row;
        matchCount += contains(field.getUnverified(row)) ? 1 : 0;
      }
      return matchCount;
    }

    private boolean contains(long code) {
      return Long.compareUnsigned(code - min, span) <= 0;
    }
  }

  /** Matches the codes that give one of the sorted values when added to base. */
  record CodeSet(BitField field, long base, long[] values) implements RowPredicate {
    @Override
    public boolean test(int row) {
      return Arrays.binarySearch(values, base + field.get(row)) >= 0;
    }
  }
}

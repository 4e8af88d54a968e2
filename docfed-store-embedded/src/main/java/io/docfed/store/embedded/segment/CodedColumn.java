package io.docfed.store.embedded.segment;

import io.docfed.model.subquery.RowGrouping;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A column whose values are unsigned codes, in the order of the values.
 *
 * @param maxCode the largest code of a value
 * @param nullFlags null if the column has no null, or if maxCode + 1 is the code of null
 * @param dayOffset negative, or what to add to a stored code to divide it into days
 */
record CodedColumn(
    BitField codes,
    long maxCode,
    boolean hasNulls,
    @Nullable BitField nullFlags,
    long dayOffset,
    LongFunction<Object> decoder) {

  /** Returns null for a column of literals. */
  static @Nullable CodedColumn of(StoredColumn column) {
    return switch (column) {
      case NumberColumn numbers -> numbers.getCodedColumn();
      case DictionaryColumn strings ->
          new CodedColumn(
              strings.getEntryCodes(),
              strings.getEntries().size() - 1L,
              strings.hasNulls(),
              null,
              -1,
              code -> strings.getEntries().getString((int) code));
      case TextColumn _ -> null;
    };
  }

  /**
   * Sets target to the codes of verified rows, with maxCode + 1 for null. That must not wrap to the
   * code of a value.
   */
  void read(int[] rows, int count, boolean areConsecutive, long[] target) {
    codes.gatherUnverified(rows, count, areConsecutive, target);
    for (int i = 0; dayOffset >= 0 && i < count; i++) {
      target[i] = (target[i] + dayOffset) / RowGrouping.MICROSECONDS_PER_DAY;
    }
    for (int i = 0; nullFlags != null && i < count; i++) {
      target[i] += nullFlags.getUnverified(rows[i]) * (maxCode + 1);
    }
  }

  /** Returns this TIMESTAMP column with one code for each day. */
  CodedColumn truncateToDays() {

    long min = (Long) decoder.apply(0);
    long offset = Math.floorMod(min, RowGrouping.MICROSECONDS_PER_DAY);
    return new CodedColumn(
        codes,
        (maxCode + offset) / RowGrouping.MICROSECONDS_PER_DAY,
        hasNulls,
        nullFlags,
        offset,
        day -> min - offset + day * RowGrouping.MICROSECONDS_PER_DAY);
  }

  @Nullable Object decode(long code) {
    return hasNulls && code == maxCode + 1 ? null : decoder.apply(code);
  }
}

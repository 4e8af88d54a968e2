package io.docfed.store.embedded.segment;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Maps one column's index values to the keys 0..keyCount-1 of an index. Several values may share a
 * key, and the rows are then tested again.
 */
final class KeyMapping {
  static final int BATCH_SIZE = 256;

  private static final int SAMPLES_PER_KEY = 16;
  private static final int ROWS_PER_SAMPLE = 64;
  private static final int MAX_SAMPLE_SIZE = 1 << 18;
  private static final int MAX_LOGIT_KEY_COUNT = 128;
  private static final int MAX_RANGE_KEYS = 1024;

  private final StoredColumn column;
  private final int keyCount;
  private final long min;
  private final long max;
  private final int shift;
  private final boolean exact;

  /**
   * For a number column with more possible values than keys: the smallest value of each key after
   * the first.
   */
  private final @Nullable PackedArray quantiles;

  KeyMapping(StoredColumn column, int keyCount, SectionAllocator sections) {
    this.column = column;
    this.keyCount = keyCount;
    min = column instanceof NumberColumn numbers ? numbers.getMin() : 0;
    long span =
        switch (column) {
          case NumberColumn numbers -> numbers.getMax() - min;
          case DictionaryColumn strings -> Math.max(0, strings.getEntries().size() - 1);
          case TextColumn _ -> Integer.MAX_VALUE;
        };
    max = min + span;
    exact = Long.compareUnsigned(span, keyCount) < 0;
    quantiles =
        !exact && column instanceof NumberColumn
            ? sections.allocateArray(keyCount - 1L, min, max)
            : null;
    int requiredShift = 0;
    while (quantiles == null && span >>> requiredShift >= keyCount) {
      requiredShift++;
    }
    shift = requiredShift;
  }

  StoredColumn getColumn() {
    return column;
  }

  int getKeyCount() {
    return keyCount;
  }

  /** Returns whether each key represents one value. */
  boolean isExact() {
    return exact;
  }

  /** Never decreases as the value grows. */
  int getKey(long indexValue) {
    if (quantiles == null) {
      return (int) ((indexValue - min) >>> shift);
    }
    return indexValue == Long.MAX_VALUE
        ? keyCount - 1
        : quantiles.findLowerBound(0, keyCount - 1, indexValue + 1);
  }

  int getKeyOfAnyValue(long value) {
    return getKey(Math.clamp(value, min, max));
  }

  /** Returns the smallest number of a key other than the first. */
  long getMinValue(int key) {
    return quantiles == null ? min + key : quantiles.get(key - 1);
  }

  /** Returns the ascending keys that the filter may match: all keys if it is null. */
  int[] getKeys(@Nullable ColumnFilter filter) {
    if (filter == null || filter.points() == null) {
      int firstKey = filter == null ? 0 : getKey(filter.min());
      int[] keys = new int[countKeys(filter)];
      for (int i = 0; i < keys.length; i++) {
        keys[i] = firstKey + i;
      }
      return keys;
    }
    IntArrayList keys = new IntArrayList(filter.points().length);
    for (long point : filter.points()) {
      int key = getKey(point);
      if (keys.isEmpty() || keys.getInt(keys.size() - 1) != key) {
        keys.add(key);
      }
    }
    return keys.toIntArray();
  }

  /** Returns an upper bound of the length of {@link #getKeys}. */
  int countKeys(@Nullable ColumnFilter filter) {
    if (filter == null) {
      return keyCount;
    }
    return filter.points() == null
        ? getKey(filter.max()) - getKey(filter.min()) + 1
        : filter.points().length;
  }

  /** Returns whether the filter is a range that a coarser index or a scan serves better. */
  boolean isTooWide(ColumnFilter filter) {
    return column instanceof NumberColumn
        && filter.points() == null
        && keyCount > MAX_RANGE_KEYS
        && countKeys(filter) > MAX_RANGE_KEYS;
  }

  /** Returns whether every value of one of {@link #getKeys} matches the filter. */
  boolean matchesWholeKey(@Nullable ColumnFilter filter, boolean isFirstKey, boolean isLastKey) {
    return filter == null
        || exact
        || (filter.points() == null
            && !(column instanceof TextColumn)
            && (!isFirstKey || filter.min() <= min)
            && (!isLastKey || filter.max() >= max));
  }

  /** Chooses the quantiles, and returns the writer of the rows' digits. */
  DigitWriter build(int rowCount) {
    if (quantiles == null) {
      return new DigitWriter(null);
    }
    int sampleSize =
        Math.clamp(
            (long) keyCount * SAMPLES_PER_KEY + rowCount / ROWS_PER_SAMPLE,
            1,
            Math.min(rowCount, MAX_SAMPLE_SIZE));
    long[] sample =
        new SplittableRandom(rowCount)
            .ints(sampleSize, 0, rowCount)
            .mapToLong(column::getIndexValue)
            .sorted()
            .toArray();
    long[] bounds = new long[keyCount - 1];
    for (int key = 1; key < keyCount; key++) {
      bounds[key - 1] =
          sample[Math.min(sampleSize - 1, (int) (getRank(key, sampleSize) * sampleSize))];
      quantiles.set(key - 1, bounds[key - 1]);
    }
    return new DigitWriter(bounds);
  }

  /**
   * Returns the fraction of the rows below a key. Few keys are evenly spaced on the logit scale, so
   * that the key of a threshold holds the same small share of its matches, in a tail too.
   */
  private double getRank(int key, int sampleSize) {
    double fraction = (double) key / keyCount;
    double logitBound = Math.min(Math.log(sampleSize / 16.0 + 1), 1.5 * Math.sqrt(keyCount));
    return keyCount > MAX_LOGIT_KEY_COUNT
        ? fraction
        : 1 / (1 + Math.exp(logitBound * (1 - 2 * fraction)));
  }

  /** Computes this part's keys while an index is built. */
  final class DigitWriter {
    private final long @Nullable [] bounds;
    private final long[] values = new long[BATCH_SIZE];
    private final int[] digits = new int[BATCH_SIZE];

    private DigitWriter(long @Nullable [] bounds) {
      this.bounds = bounds;
    }

    /** Appends each row's digit to its key. The digit of a null is arbitrary. */
    void appendDigits(int firstRow, int count, int[] keys, int offset) {
      column.readIndexValues(firstRow, count, values);
      if (bounds == null) {
        for (int i = 0; i < count; i++) {
          digits[i] = (int) ((values[i] - min) >>> shift);
        }
      } else {
        searchBounds(bounds, count);
      }
      for (int i = 0; i < count; i++) {
        keys[offset + i] = keys[offset + i] * keyCount + digits[i];
      }
    }

    /** Runs the binary searches in step and without branches, so that their loads overlap. */
    private void searchBounds(long[] ascending, int count) {
      Arrays.fill(digits, 0);
      for (int length = keyCount; length > 1; length -= length / 2) {
        int half = length / 2;
        for (int i = 0; i < count; i++) {
          long bound = ascending[digits[i] + half - 1];
          long difference = values[i] - bound;
          // The sign bit says whether the value is below the bound, even after an overflow.
          long sign = difference ^ ((values[i] ^ bound) & (difference ^ values[i]));
          digits[i] += half & ~(int) (sign >> (Long.SIZE - 1));
        }
      }
    }
  }
}

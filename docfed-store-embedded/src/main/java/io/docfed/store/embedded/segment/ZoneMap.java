package io.docfed.store.embedded.segment;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A tree of the minimum and maximum of a column's non-null values. Level 0 holds the leaves. */
public final class ZoneMap {
  static final int LEAF_BITS = 6;
  public static final int FAN_OUT_BITS = 3;

  private final int rowCount;

  /** By level: each zone's minimum, then its maximum. */
  private final PackedArray[] levels;

  /** Threads that race store the same value. */
  private volatile @Nullable Boolean clustered;

  ZoneMap(int rowCount, long min, long max, SectionAllocator sections) {
    this.rowCount = rowCount;
    int rootLevel = 0;
    while (getZoneCount(rootLevel) > 1) {
      rootLevel++;
    }
    levels = new PackedArray[rootLevel + 1];
    Arrays.setAll(levels, level -> sections.allocateArray(2L * getZoneCount(level), min, max));
  }

  /** Returns the binary logarithm of the row count of a zone at the level. */
  public static int getRowBits(int level) {
    return LEAF_BITS + level * FAN_OUT_BITS;
  }

  public int getRootLevel() {
    return levels.length - 1;
  }

  public int getZoneCount(int level) {
    return (int) Math.ceilDiv(rowCount, 1L << getRowBits(level));
  }

  public long getMin(int level, int zone) {
    return levels[level].get(2 * zone);
  }

  public long getMax(int level, int zone) {
    return levels[level].get(2 * zone + 1);
  }

  void build(NumberColumn column) {
    for (int level = 0; level < levels.length; level++) {
      int childBits = level == 0 ? LEAF_BITS : FAN_OUT_BITS;
      int childCount = level == 0 ? rowCount : getZoneCount(level - 1);
      for (int zone = 0; zone < getZoneCount(level); zone++) {
        long min = column.getMax();
        long max = column.getMin();
        int end = Math.min(childCount, (zone + 1) << childBits);
        for (int child = zone << childBits; child < end; child++) {
          if (level > 0 || !column.isNull(child)) {
            min = Math.min(min, level == 0 ? column.getLong(child) : getMin(level - 1, child));
            max = Math.max(max, level == 0 ? column.getLong(child) : getMax(level - 1, child));
          }
        }
        levels[level].set(2 * zone, min);
        levels[level].set(2 * zone + 1, max);
      }
    }
  }

  /** Returns the first row in from..to whose leaf may hold a value in min..max, or to. */
  int skipForward(int from, int to, long min, long max) {
    long row = from;
    while (row < to) {
      int bits = getExcludedBits((int) row, min, max);
      if (bits == 0) {
        return (int) row;
      }
      row = ((row >> bits) + 1) << bits;
    }
    return to;
  }

  /**
   * Returns the row after the last one in from..to whose leaf may hold a value in min..max, or
   * from.
   */
  int skipBackward(int from, int to, long min, long max) {
    long end = to;
    while (end > from) {
      int bits = getExcludedBits((int) end - 1, min, max);
      if (bits == 0) {
        return (int) end;
      }
      end = ((end - 1) >> bits) << bits;
    }
    return from;
  }

  /** Returns whether the first and the last rows share no values, as in a creation time. */
  boolean isClustered() {
    if (clustered == null) {
      int last = getRootLevel() < 2 ? 0 : getZoneCount(1) - 1;
      clustered = last > 0 && (getMax(1, 0) < getMin(1, last) || getMin(1, 0) > getMax(1, last));
    }
    return Boolean.TRUE.equals(clustered);
  }

  /**
   * Returns the row bits of the largest zone above the leaves around row whose values all lie in
   * min..max, or 0. A leaf would cost as much to read as the row.
   */
  int getIncludedBits(int row, long min, long max) {
    for (int level = getRootLevel(); level > 0; level--) {
      int zone = (int) ((long) row >> getRowBits(level));
      if (getMin(level, zone) >= min && getMax(level, zone) <= max) {
        return getRowBits(level);
      }
    }
    return 0;
  }

  /** Returns the row bits of the largest zone around row with no value in min..max, or 0. */
  private int getExcludedBits(int row, long min, long max) {
    int excludedBits = 0;
    for (int level = 0; level < levels.length; level++) {
      int zone = (int) ((long) row >> getRowBits(level));
      if (getMin(level, zone) <= max && getMax(level, zone) >= min) {
        break;
      }
      excludedBits = getRowBits(level);
    }
    return excludedBits;
  }
}

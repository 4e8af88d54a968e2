package io.docfed.store.embedded.segment;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * For each key, the ascending rows that have it. A key combines those of the indexed fields as
 * digits. Rows have a fixed width, so that a list can be searched and read in both directions.
 */
final class PostingIndex {
  /** More lists than this cost more to merge than a scan is likely to. */
  private static final int MAX_MERGED_LISTS = 1 << 17;

  /** A larger table computes its keys twice, so that a build needs little heap. */
  private static final long MAX_RETAINED_KEY_COUNT = Runtime.getRuntime().maxMemory() / 128;

  private final KeyMapping[] parts;
  private final int rowCount;
  private final int keyCount;
  private final PackedArray listStarts;
  private final PackedArray postings;

  PostingIndex(KeyMapping[] parts, int rowCount, SectionAllocator sections) {
    this.parts = parts;
    this.rowCount = rowCount;
    keyCount =
        Arrays.stream(parts).mapToInt(KeyMapping::getKeyCount).reduce(1, Math::multiplyExact);
    listStarts = sections.allocateArray(keyCount + 1L, rowCount);
    postings = sections.allocateArray(rowCount, rowCount);
  }

  /** Sorts the rows by counting. Rows with a null in an indexed field are omitted. */
  void build() {
    KeyMapping.DigitWriter[] writers = new KeyMapping.DigitWriter[parts.length];
    Arrays.setAll(writers, i -> parts[i].build(rowCount));
    boolean keepsKeys = rowCount <= MAX_RETAINED_KEY_COUNT;
    int[] keys = new int[keepsKeys ? rowCount : KeyMapping.BATCH_SIZE];
    int[] positions = new int[keyCount + 1];
    for (int start = 0; start < rowCount; start += KeyMapping.BATCH_SIZE) {
      int offset = keepsKeys ? start : 0;
      for (int i = offset, end = i + computeKeys(writers, start, keys, offset); i < end; i++) {
        positions[keys[i] + 1]++;
      }
    }
    positions[0] = 0;
    for (int key = 1; key <= keyCount; key++) {
      positions[key] += positions[key - 1];
      listStarts.set(key, positions[key]);
    }
    for (int start = 0; start < rowCount; start += keys.length) {
      int count = keepsKeys ? rowCount : computeKeys(writers, start, keys, 0);
      for (int i = 0; i < count; i++) {
        if (keys[i] >= 0) {
          postings.set(positions[keys[i]]++, start + i);
        }
      }
    }
  }

  /** Writes the keys of one batch of rows, with -1 for a null, and returns their count. */
  private int computeKeys(KeyMapping.DigitWriter[] writers, int firstRow, int[] keys, int offset) {
    int count = Math.min(KeyMapping.BATCH_SIZE, rowCount - firstRow);
    Arrays.fill(keys, offset, offset + count, 0);
    for (KeyMapping.DigitWriter writer : writers) {
      writer.appendDigits(firstRow, count, keys, offset);
    }
    for (KeyMapping part : parts) {
      for (int i = 0; part.getColumn().hasNulls() && i < count; i++) {
        keys[offset + i] |= part.getColumn().isNull(firstRow + i) ? -1 : 0;
      }
    }
    return count;
  }

  /** Returns whether the column is this index's only part. */
  boolean isOnlyOn(StoredColumn column) {
    return parts.length == 1 && parts[0].getColumn() == column;
  }

  /**
   * For an index on one number column: returns a bound, such that about skippedRowCount rows lie
   * between it and startValue. The bound is below startValue if descending, else above.
   */
  long findBound(long startValue, long skippedRowCount, boolean descending) {
    int key = parts[0].getKeyOfAnyValue(startValue);
    if (descending) {
      long position = listStarts.get(key + 1) - skippedRowCount;
      int lastKey = listStarts.findLowerBound(0, key + 1, position + 1) - 1;
      return lastKey <= 0 ? Long.MIN_VALUE : Math.min(startValue, parts[0].getMinValue(lastKey));
    }
    int endKey =
        listStarts.findLowerBound(key + 1, keyCount, listStarts.get(key) + skippedRowCount);
    return endKey == keyCount ? Long.MAX_VALUE : parts[0].getMinValue(endKey);
  }

  /**
   * Returns how this index serves the filters, or null if it cannot. A part without a filter
   * contributes all its keys.
   */
  @Nullable Lookup planLookup(ColumnFilter[] filters) {
    @Nullable ColumnFilter[] partFilters = new ColumnFilter[parts.length];
    long filterMask = 0;
    for (int i = 0; i < parts.length; i++) {
      for (int index = 0; index < filters.length; index++) {
        ColumnFilter narrowest = partFilters[i];
        if (filters[index].column() == parts[i].getColumn()
            && !(filters[index].predicate() instanceof TextPredicate)) {
          filterMask |= 1L << index;
          if (narrowest == null
              || parts[i].countKeys(filters[index]) < parts[i].countKeys(narrowest)) {
            partFilters[i] = filters[index];
          }
        }
      }
      ColumnFilter filter = partFilters[i];
      if (filter == null ? parts[i].getColumn().hasNulls() : parts[i].isTooWide(filter)) {
        return null;
      }
    }
    long listCount = 1;
    for (int i = 0; i < parts.length && filterMask != 0 && listCount <= MAX_MERGED_LISTS; i++) {
      listCount *= parts[i].countKeys(partFilters[i]);
    }
    return filterMask == 0 || listCount > MAX_MERGED_LISTS
        ? null
        : new Lookup(filters, partFilters, filterMask, (int) listCount);
  }

  /** The keys that a conjunction of filters selects. */
  final class Lookup {
    private final ColumnFilter[] filters;
    private final @Nullable ColumnFilter[] partFilters;
    private final long filterMask;
    private final int listCount;

    private Lookup(
        ColumnFilter[] filters,
        @Nullable ColumnFilter[] partFilters,
        long filterMask,
        int listCount) {
      this.filters = filters;
      this.partFilters = partFilters;
      this.filterMask = filterMask;
      this.listCount = listCount;
    }

    int listCount() {
      return listCount;
    }

    /** Returns whether this lookup applies a filter that the other does not, or has finer keys. */
    boolean mayBeMoreSelectiveThan(Lookup other) {
      if ((filterMask & ~other.filterMask) != 0) {
        return true;
      }
      for (int i = 0; i < parts.length; i++) {
        if (partFilters[i] != null
            && parts[i].getKeyCount() > other.getKeyCount(parts[i].getColumn())) {
          return true;
        }
      }
      return false;
    }

    private int getKeyCount(StoredColumn column) {
      for (KeyMapping part : parts) {
        if (part.getColumn() == column) {
          return part.getKeyCount();
        }
      }
      return 0;
    }

    /** Returns the lists that cover the matching rows. */
    PostingLists readLists() {
      List<RowPredicate> residuals = new ArrayList<>(filters.length);
      boolean hasUnindexedFilter = false;
      for (ColumnFilter filter : filters) {
        int partIndex = findPart(filter);
        hasUnindexedFilter |= partIndex < 0;
        if (partIndex < 0 || !parts[partIndex].isExact()) {
          residuals.add(filter.predicate());
        }
      }
      int[][] digits = new int[parts.length][];
      Arrays.setAll(digits, i -> parts[i].getKeys(partFilters[i]));
      IntArrayList lists = new IntArrayList(PostingLists.INTS_PER_LIST * listCount);
      addLists(digits, 0, 0, hasUnindexedFilter, lists);
      return new PostingLists(postings, rowCount, lists, residuals.toArray(new RowPredicate[0]));
    }

    @SuppressWarnings("ReferenceEquality")
    private int findPart(ColumnFilter filter) {
      int index = parts.length - 1;
      while (index >= 0 && partFilters[index] != filter) {
        index--;
      }
      return index;
    }

    private void addLists(
        int[][] digits, int partIndex, int key, boolean needsTest, IntArrayList lists) {
      if (partIndex == parts.length) {
        int start = listStarts.getInt(key);
        int end = listStarts.getInt(key + 1);
        if (start < end) {
          lists.add(start);
          lists.add(end);
          lists.add(needsTest ? 1 : 0);
        }
        return;
      }
      KeyMapping part = parts[partIndex];
      int[] keys = digits[partIndex];
      for (int i = 0; i < keys.length; i++) {
        addLists(
            digits,
            partIndex + 1,
            key * part.getKeyCount() + keys[i],
            needsTest
                || !part.matchesWholeKey(partFilters[partIndex], i == 0, i == keys.length - 1),
            lists);
      }
    }
  }
}

package io.docfed.mediator.operator;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Lists;
import io.docfed.mediator.io.ExternalSorter;
import io.docfed.model.expression.SqlValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Rows by key, each key's in the order in which they were added. Once it has spilled, no row may be
 * added after a look-up.
 *
 * <p>It is a hash table until that exceeds the operator's memory, and then a sorted file with a
 * sparse index. So one key may have any number of rows.
 */
final class JoinTable {
  private static final int BYTES_PER_KEY = 120;
  private static final int MIN_INDEX_STRIDE = 32;

  private final OperatorContext context;
  private final int keyCount;
  private final TupleOrder keyOrder;
  private final Map<List<@Nullable Object>, Bucket> buckets = new HashMap<>();

  /** Each entry is the key, a sequence number and the row. */
  private final RowBuffer sortedEntries;

  /** The key of every indexStride-th entry. */
  private List<@Nullable Object[]> sparseIndex = new ArrayList<>();

  private @Nullable ExternalSorter<@Nullable Object[]> sorter;
  private int indexStride = MIN_INDEX_STRIDE;
  private long entryCount;
  private long heapBytes;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Bucket(@Nullable Object[] key, List<@Nullable Object[]> rows) {}

  JoinTable(OperatorContext context, int keyCount) {
    this.context = context;
    this.keyCount = keyCount;
    keyOrder = TupleOrder.createAscending(keyCount);
    sortedEntries = new RowBuffer(context);
  }

  void add(@Nullable Object[] key, @Nullable Object[] row) {
    if (sorter != null) {
      sorter.add(createEntry(key, row));
      return;
    }
    List<@Nullable Object[]> rows =
        buckets
            .computeIfAbsent(
                Tuples.toHashKey(key, keyCount), _ -> new Bucket(key, new ArrayList<>(1)))
            .rows();
    rows.add(row);
    setHeapBytes(
        heapBytes
            + context.countTuple(row)
            + (rows.size() == 1 ? BYTES_PER_KEY + SqlValues.estimateTupleBytes(key) : 0));
    if (heapBytes > context.getOperatorMemoryBytes()) {
      startSort();
    }
  }

  boolean hasSpilled() {
    return sorter != null || !sortedEntries.isEmpty();
  }

  Iterator<@Nullable Object[]> find(@Nullable Object[] key) {
    if (sorter != null) {
      finishSort(sorter);
    }
    if (sortedEntries.isEmpty()) {
      Bucket bucket = buckets.get(Tuples.toHashKey(key, keyCount));
      return bucket == null ? Collections.emptyIterator() : bucket.rows().iterator();
    }
    int strideCount = findFirst(sparseIndex, 0, sparseIndex.size(), key);
    int start =
        findFirst(
            sortedEntries,
            Math.max(0, strideCount - 1) * indexStride,
            (int) Math.min(sortedEntries.size(), (long) strideCount * indexStride),
            key);
    return new AbstractIterator<>() {
      private int index = start;

      @Override
      protected @Nullable Object @Nullable [] computeNext() {
        @Nullable Object[] entry = index < sortedEntries.size() ? sortedEntries.get(index++) : null;
        return entry == null || keyOrder.compare(entry, key) != 0
            ? endOfData()
            : Arrays.copyOfRange(entry, keyCount + 1, entry.length);
      }
    };
  }

  /** Frees the memory and the files. */
  void clear() {
    if (sorter != null) {
      sorter.discard();
    }
    sorter = null;
    buckets.clear();
    sparseIndex.clear();
    sortedEntries.clear();
    setHeapBytes(0);
  }

  /** Returns the first index in the range whose key is not smaller, or else its end. */
  private int findFirst(
      List<@Nullable Object[]> entries, int start, int end, @Nullable Object[] key) {
    int low = start;
    for (int high = end; low < high; ) {
      int middle = (low + high) >>> 1;
      if (keyOrder.compare(entries.get(middle), key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private @Nullable Object[] createEntry(@Nullable Object[] key, @Nullable Object[] row) {
    return Tuples.concatenate(Tuples.append(key, entryCount++), row, row.length);
  }

  private void startSort() {
    ExternalSorter<@Nullable Object[]> entries =
        context.createSorter(TupleOrder.createAscending(keyCount + 1), Long.MAX_VALUE);
    sorter = entries;
    buckets
        .values()
        .forEach(
            bucket -> bucket.rows().forEach(row -> entries.add(createEntry(bucket.key(), row))));
    buckets.clear();
    setHeapBytes(0);
  }

  private void finishSort(ExternalSorter<@Nullable Object[]> entries) {
    sorter = null;
    entries
        .finish()
        .forEachRemaining(
            entry -> {
              if (sortedEntries.size() % indexStride == 0) {
                addIndexKey(Arrays.copyOf(entry, keyCount));
              }
              sortedEntries.append(entry);
            });
    sortedEntries.spillTail();
  }

  private void addIndexKey(@Nullable Object[] key) {
    sparseIndex.add(key);
    setHeapBytes(heapBytes + SqlValues.estimateTupleBytes(key));
    if (heapBytes > context.getOperatorMemoryBytes() && sparseIndex.size() > 1) {
      sparseIndex =
          new ArrayList<>(Lists.transform(Lists.partition(sparseIndex, 2), List::getFirst));
      indexStride *= 2;
      setHeapBytes(sparseIndex.stream().mapToLong(SqlValues::estimateTupleBytes).sum());
    }
  }

  private void setHeapBytes(long byteCount) {
    context.changeMemory(byteCount - heapBytes);
    heapBytes = byteCount;
  }
}

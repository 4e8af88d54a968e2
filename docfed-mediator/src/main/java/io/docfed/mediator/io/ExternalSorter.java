package io.docfed.mediator.io;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sorts items in bounded memory, by merging sorted runs from disk. For one use. */
public final class ExternalSorter<T> {
  private static final int MERGE_WIDTH = 32;
  private static final int MIN_MERGE_WIDTH = 4;
  private static final int MIN_TRIM_SIZE = 256;

  private final Storage<T> storage;
  private final Comparator<T> order;
  private final int limit;

  /** The runs at index n were merged n times, so each item is rewritten logarithmically often. */
  private final List<List<Run<T>>> runsByLevel = new ArrayList<>();

  private final List<T> buffer = new ArrayList<>();
  private long bufferBytes;
  private long maxItemBytes;

  /** The last of limit items already seen. Nothing after it can be in the result. */
  private @Nullable T threshold;

  /** The memory and the files of a sort. */
  public interface Storage<T> {
    /** Returns the heap size above which items move to a run. */
    long getMaxMemoryBytes();

    /** Returns the item's heap size. */
    long measure(T item);

    /** Accounts for bytes that the sorter begins or, if negative, ceases to hold. */
    void changeMemory(long byteCount);

    Run<T> writeRun(Iterator<T> items);

    /** Is called for each item of the result. */
    default void countWork() {}
  }

  /** Sorted items on disk. */
  public interface Run<T> {
    Iterator<T> read();

    /** May be called more than once. */
    void delete();
  }

  /** Only the first neededCount items of the result are guaranteed. */
  public ExternalSorter(Storage<T> storage, Comparator<T> order, long neededCount) {
    this.storage = storage;
    this.order = order;
    this.limit = Math.clamp(neededCount, 1, Integer.MAX_VALUE);
  }

  public void add(T item) {
    long itemBytes = storage.measure(item);
    if (threshold != null && order.compare(item, threshold) > 0) {
      return;
    }
    buffer.add(item);
    maxItemBytes = Math.max(maxItemBytes, itemBytes);
    setBufferBytes(bufferBytes + itemBytes);
    if (bufferBytes > storage.getMaxMemoryBytes()) {
      sortBuffer();
      addRun(0, storage.writeRun(buffer.iterator()));
      buffer.clear();
      setBufferBytes(0);
    } else if (buffer.size() >= Math.max(MIN_TRIM_SIZE, 2L * limit)) {
      sortBuffer();
      setBufferBytes(buffer.stream().mapToLong(storage::measure).sum());
    }
  }

  /** Returns the sorted items. Reading the last one frees the sorter's memory and files. */
  public Iterator<T> finish() {
    sortBuffer();
    List<Run<T>> runs = runsByLevel.stream().flatMap(List::stream).toList();
    setBufferBytes(bufferBytes + runs.size() * maxItemBytes);
    Iterator<T> merged = merge(runs, buffer);
    return new AbstractIterator<>() {
      @Override
      protected @Nullable T computeNext() {
        if (merged.hasNext()) {
          storage.countWork();
          return merged.next();
        }
        discard();
        return endOfData();
      }
    };
  }

  /** Frees the sorter's memory and files. */
  public void discard() {
    runsByLevel.forEach(runs -> runs.forEach(Run::delete));
    setBufferBytes(0);
  }

  private void sortBuffer() {
    buffer.sort(order);
    if (buffer.size() >= limit) {
      buffer.subList(limit, buffer.size()).clear();
      threshold = buffer.getLast();
    }
  }

  private void addRun(int level, Run<T> run) {
    if (level == runsByLevel.size()) {
      runsByLevel.add(new ArrayList<>());
    }
    List<Run<T>> runs = runsByLevel.get(level);
    runs.add(run);
    // A merge holds one item of each run, so large items merge fewer runs at a time.
    long mergeBytes = runs.size() * maxItemBytes;
    if (runs.size() == MERGE_WIDTH
        || (runs.size() >= MIN_MERGE_WIDTH && mergeBytes > storage.getMaxMemoryBytes())) {
      storage.changeMemory(mergeBytes);
      Run<T> merged = storage.writeRun(merge(runs, List.of()));
      storage.changeMemory(-mergeBytes);
      runs.forEach(Run::delete);
      runs.clear();
      addRun(level + 1, merged);
    }
  }

  private Iterator<T> merge(List<Run<T>> runs, List<T> sortedItems) {
    if (runs.isEmpty()) {
      return sortedItems.iterator();
    }
    List<Iterator<T>> inputs = new ArrayList<>();
    runs.forEach(run -> inputs.add(run.read()));
    inputs.add(sortedItems.iterator());
    return Iterators.mergeSorted(inputs, order);
  }

  private void setBufferBytes(long byteCount) {
    storage.changeMemory(byteCount - bufferBytes);
    bufferBytes = byteCount;
  }
}

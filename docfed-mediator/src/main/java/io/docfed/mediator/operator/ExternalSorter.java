package io.docfed.mediator.operator;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import io.docfed.model.expression.SqlValues;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sorts tuples in bounded memory, by merging sorted runs from disk. For one use. */
public final class ExternalSorter {
  private static final int MERGE_WIDTH = 32;
  private static final int MIN_MERGE_WIDTH = 4;
  private static final int MIN_TRIM_SIZE = 256;

  private final OperatorContext context;
  private final Comparator<@Nullable Object[]> order;
  private final int limit;

  /** The runs at index n were merged n times, so each tuple is rewritten logarithmically often. */
  private final List<List<SpillFile>> runsByLevel = new ArrayList<>();

  private final List<@Nullable Object[]> buffer = new ArrayList<>();
  private long bufferBytes;
  private long maxTupleBytes;

  /** The last of limit tuples already seen. Nothing after it can be in the result. */
  private @Nullable Object @Nullable [] threshold;

  /** Only the first neededCount tuples of the result are guaranteed. */
  public ExternalSorter(
      OperatorContext context, Comparator<@Nullable Object[]> order, long neededCount) {
    this.context = context;
    this.order = order;
    this.limit = Math.clamp(neededCount, 1, Integer.MAX_VALUE);
  }

  public void add(@Nullable Object[] tuple) {
    long tupleBytes = context.countTuple(tuple);
    if (threshold != null && order.compare(tuple, threshold) > 0) {
      return;
    }
    buffer.add(tuple);
    maxTupleBytes = Math.max(maxTupleBytes, tupleBytes);
    setBufferBytes(bufferBytes + tupleBytes);
    if (bufferBytes > context.getOperatorMemoryBytes()) {
      sortBuffer();
      addRun(0, context.spill(buffer.iterator()));
      buffer.clear();
      setBufferBytes(0);
    } else if (buffer.size() >= Math.max(MIN_TRIM_SIZE, 2L * limit)) {
      sortBuffer();
      setBufferBytes(buffer.stream().mapToLong(SqlValues::estimateTupleBytes).sum());
    }
  }

  /** Returns the sorted tuples. Reading the last one frees the sorter's memory and files. */
  public Iterator<@Nullable Object[]> finish() {
    sortBuffer();
    List<SpillFile> runs = runsByLevel.stream().flatMap(List::stream).toList();
    setBufferBytes(bufferBytes + runs.size() * maxTupleBytes);
    Iterator<@Nullable Object[]> merged = merge(runs, buffer);
    return new AbstractIterator<>() {
      @Override
      protected @Nullable Object @Nullable [] computeNext() {
        if (merged.hasNext()) {
          context.countRow();
          return merged.next();
        }
        discard();
        return endOfData();
      }
    };
  }

  /** Frees the sorter's memory and files. */
  public void discard() {
    runsByLevel.forEach(runs -> runs.forEach(context::delete));
    setBufferBytes(0);
  }

  private void sortBuffer() {
    buffer.sort(order);
    if (buffer.size() >= limit) {
      buffer.subList(limit, buffer.size()).clear();
      threshold = buffer.getLast();
    }
  }

  private void addRun(int level, SpillFile run) {
    if (level == runsByLevel.size()) {
      runsByLevel.add(new ArrayList<>());
    }
    List<SpillFile> runs = runsByLevel.get(level);
    runs.add(run);
    // A merge holds one tuple of each run, so large tuples merge fewer runs at a time.
    long mergeBytes = runs.size() * maxTupleBytes;
    if (runs.size() == MERGE_WIDTH
        || (runs.size() >= MIN_MERGE_WIDTH && mergeBytes > context.getOperatorMemoryBytes())) {
      context.changeMemory(mergeBytes);
      SpillFile merged = context.spill(merge(runs, List.of()));
      context.changeMemory(-mergeBytes);
      runs.forEach(context::delete);
      runs.clear();
      addRun(level + 1, merged);
    }
  }

  private Iterator<@Nullable Object[]> merge(
      List<SpillFile> runs, List<@Nullable Object[]> sortedTuples) {
    if (runs.isEmpty()) {
      return sortedTuples.iterator();
    }
    List<Iterator<@Nullable Object[]>> inputs = new ArrayList<>();
    runs.forEach(run -> inputs.add(run.read()));
    inputs.add(sortedTuples.iterator());
    return Iterators.mergeSorted(inputs, order);
  }

  private void setBufferBytes(long byteCount) {
    context.changeMemory(byteCount - bufferBytes);
    bufferBytes = byteCount;
  }
}

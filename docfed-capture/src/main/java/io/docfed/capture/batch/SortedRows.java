package io.docfed.capture.batch;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.docfed.model.change.RowKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A sorted map in which a later state of a key is merged over the earlier ones. It spills to disk.
 */
final class SortedRows implements AutoCloseable {
  private static final int ENTRY_OVERHEAD_BYTES = 160;

  /** A range of the file, without the fragments that were removed since it was written. */
  private record Run(long start, long end, RowKey lastKey, Set<Integer> removedFragments) {}

  private record RankedEntry(RowKey key, RowState state, int rank) {}

  private final Batch.Settings settings;
  private final NavigableMap<RowKey, RowState> newest = new TreeMap<>();
  private final List<Run> runs = new ArrayList<>();
  private @Nullable RunFile file;
  private long heapBytes;

  SortedRows(Batch.Settings settings) {
    this.settings = settings;
  }

  /** Returns an estimate of the size, on the heap and on disk. */
  long getByteCount() {
    return heapBytes + (file == null ? 0 : file.getSize());
  }

  void put(RowKey key, RowState state) {
    newest.merge(key, state, (earlier, later) -> later.mergeOver(earlier));
    heapBytes +=
        ENTRY_OVERHEAD_BYTES + (state.row() == null ? 0 : state.row().values().estimateBytes());
    if (heapBytes > settings.maxHeapBytes()) {
      spill();
    }
  }

  void removeFragment(int fragmentIndex) {
    newest.keySet().removeIf(key -> key.fragmentIndex() == fragmentIndex);
    runs.forEach(run -> run.removedFragments().add(fragmentIndex));
  }

  /** Rows that arrive in key order form a single run. */
  private void spill() {
    if (file == null) {
      file = new RunFile(settings.temporaryDirectory());
    }
    boolean extendsLastRun =
        !runs.isEmpty()
            && runs.getLast().removedFragments().isEmpty()
            && runs.getLast().lastKey().compareTo(newest.firstKey()) < 0;
    long start = extendsLastRun ? runs.removeLast().start() : file.getSize();
    file.appendEntries(newest);
    runs.add(new Run(start, file.getSize(), newest.lastKey(), new HashSet<>()));
    newest.clear();
    heapBytes = 0;
  }

  /** Returns sorted iterators, the earliest first. Without readsStates, only their keys count. */
  List<Iterator<Map.Entry<RowKey, RowState>>> listLayers(boolean readsStates) {
    List<Iterator<Map.Entry<RowKey, RowState>>> layers = new ArrayList<>();
    for (Run run : runs) {
      layers.add(
          Iterators.filter(
              requireNonNull(file).readEntries(run.start(), run.end(), readsStates),
              entry -> !run.removedFragments().contains(entry.getKey().fragmentIndex())));
    }
    if (!newest.isEmpty()) {
      layers.add(newest.entrySet().iterator());
    }
    return layers;
  }

  /** Returns one entry for each key of the layers, in key order. */
  static Iterator<Map.Entry<RowKey, RowState>> mergeLayers(
      List<Iterator<Map.Entry<RowKey, RowState>>> layers) {
    if (layers.size() == 1) {
      return layers.getFirst();
    }
    List<Iterator<RankedEntry>> ranked = new ArrayList<>();
    for (Iterator<Map.Entry<RowKey, RowState>> layer : layers) {
      int rank = ranked.size();
      ranked.add(
          Iterators.transform(
              layer, entry -> new RankedEntry(entry.getKey(), entry.getValue(), rank)));
    }
    PeekingIterator<RankedEntry> entries =
        Iterators.peekingIterator(
            Iterators.mergeSorted(
                ranked,
                Comparator.comparing(RankedEntry::key).thenComparingInt(RankedEntry::rank)));
    return new AbstractIterator<>() {
      @Override
      protected Map.@Nullable Entry<RowKey, RowState> computeNext() {
        if (!entries.hasNext()) {
          return endOfData();
        }
        RankedEntry first = entries.next();
        RowState state = first.state();
        while (entries.hasNext() && entries.peek().key().equals(first.key())) {
          state = entries.next().state().mergeOver(state);
        }
        return Map.entry(first.key(), state);
      }
    };
  }

  @Override
  public void close() {
    if (file != null) {
      file.close();
    }
  }
}

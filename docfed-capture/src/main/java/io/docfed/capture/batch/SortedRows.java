package io.docfed.capture.batch;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.docfed.model.change.RowKey;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A sorted map in which a later state of a key is merged over the earlier ones. It spills to disk.
 */
final class SortedRows implements AutoCloseable {
  private static final int ENTRY_OVERHEAD_BYTES = 160;

  private static final int SEEK_POINTS_PER_SPILL = 16;

  /**
   * A range of the file up to the next run, without the fragments that were removed since it was
   * written.
   *
   * @param offsetsById some of its blocks, by their first id
   */
  private record Run(
      long start, NavigableMap<DocumentId, Long> offsetsById, Set<Integer> removedFragments) {}

  private record RankedEntry(RowKey key, RowState state, int rank) {}

  private final Batch.Settings settings;
  private final NavigableMap<RowKey, RowState> newest = new TreeMap<>();
  private final List<Run> runs = new ArrayList<>();
  private @Nullable RunFile file;
  private @Nullable RowKey lastFileKey;
  private long nextSeekPointOffset;
  private long heapBytes;

  SortedRows(Batch.Settings settings) {
    this.settings = settings;
  }

  /** Returns an estimate of the size, on the heap and on disk. */
  long getByteCount() {
    return heapBytes + (file == null ? 0 : file.getSize() + file.getPendingBytes());
  }

  /** After the first spill, rows that arrive in key order never stay on the heap. */
  void put(RowKey key, RowState state) {
    if (newest.isEmpty() && extendsLastRun(key)) {
      appendEntry(key, state);
      return;
    }
    if (Batch.isRangeTombstone(key)) {
      newest.subMap(key, new RowKey(key.id(), key.fragmentIndex() + 1, null, null)).clear();
    }
    newest.merge(key, state, (earlier, later) -> later.mergeOver(earlier));
    heapBytes +=
        ENTRY_OVERHEAD_BYTES + (state.row() == null ? 0 : state.row().values().estimateBytes());
    if (heapBytes > settings.maxHeapBytes()) {
      spill();
    }
  }

  /** The result lacks the fields that only a spilled state of the key has. */
  @Nullable RowState findOnHeap(RowKey key) {
    return newest.get(key);
  }

  boolean mayContain(DocumentId id) {
    RowKey next = newest.ceilingKey(RowKey.ofHeader(id));
    return file != null || (next != null && id.equals(next.id()));
  }

  void removeFragment(int fragmentIndex) {
    newest.keySet().removeIf(key -> key.fragmentIndex() == fragmentIndex);
    runs.forEach(run -> run.removedFragments().add(fragmentIndex));
  }

  private boolean extendsLastRun(RowKey key) {
    return lastFileKey != null
        && runs.getLast().removedFragments().isEmpty()
        && lastFileKey.compareTo(key) < 0;
  }

  private long getSeekPointInterval() {
    return settings.maxHeapBytes() / SEEK_POINTS_PER_SPILL;
  }

  private void spill() {
    if (file == null) {
      file = new RunFile(settings.temporaryDirectory(), getSeekPointInterval());
    }
    if (!extendsLastRun(newest.firstKey())) {
      file.endBlock();
      runs.add(new Run(file.getSize(), new TreeMap<>(), new HashSet<>()));
    }
    newest.forEach(this::appendEntry);
    newest.clear();
    heapBytes = 0;
  }

  private void appendEntry(RowKey key, RowState state) {
    RunFile target = requireNonNull(file);
    if (target.isAtBlockStart() && target.getSize() >= nextSeekPointOffset && key.id() != null) {
      runs.getLast().offsetsById().putIfAbsent(key.id(), target.getSize());
      nextSeekPointOffset = target.getSize() + getSeekPointInterval();
    }
    target.appendEntry(key, state);
    lastFileKey = key;
  }

  /** Returns ids with about equally many spilled bytes between them, in any order. */
  List<DocumentId> listSeekPoints() {
    return runs.stream().flatMap(run -> run.offsetsById().keySet().stream()).toList();
  }

  /**
   * Returns sorted iterators, the earliest first. Without readsStates, only their keys count. The
   * keys without an id belong to a range without a start. Several threads may call this while no
   * row is added.
   */
  synchronized List<Iterator<Map.Entry<RowKey, RowState>>> listLayers(
      IdRange range, boolean readsStates) {
    List<Iterator<Map.Entry<RowKey, RowState>>> layers = new ArrayList<>();
    for (int index = 0; index < runs.size(); index++) {
      RunFile source = requireNonNull(file);
      source.endBlock();
      Run run = runs.get(index);
      Map.Entry<DocumentId, Long> seekPoint =
          range.start() == null ? null : run.offsetsById().lowerEntry(range.start());
      long end = index + 1 < runs.size() ? runs.get(index + 1).start() : source.getSize();
      layers.add(
          selectEntries(
              source.readEntries(
                  seekPoint == null ? run.start() : seekPoint.getValue(), end, readsStates),
              range,
              run.removedFragments()));
    }
    if (!newest.isEmpty()) {
      layers.add(selectEntries(newest.entrySet().iterator(), range, Set.of()));
    }
    return layers;
  }

  private static Iterator<Map.Entry<RowKey, RowState>> selectEntries(
      Iterator<Map.Entry<RowKey, RowState>> entries, IdRange range, Set<Integer> removedFragments) {
    if (range.isAll() && removedFragments.isEmpty()) {
      return entries;
    }
    return new AbstractIterator<>() {
      @Override
      protected Map.@Nullable Entry<RowKey, RowState> computeNext() {
        while (entries.hasNext()) {
          Map.Entry<RowKey, RowState> entry = entries.next();
          DocumentId id = entry.getKey().id();
          if (id != null && range.end() != null && id.compareTo(range.end()) >= 0) {
            break;
          }
          if ((id == null ? range.start() == null : range.contains(id))
              && !removedFragments.contains(entry.getKey().fragmentIndex())) {
            return entry;
          }
        }
        return endOfData();
      }
    };
  }

  /** Returns one entry for each key of the layers, in key order. */
  static Iterator<Map.Entry<RowKey, RowState>> mergeLayers(
      List<Iterator<Map.Entry<RowKey, RowState>>> layers) {
    layers.removeIf(layer -> !layer.hasNext());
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
            removeDeletedItems(
                Iterators.mergeSorted(
                    ranked,
                    Comparator.comparing(RankedEntry::key).thenComparingInt(RankedEntry::rank))));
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

  /** Removes the items that a range tombstone of a later layer covers. */
  private static Iterator<RankedEntry> removeDeletedItems(Iterator<RankedEntry> entries) {
    return new AbstractIterator<>() {
      private @Nullable RankedEntry tombstone;

      @Override
      protected @Nullable RankedEntry computeNext() {
        while (entries.hasNext()) {
          RankedEntry entry = entries.next();
          if (Batch.isRangeTombstone(entry.key())) {
            tombstone = entry;
          }
          if (tombstone == null
              || tombstone.rank() <= entry.rank()
              || tombstone.key().fragmentIndex() != entry.key().fragmentIndex()
              || !Objects.equals(tombstone.key().id(), entry.key().id())) {
            return entry;
          }
        }
        return endOfData();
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

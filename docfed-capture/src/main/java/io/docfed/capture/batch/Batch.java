package io.docfed.capture.batch;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.docfed.model.change.RowKey;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.source.capture.CapturedRow;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The newest state of each row that has changed since the mirror's last commit. The rows of a full
 * scan lie below all others, whenever they were read: a key with an event has its final state from
 * the stream. For one thread.
 */
public final class Batch implements AutoCloseable {
  /** Each range of a load becomes a segment, so it should have some megabytes. */
  private static final int MIN_SEEK_POINTS_PER_RANGE = 8;

  /**
   * Where and when a batch spills.
   *
   * @param maxHeapBytes applies to each thread's scanned rows and to the others separately
   */
  public record Settings(Path temporaryDirectory, long maxHeapBytes) {}

  private final Settings settings;

  /** One for each thread of a scan. */
  private final List<SortedRows> scannedParts = new ArrayList<>();

  private final SortedRows changedRows;
  private final boolean isFullScan;
  private final Set<Integer> truncatedFragments = new HashSet<>();

  public Batch(Settings settings, boolean isFullScan) {
    this.isFullScan = isFullScan;
    this.settings = settings;
    scannedParts.add(new SortedRows(settings));
    changedRows = new SortedRows(settings);
  }

  /** Returns whether the batch has all rows of the source once its scan has ended. */
  public boolean isFullScan() {
    return isFullScan;
  }

  /** Returns whether the fragment has no rows besides those of the batch. */
  public boolean replacesFragment(int fragmentIndex) {
    return isFullScan || truncatedFragments.contains(fragmentIndex);
  }

  public boolean replacesAnyFragment() {
    return isFullScan || !truncatedFragments.isEmpty();
  }

  public boolean isEmpty() {
    return !replacesAnyFragment() && getByteCount() == 0;
  }

  /** May be true for any id, if finding out would read the disk. */
  public boolean mayChangeDocument(DocumentId id) {
    return replacesAnyFragment()
        || changedRows.mayContain(id)
        || scannedParts.stream().anyMatch(part -> part.mayContain(id));
  }

  /** Returns null if the key has no change, or if finding it would read the disk. */
  public @Nullable RowState findChangedRow(RowKey key) {
    return changedRows.findOnHeap(key);
  }

  public long getByteCount() {
    long byteCount = changedRows.getByteCount();
    for (SortedRows part : scannedParts) {
      byteCount += part.getByteCount();
    }
    return byteCount;
  }

  /**
   * Returns consumers of scanned rows. They may run concurrently with each other, but with no other
   * method.
   */
  public List<BiConsumer<RowKey, CapturedRow>> listScanConsumers(int count) {
    while (scannedParts.size() < count) {
      scannedParts.add(new SortedRows(settings));
    }
    return Lists.transform(
        scannedParts,
        part ->
            (key, row) -> {
              // Every row that follows a truncation has an event.
              if (!truncatedFragments.contains(key.fragmentIndex())) {
                part.put(key, new RowState(row, true, false));
              }
            });
  }

  public void upsertRow(RowKey key, CapturedRow row) {
    changedRows.put(key, new RowState(row, false, false));
  }

  /** Adds a row that was read together with all other rows of its document. */
  public void addRereadRow(RowKey key, CapturedRow row) {
    changedRows.put(key, new RowState(row, true, key.isHeader()));
  }

  /** Makes a comparison decide about a header again, as after an update that changes no field. */
  public void touchHeader(DocumentId id, List<Field> fields) {
    Set<Integer> omittedFields =
        fields.stream().map(Field::index).filter(index -> index > 0).collect(Collectors.toSet());
    RowState unchanged =
        new RowState(new CapturedRow(Row.of(), omittedFields, Map.of()), false, false);
    // Below the changes, so that it leaves a header that has an event as it is.
    if (!replacesFragment(Schema.HEADER_INDEX)) {
      scannedParts.getFirst().put(RowKey.ofHeader(id), unchanged);
    }
  }

  public void deleteRow(RowKey key) {
    changedRows.put(key, RowState.DELETED);
  }

  /**
   * Hides the earlier and the scanned items, and adds a {@link #isRangeTombstone range tombstone}.
   */
  public void deleteItems(DocumentId id, int fragmentIndex) {
    changedRows.put(RowKey.of(id, fragmentIndex, null), RowState.DELETED);
  }

  /**
   * Returns whether the key says that its document has no items in the collection besides those
   * that follow it in {@link #listRows}.
   */
  public static boolean isRangeTombstone(RowKey key) {
    return key.itemKey() == null && key.isValid() && !key.isHeader();
  }

  public void truncateFragment(int fragmentIndex) {
    truncatedFragments.add(fragmentIndex);
    scannedParts.forEach(part -> part.removeFragment(fragmentIndex));
    changedRows.removeFragment(fragmentIndex);
  }

  /** Returns up to maxCount consecutive ranges that cover all ids, with about equally many rows. */
  public List<IdRange> splitIds(int maxCount) {
    List<DocumentId> ids =
        scannedParts.stream()
            .flatMap(part -> part.listSeekPoints().stream())
            .sorted()
            .distinct()
            .toList();
    int count = Math.clamp(ids.size() / MIN_SEEK_POINTS_PER_RANGE, 1, maxCount);
    List<IdRange> ranges = new ArrayList<>();
    for (int index = 1; index <= count; index++) {
      ranges.add(
          new IdRange(
              index == 1 ? null : ranges.getLast().end(),
              index == count ? null : ids.get(index * ids.size() / count)));
    }
    return ranges;
  }

  /**
   * Returns the range's rows in key order. Several threads may iterate while the batch does not
   * change.
   */
  public Iterator<Map.Entry<RowKey, RowState>> listRows(IdRange range) {
    return mergeRows(range, true);
  }

  /** Returns the valid ids of {@link #listRows} in ascending order, once for each row. */
  public Iterator<DocumentId> listIds(IdRange range) {
    return Iterators.transform(
        Iterators.filter(mergeRows(range, false), entry -> entry.getKey().id() != null),
        entry -> requireNonNull(entry.getKey().id()));
  }

  private Iterator<Map.Entry<RowKey, RowState>> mergeRows(IdRange range, boolean readsStates) {
    List<Iterator<Map.Entry<RowKey, RowState>>> layers = new ArrayList<>();
    scannedParts.forEach(part -> layers.addAll(part.listLayers(range, readsStates)));
    layers.addAll(changedRows.listLayers(range, readsStates));
    return SortedRows.mergeLayers(layers);
  }

  @Override
  public void close() {
    scannedParts.forEach(SortedRows::close);
    changedRows.close();
  }
}

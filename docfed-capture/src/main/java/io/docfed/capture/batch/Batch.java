package io.docfed.capture.batch;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import io.docfed.model.change.RowKey;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.source.capture.CapturedRow;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The newest state of each row that has changed since the mirror's last commit. The rows of a full
 * scan lie below all others, whenever they were read: a key with an event has its final state from
 * the stream. For one thread.
 */
public final class Batch implements AutoCloseable {
  /**
   * Where and when a batch spills.
   *
   * @param maxHeapBytes applies to the scanned rows and to the others separately
   */
  public record Settings(Path temporaryDirectory, long maxHeapBytes) {}

  private final SortedRows scannedRows;
  private final SortedRows changedRows;
  private final boolean isFullScan;
  private final Set<Integer> truncatedFragments = new HashSet<>();

  public Batch(Settings settings, boolean isFullScan) {
    this.isFullScan = isFullScan;
    scannedRows = new SortedRows(settings);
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

  public long getByteCount() {
    return scannedRows.getByteCount() + changedRows.getByteCount();
  }

  public void addScannedRow(RowKey key, CapturedRow row) {
    // Every row that follows a truncation has an event.
    if (!truncatedFragments.contains(key.fragmentIndex())) {
      scannedRows.put(key, new RowState(row, true, false));
    }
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
      scannedRows.put(RowKey.ofHeader(id), unchanged);
    }
  }

  public void deleteRow(RowKey key) {
    changedRows.put(key, RowState.DELETED);
  }

  public void truncateFragment(int fragmentIndex) {
    truncatedFragments.add(fragmentIndex);
    scannedRows.removeFragment(fragmentIndex);
    changedRows.removeFragment(fragmentIndex);
  }

  /** Returns the rows in key order. The batch must not change during the iteration. */
  public Iterator<Map.Entry<RowKey, RowState>> listRows() {
    return mergeRows(true);
  }

  /** Returns the valid ids of {@link #listRows} in ascending order, once for each row. */
  public Iterator<DocumentId> listIds() {
    return Iterators.transform(
        Iterators.filter(mergeRows(false), entry -> entry.getKey().id() != null),
        entry -> requireNonNull(entry.getKey().id()));
  }

  private Iterator<Map.Entry<RowKey, RowState>> mergeRows(boolean readsStates) {
    List<Iterator<Map.Entry<RowKey, RowState>>> layers = scannedRows.listLayers(readsStates);
    layers.addAll(changedRows.listLayers(readsStates));
    return SortedRows.mergeLayers(layers);
  }

  @Override
  public void close() {
    scannedRows.close();
    changedRows.close();
  }
}

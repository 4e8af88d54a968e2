package io.docfed.source.version;

import com.google.common.collect.AbstractIterator;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.Store;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one document that match an atom at a snapshot, in key order.
 *
 * <p>Each window of keys is read from the store, and then overlaid with the earliest before-image
 * of every row that changed after the snapshot. That is exact however often the document changes
 * meanwhile, takes no lock, and needs memory for only one window. The after-image of a {@link
 * PendingChange} takes precedence over both, whether or not the store holds it by then.
 */
final class PatchedRows extends AbstractIterator<Row> {
  private static final int MAX_WINDOW_BYTES = 256 << 10;
  private static final int MAX_WINDOW_IMAGES = 8192;
  static final Object HEADER_KEY = 0L;

  private final Store store;
  private final ChangedDocuments changed;
  private final ReadOptions options;
  private final DocumentId id;
  private final List<PendingChange> pendingChanges;
  private final RowProjection projection;
  private Iterator<Row> window = Collections.emptyIterator();
  private @Nullable Object afterKey;

  /** The last key of the current window, or null if it reaches the end of the fragment. */
  private @Nullable Object lastKey;

  private boolean finished;

  PatchedRows(
      Store store,
      ChangedDocuments changed,
      ReadOptions options,
      DocumentId id,
      RowProjection projection,
      @Nullable Object afterKey) {
    this.store = store;
    this.changed = changed;
    this.options = options;
    this.id = id;
    this.projection = projection;
    this.afterKey = afterKey;
    pendingChanges = changed.getPendingChanges(id);
    finished = pendingChanges.contains(PendingChange.DROP);
  }

  @Override
  protected @Nullable Row computeNext() {
    while (!window.hasNext()) {
      if (finished) {
        return endOfData();
      }
      window = readWindow();
      afterKey = lastKey;
      finished = lastKey == null;
    }
    return window.next();
  }

  private Iterator<Row> readWindow() {
    options.deadline().check();
    FetchResult stored =
        store.fetch(
            new Subquery.Fetch(IdList.of(id), List.of(projection), afterKey, MAX_WINDOW_BYTES),
            options);
    List<Row> storedRows =
        stored.getIds().isEmpty() ? List.of() : stored.readRows(0, 0, projection);
    // A count that overlaps a write is unreliable, so a full window is never taken for the last.
    boolean hasMore =
        !storedRows.isEmpty()
            && !projection.getFragment().isHeader()
            && (stored.getByteCount() >= MAX_WINDOW_BYTES
                || stored.getTotalCount(0, 0) > storedRows.size());
    lastKey = hasMore ? storedRows.getLast().getKey() : null;

    changed.refresh();
    TreeMap<Object, RowChange> images = new TreeMap<>(Values::compare);
    for (Revision revision : changed.getRevisions(id)) {
      if (revision.importPosition > options.maxImportPosition()) {
        // The document was absent just before that import, so no later row is in the snapshot.
        storedRows = List.of();
        break;
      }
      collectImages(revision, images);
    }

    TreeMap<Object, Row> rows = new TreeMap<>(Values::compare);
    for (Row row : storedRows) {
      Object key = projection.getFragment().isHeader() ? HEADER_KEY : row.getKey();
      if (isInWindow(key) && !images.containsKey(key) && !isPending(key, 0)) {
        rows.put(key, row);
      }
    }
    images.forEach(
        (key, change) -> {
          Row before = change.before();
          if (before != null && projection.atom().matches(before) && !isPending(key, 0)) {
            rows.put(key, before);
          }
        });
    for (int index = 0; index < pendingChanges.size(); index++) {
      addPendingRows(index, rows);
    }
    return (lastKey == null ? rows : rows.headMap(lastKey, true)).values().iterator();
  }

  /** Returns whether a pending change from {@code firstIndex} on writes or deletes the key. */
  private boolean isPending(Object key, int firstIndex) {
    for (int index = firstIndex; index < pendingChanges.size(); index++) {
      if (pendingChanges.get(index).containsKey(projection.getFragment(), key)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Adds the matching after-images of one pending change, and ends the window early if they are
   * many.
   */
  private void addPendingRows(int changeIndex, Map<Object, Row> rows) {
    int scannedCount = 0;
    int addedCount = 0;
    for (PendingChange.AfterImage image :
        pendingChanges.get(changeIndex).listImages(projection.getFragment(), afterKey)) {
      if (!isInWindow(image.key())) {
        return;
      }
      if (++scannedCount % MAX_WINDOW_IMAGES == 0) {
        options.deadline().check();
      }
      Row row = image.row();
      if (row != null
          && projection.atom().matches(row)
          && !isPending(image.key(), changeIndex + 1)) {
        rows.put(image.key(), row);
        if (++addedCount == MAX_WINDOW_IMAGES) {
          lastKey = image.key();
        }
      }
    }
  }

  private void collectImages(Revision revision, NavigableMap<Object, RowChange> images) {
    Fragment fragment = projection.getFragment();
    KeySpan span = revision.keySpan;
    if (span != null
        && (span.fragmentIndex() != fragment.index()
            || (afterKey != null && Values.compare(span.maxKey(), afterKey) <= 0)
            || (lastKey != null && Values.compare(span.minKey(), lastKey) > 0))) {
      return;
    }
    options.deadline().check();
    for (RowChange change : changed.readRows(revision)) {
      if (change.fragmentIndex() != fragment.index()) {
        continue;
      }
      Object key = fragment.isHeader() ? HEADER_KEY : change.getKey();
      if (isInWindow(key)) {
        images.putIfAbsent(key, change);
        if (images.size() > MAX_WINDOW_IMAGES) {
          images.pollLastEntry();
          lastKey = images.lastKey();
        }
      }
    }
  }

  private boolean isInWindow(Object key) {
    return (afterKey == null || Values.compare(key, afterKey) > 0)
        && (lastKey == null || Values.compare(key, lastKey) <= 0);
  }
}

package io.docfed.source.version;

import com.google.common.collect.AbstractIterator;
import io.docfed.model.change.RowChange;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.StoreReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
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

  /** The estimated heap size of a window's before-images. Only a single image may exceed it. */
  private static final int MAX_WINDOW_IMAGE_BYTES = 4 << 20;

  private static final Object HEADER_KEY = 0L;

  /** An older revision has a lower index. The minKey is null if the revision has no key spans. */
  private record IndexedRevision(int index, Revision revision, @Nullable Object minKey) {}

  /** The row is null if it was absent or did not match the atom. */
  private record BeforeImage(int revisionIndex, @Nullable Row row, long byteCount) {}

  private final StoreReader store;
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
      StoreReader store,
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

  /** Returns the key of a changed item, or the one key that stands for the header. */
  static Object getKey(RowChange change) {
    return change.fragmentIndex() == Schema.HEADER_INDEX ? HEADER_KEY : change.getKey();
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
    List<IndexedRevision> revisions = new ArrayList<>();
    for (Revision revision : changed.getRevisions(id)) {
      if (revision.importPosition > options.maxImportPosition()) {
        // The document was absent just before that import, so no later row is in the snapshot.
        storedRows = List.of();
        break;
      }
      addRevisionIfRelevant(revision, revisions);
    }
    Map<Object, BeforeImage> images = collectImages(revisions);

    TreeMap<Object, Row> rows = new TreeMap<>(Values::compare);
    for (Row row : storedRows) {
      Object key = projection.getFragment().isHeader() ? HEADER_KEY : row.getKey();
      if (isInWindow(key) && !images.containsKey(key) && !isPending(key, 0)) {
        rows.put(key, row);
      }
    }
    images.forEach(
        (key, image) -> {
          Row before = image.row();
          if (before != null && !isPending(key, 0)) {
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

  /** Adds the revision unless its key spans show that it changes no row in the window. */
  private void addRevisionIfRelevant(Revision revision, List<IndexedRevision> revisions) {
    if (revision.keySpans == null) {
      revisions.add(new IndexedRevision(revisions.size(), revision, null));
      return;
    }
    revision.keySpans.stream()
        .filter(this::overlapsWindow)
        .map(KeySpan::minKey)
        .min(Values::compare)
        .ifPresent(key -> revisions.add(new IndexedRevision(revisions.size(), revision, key)));
  }

  /**
   * Returns the earliest before-image of each changed key in the window, and lowers lastKey if they
   * are many or large.
   */
  private Map<Object, BeforeImage> collectImages(List<IndexedRevision> revisions) {
    // In this order, lastKey is lowered before the revisions beyond it would be decoded.
    revisions.sort(
        Comparator.comparing(IndexedRevision::minKey, Comparator.nullsFirst(Values::compare)));
    TreeMap<Object, BeforeImage> images = new TreeMap<>(Values::compare);
    long byteCount = 0;
    for (IndexedRevision indexed : revisions) {
      if (indexed.minKey() != null && isAfterWindow(indexed.minKey())) {
        break;
      }
      options.deadline().check();
      for (RowChange change : changed.readRows(indexed.revision(), this::overlapsWindow)) {
        if (change.fragmentIndex() != projection.getFragment().index()) {
          continue;
        }
        Object key = getKey(change);
        if (!isInWindow(key)) {
          continue;
        }
        BeforeImage existing = images.get(key);
        if (existing == null || existing.revisionIndex() > indexed.index()) {
          BeforeImage image = createImage(indexed.index(), key, change.before());
          images.put(key, image);
          byteCount += image.byteCount() - (existing == null ? 0 : existing.byteCount());
        }
        while (images.size() > MAX_WINDOW_IMAGES
            || (byteCount > MAX_WINDOW_IMAGE_BYTES && images.size() > 1)) {
          byteCount -= images.pollLastEntry().getValue().byteCount();
          lastKey = images.lastKey();
        }
      }
    }
    return images;
  }

  private BeforeImage createImage(int revisionIndex, Object key, @Nullable Row before) {
    return before != null && projection.atom().matches(before)
        ? new BeforeImage(revisionIndex, before, before.estimateBytes())
        : new BeforeImage(revisionIndex, null, SqlValues.estimateBytes(key));
  }

  private boolean overlapsWindow(KeySpan span) {
    return span.fragmentIndex() == projection.getFragment().index()
        && !isBeforeWindow(span.maxKey())
        && !isAfterWindow(span.minKey());
  }

  private boolean isInWindow(Object key) {
    return !isBeforeWindow(key) && !isAfterWindow(key);
  }

  private boolean isBeforeWindow(Object key) {
    return afterKey != null && Values.compare(key, afterKey) <= 0;
  }

  private boolean isAfterWindow(Object key) {
    return lastKey != null && Values.compare(key, lastKey) > 0;
  }
}

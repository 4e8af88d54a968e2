package io.docfed.source.node.baseline;

import io.docfed.model.Deadline;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.Store;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a document's rows of one fragment in key order, with hidden rows. For one thread. */
final class StoredRowCursor {
  private static final int MAX_FETCH_BYTES = 4 << 20;

  private final Store store;
  private final DocumentId id;
  private final RowProjection projection;
  private final Deadline deadline;
  private final Deque<Row> rows = new ArrayDeque<>();
  private @Nullable Object lastKey;
  private boolean isExhausted;

  StoredRowCursor(Store store, DocumentId id, RowProjection projection, Deadline deadline) {
    this.store = store;
    this.id = id;
    this.projection = projection;
    this.deadline = deadline;
  }

  /** Returns the next row, or null after the last. */
  @Nullable Row readRow() {
    fetchIfEmpty();
    return rows.poll();
  }

  /** Skips the items below key, and returns the one with key, if it exists. */
  @Nullable Row findItem(Object key) {
    for (Row row = readRow(); row != null; row = readRow()) {
      int comparison = Values.compare(row.getKey(), key);
      if (comparison >= 0) {
        rows.addFirst(row);
        return comparison == 0 ? row : null;
      }
    }
    return null;
  }

  private void fetchIfEmpty() {
    if (isExhausted || !rows.isEmpty()) {
      return;
    }
    FetchResult page =
        store.fetch(
            new Subquery.Fetch(IdList.of(id), List.of(projection), lastKey, MAX_FETCH_BYTES),
            ReadOptions.createLatest(deadline).withHiddenRows());
    if (!page.getIds().isEmpty() && page.getRowCount(0, 0) > 0) {
      page.readRows(0, 0, projection).forEach(rows::add);
    }
    isExhausted = rows.isEmpty() || projection.getFragment().isHeader();
    if (!isExhausted) {
      lastKey = rows.getLast().getKey();
    }
  }
}

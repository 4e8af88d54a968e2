package io.docfed.source.node.baseline;

import io.docfed.model.Deadline;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.StoreReader;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Reads the rows of given documents from a store, a bounded response at a time. */
public final class StoredRows {
  private static final int MAX_FETCH_BYTES = 1 << 20;

  private final StoreReader store;
  private final RowProjection projection;
  private final ReadOptions options;

  public StoredRows(StoreReader store, RowProjection projection, Deadline deadline) {
    this.store = store;
    this.projection = projection;
    options = ReadOptions.createLatest(deadline);
  }

  /** Gives the consumer each row of the documents, by ascending id and key. */
  public void forEachRow(IdList ids, BiConsumer<DocumentId, Row> consumer) {
    for (IdList remaining = ids; !remaining.isEmpty(); ) {
      FetchResult result = fetchRows(remaining, null);
      if (result.getIds().isEmpty()) {
        return;
      }
      for (int index = 0; index < result.getIds().size(); index++) {
        readDocument(result, index, consumer);
      }
      remaining = remaining.within(IdRange.above(result.getIds().getLast()));
    }
  }

  private void readDocument(
      FetchResult first, int documentIndex, BiConsumer<DocumentId, Row> consumer) {
    DocumentId id = first.getIds().get(documentIndex);
    List<Row> rows = first.readRows(documentIndex, 0, projection);
    int totalCount = first.getTotalCount(documentIndex, 0);
    while (true) {
      rows.forEach(row -> consumer.accept(id, row));
      if (rows.size() >= totalCount) {
        return;
      }
      FetchResult next = fetchRows(IdList.of(id), rows.isEmpty() ? null : rows.getLast().getKey());
      if (next.getIds().isEmpty()) {
        return;
      }
      rows = next.readRows(0, 0, projection);
      totalCount = next.getTotalCount(0, 0);
    }
  }

  private FetchResult fetchRows(IdList ids, @Nullable Object afterKey) {
    return store.fetch(
        new Subquery.Fetch(ids, List.of(projection), afterKey, MAX_FETCH_BYTES), options);
  }
}

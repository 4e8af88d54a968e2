package io.docfed.store.embedded.search;

import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.store.embedded.segment.BatchSink;
import io.docfed.store.embedded.segment.Table;
import io.docfed.store.embedded.segment.WordBatch;
import io.docfed.store.embedded.state.RowCursor;
import io.docfed.store.embedded.state.RowSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes one projection's block for each document of a fetch, in order. */
final class BlockWriter {
  private final RowProjection projection;
  private final @Nullable Object afterKey;
  private final ReadContext context;
  private final PreparedAtom atom;

  /** By index in the fetch's ids; null for an absent document. */
  private final @Nullable RowSet[] sets;

  private final long rowCountBound;
  private final WordBatch batch;

  BlockWriter(
      RowProjection projection,
      @Nullable Object afterKey,
      @Nullable RowSet[] sets,
      ReadContext context) {
    this.projection = projection;
    this.afterKey = afterKey;
    this.sets = sets;
    this.context = context;
    atom = PreparedAtom.createForSelectedDocuments(projection.atom(), context);
    long total = 0;
    for (int i = 0; i < sets.length; i++) {
      RowSet rows = sets[i];
      if (rows != null) {
        total += Math.min(rows.size(), projection.maxRows());
        sets[i] = afterKey == null ? rows : rows.skipThrough(afterKey);
      }
    }
    rowCountBound = total;
    batch = new WordBatch(projection.fields(), total);
  }

  long getValueCountBound() {
    return rowCountBound * projection.fields().size();
  }

  /** Prefetches the documents from..to, unless only their sizes are needed. */
  void prefetch(int from, int to, int maxBytes) {
    if (projection.maxRows() > 0) {
      context.prefetch(
          sets,
          from,
          to,
          Math.min(projection.maxRows(), Math.max(1, maxBytes / (projection.fields().size() + 1))));
    }
  }

  void writeBlock(int index, FetchResult.Builder result) {
    RowSet rows = Objects.requireNonNull(sets[index]);
    if (isBatched(rows)) {
      int rowCount = 0;
      for (int limit = Math.min(rows.size(), projection.maxRows());
          rowCount < limit && !result.isFull();
          rowCount++) {
        if (!batch.hasNext()) {
          loadBatch(index, rowCount);
        }
        batch.writeNext(result.getData());
      }
      result.endBlock(rowCount, rows.size());
    } else {
      writeRowByRow(rows, result);
    }
  }

  private boolean isBatched(RowSet rows) {
    return !atom.hasFilters() && rows.addedRows().length == 0 && rows.removedRows().length == 0;
  }

  /** Loads the rows that the next blocks will write, across documents of one table. */
  private void loadBatch(int index, int writtenCount) {
    Table table = Objects.requireNonNull(Objects.requireNonNull(sets[index]).table());
    batch.reset(table);
    for (int i = index; i < sets.length; i++) {
      RowSet rows = sets[i];
      if (rows != null
          && rows.size() > 0
          && isBatched(rows)
          && (rows.table() != table
              || !batch.addRows(
                  rows.from() + (i == index ? writtenCount : 0),
                  rows.from() + Math.min(rows.size(), projection.maxRows())))) {
        break;
      }
    }
    context.recordWork(BatchSink.BATCH_SIZE);
    batch.load();
  }

  private void writeRowByRow(RowSet rows, FetchResult.Builder result) {
    RowCursor cursor = rows.openCursor();
    int rowCount = 0;
    while (cursor.advance()) {
      context.recordWork(1);
      if (atom.matches(rows, cursor)) {
        if (rowCount == projection.maxRows() || result.isFull()) {
          result.endBlock(rowCount, afterKey == null ? atom.count(rows) : rowCount + 1);
          return;
        }
        cursor.encode(projection.fields(), result.getData());
        rowCount++;
      }
    }
    result.endBlock(rowCount, rowCount);
  }
}

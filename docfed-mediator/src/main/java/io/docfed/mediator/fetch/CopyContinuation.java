package io.docfed.mediator.fetch;

import com.google.common.collect.Iterators;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.model.value.RowCodec;
import io.docfed.model.value.Values;
import java.util.Iterator;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rest of one truncated block of a materialized view. If the view stops covering the
 * document meanwhile, its sources supply the remaining rows.
 *
 * @param sourceRows returns all of the block's rows from the sources, in key order
 */
public record CopyContinuation(RowCopies.Copy copy, Supplier<Iterator<Row>> sourceRows) {
  /** Returns the function that answers the successive fetches of one reader. */
  Function<Subquery.Fetch, FetchResult> openReader() {
    return new Function<>() {
      private @Nullable Iterator<Row> fallbackRows;

      @Override
      public FetchResult apply(Subquery.Fetch fetch) {
        if (fallbackRows == null) {
          RowCopies.Rows rows = copy.startFetch(fetch).get();
          if (rows.uncoveredIds().isEmpty()) {
            return rows.results().stream()
                .filter(result -> !result.getIds().isEmpty())
                .findFirst()
                .orElseGet(() -> new FetchResult.Builder(fetch).build());
          }
          Object afterKey = fetch.afterKey();
          fallbackRows =
              Iterators.filter(
                  sourceRows.get(),
                  row -> afterKey == null || Values.compare(row.getKey(), afterKey) > 0);
        }
        return encodeChunk(fetch, fallbackRows);
      }
    };
  }

  private static FetchResult encodeChunk(Subquery.Fetch fetch, Iterator<Row> rows) {
    FetchResult.Builder chunk = new FetchResult.Builder(fetch);
    chunk.addDocument(fetch.ids().getFirst());
    int rowCount = 0;
    for (; !chunk.isFull() && rows.hasNext(); rowCount++) {
      RowCodec.write(chunk.getData(), fetch.projections().getFirst().fields(), rows.next());
    }
    chunk.endBlock(rowCount, rows.hasNext() ? rowCount + 1 : rowCount);
    return chunk.build();
  }
}

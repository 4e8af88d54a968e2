package io.docfed.store.embedded.search;

import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.store.embedded.segment.BatchSink;
import io.docfed.store.embedded.state.DocumentSource;
import io.docfed.store.embedded.state.RowSet;
import io.docfed.store.embedded.state.StoreState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Answers a fetch, by encoding rows directly from the segments. */
public final class Fetcher {
  private static final int EXPECTED_BYTES_PER_VALUE = 9;
  private static final int MAX_INITIAL_BYTES = 1 << 20;
  private static final int EXTRA_CAPACITY_BYTES = 256;
  private static final int LARGE_RESULT_BYTES = 1 << 20;

  private Fetcher() {}

  /** Holds one of largeFetchPermits while it adds documents to a result of over 1 MiB. */
  public static FetchResult fetch(
      StoreState state, Subquery.Fetch fetch, ReadContext context, Semaphore largeFetchPermits) {
    IdList ids = fetch.ids();
    @Nullable DocumentSource[] sources = new DocumentSource[ids.size()];
    int[] ordinals = new int[ids.size()];
    for (DocumentSource source : state.getSources(true)) {
      IdRange range = source.getIdRange();
      int end = range.end() == null ? ids.size() : ids.findLowerBound(range.end());
      for (int i = ids.findLowerBound(Objects.requireNonNull(range.start())); i < end; i++) {
        int ordinal = sources[i] == null ? source.findOrdinal(ids, i) : -1;
        if (ordinal >= 0 && context.isVisible(source, ordinal)) {
          sources[i] = source;
          ordinals[i] = ordinal;
        }
        context.recordWork(1);
      }
    }

    List<BlockWriter> writers = new ArrayList<>(fetch.projections().size());
    long valueCount = 0;
    for (RowProjection projection : fetch.projections()) {
      @Nullable RowSet[] sets = new RowSet[ids.size()];
      for (int i = 0; i < sets.length; i++) {
        DocumentSource source = sources[i];
        sets[i] =
            source == null ? null : source.getRows(ordinals[i], projection.getFragment().index());
      }
      writers.add(new BlockWriter(projection, fetch.afterKey(), sets, context));
      valueCount += writers.getLast().getValueCountBound();
    }

    FetchResult.Builder result =
        new FetchResult.Builder(
            fetch,
            (int)
                    Math.min(
                        valueCount * EXPECTED_BYTES_PER_VALUE,
                        Math.min(fetch.maxBytes(), MAX_INITIAL_BYTES))
                + EXTRA_CAPACITY_BYTES);
    boolean hasPermit = false;
    try {
      for (int i = 0; i < sources.length; i++) {
        if (!hasPermit && result.getData().size() > LARGE_RESULT_BYTES && !result.isFull()) {
          context.acquirePermit(largeFetchPermits);
          hasPermit = true;
        }
        if (i % BatchSink.BATCH_SIZE == 0 && !result.isFull()) {
          for (BlockWriter writer : writers) {
            writer.prefetch(
                i, Math.min(sources.length, i + BatchSink.BATCH_SIZE), fetch.maxBytes());
          }
        }
        if (sources[i] != null) {
          result.addDocument(ids.get(i));
          for (BlockWriter writer : writers) {
            writer.writeBlock(i, result);
          }
        }
      }
      return result.build();
    } finally {
      if (hasPermit) {
        largeFetchPermits.release();
      }
    }
  }
}

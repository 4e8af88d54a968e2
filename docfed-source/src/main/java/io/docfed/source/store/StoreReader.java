package io.docfed.source.store;

import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.AggregateResult;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.StatisticsResult;
import io.docfed.model.subquery.Subquery;
import java.util.function.Supplier;

/**
 * Answers subqueries from a store's latest applied state, on many threads.
 *
 * <p>A read that overlaps a write may see any mixture of old and new rows of the documents that the
 * write changes, and is exact for all others. A read stops soon after its deadline ends.
 */
public interface StoreReader extends AutoCloseable {
  FindResult find(Subquery.Find find, ReadOptions options);

  /** A store that others write to overrides this, to read one state if its system can. */
  default FindResult findAny(Subquery.FindAny any, ReadOptions options) {
    return any.merge(any.listFinds().stream().map(find -> find(find, options)).toList());
  }

  FetchResult fetch(Subquery.Fetch fetch, ReadOptions options);

  long count(Selection selection, ReadOptions options);

  /**
   * Only the embedded store implements this. It reads one state, and calls optionsSupplier once,
   * after it has chosen that state.
   */
  default AggregateResult aggregate(
      Subquery.Aggregate aggregate, Supplier<ReadOptions> optionsSupplier) {
    throw new UnsupportedOperationException("this store cannot compute " + aggregate.grouping());
  }

  /** Returns a cheap range that contains every id of the selection. */
  default IdRange getBounds(Selection selection, ReadOptions options) {
    return selection.range();
  }

  StatisticsResult getStatistics(int sampleSize, ReadOptions options);

  @Override
  void close();
}

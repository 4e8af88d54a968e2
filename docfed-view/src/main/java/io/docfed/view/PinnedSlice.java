package io.docfed.view;

import io.docfed.model.Deadline;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.Subquery;
import io.docfed.planner.cost.SourceStatistics;
import io.docfed.source.store.HeaderPrefilter;
import io.docfed.view.summary.SliceSummary;
import org.jspecify.annotations.Nullable;

/**
 * One id range of a view at one snapshot. It may hold documents that have left the view's filter,
 * so a query evaluates that filter too. Thread-safe.
 */
public interface PinnedSlice extends AutoCloseable {
  /** Returns the part of the requested range that this slice covers. It may store other ids too. */
  IdRange getRange();

  /** Returns estimates for the whole slice. Does not block. */
  SourceStatistics getStatistics();

  /** Returns a superset of the header values in {@link #getRange}. Does not block. */
  SliceSummary getSummary();

  /**
   * Answers a subquery on the view's stored schema, on the calling thread.
   *
   * @throws SliceUnavailableException if the slice is damaged, or the snapshot has expired in it
   */
  <R> R execute(Subquery<R> subquery, Deadline deadline);

  /** Like {@link #execute}, but may omit the documents that fail {@code prefilter}. */
  default <R> R executeWithPrefilter(
      Subquery<R> subquery, @Nullable HeaderPrefilter prefilter, Deadline deadline) {
    return execute(subquery, deadline);
  }

  @Override
  void close();
}

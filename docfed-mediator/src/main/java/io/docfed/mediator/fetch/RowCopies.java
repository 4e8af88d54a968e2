package io.docfed.mediator.fetch;

import io.docfed.model.catalog.Source;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The materialized views from which one query may fetch some documents' rows, at its snapshot. */
public interface RowCopies {
  RowCopies NONE = _ -> null;

  /** Returns a view that holds what the projections read of those documents, or null. */
  @Nullable Copy findCopy(List<RowProjection> projections);

  /** Returns the cache that the query may use, or null. */
  default @Nullable DocumentCache findCache() {
    return null;
  }

  /** One view. */
  interface Copy {
    /** Returns the view as a source, which is not one of the federation's. */
    Source getSource();

    /** Sends the fetch. The supplier waits for its result. */
    Supplier<Rows> startFetch(Subquery.Fetch fetch);
  }

  /** The rows of the covered ids, and the ids that only the sources can answer for. */
  record Rows(List<FetchResult> results, IdList uncoveredIds) {}
}

package io.docfed.mediator.query;

import io.docfed.mediator.read.DocumentReader;
import io.docfed.mediator.read.DocumentReaderFactory;
import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.ReaderOptions;
import io.docfed.mediator.read.SubqueryTrace;
import io.docfed.model.change.Snapshot;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Opens the readers of one page, all at one snapshot: one for each subquery, then the query's. */
final class QueryReaders {
  private final DocumentReaderFactory factory;
  private final QueryContext context;
  private final Snapshot snapshot;
  private final boolean useViews;
  private final boolean isTraced;
  private final List<DocumentReader> tracedReaders = new ArrayList<>(0);

  QueryReaders(
      DocumentReaderFactory factory,
      QueryContext context,
      Snapshot snapshot,
      boolean useViews,
      boolean isTraced) {
    this.factory = factory;
    this.context = context;
    this.snapshot = snapshot;
    this.useViews = useViews;
    this.isTraced = isTraced;
  }

  /** The reader keeps the values that the slots have now. */
  DocumentReader open(PreparedQuery query, @Nullable Object[] slots, boolean allowPartial) {
    DocumentReader reader =
        factory.open(
            context,
            snapshot,
            new ReaderOptions(
                slots.clone(), allowPartial, useViews, isTraced, query.getAccess().getRowFilter()));
    if (query.getAccess().restrictsRows()) {
      // Which sources the search reaches depends on hidden documents.
      query.listProjections().forEach(reader::recordUnversionedSources);
    }
    if (isTraced) {
      tracedReaders.add(reader);
    }
    return reader;
  }

  /** Returns the calls of all readers, with their rounds numbered consecutively. */
  List<SubqueryTrace> getTrace() {
    List<SubqueryTrace> trace = new ArrayList<>();
    for (DocumentReader reader : tracedReaders) {
      int previousRound = trace.isEmpty() ? 0 : trace.getLast().round();
      for (SubqueryTrace call : reader.getTrace()) {
        trace.add(
            new SubqueryTrace(
                previousRound + call.round(),
                call.source(),
                call.subquery(),
                call.callCount(),
                call.boundIdCount(),
                call.rowCount(),
                call.byteCount(),
                call.elapsedMillis()));
      }
    }
    return trace;
  }
}

package io.docfed.mediator.query;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.docfed.mediator.operator.OperatorContext;
import io.docfed.mediator.read.DocumentReader;
import io.docfed.mediator.read.DocumentReaderFactory;
import io.docfed.mediator.read.Projection;
import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.ReaderOptions;
import io.docfed.mediator.read.Scan;
import io.docfed.mediator.read.SubqueryTrace;
import io.docfed.model.change.Snapshot;
import io.docfed.model.expression.Expression;
import io.docfed.model.subquery.Order;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Opens the readers of one page, all at one snapshot: one for each query that scans. */
final class QueryReaders {
  /** A subplan that runs for each row has its further calls summed by source. */
  private static final int MAX_LISTED_READER_COUNT = 100;

  private final DocumentReaderFactory factory;
  private final QueryContext context;
  private final Snapshot snapshot;
  private final boolean useViews;
  private final boolean isTraced;
  private final List<DocumentReader> tracedReaders = new ArrayList<>(0);
  private final Map<String, SubqueryTrace> furtherCalls = new TreeMap<>();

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

  /** The reader keeps the values that the slots have now, and is used until its owner closes. */
  DocumentReader open(
      PreparedQuery query, @Nullable Object[] slots, boolean allowPartial, OperatorContext owner) {
    DocumentReader reader =
        factory.open(
            context,
            snapshot,
            new ReaderOptions(
                slots.clone(), allowPartial, useViews, isTraced, query.getAccess().getRowFilter()));
    if (query.getAccess().restrictsRows() && reader.mayHaveReadOnlySource()) {
      // Which sources the search reaches depends on hidden documents.
      query.listProjections().forEach(reader::recordUnversionedSources);
    }
    if (isTraced) {
      tracedReaders.add(reader);
      if (tracedReaders.size() > MAX_LISTED_READER_COUNT) {
        owner.addCloseListener(() -> summarizeCalls(reader));
      }
    }
    return reader;
  }

  /** Reads only statistics. A plan over views would also ask them what they cover. */
  double estimateDocumentCount(Expression filter, @Nullable Object[] slots) {
    return (double)
        factory
            .open(context, snapshot, new ReaderOptions(slots, false, false, false, Expression.TRUE))
            .explain(
                new Scan(filter, Order.IDENTITY_DESCENDING, null, Long.MAX_VALUE, Projection.EMPTY))
            .estimatedRowCount();
  }

  private void summarizeCalls(DocumentReader reader) {
    tracedReaders.remove(reader);
    for (SubqueryTrace call : reader.getTrace()) {
      SubqueryTrace sum =
          furtherCalls.getOrDefault(
              call.source(),
              new SubqueryTrace(1, call.source(), "further subqueries", 0, 0, 0, 0, 0));
      furtherCalls.put(
          call.source(),
          new SubqueryTrace(
              1,
              sum.source(),
              sum.subquery(),
              sum.callCount() + call.callCount(),
              sum.boundIdCount() + call.boundIdCount(),
              sum.rowCount() + call.rowCount(),
              sum.byteCount() + call.byteCount(),
              sum.elapsedMillis() + call.elapsedMillis()));
    }
  }

  /** Returns the calls of all readers, with their rounds numbered consecutively. */
  List<SubqueryTrace> getTrace() {
    List<SubqueryTrace> trace = new ArrayList<>();
    for (Collection<SubqueryTrace> calls :
        Iterables.concat(
            Lists.transform(tracedReaders, DocumentReader::getTrace),
            List.of(furtherCalls.values()))) {
      int previousRound = trace.isEmpty() ? 0 : trace.getLast().round();
      for (SubqueryTrace call : calls) {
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

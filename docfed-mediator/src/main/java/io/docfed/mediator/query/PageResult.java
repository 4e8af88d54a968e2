package io.docfed.mediator.query;

import io.docfed.mediator.operator.OperatorContext;
import io.docfed.model.DocfedException;
import io.docfed.model.expression.UnknownValue;
import io.docfed.model.json.JsonSink;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The rows of one page. */
final class PageResult implements QueryResult {
  private final PreparedQuery query;
  private final QueryRequest request;
  private final PageSource pages;
  private final OperatorContext context;
  private final Summarizer summarizer;
  private @Nullable Iterator<@Nullable Object[]> tuples;
  private @Nullable Object @Nullable [] current;
  private @Nullable DocfedException firstFailure;
  private long rowCount;
  private boolean hasNextPage;

  /** Builds the summary of a page. */
  @FunctionalInterface
  interface Summarizer {
    /** The key is that of the page's last row, and is null if no page follows. */
    QuerySummary summarize(long rowCount, @Nullable Object @Nullable [] lastSortKey);
  }

  PageResult(
      PreparedQuery query,
      QueryRequest request,
      PageSource pages,
      OperatorContext context,
      Summarizer summarizer) {
    this.query = query;
    this.request = request;

    this.pages = pages;
    this.context = context;
    this.summarizer = summarizer;
  }

  @Override
  public List<ResultColumn> getColumns() {
    return query.getColumns();
  }

  @Override
  public boolean next() {
    if (firstFailure != null) {
      throw query.getAccess().redactFailure(firstFailure);
    }
    try {
      return context.getMeter().runMetered(this::advance);
    } catch (DocfedException e) {
      throw query.getAccess().redactFailure(e);
    }
  }

  /** Computes the first row ahead of {@link #next}. Returns the failure that that will throw. */
  @Nullable DocfedException prefetchRow() {
    try {
      var _ = context.getMeter().runMetered(() -> getTuples().hasNext());
    } catch (DocfedException e) {
      firstFailure = e;
    }
    return firstFailure;
  }

  private Iterator<@Nullable Object[]> getTuples() {
    if (tuples == null) {
      tuples = pages.open();
    }
    return tuples;
  }

  private boolean advance() {
    while (getTuples().hasNext()) {
      if (rowCount == request.pageSize()) {
        hasNextPage = true;
        return false;
      }
      current = getTuples().next();
      rowCount++;
      pages.addRow(current);
      // A row without its document shortens the page, and still moves the cursor.
      if (query.plan().documentId() == null || !DocumentLoader.lacksDocument(current)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void writeRow(JsonSink sink) {
    query.getRowFormat().writeRow(getCurrent(), request, sink);
  }

  @Override
  public @Nullable Object getValue(int columnIndex) {
    Object value =
        query.getRowFormat().getValue(getCurrent(), columnIndex, request.numbersAsStrings());
    return value instanceof UnknownValue ? null : value;
  }

  @Override
  public QuerySummary getSummary() {
    return summarizer.summarize(
        rowCount, hasNextPage ? Arrays.copyOf(getCurrent(), query.plan().sortKeys().size()) : null);
  }

  @Override
  public void close() {
    context.close();
  }

  private @Nullable Object[] getCurrent() {
    return Objects.requireNonNull(current, "next() has not returned true");
  }
}

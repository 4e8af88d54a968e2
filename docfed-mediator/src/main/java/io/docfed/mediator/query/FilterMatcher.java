package io.docfed.mediator.query;

import static java.util.Objects.requireNonNull;

import io.docfed.mediator.read.DocumentReaderFactory;
import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.ReaderOptions;
import io.docfed.model.Deadline;
import io.docfed.model.change.Snapshot;
import io.docfed.model.expression.Expression;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.Expressions;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Tests a few documents against a query's filter, outside its totals and its admission. */
final class FilterMatcher implements EarlyRead.Matcher {
  /** Running the query again is the better choice after this time. */
  private static final Duration TIMEOUT = Duration.ofMillis(100);

  private final DocumentReaderFactory readers;
  private final PreparedQuery query;
  private final ReaderOptions options;

  FilterMatcher(DocumentReaderFactory readers, PreparedQuery query, @Nullable Object[] slots) {
    this.readers = readers;
    this.query = query;
    options =
        new ReaderOptions(slots.clone(), false, true, false, query.getAccess().getRowFilter());
  }

  @Override
  public boolean matchesAny(IdList ids, Snapshot snapshot) {
    DataType type = query.getAccess().getSchema().identityType();
    Expression hasId =
        new Expression.InList(
            new Expression.Identity(type),
            ids.toList().stream()
                .<Expression>map(id -> new Expression.Literal(id.getStoredValue(), type))
                .toList());
    return readers
            .open(QueryContext.createUnlimited(Deadline.after(TIMEOUT)), snapshot, options)
            .count(Expressions.and(hasId, requireNonNull(query.plan().filter())))
        > 0;
  }
}

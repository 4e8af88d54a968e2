package io.docfed.mediator.read;

import io.docfed.model.expression.Expression;
import org.jspecify.annotations.Nullable;

/**
 * How one query reads.
 *
 * @param parameters the SQL values of the statement's parameters
 * @param allowPartial whether an unreachable source is recorded in the context instead of thrown
 * @param useViews whether materialized views may answer instead of the sources
 * @param trace whether every subquery is kept for {@link DocumentReader#getTrace}
 * @param rowFilter the user's row filter, or TRUE. Every filter that is searched must imply it
 */
public record ReaderOptions(
    @Nullable Object[] parameters,
    boolean allowPartial,
    boolean useViews,
    boolean trace,
    Expression rowFilter) {
  public boolean hasRowFilter() {
    return !rowFilter.equals(Expression.TRUE);
  }
}

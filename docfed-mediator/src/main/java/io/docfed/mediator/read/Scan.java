package io.docfed.mediator.read;

import io.docfed.model.expression.Expression;
import io.docfed.model.id.DocumentId;
import io.docfed.model.subquery.Order;
import org.jspecify.annotations.Nullable;

/**
 * A request for the documents that match a filter.
 *
 * @param order by identity or by a header field that is not text. An order by a field holds
 *     expectedCount sort keys in memory, and searches again for each further batch
 * @param after resumes after this document, in the order
 * @param expectedCount how many documents the caller will probably consume, or Long.MAX_VALUE for
 *     all. It sizes the work and limits nothing
 */
public record Scan(
    Expression filter,
    Order order,
    @Nullable Position after,
    long expectedCount,
    Projection projection,
    @Nullable DocumentRetainer retainer) {

  public Scan(
      Expression filter,
      Order order,
      @Nullable Position after,
      long expectedCount,
      Projection projection) {
    this(filter, order, after, expectedCount, projection, null);
  }

  /**
   * A document's position in an order: the stored value of the order's field, if any, and its id.
   */
  public record Position(@Nullable Object sortValue, DocumentId id) {}
}

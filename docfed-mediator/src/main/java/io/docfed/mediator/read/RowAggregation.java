package io.docfed.mediator.read;

import io.docfed.model.expression.Expression;
import io.docfed.model.subquery.RowGrouping;

/** A request for a grouping of the rows of all documents that match a filter. */
public record RowAggregation(Expression filter, RowGrouping grouping) {
  /** What groups the rows without sending them to the mediator. */
  public enum Pushdown {
    NONE,
    VIEWS,
    SOURCES
  }
}

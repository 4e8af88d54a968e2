package io.docfed.mediator.read;

import io.docfed.model.catalog.Source;
import io.docfed.model.expression.Expression;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.value.Row;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads documents across sources at one snapshot, for one query.
 *
 * <p>A filter is any BOOLEAN expression without free variables, and is evaluated exactly. In a
 * partial answer, only documents that certainly match are returned or counted.
 */
public interface DocumentReader {
  /** Returns the matching documents lazily. Memory is bounded, whatever their number and size. */
  Iterator<AssembledDocument> scan(Scan scan);

  /**
   * Returns the documents that exist among the ids, in the ids' order.
   *
   * @param matchedFilter a filter that they matched in an earlier scan, or TRUE. It is rechecked as
   *     a scan's filter is, since a read-only source may have changed
   */
  Iterator<AssembledDocument> fetch(
      List<DocumentId> ids, Projection projection, Expression matchedFilter);

  /** Counts the matching documents, at the sources where they can. */
  long count(Expression filter);

  /**
   * Computes partial aggregates of the matching documents. The sink may get the same combination of
   * key values many times, and gets none without a document.
   */
  void aggregateHeaders(HeaderAggregation aggregation, ItemAggregation.Sink sink);

  /** Returns whether the sources compute all the aggregates, so that no item is fetched. */
  boolean canAggregateItems(ItemAggregation aggregation);

  /** Computes an aggregation for which {@link #canAggregateItems} is true. */
  void aggregateItems(ItemAggregation aggregation, ItemAggregation.Sink sink);

  /** Returns what would compute the aggregation. */
  default RowAggregation.Pushdown findPushdown(RowAggregation aggregation) {
    return RowAggregation.Pushdown.NONE;
  }

  /** Passes on partial groups, in which a key may repeat. The aggregation must have a pushdown. */
  default void aggregateRows(RowAggregation aggregation, Consumer<Row> sink) {
    throw new UnsupportedOperationException("no pushdown of " + aggregation.grouping());
  }

  /**
   * Returns whether the sources compute an aggregate for each document that matches the filter.
   *
   * @param reads all that the query reads of such a document, which a read-only source must return
   *     together to be consistent
   */
  boolean canAggregateDocuments(
      Expression filter, Expression.ItemAggregate aggregate, Expression reads);

  /**
   * Computes aggregates for which {@link #canAggregateDocuments} is true.
   *
   * @return for each aggregate, its SQL value for each id
   */
  List<@Nullable Object[]> aggregateDocuments(
      Expression filter, List<Expression.ItemAggregate> aggregates, IdList ids);

  /** Describes how a scan would start, without running it. */
  PlanStep explain(Scan scan);

  /** Records in the query's context each read-only source that reading the projection may call. */
  void recordUnversionedSources(Projection projection);

  /** Returns the subqueries that have run, if the options asked for a trace. */
  List<SubqueryTrace> getTrace();

  /** Returns false only if {@link #findReadOnlySources} is always empty. */
  default boolean mayHaveReadOnlySource() {
    return true;
  }

  /** Returns the read-only sources that may hold the projection of a match of the filter. */
  default Set<Source> findReadOnlySources(Expression filter, Projection projection) {
    return Set.of();
  }
}

package io.docfed.view.query;

import io.docfed.mediator.search.FederatedSearch;
import io.docfed.model.subquery.RowGrouping;
import io.docfed.model.value.Row;
import io.docfed.planner.rewrite.Condition;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * An aggregation that views and sources compute in parts.
 *
 * @param sink takes the views' partial groups, in which a key may repeat
 * @param federatedAggregation aggregates the sources' matches of a condition for the same caller
 */
record AggregateRequest(
    RowGrouping grouping,
    Consumer<Row> sink,
    BiConsumer<FederatedSearch, Condition> federatedAggregation) {}

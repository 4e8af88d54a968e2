package io.docfed.view.query;

import io.docfed.mediator.read.ItemAggregation;
import io.docfed.mediator.search.FederatedSearch;
import io.docfed.planner.rewrite.Condition;
import java.util.function.BiConsumer;

/**
 * An aggregation that views and sources compute in parts.
 *
 * @param sink takes the views' partial aggregates, in which a group may repeat
 * @param federatedAggregation passes those of the sources' matches of a condition to the same sink
 */
record AggregateRequest(
    ViewGrouping grouping,
    ItemAggregation.Sink sink,
    BiConsumer<FederatedSearch, Condition> federatedAggregation) {}

package io.docfed.view.query;

import io.docfed.mediator.read.PlanStep;
import io.docfed.mediator.read.Scan;
import io.docfed.mediator.search.DocumentSearch;
import io.docfed.mediator.search.FederatedSearch;
import io.docfed.mediator.search.MatchStream;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.Order;
import io.docfed.planner.rewrite.Condition;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The federated path for a condition. */
final class SourceSearch implements PagedSearch {
  private static final int MAX_SINGLE_ROUND_IDS = 8192;

  private final FederatedSearch sources;
  private final Condition condition;
  private final boolean checksExistence;

  SourceSearch(FederatedSearch sources, Condition condition, boolean checksExistence) {
    this.sources = sources;
    this.condition = condition;
    this.checksExistence = checksExistence;
  }

  @Override
  public List<Scan.Position> findPage(
      Condition restriction, Order order, Scan.@Nullable Position after, int limit) {
    return sources.findMatches(createRequest(restriction, order, after, limit)).next(limit, limit);
  }

  /** Unlike a page, this needs every match, so windows of a few ids would only add rounds. */
  @Override
  public IdList filter(IdList ids) {
    return checksExistence || ids.size() > MAX_SINGLE_ROUND_IDS
        ? PagedSearch.super.filter(ids)
        : sources.filterCandidates(condition, ids);
  }

  MatchStream openStream(Condition restriction) {
    return sources.findMatches(
        createRequest(restriction, Order.IDENTITY_DESCENDING, null, Long.MAX_VALUE));
  }

  /** Passes every match to the consumer, in batches. */
  void forEachBatch(Condition restriction, int batchSize, Consumer<List<Scan.Position>> consumer) {
    MatchStream matches = openStream(restriction);
    boolean hasNext = true;
    while (hasNext) {
      List<Scan.Position> batch = matches.next(batchSize, Long.MAX_VALUE);
      hasNext = batch.size() == batchSize;
      if (!batch.isEmpty()) {
        consumer.accept(batch);
      }
    }
  }

  @Override
  public void aggregate(Condition restriction, AggregateRequest request) {
    request.federatedAggregation().accept(sources, Conditions.and(condition, restriction));
  }

  @Override
  public PlanStep explain(Condition restriction, Order order) {
    return sources.explain(createRequest(restriction, order, null, Long.MAX_VALUE));
  }

  private DocumentSearch.Request createRequest(
      Condition restriction, Order order, Scan.@Nullable Position after, long expectedCount) {
    return new DocumentSearch.Request(
        Conditions.and(condition, restriction), order, after, expectedCount, checksExistence);
  }
}

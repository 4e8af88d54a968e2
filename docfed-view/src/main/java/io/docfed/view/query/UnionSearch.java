package io.docfed.view.query;

import io.docfed.mediator.read.PlanStep;
import io.docfed.mediator.read.Scan;
import io.docfed.model.subquery.Order;
import io.docfed.planner.rewrite.Condition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The union of searches that no document satisfies twice. */
record UnionSearch(List<PagedSearch> searches) implements PagedSearch {
  @Override
  public List<Scan.Position> findPage(
      Condition restriction, Order order, Scan.@Nullable Position after, int limit) {
    List<Scan.Position> matches = List.of();
    for (PagedSearch search : searches) {
      matches =
          Positions.merge(matches, search.findPage(restriction, order, after, limit), order, limit);
    }
    return matches;
  }

  @Override
  public void aggregate(Condition restriction, AggregateRequest request) {
    searches.forEach(search -> search.aggregate(restriction, request));
  }

  @Override
  public PlanStep explain(Condition restriction, Order order) {
    return new PlanStep(
        "union",
        "the partitions that views copy, and the others",
        List.of(),
        -1,
        searches.stream().map(search -> search.explain(restriction, order)).toList());
  }
}

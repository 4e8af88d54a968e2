package io.docfed.view.query;

import io.docfed.mediator.read.PlanStep;
import io.docfed.mediator.read.Scan;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Subquery;
import io.docfed.planner.rewrite.Condition;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates one condition of one query. Every call is complete in itself, and caches no coverage. A
 * {@code restriction} is a further condition that tests only ids.
 */
interface PagedSearch {
  /**
   * Returns the first matches after a position. Fewer than limit means that there are no more.
   *
   * @param limit in 1..{@link Subquery#MAX_IDS}
   */
  List<Scan.Position> findPage(
      Condition restriction, Order order, Scan.@Nullable Position after, int limit);

  void aggregate(Condition restriction, AggregateRequest request);

  PlanStep explain(Condition restriction, Order order);

  /** Returns the ids that match. */
  default IdList filter(IdList ids) {
    List<IdList> matches = new ArrayList<>(1);
    for (IdList part : ids.partition(Subquery.MAX_IDS)) {
      matches.add(
          Positions.collectIds(
              findPage(new Condition.IdIn(part), Order.IDENTITY_ASCENDING, null, part.size())));
    }
    return IdList.unionAll(matches);
  }
}

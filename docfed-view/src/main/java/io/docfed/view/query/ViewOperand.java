package io.docfed.view.query;

import io.docfed.mediator.read.PlanStep;
import io.docfed.mediator.read.Scan;
import io.docfed.mediator.search.SearchOperator;
import io.docfed.mediator.search.Window;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.SourceCosts;
import io.docfed.model.subquery.Subquery;
import io.docfed.planner.cost.Estimate;
import io.docfed.planner.rewrite.Condition;
import java.util.List;

/** The conjuncts that a view evaluates, as an operand beside the sources' subqueries. */
final class ViewOperand implements SearchOperator {
  /** A view probes and lists ids as an embedded source does, in one call for any number of them. */
  private static final Estimate.Shards SHARDS =
      new Estimate.Shards(1, 1, false, Subquery.MAX_IDS, SourceCosts.DEFAULT);

  /** The estimate counts as this many candidates beside the observed ones. */
  private static final double PRIOR_CANDIDATE_COUNT = 64;

  private final PagedSearch search;
  private final double density;
  private double candidateCount = PRIOR_CANDIDATE_COUNT;
  private double matchCount;

  /** The density is the expected fraction of all documents that match. */
  ViewOperand(PagedSearch search, double density) {
    this.search = search;
    this.density = density;
    matchCount = density * candidateCount;
  }

  @Override
  public IdList filter(IdList ids) {
    IdList matches = search.filter(ids);
    candidateCount += ids.size();
    matchCount += matches.size();
    return matches;
  }

  @Override
  public Estimate estimate() {
    return new Estimate.Lookup(matchCount / candidateCount, density, 1, 0, true, SHARDS);
  }

  @Override
  public Window generate(IdRange range, boolean descending, int targetCount) {
    int limit = Math.clamp(targetCount, 1, Subquery.MAX_IDS);
    List<Scan.Position> page =
        search.findPage(new Condition.IdWithin(range), new Order(null, descending), null, limit);
    IdRange remainder =
        page.size() < limit
            ? null
            : range.intersect(Conditions.getRangeAfter(page.getLast().id(), descending));
    return new Window(
        Positions.collectIds(page), remainder == null || remainder.isEmpty() ? null : remainder);
  }

  @Override
  public PlanStep describe() {
    return search.explain(Condition.All.TRUE, Order.IDENTITY_DESCENDING);
  }
}

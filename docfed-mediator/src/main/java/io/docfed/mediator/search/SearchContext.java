package io.docfed.mediator.search;

import io.docfed.mediator.fetch.BindJoin;
import io.docfed.mediator.fetch.SharedIdCheck;
import io.docfed.mediator.fetch.SubqueryRunner;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.IdRange;
import io.docfed.planner.cost.FederationStatistics;
import io.docfed.planner.cost.SourceStatistics;
import io.docfed.planner.rewrite.ViewSelector;
import java.util.List;

/**
 * What the operators of one search share.
 *
 * @param alwaysBindsIds whether a filter must read no documents but its candidates
 */
record SearchContext(
    BindJoin bindJoin,
    ViewSelector views,
    FederationStatistics statistics,
    boolean alwaysBindsIds,
    List<SearchOperator> extraOperands) {
  SubqueryRunner runner() {
    return bindJoin.runner();
  }

  SourceStatistics getStatistics(Source source) {
    return statistics.get(source);
  }

  SharedIdCheck idCheck() {
    return new SharedIdCheck(runner());
  }

  double estimateDocumentCount(IdRange range) {
    return statistics.documentCount() * statistics.estimateFraction(range);
  }
}
